package recovery

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func (v *groupView) planGroup(hosts *hostSelector, acceptsLoss bool, groupCount int) GroupPlan {
	source, assumed := v.getSource(), v.listAssumedVoters()
	plan := GroupPlan{
		ID: v.id, Descriptor: v.newest, StartTerm: v.maxTerm + lossdetection.TermMargin, IsOnlyUnverified: !v.needsRecovery(),
		Losses: v.previous.Losses.FillUnknown(v.newest.MinTerm, groupCount), Loss: v.findLoss(), LoggedAt: source.Applied.ReceivedAt,
		MayLoseCommits: v.lacksCommits() || v.omitsLaterLog() || !source.HasData || acceptsLoss && len(assumed) > 0,
	}
	d := &plan.Descriptor
	d.Epoch, d.Origin, d.Learners, d.MinLog = d.Epoch+topology.RecoveryEpochGap, 0, nil, topology.LogPosition{}
	if plan.MayLoseCommits || len(assumed) > 0 {
		d.Generation, d.MinTerm = d.Epoch, plan.StartTerm
		loss := gap.PlannedLoss{MinTerm: d.MinTerm, GroupCount: groupCount}
		if plan.MayLoseCommits {
			loss.Causes, loss.From = v.findGap()
		} else {
			plan.Assumed, loss.IsUnmarked = assumed, !source.HasMarks
		}
		plan.Losses = append(slices.Clip(plan.Losses), loss)
	}
	if source.HasData {
		v.keepReplicas(&plan)
	}
	for d.Voters = plan.Kept; len(d.Voters) < 2; {
		d.Voters = hosts.addVoter(d.Voters, d.Placement)
	}
	return plan
}

// findGap returns the gap of a plan that may lose commits. It includes the source's entries that are not known to be
// committed, because a lost leader may have replaced them.
func (v *groupView) findGap() (causes gap.Causes, from clock.Timestamp) {
	source := v.getSource()
	precedesSource := func(known lossdetection.Loss) bool {
		return source.CountMissing(known.Mark) > 0 && !known.IsSameLeadership(source.Applied.Mark) &&
			(known.Term <= source.Applied.Term || known.ReceivedAt < source.Applied.ReceivedAt)
	}
	switch {
	case source.IsCheckpointDamaged || !source.HasData:
		return gap.AcceptedLoss | gap.LostRecords, 0
	case v.isDisputed() || slices.ContainsFunc(v.evidence, precedesSource):
		// The source has committed another history since the loss, and no log shows where they part.
		return gap.AcceptedLoss, 0
	default:
		return gap.AcceptedLoss, source.Settled
	}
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
	maxKeptCount := 2
	if plan.IsOnlyUnverified {
		maxKeptCount = topology.ReplicaCount
	}
	for _, r := range v.replicas[1:] {
		// After a loss, two logs may have different entries with one term and index, which Raft cannot repair.
		isPrefix := plan.Loss.Witness == 0 && !v.hasLoggedLoss() &&
			r.Generation == source.Generation && comparePositions(r.Last, source.Last) <= 0
		switch {
		case !r.HasData:
		case len(plan.Kept) < maxKeptCount && isPrefix && r.isIntact() && !source.IsCheckpointDamaged:
			plan.Kept = append(plan.Kept, r.node)
		default:
			plan.SetAside = append(plan.SetAside, r.node)
		}
	}
}
