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

// ReasonIndexBuilding marks the refusal of a read of an index that lacks too many stored records.
const ReasonIndexBuilding = "index_building"

// NewUnknownIndexError returns the error of a read of an index that node lacks.
func NewUnknownIndexError(name, node string) *txerror.Error {
	return txerror.New(txerror.Unimplemented, "index %.64q is not registered on %s", name, node)
}
