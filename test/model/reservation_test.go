package model

import "testing"

// Rule N8 for one prepared transaction of the owner. The log is one committed state and one proposed entry, which
// an election commits or drops. A deposed leader may act until it notices, but nothing that it proposes commits.

const (
	clauseInterimIsSilent  clause = "an interim leader reports no outcome"
	clauseKeepTermOpen     clause = "an interim leader's entries and outcomes leave the term open"
	clauseLogRevocation    clause = "a revocation counts once it is applied"
	clauseCheckReservation clause = "the owner resumes only a term that the log reserves"
	clauseMergeReadings    clause = "a resumed owner ticks above the readings in the log"
	clauseDropProposals    clause = "a proposal does not outlive its leadership"
)

const reservationElectionCount, reservationReleaseTime = 4, 2

type reservationEntry uint8

const (
	entryNone reservationEntry = iota
	entryReserve
	entryCancel
	entryRevoke
	entryDecide
	entryClose
)

type reservationState struct {
	// The committed log.
	isReserved, isRevoked, isCommitted bool
	closed                             uint8
	proposed                           reservationEntry

	electionCount uint8
	// isOwnerDeposed reports that another node leads. isInterim and isRevoking describe the current leader.
	isOwnerDeposed, isInterim, isRevoking bool
	// hasLostRoots reports that the owner has crashed or ended the term, and hasResumed that it has continued it.
	hasLostRoots, hasResumed bool
	ownerClock               uint8
	// hasDecided reports that the root has proposed its decision, and hasStaleDecision that the log never got it.
	hasDecided, hasStaleDecision bool
	// isAbortVisible reports that a client was told of an abort, or that a shard has dropped the prepared lock.
	isAbortVisible bool
}

type reservationModel struct{ omitted clause }

func (m reservationModel) commitEntry(s *reservationState) {
	switch s.proposed {
	case entryReserve:
		s.isReserved = true
	case entryCancel:
		s.isReserved = false
	case entryRevoke:
		s.isReserved, s.isRevoked, s.isInterim = false, true, false
	case entryDecide:
		s.isCommitted = true
	case entryClose:
		s.closed = min(s.closed+1, reservationReleaseTime)
	case entryNone:
	}
	s.proposed = entryNone
}

func (m reservationModel) electLeader(s *reservationState, isOwner bool) {
	if s.electionCount == reservationElectionCount {
		return
	}
	s.electionCount++
	s.hasStaleDecision = s.hasStaleDecision || s.proposed == entryDecide && m.omitted == clauseDropProposals
	s.proposed, s.isRevoking = entryNone, false
	mayResume := isOwner && !s.hasLostRoots && (s.isReserved || m.omitted == clauseCheckReservation)
	s.isOwnerDeposed, s.isInterim = !mayResume, !mayResume && s.isReserved
	s.hasResumed = s.hasResumed || mayResume
	if mayResume && m.omitted != clauseMergeReadings {
		s.ownerClock = max(s.ownerClock, s.closed)
	}
}

// isTermClosed reports that the current leader treats every transaction of the term without a decision as aborted.
func (m reservationModel) isTermClosed(s *reservationState) bool {
	return s.isOwnerDeposed && (!s.isInterim || s.isRevoking && m.omitted == clauseLogRevocation)
}

func (m reservationModel) listSteps() []step[reservationState] {
	newProposal := func(name string, entry reservationEntry, mayPropose func(*reservationState) bool) step[reservationState] {
		return step[reservationState]{name, func(s *reservationState) {
			if s.proposed == entryNone && mayPropose(s) {
				s.proposed = entry
				s.hasDecided = s.hasDecided || entry == entryDecide
				s.isRevoking = s.isRevoking || entry == entryRevoke
			}
		}}
	}
	newAbort := func(name string, isVisible func(*reservationState) bool) step[reservationState] {
		return step[reservationState]{name, func(s *reservationState) {
			s.isAbortVisible = s.isAbortVisible || !s.isCommitted && isVisible(s)
		}}
	}
	ownsTerm := func(s *reservationState) bool { return !s.isOwnerDeposed && !s.hasLostRoots }
	return []step[reservationState]{
		newProposal("the owner proposes the reservation", entryReserve, ownsTerm),
		newProposal("the owner cancels the reservation", entryCancel, ownsTerm),
		newProposal("the owner proposes the decision", entryDecide, func(s *reservationState) bool {
			return ownsTerm(s) && (!s.hasDecided && s.ownerClock < reservationReleaseTime || s.hasStaleDecision)
		}),
		newProposal("the interim leader proposes the revocation", entryRevoke, func(s *reservationState) bool { return s.isInterim }),
		newProposal("a successor closes a timestamp", entryClose, func(s *reservationState) bool { return s.isOwnerDeposed }),
		{"the proposed entry commits", m.commitEntry},
		{"another node is elected", func(s *reservationState) { m.electLeader(s, false) }},
		{"the owner is elected", func(s *reservationState) { m.electLeader(s, true) }},
		{"the owner loses its roots", func(s *reservationState) { s.hasLostRoots = true }},
		{"the owner's clock advances", func(s *reservationState) { s.ownerClock = min(s.ownerClock+1, reservationReleaseTime) }},
		newAbort("a successor reports an abort", func(s *reservationState) bool {
			return m.isTermClosed(s) || s.isInterim && m.omitted == clauseInterimIsSilent
		}),
		newAbort("a shard completes the term", func(s *reservationState) bool {
			return m.isTermClosed(s) || s.isInterim && m.omitted == clauseKeepTermOpen
		}),
		newAbort("a shard sees its release time closed", func(s *reservationState) bool { return s.closed >= reservationReleaseTime }),
		newAbort("the owner reports a lost decision", func(s *reservationState) bool {
			return ownsTerm(s) && s.hasDecided && s.proposed != entryDecide
		}),
	}
}

func isTornByElection(s reservationState) bool { return s.isCommitted && s.isAbortVisible }

func TestReservedTermHasOneOutcome(t *testing.T) {
	steps := reservationModel{}.listSteps()
	trace, stateCount := findShortestTrace(steps, isTornByElection)
	if trace != nil {
		t.Errorf("an aborted transaction commits after %q", trace)
	}
	t.Logf("%d states", stateCount)
	for name, isTarget := range map[string]func(reservationState) bool{
		"a commit after an interim leader": func(s reservationState) bool { return s.isCommitted && s.hasResumed && s.closed > 0 },
		"an abort by a revocation":         func(s reservationState) bool { return s.isRevoked && s.isAbortVisible },
	} {
		if trace, _ := findShortestTrace(steps, isTarget); trace == nil {
			t.Errorf("%s is unreachable", name)
		}
	}
}

func TestEachReservationClauseIsNecessary(t *testing.T) {
	for _, omitted := range []clause{
		clauseInterimIsSilent, clauseKeepTermOpen, clauseLogRevocation, clauseCheckReservation, clauseMergeReadings, clauseDropProposals,
	} {
		trace, _ := findShortestTrace(reservationModel{omitted: omitted}.listSteps(), isTornByElection)
		if trace == nil {
			t.Errorf("no aborted transaction commits without the clause %q", omitted)
		}
		t.Logf("without %q: %q", omitted, trace)
	}
}
