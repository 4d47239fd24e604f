package hazards

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
	"github.com/galloway-freight/fencetx/txerror"
)

// Rule N10: the change feed. A consumer reads through Z.

func encodeEvent(key string, valueBytes int) []byte {
	var w wire.Writer
	changefeed.PutEvent(&w, "topic", key, make([]byte, valueBytes))
	return w.Data
}

func (a *actor) emitEvent(key string) *actor {
	a.s.t.Helper()
	err := a.activity.EmitEvent(context.Background(), encodeEvent(key, 0))
	a.s.requireSetup(err == nil, "event %s was refused: %v", key, err)
	return a
}

// submitEvent starts a transaction at node that only emits an event.
func (s *scenario) submitEvent(node ident.NodeID, key string, valueBytes int) *harness.Call {
	return s.submitBody(node, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
		return a.EmitEvent(a.GetContext(), encodeEvent(key, valueBytes))
	})
}

func (s *scenario) commitEvent(node ident.NodeID, key string, valueBytes int) {
	s.t.Helper()
	err := s.waitForResponse(s.submitEvent(node, key, valueBytes)).Err
	s.requireSetup(err == nil, "event %s has not committed: %v", key, err)
}

// commitSegments commits count events at A, each of which fills a segment, and returns their keys.
func (s *scenario) commitSegments(count int) (keys []string) {
	s.t.Helper()
	for index := range count {
		keys = append(keys, strconv.Itoa(index))
		s.commitEvent(nodeA, keys[index], 128<<10)
	}
	return keys
}

type consumer struct {
	s     *scenario
	query changefeed.Query
	keys  []string
}

func (c *consumer) submitQuery() *harness.Call {
	return c.s.submitRequest(nodeZ, protocol.Request{Kind: protocol.RequestReadFeed, Arguments: c.query.Encode()})
}

func (c *consumer) receivePage(call *harness.Call) (hasMore bool, err *txerror.Error) {
	c.s.t.Helper()
	response := c.s.waitForResponse(call)
	if response.Err != nil {
		return true, response.Err
	}
	page := changefeed.ReadPage(&wire.Reader{Data: response.Result})
	for _, change := range page.IterateChanges() {
		for event := range change.IterateEvents() {
			c.keys = append(c.keys, string(event.Key))
		}
	}
	c.query.Cursor = page.FormatCursor(&c.query.Filter, page.Next)
	return page.HasMore, nil
}

// readToEnd returns the first error that is not an outage.
func (c *consumer) readToEnd() *txerror.Error {
	c.s.t.Helper()
	for end := c.s.cluster.GetTime() + progressTimeout; c.s.cluster.GetTime() < end; c.s.runFor(retryInterval) {
		hasMore, err := c.receivePage(c.submitQuery())
		if !hasMore || err != nil && err.Code != txerror.Unavailable {
			return err
		}
	}
	return txerror.New(txerror.Unavailable, "the consumer has not reached the end after %s", progressTimeout)
}

func (c *consumer) requireKeys(expected ...string) {
	c.s.t.Helper()
	err := c.readToEnd()
	if err != nil || !slices.Equal(c.keys, expected) {
		c.s.t.Fatalf("the consumer has the events %q and the error %v, expected %q", c.keys, err, expected)
	}
}

func (c *consumer) requireError(reason string) {
	c.s.t.Helper()
	err := c.readToEnd()
	if err == nil || err.Reason != reason {
		c.s.t.Fatalf("the consumer has the events %q and the error %v, expected the reason %s", c.keys, err, reason)
	}
}

func withCheckpoints(config *harness.Config) {
	config.Settings.CheckpointInterval = 200 * time.Millisecond
}

// withAddedCoordinator makes B a coordinator that was added after the cluster's creation.
func withAddedCoordinator(config *harness.Config) {
	config.Topology.GetGroup(coordinatorB).IsAdded = true
}

func TestEventOfCanceledChild(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA).emitEvent("root")
	child := root.callShard(shardX).emitEvent("child")
	child.returnFromBody(nil)
	child.child.Cancel()
	root.commitTransaction()
	(&consumer{s: s}).requireKeys("root")
}

func TestEventOfDiscardedWork(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA).emitEvent("rejected")
	err := root.activity.SetFinalAnswer(activity.FinalAnswer{DiscardsWrites: true})
	s.requireSetup(err == nil, "the final answer was refused: %v", err)
	root.commitTransaction()
	(&consumer{s: s}).requireKeys()
}

// A's first entry answers the fetch. It commits after B's commit, while A's decision in the second is still in flight.
func TestFeedResolvedFromClock(t *testing.T) {
	s := newScenario(t)
	c := &consumer{s: s}
	s.cutLink(nodeQ, nodeA)
	var query *harness.Call
	deliverAcknowledgement := s.interceptFrames(nodeP, nodeA, func() {
		s.holdLinks(nodeB, nodeZ)
		query = c.submitQuery()
	})
	link := s.cluster.GetLink(nodeP, nodeA)
	link.Hold()
	pending := s.submitEvent(nodeA, "a", 0)
	s.runFor(deliveryDelay)
	s.commitEvent(nodeB, "b", 0)
	s.cluster.GetLink(nodeZ, nodeB).Release()
	s.runFor(deliveryDelay)
	deliverDecision := link.TakeHeld()
	deliverAcknowledgement()
	link.Hold()
	s.runFor(deliveryDelay)
	s.requireSetup(!pending.IsDone(), "A's decision has committed")
	link.TakeHeld()
	deliverDecision()
	_, _ = c.receivePage(query)
	s.requireSetup(s.waitForResponse(pending).Err == nil, "A's decision was lost")
	c.requireKeys("a", "b")
}

func TestFeedPassesSlowCoordinator(t *testing.T) {
	s := newScenario(t)
	s.commitEvent(nodeA, "a", 0)
	s.runFor(deliveryDelay)
	s.commitEvent(nodeB, "b", 0)
	s.cluster.Schedule(2*deliveryDelay, s.holdLinks(nodeZ, nodeA))
	(&consumer{s: s}).requireKeys("a", "b")
}

func TestTruncatedBatchClosesTimestamp(t *testing.T) {
	s := newScenario(t)
	(&consumer{s: s, query: changefeed.Query{Limit: 1}}).requireKeys(s.commitSegments(3)...)
}

func TestDeposedCoordinatorEndsFeed(t *testing.T) {
	s := newScenario(t)
	c := &consumer{s: s}
	c.requireKeys()
	releaseReader, releaseLeader := s.stopClock(nodeZ, nodeA), s.stopClock(nodeA, nodeZ)
	s.runFor(750 * time.Millisecond)
	s.commitEvent(nodeP, "a", 0)
	s.setClockRate(nodeA, 1)
	s.setClockRate(nodeZ, 1)
	s.cluster.Schedule(deliveryDelay, releaseReader)
	s.cluster.Schedule(2*deliveryDelay, releaseLeader)
	c.requireKeys("a")

	t.Run("leader without acknowledgements", func(t *testing.T) {
		s := newScenario(t)
		c := &consumer{s: s}
		c.requireKeys()
		s.runFor(deliveryDelay)
		releaseAt := s.cluster.GetTime() + 2*deliveryDelay
		s.cluster.Schedule(2*deliveryDelay, s.holdLinks(nodeA, nodeP, nodeQ))
		c.requireKeys()
		if s.cluster.GetTime() < releaseAt {
			t.Fatal("A answered a fetch while no follower could confirm its term")
		}
	})
}

func TestReaderOmitsAddedCoordinator(t *testing.T) {
	s := newScenario(t, withAddedCoordinator)
	s.runFor(time.Second)
	s.commitEvent(nodeB, "b", 0)
	(&consumer{s: s}).requireKeys("b")
}

// restartEmpty starts another life of the cluster.
func (s *scenario) restartEmpty() {
	for _, node := range s.cluster.GetNodes() {
		node.Crash(false)
		node.ReplaceDisk(memdisk.New())
	}
	for _, node := range s.cluster.GetNodes() {
		node.Start()
	}
	s.startBootstrap()
}

// startBootstrap runs the bootstrap command, which waits until every node runs.
func (s *scenario) startBootstrap() {
	s.cluster.StartBootstrap(s.cluster.GetNode(nodeA).GetEngine().GetTopology())
}

func TestUnannouncedCoordinatorCommitsEvent(t *testing.T) {
	s := newScenario(t, withAddedCoordinator)
	s.restartEmpty()
	s.requireSetup(s.runUntil(progressTimeout, func() bool { return s.getStatus(nodeB).Instance.IsValid() }), "B has not joined")
	for _, node := range s.cluster.GetNodes() {
		s.restartNode(node.GetID())
	}
	// After that restart a first leader needs the evidence of every node. That of X reaches B last, after the start of the partition.
	releaseEvidence := s.holdLinks(nodeB, nodeX)
	s.requireSetup(s.runUntil(progressTimeout, func() bool {
		return s.getStatus(nodeA).Progress[coordinatorA].LastServedTerm != 0 &&
			slices.Equal(s.getStatus(nodeB).Progress[coordinatorB].AwaitedWitnesses, []ident.NodeID{nodeX})
	}), "A does not serve, or B waits for other nodes than X")
	s.partitionNode(nodeB, nodeA)
	releaseEvidence()
	s.waitUntilSettled()
	var expected []string
	if s.waitForResponse(s.submitEvent(nodeB, "early", 0)).Err == nil {
		expected = []string{"early"}
	}
	s.runFor(deliveryDelay)
	c := &consumer{s: s}
	c.requireKeys(expected...)
	s.restoreLinks()
	s.runFor(deadline)
	s.commitEvent(nodeB, "late", 0)
	c.requireKeys(append(expected, "late")...)
}

func TestCheckpointOmitsFeed(t *testing.T) {
	s := newScenario(t, withCheckpoints)
	keys := s.commitSegments(30)
	s.commitEvent(nodeA, "open", 0)
	s.runFor(time.Second)
	s.crashNode(nodeA)
	s.cluster.GetNode(nodeA).ReplaceDisk(memdisk.New())
	(&consumer{s: s}).requireKeys(append(keys, "open")...)
	s.restartNode(nodeA)
	s.waitUntilSettled()
	(&consumer{s: s}).requireKeys(append(keys, "open")...)
	// A may have copied the log. Now every replica starts from its checkpoint.
	s.runFor(time.Second)
	for _, node := range []ident.NodeID{nodeA, nodeP, nodeQ} {
		s.restartNode(node)
		s.waitUntilSettled()
	}
	(&consumer{s: s}).requireKeys(append(keys, "open")...)
}

func TestExpiredCursorSkipsChanges(t *testing.T) {
	const retentionBytes = 1 << 20
	s := newScenario(t, withCheckpoints, func(config *harness.Config) {
		config.Settings.FeedRetentionBytes, config.Settings.FeedRetention = retentionBytes, 8*time.Second
	})
	slow, current := &consumer{s: s}, &consumer{s: s}
	slow.requireKeys()
	keys := s.commitSegments(20)
	s.runFor(time.Second)
	slow.requireError(changefeed.ReasonCursorExpired)
	current.requireKeys(keys[12:]...)
	if byteCount := s.getStatus(nodeP).FeedBytes; byteCount > retentionBytes*5/4 {
		t.Fatalf("a follower retains %d bytes with the limit %d", byteCount, retentionBytes)
	}
	s.runFor(10 * time.Second)
	current.requireKeys(keys[12:]...)
	if byteCount := s.getStatus(nodeP).FeedBytes; byteCount != 0 {
		t.Fatalf("a follower retains %d bytes after the retention period", byteCount)
	}
}

func TestCursorOfEarlierInstance(t *testing.T) {
	s := newScenario(t)
	c := &consumer{s: s}
	c.requireKeys()
	s.restartEmpty()
	s.waitUntilSettled()
	c.requireError(changefeed.ReasonCursorInvalid)
}

// The consumer behind has read only what the recovered A has, and the consumer ahead has read more.
func TestCursorPassesRecoveredCommits(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withCheckpoints)
	behind, ahead := &consumer{s: s}, &consumer{s: s}
	s.commitEvent(nodeA, "kept", 0)
	behind.requireKeys("kept")
	s.runFor(stepTimeout)
	s.crashNode(nodeQ)
	s.runFor(stepTimeout)
	s.commitEvent(nodeA, "lost", 0)
	ahead.requireKeys("kept", "lost")
	s.crashNode(nodeA)
	s.crashNode(nodeP)
	s.cluster.GetNode(nodeQ).Start()
	s.runFor(stepTimeout)
	s.recoverAt(nodeQ)
	s.runFor(progressTimeout)
	s.commitEvent(nodeB, "new", 0)
	// The start of the generation must outlast the log entry and the leader.
	s.restartShardsAfterCommit()
	ahead.requireError(changefeed.ReasonCursorInvalid)
	behind.requireKeys("kept", "new")
	s.commitEvent(nodeB, "later", 0)
	behind.requireKeys("kept", "new", "later")
}

// Only the added coordinator B loses a commit.
func TestCursorPassesCommitsOfAddedCoordinator(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withAddedCoordinator, withReplicas(coordinatorB, nodeB, nodeY, nodeQ))
	c := &consumer{s: s}
	s.runFor(stepTimeout)
	s.crashNode(nodeQ)
	s.runFor(stepTimeout)
	s.commitEvent(nodeB, "lost", 0)
	c.requireKeys("lost")
	s.crashNode(nodeB)
	s.crashNode(nodeY)
	s.cluster.GetNode(nodeQ).Start()
	s.runFor(stepTimeout)
	s.recoverAt(nodeQ)
	s.runFor(progressTimeout)
	c.requireError(changefeed.ReasonCursorInvalid)
}

// recoverFromOldDisks commits the event kept. After lag node A fails, and all other disks return to that state.
// It returns the clock of A at its failure.
func (s *scenario) recoverFromOldDisks(lag time.Duration) clock.Timestamp {
	s.t.Helper()
	s.commitEvent(nodeA, "kept", 0)
	s.runFor(stepTimeout)
	var rollBacks []func()
	for _, node := range s.cluster.GetNodes() {
		rollBacks = append(rollBacks, s.cloneDisks(node.GetID()))
	}
	s.runFor(lag)
	s.commitEvent(nodeA, "lost", 0)
	lostAt := s.getNow(nodeA)
	for _, node := range s.cluster.GetNodes() {
		s.crashNode(node.GetID())
	}
	for _, rollBack := range rollBacks {
		rollBack()
	}
	s.crashNode(nodeA)
	s.runFor(stepTimeout)
	s.recoverAt(nodeQ)
	s.runFor(progressTimeout)
	return lostAt
}

// The consumer starts only once a clock that had continued from the old disks would have passed its timestamp.
func TestSavedTimestampSkipsNewCommits(t *testing.T) {
	const lag = 3 * progressTimeout
	s := newScenario(t, withFixedPlacement)
	c := &consumer{s: s, query: changefeed.Query{After: s.recoverFromOldDisks(lag)}}
	s.commitEvent(nodeB, "new", 0)
	s.runFor(lag)
	c.requireKeys("new")
}

// The two scenarios have one seed, so they recover from equal copies of the disks. By the wall clocks, the second follows the first.
func TestSecondRecoveryRepeatsTimestamps(t *testing.T) {
	const lag = 3 * progressTimeout
	second := newScenario(t, withFixedPlacement)
	c := &consumer{s: second}
	// The outer subtest waits for the inner one, which newScenario makes parallel.
	t.Run("first", func(t *testing.T) {
		t.Run("recovery", func(t *testing.T) {
			first := newScenario(t, withFixedPlacement)
			first.recoverFromOldDisks(stepTimeout)
			first.runFor(lag)
			c.query.After = first.getNow(nodeB)
			for _, node := range second.cluster.GetNodes() {
				node.GetClock().StepWall(lag + progressTimeout)
			}
		})
	})
	second.recoverFromOldDisks(stepTimeout)
	second.commitEvent(nodeB, "new", 0)
	second.runFor(2 * lag)
	c.requireKeys("new")
}

// Node A is replaced, and so lacks the plan.
func TestRecoveryStepExpiresChanges(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withCheckpoints)
	s.recoverFromOldDisks(stepTimeout)
	s.wipeDisks(nodeA)
	s.runFor(progressTimeout)
	s.restartShardsAfterCommit()
	s.commitEvent(nodeB, "new", 0)
	(&consumer{s: s}).requireKeys("kept", "new")
}

// A timestamp of the cluster that a restore has replaced can be above every clock.
func TestFutureTimestampSkipsNewCommits(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	c := &consumer{s: s, query: changefeed.Query{After: s.getNow(nodeZ).Add(5 * time.Second)}}
	c.requireError(changefeed.ReasonCursorInvalid)
}
