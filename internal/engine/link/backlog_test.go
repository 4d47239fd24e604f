package link_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func newReply(sequence int, result []byte) *protocol.Reply {
	reply := &protocol.Reply{Activity: protocol.ActivityID{Path: "\x00"}, Result: result}
	reply.Activity.Transaction.Sequence = uint64(sequence)
	return reply
}

func TestBacklogKeepsItsOrderWaitsForTransportAndYieldsToRaft(t *testing.T) {
	const replyCount = 300
	sender, receiver := newConnectedPair(t)
	results := [][]byte{bytes.Repeat([]byte{7}, protocol.MaxValueBytes), {1}, bytes.Repeat([]byte{3}, 5000)}
	for sequence := range replyCount {
		sender.Links.Send(2, newReply(sequence, results[sequence%len(results)]))
	}
	receivedCount := 0
	deliverStep := func() (kinds []protocol.MessageKind) {
		for r := (wire.Reader{Data: sender.DeliverTo(receiver)}); r.HasMore(); {
			_, kind, fields := link.GetMessage(&r)
			kinds = append(kinds, kind)
			if kind == protocol.MessageReply {
				var reply protocol.Reply
				reply.Decode(&wire.Reader{Data: fields})
				if reply.Activity.Transaction.Sequence != uint64(receivedCount) || !bytes.Equal(reply.Result, results[receivedCount%len(results)]) {
					t.Fatalf("reply %d is %s with %d bytes", receivedCount, reply.Activity, len(reply.Result))
				}
				receivedCount++
			}
		}
		return kinds
	}
	if count := len(deliverStep()); count == 0 || count > 6 {
		t.Fatalf("the first step delivered %d replies, expected 1 to 6", count)
	}
	sender.QueuedBytes = 64 << 20
	sender.LinkSet.SendRaft(2, &protocol.Raft{Payload: []byte{1}})
	if kinds := deliverStep(); !slices.Equal(kinds, []protocol.MessageKind{protocol.MessageRaft}) {
		t.Fatalf("a full transport got messages of the kinds %v, expected only the Raft message", kinds)
	}
	sender.QueuedBytes = 0
	for range replyCount {
		deliverStep()
	}
	if receivedCount != replyCount || len(sender.Losses)+len(receiver.Losses) > 0 {
		t.Errorf("%d of %d replies arrived, with losses %v and %v", receivedCount, replyCount, sender.Losses, receiver.Losses)
	}
}

func TestFullBacklogRefusesOnlyLargePayloadsUntilItShrinks(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	const limit = 64 << 20
	result := make([]byte, 4<<20)
	for sequence := range limit/len(result) + 2 {
		sender.Links.Send(2, newReply(sequence, result))
	}
	// The third frame takes the backlog below the limit, because the other fields of the replies count too.
	for frameCount := range 4 {
		if actual := sender.Links.CanSend(2, result, limit); actual != (frameCount == 3) || !sender.Links.CanSend(2, result[:link.MaxUnlimitedBytes], limit) {
			t.Fatalf("after %d frames CanSend is %t for a large result, or false for a small one", frameCount, actual)
		}
		sender.DeliverTo(receiver)
		receiver.LinkSet.SendHello(1)
		receiver.DeliverTo(sender)
	}
}

func TestRaftMessagesKeepTheirOrderAcrossAFullFrame(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	expected := []byte{1, 2, 3}
	for _, number := range expected {
		sender.LinkSet.SendRaft(2, &protocol.Raft{Payload: bytes.Repeat([]byte{number}, protocol.MaxValueBytes)})
	}
	var actual []byte
	for r := (wire.Reader{Data: sender.DeliverTo(receiver)}); r.HasMore(); {
		_, _, fields := link.GetMessage(&r)
		actual = append(actual, fields[len(fields)/2])
	}
	if !bytes.Equal(actual, expected) {
		t.Errorf("the messages arrived in the order %v, expected %v", actual, expected)
	}
}
