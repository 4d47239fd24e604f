package recovery

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

var errNoAnswer = errors.New("the node does not answer")

// testCluster has the nodes of buildLayout that are not lost, each with a real Lifecycle.
type testCluster struct {
	t          *testing.T
	lifecycles map[ident.NodeID]*generation.Lifecycle
	reports    map[ident.NodeID]*Report
	// beforeStep, unless nil, precedes each request to a node. An error loses the request.
	beforeStep func(ident.NodeID, Step) error
	// reservedCounters has the counter that each node had reserved when it last got a plan.
	reservedCounters [6]uint64
}

func newTestCluster(t *testing.T, state groupState) *testCluster {
	c := &testCluster{t: t, lifecycles: map[ident.NodeID]*generation.Lifecycle{}, reports: map[ident.NodeID]*Report{}}
	for _, report := range state.buildReports() {
		lifecycle := memdisk.New().OpenLifecycle(rand.Uint64)
		if err := lifecycle.Join(report.State.Instance, report.State.Generation); err != nil {
			t.Fatal(err)
		}
		c.lifecycles[report.Node], c.reports[report.Node] = lifecycle, &report
	}
	return c
}

// newLostVoterCluster has lost node a, and no commit.
func newLostVoterCluster(t *testing.T) *testCluster {
	state := newHealthyState()
	state.lost = nodeList{1}
	return newTestCluster(t, state)
}

func (c *testCluster) runStep(node ident.NodeID, step Step) Answer {
	lifecycle := c.lifecycles[node]
	if lifecycle == nil || c.beforeStep != nil && c.beforeStep(node, step) != nil {
		return Answer{Err: errNoAnswer}
	}
	var err error
	if step.Plan != nil {
		c.reservedCounters[node] = lifecycle.GetState().Reservation.Counter
		err = step.Plan.ApplyTo(node, lifecycle)
	} else if step.ShouldFreeze(lifecycle.GetState()) {
		err = errors.Join(lifecycle.Freeze(), lifecycle.Reserve(step.Reservation))
	}
	report := *c.reports[node]
	report.State, report.Groups = lifecycle.GetState(), slices.Clone(report.Groups)
	if plan, _ := ReadPlan(report.State); len(plan.GetNodeGroups(node)) > 0 {
		report.Groups[0].Descriptor = plan.GetNodeGroups(node)[1].Descriptor
	}
	return Answer{Report: report, Err: err}
}

func (c *testCluster) runCommand(request Request) (Result, error) {
	return Run(buildLayout(c.t), request, c.broadcastStep)
}

func (c *testCluster) broadcastStep(nodes []ident.NodeID, step Step) []Answer {
	return container.ConvertSlice(nodes, func(node ident.NodeID) Answer { return c.runStep(node, step) })
}

// requireActive fails unless all nodes are active in one generation, which has counter.
func (c *testCluster) requireActive(counter uint64) {
	c.t.Helper()
	expected := c.lifecycles[5].GetState().Generation
	expected.Counter = counter
	for _, node := range slices.Sorted(maps.Keys(c.lifecycles)) {
		if state := c.lifecycles[node].GetState(); state.Phase != generation.PhaseActive || state.Generation != expected {
			c.t.Fatalf("node %d has phase %q and generation %s, expected to be active in %s",
				node, state.Phase, state.Generation, expected)
		}
	}
}

func TestRunNeedsAcceptance(t *testing.T) {
	one, two, group := nodeList{1}, nodeList{1, 2}, []ident.GroupID{1}
	replicas := newHealthyState().replicas
	for name, test := range map[string]struct {
		replicas        replicaMap
		request         Request
		expectedCounter uint64
	}{
		"preview":             {replicas, Request{Lost: one}, 0},
		"apply without loss":  {replicas, Request{Lost: one, AllowsApply: true}, 1},
		"apply with loss":     {replicas, Request{Lost: two, AllowsApply: true}, 0},
		"accepted loss":       {replicas, Request{Lost: two, AcceptsLoss: true}, 1},
		"unnamed empty group": {nil, Request{Lost: two, AcceptsLoss: true}, 0},
		"name without loss":   {nil, Request{Lost: two, AllowsApply: true, EmptyGroups: group}, 0},
		"named empty group":   {nil, Request{Lost: two, AcceptsLoss: true, EmptyGroups: group}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, groupState{lost: test.request.Lost, replicas: test.replicas})
			result, err := c.runCommand(test.request)
			if err != nil || result.Plan == nil || result.IsApplied != (test.expectedCounter == 1) {
				t.Fatalf("the result is %+v with the error %v", result, err)
			}
			c.requireActive(test.expectedCounter)
		})
	}
}

func TestRunChecksLostNodes(t *testing.T) {
	for expected, lost := range map[string]nodeList{
		"give them up with --lost a":            nil,
		"node b answers and has the generation": {1, 2},
		"node d answers and has an empty":       {1, 4},
	} {
		c := newLostVoterCluster(t)
		c.lifecycles[4] = memdisk.New().OpenLifecycle(rand.Uint64)
		_, err := c.runCommand(Request{Lost: lost, AcceptsLoss: true})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("the error for the lost nodes %v is %v, expected %q", lost, err, expected)
		}
		delete(c.lifecycles, 4)
		c.requireActive(0)
	}
}

func TestRecoveryReliesOnFullNode(t *testing.T) {
	// The group needs no plan for the loss of node d.
	for expected, lost := range map[string]nodeList{"--lost a,b": {1}, "--lost d,b": {4}} {
		state := newHealthyState()
		state.lost = lost
		c := newTestCluster(t, state)
		c.reports[2].IsOutOfSpace = true
		_, err := c.runCommand(Request{Lost: lost, AcceptsLoss: true})
		if err == nil || !strings.HasPrefix(err.Error(), "no disk space is left on b;") || !strings.HasSuffix(err.Error(), expected) {
			t.Fatalf("the error for the lost nodes %v is %v, expected one that names node b and %q", lost, err, expected)
		}
		c.requireActive(0)
		delete(c.lifecycles, 2)
		if _, err := c.runCommand(Request{Lost: append(lost, 2), AcceptsLoss: true}); err != nil {
			t.Fatalf("the command with %s failed: %v", expected, err)
		}
		c.requireActive(1)
	}
}

// No group has a lost member.
func TestRunStartsGenerationOnlyIfNodesWait(t *testing.T) {
	for name, test := range map[string]struct {
		change          func(*testCluster) error
		expectedCounter uint64
	}{
		"no node waits": {func(*testCluster) error { return nil }, 0},
		"frozen node":   {func(c *testCluster) error { return c.lifecycles[2].Freeze() }, 1},
		"awaited evidence": {func(c *testCluster) error {
			c.reports[1].AwaitedNodes = nodeList{4}
			return nil
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			state := newHealthyState()
			state.lost = nodeList{4}
			c := newTestCluster(t, state)
			changeErr := test.change(c)
			if _, err := c.runCommand(Request{Lost: state.lost, AllowsApply: true}); errors.Join(changeErr, err) != nil {
				t.Fatal(changeErr, err)
			}
			c.requireActive(test.expectedCounter)
		})
	}
}

// Node c receives an entry, and node e evidence of a further one, between the preview and the freeze.
func TestRunPlansFromFrozenNodes(t *testing.T) {
	c := newLostVoterCluster(t)
	c.beforeStep = func(_ ident.NodeID, step Step) error {
		if step.Freezes {
			c.reports[3].Groups[0].Replica, c.reports[5].Groups[0].Evidence = newReplica(2, 6), []lossdetection.Evidence{{Mark: newMark(2, 7)}}
		}
		return nil
	}
	if result, err := c.runCommand(Request{Lost: nodeList{1}, AllowsApply: true}); !errors.Is(err, ErrInterrupted) {
		t.Fatalf("the result is %+v with the error %v, expected ErrInterrupted", result, err)
	}
	result, err := c.runCommand(Request{Lost: nodeList{1}, AcceptsLoss: true})
	if err != nil || result.Plan.Groups[0].Kept[0] != 3 {
		t.Fatalf("the plan is %+v with the error %v, expected the source 3", result.Plan, err)
	}
	c.requireActive(1)
}

// The group commits an entry before each report, so the evidence of e is always ahead of the replicas' reports.
func TestRunPreviewsUnderLoad(t *testing.T) {
	c, entryCount := newLostVoterCluster(t), uint64(5)
	c.beforeStep = func(ident.NodeID, Step) error {
		entryCount++
		c.reports[2].Groups[0].Replica, c.reports[3].Groups[0].Replica = newReplica(2, entryCount), newReplica(2, entryCount)
		c.reports[5].Groups[0].Evidence = []lossdetection.Evidence{{Mark: newMark(2, entryCount)}}
		return nil
	}
	if result, err := c.runCommand(Request{Lost: nodeList{1}}); err != nil || result.Plan.MayLoseCommits() {
		t.Fatalf("the plan is %+v with the error %v, expected no loss", result.Plan, err)
	}
}

// countRequests returns the number of requests that the recovery of newLostVoterCluster sends to the remaining nodes.
func countRequests(t *testing.T) (requestCount int) {
	c := newLostVoterCluster(t)
	c.beforeStep = func(ident.NodeID, Step) error {
		requestCount++
		return nil
	}
	if _, err := c.runCommand(Request{Lost: nodeList{1}, AllowsApply: true}); err != nil {
		t.Fatal(err)
	}
	return requestCount
}

func TestRunCompletesInterruptedCommand(t *testing.T) {
	request := Request{Lost: nodeList{1}, AllowsApply: true}
	for remainingCount := range countRequests(t) {
		c := newLostVoterCluster(t)
		c.beforeStep = func(ident.NodeID, Step) error {
			if remainingCount--; remainingCount < 0 {
				return errNoAnswer
			}
			return nil
		}
		if _, err := c.runCommand(request); err == nil {
			t.Fatal("the interrupted command has no error")
		}
		c.beforeStep = nil
		if result, err := c.runCommand(request); !result.IsApplied {
			t.Fatalf("the repeated command has applied no plan: %v", err)
		}
		c.requireActive(1)
	}
}

// Two commands compute different plans from the same frozen directories. The other one has reached only node b.
func TestRunYieldsToOverlappingCommand(t *testing.T) {
	c, request := newLostVoterCluster(t), Request{Lost: nodeList{1}, AllowsApply: true}
	c.beforeStep = func(_ ident.NodeID, step Step) error {
		if step.Plan != nil {
			other := *step.Plan
			other.Generation.Nonce += 2
			c.beforeStep = nil
			return c.runStep(2, Step{Plan: &other}).Err
		}
		return nil
	}
	if _, err := c.runCommand(request); !errors.Is(err, ErrInterrupted) {
		t.Fatalf("the error is %v, expected ErrInterrupted", err)
	}
	if _, err := c.runCommand(request); err != nil {
		t.Fatal(err)
	}
	c.requireActive(1)
}

// The rival applies its plan to the first node before this command's freeze arrives, or just after that node has checked it.
func TestLateFreezeLeavesNodeFrozen(t *testing.T) {
	t.Run("ignored freeze", func(t *testing.T) { testLateFreeze(t, false, 1) })
	t.Run("accepted freeze", func(t *testing.T) { testLateFreeze(t, true, 2) })
}

func testLateFreeze(t *testing.T, isAccepted bool, expectedCounter uint64) {
	c := newLostVoterCluster(t)
	request := Request{Lost: nodeList{1}, AllowsApply: true}
	interruptRival := func(node ident.NodeID, step Step) error {
		if step.Plan != nil && node != 2 {
			return errNoAnswer
		}
		return nil
	}
	c.beforeStep = func(_ ident.NodeID, step Step) error {
		if step.Freezes {
			c.beforeStep = interruptRival
			if _, err := c.runCommand(request); !errors.Is(err, ErrInterrupted) {
				t.Fatalf("setup: the rival has the error %v, expected an interruption", err)
			}
			c.beforeStep = nil
			if isAccepted {
				return errors.Join(c.lifecycles[2].Freeze(), c.lifecycles[2].Reserve(step.Reservation))
			}
		}
		return nil
	}
	if result, err := c.runCommand(request); err != nil || !result.IsApplied {
		t.Fatalf("the result is %+v with the error %v, expected an applied plan", result, err)
	}
	c.requireActive(expectedCounter)
}

// Node c gets another directory between its report and the plan.
func TestRunRefusesReplacedDirectory(t *testing.T) {
	c := newLostVoterCluster(t)
	c.beforeStep = func(node ident.NodeID, step Step) error {
		if node == 2 && step.Plan != nil {
			c.lifecycles[3] = memdisk.New().OpenLifecycle(rand.Uint64)
		}
		return nil
	}
	if _, err := c.runCommand(Request{Lost: nodeList{1}, AllowsApply: true}); !errors.Is(err, generation.ErrRefused) {
		t.Fatalf("the error is %v, expected ErrRefused", err)
	}
}

func TestReportCacheFollowsDirectory(t *testing.T) {
	var cache ReportCache
	report := newHealthyState().buildReports()[0]
	cache.StoreReport(report)
	heard, refrozen, recovered := report.State, report.State, report.State
	heard.Highest.Counter++
	refrozen.Token++
	recovered.Generation.Counter++
	if cached, isFound := cache.FindReport(heard); !isFound || cached.State.Highest != heard.Highest {
		t.Errorf("the cached report is %+v, expected one with the state %+v", cached, heard)
	}
	for _, state := range []generation.State{refrozen, recovered} {
		if _, isFound := cache.FindReport(state); isFound {
			t.Errorf("the cache has a report for the state %+v", state)
		}
	}
}

// The first command has reached only node c with its plan.
func TestApplyCompletesLossyPlan(t *testing.T) {
	state := newHealthyState()
	state.lost = nodeList{1, 2}
	c := newTestCluster(t, state)
	c.beforeStep = func(node ident.NodeID, step Step) error {
		if step.Plan != nil && node != 3 {
			return errNoAnswer
		}
		return nil
	}
	if _, err := c.runCommand(Request{Lost: state.lost, AcceptsLoss: true}); !errors.Is(err, ErrInterrupted) {
		t.Fatalf("setup: the error is %v, expected an interruption", err)
	}
	c.beforeStep = nil
	result, err := c.runCommand(Request{Lost: state.lost, AllowsApply: true})
	if phase := c.lifecycles[5].GetState().Phase; err != nil || result.IsApplied || phase != generation.PhaseFrozen {
		t.Fatalf("the result is %+v with the error %v, and node e has phase %q; expected a refusal", result, err, phase)
	}
}

// runWithout runs a command while the nodes of lost do not answer. Unless receiver is 0, only that node gets the plan.
func (c *testCluster) runWithout(lost nodeList, receiver ident.NodeID) {
	c.t.Helper()
	c.beforeStep = func(node ident.NodeID, step Step) error {
		if slices.Contains(lost, node) || step.Plan != nil && receiver != 0 && node != receiver {
			return errNoAnswer
		}
		return nil
	}
	result, err := c.runCommand(Request{Lost: lost, AcceptsLoss: true, EmptyGroups: []ident.GroupID{1}})
	if receiver == 0 && !result.IsApplied || receiver != 0 && !errors.Is(err, ErrInterrupted) {
		c.t.Fatalf("setup: the command without %v has the result %+v and the error %v", lost, result, err)
	}
}

// requireOutdated fails if the generation of node failed supersedes that of node d, which must serve.
func (c *testCluster) requireOutdated(failed ident.NodeID) {
	c.t.Helper()
	stored, serving := c.lifecycles[failed].GetState().Generation, c.lifecycles[4].GetState()
	if serving.Phase != generation.PhaseActive || stored.Counter == 0 {
		c.t.Fatalf("setup: the failed node has generation %s, and node d has the state %+v", stored, serving)
	}
	if stored.Supersedes(serving.Generation) {
		c.t.Fatalf("generation %s of the failed node stops generation %s", stored, serving.Generation)
	}
}

func TestRepeatReusesCounter(t *testing.T) {
	c := newLostVoterCluster(t)
	c.runWithout(nodeList{1}, 2)
	c.runWithout(nodeList{1, 2}, 0)
	c.requireOutdated(2)
}

// The repeat has the same nodes, but b has an empty directory instead of the one with the plan.
func TestEmptiedNodeReusesCounter(t *testing.T) {
	c := newLostVoterCluster(t)
	c.runWithout(nodeList{1}, 2)
	failed := c.lifecycles[2]
	c.lifecycles[2], c.reports[2].Groups[0].Replica = memdisk.New().OpenLifecycle(rand.Uint64), nil
	c.runWithout(nodeList{1}, 0)
	c.lifecycles[2] = failed
	c.requireOutdated(2)
}

// Node a has stored the first plan, and node b the second. The last command finds the first.
func TestCompletedPlanServesBelowReservation(t *testing.T) {
	c := newTestCluster(t, newHealthyState())
	c.runWithout(nodeList{2}, 1)
	c.runWithout(nodeList{1}, 2)
	c.beforeStep = func(node ident.NodeID, step Step) error {
		if node == 2 || step.Freezes {
			return errNoAnswer
		}
		return nil
	}
	_, err := c.runCommand(Request{Lost: nodeList{2}, AcceptsLoss: true, EmptyGroups: []ident.GroupID{1}})
	if state := c.lifecycles[4].GetState(); state.Phase != generation.PhaseFrozen || state.Generation.Counter != 1 {
		t.Fatalf("node d has the state %+v after the error %v, expected to be frozen in generation 1", state, err)
	}
	c.runWithout(nodeList{2}, 0)
	c.requireOutdated(2)
}

// Between this command's preview and its freeze, one without b reserves the same counter at d.
func TestOverlappingCommandTakesCounter(t *testing.T) {
	c := newLostVoterCluster(t)
	c.beforeStep = func(_ ident.NodeID, step Step) error {
		if step.Freezes {
			c.beforeStep = nil
			c.runStep(4, Step{Freezes: true, Reservation: generation.Reservation{Counter: 1, Participants: 1}})
		}
		return nil
	}
	result, err := c.runCommand(Request{Lost: nodeList{1}, AllowsApply: true})
	if err != nil {
		t.Fatal(err)
	}
	if c.requireActive(2); c.reservedCounters[5] != result.Plan.Generation.Counter {
		t.Fatalf("node e has reserved counter %d for generation %s", c.reservedCounters[5], result.Plan.Generation)
	}
}

func TestRunEndsBesidePersistentRival(t *testing.T) {
	c := newLostVoterCluster(t)
	c.beforeStep = func(node ident.NodeID, step Step) error {
		if step.Freezes && node == 5 {
			rival := generation.Reservation{Counter: step.Reservation.Counter + 1}
			return errors.Join(c.lifecycles[5].Freeze(), c.lifecycles[5].Reserve(rival))
		}
		return nil
	}
	if _, err := c.runCommand(Request{Lost: nodeList{1}, AllowsApply: true}); !errors.Is(err, ErrInterrupted) {
		t.Fatalf("the error is %v, expected ErrInterrupted", err)
	}
}

// Only node b stores the plan of a repeated command. It must not permit the discard of the serving nodes.
func TestUnfinishedPlanPermitsDiscard(t *testing.T) {
	for name, test := range map[string]struct {
		firstLost, secondLost, lastLost nodeList
	}{
		"fewer lost nodes":       {nodeList{1, 4}, nodeList{1, 4}, nodeList{2}},
		"disjoint nodes":         {nodeList{1, 4}, nodeList{1, 4}, nodeList{2, 3, 5}},
		"disjoint, two counters": {nodeList{1, 4}, nodeList{1, 4, 5}, nodeList{2, 3, 5}},
		"completed earlier plan": {nodeList{2}, nodeList{1}, nodeList{2}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, newHealthyState())
			// Node a stores the first plan unless it is lost.
			c.runWithout(test.firstLost, 1)
			c.runWithout(test.secondLost, 2)
			c.runWithout(test.lastLost, 0)
			serving, unfinished := c.lifecycles[4], c.lifecycles[2].GetState().Generation
			if state := serving.GetState(); state.Phase != generation.PhaseActive || unfinished.Counter == 0 || serving.Observe(unfinished) != nil {
				t.Fatalf("setup: node d has the state %+v", state)
			}
			c.beforeStep = nil
			if state := serving.GetState(); CheckDiscard(buildLayout(t), 4, state, c.broadcastStep) == nil {
				t.Fatalf("the unfinished generation %s permits the discard of generation %s", unfinished, state.Generation)
			}
		})
	}
}

// The command completes a plan that may lose commits, and then needs one that loses no further commit.
func TestLaterPlanHidesCompletedLoss(t *testing.T) {
	state := newHealthyState()
	state.lost = nodeList{1, 2}
	c := newTestCluster(t, state)
	c.beforeStep = func(node ident.NodeID, step Step) error {
		if step.Plan != nil && node != 3 {
			return errNoAnswer
		}
		return nil
	}
	if _, err := c.runCommand(Request{Lost: state.lost, AcceptsLoss: true}); !errors.Is(err, ErrInterrupted) {
		t.Fatalf("setup: the error is %v, expected an interruption", err)
	}
	c.beforeStep = nil
	applied, _ := ReadPlan(c.lifecycles[3].GetState())
	c.reports[3].Groups[0].Replica = newReplica(2, 5, withGeneration(applied.Groups[0].Descriptor.Generation))
	delete(c.lifecycles, 5)
	result, err := c.runCommand(Request{Lost: nodeList{1, 2, 5}, AcceptsLoss: true})
	if err != nil || result.Plan.MayLoseCommits() {
		t.Fatalf("setup: the second plan is %+v with the error %v, expected no further loss", result.Plan, err)
	}
	if !result.HasCompletedLoss {
		t.Fatal("the result reports no loss")
	}
}
