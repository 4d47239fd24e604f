package diskspace_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/datadir"
	"github.com/galloway-freight/fencetx/internal/storage/diskspace"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

const (
	mebibyte = 1 << 20
	// The margin is an eighth of capacity, and the reserve half of that.
	capacity, margin = 64 * mebibyte, 8 * mebibyte
	valueBytes       = 256 << 10
	// settleTime is enough for every write that has space.
	settleTime = 30 * time.Second
)

type fixture struct {
	*datadir.Directory
	t  *testing.T
	fs *limitedFS
}

func runFixture(t *testing.T, test func(f *fixture)) {
	virtualtest.Run(t, func(t *testing.T) {
		f := &fixture{t: t, fs: newLimitedFS(capacity)}
		f.openDirectory(f.fs)
		// A test of a failure has checked the error.
		defer func() { _ = f.Close() }()
		test(f)
	})
}

func (f *fixture) openDirectory(fs vfs.FS) {
	f.t.Helper()
	directory, err := datadir.Open("/data", datadir.Options{ClusterID: "cluster", NodeName: "node", FS: fs, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		f.t.Fatalf("Open failed with %d bytes available: %v", f.fs.getAvailable(), err)
	}
	f.Directory = directory
}

func getRange(prefix string) storage.KeyRange {
	return storage.KeyRange{Lower: []byte(prefix), Upper: []byte(prefix + "~")}
}

// generateBatch returns byteCount incompressible bytes under prefix.
func generateBatch(prefix string, byteCount int) (batch storage.Batch) {
	random := rand.NewChaCha8([32]byte{})
	for index := range byteCount / valueBytes {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value)
		batch.Writes = append(batch.Writes, storage.Write{Key: fmt.Appendf(nil, "%s%03d", prefix, index), Value: value})
	}
	return batch
}

// commitBatch reports whether batch became durable. The store must not fail.
func (f *fixture) commitBatch(batch storage.Batch) bool {
	f.t.Helper()
	ticket := f.Store.Commit(batch)
	time.Sleep(settleTime)
	durable, err := f.Store.GetDurable()
	if err != nil {
		f.t.Fatalf("the store has failed: %v", err)
	}
	return durable >= ticket
}

// appendRecord is commitBatch for the log.
func (f *fixture) appendRecord(record []byte) bool {
	f.t.Helper()
	position := f.Log.Append(record)
	f.Log.Sync()
	time.Sleep(settleTime)
	durable, err := f.Log.GetDurable()
	if err != nil {
		f.t.Fatalf("the log has failed: %v", err)
	}
	return durable >= position
}

func (f *fixture) requireBatch(store storage.Store, keyRange storage.KeyRange, batch storage.Batch) {
	f.t.Helper()
	expected := map[string]string{}
	for _, write := range batch.Writes {
		expected[string(write.Key)] = string(write.Value)
	}
	if actual := storagetest.ReadRange(f.t, store, keyRange); !maps.Equal(actual, expected) {
		f.t.Fatalf("the store has %d pairs, which differ from the %d expected ones", len(actual), len(expected))
	}
}

func TestLevelsFollowAvailableSpace(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for _, step := range []struct {
			availableBytes int64
			expected       diskspace.Level
		}{
			{2 * margin, diskspace.LevelNormal}, {2*margin - 1, diskspace.LevelLow}, {margin - 1, diskspace.LevelFull},
			{margin + 1, diskspace.LevelFull}, {margin * 3 / 2, diskspace.LevelLow}, {3 * margin, diskspace.LevelNormal},
		} {
			f.fs.fillDisk(step.availableBytes)
			time.Sleep(time.Second)
			if actual := f.Space.ListUsages()[0].Level; actual != step.expected || f.Space.IsFull() != (actual == diskspace.LevelFull) {
				f.t.Errorf("the level with %d bytes available is %d, expected %d", step.availableBytes, actual, step.expected)
			}
		}
	})
}

func TestFilledDiskStopsWrites(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.fs.fillDisk(0)
		if !f.appendRecord([]byte("record")) || !f.commitBatch(generateBatch("a", mebibyte)) || !f.Space.IsFull() {
			f.t.Errorf("the writes have not used the reserve, or that has ended the level, which is %+v", f.Space.ListUsages())
		}
	})
}

// The batch's table ends in a short write. The log would have space, but waits for the store.
func TestWriteWithoutSpaceFailsTheNode(t *testing.T) {
	runFixture(t, func(f *fixture) {
		batch, record := generateBatch("a", 8*mebibyte), bytes.Repeat([]byte("r"), mebibyte)
		f.appendRecord([]byte("first"))
		f.fs.fillDisk(1000)
		if f.commitBatch(batch) || f.appendRecord([]byte("second")) || !f.Space.IsWaiting() {
			f.t.Fatal("a write is durable, or none waits, while the store has no space")
		}
		f.fs.fillDisk(capacity / 2)
		if !f.commitBatch(storage.Batch{}) || !f.appendRecord([]byte("third")) || f.Space.IsFull() {
			f.t.Fatal("the writes still wait after space was added")
		}
		f.fs.fillDisk(0)
		f.commitBatch(generateBatch("b", mebibyte))
		f.fs.fillDisk(0)
		if f.appendRecord(record) {
			f.t.Fatal("a record is durable without space")
		}
		f.fs.fillDisk(capacity / 2)
		f.appendRecord([]byte("last"))

		crashed := f.fs.CrashClone(vfs.CrashCloneCfg{})
		storagetest.RequireNoError(f.t, f.Close())
		f.openDirectory(crashed)
		f.requireBatch(f.Store, getRange("a"), batch)
		var replayed []byte
		storagetest.RequireNoError(f.t, f.Log.Replay(func(_ storage.Position, record []byte) error {
			replayed = append(replayed, record...)
			return nil
		}))
		if string(replayed) != "firstsecondthird"+string(record)+"last" {
			f.t.Errorf("the log has %d bytes, which differ from the durable records", len(replayed))
		}
	})
}

func TestSyncWithoutSpaceIsNotRepeated(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.fs.failsSyncs.Store(true)
		f.Log.Append([]byte("record"))
		f.Log.Sync()
		time.Sleep(settleTime)
		if position, err := f.Log.GetDurable(); position != 0 || !errors.Is(err, syscall.ENOSPC) || f.fs.failedSyncCount.Load() != 1 {
			f.t.Errorf("GetDurable() = %d, %v after %d failed syncs, expected 0 and ENOSPC after 1", position, err, f.fs.failedSyncCount.Load())
		}
	})
}

func TestFullDiskPreventsStart(t *testing.T) {
	runFixture(t, func(f *fixture) {
		batch := generateBatch("a", mebibyte)
		f.commitBatch(batch)
		for range 3 {
			f.fs.fillDisk(0)
			if f.commitBatch(generateBatch("b", 8*mebibyte)) {
				f.t.Fatal("setup: a batch is durable without space")
			}
			storagetest.RequireErrorContains(f.t, f.Close(), "no space left")
			f.fs.fillDisk(0)
			f.openDirectory(f.fs)
			f.requireBatch(f.Store, storage.KeyRange{Upper: []byte("z")}, batch)
		}
		f.fs.fillDisk(0)
		storagetest.RequireNoError(f.t, errors.Join(f.SaveState(generation.State{Phase: generation.PhaseFrozen}), f.Erase()))
		f.requireBatch(f.Store, getRange("a"), storage.Batch{})
	})
}

// An eighth of the range is garbage, which starts a compaction only on a full disk.
func TestCompactionWithoutSpaceFailsTheStore(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const garbageBytes = mebibyte
		batch, deletions := generateBatch("a", 8*mebibyte), storage.Batch{}
		f.commitBatch(batch)
		for _, write := range batch.Writes[:garbageBytes/valueBytes] {
			deletions.Writes, batch.Writes = append(deletions.Writes, storage.Write{Key: write.Key}), batch.Writes[1:]
		}
		f.commitBatch(deletions)
		f.fs.fillDisk(0)
		time.Sleep(time.Second)
		f.Store.ReportGarbage(getRange("a"), garbageBytes)
		time.Sleep(settleTime)
		if !f.appendRecord([]byte("record")) || !f.commitBatch(generateBatch("b", valueBytes)) {
			f.t.Fatal("a compaction without space has stopped the other writes")
		}
		const availableBytes = margin * 6 / 5
		f.fs.fillDisk(availableBytes)
		time.Sleep(settleTime)
		f.requireBatch(f.Store, getRange("a"), batch)
		if err := f.Reopen(); err != nil {
			f.t.Fatal(err)
		}
		if size, _ := f.Store.EstimateBytes(getRange("a")); size > 8*mebibyte-garbageBytes/2 {
			f.t.Errorf("the range still has %d bytes after space was added", size)
		}
	})
}

// The replica has more bytes than are available. Its first table also has other keys, and one table has only others.
func TestSetAsideReplicaFillsTheDisk(t *testing.T) {
	runFixture(t, func(f *fixture) {
		batch := generateBatch("a", 10*mebibyte)
		f.commitBatch(storage.Batch{Writes: append(generateBatch("b", valueBytes).Writes, batch.Writes...)})
		f.commitBatch(generateBatch("c", valueBytes))
		f.fs.fillDisk(2 * mebibyte)
		final := storage.Write{Key: []byte("w"), Value: []byte("log")}
		if err := f.AddReplica(storage.SetAsideReplica{Group: 1}, []storage.KeyRange{getRange("a")}, []storage.Write{final}); err != nil {
			f.t.Fatalf("AddReplica failed: %v", err)
		}
		f.commitBatch(storage.Batch{DeleteRanges: []storage.KeyRange{getRange("a")}})
		f.Store.ReportGarbage(getRange("a"), 10*mebibyte)
		time.Sleep(settleTime)

		crashed := f.fs.CrashClone(vfs.CrashCloneCfg{})
		storagetest.RequireNoError(f.t, f.Close())
		f.openDirectory(crashed)
		replicas, err := f.ListSetAside()
		if err != nil || len(replicas) != 1 {
			f.t.Fatalf("ListSetAside() = %v, %v, expected one replica", replicas, err)
		}
		batch.Writes = append(batch.Writes, final)
		storagetest.RequireNoError(f.t, f.ReadSetAside(replicas[0], func(store storage.Store) error {
			f.requireBatch(store, storage.KeyRange{Upper: []byte("z")}, batch)
			return nil
		}))
	})
}

// The first deletion keeps the later tables in level 0, as in the repeated transfer of a snapshot.
func TestDeletedRangeKeepsItsSpace(t *testing.T) {
	runFixture(t, func(f *fixture) {
		deletion := []storage.KeyRange{getRange("a")}
		for range 8 {
			f.commitBatch(generateBatch("a", valueBytes))
		}
		availableBytes := f.fs.getAvailable()
		f.commitBatch(storage.Batch{DeleteRanges: deletion, Writes: generateBatch("a", 8*mebibyte).Writes})
		f.commitBatch(storage.Batch{DeleteRanges: deletion})
		if actual := f.fs.getAvailable(); actual < availableBytes-mebibyte {
			f.t.Errorf("%d bytes are available after the deletion, expected about %d", actual, availableBytes)
		}
	})
}
