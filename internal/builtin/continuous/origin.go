package continuous

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A split restarts the chains of its source and its target, and a change of a leader can interrupt their new bases. So
// the segment of the split also has their changes, and both keep an Origin until those bases are stored.
//
// Invariant: the shards of a point that have one Origin together own what Origin.Shard owned before Origin.End, and no
// segment since Origin.Start lacks a change of theirs. In one segment, a record's later owner precedes the earlier one.

// Origin is the chain of a shard up to its split.
type Origin struct {
	Shard ident.GroupID `json:"shard"`
	// A base of Shard is of use if its number is at least Start, and below End.
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

// getChainStart returns the first point since which the shard has had the same Start and Origin.
func (s ShardState) getChainStart() uint64 { return max(s.Start, s.OriginEnd) }

// continueOrigins gives the shards of point their origins, and makes shards ask for the changes across each single split.
func (s *session) continueOrigins(layout *topology.Topology, previous, point *Point, shards []shardRequest) {
	var openOrigins []Origin
	for _, earlier := range previous.Shards {
		if earlier.Origin != (Origin{}) && s.bases.getBase(earlier.Shard).Number < earlier.Start {
			openOrigins = append(openOrigins, earlier.Origin)
		}
	}
	for index := range point.Shards {
		state := &point.Shards[index]
		earlier := previous.findShard(state.Shard)
		if earlier == nil {
			continue
		}
		if state.OriginEnd = earlier.OriginEnd; slices.Contains(openOrigins, earlier.Origin) {
			state.Origin = earlier.Origin
		} else if earlier.Origin != (Origin{}) {
			state.OriginEnd = point.Number
		}
		targetIndex := slices.IndexFunc(point.Shards, func(other ShardState) bool {
			return other.Epoch == state.Epoch && other.Site == state.Site && layout.GetGroup(other.Shard).Source == state.Shard && previous.findShard(other.Shard) == nil
		})
		if state.Epoch != earlier.Epoch+1 || targetIndex < 0 {
			continue
		}
		if state.Origin == (Origin{}) {
			state.Origin = Origin{Shard: state.Shard, Start: earlier.Start, End: point.Number}
		}
		since := clock.Timestamp(previous.Header.Timestamp)
		point.Shards[targetIndex].Origin = state.Origin
		shards[index].Since, shards[index].SplitTarget = since, point.Shards[targetIndex].Shard
		shards[targetIndex].Since = since
	}
	for index, state := range point.Shards {
		if s.pinsOriginBases && state.Origin != (Origin{}) && shards[index].Base != baseNever {
			shards[index].Base = baseAlways
		}
	}
}

// endOrigin follows a shard with origin whose changes the segment of p lacks.
func (p *Point) endOrigin(origin Origin) {
	for index := range p.Shards {
		if state := &p.Shards[index]; origin != (Origin{}) && state.Origin == origin {
			state.Origin, state.OriginEnd = Origin{}, p.Number
		}
	}
}

// hasUnpinnedMember reports whether the lost changes of a shard would end an origin on which another one still depends.
// The view of that one's pending base may be lost, so the point must pin another.
func (s *session) hasUnpinnedMember(point *Point, pins []shardPin) bool {
	for index, lost := range point.Shards {
		if pins[index].HasChanges || lost.Origin == (Origin{}) {
			continue
		}
		for otherIndex, other := range point.Shards {
			if other.Origin == lost.Origin && !pins[otherIndex].HasBase && s.bases.getBase(other.Shard).Number < other.Start {
				return true
			}
		}
	}
	return false
}

// baseReference names a base. It is zero for none.
type baseReference struct {
	shard  ident.GroupID
	number uint64
}

// findOriginBase returns zero for the zero Origin.
func (b baseIndex) findOriginBase(origin Origin) baseReference {
	if number := b.findBase(&Point{Number: max(origin.End, 1) - 1}, ShardState{Shard: origin.Shard, Start: origin.Start}); number != 0 {
		return baseReference{origin.Shard, number}
	}
	return baseReference{}
}

// findBases returns the base from which the state of each shard of point follows. If one shard needs the base of its
// origin, all shards with that origin use it, because it has the records of all.
func (b baseIndex) findBases(point *Point) map[ident.GroupID]baseReference {
	bases, usedOrigins := map[ident.GroupID]baseReference{}, map[Origin]baseReference{}
	for _, state := range point.Shards {
		if number := b.findBase(point, state); number != 0 {
			bases[state.Shard] = baseReference{state.Shard, number}
		} else {
			usedOrigins[state.Origin] = b.findOriginBase(state.Origin)
		}
	}
	for _, state := range point.Shards {
		if base := usedOrigins[state.Origin]; base.number != 0 {
			bases[state.Shard] = base
		}
	}
	return bases
}
