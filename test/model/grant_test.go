package model

import (
	"strings"
	"testing"
)

// A root's call starts at time 0, and makes nested calls to one shard. The root may grant it later release times, which may
// be late or lost, and raises its quiesce time to what the reply reports (rule F8). The shard keeps its lock until the highest
// release time that has arrived before the lock's expiry. A nested call may arrive at any later time.

const (
	clauseLowestRelease clause = "the reply has the lowest release time of the nested calls"
	clauseRootGrants    clause = "a nested call's release time comes from the root"
	clauseRunningGrants clause = "an aborted root grants nothing"

	grantDeadline, maxGrantTime = 3, 7
)

type grantState struct {
	now, quiesce, abortedAt             int8
	sentGrant, grant                    int8
	sentRelease, lowestRelease, release int8
	isAborted, hasReplied, hasLostLock  bool
}

func (p protocol) listGrantTransitions() []step[grantState] {
	isCalleeRunning := func(s *grantState) bool { return s.now < grantDeadline && !s.hasReplied }
	return []step[grantState]{
		{"time passes", func(s *grantState) {
			s.now = min(s.now+1, maxGrantTime)
			s.hasLostLock = s.hasLostLock || s.release != 0 && s.now >= s.release
		}},
		{"the root aborts", func(s *grantState) {
			if !s.isAborted {
				s.isAborted, s.abortedAt = true, s.now
			}
		}},
		{"the root grants", func(s *grantState) {
			if !s.isAborted || p.omitted == clauseRunningGrants {
				s.sentGrant = s.now + grantDeadline
			}
		}},
		{"the grant arrives", func(s *grantState) { s.grant = s.sentGrant }},
		{"the callee calls the shard", func(s *grantState) {
			if isCalleeRunning(s) && s.sentRelease == 0 {
				s.sentRelease = max(grantDeadline, s.grant)
				if p.omitted == clauseRootGrants {
					s.sentRelease = s.now + grantDeadline
				}
			}
		}},
		{"the shard locks and answers", func(s *grantState) {
			if isCalleeRunning(s) && s.sentRelease != 0 {
				if s.lowestRelease == 0 {
					s.lowestRelease = s.sentRelease
				}
				s.release, s.sentRelease = max(s.release, s.sentRelease), 0
			}
		}},
		{"the root gets the reply", func(s *grantState) {
			if isCalleeRunning(s) && !s.isAborted && s.lowestRelease != 0 {
				s.hasReplied, s.quiesce = true, s.lowestRelease
				if p.omitted == clauseLowestRelease {
					s.quiesce = max(s.quiesce, s.grant)
				}
			}
		}},
	}
}

func TestGrantKeepsDeadlinesAndCleanupBound(t *testing.T) {
	isViolation := func(s grantState) bool {
		return s.hasLostLock && s.now < s.quiesce || s.isAborted && s.release > s.abortedAt+grantDeadline
	}
	if trace, _ := findShortestTrace(protocol{}.listGrantTransitions(), isViolation); trace != nil {
		t.Errorf("counterexample: %s", strings.Join(trace, "; "))
	}
	if trace, _ := findShortestTrace(protocol{}.listGrantTransitions(), func(s grantState) bool { return s.quiesce > grantDeadline }); trace == nil {
		t.Error("no grant raises the root's quiesce time")
	}
	for _, omitted := range []clause{clauseLowestRelease, clauseRootGrants, clauseRunningGrants} {
		if trace, _ := findShortestTrace(protocol{omitted}.listGrantTransitions(), isViolation); trace == nil {
			t.Errorf("no trace reaches a violation without the clause %q", omitted)
		}
	}
}
