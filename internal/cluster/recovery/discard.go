package recovery

import (
	"errors"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// CheckDiscard fails unless the cluster has continued without the frozen or stopped directory of node self. A frozen
// one may have the only copies for an interrupted plan, so a member must show a later plan that omits it.
func CheckDiscard(layout *topology.Topology, self ident.NodeID, state generation.State, broadcast Broadcast) error {
	if err := state.CheckDiscard(); err != nil || state.Phase != generation.PhaseFrozen {
		return err
	}
	var peers []ident.NodeID
	for _, member := range layout.ListMembers() {
		if member.ID != self {
			peers = append(peers, member.ID)
		}
	}
	var reports []Report
	for _, answer := range broadcast(peers, Step{}) {
		if answer.Err == nil && (state.IsEmpty() || answer.Report.State.Instance == state.Instance) {
			reports = append(reports, answer.Report)
		}
	}
	hasLaterPlan := func(report Report) bool {
		if state.IsEmpty() {
			// The recovery that froze the node has ended.
			return !report.State.IsEmpty() && report.State.Phase == generation.PhaseActive
		}
		return len(report.State.Plan) > 0 && report.State.Generation.Counter >= state.Highest.Counter
	}
	plan, err := readAppliedPlan(reports)
	switch {
	case err != nil:
		return err
	case !slices.ContainsFunc(reports, hasLaterPlan):
		return errors.New("the node is frozen, and no node with the later generation's plan answers; start one, and repeat")
	case plan.Tokens[self] == state.Token:
		return errors.New("the plan of an interrupted recovery needs this node's data; repeat `fencetx recover`")
	}
	return nil
}
