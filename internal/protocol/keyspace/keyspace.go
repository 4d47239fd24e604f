// Package keyspace maps the keys that applications use to shards and shard-local keys.
//
// Invariant: the library and the transaction service place and refuse keys identically, because
// both use only this package.
package keyspace

import (
	"strings"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// MaxAffinityBytes is the maximum length of an affinity.
const MaxAffinityBytes = 512

// LocateShard returns the shard that owns name at site. An empty site selects the global partitions. An affinity
// that is not empty is hashed in place of name.
func LocateShard(layout *topology.Topology, site, affinity, name string) (ident.GroupID, error) {
	if affinity != "" {
		if len(affinity) > MaxAffinityBytes || strings.Contains(affinity, protocol.AffinitySeparator) {
			return 0, txerror.New(txerror.InvalidArgument, "affinity %.64q has %d bytes; it must have at most %d, and no zero byte",
				affinity, len(affinity), MaxAffinityBytes)
		}
		name = affinity
	}
	shard := layout.LocateKey(site, name)
	if shard == 0 {
		return 0, txerror.New(txerror.InvalidArgument, "site %.64q is unknown", site)
	}
	return shard, nil
}

// LocateShards returns the shards that may own a record with the given site and affinity.
func LocateShards(layout *topology.Topology, site, affinity string) ([]protocol.Owner, error) {
	shard, err := LocateShard(layout, site, affinity, "")
	switch {
	case err != nil:
		return nil, err
	case affinity != "":
		return GetOwners(layout, shard), nil
	default:
		return GetOwners(layout, layout.ListOwners(site)...), nil
	}
}

// GetOwners returns shards with their epochs in layout.
func GetOwners(layout *topology.Topology, shards ...ident.GroupID) []protocol.Owner {
	owners := make([]protocol.Owner, len(shards))
	for index, shard := range shards {
		owners[index] = protocol.Owner{Shard: shard, Epoch: layout.GetOwnershipEpoch(shard)}
	}
	return owners
}

// GetShardIDs is the inverse of GetOwners.
func GetShardIDs(owners []protocol.Owner) []ident.GroupID {
	return container.ConvertSlice(owners, func(owner protocol.Owner) ident.GroupID { return owner.Shard })
}

// RelocateKey returns the owner of a movable key, which shard owns or has owned.
func RelocateKey(layout *topology.Topology, shard ident.GroupID, key protocol.Key) ident.GroupID {
	return layout.LocateKey(GetSite(layout, shard, key), key.GetHashedName())
}

// ListFormerOwners returns owner, and then each shard that owned its records before the previous one did.
func ListFormerOwners(layout *topology.Topology, owner ident.GroupID) (shards []ident.GroupID) {
	for ; owner != 0; owner = layout.GetGroup(owner).Source {
		shards = append(shards, owner)
	}
	return shards
}

// LocateCall is LocateShard for the target of a call. An empty site, affinity and name give shard 0, which
// stands for the caller's own location.
func LocateCall(layout *topology.Topology, site, affinity, name string) (ident.GroupID, error) {
	if site == "" && name == "" && affinity == "" {
		return 0, nil
	}
	return LocateShard(layout, site, affinity, name)
}

// LocateRecord validates a record's key and returns its shard and its key within that shard.
func LocateRecord(layout *topology.Topology, site, affinity, name string) (ident.GroupID, protocol.Key, error) {
	if err := CheckName("key name", name); err != nil {
		return 0, protocol.Key{}, err
	}
	key := protocol.NewApplicationKey(site, affinity, name)
	if len(key.Name) > protocol.MaxKeyBytes {
		return 0, protocol.Key{}, txerror.New(txerror.InvalidArgument, "key name %.64q and its affinity have %d bytes, above the limit %d",
			name, len(affinity)+len(name), protocol.MaxKeyBytes-len(protocol.AffinitySeparator))
	}
	shard, err := LocateShard(layout, site, affinity, name)
	return shard, key, err
}

// GetSite returns the site of key at shard, which is empty for a global record.
func GetSite(layout *topology.Topology, shard ident.GroupID, key protocol.Key) string {
	if group := layout.GetGroup(shard); group != nil && key.Space.BelongsToSite() {
		return layout.Sites[group.Site].Name
	}
	return ""
}

// CheckGroupIsKnown returns a retryable error if group may belong to a site that was added after layout.
func CheckGroupIsKnown(layout *topology.Topology, group ident.GroupID) *txerror.Error {
	if layout.MayAddGroup(group) {
		return txerror.New(txerror.Unavailable, "group %d is not in version %d of the topology, which is the newest that the node has",
			group, layout.GetVersion())
	}
	return nil
}

// CheckPlacement returns an error unless LocateRecord can return shard and key, for layout or an earlier version.
func CheckPlacement(layout *topology.Topology, shard ident.GroupID, key protocol.Key) error {
	if err := CheckGroupIsKnown(layout, shard); err != nil {
		return err
	}
	if layout.HasShard(shard) && layout.IsSplitUnfinished(shard) {
		// The client may have learned of the move from another node.
		shard = layout.GetGroup(shard).Source
	}
	affinity, name := key.SplitName()
	expectedShard, expectedKey, err := LocateRecord(layout, GetSite(layout, shard, key), affinity, name)
	if err == nil && (!layout.IsSplitFrom(expectedShard, shard) || key != expectedKey) {
		return txerror.New(txerror.InvalidArgument, "key %.64q in space %d is not an application record of shard %d", key.Name, key.Space, shard)
	}
	return err
}

// CheckName returns an error that names field if name is empty or longer than protocol.MaxKeyBytes.
func CheckName(field, name string) error {
	if name == "" || len(name) > protocol.MaxKeyBytes {
		return txerror.New(txerror.InvalidArgument, "%s %.64q has %d bytes; the length must be 1 to %d", field, name, len(name), protocol.MaxKeyBytes)
	}
	return nil
}
