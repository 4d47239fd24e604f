package model

import (
	"strings"
	"testing"
)

// A slow leader logs a handover entry and resigns, possibly before the entry commits (rule N7.1). Its successor is
// elected with any prefix of the log that has the committed entries, also without a request. Each node has its own
// clock. The successor must serve only above the predecessor's readings, and have the lock of a surviving activity.
// The lapsed lease is not needed for that. It keeps the handover from aborting an activity that could finish (N7.4).

const (
	clauseLapsedLease   clause = "a leader resigns before the commit of its handover entry only without a lease"
	clauseStopServing   clause = "the leader stops serving at the reading of its handover entry"
	clauseAwaitLease    clause = "a successor without the handover entry waits for the lease"
	clauseAbortUnlogged clause = "a resignation aborts an activity whose lock has not committed"
)

const maxHandoverTime, handoverLeaseDuration = 5, 2

// handoverLog summarizes a prefix of the log. The activity's lock is in the handover entry.
type handoverLog struct {
	lease, stoppedAt uint8
	hasHandover      bool
}

type handoverState struct {
	// The successor's log is between committed and proposed.
	committed, replicated, proposed                     handoverLog
	leaderClock, successorClock                         uint8
	hasResigned, isElected, isAborted, isAbortedInLease bool
	// lastLeaderRead and firstSuccessorWrite are clock readings, or 0.
	lastLeaderRead, firstSuccessorWrite uint8
}

func (p protocol) listHandoverTransitions() []step[handoverState] {
	return []step[handoverState]{
		{"the leader's clock advances", func(s *handoverState) { s.leaderClock = min(s.leaderClock+1, maxHandoverTime) }},
		{"the successor's clock advances", func(s *handoverState) {
			s.successorClock = min(s.successorClock+1, maxHandoverTime)
		}},
		{"the leader proposes a lease", func(s *handoverState) {
			if !s.proposed.hasHandover {
				s.proposed.lease = s.leaderClock + handoverLeaseDuration
			}
		}},
		{"the leader proposes the handover", func(s *handoverState) {
			if !s.proposed.hasHandover {
				s.proposed.hasHandover, s.proposed.stoppedAt = true, s.leaderClock
			}
		}},
		{"the successor appends the entries", func(s *handoverState) {
			if !s.isElected {
				s.replicated = s.proposed
			}
		}},
		{"the leader learns of the commit", func(s *handoverState) {
			if !s.hasResigned {
				s.committed = s.replicated
			}
		}},
		{"the leader serves a read", func(s *handoverState) {
			isAccepting := !s.proposed.hasHandover || p.omitted == clauseStopServing
			if isAccepting && !s.hasResigned && s.leaderClock < s.committed.lease {
				s.lastLeaderRead = s.leaderClock
			}
		}},
		{"the leader resigns", p.resignLeadership},
		{"the successor is elected", func(s *handoverState) { s.isElected = true }},
		{"the successor serves a write", p.serveSuccessorWrite},
	}
}

func (p protocol) resignLeadership(s *handoverState) {
	hasLease, isEarly := s.leaderClock < s.committed.lease, !s.committed.hasHandover
	if s.hasResigned || !s.proposed.hasHandover || isEarly && hasLease && p.omitted != clauseLapsedLease {
		return
	}
	s.hasResigned = true
	s.isAborted = isEarly && p.omitted != clauseAbortUnlogged
	s.isAbortedInLease = s.isAborted && hasLease
}

func (p protocol) serveSuccessorWrite(s *handoverState) {
	inheritedLease := s.replicated.lease
	if s.replicated.hasHandover || p.omitted == clauseAwaitLease {
		inheritedLease = s.replicated.stoppedAt
	}
	if s.isElected && s.firstSuccessorWrite == 0 && s.successorClock > inheritedLease {
		s.firstSuccessorWrite = s.successorClock
	}
}

func isHandoverUnsafe(s handoverState) bool {
	hasLostLock := s.hasResigned && !s.isAborted && !s.replicated.hasHandover
	return s.firstSuccessorWrite != 0 && (s.firstSuccessorWrite <= s.lastLeaderRead || hasLostLock)
}

func TestEarlyResignationIsSafe(t *testing.T) {
	isAbortedInLease := func(s handoverState) bool { return s.isAbortedInLease }
	isServedEarly := func(s handoverState) bool { return s.isAborted && s.lastLeaderRead != 0 && s.firstSuccessorWrite != 0 }
	for _, test := range []struct {
		omitted     clause
		property    string
		isTarget    func(handoverState) bool
		isReachable bool
	}{
		{"", "an unsafe state", isHandoverUnsafe, false},
		{"", "an abort under a lease", isAbortedInLease, false},
		{"", "a write after an early resignation", isServedEarly, true},
		{clauseLapsedLease, "an abort under a lease", isAbortedInLease, true},
		{clauseLapsedLease, "an unsafe state", isHandoverUnsafe, false},
		{clauseStopServing, "an unsafe state", isHandoverUnsafe, true},
		{clauseAwaitLease, "an unsafe state", isHandoverUnsafe, true},
		{clauseAbortUnlogged, "an unsafe state", isHandoverUnsafe, true},
	} {
		trace, stateCount := findShortestTrace(protocol{test.omitted}.listHandoverTransitions(), test.isTarget)
		t.Logf("omitting %q, %s, %d states: %s", test.omitted, test.property, stateCount, strings.Join(trace, "; "))
		if (trace != nil) != test.isReachable {
			t.Errorf("omitting %q, %s is reachable: %t, expected %t", test.omitted, test.property, trace != nil, test.isReachable)
		}
	}
}
