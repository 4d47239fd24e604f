package topology

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// LocateKey returns the shard that owns the record name at site. An empty site selects the global
// partitions. The result is 0 if site is unknown.
func (t *Topology) LocateKey(site, name string) ident.GroupID {
	return t.shardMap.LocateKey(site, name)
}

// GetShards returns the shards of site, or all shards if site is empty. The result is empty for an unknown site.
func (t *Topology) GetShards(site string) []ident.GroupID { return t.shardMap.ListShards(site) }

// ListOwners returns the shards that own records of site or, if site is empty, global records.
func (t *Topology) ListOwners(site string) []ident.GroupID { return t.shardMap.ListOwners(site) }

// ListServingShards returns all shards but the targets of unfinished splits, which start no call.
func (t *Topology) ListServingShards() []ident.GroupID {
	return slices.DeleteFunc(t.GetShards(""), t.IsSplitUnfinished)
}

// GetOwnership returns what shard owns in this version. It takes time in proportion to the shards and partitions.
func (t *Topology) GetOwnership(shard ident.GroupID) shardmap.Ownership {
	return t.shardMap.GetOwnership(shard)
}

// GetOwnershipEpoch returns the Epoch of GetOwnership, in constant time.
func (t *Topology) GetOwnershipEpoch(shard ident.GroupID) uint64 { return t.shardMap.GetEpoch(shard) }

// GetMoveCount returns the number of changes that have moved records.
func (t *Topology) GetMoveCount() uint64 { return t.shardMap.GetMoveCount() }

// describeSiteShards returns the ranges with which the shards of Sites[siteIndex] start.
func (t *Topology) describeSiteShards(siteIndex int) shardmap.Site {
	site := shardmap.Site{Name: t.Sites[siteIndex].Name}
	for _, id := range t.Sites[siteIndex].Shards {
		site.Shards = append(site.Shards, shardmap.Shard{ID: id, Range: t.GetGroup(id).Initial.HashRange})
	}
	return site
}
