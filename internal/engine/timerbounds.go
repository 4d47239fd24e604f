package engine

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// TakeTimerBounds returns the bound of shard.Leader.TakeTimerBound for each shard that the node serves.
// It has one caller, which keeps the minimum of the results.
func (e *Engine) TakeTimerBounds() map[ident.GroupID]protocol.DueTime {
	bounds := map[ident.GroupID]protocol.DueTime{}
	for _, p := range e.ports {
		for group, readBound := range p.executor.takeTimerBounds() {
			bounds[group] = readBound()
		}
	}
	return bounds
}

func (e *Executor) takeTimerBounds() map[ident.GroupID]func() protocol.DueTime {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	readers := map[ident.GroupID]func() protocol.DueTime{}
	for _, replica := range e.shards {
		if leader := replica.GetLeader(); leader != nil && leader.IsServing() {
			readers[replica.GetGroup()] = leader.TakeTimerBound()
		}
	}
	return readers
}
