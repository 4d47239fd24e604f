package history

import "time"

// The values of Probe.Role.
const (
	// RoleWriter appends its Attempt to every list of the probe and increments every counter.
	RoleWriter = "writer"
	// RoleReader reads records in nested calls, which ignore their cancellation. It changes nothing.
	RoleReader = "reader"
	// RoleSnapshot is RoleReader in a snapshot.
	RoleSnapshot = "snapshot"
	// RoleLockTest locks every record without waiting, after all other transactions of the probe.
	RoleLockTest = "lock_test"
	// RoleFinal reads every record under locks after the last fault.
	RoleFinal = "final"
)

// The values of Probe.Mode. The default is a single one-shot transaction.
const (
	// ModeInteractive is an interactive transaction that calls the root procedure.
	ModeInteractive = "interactive"
	// ModeIdempotent is run by two clients in turn, with retries, under one idempotency key.
	ModeIdempotent = "idempotent"
)

// Probe is one transaction, or the view of one of its activities. Each probe has records of its own,
// which are initially absent. An absent list is empty and an absent counter is 0.
type Probe struct {
	Number int `json:"number"`
	// Attempt identifies the transaction among those of the probe, from 1.
	Attempt int    `json:"attempt"`
	Role    string `json:"role"`
	Mode    string `json:"mode,omitempty"`
	// RootID distinguishes, in views, the roots of an Attempt that runs several times. It is 0 before format version 3.
	RootID uint32 `json:"root_id,omitempty"`
	// Timeout is the limit of the transaction at its coordinator.
	Timeout time.Duration `json:"timeout_ns,omitempty"`
	// Steps are a serial execution of what the activity received: from its parent, its own
	// operations and its children.
	Steps []Step `json:"steps,omitempty"`
	// Elapsed is a lower bound of the time from the transaction's Start to the last moment at which
	// the activity received data or was not cancelled. It is a sum of durations on the nodes' real clocks.
	Elapsed time.Duration `json:"elapsed_ns,omitempty"`
	// IsRootEnd marks an entry that is no view: Elapsed is when the root failed or was cancelled.
	IsRootEnd bool `json:"is_root_end,omitempty"`
	// RefusalCount counts the operations and calls that the activity tried in vain after its cancellation.
	RefusalCount int `json:"refusals,omitempty"`
}

// GetAbortTime returns a time by which the transaction, whose request lasted from start to end, has
// committed or aborted. isOutcomeUnknown reports that its node did not answer.
func (p *Probe) GetAbortTime(start, end time.Duration, isOutcomeUnknown bool) time.Duration {
	switch {
	case p.Mode != "":
		// One of several requests may have been lost, the last one included.
		return end + p.Timeout
	case isOutcomeUnknown || p.Role == RoleSnapshot:
		// A snapshot's error does not say whether its node answered.
		return max(end, start+p.Timeout)
	default:
		return end
	}
}

// The values of Step.Kind.
const (
	// StepReadList received List.
	StepReadList = "read_list"
	// StepAppend appended the transaction's Attempt to the list.
	StepAppend = "append"
	// StepReadCounter received Count.
	StepReadCounter = "read_counter"
	// StepIncrement added 1 to the counter.
	StepIncrement = "increment"
	// StepEqual is a successful escrow Add of 0 whose floor and ceiling are Count.
	StepEqual = "equal"
	// StepUnequal is the same Add, out of bounds.
	StepUnequal = "unequal"
)

// Step is one operation on the probe's record with the index Record.
type Step struct {
	Kind   string `json:"kind"`
	Record int    `json:"record"`
	List   []int  `json:"list,omitempty"`
	Count  int64  `json:"count,omitempty"`
}
