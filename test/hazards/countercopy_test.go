package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/countercopy"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

const quoteInterval = 20 * time.Millisecond

func withReplicatedCounters(config *harness.Config) { config.ReplicatedPrefixes = []string{""} }

// quoter reads records, which are 0 until one transaction sets them all to 1, in snapshots that accept the copies of node.
type quoter struct {
	*scenario
	node    ident.NodeID
	records []record
	request protocol.Request
	// requiredAt is the simulated time from which a quote must have the value 1, or 0.
	requiredAt time.Duration
}

// quote is one snapshot of a quoter.
type quote struct {
	call   *harness.Call
	sentAt time.Duration
	values []int64
}

func (s *scenario) newQuoter(node ident.NodeID, records ...record) *quoter {
	s.t.Helper()
	s.requireSetup(s.tryWriter(progressTimeout, 0, records...).Err == nil, "the counters were not created")
	s.runFor(stepTimeout)
	return &quoter{scenario: s, node: node, records: records, request: newQuoteRequest()}
}

func newQuoteRequest() protocol.Request {
	return protocol.Request{Kind: protocol.RequestRunSnapshot, MaxStaleness: countercopy.MaxAge}
}

// startQuoter returns a quoter whose node has copies of all records.
func startQuoter(t *testing.T, node ident.NodeID, records ...record) *quoter {
	t.Helper()
	return newScenario(t, withReplicatedCounters, withFixedPlacement).newQuoter(node, records...).waitForCopies()
}

func (q *quoter) submitQuote() *quote {
	sent := &quote{sentAt: q.cluster.GetTime()}
	sent.call = q.submitBody(q.node, q.request, func(a *activity.Activity) error {
		sent.values = nil
		for _, r := range q.records {
			value, err := a.Access(a.GetContext(), r.shard, r.newGet())
			if err != nil {
				return err
			}
			sent.values = append(sent.values, value.Counter)
		}
		return nil
	})
	return sent
}

// checkQuotes sends a quote every quoteInterval for duration. It fails the test if one returns a mixed or too old state, and
// returns those that have succeeded by then.
func (q *quoter) checkQuotes(duration time.Duration) (succeeded []*quote) {
	q.t.Helper()
	var quotes []*quote
	for range duration / quoteInterval {
		quotes = append(quotes, q.submitQuote())
		q.runFor(quoteInterval)
	}
	for _, sent := range quotes {
		if sent.call.IsDone() && sent.call.WaitForResponse().Err == nil {
			q.checkQuote(sent)
			succeeded = append(succeeded, sent)
		}
	}
	return succeeded
}

func (q *quoter) checkQuote(sent *quote) {
	q.t.Helper()
	if slices.Min(sent.values) != slices.Max(sent.values) {
		q.t.Fatalf("a quote has the values %v, which no state had", sent.values)
	}
	if q.requiredAt != 0 && sent.sentAt >= q.requiredAt && sent.values[0] != 1 {
		q.t.Fatalf("a quote has the values %v, %s after it was required to have the commit", sent.values, sent.sentAt-q.requiredAt)
	}
}

// waitForCopies checks quotes until the node answers each read of one from its copies.
func (q *quoter) waitForCopies() *quoter {
	q.t.Helper()
	for end := q.cluster.GetTime() + progressTimeout; q.cluster.GetTime() < end; {
		hitCount := q.getStatus(q.node).Counters.CopyHits
		if succeeded := q.checkQuotes(quoteInterval); len(succeeded) == 1 && q.getStatus(q.node).Counters.CopyHits == hitCount+uint64(len(q.records)) {
			return q
		}
	}
	q.requireSetup(false, "node %d answers no quote from its copies within %s", q.node, progressTimeout)
	return nil
}

// commitChange sets the records to 1.
func (q *quoter) commitChange() protocol.Response {
	q.t.Helper()
	response := q.commitWriter(q.records...)
	q.requiredAt = q.cluster.GetTime() + q.request.MaxStaleness
	return response
}

// isolateNode cuts all links of the quoter's node.
func (q *quoter) isolateNode() {
	q.partitionNode(q.node, slices.DeleteFunc([]ident.NodeID{nodeA, nodeB, nodeX, nodeY, nodeZ, nodeP, nodeQ}, func(peer ident.NodeID) bool { return peer == q.node })...)
}

// pauseDuringChange pauses and isolates the node, commits the change, and resumes the node. It returns the length of the pause.
func (q *quoter) pauseDuringChange() time.Duration {
	q.t.Helper()
	start := q.cluster.GetTime()
	q.cluster.GetNode(q.node).Pause()
	q.isolateNode()
	q.commitChange()
	q.runFor(time.Second)
	q.cluster.GetNode(q.node).Resume()
	return q.cluster.GetTime() - start
}

func TestPublicationOmitsIdleCounter(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	// The sweeps clear the marks of the counters once their versions are dropped.
	q.checkQuotes(2 * deadline)
	q.commitChange()
	q.checkQuotes(time.Second)
	q.waitForCopies()
}

func TestPublicationSkipsPrepared(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	writer := q.beginRoot(nodeB)
	writer.writeRecords(1, x, y)
	q.partitionNode(nodeY, nodeB)
	writer.commitTransaction()
	q.checkQuotes(time.Second)
	q.restoreLinks()
	q.waitForCopies()
}

func TestCopyAheadOfSnapshot(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	q.cluster.GetLink(nodeY, nodeZ).Fault.ExtraDelay = 120 * time.Millisecond
	q.checkQuotes(time.Second)
	q.commitChange()
	q.checkQuotes(time.Second)
}

func TestCopyBehindSnapshot(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	q.cutLink(nodeY, nodeZ)
	q.commitChange()
	q.checkQuotes(time.Second)
	q.restoreLinks()
	q.waitForCopies()
}

func TestCopyBelowMinTimestamp(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	q.request.MinTimestamp, q.requiredAt = q.commitChange().Timestamp, q.cluster.GetTime()
	q.requireSetup(len(q.checkQuotes(time.Second)) > 0, "no quote has succeeded")
}

func TestCopyAboveAcceptedStaleness(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	q.request.MaxStaleness = time.Millisecond
	q.cluster.GetLink(nodeY, nodeZ).Fault.ExtraDelay = deliveryDelay
	q.commitChange()
	q.requireSetup(len(q.checkQuotes(time.Second)) > 0, "no quote has succeeded")
}

func TestCopyOutlivesPause(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	// The wall clock hides the pause.
	q.cluster.GetNode(nodeZ).GetClock().StepWall(-q.pauseDuringChange())
	q.checkQuotes(time.Second)
	q.restoreLinks()
	q.waitForCopies()
}

func TestCopyOutlivesSuspension(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	// The monotonic clock omits the time for which a machine is suspended.
	q.cluster.GetNode(nodeZ).GetClock().StepMonotonic(-q.pauseDuringChange())
	q.checkQuotes(time.Second)
}

func TestCopyFromDeposedLeader(t *testing.T) {
	q := newScenario(t, withReplicatedCounters, withFixedPlacement, withLease(time.Second)).newQuoter(nodeX, x).waitForCopies()
	q.pauseDuringChange()
	q.checkQuotes(time.Second)
}

func TestStaleSnapshotAfterPause(t *testing.T) { checkQuoteAfterPause(t, 0) }

func TestStaleSnapshotAfterPauseAndIsolation(t *testing.T) {
	checkQuoteAfterPause(t, 1200*time.Millisecond)
}

// checkQuoteAfterPause sends a quote just before a paused node hears its peers, which is isolation after the pause.
func checkQuoteAfterPause(t *testing.T, isolation time.Duration) {
	q := newScenario(t, withReplicatedCounters, withFixedPlacement).newQuoter(nodeZ, x, y)
	q.cluster.GetNode(nodeZ).Pause()
	releaseLinks := q.holdLinks(nodeZ, nodeA, nodeB, nodeX, nodeY, nodeP, nodeQ)
	const pause, commitAge = 2 * time.Second, countercopy.MaxAge + 2*deliveryDelay
	quoteAt := q.cluster.GetTime() + pause + isolation
	q.cluster.Schedule(pause, q.cluster.GetNode(nodeZ).Resume)
	q.runFor(pause + isolation - commitAge)
	q.commitChange()
	q.runFor(quoteAt + time.Millisecond - q.cluster.GetTime())
	q.checkQuoteBeforeRelease(releaseLinks)
}

// checkQuoteBeforeRelease sends a quote that must have the commit, and then lets the node hear its peers.
func (q *quoter) checkQuoteBeforeRelease(releaseLinks func()) {
	q.t.Helper()
	q.requireSetup(q.cluster.GetTime() >= q.requiredAt, "the commit is within the accepted staleness")
	sent := q.submitQuote()
	q.runFor(time.Millisecond)
	releaseLinks()
	q.requireSetup(q.waitForResponse(sent.call).Err == nil, "the quote has failed")
	q.checkQuote(sent)
}

func TestStaleSnapshotAfterSuspension(t *testing.T) { checkQuoteAfterSuspension(t, 0) }

func TestStaleSnapshotAfterEvaluatedSuspension(t *testing.T) {
	checkQuoteAfterSuspension(t, 150*time.Millisecond)
}

// checkQuoteAfterSuspension sends a quote at delay after a pause that the node's monotonic clock omits.
func checkQuoteAfterSuspension(t *testing.T, delay time.Duration) {
	q := startQuoter(t, nodeZ, x, y)
	node, start := q.cluster.GetNode(nodeZ), q.cluster.GetTime()
	node.Pause()
	releaseLinks := q.holdLinks(nodeZ, nodeA, nodeB, nodeX, nodeY, nodeP, nodeQ)
	q.runFor(deliveryDelay + delay)
	q.commitChange()
	q.runFor(time.Second)
	node.GetClock().StepMonotonic(start - q.cluster.GetTime())
	node.Resume()
	q.runFor(delay)
	q.checkQuoteBeforeRelease(releaseLinks)
}

func TestStaleSnapshotAfterSharedPause(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	// Z and Q pause together, and then hear only each other.
	var releases []func()
	for _, node := range []ident.NodeID{nodeZ, nodeQ} {
		q.cluster.GetNode(node).Pause()
		releases = append(releases, q.holdLinks(node, nodeA, nodeB, nodeX, nodeY, nodeP))
		q.cluster.Schedule(2*time.Second, q.cluster.GetNode(node).Resume)
	}
	q.runFor(2500 * time.Millisecond)
	q.commitChange()
	q.runFor(countercopy.MaxAge + deliveryDelay)
	q.checkQuoteBeforeRelease(releases[0])
}

// newUncopiedQuoter returns a quoter of records that are not replicated, in an application that replicates others.
func newUncopiedQuoter(t *testing.T, node ident.NodeID, records ...record) *quoter {
	t.Helper()
	withOtherCounters := func(config *harness.Config) { config.ReplicatedPrefixes = []string{"other"} }
	return newScenario(t, withOtherCounters, withFixedPlacement).newQuoter(node, records...)
}

func TestStaleSnapshotAfterClusterPause(t *testing.T) {
	q := newUncopiedQuoter(t, nodeZ, x, y)
	q.commitChange()
	for _, node := range q.cluster.GetNodes() {
		node.Pause()
		q.cluster.Schedule(time.Second, node.Resume)
	}
	q.runFor(time.Second)
	q.requireSetup(len(q.checkQuotes(time.Second)) > 0, "no quote has succeeded")
}

func TestStaleSnapshotAfterPauseAndDelay(t *testing.T) {
	q := newUncopiedQuoter(t, nodeZ, x, y)
	// The frames to Z arrive late, so its clock catches up with only a part of the pause.
	for _, sender := range []ident.NodeID{nodeA, nodeB, nodeX, nodeY, nodeP, nodeQ} {
		q.cluster.GetLink(sender, nodeZ).Fault.ExtraDelay = 450 * time.Millisecond
	}
	q.cluster.GetNode(nodeZ).Pause()
	q.cluster.Schedule(time.Second, q.cluster.GetNode(nodeZ).Resume)
	q.checkQuotes(3 * time.Second)
	q.commitChange()
	q.requireSetup(len(q.checkQuotes(3*time.Second)) > 0, "no quote has succeeded")
}

func TestStaleSnapshotsResumeAfterPause(t *testing.T) {
	// X reads at its own shard.
	for _, node := range []ident.NodeID{nodeZ, nodeX} {
		t.Run(fmt.Sprint("node ", node), func(t *testing.T) {
			q := newUncopiedQuoter(t, node, x)
			q.cluster.GetNode(node).Pause()
			q.cluster.Schedule(150*time.Millisecond, q.cluster.GetNode(node).Resume)
			q.checkQuotes(time.Second)
			before := q.getNow(node)
			if response := q.waitForResponse(q.submitQuote().call); response.Err != nil || response.Timestamp >= before {
				t.Fatalf("a quote has the timestamp %d and the error %v, expected a timestamp below %d", response.Timestamp, response.Err, before)
			}
		})
	}
}

func TestCopyUnderSlowClock(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	q.setClockRate(nodeZ, 0.2)
	q.checkQuotes(progressTimeout)
	q.isolateNode()
	q.commitChange()
	q.checkQuotes(time.Second)
}

func TestCopyUnderReportedSkew(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	q.setClockRate(nodeZ, 0.2)
	for end := q.cluster.GetTime() + progressTimeout; !q.getStatus(nodeZ).IsClockDoubt; q.checkQuotes(quoteInterval) {
		q.requireSetup(q.cluster.GetTime() < end, "Z reports no clock doubt")
	}
	q.isolateNode()
	q.commitChange()
	q.checkQuotes(time.Second)
}

func TestStaleSnapshotUnderSlowClock(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	q.setClockRate(nodeZ, 0.2)
	q.checkQuotes(progressTimeout)
	releaseLinks := q.holdLinks(nodeZ, nodeA, nodeB, nodeX, nodeY, nodeP, nodeQ)
	q.runFor(time.Second)
	q.commitChange()
	q.runFor(countercopy.MaxAge)
	first := q.submitQuote()
	q.runFor(time.Millisecond)
	releaseLinks()
	if q.waitForResponse(first.call).Err == nil {
		q.checkQuote(first)
	}
	q.requireSetup(len(q.checkQuotes(time.Second)) > 0, "no quote succeeds once the links are back")
}

func TestCopyContinuesAfterFailover(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	q.partitionNode(nodeZ, nodeX)
	q.commitChange()
	q.runFor(deliveryDelay)
	q.crashNode(nodeX)
	q.checkQuotes(deadline)
	q.waitForCopies()
}

func TestCopyContinuesAfterDroppedVersions(t *testing.T) {
	withoutVersions := func(config *harness.Config) { config.Settings.VersionBytes = 1 }
	q := newScenario(t, withReplicatedCounters, withFixedPlacement, withoutVersions).newQuoter(nodeZ, x, y).waitForCopies()
	releaseLinks := q.holdLinks(nodeX, nodeZ)
	q.commitChange()
	q.runFor(4 * deliveryDelay)
	releaseLinks()
	q.checkQuotes(time.Second)
	q.waitForCopies()
}

func TestCopyContinuesAfterSplit(t *testing.T) {
	s := newSplitScenario(t, withReplicatedCounters)
	q := s.newQuoter(nodeA, moving, staying).waitForCopies()
	s.addTarget()
	for end := s.cluster.GetTime() + 2*progressTimeout; !s.isPublished(); q.checkQuotes(quoteInterval) {
		s.requireSetup(s.cluster.GetTime() < end, "the split has not finished")
	}
	q.commitChange()
	q.requireSetup(len(q.checkQuotes(time.Second)) > 0, "no quote has succeeded")
	q.records = []record{moving.addressToTarget(), staying}
	q.waitForCopies()
}

func TestCopyContinuesAcrossRestore(t *testing.T) {
	q := startQuoter(t, nodeZ, x, y)
	releaseLinks := q.holdLinks(nodeX, nodeZ)
	q.commitMarker(protocol.RestoreStarted)
	startedAt := q.getNow(nodeX)
	q.runFor(2 * countercopy.Interval)
	// The copy of Y keeps the quotes' timestamp within the restore.
	q.cutLink(nodeY, nodeZ)
	finishedAt := q.getNow(nodeX)
	q.commitMarker(protocol.RestoreFinished)
	releaseLinks()
	for _, sent := range q.checkQuotes(time.Second) {
		if timestamp := sent.call.WaitForResponse().Timestamp; timestamp > startedAt && timestamp < finishedAt {
			t.Fatalf("a quote reads at the timestamp %d, at which the restore from %d to %d was unfinished", timestamp, startedAt, finishedAt)
		}
	}
}
