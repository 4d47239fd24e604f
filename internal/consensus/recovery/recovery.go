// Package recovery has the state and the rules with which a restarted replica returns to its group (rule F10).
//
// A restarted replica cannot tell whether its disk is old, so it may have forgotten votes and acknowledgements. Each was
// given to another member, which therefore has a term and a log at least as recent. Recovery has two steps:
//
//  1. The replica takes no part in Raft until every other voter and learner has reported its term and last
//     entry. They are those of the newest descriptor that it or any of them knows (rule N3). A suspension
//     exempts one of them.
//  2. It starts in the highest of those terms, with its vote spent. It votes, also for itself, only
//     for a log at least as recent as all reports, until it holds such a log from a leader.
//
// The same steps serve a single restart, a restart of all members, a new group and a new learner.
package recovery

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// phase only moves to its successor. A replica that must recover again gets a new Progress.
type phase byte

const (
	// phaseCollecting is the first step: the replica waits for reports.
	phaseCollecting phase = iota
	// phaseCatchingUp is the second step: the replica takes part in Raft with a restricted vote.
	phaseCatchingUp
	// phaseSyncing means that the replica has the leader's log, which is not yet on its disk.
	phaseSyncing
	phaseComplete
)

// Progress is the state of one recovery. The zero value is its start.
type Progress struct {
	phase phase
	// finalPosition is the record whose durability ends phaseSyncing.
	finalPosition storage.Position
	// NextRequestAt paces the requests for reports.
	NextRequestAt time.Duration
	// Copied is the last entry that the replica has copied from a learner.
	Copied entrylog.ID
}

func (p *Progress) enterPhase(next phase) {
	invariant.Check(next == p.phase+1, "a recovery passes its phases in order")
	p.phase = next
}

// HasJoined reports that the replica takes part in Raft.
func (p *Progress) HasJoined() bool { return p.phase != phaseCollecting }

// HasCaughtUp reports that the replica has had a log that it may vote for.
func (p *Progress) HasCaughtUp() bool { return p.phase >= phaseSyncing }

// IsComplete reports that this log is durable, so that the replica votes without restriction.
func (p *Progress) IsComplete() bool { return p.phase == phaseComplete }

// RecordJoin ends the first step.
func (p *Progress) RecordJoin() { p.enterPhase(phaseCatchingUp) }

// RecordCatchUp reports that the replica has caught up, with the write-ahead log records up to finalPosition.
func (p *Progress) RecordCatchUp(finalPosition storage.Position) {
	p.enterPhase(phaseSyncing)
	p.finalPosition = finalPosition
}

// TryComplete ends the recovery if the replica has caught up at or before durablePosition.
func (p *Progress) TryComplete(durablePosition storage.Position) bool {
	if p.phase == phaseSyncing && p.finalPosition <= durablePosition {
		p.enterPhase(phaseComplete)
	}
	return p.IsComplete()
}
