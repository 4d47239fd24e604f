package pebblestore

import (
	"errors"
	"log/slog"
	"maps"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

const (
	testDirectory = "store"
	// compactionBatchCount is enough overlapping batches to start a compaction.
	compactionBatchCount = 20
)

func createFS(t *testing.T) *vfs.MemFS {
	t.Helper()
	fs := vfs.NewCrashableMem()
	storagetest.RequireNoError(t, Create(testDirectory, Options{FS: fs}))
	return fs
}

func openStore(t *testing.T, options Options) *Store {
	t.Helper()
	store, err := Open(testDirectory, options)
	storagetest.RequireNoError(t, err)
	return store
}

// getContents returns what the store holds after commitVersion(version).
func getContents(version uint64) map[string]string {
	value := strconv.FormatUint(version, 10)
	return map[string]string{"a": value, "key" + value: value, "version": value}
}

func commitVersion(t *testing.T, store *Store, version uint64) error {
	t.Helper()
	batch := storage.Batch{DeleteRanges: []storage.KeyRange{{Lower: []byte("k"), Upper: []byte("l")}}}
	for key, value := range getContents(version) {
		batch.Writes = append(batch.Writes, storage.Write{Key: []byte(key), Value: []byte(value)})
	}
	return storagetest.WaitForDurable(t, store.GetDurable, store.Commit(batch))
}

// failFiles returns a file system on which operations of one kind on matching paths fail with ENOSPC
// while isFull is set.
func failFiles(fs vfs.FS, isFull *atomic.Bool, kind errorfs.OpKind, pathFragment string) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == kind && strings.Contains(operation.Path, pathFragment) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestCrashAtEachSyncKeepsWholeBatches(t *testing.T) {
	recorder := storagetest.NewCrashRecorder(createFS(t))
	store := openStore(t, Options{FS: recorder})
	for version := uint64(1); version <= compactionBatchCount; version++ {
		storagetest.RequireNoError(t, commitVersion(t, store, version))
		recorder.Acknowledge(version)
	}
	storagetest.WaitUntil(t, func() bool { return store.db.Metrics().Compact.Count > 0 })
	storagetest.RequireNoError(t, store.Close())

	for index, image := range recorder.GetImages() {
		store := openStore(t, Options{FS: image.FS})
		actual := storagetest.ReadRange(t, store, allKeys)
		isInitial := image.Acknowledged == 0 && len(actual) == 0
		if !isInitial && !maps.Equal(actual, getContents(image.Acknowledged)) && !maps.Equal(actual, getContents(image.Acknowledged+1)) {
			t.Errorf("image %d holds %v, expected version %d or the next", index, actual, image.Acknowledged)
		}
		storagetest.RequireNoError(t, commitVersion(t, store, 100))
		if actual := storagetest.ReadRange(t, store, allKeys); !maps.Equal(actual, getContents(100)) {
			t.Errorf("image %d holds %v after a new batch, expected version 100", index, actual)
		}
		storagetest.RequireNoError(t, store.Close())
	}
}

func TestMarkerChangesOnlyAfterItsDependenciesAreDurable(t *testing.T) {
	memory := createFS(t)
	var changeCount atomic.Int64
	store := openStore(t, Options{FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isChange := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpRemove
		if isChange && strings.Contains(operation.Path, "marker.manifest") {
			changeCount.Add(1)
			if current, durable := memory.String(), memory.CrashClone(vfs.CrashCloneCfg{}).String(); current != durable {
				t.Errorf("%s changes while the files are\n%s\nbut the durable files are\n%s", operation.Path, current, durable)
			}
		}
		return nil
	}))})
	storagetest.RequireNoError(t, store.Close())
	if changeCount.Load() != 2 {
		t.Errorf("Open changed %d manifest markers, expected 2", changeCount.Load())
	}
}

func TestFailedBatchStopsStore(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync} {
		var isFull atomic.Bool
		memory, notifications := createFS(t), make(chan struct{}, 2)
		store := openStore(t, Options{
			FS:        failFiles(memory, &isFull, kind, batchTableName),
			OnDurable: func() { notifications <- struct{}{} },
		})
		storagetest.RequireNoError(t, commitVersion(t, store, 1))
		isFull.Store(true)
		storagetest.RequireErrorContains(t, commitVersion(t, store, 2), "no space left")
		isFull.Store(false)
		storagetest.RequireErrorContains(t, commitVersion(t, store, 3), "no space left")
		storagetest.RequireErrorContains(t, store.Close(), "no space left")

		store = openStore(t, Options{FS: memory})
		if actual := storagetest.ReadRange(t, store, allKeys); !maps.Equal(actual, getContents(1)) || len(notifications) != 2 {
			t.Errorf("operation kind %d: store holds %v after %d notifications, expected version 1 after 2", kind, actual, len(notifications))
		}
		storagetest.RequireNoError(t, store.Close())
	}
}

func TestFailedCompactionStopsStore(t *testing.T) {
	var isFull atomic.Bool
	// Batches are linked to their final name, so only a compaction creates a file with this suffix.
	store := openStore(t, Options{FS: failFiles(createFS(t), &isFull, errorfs.OpCreate, ".sst"), Logger: slog.New(slog.DiscardHandler)})
	isFull.Store(true)
	var err error
	for version := uint64(1); version <= compactionBatchCount && err == nil; version++ {
		err = commitVersion(t, store, version)
	}
	storagetest.RequireErrorContains(t, storagetest.WaitForDurable(t, store.GetDurable, compactionBatchCount+1), "no space left")
	storagetest.RequireErrorContains(t, store.Close(), "no space left")
}

func TestFailedManifestWriteStopsOnlyTheStore(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync} {
		var isFull atomic.Bool
		memory := createFS(t)
		options := Options{FS: failFiles(memory, &isFull, kind, manifestPrefix)}
		store := openStore(t, options)
		storagetest.RequireNoError(t, commitVersion(t, store, 1))
		isFull.Store(true)
		if err := errors.Join(commitVersion(t, store, 2), store.Close()); kind != errorfs.OpCreate {
			storagetest.RequireErrorContains(t, err, "no space left")
		}
		_, err := Open(testDirectory, options)
		storagetest.RequireErrorContains(t, err, "no space left")

		store = openStore(t, Options{FS: memory})
		if actual := storagetest.ReadRange(t, store, allKeys); !maps.Equal(actual, getContents(1)) && !maps.Equal(actual, getContents(2)) {
			t.Errorf("operation kind %d: store holds %v, expected version 1 or 2", kind, actual)
		}
		storagetest.RequireNoError(t, store.Close())
	}
}
