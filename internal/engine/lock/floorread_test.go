package lock

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

func TestOpenTransactionLocksFloor(t *testing.T) {
	f, reader := newFixture(t, 1), newTransaction(1)
	f.record.Key.Space, reader.IsInteractive = protocol.SpaceFloor, true
	f.requireResult(f.submitOperation(reader, "", newGet()), succeeded)
	writer := newTransaction(2)
	f.requireResult(f.submitOperation(writer, "", newPut(5)), succeeded)
	read := f.requireWaiting(f.submitOperation(reader, "", newGet()))
	f.commitTransaction(writer)
	f.requireResult(read, succeeded)
}
