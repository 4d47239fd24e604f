package model

import (
	"strings"
	"testing"
)

// A writer has prepared x=1 at a shard, and commits at any timestamp. The shard's leader logs entries, one of which
// may install the commit, and then fails. Its successor has no versions, and serves a snapshot at any timestamp
// that it accepts. The snapshot must read x=1 if and only if the commit is at or below its timestamp.

const (
	clauseMergeCommit  clause = "the leader merges the commit timestamp before it logs the commit"
	clauseLastReading  clause = "the successor refuses a timestamp below the reading of its last entry"
	clauseAwaitOutcome clause = "the successor waits for a prepared writer"
)

const maxHorizonTime = 4

type horizonState struct {
	// committedAt is 0 until the coordinator decides.
	committedAt, leaderClock, appliedReading uint8
	isInstalled, hasFailedOver               bool
	// servedAt is the timestamp of the last snapshot.
	servedAt      uint8
	hasWrongValue bool
}

func (p protocol) listHorizonTransitions() []step[horizonState] {
	steps := []step[horizonState]{
		{"the leader's clock advances", func(s *horizonState) { s.leaderClock = min(s.leaderClock+1, maxHorizonTime) }},
		{"the leader logs an entry", func(s *horizonState) {
			if !s.hasFailedOver {
				s.appliedReading = s.leaderClock
			}
		}},
		{"the leader logs the commit", func(s *horizonState) {
			if s.committedAt == 0 || s.hasFailedOver {
				return
			}
			if p.omitted != clauseMergeCommit {
				s.leaderClock = max(s.leaderClock, s.committedAt)
			}
			s.isInstalled, s.appliedReading = true, s.leaderClock
		}},
		{"the leader fails", func(s *horizonState) { s.hasFailedOver = true }},
	}
	for timestamp := uint8(1); timestamp <= maxHorizonTime; timestamp++ {
		steps = append(steps, step[horizonState]{"the writer commits", func(s *horizonState) {
			if s.committedAt == 0 {
				s.committedAt = timestamp
			}
		}}, step[horizonState]{"the successor serves a snapshot", func(s *horizonState) { p.serveSnapshot(s, timestamp) }})
	}
	return steps
}

func (p protocol) serveSnapshot(s *horizonState, timestamp uint8) {
	if !s.hasFailedOver || s.committedAt == 0 || timestamp < s.appliedReading && p.omitted != clauseLastReading {
		return
	}
	expected := s.committedAt <= timestamp
	// The successor has a version for a commit that it installs itself.
	actual := s.isInstalled || expected && p.omitted != clauseAwaitOutcome
	s.servedAt, s.hasWrongValue = timestamp, s.hasWrongValue || actual != expected
}

func TestSnapshotFromBeforeElectionIsCorrect(t *testing.T) {
	hasWrongValue := func(s horizonState) bool { return s.hasWrongValue }
	if trace, _ := findShortestTrace(protocol{}.listHorizonTransitions(), hasWrongValue); trace != nil {
		t.Errorf("counterexample: %s", strings.Join(trace, "; "))
	}
	isServedEarly := func(s horizonState) bool { return s.servedAt != 0 && s.servedAt < s.leaderClock }
	if trace, _ := findShortestTrace(protocol{}.listHorizonTransitions(), isServedEarly); trace == nil {
		t.Error("the successor serves no timestamp below its clock")
	}
	for _, omitted := range []clause{clauseMergeCommit, clauseLastReading, clauseAwaitOutcome} {
		if trace, _ := findShortestTrace(protocol{omitted}.listHorizonTransitions(), hasWrongValue); trace == nil {
			t.Errorf("no trace reaches a wrong value without the clause %q", omitted)
		}
	}
}
