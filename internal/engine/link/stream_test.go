package link

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestCancellationSharesStreamOfItsRequest(t *testing.T) {
	for _, id := range []ident.TransactionID{{}, {Coordinator: 2, Term: 1, Sequence: 5}} {
		expected, _ := getStream(&protocol.Forward{ID: 9, Request: &protocol.Request{Handle: protocol.Handle{Transaction: id}}})
		actual, _ := getStream(&protocol.Forward{ID: 9, Transaction: id})
		if actual != expected {
			t.Errorf("transaction %s: the cancellation has stream %d, expected %d", id, actual, expected)
		}
	}
}
