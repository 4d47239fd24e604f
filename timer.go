package fencetx

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/timers"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/walltime"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// Limits of a timer.
const (
	// MaxTimerNameBytes is the maximum length of Timer.Name.
	MaxTimerNameBytes = 1000
	// MaxTimerInputBytes is the maximum length of the encoded input of Procedure.Schedule.
	MaxTimerInputBytes = 64 << 10
)

// maxTimerYear keeps a due time within the range of RFC 3339.
const maxTimerYear = 9999

// ClusterTime is an interval that bounds the true time unless a majority of the sites has wrong clocks. Nothing is known
// about a deadline inside it.
type ClusterTime struct {
	// Earliest is not after the true time at the end of the reading. A deadline up to Earliest has passed.
	Earliest time.Time
	// Latest is not before the true time at the start of the reading. A deadline after Latest had not passed.
	Latest time.Time
}

// GetClusterTime reads the wall clocks of a majority of the sites, which takes one round trip to those. It needs the Tx
// of a procedure, and fails with CodeUnavailable if fewer answer.
func (tx *Tx) GetClusterTime(ctx context.Context) (ClusterTime, error) {
	if err := tx.checkInProcedure("GetClusterTime"); err != nil {
		return ClusterTime{}, err
	}
	result, err := tx.executor.RunCall(ctx, nodeapi.Call{Procedure: timers.ClusterTimeProcedure})
	if err != nil {
		return ClusterTime{}, err
	}
	interval := walltime.DecodeInterval(result)
	return ClusterTime{Earliest: time.Unix(0, int64(interval.Earliest)).UTC(), Latest: time.Unix(0, int64(interval.Latest)).UTC()}, nil
}

// SetCommitDeadline lets the work of tx, which must belong to a procedure, commit only before the cluster time deadline.
// The coordinator reads the time before its decision, and otherwise aborts the whole transaction with CodeExpired.
// Like a write, the deadline is undone if tx or an ancestor fails.
func (tx *Tx) SetCommitDeadline(ctx context.Context, deadline time.Time) error {
	if deadline.Unix() <= 0 || deadline.Year() > maxTimerYear {
		return txerror.New(CodeInvalidArgument, "commit deadline %s is outside the years 1970 to %d", deadline, maxTimerYear)
	}
	if err := tx.checkInProcedure("SetCommitDeadline"); err != nil {
		return err
	}
	var w wire.Writer
	w.PutInt(deadline.UnixMilli())
	_, err := tx.executor.RunCall(ctx, nodeapi.Call{Procedure: timers.CommitDeadlineProcedure, Arguments: w.Data})
	return err
}

// IsOneShotRoot reports whether tx belongs to a procedure that commits when it returns, so that no caller can delay that.
func (tx *Tx) IsOneShotRoot() bool {
	e, isInProcedure := tx.executor.(nodeapi.ProcedureExecutor)
	return isInProcedure && e.IsOneShotRoot()
}

// Timer identifies a durable timer by both of its fields. Store DueAt in a record in order to cancel the timer later.
type Timer struct {
	// Name has one namespace for all procedures of a cluster.
	Name string
	// DueAt is a cluster time. It is rounded up to a millisecond.
	DueAt time.Time
}

// Schedule creates or replaces timer, as a write of tx, which must belong to a procedure. Once cluster time has reached
// timer.DueAt, the cluster runs the procedure with input, in a transaction that also deletes the timer. So it commits
// exactly once. After any error it runs again, until it succeeds or the timer is cancelled.
func (p *Procedure[In, Out]) Schedule(ctx context.Context, tx *Tx, timer Timer, input In) error {
	header := timers.AppendRecordHeader(nil, p.name)
	record, err := p.input.encode(header, &input)
	if err != nil {
		return p.checkPayload("input", 0, err)
	}
	if length := len(record) - len(header); length > MaxTimerInputBytes {
		return txerror.New(CodeInvalidArgument, "input of timer %.64q has %d bytes, above the limit %d", timer.Name, length, MaxTimerInputBytes)
	}
	return tx.putTimer(ctx, timer, protocol.Value{Kind: protocol.ValueBytes, Bytes: record})
}

// CancelTimer deletes timer, if it exists, as a write of tx, which must belong to a procedure.
func (tx *Tx) CancelTimer(ctx context.Context, timer Timer) error {
	return tx.putTimer(ctx, timer, protocol.Value{})
}

func (tx *Tx) putTimer(ctx context.Context, timer Timer, value protocol.Value) error {
	switch {
	case timer.Name == "" || len(timer.Name) > MaxTimerNameBytes:
		return txerror.New(CodeInvalidArgument, "timer name %.64q has %d bytes; the length must be 1 to %d", timer.Name, len(timer.Name), MaxTimerNameBytes)
	case timer.DueAt.Unix() <= 0 || timer.DueAt.Year() > maxTimerYear:
		return txerror.New(CodeInvalidArgument, "timer %.64q is due at %s, outside the years 1970 to %d", timer.Name, timer.DueAt, maxTimerYear)
	}
	if err := tx.checkInProcedure("a timer"); err != nil {
		return err
	}
	key := protocol.NewTimerKey(protocol.DueTime(timer.DueAt.Add(time.Millisecond-1).UnixMilli()), timer.Name)
	operation := protocol.Operation{Kind: protocol.OperationPut, Key: key, Value: value}
	_, err := tx.executor.AccessRecord(ctx, tx.layout.LocateKey("", key.Name), operation)
	return err
}

func (tx *Tx) checkInProcedure(subject string) error {
	if _, isInProcedure := tx.executor.(nodeapi.ProcedureExecutor); !isInProcedure {
		return txerror.New(CodeInvalidArgument, "%s needs the Tx of a procedure; call one from this transaction", subject)
	}
	return nil
}
