package lock

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
	"github.com/galloway-freight/fencetx/txerror"
)

// CreatesExpiredID reports whether access would create the record of an ID that is below its applied floor, or below
// a pending one, whose raise may already be acknowledged (rule N6).
func (table *Table) CreatesExpiredID(access *Access) bool {
	isCreation := access.Record.Value.Kind == protocol.ValueAbsent && access.Operation.Value.Kind != protocol.ValueAbsent
	return isCreation && (table.IsExpired != nil && table.IsExpired(access.Record.Key) ||
		table.IsBelowPendingFloor != nil && table.IsBelowPendingFloor(access.Record.Key, access.Transaction))
}

// newFloorError returns the error of an access for which CreatesExpiredID is true. A pending raise may still abort.
func (table *Table) newFloorError(access *Access) *txerror.Error {
	if key := access.Record.Key; table.IsExpired(key) {
		return idfloor.NewExpiredError(idfloor.ExtractUUID(key))
	}
	return table.newConflict(access, "has an ID below a floor that is being raised")
}

// HasMatchingValue reports whether isMatch accepts the record's value, or the pending write of a holder other than excluded.
func (r *Record) HasMatchingValue(excluded *Transaction, isMatch func(protocol.Value) bool) bool {
	if r.locks != nil && r.locks.totals.writers > 0 {
		for h := range r.locks.iterateHolders() {
			if value, _ := h.getValue(nil); h.transaction != excluded && isMatch(value) {
				return true
			}
		}
	}
	return !r.IsUnloaded && isMatch(r.Value)
}
