package activity

import (
	"cmp"
	"time"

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
	// A session waits for memory for minMemoryWait, which covers a new measurement, plus its age divided by
	// memoryWaitDivisor. So the youngest abort first, and a retry, which keeps its age, outlasts them.
	minMemoryWait, maxMemoryWait, memoryWaitDivisor = 1500 * time.Millisecond, 10 * time.Second, 4
)

// reserveOperation accounts for one more operation of the interactive transaction t, or refuses it.
func (t *root) reserveOperation() *txerror.Error {
	r, s := t.runtime, t.session
	count := s.operationCount + 1
	isCritical := count > maxSmallOperationCount && r.env.ReadMemoryPressure() == protocol.MemoryCritical
	if isCritical || !s.memory.TryResize(count/operationsPerReservation*operationsPerReservation*operationBytes) {
		return t.refuseForMemory(count)
	}
	s.operationCount, s.refusedAt = count, 0
	return nil
}

// refuseForMemory aborts t after a wait, because it may wait for the memory of sessions that wait for its own.
func (t *root) refuseForMemory(operationNumber int64) *txerror.Error {
	r, s, now := t.runtime, t.session, t.runtime.env.Clock.GetNow()
	s.refusedAt = cmp.Or(s.refusedAt, now)
	if now.Sub(s.refusedAt) < min(minMemoryWait+max(s.refusedAt.Sub(t.age), 0)/memoryWaitDivisor, maxMemoryWait) {
		return r.refuseRequest(protocol.MemoryRetryDelay, "has no memory for operation %d of transaction %s", operationNumber, t.id)
	}
	cause := txerror.New(txerror.Conflict, "transaction %s has waited %s for the memory of operation %d at a node that is near its memory limit",
		t.id, now.Sub(s.refusedAt).Round(time.Millisecond), operationNumber)
	t.fenceTree(cause)
	return cause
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
