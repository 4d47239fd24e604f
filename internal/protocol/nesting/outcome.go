package nesting

import "github.com/galloway-freight/fencetx/txerror"

// ErrCanceled is the error of a child that its parent has cancelled.
var ErrCanceled = txerror.New(txerror.Canceled, "the parent canceled the activity")

// ErrCanceledAfterAcceptance fails a parent that has not learned that its Cancel came too late.
var ErrCanceledAfterAcceptance = txerror.New(txerror.Canceled,
	"a subtransaction was canceled after a relative had used its locks, and its parent did not call Wait")

// ErrPendingOperation fails a parent whose body ends while one of its goroutines waits for a result.
var ErrPendingOperation = txerror.New(txerror.InvalidArgument,
	"the transaction's function returned while another goroutine waited for one of its operations")

// ErrLateOperation fails the open ancestor of an interactive subtransaction that has committed before one of its operations.
var ErrLateOperation = txerror.New(txerror.InvalidArgument,
	"an operation began after the commit of its subtransaction, which may therefore have only a part of its writes")

// ErrRequiredFailed refuses the commit of a transaction, or the success of an alternative, after a required operation has failed.
var ErrRequiredFailed = txerror.New(txerror.InvalidArgument, "the transaction cannot commit, because a required operation failed")

type outcomeState uint8

const (
	stateRunning outcomeState = iota
	stateTentative
	stateAccepted
	stateFailed
)

// Outcome is the rule for a child's outcome (rule F7), which procedures, batches and sessions share.
//
// A child's writes belong to its parent exactly if it is accepted. One that succeeds is tentative until its
// parent receives the result, the parent's body ends, or a relative needs its lock. Cancel before that undoes
// it. A parent may succeed only if its own code knows of each child that was not accepted, and of each that
// was accepted in spite of Cancel. The zero value is a running child.
type Outcome struct {
	state                  outcomeState
	isReported, isCanceled bool
}

// IsRunning reports whether the child has yet to finish.
func (o Outcome) IsRunning() bool { return o.state == stateRunning }

// IsTentative reports whether the child has succeeded and can still be undone.
func (o Outcome) IsTentative() bool { return o.state == stateTentative }

// IsAccepted reports whether the child's writes belong to its parent.
func (o Outcome) IsAccepted() bool { return o.state == stateAccepted }

// IsCanceled reports whether the parent's code has called Cancel.
func (o Outcome) IsCanceled() bool { return o.isCanceled }

// IsReported reports whether MarkReported was called.
func (o Outcome) IsReported() bool { return o.isReported }

// MarkTentative records the success of a running child.
func (o *Outcome) MarkTentative() { o.state = stateTentative }

// MarkAccepted records the acceptance of a tentative child.
func (o *Outcome) MarkAccepted() { o.state = stateAccepted }

// MarkFailed records that a running child has failed, or that a tentative one is undone.
func (o *Outcome) MarkFailed() { o.state = stateFailed }

// MarkCanceled records a call of Cancel by the parent's code. The end of a context is not one.
func (o *Outcome) MarkCanceled() { o.isCanceled = true }

// MarkReported records that the parent's code receives the result or the error.
func (o *Outcome) MarkReported() { o.isReported = true }

// IsKnown reports whether the outcome is final and the parent's code knows it, so that the parent may forget the child.
func (o Outcome) IsKnown() bool {
	return (o.state >= stateAccepted && o.isReported) || (o.state == stateFailed && o.isCanceled)
}

// GetParentError returns the error of a parent whose body has succeeded, or nil. The child has finished, and
// childErr is its error if it has failed.
func (o Outcome) GetParentError(childErr error) error {
	switch {
	case o.IsKnown():
		return nil
	case o.state == stateFailed:
		return childErr
	case o.isCanceled:
		return ErrCanceledAfterAcceptance
	default:
		return nil
	}
}
