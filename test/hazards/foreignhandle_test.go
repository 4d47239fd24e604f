package hazards

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// Release 9e281f6 sets no checksum, so such a handle may be of any cluster.
func TestForeignHandleWithoutChecksum(t *testing.T) {
	s := newScenario(t)
	open, committed, aborted, unissued := s.beginSession(""), s.beginSession(""), s.beginSession(""), s.beginSession("")
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: committed})
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAbort, Handle: aborted})
	unissued.Transaction.Sequence += 1 << 20
	// Like the term of an earlier release's leader, term 0 requires no checksum of the transaction ID.
	earlier := open
	earlier.Transaction.Term = 0
	checkAnswers := func() {
		for _, handle := range []protocol.Handle{earlier, unissued, open, committed, aborted} {
			handle.Token[0]++
			for _, kind := range []protocol.RequestKind{protocol.RequestCommit, protocol.RequestAbort, protocol.RequestGetOutcome} {
				s.requireOutcome(nodeP, protocol.Request{Kind: kind, Handle: handle}, protocol.OutcomeUnknown, txerror.OutcomeUnknown)
			}
		}
	}
	checkAnswers()
	s.crashNode(nodeA)
	s.requireOutcome(nodeP, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: open}, protocol.OutcomeAborted, 0)
	checkAnswers()
}

// The target of a restore may have other numbers of shards and coordinators than its source.
func TestForeignHandleNamesNoCoordinator(t *testing.T) {
	s := newScenario(t)
	handle := s.beginSession("")
	handle.Token[0]++
	for _, handle.Transaction.Coordinator = range []ident.GroupID{shardZ, shardZ + 1} {
		for _, kind := range []protocol.RequestKind{protocol.RequestCommit, protocol.RequestAbort, protocol.RequestGetOutcome} {
			s.requireOutcome(nodeP, protocol.Request{Kind: kind, Handle: handle}, protocol.OutcomeUnknown, txerror.OutcomeUnknown)
		}
		ended := s.executeRequest(nodeP, protocol.Request{Kind: protocol.RequestRenew, Handles: []protocol.Handle{handle}}).Ended
		if len(ended) != 1 || ended[0].Outcome != protocol.OutcomeUnknown || ended[0].Cause.Code != txerror.OutcomeUnknown {
			t.Errorf("the renewal reports %+v, expected an unknown outcome", ended)
		}
	}
}

// Each handle has valid checksums. Generation 0 is that of an earlier release's handle.
func TestCollidingHandleCountsAsOwn(t *testing.T) {
	s := newScenario(t)
	open, committed := s.beginSession(""), s.beginSession("")
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: committed})
	s.crashNode(nodeA)
	s.requireOutcome(nodeP, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: open}, protocol.OutcomeAborted, 0)
	for _, nonce := range []uint64{0, open.Generation ^ 1<<63} {
		open.Generation, committed.Generation = nonce, nonce
		for _, kind := range []protocol.RequestKind{protocol.RequestCommit, protocol.RequestGetOutcome} {
			s.requireOutcome(nodeP, protocol.Request{Kind: kind, Handle: open}, protocol.OutcomeUnknown, txerror.OutcomeUnknown)
			s.requireOutcome(nodeP, protocol.Request{Kind: kind, Handle: committed}, protocol.OutcomeCommitted, 0)
		}
	}
}
