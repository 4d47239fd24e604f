package simulation_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// These tests force the interleavings of bugs that random seeds found.

// The writer changes x and y from 0 to 1.
const (
	siteX, siteY = 4, 6
	writerNode   = 6
)

func (s *scenario) writePair(a *activity.Activity) error {
	if err := s.writeCounter(a, siteX, "x", 1); err != nil {
		return err
	}
	return s.writeCounter(a, siteY, "y", 1)
}

// The next term revokes the reader's lock and the writer commits. The deposed leader would give the
// reader a timestamp that need not precede the writer's.
func TestDeposedCoordinatorCommitsNoReadOnlyTransaction(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	var hasRead, hasWriterCommitted bool
	reader := s.submitTransaction(1, func(root *activity.Activity) error {
		_, err := s.readCounter(root, siteX, "x")
		hasRead = err == nil
		s.sleepUntil(func() bool { return hasWriterCommitted })
		return err
	})
	s.waitUntil("the read of x", func() bool { return hasRead })
	// A slow clock delays the moment at which node 1 notices the loss of its followers.
	s.GetNode(1).GetClock().SetRate(0.02)
	s.cutLinks(1, 2, 3, 4, 5, 6, 7)
	s.commitTransaction(writerNode, s.writePair)
	hasWriterCommitted = true
	s.GetNode(1).GetClock().SetRate(1)
	if response := s.waitForResponse(reader); response.Err == nil || response.Err.GetRetryClass() != txerror.RetryTransaction {
		t.Fatalf("the reader received %+v, expected a retryable abort", response)
	}
}

// The restarted node 4 hears node 1, which has no earlier frame of this process and so sees no gap.
func TestRequestLostBeforeFirstFrameIsAnswered(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	handle := s.waitForResponse(s.GetNode(1).Submit(&protocol.Request{Kind: protocol.RequestBegin})).Handle
	s.GetNode(4).Crash(false)
	s.GetLink(4, 1).Cut()
	s.GetNode(4).Start()
	s.RunFor(200 * time.Millisecond)
	call := s.GetNode(4).Submit(&protocol.Request{Kind: protocol.RequestGetOutcome, Handle: handle})
	s.RunFor(20 * time.Millisecond)
	s.GetLink(4, 1).Restore()
	if response := s.waitForResponse(call); response.Err == nil || response.Err.Code != txerror.Unavailable {
		t.Fatalf("the lost request received %+v, expected an unavailable error", response)
	}
}

func TestCommitIsNotAcknowledgedBeforeSync(t *testing.T) {
	t.Parallel()
	const stallDuration = time.Second
	s := startScenario(t, protocol.NewSettings())
	for _, node := range s.GetNodes() {
		node.StallDisk(stallDuration)
	}
	writer := s.submitTransaction(writerNode, s.writePair)
	if s.RunFor(stallDuration - time.Millisecond); writer.IsDone() && writer.WaitForResponse().Err == nil {
		t.Fatal("the commit was acknowledged while no disk completed a sync")
	}
}

// A draining leader waits for an open transaction and refuses new ones. Two refused requests must not
// repeat each other in a loop, and begin at another coordinator.
func TestBeginIsRedirectedDuringHandover(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	node, begin := s.GetNode(1), &protocol.Request{Kind: protocol.RequestBegin}
	draining := s.waitForResponse(node.Submit(begin)).Handle.Transaction.Coordinator
	node.GetEngine().Drain()
	s.RunFor(200 * time.Millisecond)
	first, second := node.Submit(begin), node.Submit(begin)
	for _, response := range []protocol.Response{s.waitForResponse(first), s.waitForResponse(second)} {
		if response.Err != nil || response.Handle.Transaction.Coordinator == draining {
			t.Errorf("the request received %+v, expected a handle of another coordinator than %d", response, draining)
		}
	}
}
