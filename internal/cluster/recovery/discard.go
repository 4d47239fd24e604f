package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// CheckDiscard fails unless the cluster has continued without the frozen or stopped directory of node self. A frozen
// one may have the only copies for an interrupted plan, so a member must show a later plan that omits it. A
// generation that only one node has stored has never served, so it takes two to supersede a stopped one.
func CheckDiscard(layout *topology.Topology, self ident.NodeID, state generation.State, broadcast Broadcast) error {
	if err := state.CheckDiscard(); err != nil {
		return err
	}
	var peers []ident.NodeID
	for _, member := range layout.ListMembers() {
		if member.ID != self {
			peers = append(peers, member.ID)
		}
	}
	var reports []Report
	for _, answer := range broadcast(peers, Step{OmitsGroups: true}) {
		if answer.Err == nil && (state.IsEmpty() || answer.Report.State.Instance == state.Instance) {
			reports = append(reports, answer.Report)
		}
	}
	if state.Phase == generation.PhaseStopped {
		return checkSuperseded(state, reports)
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

// checkSuperseded fails unless two of reports have one generation above that of state.
func checkSuperseded(state generation.State, reports []Report) error {
	isSeen := map[generation.ID]bool{}
	for _, report := range reports {
		id := report.State.Generation
		if isSeen[id] && id.Counter > state.Generation.Counter {
			return nil
		}
		isSeen[id] = true
	}
	return fmt.Errorf("fewer than two nodes of generation %s answer, so its recovery may be unfinished; start them and repeat, "+
		"or run `fencetx recover` on this side to keep it", state.Highest)
}
