package model

import "testing"

// Rule N15 for one follower and one probe of a counter that is 0. A refund may commit once the shard has no lock of
// the probe. The shard's and the coordinator's clocks are independent, and each may stand still.

const (
	clauseJoinBeforeCall clause = "a follower joins before the probe's call is sent"
	clauseKeepLock       clause = "the probe's lock stays until the follower has its timestamp"
	clauseLimitQuiesce   clause = "the follower's quiesce time is at most the probe's"
	clauseLiveProbe      clause = "only a probe that passes the fence check lends its failure"
	clauseExceedBound    clause = "a follower borrows only a bound below its threshold"
)

type probeState struct {
	// isShardLate and isCoordinatorLate report that the clock has reached the release time of the probe's lock.
	isShardLate, isCoordinatorLate bool
	isSent, hasFailed, isLocked    bool
	isReleased, isRefunded         bool
	// isBoundHigh reports that the lock fails only a larger follower. A pending refund is within that bound, and may commit.
	isBoundHigh bool

	hasStarted, hasJoined, hasBorrowed, hasTimestamp bool
	// startsAfterRefund reports that the refund was acknowledged before the follower's request.
	startsAfterRefund bool
	// hasSeenRefund reports that a later read of the follower has returned a write of the refund's transaction.
	hasSeenRefund bool
	// isReleaseFirst reports that the refund's timestamp may be below the follower's.
	isReleaseFirst bool
}

func (p protocol) listProbeTransitions() []step[probeState] {
	isFollowerRunning := func(s *probeState) bool {
		return s.hasBorrowed && !s.hasTimestamp && (!s.isCoordinatorLate || p.omitted == clauseLimitQuiesce)
	}
	return []step[probeState]{
		{"the follower starts", func(s *probeState) {
			if !s.hasStarted {
				s.hasStarted, s.startsAfterRefund = true, s.isRefunded
			}
		}},
		{"the follower joins", func(s *probeState) {
			s.hasJoined = s.hasJoined || s.hasStarted && (!s.isSent || p.omitted == clauseJoinBeforeCall)
		}},
		{"the probe is sent", func(s *probeState) { s.isSent = true }},
		{"the probe fails and locks", func(s *probeState) {
			if s.isSent && !s.hasFailed && !s.isRefunded && !s.isShardLate {
				s.hasFailed, s.isLocked = true, true
			}
		}},
		{"the probe locks a bound that includes the refund", func(s *probeState) {
			if s.isSent && !s.hasFailed && !s.isShardLate {
				s.hasFailed, s.isLocked, s.isBoundHigh = true, true, true
			}
		}},
		{"the follower borrows the failure", func(s *probeState) {
			isLive := !s.isReleased && !s.isCoordinatorLate || p.omitted == clauseLiveProbe
			s.hasBorrowed = s.hasBorrowed || s.hasJoined && s.hasFailed && isLive && (!s.isBoundHigh || p.omitted == clauseExceedBound)
		}},
		{"the probe releases", func(s *probeState) {
			if s.hasFailed && (!s.hasBorrowed || s.hasTimestamp || p.omitted == clauseKeepLock) {
				s.isReleased, s.isLocked = true, false
			}
		}},
		{"the lock expires", func(s *probeState) { s.isShardLate, s.isLocked = true, false }},
		{"the coordinator's clock advances", func(s *probeState) { s.isCoordinatorLate = true }},
		{"the refund commits", func(s *probeState) { s.isRefunded = s.isRefunded || !s.isLocked || s.isBoundHigh }},
		{"the follower reads a write of the refund", func(s *probeState) {
			// The reply carries a clock reading above the refund's timestamp.
			s.isCoordinatorLate = s.isCoordinatorLate || s.isRefunded && s.isShardLate
			s.hasSeenRefund = s.hasSeenRefund || s.isRefunded && isFollowerRunning(s)
		}},
		{"the follower takes its timestamp", func(s *probeState) {
			if isFollowerRunning(s) {
				s.hasTimestamp, s.isReleaseFirst = true, s.isRefunded && (!s.isShardLate || s.isCoordinatorLate)
			}
		}},
	}
}

func TestBorrowedFailureIsExact(t *testing.T) {
	isWrong := func(s probeState) bool {
		return s.hasSeenRefund || s.isReleaseFirst || s.hasBorrowed && s.startsAfterRefund
	}
	if trace, _ := findShortestTrace(protocol{}.listProbeTransitions(), isWrong); trace != nil {
		t.Errorf("a borrowed failure is wrong after %q", trace)
	}
	if trace, _ := findShortestTrace(protocol{}.listProbeTransitions(), func(s probeState) bool { return s.hasTimestamp && s.isRefunded }); trace == nil {
		t.Error("no refund commits after a borrowed failure")
	}
	for _, omitted := range []clause{clauseJoinBeforeCall, clauseKeepLock, clauseLimitQuiesce, clauseLiveProbe, clauseExceedBound} {
		trace, _ := findShortestTrace(protocol{omitted}.listProbeTransitions(), isWrong)
		if trace == nil {
			t.Errorf("no borrowed failure is wrong without the clause %q", omitted)
		}
		t.Logf("without %q: %q", omitted, trace)
	}
}
