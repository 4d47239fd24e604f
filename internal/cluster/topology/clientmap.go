package topology

import "slices"

// ListMapChanges returns the changes that determine the IDs of the groups and the owners of the records. They name no
// node, so they apply to a topology whose nodes are arbitrary, as a client's are.
func (t *Topology) ListMapChanges() (changes []Change) {
	for _, change := range t.Changes {
		reduced := Change{Kind: change.Kind, Group: change.Group, Site: change.Site, ShardCount: change.ShardCount,
			CoordinatorCount: change.CoordinatorCount, Move: change.Move}
		switch change.Kind {
		case ChangeAddSite:
			reduced.Node, reduced.ReplicaSites = change.Site, [...]string{t.Sites[0].Name, t.Sites[1].Name}
			changes = append(changes, reduced)
		case ChangeAddGroup, ChangeMoveRecords:
			changes = append(changes, reduced)
		default:
		}
	}
	return changes
}

// CountInitialGroups returns the numbers of shards and coordinators with which the site with the given index was created.
func (t *Topology) CountInitialGroups(siteIndex int) (shardCount, coordinatorCount int) {
	if initial := t.GetInitial(); siteIndex < len(initial.Sites) {
		return len(initial.Sites[siteIndex].Shards), len(initial.Sites[siteIndex].Coordinators)
	}
	change := t.Changes[slices.IndexFunc(t.Changes, func(c Change) bool { return c.Kind == ChangeAddSite && c.Site == t.Sites[siteIndex].Name })]
	return int(change.ShardCount), int(change.CoordinatorCount)
}

// HasInterleavedGroups reports that a site was added after a single group. The IDs of its groups then do not follow from
// the results of CountInitialGroups.
func (t *Topology) HasInterleavedGroups() bool {
	first := slices.IndexFunc(t.Changes, func(c Change) bool { return c.Kind == ChangeAddGroup })
	return first >= 0 && slices.ContainsFunc(t.Changes[first:], func(c Change) bool { return c.Kind == ChangeAddSite })
}
