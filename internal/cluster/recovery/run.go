package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// ErrInterrupted matches the error of a Run that may have left nodes frozen.
var ErrInterrupted = errors.New("the recovery is unfinished, and its nodes do not serve until the recover command is repeated")

// Request is an operator's command.
type Request struct {
	// Lost has the nodes without which the cluster continues.
	Lost []ident.NodeID
	// Preferred, unless 0, selects this node's side of each group whose replicas have different generations.
	Preferred ident.NodeID
	// AcceptsLoss allows any plan, and AllowsApply one that loses no commit.
	AcceptsLoss, AllowsApply bool
}

func (r Request) allowsPlan(plan *Plan) bool {
	return r.AcceptsLoss || r.AllowsApply && !plan.MayLoseCommits()
}

// Step is a request to one node. The zero value only asks for a Report.
type Step struct {
	// Freezes makes the node freeze its directory and stop its engine before it reports.
	Freezes bool
	// Plan, unless nil, is for the node to apply. The Report is then unused.
	Plan *Plan `json:",omitempty"`
}

// Answer is a node's result of a Step.
type Answer struct {
	Report Report
	Err    error
}

// Broadcast runs step on each of nodes, and returns their answers in the same order.
type Broadcast func(nodes []ident.NodeID, step Step) []Answer

// Result is the outcome of a Run.
type Result struct {
	// Plan is nil if the cluster needs no recovery.
	Plan      *Plan
	IsApplied bool
}

// Run carries out request. It changes nothing unless request allows the plan.
func Run(layout *topology.Topology, request Request, broadcast Broadcast) (Result, error) {
	c := command{layout: layout, request: request, broadcast: broadcast}
	reports, err := c.inspectNodes()
	if err != nil {
		return Result{}, err
	}
	applied, err := readAppliedPlan(reports)
	if err != nil {
		return Result{}, err
	}
	pending := listPendingNodes(applied, reports)
	if len(pending) == 0 {
		return c.startGeneration(reports)
	}
	if !request.AcceptsLoss && !request.AllowsApply {
		return Result{Plan: applied}, nil
	}
	if _, err := c.runStep(pending, Step{Plan: applied}); err != nil {
		return Result{}, err
	}
	// More nodes may have been lost since that plan.
	result, err := Run(layout, request, broadcast)
	if err == nil && result.Plan == nil {
		result = Result{Plan: applied, IsApplied: true}
	}
	return result, err
}

// listPendingNodes returns the nodes that plan names and that have yet to apply it.
func listPendingNodes(plan *Plan, reports []Report) (nodes []ident.NodeID) {
	for _, report := range reports {
		if report.State.Token == plan.Tokens[report.Node] && report.State.Phase == generation.PhaseFrozen {
			nodes = append(nodes, report.Node)
		}
	}
	return nodes
}

type command struct {
	layout    *topology.Topology
	request   Request
	broadcast Broadcast
}

// inspectNodes returns the reports of the members that are not lost.
func (c *command) inspectNodes() (reports []Report, err error) {
	var members, silent []ident.NodeID
	for _, member := range c.layout.ListMembers() {
		members = append(members, member.ID)
	}
	for index, answer := range c.broadcast(members, Step{}) {
		node, state := members[index], answer.Report.State
		switch isLost := slices.Contains(c.request.Lost, node); {
		case !isLost && answer.Err != nil:
			silent, err = append(silent, node), answer.Err
		case !isLost:
			reports = append(reports, answer.Report)
		case answer.Err == nil && state.IsEmpty():
			return nil, fmt.Errorf("node %s answers and has an empty data directory; omit it from --lost", c.formatNodes(node))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("no answer from %s (%w); start each node that has its data, or give them up with --lost %s",
			c.formatNodes(silent...), err, c.formatNodes(slices.Concat(c.request.Lost, silent)...))
	}
	return reports, nil
}

func (c *command) formatNodes(nodes ...ident.NodeID) string {
	return strings.Join(c.layout.GetNodeNames(nodes), ",")
}

// startGeneration takes the reports of nodes that may be running. The plan that it applies comes from frozen ones.
func (c *command) startGeneration(reports []Report) (Result, error) {
	preview, err := ComputePlan(c.layout, reports, c.request)
	if err != nil || len(preview.Groups) == 0 && !slices.ContainsFunc(reports, c.isWaiting) {
		return Result{}, err
	}
	if !c.request.allowsPlan(preview) {
		return Result{Plan: preview}, nil
	}
	survivors := listNodes(reports)
	if reports, err = c.runStep(survivors, Step{Freezes: true}); err != nil {
		return Result{}, err
	}
	plan, err := ComputePlan(c.layout, reports, c.request)
	if err != nil {
		return Result{}, fmt.Errorf("%w: %w", ErrInterrupted, err)
	}
	if !c.request.allowsPlan(plan) {
		return Result{Plan: plan}, fmt.Errorf("%w with --accept-loss: the frozen nodes may lack commits", ErrInterrupted)
	}
	_, err = c.runStep(survivors, Step{Plan: plan})
	return Result{Plan: plan, IsApplied: err == nil}, err
}

// isWaiting reports a node that needs a new generation even if no group changes.
func (c *command) isWaiting(report Report) bool {
	isLost := func(node ident.NodeID) bool { return slices.Contains(c.request.Lost, node) }
	return report.State.Phase != generation.PhaseActive || slices.ContainsFunc(report.AwaitedNodes, isLost)
}

func (c *command) runStep(nodes []ident.NodeID, step Step) (reports []Report, err error) {
	for index, answer := range c.broadcast(nodes, step) {
		if answer.Err != nil {
			return nil, fmt.Errorf("%w: node %s: %w", ErrInterrupted, c.formatNodes(nodes[index]), answer.Err)
		}
		reports = append(reports, answer.Report)
	}
	return reports, nil
}
