package model

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"
)

// Hop batches lose, repeat and reorder their elements, and pass them through a relay (rule N14).

const (
	clauseEmptyFrom      clause = "an Outcomes without commits names the last commit before it"
	clauseHighestFrom    clause = "an Outcomes for several shards names the last commit of any of them"
	clauseShardMask      clause = "a shard ignores an Outcomes whose mask omits it"
	clauseRelayMerges    clause = "a relay merges the origin's fence before it forwards"
	clauseRewindDiscards clause = "a relay that rewinds its clock discards its elements"
	clauseLateRound      clause = "a shard applies no round below its cohort's release time"
)

func (p protocol) requireNoTrace(t *testing.T, trace []string) {
	t.Helper()
	if hasTrace := trace != nil; hasTrace != (p.omitted != "") {
		t.Errorf("without the clause %q the counterexample is: %q", p.omitted, strings.Join(trace, "; "))
	}
}

// streamState has a prepared transaction at a shard. Its coordinator may commit it, and then closes its release time.
type streamState struct {
	isCommitted, isClosed bool
	// The messages stay in the network. An empty one follows the commit if hasFrom.
	isCommitSent, isEmptySent, hasFrom bool
	isInstalled, isDiscarded           bool
}

func (p protocol) listStreamTransitions() []step[streamState] {
	return []step[streamState]{
		{"the coordinator commits", func(s *streamState) { s.isCommitted = s.isCommitted || !s.isClosed }},
		{"it sends the commit", func(s *streamState) { s.isCommitSent = s.isCommitted }},
		{"it closes the release time", func(s *streamState) { s.isClosed = true }},
		{"it sends an empty Outcomes", func(s *streamState) {
			if s.isClosed && s.isCommitSent == s.isCommitted {
				s.isEmptySent, s.hasFrom = true, s.isCommitted && p.omitted != clauseEmptyFrom
			}
		}},
		{"the commit arrives", func(s *streamState) { s.isInstalled = s.isInstalled || s.isCommitSent && !s.isDiscarded }},
		{"the empty Outcomes arrives", func(s *streamState) {
			s.isDiscarded = s.isDiscarded || s.isEmptySent && !s.isInstalled && !s.hasFrom
		}},
	}
}

func TestEmptyOutcomesDiscardsNoCommit(t *testing.T) {
	for _, p := range []protocol{{}, {clauseEmptyFrom}} {
		trace, _ := findShortestTrace(p.listStreamTransitions(), func(s streamState) bool { return s.isCommitted && s.isDiscarded })
		p.requireNoTrace(t, trace)
	}
	if trace, _ := findShortestTrace(protocol{}.listStreamTransitions(), func(s streamState) bool { return s.isDiscarded }); trace == nil {
		t.Error("an empty Outcomes cannot end an aborted transaction")
	}
}

const multicastShardCount, maxMulticastTime = 2, 3

// multicastState has the streams of one coordinator to the shards of one node. A timestamp t is the bit 1<<t of commits and
// installed. The last message of each kind stays in the network.
type multicastState struct {
	now                int8
	commits, installed [multicastShardCount]uint8
	// unicastClosed is that of the last message with all of a shard's commits.
	closed, unicastClosed                [multicastShardCount]int8
	mask, multicastFrom, multicastClosed int8
}

func (s *multicastState) getCommitsUpTo(shard int, closed int8) uint8 {
	return s.commits[shard] & (2<<closed - 1)
}

func (p protocol) sendMulticast(s *multicastState, mask int8) {
	s.mask, s.multicastFrom, s.multicastClosed = mask, 0, s.now
	for shard := range multicastShardCount {
		if mask>>shard&1 == 0 {
			continue
		}
		if p.omitted == clauseHighestFrom {
			s.multicastFrom = 0
		}
		s.multicastFrom = max(s.multicastFrom, int8(bits.Len8(s.commits[shard]))-1)
	}
}

func (p protocol) listMulticastTransitions() (transitions []step[multicastState]) {
	for mask := int8(0); mask < 1<<multicastShardCount; mask++ {
		transitions = append(transitions,
			step[multicastState]{fmt.Sprintf("a commit at the shards %02b", mask), func(s *multicastState) {
				if s.now < maxMulticastTime {
					s.now++
					for shard := range multicastShardCount {
						s.commits[shard] |= uint8(mask>>shard&1) << s.now
					}
				}
			}},
			step[multicastState]{fmt.Sprintf("a multicast to the shards %02b leaves", mask), func(s *multicastState) { p.sendMulticast(s, mask) }})
	}
	for shard := range multicastShardCount {
		transitions = append(transitions,
			step[multicastState]{fmt.Sprintf("the commits of shard %d leave", shard), func(s *multicastState) { s.unicastClosed[shard] = s.now }},
			step[multicastState]{fmt.Sprintf("the commits of shard %d arrive", shard), func(s *multicastState) {
				s.installed[shard] |= s.getCommitsUpTo(shard, s.unicastClosed[shard])
				s.closed[shard] = max(s.closed[shard], s.unicastClosed[shard])
			}},
			step[multicastState]{fmt.Sprintf("the multicast arrives at shard %d", shard), func(s *multicastState) {
				if (s.mask>>shard&1 != 0 || p.omitted == clauseShardMask) && s.multicastFrom <= s.closed[shard] {
					s.closed[shard] = max(s.closed[shard], s.multicastClosed)
				}
			}})
	}
	return transitions
}

func TestMulticastClosesNoMissingCommit(t *testing.T) {
	hasMissedCommit := func(s multicastState) bool {
		return s.getCommitsUpTo(0, s.closed[0])&^s.installed[0] != 0 || s.getCommitsUpTo(1, s.closed[1])&^s.installed[1] != 0
	}
	for _, p := range []protocol{{}, {clauseHighestFrom}, {clauseShardMask}} {
		trace, _ := findShortestTrace(p.listMulticastTransitions(), hasMissedCommit)
		p.requireNoTrace(t, trace)
	}
	isClosedByMulticast := func(s multicastState) bool {
		return s.installed[1] != 0 && s.closed[1] > s.unicastClosed[1] && s.closed[0] == s.closed[1]
	}
	if trace, _ := findShortestTrace(protocol{}.listMulticastTransitions(), isClosedByMulticast); trace == nil {
		t.Error("a multicast cannot raise a closed timestamp")
	}
}

// relayState has a release that depends on a fence: a clock reading past an orphan's quiesce time, or its revocation.
// A shard that applies the release without that fence lets the orphan see a later write.
type relayState struct {
	isSent, isQueued, isForwarded, isApplied        bool
	relayHasFence, batchHasFence, isAppliedUnfenced bool
}

func (p protocol) listRelayTransitions() []step[relayState] {
	return []step[relayState]{
		{"the coordinator passes the fence and sends the release", func(s *relayState) { s.isSent = true }},
		{"the relay receives it", func(s *relayState) {
			if s.isSent {
				s.isQueued, s.relayHasFence = true, s.relayHasFence || p.omitted != clauseRelayMerges
			}
		}},
		{"the relay rewinds its clock", func(s *relayState) {
			s.relayHasFence, s.isQueued = false, s.isQueued && p.omitted == clauseRewindDiscards
		}},
		{"the relay forwards it", func(s *relayState) {
			if s.isQueued {
				s.isQueued, s.isForwarded, s.batchHasFence = false, true, s.relayHasFence
			}
		}},
		{"the shard applies it", func(s *relayState) {
			s.isApplied = s.isApplied || s.isForwarded
			s.isAppliedUnfenced = s.isAppliedUnfenced || s.isForwarded && !s.batchHasFence
		}},
	}
}

func TestElementArrivesBehindItsFence(t *testing.T) {
	for _, p := range []protocol{{}, {clauseRelayMerges}, {clauseRewindDiscards}} {
		trace, _ := findShortestTrace(p.listRelayTransitions(), func(s relayState) bool { return s.isAppliedUnfenced })
		p.requireNoTrace(t, trace)
	}
	if trace, _ := findShortestTrace(protocol{}.listRelayTransitions(), func(s relayState) bool { return s.isApplied }); trace == nil {
		t.Error("the shard cannot apply the release")
	}
}

const cohortRoundCount = 3

// cohortState has one transaction, whose call to the shard is in flight with the release time 0. Round r, counted from 1, has
// the release time r. Rounds and acknowledgements stay in the network.
type cohortState struct {
	// joinRound is the first round that names the transaction, or 0.
	sentRound, joinRound int8
	isFull, isAcked      [cohortRoundCount + 1]bool
	quiesce              int8
	// A new leader of the shard has no appliedRound, but it has the logged cohortRelease.
	appliedRound, cohortRelease int8
	isMember, hasLock           bool
	ownRelease                  int8
}

func (s *cohortState) getRelease() int8 {
	if s.isMember {
		return max(s.ownRelease, s.cohortRelease)
	}
	return s.ownRelease
}

func (p protocol) applyRound(s *cohortState, round int8) {
	isLate := round < s.cohortRelease && p.omitted != clauseLateRound
	if round > s.sentRound || isLate || !s.isFull[round] && (s.appliedRound == 0 || round != s.appliedRound+1) {
		return
	}
	isEnrolled := s.joinRound != 0 && s.joinRound <= round
	switch {
	case isEnrolled && (s.isFull[round] || round == s.joinRound):
		s.isMember, s.ownRelease = true, max(s.ownRelease, round)
	case s.isFull[round] && s.hasLock:
		s.isMember, s.ownRelease = false, s.getRelease()
	case s.isFull[round]:
		// The shard forgets a transaction that is no member and has no lock.
		s.isMember, s.ownRelease = false, 0
	}
	s.appliedRound, s.cohortRelease, s.isAcked[round] = round, max(s.cohortRelease, round), true
}

func (p protocol) listCohortTransitions() []step[cohortState] {
	newSend := func(name string, isFull bool) step[cohortState] {
		return step[cohortState]{name, func(s *cohortState) {
			if s.sentRound < cohortRoundCount {
				s.sentRound++
				s.isFull[s.sentRound] = isFull
			}
		}}
	}
	transitions := []step[cohortState]{
		newSend("a full round leaves", true), newSend("a round of changes leaves", false),
		{"the transaction enrols", func(s *cohortState) {
			if s.joinRound == 0 {
				s.joinRound = s.sentRound + 1
			}
		}},
		{"the call takes its lock", func(s *cohortState) { s.hasLock = true }},
		{"the shard gets a new leader", func(s *cohortState) { s.appliedRound = 0 }},
	}
	for round := int8(1); round <= cohortRoundCount; round++ {
		transitions = append(transitions,
			step[cohortState]{fmt.Sprintf("round %d arrives", round), func(s *cohortState) { p.applyRound(s, round) }},
			step[cohortState]{fmt.Sprintf("acknowledgement %d arrives", round), func(s *cohortState) {
				if s.isAcked[round] && s.joinRound != 0 && s.joinRound <= round {
					s.quiesce = max(s.quiesce, round)
				}
			}})
	}
	return transitions
}

func TestLateRoundLowersNoReleaseTime(t *testing.T) {
	for _, p := range []protocol{{}, {clauseLateRound}} {
		trace, _ := findShortestTrace(p.listCohortTransitions(), func(s cohortState) bool { return s.hasLock && s.quiesce > s.getRelease() })
		p.requireNoTrace(t, trace)
	}
	isExtended := func(s cohortState) bool {
		return s.hasLock && s.quiesce == cohortRoundCount && !s.isFull[cohortRoundCount]
	}
	if trace, _ := findShortestTrace(protocol{}.listCohortTransitions(), isExtended); trace == nil {
		t.Error("a round of changes cannot extend the transaction")
	}
}
