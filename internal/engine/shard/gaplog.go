package shard

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// The kinds of the records that change Replica.gaps.
const (
	// recordGap is a gap.Gap, which extends that of its coordinator.
	recordGap byte = iota + 40
	// recordGapIntent is the ID of a transaction whose logged locks are copied to the gap of its coordinator.
	recordGapIntent
	// recordGapCheck is a gap.Check.
	recordGapCheck
	// recordGapDiscard has no fields. It removes all gaps.
	recordGapDiscard
	// recordGapLedger is the gap.Ledger, in a checkpoint.
	recordGapLedger
)

func (l *Leader) beginGapRecord(kind byte) *wire.Writer {
	w := l.batcher.BeginRecord(kind)
	l.gapBatch = l.batcher.GetOpenBatch()
	return w
}

// applyGapRecord fails r if kind is not among the kinds above.
func (s *Replica) applyGapRecord(kind byte, r *wire.Reader) {
	switch kind {
	case recordGap:
		s.gaps.AddGap(gap.ReadGap(r))
	case recordGapIntent:
		id := protocol.GetTransactionID(r)
		if logged := s.transactions.getAll().Find(id); logged != nil {
			s.gaps.AddIntent(id, append(slices.Clip(logged.getEarlierChanges()), logged.changes)...)
		}
	case recordGapCheck:
		s.gaps.SetCheck(gap.ReadCheck(r))
	case recordGapDiscard:
		s.gaps.DiscardGaps()
	case recordGapLedger:
		s.gaps = gap.ReadLedger(r)
	default:
		r.Fail()
	}
}

// GetGapReport returns the committed gaps. isLeader is false, and the report empty, unless the replica leads.
func (s *Replica) GetGapReport() (report gap.Report, isLeader bool) {
	l := s.leader
	if l == nil {
		return report, false
	}
	isChecking := slices.ContainsFunc(l.originList, func(o *coordinatorState) bool { return o.check != nil })
	ownership, _ := s.GetOwnership() // The first call reports the error.
	return gap.Report{Shard: s.group, IsComplete: !isChecking && l.batcher.IsApplied(l.gapBatch),
		Gaps: s.gaps.ListGaps(), Intents: s.gaps.ListIntents(), OwnershipEpoch: ownership.Epoch, ReceivedMove: s.splitLog.received}, true
}

// DiscardGaps proposes the removal of the gaps. It has no effect unless the replica has a complete report, so that it
// removes nothing that an operator could not export.
func (s *Replica) DiscardGaps() {
	if report, _ := s.GetGapReport(); report.IsComplete && len(report.Gaps) > 0 {
		s.leader.beginGapRecord(recordGapDiscard)
	}
}

// ExportIntents passes each write of intents to visit.
func ExportIntents(visit func(inspection.ExportedItem) error, intents ...gap.Intent) error {
	for _, intent := range intents {
		writes, err := lock.ExportIntents(intent.Changes)
		for index := 0; index < len(writes) && err == nil; index++ {
			writes[index].Transaction = intent.ID
			err = visit(writes[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
