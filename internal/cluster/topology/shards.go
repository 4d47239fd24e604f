package topology

import (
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

// describeSiteShards returns the ranges with which the shards of Sites[siteIndex] start.
func (t *Topology) describeSiteShards(siteIndex int) shardmap.Site {
	site := shardmap.Site{Name: t.Sites[siteIndex].Name}
	for _, id := range t.Sites[siteIndex].Shards {
		site.Shards = append(site.Shards, shardmap.Shard{ID: id, Range: t.GetGroup(id).Initial.HashRange})
	}
	return site
}
