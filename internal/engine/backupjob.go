package engine

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// LeadsBackupJob reports whether the node leads group, and that shard has the record of a continuous backup.
func (e *Engine) LeadsBackupJob(group ident.GroupID) bool {
	for _, p := range e.ports {
		if p.executor.leadsBackupJob(group) {
			return true
		}
	}
	return false
}

func (e *Executor) leadsBackupJob(group ident.GroupID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.ContainsFunc(e.shards, func(replica *shard.Replica) bool {
		return replica.GetGroup() == group && replica.GetLeader() != nil && replica.HasBackupJob()
	})
}
