package model

import (
	"strings"
	"testing"
)

// The members of one group commit entries, and restart together on a copy of their disks, so they are one party and a
// log is only a length. W is a fixed witness whose disk is never old. Q has no replica. Any party may be silent towards
// another for any time. A leader that does not wait for Q must have each entry of which Q has a mark.

const (
	clauseNoMarks       clause = "an absent node gets no mark"
	clauseContinuous    clause = "a member stores an absence only while it is continuous"
	clauseAllAbsent     clause = "a leader needs the absence from every other node"
	clauseStoredReturn  clause = "the end of an absence is durable"
	clauseLaterMarks    clause = "a fixed witness stores an absence only with a later mark"
	maxAbsenceLogLength        = 3
)

type absenceDisk struct {
	logLength  uint8
	hasAbsence bool
}

type absenceState struct {
	disk, copy                                absenceDisk
	isWaiting                                 bool
	markAtQ, markAtW                          uint8
	isAbsentAtW, isStoredAtW, hasLaterMarkAtW bool
	hasSkippedQ, isStale                      bool
	// hasReturnedSinceCopy and isLastMarkUnheard are history variables. The latter holds until W hears from Q.
	hasReturnedSinceCopy, isLastMarkUnheard bool
}

// isStatedLimit reports the case of docs/reference/limits.md: the old disks are from an absence that has ended, and W has not
// heard from Q since its last mark.
func (s *absenceState) isStatedLimit() bool {
	return s.copy.hasAbsence && s.hasReturnedSinceCopy && s.isLastMarkUnheard
}

func (p protocol) listAbsenceTransitions() (steps []step[absenceState]) {
	addStep := func(name string, isEnabled func(*absenceState) bool, apply func(*absenceState)) {
		steps = append(steps, step[absenceState]{name, func(s *absenceState) {
			if !s.isStale && isEnabled(s) {
				apply(s)
			}
		}})
	}
	isAlways := func(*absenceState) bool { return true }
	isServing := func(s *absenceState) bool { return !s.isWaiting }
	addStep("the members commit", func(s *absenceState) bool { return isServing(s) && s.disk.logLength < maxAbsenceLogLength },
		func(s *absenceState) { s.disk.logLength++ })
	addStep("Q gets a mark",
		func(s *absenceState) bool {
			return isServing(s) && s.markAtQ < s.disk.logLength && (!s.disk.hasAbsence || p.omitted == clauseNoMarks)
		},
		func(s *absenceState) { s.markAtQ, s.isLastMarkUnheard = s.disk.logLength, true })
	addStep("W gets a mark", isServing, func(s *absenceState) { s.markAtW, s.hasLaterMarkAtW = s.disk.logLength, true })
	addStep("the members hear from Q", isAlways, func(s *absenceState) { s.disk.hasAbsence, s.hasReturnedSinceCopy = false, true })
	addStep("W hears from Q", isAlways, func(s *absenceState) {
		s.isAbsentAtW, s.hasLaterMarkAtW, s.isLastMarkUnheard = false, false, false
		s.isStoredAtW = s.isStoredAtW && p.omitted == clauseStoredReturn
	})
	addStep("the members store the absence", func(s *absenceState) bool { return isServing(s) || p.omitted == clauseContinuous },
		func(s *absenceState) { s.disk.hasAbsence = true })
	addStep("W stores the absence", func(s *absenceState) bool { return s.hasLaterMarkAtW || p.omitted == clauseLaterMarks },
		func(s *absenceState) { s.isAbsentAtW, s.isStoredAtW = true, true })
	addStep("W restarts", isAlways, func(s *absenceState) { s.isAbsentAtW, s.hasLaterMarkAtW = s.isStoredAtW, false })
	addStep("the members' disks are copied", isServing, func(s *absenceState) { s.copy, s.hasReturnedSinceCopy = s.disk, false })
	addStep("the members restart on the copy", isAlways, func(s *absenceState) { s.disk, s.isWaiting = s.copy, true })
	addStep("the leader serves without Q",
		func(s *absenceState) bool {
			isAbsent := s.disk.hasAbsence && (s.isAbsentAtW || p.omitted == clauseAllAbsent)
			return s.isWaiting && isAbsent && s.markAtW <= s.disk.logLength
		},
		func(s *absenceState) {
			s.isWaiting, s.hasSkippedQ, s.isStale = false, true, s.markAtQ > s.disk.logLength
		})
	return steps
}

func TestAbsenceHidesNoEvidence(t *testing.T) {
	hidesEvidence := func(s absenceState) bool { return s.isStale && !s.isStatedLimit() }
	steps := protocol{}.listAbsenceTransitions()
	trace, stateCount := findShortestTrace(steps, hidesEvidence)
	if t.Log("states:", stateCount); trace != nil {
		t.Errorf("counterexample: %s", strings.Join(trace, "; "))
	}
	if trace, _ := findShortestTrace(steps, func(s absenceState) bool { return s.hasSkippedQ && !s.isStale && s.markAtQ > 0 }); trace == nil {
		t.Error("no leader serves without Q")
	}
	trace, _ = findShortestTrace(steps, func(s absenceState) bool { return s.isStale })
	if t.Log("stated limit:", strings.Join(trace, "; ")); trace == nil {
		t.Error("no trace reaches the limit that docs/reference/limits.md states")
	}
	for _, omitted := range []clause{clauseNoMarks, clauseContinuous, clauseAllAbsent, clauseStoredReturn, clauseLaterMarks} {
		if trace, _ := findShortestTrace(protocol{omitted}.listAbsenceTransitions(), hidesEvidence); trace == nil {
			t.Errorf("no trace hides evidence without the clause %q", omitted)
		}
	}
}
