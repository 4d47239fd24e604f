package membership

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Reconciler chooses the next descriptor of one group, at its leader. It keeps no state, so any leader continues
// the work of the previous one. Safety does not depend on its choices, which consensus.Host checks.
type Reconciler struct {
	consensus.Replication
	// Topology has every node of Replication.Descriptor.
	Topology *topology.Topology
	Group    ident.GroupID
	Leader   ident.NodeID
	Probe    Prober
	// ReplacementDelay is the silence after which a voter is replaced.
	ReplacementDelay time.Duration
	// MayAddLearner is false while the node has reached its limit on copies.
	MayAddLearner bool
}

// Step is the result of Reconciler.PlanStep. The zero value means that the group has its placement.
type Step struct {
	// Next, unless nil, is the descriptor to propose.
	Next *topology.Descriptor
	// NeedsHandover reports that the leader must hand over, because its replica is to go.
	NeedsHandover bool
	// WaitReason says why the group differs from its placement, or cannot replace a voter.
	WaitReason string
}

// PlanStep moves one node one step towards the goal: the placement, with substitutes for the nodes that do not answer.
func (r *Reconciler) PlanStep() Step {
	d := &r.Descriptor
	if d.IsPlaced() && !slices.ContainsFunc(d.Voters, r.needsReplacement) {
		return Step{}
	}
	goal := r.selectGoal()
	// Every restart waits for the report of every learner, so one that is not needed goes first.
	if surplus := excludeNodes(d.Learners, goal...); len(surplus) > 0 {
		return r.changeMember(surplus[0], topology.MemberAbsent)
	}
	// A silent voter stays until its replacement votes, because it may return when another one fails.
	if lost := findNode(excludeNodes(d.Voters, goal...), r.isSuspected); lost != 0 && len(d.Voters) > topology.ReplicaCount {
		return r.demoteVoter(lost)
	}
	if len(d.Voters) > topology.ReplicaCount {
		return r.demoteVoter(r.selectOutgoing(d.Voters, goal))
	}
	absent := excludeNodes(goal, d.ListMembers()...)
	if len(absent) > 0 && r.MayAddLearner {
		return r.changeMember(absent[0], topology.MemberLearner)
	}
	switch {
	case len(d.Learners) > 0:
		return r.promoteLearner(goal)
	case len(absent) > 0:
		return Step{WaitReason: fmt.Sprintf("node %s is copying other groups", r.getName(r.Leader))}
	case d.IsRecovered() && len(goal) > 1 && len(d.Voters) > len(goal):
		// The two voters of one site would be a quorum.
		return r.demoteVoter(r.selectOutgoing(d.Voters, goal))
	default:
		return r.finishGoal(goal)
	}
}

func (r *Reconciler) getName(id ident.NodeID) string { return r.Topology.GetNode(id).Name }

func (r *Reconciler) isRemoved(id ident.NodeID) bool { return r.Topology.GetNode(id).IsRemoved }

func (r *Reconciler) isSuspected(id ident.NodeID) bool { return r.Probe(id).IsSuspected }

func (r *Reconciler) needsReplacement(id ident.NodeID) bool {
	liveness := r.Probe(id)
	return r.isRemoved(id) || liveness.IsSuspected && liveness.Silence >= r.ReplacementDelay
}

// selectGoal returns at most ReplicaCount nodes on distinct sites, in order of preference for the leadership. It
// keeps a voter that does not answer unless another node can replace it.
func (r *Reconciler) selectGoal() (goal []ident.NodeID) {
	d, layout := &r.Descriptor, r.Topology
	addNodes := func(nodes []ident.NodeID, isEligible func(ident.NodeID) bool) {
		for _, id := range nodes {
			if len(goal) < topology.ReplicaCount && layout.FindSiteIndex(goal, layout.GetNode(id).Site) < 0 && isEligible(id) {
				goal = append(goal, id)
			}
		}
	}
	isUsable := func(id ident.NodeID) bool {
		return !r.isRemoved(id) && (r.Probe(id).IsAnswering || d.HasMember(id) && !r.isSuspected(id))
	}
	addNodes(d.Placement, isUsable)
	addNodes(d.Voters, isUsable)
	addNodes(d.Voters, func(id ident.NodeID) bool { return !r.needsReplacement(id) })
	addNodes(d.Learners, isUsable)
	if len(goal) < topology.ReplicaCount {
		goal = r.addSubstitute(goal)
	}
	addNodes(d.Voters, func(ident.NodeID) bool { return true })
	// The conversion puts the index -1, of a site outside the placement, last.
	getRank := func(id ident.NodeID) uint { return uint(layout.FindSiteIndex(d.Placement, layout.GetNode(id).Site)) }
	slices.SortFunc(goal, func(left, right ident.NodeID) int {
		return cmp.Or(cmp.Compare(getRank(left), getRank(right)), cmp.Compare(left, right))
	})
	return goal
}

func (r *Reconciler) addSubstitute(goal []ident.NodeID) []ident.NodeID {
	layout := r.Topology
	targets := excludeNodes(listTargets(layout, goal), r.Descriptor.ListMembers()...)
	if len(targets) == 0 {
		return goal
	}
	sortTargets(layout, measureLoads(layout, (*topology.Descriptor).ListMembers), layout.GetGroup(r.Group), targets)
	if target := selectTarget(targets, r.Probe); target != 0 {
		return append(goal, target)
	}
	return goal
}

// selectOutgoing returns the one of voters, which are more than goal, that goes next.
func (r *Reconciler) selectOutgoing(voters, goal []ident.NodeID) ident.NodeID {
	surplus := excludeNodes(voters, goal...)
	sharesSite := func(id ident.NodeID) bool {
		return r.Topology.FindSiteIndex(excludeNodes(voters, id), r.Topology.GetNode(id).Site) >= 0
	}
	return cmp.Or(findNode(surplus, sharesSite), findNode(surplus, func(id ident.NodeID) bool { return id != r.Leader }), r.Leader)
}

func (r *Reconciler) changeMember(id ident.NodeID, state topology.MemberState) Step {
	return Step{Next: new(r.Descriptor.WithMemberState(id, state)), WaitReason: "its members are changing"}
}

func (r *Reconciler) planHandover() Step {
	return Step{NeedsHandover: true, WaitReason: fmt.Sprintf("node %s is handing over", r.getName(r.Leader))}
}

// describeLag names a silent member if there is one, because a recovering replica needs its report.
func (r *Reconciler) describeLag(lagging ident.NodeID) Step {
	if silent := findNode(r.Descriptor.ListMembers(), func(id ident.NodeID) bool { return !r.Probe(id).IsAnswering }); silent != 0 {
		return Step{WaitReason: describeSilence(r.Topology, silent)}
	}
	return Step{WaitReason: fmt.Sprintf("the replica on %s is catching up", r.getName(lagging))}
}

// demoteVoter waits for the other voters, except for one of four that is suspected: with three, fewer must work.
func (r *Reconciler) demoteVoter(id ident.NodeID) Step {
	voters := r.Descriptor.Voters
	lagging := excludeNodes(excludeNodes(voters, id), r.Current...)
	if len(lagging) == 1 && len(voters) > topology.ReplicaCount && r.isSuspected(lagging[0]) {
		lagging = nil
	}
	switch {
	case len(lagging) > 0:
		return r.describeLag(lagging[0])
	case id == r.Leader:
		return r.planHandover()
	default:
		return r.changeMember(id, topology.MemberLearner)
	}
}

// promoteLearner first does all that the demotion of the outgoing voter would wait for, because four voters on
// three sites do not survive the loss of every site.
func (r *Reconciler) promoteLearner(goal []ident.NodeID) Step {
	d := &r.Descriptor
	learner := findNode(d.Learners, func(id ident.NodeID) bool { return slices.Contains(r.Current, id) })
	if learner == 0 {
		return r.describeLag(d.Learners[0])
	}
	step := r.changeMember(learner, topology.MemberVoter)
	surplus := excludeNodes(d.Voters, goal...)
	staying := excludeNodes(goal, excludeNodes(goal, step.Next.Voters...)...)
	step.Next.Voters = slices.Concat(staying, surplus)
	if len(step.Next.Voters) <= topology.ReplicaCount {
		return step
	}
	if lagging := excludeNodes(staying, r.Current...); len(lagging) > 0 {
		return r.describeLag(lagging[0])
	}
	if r.selectOutgoing(step.Next.Voters, goal) == r.Leader {
		return r.planHandover()
	}
	return step
}

// finishGoal requires that every node of goal is a voter.
func (r *Reconciler) finishGoal(goal []ident.NodeID) Step {
	d := &r.Descriptor
	if lost := findNode(d.Voters, r.needsReplacement); lost != 0 {
		return Step{WaitReason: fmt.Sprintf("no node on a third site answers that could replace %s", r.getName(lost))}
	}
	if len(goal) < topology.ReplicaCount {
		return Step{WaitReason: "no node on a third site answers"}
	}
	next := *d
	// The source of a move to another site keeps the leadership until the target votes.
	if r.Topology.FindSiteIndex(goal, r.Topology.GetNode(d.Placement[0]).Site) >= 0 {
		next.Voters = goal
	}
	if slices.ContainsFunc(d.Placement, r.isRemoved) {
		next.Voters, next.Placement = goal, goal
	}
	if !slices.Equal(next.Voters, d.Voters) || !slices.Equal(next.Placement, d.Placement) {
		return Step{Next: &next, WaitReason: "its preferred leader or its placement is changing"}
	}
	if displaced := excludeNodes(d.Placement, goal...); len(displaced) > 0 {
		return Step{WaitReason: describeSilence(r.Topology, displaced[0])}
	}
	return Step{}
}
