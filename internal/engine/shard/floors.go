package shard

import (
	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
)

// floorCache has the applied floors of each partition, or nil for one that was not read. A write of any floor discards it.
//
// The applied floors protect a freed ID. A transaction that deletes an ID's record has read the floor under a lock, and this
// shard votes for it only after it has applied that lock's entry, which follows the floor's.
type floorCache [shardmap.PartitionCount]*idfloor.Floors

// isExpired reports whether key is an ID below its floor, whose record must not be created (rule N6).
func (l *Leader) isExpired(key protocol.Key) bool {
	id, hasEpoch := idfloor.ParseKey(key)
	if !hasEpoch {
		return false
	}
	floors, err := l.replica.loadFloors(id.Partition)
	if err != nil {
		l.reportFailure(err)
		return true
	}
	return floors.Covers(id) && l.enforcesFloors()
}

func (l *Leader) enforcesFloors() bool {
	marker, err := l.replica.GetRestoreMarker()
	if err != nil {
		l.reportFailure(err)
		return true
	}
	// A restore writes the floors and the remaining records of older IDs in any order, and nothing else runs meanwhile.
	return !marker.IsUnfinished()
}

// isBelowPendingFloor reports whether key is an ID below a floor that the leader has in memory, apart from a write of t.
// A coordinator acknowledges a raise before the shards apply it.
func (l *Leader) isBelowPendingFloor(key protocol.Key, t *lock.Transaction) bool {
	id, hasEpoch := idfloor.ParseKey(key)
	if !hasEpoch {
		return false
	}
	floorKey := idfloor.GetKey(id.Partition)
	record := l.cache.findRecord(floorKey, hashKey(floorKey))
	coversID := func(value protocol.Value) bool { return idfloor.Floors(value.Bytes).Covers(id) }
	return record != nil && record.HasMatchingValue(t, coversID) && l.enforcesFloors()
}

func (s *Replica) loadFloors(partition int) (idfloor.Floors, error) {
	if s.store.floors == nil {
		s.store.floors = &floorCache{}
	}
	if s.store.floors[partition] == nil {
		invariant.Check(len(s.store.staged) == 0, "no floor is read between the staging and the application of a write")
		value, err := s.GetCommitted(idfloor.GetKey(partition))
		if err != nil {
			return nil, err
		}
		s.store.floors[partition] = new(idfloor.Floors(value.Bytes))
	}
	return *s.store.floors[partition], nil
}
