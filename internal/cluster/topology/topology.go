// Package topology describes a cluster's sites, nodes and Raft groups.
package topology

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// ReplicaCount is the number of voters of a group that is not being changed.
const ReplicaCount = 3

// MaxGroupsPerSite bounds the shards, and the coordinators, of one site.
const MaxGroupsPerSite = 1024

// MaxGroupCount bounds the groups of a cluster.
const MaxGroupCount = ident.MaxGroupID

// Role is the kind of state machine that a group replicates.
type Role uint8

// The group roles.
const (
	RoleShard Role = iota + 1
	RoleCoordinator
)

// SiteSpec is the input from which Build derives one site.
type SiteSpec struct {
	Name  string
	Nodes []string
	// ShardCount and CoordinatorCount default to one for each node.
	ShardCount, CoordinatorCount int
	// Machines has the Node.Machine of each element of Nodes, or is empty.
	Machines []string
}

// Site is a region with its current nodes and the groups whose home it is. A removed site has no node, and keeps
// its name, its groups and their records.
type Site struct {
	Name         string
	Nodes        []ident.NodeID
	Shards       []ident.GroupID
	Coordinators []ident.GroupID
	// IsAdded reports that version 0 lacks the site.
	IsAdded bool

	// initialSite is the site of version 0 whose round trips this one has.
	initialSite int
}

// Node is one process. Site is an index into Topology.Sites.
type Node struct {
	ID   ident.NodeID
	Name string
	Site int
	// Machine is the same for the nodes of a site that share a machine. A node without one has a machine of its own.
	Machine string
	// IsRemoved reports that the node has left the cluster. Its ID and its name are not used again.
	IsRemoved bool
}

// Group is one Raft group. Site, an index into Topology.Sites, is its home.
type Group struct {
	ID   ident.GroupID
	Name string
	Role Role
	Site int
	// Replicas is Descriptor.Voters.
	Replicas []ident.NodeID
	// Descriptor is the newest one that the topology's owner has learned. The group itself may have a later one.
	Descriptor Descriptor
	// Initial is the descriptor of epoch 0, which depends only on Topology.Changes.
	Initial Descriptor
	// IsAdded reports that version 0 lacks the group.
	IsAdded bool
	// Source is the shard for whose split this one was added, or 0.
	Source ident.GroupID
	// creators is empty unless the change that added the group has Creators.
	creators map[ident.NodeID]Creator
}

// Topology is one immutable version of a cluster, with a directory of its groups' descriptors. Nodes and Groups
// are indexed by ID minus 1.
type Topology struct {
	Sites  []Site
	Nodes  []Node
	Groups []Group
	// Changes lead from the result of Build to this version.
	Changes []Change

	getRoundTrip func(from, to int) time.Duration
	// initial is nil in version 0.
	initial     *Topology
	siteIndexes map[string]int
	shardMap    shardmap.Map
}

// Build assigns IDs and places each group's replicas on its home site and the two nearest sites.
// getRoundTrip takes two indexes into sites. The result depends only on the arguments.
func Build(sites []SiteSpec, getRoundTrip func(from, to int) time.Duration) (*Topology, error) {
	if len(sites) < ReplicaCount {
		return nil, fmt.Errorf("site count %d is below the minimum %d", len(sites), ReplicaCount)
	}
	t := &Topology{getRoundTrip: getRoundTrip, siteIndexes: make(map[string]int, len(sites))}
	nodeNames := map[string]bool{}
	for index, spec := range sites {
		if _, exists := t.siteIndexes[spec.Name]; exists || spec.Name == "" {
			return nil, fmt.Errorf("site name %q is empty or repeated, in site %d of %d", spec.Name, index+1, len(sites))
		}
		if len(spec.Nodes) == 0 || spec.ShardCount < 0 || spec.CoordinatorCount < 0 {
			return nil, fmt.Errorf("site %q has %d nodes, %d shards and %d coordinators; each count must be positive",
				spec.Name, len(spec.Nodes), spec.ShardCount, spec.CoordinatorCount)
		}
		t.siteIndexes[spec.Name] = index
		site := Site{Name: spec.Name, initialSite: index}
		for _, name := range spec.Nodes {
			if nodeNames[name] || name == "" {
				return nil, fmt.Errorf("node name %q is empty or repeated", name)
			}
			nodeNames[name] = true
			id := ident.NodeID(len(t.Nodes) + 1)
			t.Nodes = append(t.Nodes, Node{ID: id, Name: name, Site: index})
			site.Nodes = append(site.Nodes, id)
		}
		for position, machine := range spec.Machines {
			t.GetNode(site.Nodes[position]).Machine = machine
		}
		t.Sites = append(t.Sites, site)
	}
	var siteShards []shardmap.Site
	for index, spec := range sites {
		t.addSiteGroups(cmp.Or(spec.ShardCount, len(spec.Nodes)), cmp.Or(spec.CoordinatorCount, len(spec.Nodes)),
			findNearestSites(index, len(sites), getRoundTrip))
		siteShards = append(siteShards, t.describeSiteShards(index))
	}
	if len(t.Groups) > MaxGroupCount {
		return nil, fmt.Errorf("the sites have %d shards and coordinators, above the limit %d", len(t.Groups), MaxGroupCount)
	}
	t.shardMap = shardmap.New(siteShards)
	return t, nil
}

// findNearestSites returns home and its nearest sites. Ties go to the nearer site on the ring of
// indexes, which spreads replicas evenly when all round trips are equal.
func findNearestSites(home, siteCount int, getRoundTrip func(from, to int) time.Duration) []int {
	var others []int
	for distance := 1; distance <= siteCount/2; distance++ {
		others = append(others, (home+distance)%siteCount, (home+siteCount-distance)%siteCount)
	}
	others = slices.Compact(others)
	slices.SortStableFunc(others, func(left, right int) int {
		return cmp.Compare(getRoundTrip(home, left), getRoundTrip(home, right))
	})
	return append([]int{home}, others[:ReplicaCount-1]...)
}

func (t *Topology) addSiteGroups(shardCount, coordinatorCount int, replicaSites []int) {
	site := &t.Sites[replicaSites[0]]
	site.Shards = t.addGroups(RoleShard, "shard", shardCount, replicaSites)
	site.Coordinators = t.addGroups(RoleCoordinator, "coordinator", coordinatorCount, replicaSites)
}

func (t *Topology) addGroups(role Role, roleName string, count int, replicaSites []int) []ident.GroupID {
	ids := make([]ident.GroupID, count)
	home := replicaSites[0]
	for index := range ids {
		ids[index] = ident.GroupID(len(t.Groups) + 1)
		group := Group{ID: ids[index], Name: fmt.Sprintf("%s/%s-%d", t.Sites[home].Name, roleName, index+1), Role: role, Site: home,
			IsAdded: t.Sites[home].IsAdded}
		if role == RoleShard {
			group.Initial.HashRange = shardmap.GetEvenRange(index, count)
		}
		var voters []ident.NodeID
		for slot, site := range replicaSites {
			voters = append(voters, selectReplicaNode(t.Sites[site].Nodes, count, index, slot))
		}
		group.SetInitial(voters, 0)
		t.Groups = append(t.Groups, group)
	}
	return ids
}

// selectReplicaNode returns the node, among those of one site, for a slot of the group with the given
// index among groupCount. A site with a node for each slot of each group leaves none of those empty.
func selectReplicaNode(nodes []ident.NodeID, groupCount, index, slot int) ident.NodeID {
	if len(nodes) >= ReplicaCount*groupCount {
		return nodes[ReplicaCount*index+slot]
	}
	return nodes[index%len(nodes)]
}

// GetRoundTrip returns the expected round trip between two indexes into Sites.
func (t *Topology) GetRoundTrip(from, to int) time.Duration {
	return t.getRoundTrip(t.Sites[from].initialSite, t.Sites[to].initialSite)
}

// GetNode returns the node with the given ID, or nil.
func (t *Topology) GetNode(id ident.NodeID) *Node {
	if id == 0 || int(id) > len(t.Nodes) {
		return nil
	}
	return &t.Nodes[id-1]
}

// GetGroup returns the group with the given ID, or nil.
func (t *Topology) GetGroup(id ident.GroupID) *Group {
	if id == 0 || int(id) > len(t.Groups) {
		return nil
	}
	return &t.Groups[id-1]
}

// HasNode reports whether t has the node id, which may be removed.
func (t *Topology) HasNode(id ident.NodeID) bool { return t.GetNode(id) != nil }

// HasGroup reports whether t has the group id.
func (t *Topology) HasGroup(id ident.GroupID) bool { return t.GetGroup(id) != nil }

// HasShard reports whether id is a shard of t.
func (t *Topology) HasShard(id ident.GroupID) bool { return t.HasRole(id, RoleShard) }

// HasCoordinator reports whether id is a coordinator of t.
func (t *Topology) HasCoordinator(id ident.GroupID) bool { return t.HasRole(id, RoleCoordinator) }

// HasRole reports whether the group id exists and has role.
func (t *Topology) HasRole(id ident.GroupID, role Role) bool {
	group := t.GetGroup(id)
	return group != nil && group.Role == role
}

// MayAddGroup reports whether a later version than t may add the group id.
func (t *Topology) MayAddGroup(id ident.GroupID) bool {
	return int(id) > len(t.Groups) && id <= MaxGroupCount
}

// LacksSite reports whether name is neither a site of t nor the empty site of the global records.
func (t *Topology) LacksSite(name string) bool { return name != "" && t.FindSite(name) == nil }

// FindSite returns the site with the given name, or nil.
func (t *Topology) FindSite(name string) *Site {
	index, exists := t.siteIndexes[name]
	if !exists {
		return nil
	}
	return &t.Sites[index]
}

// GetRingRoundTrip returns the round trip between two of siteCount sites on a ring. It grows linearly
// from nearest, between neighbours, to farthest, between opposite sites.
func GetRingRoundTrip(from, to, siteCount int, nearest, farthest time.Duration) time.Duration {
	distance := max(from-to, to-from)
	distance = min(distance, siteCount-distance)
	if distance == 0 {
		return 0
	}
	return nearest + (farthest-nearest)*time.Duration(distance-1)/time.Duration(max(siteCount/2-1, 1))
}
