// Package datadir opens the data directory of a node: its lock, identity, write-ahead log and store.
// docs/reference/formats.md specifies the layout.
//
// Invariant: a directory that has an identity file also has a complete log and store, because the
// identity file gets its name last. So a missing part is reported, never replaced by an empty one.
package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/diskspace"
	"github.com/galloway-freight/fencetx/internal/storage/pebblestore"
	"github.com/galloway-freight/fencetx/internal/storage/wal"
)

// Options configures Open. ClusterID and NodeName are required.
type Options struct {
	// ClusterID and NodeName are recorded in a new directory, and must match an existing one.
	ClusterID, NodeName string
	// OnDurable is called on any goroutine after the result of Log.GetDurable or Store.GetDurable
	// changes. It must not block.
	OnDurable func()
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// CacheBytes bounds the store's block cache. It defaults to pebblestore.DefaultCacheBytes.
	CacheBytes int64
	// FS defaults to the operating system's file system.
	FS vfs.FS
}

// Directory is an open, exclusively locked data directory.
type Directory struct {
	Log   storage.Log
	Store storage.Store
	// Space watches the directory's file systems. Reopen keeps it.
	Space *diskspace.Guard

	store *pebblestore.Store
	// setAsideMutex guards the store pendingReplicaName.
	setAsideMutex sync.Mutex
	// mutex orders Reopen with the accesses to the identity.
	mutex   sync.Mutex
	files   layout
	stall   stallGate
	options Options
	closers []io.Closer // in order of acquisition, starting with the lock
}

// Open locks and opens the data directory at path, and initializes it if it is absent or empty. It
// refuses a directory that is in use, incomplete, in a newer format, owned by another cluster or
// node, or not a data directory at all.
func Open(path string, options Options) (*Directory, error) {
	if path == "" || options.ClusterID == "" || options.NodeName == "" {
		return nil, fmt.Errorf("data directory path %q, cluster ID %q and node name %q must not be empty",
			path, options.ClusterID, options.NodeName)
	}
	if options.FS == nil {
		options.FS = vfs.Default
	}
	expected := identity{FormatVersion: formatVersion, ClusterID: options.ClusterID, NodeName: options.NodeName}
	d := &Directory{files: layout{fs: options.FS, path: path, identity: expected}, options: options}
	if err := d.lockAndOpen(); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), d.Close())
	}
	return d, nil
}

func (d *Directory) lockAndOpen() error {
	lock, err := d.files.acquireLock()
	if err != nil {
		return err
	}
	d.closers = append(d.closers, lock)
	d.Space = diskspace.NewGuard(d.options.FS, cmp.Or(d.options.Logger, slog.Default()), d.files.path, logName, storeName)
	d.files.fs = d.Space.GetFS(diskspace.PriorityIdentity)
	// An interrupted copy may have filled the disk.
	if err := d.files.fs.RemoveAll(d.getSetAsidePath(pendingReplicaName)); err != nil {
		return err
	}
	if err := d.Space.RunOpening(d.openParts); err != nil {
		return err
	}
	d.Space.Start()
	return nil
}

// Reopen finishes the pending writes and replaces Log and Store, as a restart would, but keeps the lock.
// It has the requirements of Close.
func (d *Directory) Reopen() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.Space.RunOpening(func() error {
		if err := d.closeFrom(1); err != nil {
			return err
		}
		return d.openParts()
	})
}

func (d *Directory) openParts() error {
	files, options, fs := &d.files, d.options, d.Space.GetFS(diskspace.PriorityData)
	storeOptions := pebblestore.Options{
		FS:          fs,
		IsDiskFull:  d.Space.IsFull,
		CacheBytes:  options.CacheBytes,
		Logger:      options.Logger,
		OnDurable:   options.OnDurable,
		BeforeWrite: d.stall.waitForRelease,
	}
	if err := files.ensureInitialized(storeOptions); err != nil {
		return err
	}

	log, err := wal.Open(files.getPath(logName), wal.Options{
		FS:         fs,
		IsDiskFull: d.Space.IsFull,
		OnDurable:  options.OnDurable,
		BeforeWrite: func() {
			d.stall.waitForRelease()
			// Without checkpoints, the entries that the log accepts would fill the memory.
			d.Space.WaitForWrites()
		},
	})
	if err != nil {
		return addPartAdvice(err, logName)
	}
	d.Log, d.closers = log, append(d.closers, log)

	store, err := pebblestore.Open(files.getPath(storeName), storeOptions)
	if err != nil {
		return addPartAdvice(err, storeName)
	}
	d.Store, d.store, d.closers = store, store, append(d.closers, store)
	return nil
}

// addPartAdvice leaves any error but damage as it is, because the files are intact on a full or read-only disk.
func addPartAdvice(err error, partName string) error {
	if !errors.Is(err, storage.ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w; "+partAdvice, err, partName)
}

// HasSnapshotSpace reports whether the store has space for byteCount further bytes of a snapshot. Any goroutine may call it.
func (d *Directory) HasSnapshotSpace(byteCount int) bool {
	return d.Space.HasBulkSpace(d.files.getPath(storeName), byteCount)
}

// GetState implements generation.Store.
func (d *Directory) GetState() generation.State {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.files.identity.State
}

// SaveState implements generation.Store.
func (d *Directory) SaveState(state generation.State) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.files.saveState(state)
}

// SetStall injects a fault: neither the log nor the store starts a write until duration has passed.
// A call replaces the previous stall, so zero ends it. Any goroutine may call it.
func (d *Directory) SetStall(duration time.Duration) { d.stall.setDuration(duration) }

// Close ends any stall, finishes the pending writes that the disk has space for, and releases the directory. The caller must
// first close its iterators and stop using Log and Store. A second call does nothing.
func (d *Directory) Close() error {
	d.SetStall(0)
	d.SetWriteDelay(0)
	if d.Space != nil {
		d.Space.Stop()
	}
	return d.closeFrom(0)
}

func (d *Directory) closeFrom(firstIndex int) error {
	var err error
	for index := len(d.closers) - 1; index >= firstIndex; index-- {
		err = errors.Join(err, d.closers[index].Close())
	}
	d.closers = d.closers[:firstIndex]
	return err
}
