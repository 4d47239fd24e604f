package topology

import (
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// NewSplitGoal returns the goal that shard is split once more than in changes. It is equal for as long as that split
// is unfinished, so a repeated request starts no second one.
func NewSplitGoal(changes []Change, shard string) Change {
	goal := Change{Kind: ChangeAddGroup, Group: shard, ShardCount: 1}
	for _, change := range changes {
		if change.MovesRecords() && change.Group == shard {
			goal.ShardCount++
		}
	}
	return goal
}

// ListSplitTargets returns the shards that were added for the splits of source, oldest first.
func (t *Topology) ListSplitTargets(source ident.GroupID) []ident.GroupID {
	return slices.DeleteFunc(slices.Clone(t.Sites[t.GetGroup(source).Site].Shards), func(id ident.GroupID) bool {
		return t.GetGroup(id).Source != source
	})
}

// FindUnfinishedSplit returns the target of the split of source that no change has finished, or 0.
func (t *Topology) FindUnfinishedSplit(source ident.GroupID) ident.GroupID {
	for _, id := range t.Sites[t.GetGroup(source).Site].Shards {
		if t.IsSplitUnfinished(id) && t.GetGroup(id).Source == source {
			return id
		}
	}
	return 0
}

// IsSplitUnfinished reports whether target was added for a split, and no change has given it records yet.
func (t *Topology) IsSplitUnfinished(target ident.GroupID) bool {
	return t.GetGroup(target).Source != 0 && t.GetOwnershipEpoch(target) == 0
}

// IsSplitFrom reports whether shard is ancestor, or has got its records from it by one or more splits.
func (t *Topology) IsSplitFrom(shard, ancestor ident.GroupID) bool {
	for shard != ancestor && t.HasGroup(shard) {
		shard = t.GetGroup(shard).Source
	}
	return shard == ancestor
}

func (c Change) describeAddedGroup() string {
	if c.Group == "" {
		return fmt.Sprintf("add coordinator %d to site %s", c.CoordinatorCount, c.Site)
	}
	return fmt.Sprintf("add a shard on %s for split %d of %s", c.Creators[0].Node, c.ShardCount, c.Group)
}

// FindTemplate returns the group whose role and site the group of a ChangeAddGroup takes.
func (t *Topology) FindTemplate(change Change) (*Group, error) {
	if change.Group == "" {
		site := t.FindSite(change.Site)
		if site == nil {
			return nil, fmt.Errorf("site %.64q is unknown", change.Site)
		}
		return t.GetGroup(site.Coordinators[0]), nil
	}
	source := t.FindGroup(change.Group)
	if source == nil || source.Role != RoleShard {
		return nil, fmt.Errorf("group %.64q is unknown, or is no shard", change.Group)
	}
	return source, nil
}

// addGroup gives a change without creators, as a client derives it, the initial voters of its template.
func (t *Topology) addGroup(change Change) error {
	template, err := t.FindTemplate(change)
	if err != nil {
		return err
	}
	site := &t.Sites[template.Site]
	group := Group{ID: ident.GroupID(len(t.Groups) + 1), Role: template.Role, Site: template.Site, IsAdded: true}
	siblings, roleName := &site.Coordinators, "coordinator"
	if group.Role == RoleShard {
		siblings, roleName, group.Source = &site.Shards, "shard", template.ID
		if t.FindUnfinishedSplit(template.ID) != 0 || t.IsSplitUnfinished(template.ID) {
			return fmt.Errorf("shard %s is part of an unfinished split", template.Name)
		}
		if ownership := t.shardMap.GetOwnership(template.ID); !ownership.IsDivisible() {
			return fmt.Errorf("shard %s cannot be split again, because it has at most one hash value and one global partition", template.Name)
		}
	}
	if len(*siblings) >= MaxGroupsPerSite || len(t.Groups) >= MaxGroupCount {
		return fmt.Errorf("site %s has %d groups of role %s and the cluster has %d groups; the limits are %d and %d",
			site.Name, len(*siblings), roleName, len(t.Groups), MaxGroupsPerSite, MaxGroupCount)
	}
	voters := template.Initial.Voters
	if change.HasCreators() {
		if voters, err = t.findVoters(change.Creators.listNames()); err != nil {
			return err
		}
		group.creators = indexCreators(change.Creators, voters)
	}
	group.Name = fmt.Sprintf("%s/%s-%d", site.Name, roleName, len(*siblings)+1)
	group.SetInitial(voters, 0)
	t.Groups, *siblings = append(t.Groups, group), append(slices.Clip(*siblings), group.ID)
	if group.Role == RoleShard {
		t.shardMap = t.shardMap.AddShard(site.Name, group.ID)
	}
	return nil
}
