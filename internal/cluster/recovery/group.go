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
	// replicas has the best one first.
	replicas []locatedReplica
	// evidence has committed positions of the group. Each MinEntryCount is unused.
	evidence []lossdetection.Loss
	maxTerm  uint64
}

func newGroupView(id ident.GroupID, initial topology.Descriptor, reports []Report, preferred []ident.NodeID) *groupView {
	v := &groupView{id: id, survivors: listNodes(reports), newest: initial}
	for _, report := range reports {
		if int(id) <= len(report.Groups) {
			v.addReport(report.Node, report.Groups[id-1])
		}
	}
	v.sortReplicas(preferred)
	return v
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

// sortReplicas compares the entries of leaders that served before the logs' ends, because the entries of other leaders
// make a log longer and add no commit. Logs of different generations are not comparable.
func (v *groupView) sortReplicas(preferred []ident.NodeID) {
	chosen := v.listGenerations(preferred)
	slices.SortStableFunc(v.replicas, func(right, left locatedReplica) int {
		return cmp.Or(compareBools(left.HasData, right.HasData),
			compareBools(slices.Contains(chosen, left.Generation), slices.Contains(chosen, right.Generation)),
			cmp.Compare(left.Generation, right.Generation),
			compareBools(!left.IsCheckpointDamaged, !right.IsCheckpointDamaged),
			compareBools(v.hasMinLog(left), v.hasMinLog(right)),
			lossdetection.CompareMarks(left.GetLastMark(), right.GetLastMark()),
			comparePositions(left.Last, right.Last),
			compareBools(left.isIntact(), right.isIntact()))
	})
}

// hasMinLog reports that r has the log from which the last recovery continued. No mark shows that, because the history
// of a group starts again when it accepts a loss.
func (v *groupView) hasMinLog(r locatedReplica) bool {
	return comparePositions(r.Last, v.newest.MinLog) >= 0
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

// listAssumedVoters returns the voters that have restarted and not recovered since, if an old disk of one could hide a commit.
func (v *groupView) listAssumedVoters() (voters []ident.NodeID) {
	for _, r := range v.replicas {
		isDecisive := func(d topology.Descriptor) bool {
			return d.HasVoter(r.node) && v.countUnknownVoters(d)+1 > len(d.Voters)/2
		}
		if !r.IsRecovered && slices.ContainsFunc(v.listDescriptors(), isDecisive) {
			voters = append(voters, r.node)
		}
	}
	return voters
}

// hasUnknownQuorum reports that some quorum has no remaining voter with a complete log.
func (v *groupView) hasUnknownQuorum(d topology.Descriptor) bool {
	return v.countUnknownVoters(d) > len(d.Voters)/2
}

func (v *groupView) countUnknownVoters(d topology.Descriptor) int {
	unknownCount := len(d.Voters)
	for _, r := range v.replicas {
		if d.HasVoter(r.node) && !r.MayLackEntries {
			unknownCount--
		}
	}
	return unknownCount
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

// omitsLaterLog reports a replica that is no source only because of its checkpoint, and that may have more commits.
func (v *groupView) omitsLaterLog() bool {
	return slices.ContainsFunc(v.replicas, func(r locatedReplica) bool {
		return r.IsCheckpointDamaged && comparePositions(r.Last, v.getSource().Last) > 0
	})
}

// lacksCommits reports that the remaining replicas together may not have every commit.
func (v *groupView) lacksCommits() bool {
	return slices.ContainsFunc(v.listDescriptors(), v.hasUnknownQuorum) ||
		v.findLoss().Witness != 0 ||
		v.hasLoggedLoss() ||
		v.electsIncompleteLog() ||
		!v.hasMinLog(v.getSource()) ||
		v.getSource().IsCheckpointDamaged ||
		v.isDisputed()
}

func (v *groupView) needsRecovery() bool {
	return v.lacksCommits() || slices.ContainsFunc(v.listDescriptors(), v.hasLostMember) || v.newest.HasSoleVoter()
}

func (v *groupView) planGroup(hosts *hostSelector, acceptsLoss bool) GroupPlan {
	source := v.getSource()
	plan := GroupPlan{ID: v.id, Descriptor: v.newest, Loss: v.findLoss(), LoggedAt: source.Applied.ReceivedAt}
	plan.MayLoseCommits = v.lacksCommits() || v.omitsLaterLog()
	switch assumed := v.listAssumedVoters(); {
	case plan.MayLoseCommits:
	case acceptsLoss:
		plan.MayLoseCommits = len(assumed) > 0
	default:
		plan.Assumed = assumed
	}
	d := &plan.Descriptor
	d.Epoch, d.Origin, d.Learners, d.MinLog = d.Epoch+topology.RecoveryEpochGap, 0, nil, topology.LogPosition{}
	if plan.MayLoseCommits {
		d.Generation, d.MinTerm = d.Epoch, v.maxTerm+lossdetection.TermMargin
	}
	if source.HasData {
		v.keepReplicas(&plan)
	}
	for d.Voters = plan.Kept; len(d.Voters) < 2; {
		d.Voters = hosts.addVoter(d.Voters, d.Placement)
	}
	return plan
}

func (v *groupView) keepReplicas(plan *GroupPlan) {
	source := v.getSource()
	plan.Kept, plan.IsCheckpointDamaged = []ident.NodeID{source.node}, source.IsCheckpointDamaged
	if !source.isIntact() {
		plan.SalvagedLog = &source.Last
	}
	// The salvage of a checkpoint may shorten the log. The blank second voter then accepts no other source either.
	if !source.IsCheckpointDamaged {
		plan.Descriptor.MinLog = source.Last
	}
	for _, r := range v.replicas[1:] {
		// After a loss, two logs may have different entries with one term and index, which Raft cannot repair.
		isPrefix := plan.Loss.Witness == 0 && !v.hasLoggedLoss() &&
			r.Generation == source.Generation && comparePositions(r.Last, source.Last) <= 0
		switch {
		case !r.HasData:
		case len(plan.Kept) == 1 && isPrefix && r.isIntact() && !source.IsCheckpointDamaged:
			plan.Kept = append(plan.Kept, r.node)
		default:
			plan.SetAside = append(plan.SetAside, r.node)
		}
	}
}
