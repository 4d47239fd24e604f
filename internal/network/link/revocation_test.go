package link_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestRevocationsAreSentOnceAndAgainAfterALoss(t *testing.T) {
	const revocationCount = 100
	sender, receiver := newConnectedPair(t)
	for sequence := range uint64(revocationCount) {
		id := ident.TransactionID{Coordinator: environmenttest.Coordinator, Term: 1, Sequence: sequence + 1}
		sender.Revocations.Add(revocation.Revocation{Transaction: id, Expiry: clock.Never})
	}
	sendFrame := func() []byte {
		sender.AdvanceClock(10 * time.Millisecond)
		sender.Links.Send(2, &protocol.RouteQuery{})
		return sender.TakeFrames()[0].Data
	}
	lost, second := sendFrame(), sendFrame()
	if len(second) > len(lost)-revocationCount {
		t.Errorf("the frames have %d and %d bytes; expected the revocations only in the first", len(lost), len(second))
	}
	if body := receiver.Receive(1, second); len(body) > 0 {
		t.Errorf("message %v was delivered without its revocations", body)
	}
	receiver.DeliverTo(sender)
	if body := receiver.Receive(1, sendFrame()); len(body) == 0 || receiver.Revocations.GetSingleCount() != revocationCount {
		t.Errorf("after the loss report, %d bytes and %d revocations arrived, expected a message and %d", len(body), receiver.Revocations.GetSingleCount(), revocationCount)
	}
}
