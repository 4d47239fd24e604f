package recovery

import (
	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

type locatedReplica struct {
	node ident.NodeID
	*Replica
}

// groupView is what the remaining nodes together know of one group.
type groupView struct {
	id        ident.GroupID
	survivors []ident.NodeID
	// newest is the newest descriptor that is known to be committed.
	newest topology.Descriptor
	// previous is the group's part in earlier plans, or zero.
	previous GroupPlan
	// replicas has the best one first.
	replicas []locatedReplica
	// evidence has committed positions of the group. Each MinEntryCount is unused.
	evidence []lossdetection.Loss
	maxTerm  uint64
}

// listGroupViews returns a view for each group of layout.
func listGroupViews(layout *topology.Topology, previous *Plan, reports []Report, preferred []ident.NodeID) []groupView {
	views, survivors, previousGroups := make([]groupView, len(layout.Groups)), listNodes(reports), previous.indexGroups()
	for index, group := range layout.Groups {
		planned := previousGroups[group.ID]
		views[index] = groupView{id: group.ID, survivors: survivors, newest: group.Initial, previous: planned, maxTerm: planned.StartTerm}
	}
	for _, report := range reports {
		for _, group := range report.Groups {
			if int(group.ID) <= len(views) {
				views[group.ID-1].addReport(report.Node, group)
			}
		}
	}
	for index := range views {
		views[index].sortReplicas(preferred)
	}
	return views
}

func (v *groupView) addReport(node ident.NodeID, report GroupReport) {
	if report.Descriptor.GetVersion() > v.newest.GetVersion() {
		v.newest = report.Descriptor
	}
	v.maxTerm = max(v.maxTerm, report.Descriptor.MinTerm)
	for _, evidence := range report.Evidence {
		v.maxTerm = max(v.maxTerm, evidence.Term)
		v.evidence = append(v.evidence, lossdetection.Loss{Witness: node, Evidence: evidence})
	}
	if r := report.Replica; r != nil {
		v.replicas = append(v.replicas, locatedReplica{node, r})
		v.evidence = append(v.evidence, r.Loss, lossdetection.Loss{Witness: node, Evidence: r.Applied})
		v.maxTerm = max(v.maxTerm, r.Term, r.MinTerm, r.Loss.Term)
	}
}

// sortReplicas uses Raft's order among the intact logs of one generation. An entry that no mark counts, such as the empty
// one of a new leader, may be the only record that earlier entries were replaced.
func (v *groupView) sortReplicas(preferred []ident.NodeID) {
	chosen, isDemoted := v.listGenerations(preferred), map[ident.NodeID]bool{}
	for _, r := range v.replicas {
		isDemoted[r.node] = v.skipsCommits(r) && v.hasBetterLog(r)
	}
	slices.SortStableFunc(v.replicas, func(right, left locatedReplica) int {
		return cmp.Or(compareBools(left.HasData, right.HasData),
			compareBools(slices.Contains(chosen, left.Generation), slices.Contains(chosen, right.Generation)),
			cmp.Compare(left.Generation, right.Generation),
			compareBools(!left.IsCheckpointDamaged, !right.IsCheckpointDamaged),
			compareBools(!isDemoted[left.node], !isDemoted[right.node]),
			comparePositions(left.Last, right.Last),
			compareBools(left.isIntact(), right.isIntact()),
			compareBools(v.newest.HasVoter(left.node), v.newest.HasVoter(right.node)),
			compareBools(left.node == v.newest.GetPreferredLeader(), right.node == v.newest.GetPreferredLeader()))
	})
}

// skipsCommits reports a log that continues in a later term without a committed entry, and has no commit since. Only
// old disks elect such a leader, so Raft's order says nothing about that log.
func (v *groupView) skipsCommits(r locatedReplica) bool {
	return slices.ContainsFunc(v.evidence, func(known lossdetection.Loss) bool {
		return r.CountMissing(known.Mark) > 0 && r.Last.Term > known.Term && r.GetLastMark().Term <= known.Term
	})
}

// hasBetterLog reports that a replica that could replace r, which skips commits, has at least as much of what leaders have
// served. Otherwise r is still the best source, also if a former voter's stale log skips nothing.
func (v *groupView) hasBetterLog(r locatedReplica) bool {
	return slices.ContainsFunc(v.replicas, func(other locatedReplica) bool {
		order := lossdetection.CompareMarks(other.GetLastMark(), r.GetLastMark())
		return other.Generation == r.Generation && other.IsCheckpointDamaged == r.IsCheckpointDamaged &&
			(order > 0 || order == 0 && !v.skipsCommits(other))
	})
}

func comparePositions(left, right topology.LogPosition) int {
	return cmp.Or(cmp.Compare(left.Term, right.Term), cmp.Compare(left.Index, right.Index))
}

// getSource returns the best replica, or an empty one on no node.
func (v *groupView) getSource() locatedReplica {
	if len(v.replicas) == 0 {
		return locatedReplica{Replica: &Replica{}}
	}
	return v.replicas[0]
}

// findLoss returns the latest evidence that the source lacks, or the zero Loss.
func (v *groupView) findLoss() (loss lossdetection.Loss) {
	for _, candidate := range v.evidence {
		candidate.MinEntryCount = v.getSource().CountMissing(candidate.Mark)
		if candidate.MinEntryCount > 0 && lossdetection.CompareMarks(candidate.Mark, loss.Mark) > 0 {
			loss = candidate
		}
	}
	return loss
}

// listDescriptors returns those with which the group may have committed last. A quorum of one has logged the next.
func (v *groupView) listDescriptors() []topology.Descriptor {
	descriptors := []topology.Descriptor{v.newest}
	for _, r := range v.replicas {
		descriptors = append(descriptors, r.LoggedDescriptors...)
	}
	return slices.DeleteFunc(descriptors, func(d topology.Descriptor) bool { return d.GetVersion() < v.newest.GetVersion() })
}

// electsIncompleteLog reports that the log which the members would elect lacks evidence, so that its leader would log a
// loss. The source may have that evidence, if it is a former member or if old disks have elected a leader without it.
func (v *groupView) electsIncompleteLog() bool {
	candidates := slices.DeleteFunc(slices.Clone(v.replicas), func(r locatedReplica) bool {
		isMember := slices.ContainsFunc(v.listDescriptors(), func(d topology.Descriptor) bool { return d.HasMember(r.node) })
		return !isMember || r.IsCheckpointDamaged
	})
	if len(candidates) == 0 {
		return false
	}
	elected := slices.MaxFunc(candidates, func(left, right locatedReplica) int { return comparePositions(left.Last, right.Last) })
	return slices.ContainsFunc(v.evidence, func(known lossdetection.Loss) bool { return elected.CountMissing(known.Mark) > 0 })
}

// listAssumedVoters returns the voters that have restarted and not recovered since, if their old disks could hide a commit.
func (v *groupView) listAssumedVoters() (voters []ident.NodeID) {
	isVerified := func(r locatedReplica) bool { return !r.MayLackEntries && r.IsRecovered }
	for _, r := range v.replicas {
		isDecisive := func(d topology.Descriptor) bool { return d.HasVoter(r.node) && !v.hasQuorum(d, isVerified) }
		if !r.IsRecovered && slices.ContainsFunc(v.listDescriptors(), isDecisive) {
			voters = append(voters, r.node)
		}
	}
	return voters
}

// hasUnknownQuorum reports that a commit may be in no remaining complete log.
func (v *groupView) hasUnknownQuorum(d topology.Descriptor) bool {
	return !v.hasQuorum(d, func(r locatedReplica) bool { return !r.MayLackEntries })
}

// hasQuorum reports that the matching voters meet every quorum of d and of its predecessor, which differs in one voter.
// Half of the voters do not: a node adopts d without the entries before it, and a new leader may not know of its commit.
func (v *groupView) hasQuorum(d topology.Descriptor, matches func(locatedReplica) bool) bool {
	voterCount := 0
	for _, r := range v.replicas {
		if d.HasVoter(r.node) && matches(r) {
			voterCount++
		}
	}
	return 2*voterCount > len(d.Voters) || voterCount > 0 && v.isPlannedPair(d)
}

// isPlannedPair reports that the group has had only the two voters of d since its last plan, so each has every commit.
func (v *groupView) isPlannedPair(d topology.Descriptor) bool {
	// To replace a voter, a group adds a learner, promotes it, and removes the voter.
	const replacementEpochCount = 3
	planned := v.previous.Descriptor
	return len(planned.Voters) == 2 && len(d.Voters) == 2 && d.Epoch-planned.Epoch < replacementEpochCount
}

func (v *groupView) hasLostMember(d topology.Descriptor) bool {
	return slices.ContainsFunc(d.ListMembers(), func(id ident.NodeID) bool { return !slices.Contains(v.survivors, id) })
}

// hasLoggedLoss reports that the group refuses service for a loss, even if the source has the entries in question.
func (v *groupView) hasLoggedLoss() bool {
	return slices.ContainsFunc(v.replicas, func(r locatedReplica) bool { return r.Loss.Witness != 0 })
}

// isDisputed reports data of another generation than the group's, which a recovery below cluster version 8 has left.
func (v *groupView) isDisputed() bool {
	return slices.ContainsFunc(v.replicas, func(r locatedReplica) bool { return r.Generation != v.newest.Generation })
}

// omitsLaterLog reports a replica that precedes the source in Raft's order, and so may have more commits.
func (v *groupView) omitsLaterLog() bool {
	return slices.ContainsFunc(v.replicas, func(r locatedReplica) bool { return comparePositions(r.Last, v.getSource().Last) > 0 })
}

// lacksCommits reports that the remaining replicas together may not have every commit.
func (v *groupView) lacksCommits() bool {
	return slices.ContainsFunc(v.listDescriptors(), v.hasUnknownQuorum) ||
		v.findLoss().Witness != 0 ||
		v.hasLoggedLoss() ||
		v.electsIncompleteLog() ||
		comparePositions(v.getSource().Last, v.newest.MinLog) < 0 ||
		v.getSource().IsCheckpointDamaged ||
		v.isDisputed()
}

func (v *groupView) needsRecovery() bool {
	return v.lacksCommits() || slices.ContainsFunc(v.listDescriptors(), v.hasLostMember) || v.newest.HasSoleVoter()
}
