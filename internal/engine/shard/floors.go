package shard

import (
	"errors"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
)

// floorCache has the applied floors of each partition, or nil for one that was not read. A write of any floor discards it.
//
// The applied floors suffice. A transaction that deletes an ID's record has read the floor under a lock, and this
// shard votes for it only after it has applied that lock's entry, which follows the floor's.
type floorCache [topology.PartitionCount]*idfloor.Floors

// isExpired reports whether key is an ID below its floor, whose record must not be created (rule N6).
func (l *Leader) isExpired(key protocol.Key) bool {
	id, hasEpoch := idfloor.ParseKey(key)
	if !hasEpoch {
		return false
	}
	floors, err := l.replica.loadFloors(id.Partition)
	if err == nil && !floors.Covers(id) {
		return false
	}
	marker, markerErr := l.replica.GetRestoreMarker()
	if err != nil || markerErr != nil {
		l.reportFailure(errors.Join(err, markerErr))
		return true
	}
	// A restore writes the floors and the remaining records of older IDs in any order, and nothing else runs meanwhile.
	return !marker.IsUnfinished()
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
