package lock

import (
	"errors"
	"testing"

	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

func TestOpenTransactionLocksFloor(t *testing.T) {
	f, reader := newFixture(t, 1), newTransaction(1)
	f.record.Key.Space, reader.IsInteractive = protocol.SpaceFloor, true
	f.requireResult(f.submitOperation(reader, "", newGet()), succeeded)
	write := f.submitOperation(newTransaction(2), "", newPut(5))
	var violation error
	if !write.HasWritten {
		violation = errors.New("the floor cannot rise while its reader is open")
	}
	knownbug.ExpectFailure(t, "open-session-blocks-retention", violation)
}
