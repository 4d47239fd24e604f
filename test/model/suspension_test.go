package model

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Voter A suspends voter C, with B as its partner and three witnesses. Any two voters that may exchange messages elect
// the longer of their logs and commit a further entry, so a log is only a length. A or B restarts up to twice, with
// an old or empty disk. No two voters may commit without an earlier committed entry.

const (
	clauseBound          clause = "a bound voter exchanges no Raft message with the suspended one"
	clauseLeaderLog      clause = "the follower accepts a suspension only with the leader's log"
	clauseEffective      clause = "only an effective suspension permits an omission"
	clauseStoredEnd      clause = "a voter is bound until another node has stored the end"
	clauseEndMajority    clause = "an end needs a majority of the witnesses"
	clauseAskWitnesses   clause = "an omission needs a majority of the witnesses"
	clauseAdoptedBinding clause = "a restarted voter adopts its partner's suspension"
)

const (
	voterA = iota
	voterB
	voterC

	maxLogLength, maxSuspensionRestarts = 3, 2
)

type suspensionDisk struct {
	logLength                     uint8
	isBound, isEffective, isEnded bool
}

type suspensionState struct {
	disks [3]suspensionDisk
	// isRecovering reports a voter that has restarted and not joined. Only one voter at a time has an old disk.
	isRecovering [2]bool
	// copies has an earlier disk of A and of B, which is empty at first.
	copies                     [2]suspensionDisk
	witnessHasEnd              [3]bool
	isProposed                 bool
	proposedLength             uint8
	committedLength            uint8
	restartCount               uint8
	hasOmitted, hasLostCommits bool
}

func (s *suspensionState) countWitnesses(hasEnd bool) (count int) {
	for _, stored := range s.witnessHasEnd {
		if stored == hasEnd {
			count++
		}
	}
	return count
}

func (p protocol) commitEntry(s *suspensionState, first, second int) {
	isBlocked := second == voterC && s.disks[first].isBound && p.omitted != clauseBound
	if isBlocked || s.isRecovering[first] || second != voterC && s.isRecovering[second] || s.committedLength == maxLogLength {
		return
	}
	length := max(s.disks[first].logLength, s.disks[second].logLength)
	s.hasLostCommits = s.hasLostCommits || length < s.committedLength
	s.disks[first].logLength, s.disks[second].logLength, s.committedLength = length+1, length+1, length+1
}

// joinRaft gives voter the longest reported log, which it must hold before it counts as recovered.
func (p protocol) joinRaft(s *suspensionState, voter int, reporters ...int) {
	own, partner := &s.disks[voter], s.disks[1-voter]
	for _, reporter := range reporters {
		own.logLength = max(own.logLength, s.disks[reporter].logLength)
	}
	if partner.isBound && partner.isEffective && !partner.isEnded && p.omitted != clauseAdoptedBinding {
		own.isBound, own.isEffective = true, true
	}
	own.isEnded, s.isRecovering[voter] = own.isEnded || partner.isEnded, false
}

func (p protocol) mayOmitReport(s *suspensionState, voter int) bool {
	partner := s.disks[1-voter]
	isOpen := partner.isBound && !partner.isEnded && (partner.isEffective || p.omitted == clauseEffective)
	return isOpen && (s.countWitnesses(false) >= 2 || p.omitted == clauseAskWitnesses)
}

func (p protocol) mayRelease(s *suspensionState, voter int) bool {
	hasWitnesses := s.countWitnesses(true) >= 2 || s.countWitnesses(true) == 1 && p.omitted == clauseEndMajority
	return s.disks[voter].isEnded && (s.disks[1-voter].isEnded || hasWitnesses || p.omitted == clauseStoredEnd)
}

func (p protocol) listSuspensionTransitions() (steps []step[suspensionState]) {
	addStep := func(name string, isEnabled func(*suspensionState) bool, apply func(*suspensionState)) {
		steps = append(steps, step[suspensionState]{name, func(s *suspensionState) {
			if isEnabled(s) {
				apply(s)
			}
		}})
	}
	isAlways := func(*suspensionState) bool { return true }
	haveJoined := func(s *suspensionState) bool { return !slices.Contains(s.isRecovering[:], true) }
	addStep("A and B commit", isAlways, func(s *suspensionState) { p.commitEntry(s, voterA, voterB) })
	addStep("A, as the leader, proposes the suspension",
		func(s *suspensionState) bool {
			return !s.isProposed && haveJoined(s) && s.disks[voterA].logLength == s.committedLength
		},
		func(s *suspensionState) {
			s.isProposed, s.proposedLength, s.disks[voterA].isBound = true, s.committedLength, true
		})
	addStep("B accepts it",
		func(s *suspensionState) bool {
			a, b := s.disks[voterA], s.disks[voterB]
			// A commit of B and C gives B a later term, and a restart ends the session of the proposal.
			isFollower := s.restartCount == 0 && b.logLength <= a.logLength
			return a.isBound && !b.isEnded && isFollower && (b.logLength >= s.proposedLength || p.omitted == clauseLeaderLog)
		},
		func(s *suspensionState) { s.disks[voterB].isBound, s.disks[voterB].isEffective = true, true })
	addStep("A learns that", func(s *suspensionState) bool { return s.disks[voterA].isBound && s.disks[voterB].isEffective },
		func(s *suspensionState) { s.disks[voterA].isEffective = true })
	for voter, name := range []string{"A", "B"} {
		hasEnd := func(s *suspensionState) bool { return s.disks[voter].isEnded && !s.isRecovering[voter] }
		addStep(name+" and C commit", isAlways, func(s *suspensionState) { p.commitEntry(s, voter, voterC) })
		addStep(name+" stores the end", func(s *suspensionState) bool { return s.disks[voter].isBound },
			func(s *suspensionState) { s.disks[voter].isEnded = true })
		addStep(name+" stores the end at its partner", hasEnd, func(s *suspensionState) { s.disks[1-voter].isEnded = true })
		for witness := range len(suspensionState{}.witnessHasEnd) {
			addStep(fmt.Sprint(name, " stores the end at witness ", witness), hasEnd, func(s *suspensionState) { s.witnessHasEnd[witness] = true })
		}
		addStep(name+" is released", func(s *suspensionState) bool { return hasEnd(s) && p.mayRelease(s, voter) },
			func(s *suspensionState) { s.disks[voter].isBound = false })
		addStep(name+"'s disk is copied", isAlways, func(s *suspensionState) { s.copies[voter] = s.disks[voter] })
		addStep(name+" restarts on the copy",
			func(s *suspensionState) bool {
				return s.restartCount < maxSuspensionRestarts && !s.isRecovering[1-voter]
			},
			func(s *suspensionState) {
				s.disks[voter], s.isRecovering[voter], s.restartCount = s.copies[voter], true, s.restartCount+1
			})
		addStep(name+" joins with both reports", func(s *suspensionState) bool { return s.isRecovering[voter] },
			func(s *suspensionState) { p.joinRaft(s, voter, 1-voter, voterC) })
		addStep(name+" joins without the report of C", func(s *suspensionState) bool { return s.isRecovering[voter] && p.mayOmitReport(s, voter) },
			func(s *suspensionState) { p.joinRaft(s, voter, 1-voter); s.hasOmitted = true })
	}
	return steps
}

func TestSuspensionLosesNoCommit(t *testing.T) {
	hasLostCommits := func(s suspensionState) bool { return s.hasLostCommits }
	trace, stateCount := findShortestTrace(protocol{}.listSuspensionTransitions(), hasLostCommits)
	if t.Log("states:", stateCount); trace != nil {
		t.Errorf("counterexample: %s", strings.Join(trace, "; "))
	}
	if trace, _ := findShortestTrace(protocol{}.listSuspensionTransitions(), func(s suspensionState) bool { return s.hasOmitted }); trace == nil {
		t.Error("no voter restarts without the suspended one")
	}
	for _, omitted := range []clause{
		clauseBound, clauseLeaderLog, clauseEffective, clauseStoredEnd, clauseEndMajority, clauseAskWitnesses, clauseAdoptedBinding,
	} {
		if trace, _ := findShortestTrace(protocol{omitted}.listSuspensionTransitions(), hasLostCommits); trace == nil {
			t.Errorf("no trace loses a commit without the clause %q", omitted)
		}
	}
}
