package pebblestore

import (
	"errors"
	"log/slog"
	"maps"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

// killedFS leaves the files as a process does that is killed before it syncs its manifest, once isKilled is set.
type killedFS struct {
	vfs.FS
	isKilled *atomic.Bool
}

type killedManifest struct {
	vfs.File
	isKilled *atomic.Bool
}

func (fs killedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err == nil && strings.HasPrefix(fs.PathBase(path), "MANIFEST-") {
		file = killedManifest{file, fs.isKilled}
	}
	return file, err
}

func (fs killedFS) Remove(path string) error {
	if fs.isKilled.Load() && strings.HasSuffix(path, ".sst") {
		return nil
	}
	return fs.FS.Remove(path)
}

func (f killedManifest) Sync() error {
	if f.isKilled.Load() {
		return nil
	}
	return f.File.Sync()
}

// Pebble deletes the tables that unsynced manifest edits have replaced. That is safe only because Open
// first flushes the empty memtable, which writes and syncs a new manifest.
func TestPowerLossAfterKillKeepsWhatOpenHasRead(t *testing.T) {
	memory := createFS(t)
	var isKilled atomic.Bool
	store := openStore(t, Options{FS: killedFS{memory, &isKilled}})
	for version := uint64(1); version <= compactionBatchCount; version++ {
		storagetest.RequireNoError(t, commitVersion(t, store, version))
		isKilled.Store(true)
	}
	storagetest.WaitUntil(t, func() bool { return store.db.Metrics().Compact.Count > 0 })
	storagetest.RequireNoError(t, store.Close())

	storagetest.RequireNoError(t, openStore(t, Options{FS: memory}).Close())
	store = openStore(t, Options{FS: memory.CrashClone(vfs.CrashCloneCfg{})})
	if actual := storagetest.ReadRange(t, store, allKeys); !maps.Equal(actual, getContents(compactionBatchCount)) {
		t.Errorf("the store holds %v, expected version %d", actual, compactionBatchCount)
	}
	storagetest.RequireNoError(t, store.Close())
}

// TestMain reports a goroutine of Pebble that outlives a failed Open, unless that has panicked before.
func TestFailureAtEachStepOfOpenWithDueCompaction(t *testing.T) {
	original := createFS(t)
	store := newStore(testDirectory, Options{FS: original})
	store.pebbleOptions.DisableAutomaticCompactions = true
	storagetest.RequireNoError(t, store.openFiles())
	store.goroutines.Go(store.runWriter)
	for version := uint64(1); version <= compactionBatchCount; version++ {
		storagetest.RequireNoError(t, commitVersion(t, store, version))
	}
	storagetest.RequireNoError(t, store.Close())

	for successCount, isOpened := int64(0), false; !isOpened; successCount++ {
		memory := original.CrashClone(vfs.CrashCloneCfg{})
		var operationCount atomic.Int64
		fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isCounted := operation.Kind == errorfs.OpList || operation.Kind.ReadOrWrite() == errorfs.OpIsWrite
			if isCounted && operationCount.Add(1) > successCount {
				return syscall.ENOSPC
			}
			return nil
		}))
		store, err := Open(testDirectory, Options{FS: fs, Logger: slog.New(slog.DiscardHandler)})
		if isOpened = err == nil; isOpened {
			err = store.Close()
		}
		if err != nil && (!errors.Is(err, syscall.ENOSPC) || errors.Is(err, storage.ErrDamaged)) {
			t.Errorf("the error after %d operations is %v, expected ENOSPC without damage", successCount, err)
		}
		store = openStore(t, Options{FS: memory})
		if actual := storagetest.ReadRange(t, store, allKeys); !maps.Equal(actual, getContents(compactionBatchCount)) {
			t.Errorf("the store holds %v after %d operations, expected version %d", actual, successCount, compactionBatchCount)
		}
		storagetest.RequireNoError(t, store.Close())
	}
}
