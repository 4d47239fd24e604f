package model

import (
	"strings"
	"testing"
)

// A transaction has one lock on a record that a split moves (rule S4). It is a read or a write, and the source has
// voted for the write with its reply or has not. The root extends, suspends its extension, commits or aborts at any
// time, and each message is delayed for any time. Messages carry the clock, so one clock stands for all.
//
// While the root may use its view, the shard that serves the record must have the lock. A commit must go to the shard
// that has the write, after that shard's vote. The split must abort nothing, and an abort must be confirmed only once
// no shard has the lock.

const (
	clauseMoveReadLocks  clause = "read locks move too"
	clauseWithdrawVote   clause = "a vote is withdrawn before its locks move"
	clauseRunningRoot    clause = "only a root that has not asked for votes confirms a withdrawal"
	clauseHoldVotes      clause = "the source does not vote between its question and the cut"
	clauseVoteNames      clause = "the source's vote names the target"
	clauseVoteAwaits     clause = "the target votes only once it has the locks"
	clauseAckNames       clause = "the source's acknowledgement of an extension names the target"
	clauseCohortRelease  clause = "a moved lock lasts until each release time that the target has acknowledged"
	clauseReleaseAckName clause = "the source's acknowledgement of a release names the target"
)

const maxSplitTime, splitDeadline = 3, 2

type splitViolation uint8

const (
	splitIsSafe splitViolation = iota
	splitLosesLock
	splitLosesWrite
	splitAbortsTransaction
	splitConfirmsEarly
)

type splitRootPhase uint8

const (
	splitRootUnstarted splitRootPhase = iota
	splitRootRunning
	splitRootPreparing
	splitRootCommitted
	splitRootAborted
)

type splitVote uint8

const (
	voteUnneeded splitVote = iota
	voteNeeded
	voteRequested
	voteSent
	voteReceived
)

// splitShard is one shard, and what the root knows of it.
type splitShard struct {
	hasLock, isPrepared, isMember bool
	release, cohortRelease        uint8
	// round is the release time of the round in flight, ack that of the acknowledgement in flight, or 0.
	round, ack, acked uint8
	vote              splitVote
}

func (s *splitShard) getRelease() uint8 {
	if s.isMember {
		return max(s.release, s.cohortRelease)
	}
	return s.release
}

type splitLockState struct {
	now, quiesce   uint8
	phase          splitRootPhase
	isWrite        bool
	source, target splitShard
	// isAsked and isAnswered describe the withdrawal of the source's vote.
	isDraining, isAsked, isAnswered, isWithdrawn bool
	isCut, isMoved, isTargetServing              bool
	movedRelease                                 uint8
	ackNamesTarget, voteNamesTarget, knowsTarget bool
	violation                                    splitViolation
}

func (s *splitLockState) isRootActive() bool {
	return (s.phase == splitRootRunning || s.phase == splitRootPreparing) && s.now < s.quiesce
}

func newSplitStart(name string, isWrite, hasVoted bool) step[splitLockState] {
	return step[splitLockState]{name, func(s *splitLockState) {
		if s.phase != splitRootUnstarted {
			return
		}
		s.phase, s.isWrite, s.quiesce = splitRootRunning, isWrite, splitDeadline
		s.source = splitShard{hasLock: true, isPrepared: hasVoted, release: splitDeadline}
		if hasVoted {
			s.source.vote = voteReceived
		} else if isWrite {
			s.source.vote = voteNeeded
		}
	}}
}

// listSplitShardSteps returns the steps that are equal for both shards.
func (p protocol) listSplitShardSteps(name string, isTarget bool) []step[splitLockState] {
	newStep := func(action string, apply func(*splitLockState, *splitShard)) step[splitLockState] {
		return step[splitLockState]{name + ": " + action, func(s *splitLockState) {
			if isTarget {
				apply(s, &s.target)
			} else {
				apply(s, &s.source)
			}
		}}
	}
	return []step[splitLockState]{
		newStep("the root sends a round", func(s *splitLockState, shard *splitShard) {
			// A round that raises no release time changes nothing.
			if s.isRootActive() && s.now > 0 && (!isTarget || s.knowsTarget) {
				shard.round = s.now + splitDeadline
			}
		}),
		newStep("applies a round", func(s *splitLockState, shard *splitShard) {
			if shard.round == 0 {
				return
			}
			shard.isMember, shard.cohortRelease = true, max(shard.cohortRelease, shard.round)
			shard.ack, shard.round = shard.round, 0
			if !isTarget {
				s.ackNamesTarget = s.isMoved && p.omitted != clauseAckNames
			}
		}),
		newStep("the root receives the acknowledgement", func(s *splitLockState, shard *splitShard) {
			if shard.ack != 0 && !isTarget && s.ackNamesTarget {
				s.knowsTarget = true
			}
			shard.acked, shard.ack = max(shard.acked, shard.ack), 0
		}),
		newStep("the member leaves", func(_ *splitLockState, shard *splitShard) {
			shard.release, shard.isMember = shard.getRelease(), false
			if !shard.hasLock {
				shard.release = 0
			}
		}),
		newStep("the lock expires or is released", func(s *splitLockState, shard *splitShard) {
			if s.phase == splitRootAborted || !shard.isPrepared && s.now >= shard.getRelease() {
				shard.hasLock = false
			}
		}),
		newStep("the root asks for a vote", func(s *splitLockState, shard *splitShard) {
			if s.isRootActive() && shard.vote == voteNeeded {
				s.phase, shard.vote = splitRootPreparing, voteRequested
			}
		}),
		newStep("the root receives the vote", func(s *splitLockState, shard *splitShard) {
			if shard.vote != voteSent {
				return
			}
			shard.vote = voteReceived
			if !isTarget && s.voteNamesTarget {
				s.knowsTarget = true
				s.target.vote = voteNeeded
			}
		}),
	}
}

func (p protocol) voteAtSource(s *splitLockState) {
	isPaused := s.isDraining && p.omitted != clauseHoldVotes
	if s.source.vote == voteRequested && !isPaused && (s.source.hasLock || s.isMoved) {
		s.source.isPrepared, s.source.vote, s.voteNamesTarget = true, voteSent, s.isMoved && p.omitted != clauseVoteNames
	}
}

func (p protocol) voteAtTarget(s *splitLockState) {
	switch {
	case s.target.vote != voteRequested, !s.isTargetServing && p.omitted != clauseVoteAwaits:
	case s.target.hasLock:
		s.target.isPrepared, s.target.vote = true, voteSent
	case s.isRootActive():
		s.violation = splitAbortsTransaction
	}
}

func (p protocol) answerWithdrawal(s *splitLockState) {
	if !s.isAsked || s.phase != splitRootRunning && p.omitted != clauseRunningRoot {
		return
	}
	s.isAsked, s.isAnswered = false, true
	if s.phase == splitRootRunning && s.isWrite {
		s.source.vote = voteNeeded
	}
}

func (p protocol) cutSource(s *splitLockState) {
	mayMove := !s.source.hasLock || !s.source.isPrepared || s.isWithdrawn || p.omitted == clauseWithdrawVote
	if !s.isDraining || !mayMove {
		return
	}
	s.isDraining, s.isCut, s.movedRelease = false, true, s.source.getRelease()
	s.isMoved = s.source.hasLock && (s.isWrite || p.omitted != clauseMoveReadLocks)
	s.source.hasLock = false
}

func (p protocol) activateTarget(s *splitLockState) {
	if !s.isCut || s.isTargetServing {
		return
	}
	s.isTargetServing, s.target.hasLock, s.target.release = true, s.isMoved, s.movedRelease
	if p.omitted != clauseCohortRelease {
		s.target.release = max(s.target.release, s.target.cohortRelease)
	}
}

func commitSplitRoot(s *splitLockState) {
	hasVote := func(shard splitShard) bool { return shard.vote == voteUnneeded || shard.vote == voteReceived }
	if s.isRootActive() && hasVote(s.source) && hasVote(s.target) {
		s.phase = splitRootCommitted
	}
}

// confirmSplitAbort asks the shards that the root knows, and those that they name.
func (p protocol) confirmSplitAbort(s *splitLockState) {
	if s.phase != splitRootAborted || s.source.hasLock {
		return
	}
	asksTarget := s.knowsTarget || s.isCut && p.omitted != clauseReleaseAckName
	if !asksTarget && (s.target.hasLock || s.isMoved && !s.isTargetServing) {
		s.violation = splitConfirmsEarly
	}
}

func (p protocol) listSplitLockTransitions() []step[splitLockState] {
	steps := []step[splitLockState]{
		newSplitStart("the transaction reads", false, false),
		newSplitStart("the transaction writes", true, false),
		newSplitStart("the transaction writes and gets a vote", true, true),
		{"the clock advances", func(s *splitLockState) {
			if s.isRootActive() {
				s.now = min(s.now+1, maxSplitTime)
			}
		}},
		{"the root raises its quiesce time", func(s *splitLockState) {
			if s.isRootActive() && s.knowsTarget {
				s.quiesce = max(s.quiesce, min(s.source.acked, s.target.acked))
			} else if s.isRootActive() {
				s.quiesce = max(s.quiesce, s.source.acked)
			}
		}},
		{"the source starts a drain", func(s *splitLockState) {
			if s.phase != splitRootUnstarted && !s.isCut && !s.isDraining {
				s.isDraining, s.isAsked = true, true
			}
		}},
		{"the source gives up the drain", func(s *splitLockState) {
			s.isDraining, s.isAsked, s.isAnswered, s.isWithdrawn = false, false, false, false
		}},
		{"the root confirms the withdrawal", p.answerWithdrawal},
		{"the source receives the confirmation", func(s *splitLockState) { s.isWithdrawn = s.isAnswered }},
		{"the source cuts", p.cutSource},
		{"the target logs the locks and serves", p.activateTarget},
		{"the target's question reaches the root", func(s *splitLockState) {
			if s.target.hasLock {
				s.knowsTarget = true
			}
		}},
		{"the source votes", p.voteAtSource},
		{"the target votes", p.voteAtTarget},
		{"the root commits", commitSplitRoot},
		{"the root aborts", func(s *splitLockState) {
			if s.phase == splitRootRunning || s.phase == splitRootPreparing {
				s.phase = splitRootAborted
			}
		}},
		{"the root confirms the abort", p.confirmSplitAbort},
	}
	steps = append(append(steps, p.listSplitShardSteps("source", false)...), p.listSplitShardSteps("target", true)...)
	for index, original := range steps {
		steps[index].apply = func(s *splitLockState) {
			original.apply(s)
			s.forgetExtension()
		}
	}
	return steps
}

// forgetExtension merges the states that differ only in the extension of a root that has ended.
func (s *splitLockState) forgetExtension() {
	if s.phase == splitRootUnstarted || s.isRootActive() {
		return
	}
	s.quiesce, s.movedRelease, s.ackNamesTarget = 0, 0, false
	for _, shard := range []*splitShard{&s.source, &s.target} {
		*shard = splitShard{hasLock: shard.hasLock, isPrepared: shard.isPrepared, vote: shard.vote}
	}
}

func findSplitViolation(s splitLockState) splitViolation {
	switch {
	case s.isRootActive() && (!s.isCut && !s.source.hasLock || s.isTargetServing && !s.target.hasLock):
		return splitLosesLock
	case s.phase == splitRootCommitted && s.isWrite && s.isCut && s.target.vote != voteReceived:
		return splitLosesWrite
	default:
		return s.violation
	}
}

func TestSplitKeepsLocks(t *testing.T) {
	if testing.Short() {
		t.Skip("the search visits millions of states")
	}
	t.Parallel()
	transitions := protocol{}.listSplitLockTransitions()
	trace, stateCount := findShortestTrace(transitions, func(s splitLockState) bool { return findSplitViolation(s) != splitIsSafe })
	if trace != nil {
		t.Fatalf("counterexample: %s", strings.Join(trace, "; "))
	}
	t.Logf("%d states", stateCount)
	isExtendedAndCommitted := func(s splitLockState) bool {
		return s.phase == splitRootCommitted && s.target.isPrepared && s.now > splitDeadline
	}
	if trace, _ := findShortestTrace(transitions, isExtendedAndCommitted); trace == nil {
		t.Error("no moved write commits after its first release time")
	}
}

func TestEachSplitLockClauseIsNecessary(t *testing.T) {
	t.Parallel()
	for omitted, expected := range map[clause]splitViolation{
		clauseMoveReadLocks:  splitLosesLock,
		clauseWithdrawVote:   splitLosesWrite,
		clauseRunningRoot:    splitLosesWrite,
		clauseHoldVotes:      splitLosesWrite,
		clauseVoteNames:      splitLosesWrite,
		clauseVoteAwaits:     splitAbortsTransaction,
		clauseAckNames:       splitLosesLock,
		clauseCohortRelease:  splitLosesLock,
		clauseReleaseAckName: splitConfirmsEarly,
	} {
		isViolated := func(s splitLockState) bool { return findSplitViolation(s) == expected }
		trace, _ := findShortestTrace(protocol{omitted}.listSplitLockTransitions(), isViolated)
		if trace == nil {
			t.Errorf("no trace reaches violation %d without the clause %q", expected, omitted)
		}
		t.Logf("without %q, %d steps: %s", omitted, len(trace), strings.Join(trace, "; "))
	}
}
