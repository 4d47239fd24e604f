package link_test

import (
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func newReply(sequence int, result []byte) *protocol.Reply {
	reply := &protocol.Reply{Activity: protocol.ActivityID{Path: "\x00"}, Result: result}
	reply.Activity.Transaction.Sequence = uint64(sequence)
	return reply
}

func TestBacklogKeepsItsOrderWaitsForTransportAndYieldsToRaft(t *testing.T) {
	const messageCount = 30
	sender, receiver := newConnectedPair(t)
	releases := make([]uint64, 1<<20)
	for number := range messageCount {
		sender.Links.Send(2, &protocol.Outcomes{Term: uint32(number + 1), Releases: releases})
	}
	receivedCount := 0
	deliverStep := func() (kinds []protocol.MessageKind) {
		for r := (wire.Reader{Data: sender.DeliverTo(receiver)}); r.HasMore(); {
			_, kind, fields := link.GetMessage(&r)
			kinds = append(kinds, kind)
			if kind == protocol.MessageOutcomes {
				var outcomes protocol.Outcomes
				outcomes.Decode(&wire.Reader{Data: fields})
				receivedCount++
				if outcomes.Term != uint32(receivedCount) || len(outcomes.Releases) != len(releases) {
					t.Fatalf("message %d has term %d and %d releases", receivedCount, outcomes.Term, len(outcomes.Releases))
				}
			}
		}
		return kinds
	}
	if count := len(deliverStep()); count == 0 || count > 6 {
		t.Fatalf("the first step delivered %d messages, expected 1 to 6", count)
	}
	sender.QueuedBytes = 64 << 20
	sender.LinkSet.SendRaft(2, &protocol.Raft{Payload: []byte{1}})
	if kinds := deliverStep(); !slices.Equal(kinds, []protocol.MessageKind{protocol.MessageRaft}) {
		t.Fatalf("a full transport got messages of the kinds %v, expected only the Raft message", kinds)
	}
	sender.QueuedBytes = 0
	for range messageCount {
		deliverStep()
	}
	if receivedCount != messageCount || len(sender.Losses)+len(receiver.Losses) > 0 {
		t.Errorf("%d of %d messages arrived, with losses %v and %v", receivedCount, messageCount, sender.Losses, receiver.Losses)
	}
}

func TestFullBacklogRefusesOnlyLargePayloadsUntilItShrinks(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	const limit = 64 << 20
	result := make([]byte, 4<<20)
	for sequence := range limit/len(result) + 2 {
		sender.Links.Send(2, newReply(sequence, result))
	}
	// The third reply takes the backlog below the limit, because the other fields of the replies count too.
	for replyCount := 0; replyCount < 4; {
		if actual := sender.Links.CanSend(2, result, limit); actual != (replyCount >= 3) || !sender.Links.CanSend(2, result[:link.MaxUnlimitedBytes], limit) {
			t.Fatalf("after %d replies CanSend is %t for a large result, or false for a small one", replyCount, actual)
		}
		replyCount += len(sender.DeliverTo(receiver)) / len(result)
		receiver.DeliverTo(sender)
	}
}
