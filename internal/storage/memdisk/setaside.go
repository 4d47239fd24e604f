package memdisk

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// SetAsideCopy is the result of one AddReplica.
type SetAsideCopy struct {
	storage.SetAsideReplica
	Store *Store
}

// AddReplica implements storage.Archive.
func (d *Disk) AddReplica(replica storage.SetAsideReplica, fill func(write func([]storage.Write) error) error) error {
	target := New()
	err := fill(func(writes []storage.Write) error {
		target.store.Commit(storage.Batch{Writes: writes})
		target.CompleteStore()
		return nil
	})
	if err == nil {
		replica.Number = len(d.setAside) + 1
		d.setAside = append(slices.Clip(d.setAside), SetAsideCopy{SetAsideReplica: replica, Store: target.store})
	}
	return err
}

// ListSetAside returns the set-aside replicas, oldest first.
func (d *Disk) ListSetAside() []SetAsideCopy { return d.setAside }

// DeleteSetAside deletes every set-aside replica.
func (d *Disk) DeleteSetAside() { d.setAside = nil }
