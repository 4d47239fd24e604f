package topology

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// ChangeKind selects the fields of a Change that apply. Its values are part of the disk and wire formats.
type ChangeKind string

// The kinds of changes.
const (
	// ChangeAddNode adds Node, without a replica, to Site.
	ChangeAddNode ChangeKind = "add-node"
	// ChangeAddSite adds Site, with Node as its first node, and its groups.
	ChangeAddSite ChangeKind = "add-site"
	// ChangeAddGroup adds a shard without records, for split number ShardCount of the shard Group. Without Group it adds
	// coordinator number CoordinatorCount to Site. Node, if set, is the preferred leader. The Creators are the placement.
	ChangeAddGroup ChangeKind = "add-group"
	// ChangeMoveReplica, as a goal, gives Node a replica of Group. In a list of release 0.1.0, it
	// replaces the initial voter on the site of Node.
	ChangeMoveReplica ChangeKind = "move-replica"
	// ChangeRecordVoters makes Voters, which are those of a committed descriptor, the initial voters of Group. A
	// cluster that starts with empty disks then needs no removed node.
	ChangeRecordVoters ChangeKind = "record-voters"
	// ChangeRemoveNode removes Node, which must be no group's initial voter.
	ChangeRemoveNode ChangeKind = "remove-node"
	// ChangeMoveRecords passes records of Group to Move.Target. NewMoveChange returns it.
	ChangeMoveRecords ChangeKind = "move-records"
	// ChangeRemoveSite is only a goal: the removal of every node of Site.
	ChangeRemoveSite ChangeKind = "remove-site"
)

// Change is the difference between two successive versions of a topology.
type Change struct {
	Kind          ChangeKind `toml:"kind" json:"kind"`
	Node          string     `toml:"node" json:"node"`
	Group         string     `toml:"group,omitempty" json:"group,omitempty"`
	Site          string     `toml:"site,omitempty" json:"site,omitempty"`
	PeerAddress   string     `toml:"peer-address,omitempty" json:"peer_address,omitempty"`
	ClientAddress string     `toml:"client-address,omitempty" json:"client_address,omitempty"`
	// ShardCount, CoordinatorCount and ReplicaSites describe a new site. Its round trips are taken to be
	// those of the first of ReplicaSites.
	ShardCount       uint32                   `toml:"shards,omitempty" json:"shards,omitempty"`
	CoordinatorCount uint32                   `toml:"coordinators,omitempty" json:"coordinators,omitempty"`
	ReplicaSites     [ReplicaCount - 1]string `toml:"replica-sites,omitzero" json:"replica_sites,omitzero"`
	// Voters are node names.
	Voters [ReplicaCount]string `toml:"voters,omitzero" json:"voters,omitzero"`
	// Creators start the groups that the change adds.
	Creators Creators   `toml:"creators,omitzero" json:"creators,omitzero"`
	Move     RecordMove `toml:"move,omitzero" json:"move,omitzero"`
}

// AddsNode reports whether the change takes the next node ID.
func (c Change) AddsNode() bool { return c.Kind == ChangeAddNode || c.Kind == ChangeAddSite }

// AddsGroups reports whether the change takes the next group IDs.
func (c Change) AddsGroups() bool { return c.Kind == ChangeAddSite || c.Kind == ChangeAddGroup }

// String describes the change for an operator.
func (c Change) String() string {
	switch c.Kind {
	case ChangeAddNode:
		return fmt.Sprintf("add node %s to site %s", c.Node, c.Site)
	case ChangeAddSite:
		return fmt.Sprintf("add site %s with node %s", c.Site, c.Node)
	case ChangeAddGroup:
		return c.describeAddedGroup()
	case ChangeMoveReplica:
		return fmt.Sprintf("move a replica of %s to %s", c.Group, c.Node)
	case ChangeRemoveNode:
		return "remove node " + c.Node
	case ChangeRemoveSite:
		return "remove site " + c.Site
	case ChangeMoveRecords:
		return c.describeMove()
	case ChangeRecordVoters:
		return fmt.Sprintf("record the voters of %s: %s", c.Group, strings.Join(c.Voters[:], ", "))
	default:
		return fmt.Sprintf("change of kind %.64q", c.Kind)
	}
}

// PutChanges encodes changes.
func PutChanges(w *wire.Writer, changes []Change) {
	wire.PutList(w, changes, func(w *wire.Writer, c Change) {
		if c.Kind == ChangeAddSite && c.HasCreators() {
			c.Kind = kindWithCreators
		}
		for _, field := range []string{string(c.Kind), c.Node, c.Group, c.Site, c.PeerAddress, c.ClientAddress, c.ReplicaSites[0], c.ReplicaSites[1]} {
			w.PutString(field)
		}
		w.PutUint32(c.ShardCount)
		w.PutUint32(c.CoordinatorCount)
		if c.Kind == ChangeRecordVoters {
			for _, name := range c.Voters {
				w.PutString(name)
			}
		}
		if c.MovesRecords() {
			putRecordMove(w, c.Move)
		}
		if c.Kind == kindWithCreators || c.Kind == ChangeAddGroup {
			putCreators(w, c.Creators)
		}
	})
}

// GetChanges decodes the result of PutChanges.
func GetChanges(r *wire.Reader) []Change {
	return wire.GetList(r, func(r *wire.Reader) Change {
		c := Change{Kind: ChangeKind(r.GetString()), Node: r.GetString(), Group: r.GetString(), Site: r.GetString(),
			PeerAddress: r.GetString(), ClientAddress: r.GetString(), ReplicaSites: [...]string{r.GetString(), r.GetString()},
			ShardCount: r.GetUint32(), CoordinatorCount: r.GetUint32()}
		if c.Kind == ChangeRecordVoters {
			c.Voters = [...]string{r.GetString(), r.GetString(), r.GetString()}
		}
		if c.MovesRecords() {
			c.Move = getRecordMove(r)
		}
		if c.Kind == ChangeAddGroup {
			c.Creators = getCreators(r)
		}
		if c.Kind == kindWithCreators {
			c.Kind, c.Creators = ChangeAddSite, getCreators(r)
		}
		return c
	})
}

// GetVersion returns the number of changes since the cluster's creation.
func (t *Topology) GetVersion() int { return len(t.Changes) }

// GetInitial returns version 0.
func (t *Topology) GetInitial() *Topology {
	if t.initial == nil {
		return t
	}
	return t.initial
}

// FindNode returns the node with the given name, which may be removed, or nil.
func (t *Topology) FindNode(name string) *Node {
	return t.GetNode(ident.NodeID(slices.IndexFunc(t.Nodes, func(node Node) bool { return node.Name == name }) + 1))
}

// FindGroup returns the group with the given name, or nil.
func (t *Topology) FindGroup(name string) *Group {
	return t.GetGroup(ident.GroupID(slices.IndexFunc(t.Groups, func(group Group) bool { return group.Name == name }) + 1))
}

// ListMembers returns the nodes that are not removed.
func (t *Topology) ListMembers() []Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(node Node) bool { return node.IsRemoved })
}

// ListHostedGroups returns the groups of which node is a voter or a learner.
func (t *Topology) ListHostedGroups(node ident.NodeID) (groups []*Group) {
	for index := range t.Groups {
		if group := &t.Groups[index]; group.Descriptor.HasMember(node) {
			groups = append(groups, group)
		}
	}
	return groups
}

// FindSiteIndex returns the index of the first of nodes that is on site, or -1.
func (t *Topology) FindSiteIndex(nodes []ident.NodeID, site int) int {
	return slices.IndexFunc(nodes, func(id ident.NodeID) bool { return t.GetNode(id).Site == site })
}

// HasDistinctSites reports whether no two of nodes are on one site.
func (t *Topology) HasDistinctSites(nodes []ident.NodeID) bool {
	for index, id := range nodes {
		if t.FindSiteIndex(nodes, t.GetNode(id).Site) != index {
			return false
		}
	}
	return true
}

// ApplyChanges returns the version that follows t by changes. It does not modify t.
func (t *Topology) ApplyChanges(changes ...Change) (*Topology, error) {
	if len(changes) == 0 {
		return t, nil
	}
	next := *t
	next.initial = t.GetInitial()
	next.Sites, next.Nodes, next.Groups, next.Changes = slices.Clone(t.Sites), slices.Clone(t.Nodes), slices.Clone(t.Groups), slices.Clip(t.Changes)
	for _, change := range changes {
		next.Changes = append(next.Changes, change)
		if err := next.applyChange(change); err != nil {
			return nil, err
		}
	}
	return &next, nil
}

// MergeChanges returns the later of t and the version that consists of changes. It fails unless one precedes the other.
func (t *Topology) MergeChanges(changes []Change) (*Topology, error) {
	commonCount := min(len(changes), t.GetVersion())
	for index := range commonCount {
		switch actual, expected := changes[index], t.Changes[index]; {
		case actual == expected:
		case actual.String() == expected.String():
			return nil, fmt.Errorf("topology change %d (%s) exists in two forms, whose creators or other fields differ", index+1, actual)
		default:
			return nil, fmt.Errorf("topology change %d is %s, expected %s", index+1, actual, expected)
		}
	}
	return t.ApplyChanges(changes[commonCount:]...)
}

// CountCommonGroups returns the number of groups in the last version that precedes both t and other.
func (t *Topology) CountCommonGroups(other *Topology) int {
	commonCount := 0
	for commonCount < min(t.GetVersion(), other.GetVersion()) && t.Changes[commonCount] == other.Changes[commonCount] {
		commonCount++
	}
	common, _ := t.GetInitial().ApplyChanges(t.Changes[:commonCount]...) // They have been applied before.
	return len(common.Groups)
}

// applyChange replaces, and never modifies, the slices inside a site or a group, which earlier versions share.
func (t *Topology) applyChange(change Change) error {
	if change.HasCreators() && !change.AddsGroups() {
		return fmt.Errorf("topology change %d of kind %.64q has creators", t.GetVersion(), change.Kind)
	}
	switch change.Kind {
	case ChangeAddNode:
		return t.addNode(change)
	case ChangeAddSite:
		return t.addSite(change)
	case ChangeAddGroup:
		return t.addGroup(change)
	case ChangeMoveReplica:
		return t.moveReplica(change)
	case ChangeRecordVoters:
		return t.recordVoters(change)
	case ChangeMoveRecords:
		return t.moveRecords(change)
	case ChangeRemoveNode:
		return t.removeNode(change)
	default:
		return fmt.Errorf("topology change %d has the unknown kind %.64q", t.GetVersion(), change.Kind)
	}
}

// FindMember returns the node with the given name, or an error if it is unknown or removed.
func (t *Topology) FindMember(name string) (*Node, error) {
	node := t.FindNode(name)
	if node == nil || node.IsRemoved {
		return nil, fmt.Errorf("node %.64q is not a member of the cluster", name)
	}
	return node, nil
}

func (t *Topology) addNode(change Change) error {
	siteIndex, exists := t.siteIndexes[change.Site]
	if !exists {
		return fmt.Errorf("site %.64q is unknown", change.Site)
	}
	if change.Node == "" || t.FindNode(change.Node) != nil {
		return fmt.Errorf("node name %.64q is empty or taken; the name of a removed node stays taken", change.Node)
	}
	id, site := ident.NodeID(len(t.Nodes)+1), &t.Sites[siteIndex]
	t.Nodes = append(t.Nodes, Node{ID: id, Name: change.Node, Site: siteIndex, Machine: GetMachine(change.PeerAddress)})
	site.Nodes = append(slices.Clip(site.Nodes), id)
	return nil
}

// addSite leaves the global partitions on the shards of version 0.
func (t *Topology) addSite(change Change) error {
	if change.Site == "" || t.FindSite(change.Site) != nil {
		return fmt.Errorf("site name %.64q is empty or taken", change.Site)
	}
	shardCount, coordinatorCount := int(change.ShardCount), int(change.CoordinatorCount)
	if min(shardCount, coordinatorCount) < 1 || max(shardCount, coordinatorCount) > MaxGroupsPerSite ||
		len(t.Groups)+shardCount+coordinatorCount > MaxGroupCount {
		return fmt.Errorf("site %.64q has %d shards and %d coordinators; each count must be 1 to %d, and the cluster may have %d groups",
			change.Site, shardCount, coordinatorCount, MaxGroupsPerSite, MaxGroupCount)
	}
	home := len(t.Sites)
	replicaSites := []int{home}
	for _, name := range change.ReplicaSites {
		siteIndex, exists := t.siteIndexes[name]
		if !exists || slices.Contains(replicaSites, siteIndex) {
			return fmt.Errorf("replica site %.64q is unknown or repeated", name)
		}
		if len(t.Sites[siteIndex].Nodes) == 0 {
			return fmt.Errorf("replica site %s has no node", name)
		}
		replicaSites = append(replicaSites, siteIndex)
	}
	t.Sites, t.siteIndexes = append(t.Sites,
		Site{Name: change.Site, IsAdded: true, initialSite: t.Sites[replicaSites[1]].initialSite}), maps.Clone(t.siteIndexes)
	t.siteIndexes[change.Site] = home
	if err := t.addNode(change); err != nil {
		return err
	}
	t.addSiteGroups(shardCount, coordinatorCount, replicaSites)
	t.shardMap = t.shardMap.AddSite(t.describeSiteShards(home))
	if !change.HasCreators() {
		return nil
	}
	return t.startOnCreators(change.Creators, t.Groups[len(t.Groups)-shardCount-coordinatorCount:])
}

func (t *Topology) moveReplica(change Change) error {
	node, err := t.FindMember(change.Node)
	if err != nil {
		return err
	}
	group := t.FindGroup(change.Group)
	if group == nil {
		return fmt.Errorf("group %.64q is unknown", change.Group)
	}
	voters := slices.Clone(group.Initial.Voters)
	slot := t.FindSiteIndex(voters, node.Site)
	if slot < 0 {
		return fmt.Errorf("group %s has no initial voter on site %s of node %s", group.Name, t.Sites[node.Site].Name, node.Name)
	}
	if voters[slot] == node.ID {
		return fmt.Errorf("node %s already has a replica of group %s", node.Name, group.Name)
	}
	voters[slot] = node.ID
	group.SetInitial(voters, t.GetVersion())
	return nil
}

func (t *Topology) recordVoters(change Change) error {
	group := t.FindGroup(change.Group)
	if group == nil {
		return fmt.Errorf("group %.64q is unknown", change.Group)
	}
	voters, err := t.findVoters(change.Voters[:])
	if err != nil {
		return fmt.Errorf("group %s: %w", group.Name, err)
	}
	group.SetInitial(voters, t.GetVersion())
	return nil
}

// findVoters requires that names are those of members on distinct sites.
func (t *Topology) findVoters(names []string) (voters []ident.NodeID, err error) {
	for _, name := range names {
		node, err := t.FindMember(name)
		if err != nil {
			return nil, err
		}
		voters = append(voters, node.ID)
	}
	if !t.HasDistinctSites(voters) {
		return nil, fmt.Errorf("voters %q are not on distinct sites", names)
	}
	return voters, nil
}

func (t *Topology) removeNode(change Change) error {
	node, err := t.FindMember(change.Node)
	if err != nil {
		return err
	}
	for index := range t.Groups {
		if group := &t.Groups[index]; group.Initial.HasVoter(node.ID) {
			return fmt.Errorf("node %s has a replica of group %s", node.Name, group.Name)
		}
	}
	site := &t.Sites[node.Site]
	node.IsRemoved = true
	isRemoved := func(id ident.NodeID) bool { return id == node.ID }
	site.Nodes = slices.DeleteFunc(slices.Clone(site.Nodes), isRemoved)
	return nil
}
