package clock

import (
	"math"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const tickInterval = 10 * time.Millisecond

type testNode struct {
	*Clock
	monotonic, wall    time.Duration
	rate               float64
	isPaused, isCutOff bool
	refusedCount       int
}

func (n *testNode) GetMonotonic() time.Duration { return n.monotonic }

func (n *testNode) GetWall() time.Duration { return n.wall }

// testCluster exchanges samples between all nodes in each tick.
type testCluster struct {
	*testing.T
	nodes   []*testNode
	elapsed time.Duration
	// getDelay, unless nil, returns the delay of a sample that is sent now.
	getDelay func(sender, receiver int) time.Duration
	inFlight []delayedSample
}

type delayedSample struct {
	Sample
	sender, receiver int
	arrival          time.Duration
}

func newCluster(t *testing.T, nodeCount int, usesWallClock bool) *testCluster {
	c := &testCluster{T: t}
	for index := range nodeCount {
		node := &testNode{monotonic: time.Duration(index) * time.Hour, rate: 1}
		node.Clock = New(node, usesWallClock)
		node.Confirm()
		c.nodes = append(c.nodes, node)
	}
	c.runFor(3 * time.Second)
	return c
}

// runFor requires that the clock of each running node advances in every tick.
func (c *testCluster) runFor(duration time.Duration) {
	c.Helper()
	for range duration / tickInterval {
		c.elapsed += tickInterval
		for index, node := range c.nodes {
			step := time.Duration(float64(tickInterval) * node.rate)
			if node.monotonic, node.wall = node.monotonic+step, node.wall+step; node.isPaused {
				continue
			}
			previous := node.GetNow()
			if node.Update(); node.GetNow() <= previous {
				c.Fatalf("the clock of node %d went from %d to %d at %s", index, previous, node.GetNow(), c.elapsed)
			}
			if c.elapsed%(100*time.Millisecond) == 0 {
				node.Evaluate()
			}
		}
		c.exchangeSamples()
	}
}

func (c *testCluster) exchangeSamples() {
	for from, sender := range c.nodes {
		for to, receiver := range c.nodes {
			if sender == receiver || sender.isPaused || sender.isCutOff || receiver.isPaused || receiver.isCutOff {
				continue
			}
			sample := delayedSample{Sample: sender.GetSample(ident.NodeID(to + 1)), sender: from, receiver: to}
			if c.getDelay == nil {
				c.deliverSample(sample)
				continue
			}
			sample.arrival = c.elapsed + c.getDelay(from, to)
			c.inFlight = append(c.inFlight, sample)
		}
	}
	remaining := c.inFlight[:0]
	for _, sample := range c.inFlight {
		if sample.arrival <= c.elapsed {
			c.deliverSample(sample)
		} else {
			remaining = append(remaining, sample)
		}
	}
	c.inFlight = remaining
}

func (c *testCluster) deliverSample(sample delayedSample) {
	receiver := c.nodes[sample.receiver]
	isAccepted := receiver.Observe(ident.NodeID(sample.sender+1), sample.Sample)
	if !isAccepted {
		c.nodes[sample.sender].refusedCount++
	} else if receiver.GetNow() < sample.Now {
		c.Fatalf("a frame with reading %d was accepted at %d", sample.Now, receiver.GetNow())
	}
}

// requireNoDoubt runs the cluster and requires that no node doubts its clock or is refused.
func (c *testCluster) requireNoDoubt(duration time.Duration) {
	c.Helper()
	for range duration / (100 * time.Millisecond) {
		c.requireRealRate(c.nodes[0], 100*time.Millisecond, 0)
		for index, node := range c.nodes {
			if health := node.GetHealth(); node.refusedCount > 0 || health.IsRateDoubt || health.IsAhead {
				c.Fatalf("node %d has %d refused frames and health %+v", index, node.refusedCount, health)
			}
		}
	}
}

// requireRealRate runs the cluster and requires that the clock of node follows real time.
func (c *testCluster) requireRealRate(node *testNode, duration, tolerance time.Duration) {
	c.Helper()
	start := node.GetNow()
	if c.runFor(duration); (node.GetNow().Sub(start) - duration).Abs() > tolerance {
		c.Fatalf("the clock advanced by %s in %s", node.GetNow().Sub(start), duration)
	}
}

func (c *testCluster) requireLevel(node *testNode, tolerance time.Duration) {
	c.Helper()
	if lead := node.GetNow().Sub(c.nodes[0].GetNow()); lead.Abs() > tolerance {
		c.Fatalf("the node leads by %s, expected at most %s", lead, tolerance)
	}
}

// isolateFastNode lets the last node gain lead in a partition, which then heals.
func (c *testCluster) isolateFastNode(lead time.Duration) *testNode {
	node := c.nodes[len(c.nodes)-1]
	node.isCutOff, node.rate = true, 2
	c.runFor(lead)
	node.isCutOff, node.rate = false, 1
	return node
}

func TestUpdateCapsJumpsAndIgnoresWallClock(t *testing.T) {
	node := newCluster(t, 1, false).nodes[0]
	for _, test := range []struct{ jump, expected time.Duration }{{time.Hour, maxStep}, {-2 * time.Hour, 0}, {time.Millisecond, time.Millisecond}} {
		start := node.GetNow()
		node.monotonic, node.wall = node.monotonic+test.jump, node.wall+time.Hour
		if step := node.Update(); step != test.expected || node.GetNow().Sub(start) != test.expected {
			t.Errorf("a jump of %s gave the step %s and an advance of %s, expected %s", test.jump, step, node.GetNow().Sub(start), test.expected)
		}
	}
}

func TestTickAndMergeNeverLowerClock(t *testing.T) {
	node := newCluster(t, 1, false).nodes[0]
	start := node.GetNow()
	node.Merge(1)
	node.MergeDurable(3)
	node.MergeDurable(2)
	if tick := node.Tick(); tick != start+1 || node.GetNow() != tick || node.GetFloor() != 3 {
		t.Errorf("the tick after %d is %d, with floor %d", start, tick, node.GetFloor())
	}
}

func TestWallClockPolicyFollowsStepsAndReportsSkew(t *testing.T) {
	c := newCluster(t, 3, true)
	c.nodes[2].wall += time.Minute
	c.runFor(time.Second)
	c.requireLevel(c.nodes[2], 0)
	if health := c.nodes[2].GetHealth(); c.nodes[0].GetNow() < Timestamp(c.nodes[2].wall) || health.Skew != time.Minute || health.IsAhead {
		t.Errorf("the clock is %d at the highest wall time %d, with health %+v", c.nodes[0].GetNow(), c.nodes[2].wall, health)
	}
}

func TestNodeWithWrongRateReportsDoubtAndFollowsPeers(t *testing.T) {
	for _, rate := range []float64{2, 0.5} {
		for _, nodeCount := range []int{3, 5} {
			c := newCluster(t, nodeCount, false)
			faulty := c.nodes[nodeCount-1]
			faulty.rate = rate
			c.requireRealRate(c.nodes[0], 3*time.Second, 2*time.Second)
			c.requireRealRate(c.nodes[0], 20*time.Second, 100*time.Millisecond)
			c.requireLevel(faulty, tickInterval)
			if health := faulty.GetHealth(); !health.IsRateDoubt || math.Abs(health.Rate-rate) > 0.01 || c.nodes[0].GetHealth().IsRateDoubt {
				t.Errorf("at rate %g the faulty node has health %+v and a correct one %+v", rate, health, c.nodes[0].GetHealth())
			}
			faulty.rate = 1
			if c.runFor(3 * time.Second); faulty.GetHealth().IsRateDoubt {
				t.Errorf("the doubt outlasts the rate %g", rate)
			}
		}
	}
}

func TestClockDoubtDoesNotStopClock(t *testing.T) {
	c := newCluster(t, 3, false)
	c.nodes[0].rate, c.nodes[1].rate, c.nodes[2].rate = 0.5, 1, 2
	c.runFor(3 * time.Second)
	c.nodes[2].isCutOff = true
	c.requireRealRate(c.nodes[2], 10*time.Second, 100*time.Millisecond)
}

func TestNodeFarAheadIsRefusedAndRunsSlowUntilLevel(t *testing.T) {
	c := newCluster(t, 3, false)
	node := c.isolateFastNode(5 * time.Second)
	c.requireRealRate(c.nodes[0], 2*time.Second, 0)
	if node.refusedCount == 0 || !node.GetHealth().IsAhead {
		t.Fatalf("%d frames were refused, and the node's health is %+v", node.refusedCount, node.GetHealth())
	}
	c.requireRealRate(c.nodes[0], 6*time.Second, farThreshold)
	if c.requireLevel(node, tickInterval); node.GetHealth().IsAhead {
		t.Error("the node counts as ahead after it became level")
	}
}

func TestNodeFarAheadRewindsUnlessItsReadingIsDurable(t *testing.T) {
	c := newCluster(t, 5, false)
	node := c.isolateFastNode(time.Minute)
	if c.runFor(time.Second); !node.CanRewind() || c.nodes[0].CanRewind() {
		t.Fatalf("CanRewind is %t at the node ahead and %t at a level one", node.CanRewind(), c.nodes[0].CanRewind())
	}
	node.Rewind()
	c.requireRealRate(c.nodes[0], 2*maxRefusalPeriod, 100*time.Millisecond)
	c.requireLevel(node, tickInterval)

	node = c.isolateFastNode(time.Minute)
	node.MergeDurable(node.GetNow())
	if c.requireRealRate(c.nodes[0], maxRefusalPeriod-time.Second, 0); node.CanRewind() {
		t.Fatal("the node may rewind below a durable reading")
	}
	c.runFor(2 * time.Second)
	c.requireLevel(node, tickInterval)
}

// Two nodes are far ahead, and the first frame after each rewind is from the other.
func TestRewindForgetsPeers(t *testing.T) {
	c := newCluster(t, 5, false)
	for _, node := range c.nodes[:2] {
		node.Merge(node.GetNow().Add(time.Minute))
	}
	c.runFor(time.Second)
	for index, node := range c.nodes[:2] {
		if !node.CanRewind() {
			t.Fatalf("setup: node %d cannot rewind", index)
		}
		node.Rewind()
		c.runFor(2 * tickInterval)
		if lead := node.GetNow().Sub(c.nodes[2].GetNow()); lead > farThreshold {
			t.Fatalf("node %d is %s ahead after its rewind, expected it to be level", index, lead)
		}
	}
}

func TestResumedMajorityRefusesPeer(t *testing.T) {
	c := newCluster(t, 3, false)
	// The resumed nodes hear each other first.
	c.getDelay = func(sender, _ int) time.Duration { return time.Duration(sender/2) * 3 * tickInterval }
	c.nodes[0].isPaused, c.nodes[1].isPaused = true, true
	c.runFor(time.Minute)
	c.nodes[0].isPaused, c.nodes[1].isPaused = false, false
	c.runFor(time.Second)
	for index, node := range c.nodes {
		if lag := c.nodes[2].GetNow().Sub(node.GetNow()); node.refusedCount > 0 || lag > farThreshold {
			t.Errorf("node %d has %d refused frames and lags by %s", index, node.refusedCount, lag)
		}
	}
}

func TestPausedNodesCatchUpWithoutRefusalOrDoubt(t *testing.T) {
	c := newCluster(t, 3, false)
	paused := c.nodes[2]
	paused.isPaused = true
	c.runFor(time.Minute)
	paused.isPaused = false
	c.requireRealRate(c.nodes[0], tickInterval, 0)
	c.requireLevel(paused, 0)
	c.requireNoDoubt(3 * time.Second)
}

func TestDelayTakenForLead(t *testing.T) {
	c := newCluster(t, 5, false)
	c.getDelay = func(_, receiver int) time.Duration { return time.Duration(4-receiver) * time.Second }
	c.requireNoDoubt(10 * time.Second)
	if skew := c.nodes[0].GetHealth().Skew; skew != 0 {
		t.Errorf("a correct wall clock has the skew %s", skew)
	}
}

// The queues to node 0 grow for 5 s and then drain.
func TestDelayTakenForRate(t *testing.T) {
	c := newCluster(t, 5, false)
	peak := c.elapsed + 5*time.Second
	c.getDelay = func(_, receiver int) time.Duration {
		if receiver != 0 {
			return 0
		}
		return max(5*time.Second-(c.elapsed-peak).Abs(), 0) / 2
	}
	c.requireNoDoubt(15 * time.Second)
}

// Node 4 restarts behind a delay, so its clock trails. The link from node 0 recovers first.
func TestDelayedPeersTakenForLevel(t *testing.T) {
	c := newCluster(t, 5, false)
	recovery := c.elapsed + 10*time.Second
	c.getDelay = func(sender, receiver int) time.Duration {
		if receiver != 4 || sender == 0 && c.elapsed > recovery {
			return 0
		}
		return 2 * time.Second
	}
	c.nodes[4].Clock = New(c.nodes[4], false)
	c.runFor(3 * time.Second)
	c.nodes[4].Confirm()
	c.requireNoDoubt(10 * time.Second)
	c.requireLevel(c.nodes[4], 0)
}

func TestClockErrorsAreDetectedBehindDelay(t *testing.T) {
	c := newCluster(t, 5, false)
	c.getDelay = func(int, int) time.Duration { return 50 * time.Millisecond }
	c.nodes[1].wall -= time.Hour
	c.nodes[2].rate = 1.3
	ahead := c.isolateFastNode(10 * time.Second)
	c.runFor(time.Second)
	if skew := c.nodes[1].GetHealth().Skew; (skew + time.Hour).Abs() > 200*time.Millisecond {
		t.Errorf("a wall clock that is an hour late has the skew %s", skew)
	}
	if !c.nodes[2].GetHealth().IsRateDoubt || !ahead.CanRewind() {
		t.Errorf("the fast node has health %+v, and the node far ahead %+v", c.nodes[2].GetHealth(), ahead.GetHealth())
	}
}

func TestRestartedNodeCatchesUpAtOnce(t *testing.T) {
	c := newCluster(t, 3, false)
	c.nodes[2].Clock = New(c.nodes[2], false)
	c.requireRealRate(c.nodes[0], tickInterval, 0)
	c.requireLevel(c.nodes[2], 0)
}

func TestDurationWithCappedStepIsDiscarded(t *testing.T) {
	node := newCluster(t, 1, false).nodes[0]
	for _, step := range []time.Duration{time.Hour, time.Millisecond} {
		node.monotonic += step
		node.Update()
	}
	for duration, expected := range map[time.Duration]time.Duration{time.Millisecond: time.Millisecond, time.Millisecond + maxStep: 0} {
		if actual := node.DiscardIfJumped(duration); actual != expected {
			t.Errorf("DiscardIfJumped(%s) = %s 1 ms after a capped step, expected %s", duration, actual, expected)
		}
	}
}
