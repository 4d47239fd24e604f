package shardmap

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// PartitionSet has one bit for each global partition, or is empty. It is part of the disk format, and is immutable.
type PartitionSet []byte

// Contains reports whether partition is in s.
func (s PartitionSet) Contains(partition int) bool {
	return partition/8 < len(s) && s[partition/8]&(1<<(partition%8)) != 0
}

// addPartition modifies a set that is still being built.
func (s *PartitionSet) addPartition(partition int) {
	if *s == nil {
		*s = make(PartitionSet, PartitionCount/8)
	}
	(*s)[partition/8] |= 1 << (partition % 8)
}

// Ownership is the records that one shard serves.
type Ownership struct {
	// Epoch is 0 until a Move names the shard. That gives both of its shards the epoch of the source plus 1.
	Epoch uint64
	// Range selects among the records of the shard's site. It is empty for an added shard until its first Move.
	Range      HashRange
	Partitions PartitionSet
}

// Contains reports whether o has the global record, or the record of its site, that name places.
func (o *Ownership) Contains(isGlobal bool, name string) bool {
	if isGlobal {
		return o.Partitions.Contains(GetPartition(name))
	}
	return o.Range.Contains(HashName(name))
}

// IsEmpty reports whether o has no record.
func (o *Ownership) IsEmpty() bool { return o.Range.IsEmpty() && len(o.Partitions) == 0 }

// IsDivisible reports whether o has two hashes or two partitions, of which a split moves one.
func (o *Ownership) IsDivisible() bool {
	partitionCount := 0
	for _, mask := range o.Partitions {
		partitionCount += bits.OnesCount8(mask)
	}
	return o.Range.Upper > o.Range.Lower+1 || partitionCount > 1
}

// Move passes records from one shard to another of its site, which owns nothing.
type Move struct {
	Source, Target ident.GroupID
	// Range is empty, or a proper lower or upper part of the range of Source.
	Range HashRange
	// Partitions selects, by their numbers, among the partitions of Source.
	Partitions HashRange
}

// Split returns the ownerships of the source and the target after a valid move. o is that of the source before it.
func (o *Ownership) Split(move Move) (kept, moved Ownership) {
	kept, moved = Ownership{Epoch: o.Epoch + 1, Range: o.Range}, Ownership{Epoch: o.Epoch + 1}
	switch {
	case move.Range.IsEmpty():
	case move.Range.Lower == o.Range.Lower:
		kept.Range.Lower, moved.Range = move.Range.Upper, move.Range
	default:
		kept.Range.Upper, moved.Range = move.Range.Lower, move.Range
	}
	for partition := range PartitionCount {
		switch {
		case !o.Partitions.Contains(partition):
		case move.Partitions.Contains(uint32(partition)):
			moved.Partitions.addPartition(partition)
		default:
			kept.Partitions.addPartition(partition)
		}
	}
	return kept, moved
}

// CheckMove returns an error unless move takes some records from a source with the ownership o, and leaves it one range.
func (o *Ownership) CheckMove(move Move) error {
	isInside := func(bound uint64) bool { return o.Range.Lower < bound && bound < o.Range.Upper }
	part := move.Range
	isProperPart := part.Lower == o.Range.Lower && isInside(part.Upper) || part.Upper == o.Range.Upper && isInside(part.Lower)
	if !part.IsEmpty() && !isProperPart {
		return fmt.Errorf("hash range [%d, %d) is not a proper lower or upper part of the source's [%d, %d)",
			part.Lower, part.Upper, o.Range.Lower, o.Range.Upper)
	}
	if _, moved := o.Split(move); moved.IsEmpty() {
		return fmt.Errorf("the hash range is empty, and the source has none of the partitions [%d, %d)", move.Partitions.Lower, move.Partitions.Upper)
	}
	return nil
}

// GetMoveCount returns the number of moves since the cluster's creation.
func (m *Map) GetMoveCount() uint64 { return m.moveCount }

// GetOwnership returns the zero value for a group that is no shard.
func (m *Map) GetOwnership(id ident.GroupID) Ownership {
	ownership := Ownership{Epoch: m.GetEpoch(id)}
	if siteIndex, index := m.findShard(id); index >= 0 {
		ownership.Range = m.sites[siteIndex].Shards[index].Range
	}
	for partition, owner := range m.partitions {
		if owner == id {
			ownership.Partitions.addPartition(partition)
		}
	}
	return ownership
}

// GetEpoch returns Ownership.Epoch in constant time.
func (m *Map) GetEpoch(id ident.GroupID) uint64 {
	if int(id) >= len(m.epochs) {
		return 0
	}
	return m.epochs[id]
}

// findShard returns -1 twice for a group that is no shard.
func (m *Map) findShard(id ident.GroupID) (siteIndex, index int) {
	for siteIndex, site := range m.sites {
		if index := slices.IndexFunc(site.Shards, func(shard Shard) bool { return shard.ID == id }); index >= 0 {
			return siteIndex, index
		}
	}
	return -1, -1
}

// AddShard returns m with a shard that owns nothing. site must be known.
func (m *Map) AddShard(site string, id ident.GroupID) Map {
	siteIndex := slices.IndexFunc(m.sites, func(candidate Site) bool { return candidate.Name == site })
	return m.replaceShards(siteIndex, append(slices.Clip(m.sites[siteIndex].Shards), Shard{ID: id}))
}

func (m *Map) replaceShards(siteIndex int, shards []Shard) Map {
	sites := slices.Clone(m.sites)
	sites[siteIndex].Shards = shards
	return m.replaceSites(sites)
}

// ApplyMove returns the map after move. It fails unless every record still has exactly one owner, and some have a new one.
func (m *Map) ApplyMove(move Move) (Map, error) {
	siteIndex, sourceIndex := m.findShard(move.Source)
	targetSiteIndex, targetIndex := m.findShard(move.Target)
	source, target := m.GetOwnership(move.Source), m.GetOwnership(move.Target)
	if sourceIndex < 0 || targetSiteIndex != siteIndex || !target.IsEmpty() || target.Epoch != 0 {
		return Map{}, fmt.Errorf("target %d is not a new shard at the site of shard %d", move.Target, move.Source)
	}
	if err := source.CheckMove(move); err != nil {
		return Map{}, err
	}
	kept, moved := source.Split(move)
	shards := slices.Clone(m.sites[siteIndex].Shards)
	shards[sourceIndex].Range, shards[targetIndex].Range = kept.Range, moved.Range
	next := m.replaceShards(siteIndex, shards)
	next.partitions = slices.Clone(m.partitions)
	for partition := range next.partitions {
		if moved.Partitions.Contains(partition) {
			next.partitions[partition] = move.Target
		}
	}
	next.indexPartitions()
	next.moveCount++
	next.epochs = make([]uint64, max(len(m.epochs), int(move.Source)+1, int(move.Target)+1))
	copy(next.epochs, m.epochs)
	next.epochs[move.Source], next.epochs[move.Target] = kept.Epoch, moved.Epoch
	return next, nil
}
