package recovery

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// ComputePlan returns the plan for the nodes of reports, which are all members of layout other than lost.
func ComputePlan(layout *topology.Topology, reports []Report, request Request) (*Plan, error) {
	reference, err := checkReports(layout, reports)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Instance: reference.State.Instance, Tokens: map[ident.NodeID]generation.Token{}}
	plan.Generation.Counter = selectReservation(reports).Counter
	plan.Lost = slices.Compact(slices.Sorted(slices.Values(request.Lost)))
	for _, report := range reports {
		plan.Tokens[report.Node] = report.State.Token
		if highest := report.State.Highest; highest.IsValid() && highest.Counter >= plan.Abandoned.Counter {
			plan.Abandoned = highest
		}
	}
	previous, err := readAppliedPlan(reports)
	if err != nil {
		return nil, err
	}
	hosts := newHostSelector(layout, reports)
	for _, view := range listGroupViews(layout, previous, reports, request.Preferred) {
		if err := view.checkChoice(layout, request.Preferred); err != nil {
			return nil, err
		}
		// Any lost node may have had the only evidence of commits that restarted voters lack.
		if view.needsRecovery() || len(plan.Lost) > 0 && len(view.listAssumedVoters()) > 0 {
			plan.Groups = append(plan.Groups, view.planGroup(hosts, request.AcceptsLoss, len(layout.Groups)))
		}
	}
	plan.inheritGroups(previous)
	plan.keepShardsClosed(layout, reports)
	plan.setMinTimestamp(previous, reports, reference.State.Generation)
	// Overlapping commands that compute the same plan start the same generation. The tokens make the nonce random.
	digest := sha256.Sum256(plan.encodeJSON())
	plan.Generation.Nonce = binary.BigEndian.Uint64(digest[:]) | 1
	return plan, nil
}

// checkReports returns the report of a node that is not empty, unless the nodes cannot continue together.
func checkReports(layout *topology.Topology, reports []Report) (*Report, error) {
	index := slices.IndexFunc(reports, func(report Report) bool { return !report.State.IsEmpty() })
	if index < 0 {
		return nil, errors.New("every remaining node has an empty data directory; bootstrap a cluster and restore a backup")
	}
	if len(reports) < 2 {
		return nil, errors.New("a recovery needs two nodes, so that no commit has only one copy; " +
			"start one of the lost nodes with an empty data directory, and omit it from --lost")
	}
	reference := &reports[index]
	for _, report := range reports {
		name, state := layout.GetNode(report.Node).Name, report.State
		if !state.IsEmpty() && !reference.hasSameHistory(report) {
			return nil, fmt.Errorf("node %s has generation %s, and node %s has generation %s; "+
				"add the nodes of the generation that you give up to --lost",
				layout.GetNode(reference.Node).Name, reference.State.Generation, name, state.Generation)
		}
		if report.TopologyVersion > layout.GetVersion() {
			return nil, fmt.Errorf("node %s has topology version %d, and the node at --url has %d; give --url the URL of %[1]s",
				name, report.TopologyVersion, layout.GetVersion())
		}
	}
	return reference, nil
}

// readAppliedPlan returns the plan of the highest generation that a node of reports has applied, or an empty one.
func readAppliedPlan(reports []Report) (*Plan, error) {
	var latest generation.State
	for _, report := range reports {
		if len(report.State.Plan) > 0 && report.State.Generation.Counter > latest.Generation.Counter {
			latest = report.State
		}
	}
	return ReadPlan(latest)
}

func (p *Plan) inheritGroups(previous *Plan) {
	replaced := p.indexGroups()
	p.Inherited = slices.DeleteFunc(slices.Concat(previous.Inherited, previous.Groups), func(earlier GroupPlan) bool {
		return replaced[earlier.ID].ID != 0
	})
}
