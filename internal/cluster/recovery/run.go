package recovery

import (
	"cmp"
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
	// Preferred has the nodes of the side to keep, for each group whose replicas have different generations.
	Preferred []ident.NodeID
	// AcceptsLoss allows a plan that may lose commits, and AllowsApply only one that loses none unless a disk of
	// GroupPlan.Assumed is old. With AcceptsLoss, the plan assumes no disk to be current.
	AcceptsLoss, AllowsApply bool
	// EmptyGroups has the groups that a plan may start again without data.
	EmptyGroups []ident.GroupID
}

func (r Request) allowsPlan(plan *Plan) bool {
	isUnnamed := func(group ident.GroupID) bool { return !slices.Contains(r.EmptyGroups, group) }
	if slices.ContainsFunc(plan.ListEmptyGroups(), isUnnamed) {
		return false
	}
	return r.AcceptsLoss || r.AllowsApply && !plan.MayLoseCommits()
}

// Step is a request to one node. The zero value only asks for a Report.
type Step struct {
	// Freezes makes the node freeze its directory and stop its engine before it reports.
	Freezes bool
	// Generation, unless zero, is the one that the command has inspected. A node of another ignores Freezes and Reservation.
	Generation generation.ID `json:",omitzero"`
	// Reservation is for the frozen directory to store.
	Reservation generation.Reservation `json:",omitzero"`
	// OmitsGroups asks only for the Report's Node and State, and with OmitsPlan not for the State's Plan.
	OmitsGroups, OmitsPlan bool `json:",omitzero"`
	// Plan, unless nil, is for the node to apply. The Report then has only Node.
	Plan *Plan `json:",omitempty"`
}

// ShouldFreeze reports whether s freezes a directory with state. The command's node may have been paused since its
// inspection, and another recovery may have given it up.
func (s Step) ShouldFreeze(state generation.State) bool {
	return s.Freezes && (state.IsEmpty() || !s.Generation.IsValid() || s.Generation == state.Generation)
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
	// HasCompletedLoss reports that the command has first completed an earlier plan that may lose commits.
	HasCompletedLoss bool
}

// Run carries out request. It changes nothing unless request allows the plan.
func Run(layout *topology.Topology, request Request, broadcast Broadcast) (Result, error) {
	return (&command{layout: layout, request: request, broadcast: broadcast}).runAttempt()
}

func (c *command) runAttempt() (Result, error) {
	reports, lostReports, err := c.inspectNodes()
	if err != nil {
		return Result{}, err
	}
	applied, err := readAppliedPlan(reports)
	if err != nil {
		return Result{}, err
	}
	pending := listPendingNodes(applied, reports)
	if len(pending) == 0 {
		if err := c.checkLostNodes(reports, lostReports); err != nil {
			return Result{}, err
		}
		return c.startGeneration(reports)
	}
	if !c.request.allowsPlan(applied) {
		return Result{Plan: applied}, nil
	}
	if _, err := c.runStep(pending, Step{Plan: applied}); err != nil {
		return Result{}, err
	}
	// More nodes may have been lost since that plan.
	result, err := c.runAttempt()
	if err == nil && result.Plan == nil {
		result = Result{Plan: applied, IsApplied: true}
	}
	result.HasCompletedLoss = applied.MayLoseCommits()
	return result, err
}

// listPendingNodes returns the nodes that plan names and that have yet to apply it.
func listPendingNodes(plan *Plan, reports []Report) (nodes []ident.NodeID) {
	for _, report := range reports {
		state := report.State
		if state.Token == plan.Tokens[report.Node] && state.Phase == generation.PhaseFrozen && state.Generation != plan.Generation {
			nodes = append(nodes, report.Node)
		}
	}
	return nodes
}

type command struct {
	layout    *topology.Topology
	request   Request
	broadcast Broadcast
	// restartCount counts the calls of restartCommand.
	restartCount int
}

// inspectNodes returns the reports of the members that are not lost, and those of the lost ones that answer.
func (c *command) inspectNodes() (reports, lostReports []Report, err error) {
	var members, silent []ident.NodeID
	for _, member := range c.layout.ListMembers() {
		members = append(members, member.ID)
	}
	for index, answer := range c.broadcast(members, Step{}) {
		switch isLost := slices.Contains(c.request.Lost, members[index]); {
		case !isLost && answer.Err != nil:
			silent, err = append(silent, members[index]), answer.Err
		case !isLost:
			reports = append(reports, answer.Report)
		case answer.Err == nil:
			lostReports = append(lostReports, answer.Report)
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("no answer from %s (%w); start each node that has its data, or give them up with --lost %s",
			c.formatNodes(silent...), err, c.formatNodes(slices.Concat(c.request.Lost, silent)...))
	}
	return reports, lostReports, nil
}

// checkLostNodes refuses to give up a node that answers and could take part.
func (c *command) checkLostNodes(reports, lostReports []Report) error {
	for _, lost := range lostReports {
		name := c.formatNodes(lost.Node)
		if lost.State.IsEmpty() {
			return fmt.Errorf("node %s answers and has an empty data directory; omit it from --lost", name)
		}
		if slices.ContainsFunc(reports, lost.hasSameHistory) {
			return fmt.Errorf("node %s answers and has the generation of the remaining nodes; "+
				"omit it from --lost, or stop it first", name)
		}
	}
	return nil
}

// checkDiskSpace refuses a node whose writes wait. Its freeze could block, and no group could commit with it as one of two
// voters. It also blocks restarted replicas, although their groups need no plan.
func (c *command) checkDiskSpace(reports []Report) error {
	nodes := listNodes(slices.DeleteFunc(slices.Clone(reports), func(report Report) bool { return !report.IsOutOfSpace }))
	if len(nodes) == 0 {
		return nil
	}
	return fmt.Errorf("no disk space is left on %s; free or add space there, or stop each such node and give it up with --lost %s",
		c.formatNodes(nodes...), c.formatNodes(slices.Concat(c.request.Lost, nodes)...))
}

func (c *command) formatNodes(nodes ...ident.NodeID) string {
	return strings.Join(c.layout.GetNodeNames(nodes), ",")
}

// startGeneration takes the reports of nodes that may be running. The plan that it applies comes from frozen ones.
func (c *command) startGeneration(reports []Report) (Result, error) {
	if err := c.checkDiskSpace(reports); err != nil {
		return Result{}, err
	}
	preview, err := c.computePreview(reports)
	needsRecovery := func(group GroupPlan) bool { return !group.IsOnlyUnverified }
	if err != nil || !slices.ContainsFunc(preview.Groups, needsRecovery) && !slices.ContainsFunc(reports, c.isWaiting) {
		return Result{}, err
	}
	if !c.request.allowsPlan(preview) {
		return Result{Plan: preview}, nil
	}
	survivors := listNodes(reports)
	freeze := Step{Freezes: true, Reservation: selectReservation(reports)}
	for _, report := range reports {
		freeze.Generation = cmp.Or(freeze.Generation, report.State.Generation)
	}
	if reports, err = c.runStep(survivors, freeze); err != nil {
		return Result{}, err
	}
	plan, err := ComputePlan(c.layout, reports, c.request)
	if err != nil || !isReserved(reports) {
		return c.restartCommand()
	}
	if !c.request.allowsPlan(plan) {
		return Result{Plan: plan}, fmt.Errorf("%w: the frozen nodes may lack more commits than the command accepts; "+
			"run it without --apply and --accept-loss to see the plan", ErrInterrupted)
	}
	// A directory applies one plan for each token. Of two overlapping commands, only one gets past the first node.
	if _, err := c.runStep(survivors[:1], Step{Plan: plan}); err != nil {
		return Result{}, err
	}
	_, err = c.runStep(survivors[1:], Step{Plan: plan})
	return Result{Plan: plan, IsApplied: err == nil}, err
}

// restartCommand follows a freeze whose reports allow no plan, although the preview had one. An overlapping command has
// then reserved a counter, or applied its plan to only some nodes, and a new attempt completes that. After any other cause,
// its preview fails.
func (c *command) restartCommand() (Result, error) {
	// Two commands with different nodes could otherwise outbid each other until their timeouts.
	const maxRestartCount = 3
	if c.restartCount++; c.restartCount > maxRestartCount {
		return Result{}, fmt.Errorf("%w: another recover command keeps changing the nodes; let it end first", ErrInterrupted)
	}
	result, err := c.runAttempt()
	if err != nil && !errors.Is(err, ErrInterrupted) {
		err = fmt.Errorf("%w: %w", ErrInterrupted, err)
	}
	return result, err
}

// computePreview returns the plan for nodes that may be running. One of them may have reported evidence of entries that
// were committed after the reports of the replicas, so only later reports of those replicas can show a loss.
func (c *command) computePreview(reports []Report) (*Plan, error) {
	plan, err := ComputePlan(c.layout, reports, c.request)
	if err != nil || !slices.ContainsFunc(plan.Groups, func(group GroupPlan) bool { return group.MayLoseCommits }) {
		return plan, err
	}
	later, _, err := c.inspectNodes()
	if err != nil {
		return nil, err
	}
	for index := range later {
		later[index] = later[index].withEvidence(reports[index])
	}
	return ComputePlan(c.layout, later, c.request)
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
