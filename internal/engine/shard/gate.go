package shard

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// gateRetryAfter is the retry hint of a call that an unfinished restore excludes.
const gateRetryAfter = time.Second

// restoreGate keeps applications from a shard while the restore of a backup is unfinished.
type restoreGate struct {
	// isOpen reports that every call may pass. A write of a metadata record resets it and isLoaded.
	isOpen bool
	// isLoaded reports that marker is the applied value of protocol.RestoreKey.
	isLoaded bool
	marker   protocol.RestoreMarker
	// drainedTerm is the term in which the leader last found no transaction from before the marker.
	drainedTerm uint64
	// incompleteUntil is the clock reading at the last call under an unfinished marker. Every restored record is older.
	incompleteUntil clock.Timestamp
}

// GetRestoreMarker returns the marker as of the last applied entry or, if there is none, that of a forced recovery's plan.
func (s *Replica) GetRestoreMarker() (protocol.RestoreMarker, error) {
	gate := &s.store.gate
	if !gate.isLoaded {
		value, err := s.GetCommitted(protocol.RestoreKey)
		if err != nil {
			return protocol.RestoreMarker{}, err
		}
		gate.marker, gate.isLoaded = protocol.DecodeRestoreMarker(value), true
	}
	if backupID := s.env.UnfinishedRestores[s.group]; backupID != "" && gate.marker.State == protocol.RestoreAbsent {
		return protocol.RestoreMarker{State: protocol.RestoreStarted, BackupID: backupID}, nil
	}
	return gate.marker, nil
}

// logPlannedMarker stores the marker of the plan, which later members of the group may not have.
func (l *Leader) logPlannedMarker() {
	if l.env.UnfinishedRestores[l.replica.group] == "" {
		return
	}
	if marker, err := l.replica.GetRestoreMarker(); err == nil && marker != l.replica.store.gate.marker {
		putRecordWrite(l.batcher.BeginRecords(), protocol.RestoreKey, marker.EncodeValue())
	}
}

// CheckRestoreGate returns the error with which call must be refused because of a restore, or nil.
func (l *Leader) CheckRestoreGate(call *protocol.Call) *txerror.Error {
	if l.replica.store.gate.isOpen {
		return nil
	}
	return l.checkMarker(call)
}

func (l *Leader) checkMarker(call *protocol.Call) *txerror.Error {
	gate, now := &l.replica.store.gate, l.env.Clock.GetNow()
	marker, err := l.replica.GetRestoreMarker()
	if err != nil {
		l.reportFailure(err)
		return txerror.New(txerror.Unavailable, "shard %s cannot read its store", l.getName())
	}
	if !marker.IsUnfinished() {
		gate.isOpen, gate.drainedTerm = gate.incompleteUntil <= l.versions.oldest, 0
		if call.Flags&protocol.CallSnapshot != 0 && call.Age < gate.incompleteUntil {
			return txerror.New(txerror.Unavailable, "snapshot timestamp %d precedes the end of a restore", call.Age)
		}
		return nil
	}
	gate.incompleteUntil = now
	if !isAllowedDuringRestore(call) {
		refusal := marker.NewRefusal(txerror.Unavailable)
		refusal.RetryAfter = gateRetryAfter
		return refusal
	}
	if gate.drainedTerm != l.term {
		l.evictAll()
		if l.hasCommittableTransaction() {
			return txerror.New(txerror.Unavailable, "shard %s has transactions from before the restore", l.getName())
		}
		gate.drainedTerm = l.term
	}
	return nil
}

// isAllowedDuringRestore also admits the changes of the topology. The scan procedure reads the marker itself.
func isAllowedDuringRestore(call *protocol.Call) bool {
	switch {
	case call.Flags&protocol.CallInteractive != 0:
		return false
	case call.Flags&protocol.CallOperation != 0:
		return protocol.GetOperationKey(call.Arguments).Space == protocol.SpaceMetadata
	default:
		name := string(call.ProcedureBytes)
		return call.Flags&protocol.CallPrepareOnly != 0 || name == protocol.RestoreProcedure || name == protocol.ScanProcedure
	}
}

// hasCommittableTransaction ignores an unprepared interactive transaction, because the gate refuses its prepare.
func (l *Leader) hasCommittableTransaction() (exists bool) {
	l.transactions.Visit(func(_ ident.TransactionID, t **transaction) {
		exists = exists || (*t).IsPrepared() || !(*t).IsInteractive
	})
	return exists || slices.ContainsFunc(l.originList, func(o *coordinatorState) bool { return o.slots.transactionCount > 0 })
}
