// Package shardmap locates the shard of a record, and lists the shards that own records.
//
// A site's record belongs to the shard whose range contains the hash of its name. A global record belongs to the shard
// of its partition.
package shardmap

import (
	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Shard is a group and the hashes that it owns among the records of one site.
type Shard struct {
	ID    ident.GroupID
	Range HashRange
}

// Site has the shards of one site. Their ranges must cover every hash once.
type Site struct {
	Name   string
	Shards []Shard
}

// Map is immutable. Its copies share their data.
type Map struct {
	sites       []Site
	sitesByName map[string]siteEntry
	partitions  []ident.GroupID
	// partitionOwners has the distinct elements of partitions.
	partitionOwners []ident.GroupID
	// epochs is indexed by shard. It omits the shards above the highest that a move has named.
	epochs    []uint64
	moveCount uint64
}

type siteEntry struct {
	// shards has those with a range, in ascending order.
	shards []Shard
	// onlyShard is 0 if the site has several. It saves LocateKey the hash and a cache miss.
	onlyShard ident.GroupID
}

// New returns the map of a new cluster, whose global partitions go to the shards of sites in rotation. It keeps sites,
// which must not be empty.
func New(sites []Site) Map {
	m := (&Map{}).replaceSites(sites)
	shards := m.ListShards("")
	m.partitions = make([]ident.GroupID, PartitionCount)
	for partition := range m.partitions {
		m.partitions[partition] = shards[partition%len(shards)]
	}
	m.indexPartitions()
	return m
}

// AddSite returns m with another site, whose name must be new. The global partitions keep their shards.
func (m *Map) AddSite(site Site) Map {
	return m.replaceSites(append(slices.Clip(m.sites), site))
}

func (m *Map) replaceSites(sites []Site) Map {
	next := *m
	next.sites, next.sitesByName = sites, make(map[string]siteEntry, len(sites))
	for _, site := range sites {
		entry := siteEntry{shards: slices.DeleteFunc(slices.Clone(site.Shards), func(shard Shard) bool { return shard.Range.IsEmpty() })}
		slices.SortFunc(entry.shards, func(left, right Shard) int { return cmp.Compare(left.Range.Lower, right.Range.Lower) })
		if len(entry.shards) == 1 {
			entry.onlyShard = entry.shards[0].ID
		}
		next.sitesByName[site.Name] = entry
	}
	return next
}

// LocateKey returns the shard that owns the record name at site. An empty site selects the global partitions. The
// result is 0 if site is unknown.
func (m *Map) LocateKey(site, name string) ident.GroupID {
	if site == "" {
		return m.partitions[GetPartition(name)]
	}
	entry, exists := m.sitesByName[site]
	if !exists || entry.onlyShard != 0 {
		return entry.onlyShard
	}
	return locateHash(entry.shards, HashName(name))
}

// locateHash starts at the index that hash has among even ranges, so it takes constant time for those.
func locateHash(shards []Shard, hash uint32) ident.GroupID {
	index := uint64(hash) * uint64(len(shards)) >> 32
	for uint64(hash) < shards[index].Range.Lower {
		index--
	}
	for uint64(hash) >= shards[index].Range.Upper {
		index++
	}
	return shards[index].ID
}

// ListShards returns the shards of site in the order of their creation, or those of all sites if site is empty. The
// result is empty for an unknown site.
func (m *Map) ListShards(site string) (ids []ident.GroupID) {
	for _, candidate := range m.sites {
		if site == "" || candidate.Name == site {
			for _, shard := range candidate.Shards {
				ids = append(ids, shard.ID)
			}
		}
	}
	return ids
}

// ListOwners returns the shards that own records of site or, if site is empty, a global partition.
func (m *Map) ListOwners(site string) (ids []ident.GroupID) {
	if site == "" {
		return slices.Clone(m.partitionOwners)
	}
	for _, shard := range m.sitesByName[site].shards {
		ids = append(ids, shard.ID)
	}
	return ids
}

func (m *Map) indexPartitions() {
	m.partitionOwners = slices.Clip(slices.Compact(slices.Sorted(slices.Values(m.partitions))))
}
