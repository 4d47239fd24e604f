package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
	"github.com/galloway-freight/fencetx/internal/storage/pebblestore"
)

const (
	setAsideName = "set-aside"
	// replicaNameFormat names the store of one replica below setAsideName.
	replicaNameFormat = "%d-group-%d-term-%d-index-%d"
	// pendingReplicaName is a store that is being written or deleted.
	pendingReplicaName = "pending"
	setAsideCacheBytes = 8 << 20
	// phaseErasing is stored while Erase runs, so that a restart finishes it.
	phaseErasing generation.Phase = "erasing"
)

func (d *Directory) getSetAsidePath(name string) string {
	return d.files.fs.PathJoin(d.files.path, setAsideName, name)
}

func (d *Directory) getReplicaPath(r storage.SetAsideReplica) string {
	return d.getSetAsidePath(fmt.Sprintf(replicaNameFormat, r.Number, r.Group, r.Term, r.Index))
}

// ListSetAside returns the set-aside replicas, oldest first. Any goroutine may call it.
func (d *Directory) ListSetAside() (replicas []storage.SetAsideReplica, err error) {
	names, err := d.files.fs.List(d.getSetAsidePath(""))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		var r storage.SetAsideReplica
		if _, err := fmt.Sscanf(name, replicaNameFormat, &r.Number, &r.Group, &r.Term, &r.Index); err == nil {
			replicas = append(replicas, r)
		}
	}
	slices.SortFunc(replicas, func(left, right storage.SetAsideReplica) int { return left.Number - right.Number })
	return replicas, err
}

// AddReplica implements storage.Archive.
func (d *Directory) AddReplica(replica storage.SetAsideReplica, keyRanges []storage.KeyRange, finalWrites []storage.Write) error {
	d.setAsideMutex.Lock()
	defer d.setAsideMutex.Unlock()
	existing, err := d.ListSetAside()
	if err != nil {
		return err
	}
	replica.Number = 1
	if len(existing) > 0 {
		replica.Number += existing[len(existing)-1].Number
	}
	pendingPath := d.getSetAsidePath(pendingReplicaName)
	err = errors.Join(d.files.fs.RemoveAll(pendingPath), d.files.createDirectory(d.getSetAsidePath("")))
	if err == nil {
		err = d.store.LinkRanges(pendingPath, d.getSetAsideOptions(), keyRanges, finalWrites)
	}
	if err == nil {
		return d.renameReplica(pendingPath, d.getReplicaPath(replica))
	}
	if fsutil.IsOutOfSpace(err) {
		err = fmt.Errorf("%w: %w", storage.ErrNoSpace, err)
	}
	return errors.Join(err, d.files.fs.RemoveAll(pendingPath))
}

func (d *Directory) renameReplica(from, to string) error {
	if err := d.files.fs.Rename(from, to); err != nil {
		return err
	}
	return fsutil.SyncDirectory(d.files.fs, d.getSetAsidePath(""))
}

func (d *Directory) getSetAsideOptions() pebblestore.Options {
	return pebblestore.Options{FS: d.files.fs, Logger: d.options.Logger, CacheBytes: setAsideCacheBytes, SkipsCompactions: true}
}

// ReadSetAside passes the store of a set-aside replica to read. Any goroutine may call it.
func (d *Directory) ReadSetAside(replica storage.SetAsideReplica, read func(storage.Store) error) error {
	store, err := pebblestore.Open(d.getReplicaPath(replica), d.getSetAsideOptions())
	if err != nil {
		return err
	}
	return errors.Join(read(store), store.Close())
}

// DeleteSetAside deletes a set-aside replica. Any goroutine may call it.
func (d *Directory) DeleteSetAside(replica storage.SetAsideReplica) error {
	d.setAsideMutex.Lock()
	defer d.setAsideMutex.Unlock()
	pendingPath := d.getSetAsidePath(pendingReplicaName)
	if err := d.files.fs.RemoveAll(pendingPath); err != nil {
		return err
	}
	if err := d.renameReplica(d.getReplicaPath(replica), pendingPath); err != nil {
		return err
	}
	return d.files.fs.RemoveAll(pendingPath)
}

// Erase atomically replaces the log, the store and the state with those of a new directory. It keeps the set-aside
// replicas, and has the requirements of Close.
func (d *Directory) Erase() error {
	if err := d.SaveState(generation.State{Phase: phaseErasing}); err != nil {
		return err
	}
	return d.Reopen()
}

func (l *layout) finishErasure(storeOptions pebblestore.Options) error {
	if err := l.removeParts(); err != nil {
		return err
	}
	if err := l.createEmptyParts(storeOptions); err != nil {
		return err
	}
	return l.saveState(generation.State{})
}
