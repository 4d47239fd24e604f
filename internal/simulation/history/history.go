// Package history checks a record of nested transactions against the system's promises. It imports
// nothing from the engine.
//
// Commit timestamps only propose a serial order. Check executes the committed transactions in that
// order on its own model of the records, so a wrong timestamp causes a violation and cannot hide one.
//
// The recorder's obligations: every register write has a unique value, all Sequence values come from
// one counter, and the Finished values of a transaction's conflicting operations are in the order in
// which they took effect.
package history

import (
	"fmt"
	"strings"
)

// Sequence orders the recorded events in real time. 0 means that the event did not occur.
type Sequence uint64

// ValueKind is the type of a record.
type ValueKind uint8

// The value kinds.
const (
	ValueAbsent ValueKind = iota
	ValueRegister
	ValueCounter
)

// Value is the content of a record.
type Value struct {
	Kind   ValueKind
	Number int64
}

// String formats the value for a counterexample.
func (v Value) String() string {
	switch v.Kind {
	case ValueRegister:
		return fmt.Sprintf("register(%d)", v.Number)
	case ValueCounter:
		return fmt.Sprintf("counter(%d)", v.Number)
	default:
		return "absent"
	}
}

// OperationKind selects what an Operation does.
type OperationKind uint8

// The operation kinds.
const (
	OperationGet OperationKind = iota
	OperationPut
	OperationAdd
	// OperationInsert reads its record, and writes it if it is absent.
	OperationInsert
)

// AddResult is what an Add observed.
type AddResult uint8

// The results of an Add.
const (
	AddApplied AddResult = iota
	AddOutOfBounds
	AddNotFound
	AddNotCounter
)

// String formats the result for a counterexample.
func (r AddResult) String() string {
	return [...]string{"applied", "out_of_bounds", "not_found", "not_counter"}[r]
}

// Operation is one access to a record and its result.
type Operation struct {
	Kind OperationKind
	Key  string
	// Value is the result of a Get or the argument of a Put or an Insert.
	Value Value
	// Existing is the result of an Insert, or nil if the activity did not receive it.
	Existing              *Value
	Delta, Floor, Ceiling int64
	AddResult             AddResult
	// IsRequired marks an Add without which its transaction cannot commit. It is its only operation on Key.
	IsRequired bool
}

// String formats the operation for a counterexample.
func (o *Operation) String() string {
	switch o.Kind {
	case OperationGet:
		return fmt.Sprintf("get %s = %s", o.Key, o.Value)
	case OperationPut:
		return fmt.Sprintf("put %s %s", o.Key, o.Value)
	case OperationInsert:
		return fmt.Sprintf("insert %s %s = %v", o.Key, o.Value, o.Existing)
	default:
		return fmt.Sprintf("add %s %+d in [%d, %d] = %s", o.Key, o.Delta, o.Floor, o.Ceiling, o.AddResult)
	}
}

func (o *Operation) isWrite() bool {
	if o.Kind == OperationInsert {
		return o.Existing == nil || o.Existing.Kind == ValueAbsent
	}
	return o.Kind == OperationPut || o.Kind == OperationAdd && o.AddResult == AddApplied
}

// Status is what a parent learned about a Step.
type Status uint8

// The step statuses.
const (
	// StatusUndetermined means that the parent did not wait for the step or was fenced first. The step
	// is accepted if the parent is, and may have been accepted otherwise.
	StatusUndetermined Status = iota
	// StatusAccepted means that the step's reads and writes passed to the parent.
	StatusAccepted
	// StatusRejected means that the step's reads passed to the parent and its writes were undone.
	StatusRejected
	// StatusFailed means that nothing passed to the parent.
	StatusFailed
	// StatusCanceled means that the parent cancelled the step and did not wait for it. The step is undone
	// if the parent is accepted, and may have been accepted otherwise.
	StatusCanceled
)

// String formats the status for a counterexample.
func (s Status) String() string {
	return [...]string{"undetermined", "accepted", "rejected", "failed", "canceled"}[s]
}

// Step is an operation, or an activity with its operations and children.
type Step struct {
	// Description labels the step in a counterexample.
	Description string
	// Operation is nil for an activity.
	Operation *Operation
	Children  []*Step
	// Event is the key of the event that an activity has emitted, or "".
	Event string
	// Started and Received are when the parent started the step and learned its Status. Finished is
	// when an operation took effect or an activity returned.
	Started, Finished, Received Sequence
	// IsSuccess reports that the step finished in a state in which its parent could accept it.
	IsSuccess bool
	Status    Status
	// IsCanceled reports that the application cancelled the step, or that it is an alternative that has not won.
	IsCanceled bool
}

// hasData reports whether the step's reads are part of its parent's view.
func (s *Step) hasData() bool { return s.Status == StatusAccepted || s.Status == StatusRejected }

// mayWrite reports whether the acceptance of s could change a record.
func (s *Step) mayWrite() bool {
	if s.Operation != nil {
		return s.Operation.isWrite()
	}
	for _, child := range s.Children {
		if (child.Status == StatusAccepted || child.Status == StatusUndetermined) && child.mayWrite() {
			return true
		}
	}
	return false
}

func (s *Step) formatTree(text *strings.Builder, depth int) {
	fmt.Fprintf(text, "%s[%d %d %d] %s ", strings.Repeat("  ", depth), s.Started, s.Finished, s.Received, s.Status)
	if s.Operation != nil {
		fmt.Fprintf(text, "%s ", s.Operation)
	}
	fmt.Fprintln(text, s.Description)
	for _, child := range s.Children {
		child.formatTree(text, depth+1)
	}
}

// Outcome is what a client learned about its transaction.
type Outcome uint8

// The outcomes.
const (
	OutcomeUnknown Outcome = iota
	OutcomeCommitted
	OutcomeAborted
)

// Transaction is one attempt of a top-level transaction.
type Transaction struct {
	Name       string
	Root       *Step
	IsSnapshot bool
	Outcome    Outcome
	// Acknowledged is when the client learned Outcome.
	Acknowledged Sequence
	// FreshFrom is when the client sent a snapshot request that must be fresh, if it received the root's result or error.
	// For a result from a node's copies it precedes the request by the accepted staleness.
	FreshFrom Sequence
	// Timestamp is the commit or snapshot timestamp that the client received, or 0.
	Timestamp int64
	// LoggedTimestamp is the commit timestamp that a coordinator reported to have logged, or 0.
	LoggedTimestamp int64
	// Logged is when a replica first applied the commit.
	Logged Sequence
}

// String formats the transaction as a tree. Each line starts with [Started Finished Received].
func (t *Transaction) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "transaction %s outcome=%s timestamp=%d logged_timestamp=%d\n",
		t.Name, [...]string{"unknown", "committed", "aborted"}[t.Outcome], t.Timestamp, t.LoggedTimestamp)
	t.Root.formatTree(&text, 1)
	return text.String()
}
