package lock

import "github.com/galloway-freight/fencetx/internal/protocol"

// CreatesExpiredID reports whether access would create the record of an ID that is below its floor (rule N6).
func (table *Table) CreatesExpiredID(access *Access) bool {
	isCreation := access.Record.Value.Kind == protocol.ValueAbsent && access.Operation.Value.Kind != protocol.ValueAbsent
	return isCreation && table.IsExpired != nil && table.IsExpired(access.Record.Key)
}
