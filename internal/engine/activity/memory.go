package activity

import (
	"github.com/galloway-freight/fencetx/internal/engine/memorybudget"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// operationBytes is the memory that a session keeps until its end for a finished subtransaction. Other operations take less.
	operationBytes = 550
	// No memory pressure refuses the first maxSmallOperationCount operations of a session.
	maxSmallOperationCount = 16
	// operationsPerReservation is the step in which a session reserves memory.
	operationsPerReservation = 256
)

// reserveOperation accounts for one more operation of the interactive transaction t, or refuses it.
func (t *root) reserveOperation() *txerror.Error {
	r, s := t.runtime, t.session
	count := s.operationCount + 1
	isCritical := count > maxSmallOperationCount && r.env.ReadMemoryPressure() == protocol.MemoryCritical
	if isCritical || !s.memory.TryResize(count/operationsPerReservation*operationsPerReservation*operationBytes) {
		return r.refuseRequest(protocol.MemoryRetryDelay, "has no memory for operation %d of transaction %s", count, t.id)
	}
	s.operationCount = count
	return nil
}

// RunWithMemory runs body while byteCount bytes of the node's memory budget are reserved for the decoded input of a.
func (a *Activity) RunWithMemory(byteCount int64, body func() ([]byte, error)) ([]byte, error) {
	r := a.tree.runtime
	reservation := memorybudget.Reservation{Budget: r.env.Memory}
	if !reservation.TryResize(byteCount) {
		r.mutex.Lock()
		defer r.unlockEngine()
		return nil, r.refuseRequest(protocol.MemoryRetryDelay, "has no memory for an input that decodes to about %d bytes", byteCount)
	}
	defer reservation.Close()
	return body()
}
