package memdisk

import (
	"bytes"
	"slices"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// SetAsideCopy is the result of one AddReplica.
type SetAsideCopy struct {
	storage.SetAsideReplica
	Store *Store
}

// AddReplica implements storage.Archive.
func (d *Disk) AddReplica(replica storage.SetAsideReplica, keyRanges []storage.KeyRange, finalWrites []storage.Write) error {
	writes := slices.Clone(finalWrites)
	for _, keyRange := range keyRanges {
		iterator, err := d.store.NewIterator(keyRange)
		if err != nil {
			return err
		}
		for key, value, ok := iterator.Next(); ok; key, value, ok = iterator.Next() {
			writes = append(writes, storage.Write{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		}
		if err := iterator.Close(); err != nil {
			return err
		}
	}
	target := New()
	target.store.Commit(storage.Batch{Writes: writes})
	target.CompleteStore()
	replica.Number = len(d.setAside) + 1
	d.setAside = append(slices.Clip(d.setAside), SetAsideCopy{SetAsideReplica: replica, Store: target.store})
	return nil
}

// ListSetAside returns the set-aside replicas, oldest first.
func (d *Disk) ListSetAside() []SetAsideCopy { return d.setAside }

// DeleteSetAside deletes every set-aside replica.
func (d *Disk) DeleteSetAside() { d.setAside = nil }
