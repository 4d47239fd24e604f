package protocol

import "github.com/galloway-freight/fencetx/txerror"

// ReasonUnknownProcedure marks a procedure that a node lacks, as during an upgrade.
const ReasonUnknownProcedure = "unknown_procedure"

// NewUnknownProcedureError returns the error of a call that did not start because node lacks the procedure.
func NewUnknownProcedureError(name, node string) *txerror.Error {
	failure := txerror.New(txerror.Unimplemented, "procedure %.64q is not registered on %s", name, node)
	failure.Reason = ReasonUnknownProcedure
	return failure
}

// ReasonSiblingDeadlock marks the conflict of activities that wait for each other within one transaction.
const ReasonSiblingDeadlock = "sibling_deadlock"
