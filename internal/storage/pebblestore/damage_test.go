package pebblestore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

const (
	replicaCount   = 3
	keysPerReplica = 100
)

func getReplicaRange(replica int) storage.KeyRange {
	return storage.KeyRange{Lower: fmt.Appendf(nil, "g000%d", replica), Upper: fmt.Appendf(nil, "g000%d", replica+1)}
}

func listReplicaWrites(replica, version int) (writes []storage.Write) {
	for index := range keysPerReplica {
		writes = append(writes, storage.Write{Key: fmt.Appendf(nil, "g000%d/%03d", replica, index), Value: fmt.Appendf(nil, "%0100d", version)})
	}
	return writes
}

func commitBatch(t *testing.T, store *Store, batch storage.Batch) {
	t.Helper()
	storagetest.RequireNoError(t, storagetest.WaitForDurable(t, store.GetDurable, store.Commit(batch)))
}

func commitReplicas(t *testing.T, store *Store, version int) {
	t.Helper()
	for replica := range replicaCount {
		commitBatch(t, store, storage.Batch{Writes: listReplicaWrites(replica, version)})
	}
}

func openScrubbedStore(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	return openStore(t, Options{FS: fs, ScrubPause: time.Millisecond, Logger: slog.New(slog.DiscardHandler)})
}

// waitForScrub returns once the store has handled all damage that exists now.
func waitForScrub(t *testing.T, store *Store) {
	t.Helper()
	passCount := store.GetIntegrity().ScrubPassCount
	storagetest.WaitUntil(t, func() bool { return store.GetIntegrity().ScrubPassCount > passCount+1 || store.getFailure() != nil })
	commitBatch(t, store, storage.Batch{})
}

// createReplicas returns a closed store with one table for each of the versions 1 and 2 of each replica.
func createReplicas(t *testing.T) *vfs.MemFS {
	t.Helper()
	fs := createFS(t)
	store := openStore(t, Options{FS: fs})
	commitReplicas(t, store, 1)
	commitReplicas(t, store, 2)
	storagetest.RequireNoError(t, store.Close())
	return fs
}

func listPaths(t *testing.T, fs vfs.FS, suffix string) (paths []string) {
	t.Helper()
	names, err := fs.List(testDirectory)
	storagetest.RequireNoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fs.PathJoin(testDirectory, name))
		}
	}
	return paths
}

// listDamagedReplicas fails the test if a read returns anything but version or storage.ErrDamaged.
func listDamagedReplicas(t *testing.T, store *Store, version int) (damaged []int) {
	t.Helper()
	for replica := range replicaCount {
		for _, write := range listReplicaWrites(replica, version) {
			value, err := store.Get(write.Key)
			if errors.Is(err, storage.ErrDamaged) {
				damaged = append(damaged, replica)
			} else if err != nil || !bytes.Equal(value, write.Value) {
				t.Fatalf("Get(%q) = %q, %v, expected version %d", write.Key, value, err, version)
			}
		}
	}
	return slices.Compact(damaged)
}

// checkRepair expects expectedCount damaged replicas, also after a restart, until their keys are replaced.
func checkRepair(t *testing.T, fs vfs.FS, expectedCount int) {
	t.Helper()
	store := openScrubbedStore(t, fs)
	listDamagedReplicas(t, store, 2)
	waitForScrub(t, store)
	storagetest.RequireNoError(t, store.Close())

	store = openScrubbedStore(t, fs)
	damaged := listDamagedReplicas(t, store, 2)
	if len(damaged) != expectedCount {
		t.Errorf("replicas %v are damaged, expected %d", damaged, expectedCount)
	}
	for _, replica := range damaged {
		commitBatch(t, store, storage.Batch{DeleteRanges: []storage.KeyRange{getReplicaRange(replica)}, Writes: listReplicaWrites(replica, 2)})
	}
	waitForScrub(t, store)
	if damaged, paths := listDamagedReplicas(t, store, 2), listPaths(t, fs, quarantineSuffix); len(damaged)+len(paths) > 0 {
		t.Errorf("replicas %v and files %v are damaged after the repair, expected none", damaged, paths)
	}
	storagetest.RequireNoError(t, store.Close())
}

func TestDamageToAnyFileAffectsAtMostOneReplica(t *testing.T) {
	original := createReplicas(t)
	for _, path := range listPaths(t, original, "") {
		content := storagetest.ReadFile(t, original, path)
		variants := map[string][]byte{"missing": nil}
		if strings.Contains(path, markerPrefix+"manifest") {
			continue
		}
		if len(content) > 0 {
			variants["truncated"], variants["zeros"] = content[:len(content)/2], make([]byte, len(content))
			for _, offset := range []int{0, len(content) / 2, len(content) - 1} {
				flipped := bytes.Clone(content)
				flipped[offset] ^= 1
				variants[fmt.Sprint("bit at ", offset)] = flipped
			}
		}
		for name, variant := range variants {
			t.Run(path+"/"+name, func(t *testing.T) {
				t.Parallel()
				fs, expectedCount := original.CrashClone(vfs.CrashCloneCfg{}), 0
				storagetest.RequireNoError(t, fs.Remove(path))
				if variant != nil {
					storagetest.WriteFile(t, fs, path, variant)
				}
				if strings.HasSuffix(path, tableSuffix) {
					expectedCount = 1
				}
				checkRepair(t, fs, expectedCount)
			})
		}
	}
}

func TestTableWithEarlierContent(t *testing.T) {
	fs := createReplicas(t)
	tables := listPaths(t, fs, tableSuffix)
	earlier := storagetest.ReadFile(t, fs, tables[0])
	if length := len(storagetest.ReadFile(t, fs, tables[replicaCount])); length != len(earlier) {
		t.Fatalf("the tables have %d and %d bytes, expected equal sizes", len(earlier), length)
	}
	storagetest.WriteFile(t, fs, tables[replicaCount], earlier)

	// Without its goroutines the store has no scrub, so the read itself must find the damage.
	store := newStore(testDirectory, Options{FS: fs})
	storagetest.RequireNoError(t, store.openFiles())
	if damaged := listDamagedReplicas(t, store, 2); !slices.Equal(damaged, []int{0}) {
		t.Errorf("replicas %v are damaged, expected replica 0", damaged)
	}
	storagetest.RequireNoError(t, store.Close())
	checkRepair(t, fs, 1)
}

func TestUnverifiableTableIsAdopted(t *testing.T) {
	for _, lostCount := range []int{1, 2} {
		fs := createReplicas(t)
		tables := listPaths(t, fs, tableSuffix)
		storagetest.WriteFile(t, fs, tables[replicaCount], storagetest.ReadFile(t, fs, tables[0]))
		paths := getChecksumPaths(fs, tables[replicaCount])
		for _, path := range paths[:lostCount] {
			storagetest.RequireNoError(t, fs.Remove(path))
		}
		checkRepair(t, fs, 1)
	}
}

func TestCrashLosesChecksumsOfCompaction(t *testing.T) {
	fs := createFS(t)
	store := newStore(testDirectory, Options{FS: fs})
	path := store.getPath("000099" + tableSuffix)
	file, err := store.pebbleOptions.FS.Create(path, vfs.WriteCategoryUnspecified)
	storagetest.RequireNoError(t, err)
	storagetest.RequireNoError(t, errors.Join(file.Sync(), file.Close()))
	_, err = readChecksums(fs.CrashClone(vfs.CrashCloneCfg{}), path)
	storagetest.RequireNoError(t, err)
}

func TestScrubRestoresEitherChecksumFile(t *testing.T) {
	fs := createReplicas(t)
	for _, path := range getChecksumPaths(fs, listPaths(t, fs, tableSuffix)[replicaCount]) {
		expected := storagetest.ReadFile(t, fs, path)
		storagetest.RequireNoError(t, fs.Remove(path))
		checkRepair(t, fs, 0)
		if actual := storagetest.ReadFile(t, fs, path); !bytes.Equal(actual, expected) {
			t.Errorf("%s has the content %x, expected %x", path, actual, expected)
		}
	}
}

func TestReadOfQuarantinedRange(t *testing.T) {
	fs := createReplicas(t)
	storagetest.RequireNoError(t, fs.Remove(listPaths(t, fs, tableSuffix)[replicaCount]))
	store := openScrubbedStore(t, fs)
	listDamagedReplicas(t, store, 2)
	_, err := store.NewIterator(getReplicaRange(0))
	storagetest.RequireErrorContains(t, err, "is missing")
	storagetest.RequireNoError(t, store.Close())

	storagetest.RequireNoError(t, fs.Remove(fs.PathJoin(testDirectory, damageName)))
	store = openScrubbedStore(t, fs)
	listDamagedReplicas(t, store, 2)
	commitBatch(t, store, storage.Batch{SalvageRanges: []storage.KeyRange{allKeys}})
	expected := listReplicaWrites(0, 1)[0]
	if value, err := store.Get(expected.Key); err != nil || !bytes.Equal(value, expected.Value) {
		t.Errorf("the salvaged value is %q, with error %v, expected version 1", value, err)
	}
	storagetest.RequireNoError(t, store.Close())
}

func TestManifestEndsAtDamage(t *testing.T) {
	fs := createReplicas(t)
	paths := listPaths(t, fs, "")
	// Pebble keeps the previous manifest.
	slices.Reverse(paths)
	path := paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasPrefix(fs.PathBase(path), manifestPrefix) })]
	content := storagetest.ReadFile(t, fs, path)
	content[len(content)/2] ^= 1
	storagetest.WriteFile(t, fs, path, content)
	checkRepair(t, fs, 0)
}

func TestScrubFindsDamageWhileTheStoreIsUsed(t *testing.T) {
	fs := createReplicas(t)
	store := openScrubbedStore(t, fs)
	// The compaction must keep the replicas in separate tables.
	commitBatch(t, store, storage.Batch{Writes: slices.Concat(listReplicaWrites(0, 2), listReplicaWrites(2, 2))})
	storagetest.RequireNoError(t, store.db.Compact(t.Context(), []byte("a"), []byte("z"), false))
	storagetest.WaitUntil(t, func() bool { return len(listPaths(t, fs, tableSuffix)) <= replicaCount })
	iterator, err := store.NewIterator(getReplicaRange(2))
	storagetest.RequireNoError(t, err)
	iterator.Next()

	storagetest.WriteFile(t, fs, listPaths(t, fs, tableSuffix)[0], []byte("other content"))
	waitForScrub(t, store)
	if _, _, ok := iterator.Next(); ok || !errors.Is(iterator.Close(), storage.ErrInterrupted) {
		t.Errorf("an open iterator has error %v, expected %v", iterator.GetError(), storage.ErrInterrupted)
	}
	for version := range compactionBatchCount {
		commitReplicas(t, store, version+1)
	}
	storagetest.RequireNoError(t, store.db.Compact(t.Context(), []byte("a"), []byte("z"), false))
	if damaged := listDamagedReplicas(t, store, compactionBatchCount); !slices.Equal(damaged, []int{0}) {
		t.Errorf("replicas %v are damaged, expected replica 0", damaged)
	}
	storagetest.RequireNoError(t, store.Close())
}

func TestStoreWithoutChecksumFilesGetsThem(t *testing.T) {
	fs := createReplicas(t)
	for _, path := range append(listPaths(t, fs, checksumSuffix), fs.PathJoin(testDirectory, checksummedName)) {
		storagetest.RequireNoError(t, fs.Remove(path))
	}
	path := listPaths(t, fs, tableSuffix)[replicaCount]
	content := storagetest.ReadFile(t, fs, path)
	content[3] ^= 1
	storagetest.WriteFile(t, fs, path, content)
	checkRepair(t, fs, 1)
	if tables, checksumPaths := listPaths(t, fs, tableSuffix), listPaths(t, fs, checksumSuffix); len(checksumPaths) != 2*len(tables) {
		t.Errorf("the tables %v have the checksum files %v, expected two each", tables, checksumPaths)
	}
}

func TestManifestStaysSmall(t *testing.T) {
	fs := createFS(t)
	store := openStore(t, Options{FS: fs})
	// A record of the manifest has the first and the last key of its table.
	for range 200 {
		commitBatch(t, store, storage.Batch{Writes: []storage.Write{{Key: bytes.Repeat([]byte("k"), 4<<10), Value: []byte{}}}})
	}
	storagetest.RequireNoError(t, store.Close())
	for _, path := range listPaths(t, fs, "") {
		if length := len(storagetest.ReadFile(t, fs, path)); length > 2*maxManifestBytes {
			t.Errorf("%s has %d bytes, expected at most %d", path, length, 2*maxManifestBytes)
		}
	}
}

func TestFatalErrorOfPebbleFailsOnlyTheStore(t *testing.T) {
	store := openStore(t, Options{FS: createFS(t)})
	go func() {
		store.pebbleOptions.Logger.Fatalf("broken invariant %d", 7)
		t.Error("Fatalf returned")
	}()
	storagetest.RequireErrorContains(t, storagetest.WaitForDurable(t, store.GetDurable, 1), "broken invariant 7")
	storagetest.RequireErrorContains(t, store.Close(), "broken invariant 7")
}

// vanishingFS removes the table at path before the call of Stat or Open of a table with the number remainingCount.
type vanishingFS struct {
	vfs.FS
	path           string
	remainingCount *atomic.Int64
}

func (f vanishingFS) countAccess(path string) {
	if strings.HasSuffix(path, tableSuffix) && f.remainingCount.Add(-1) == 0 {
		_ = f.Remove(f.path)
	}
}

func (f vanishingFS) Stat(path string) (vfs.FileInfo, error) {
	f.countAccess(path)
	return f.FS.Stat(path)
}

func (f vanishingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f.countAccess(path)
	return f.FS.Open(path, options...)
}

func TestTableVanishesDuringOpen(t *testing.T) {
	original := createReplicas(t)
	path := listPaths(t, original, tableSuffix)[0]
	for accessCount := int64(1); ; accessCount++ {
		fs := vanishingFS{FS: original.CrashClone(vfs.CrashCloneCfg{}), path: path, remainingCount: &atomic.Int64{}}
		fs.remainingCount.Store(accessCount)
		store, err := Open(testDirectory, Options{FS: fs, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatalf("the table vanishes at access %d: %v", accessCount, err)
		}
		isRemoved := fs.remainingCount.Swap(0) <= 0
		storagetest.RequireNoError(t, store.Close())
		if !isRemoved {
			return
		}
	}
}
