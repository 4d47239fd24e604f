package link_test

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// exchangeFrames runs roundCount round trips of 100 ms, and returns the fields of the messages that receiver got.
func exchangeFrames(sender, receiver *environmenttest.Node, roundCount int) (messages [][]byte) {
	for range roundCount {
		messages = append(messages, splitMessages(sender.DeliverTo(receiver))...)
		receiver.DeliverTo(sender)
		sender.AdvanceClock(100 * time.Millisecond)
		receiver.AdvanceClock(100 * time.Millisecond)
	}
	return messages
}

func splitMessages(body []byte) (messages [][]byte) {
	for r := (wire.Reader{Data: body}); r.HasMore(); {
		_, _, fields := link.GetMessage(&r)
		messages = append(messages, fields)
	}
	return messages
}

func TestLogDataKeepsItsOrderAndYieldsToOtherRaftMessages(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	for _, message := range []protocol.Raft{
		{Payload: bytes.Repeat([]byte{4}, 1<<20), Group: 1, IsCatchUp: true},
		{Payload: bytes.Repeat([]byte{5}, 1<<20), Group: 1},
		{Payload: []byte{6}, Group: 1},
		{Payload: bytes.Repeat([]byte{3}, 256<<10), Group: 2},
		{Payload: []byte{1}},
		{Payload: []byte{2}, Group: 3},
	} {
		sender.LinkSet.SendRaft(2, &message)
	}
	var actual []byte
	for _, fields := range exchangeFrames(sender, receiver, 20) {
		actual = append(actual, fields[len(fields)/2])
	}
	if expected := []byte{1, 2, 3, 4, 5, 6}; !bytes.Equal(actual, expected) {
		t.Errorf("the messages arrived in the order %v, expected %v", actual, expected)
	}
}

// No broken connection reports the failure of a peer behind relays, so its lane stays full.
func TestCatchUpOfSilentPeerIsNotBeingSent(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	sender.LinkSet.SendRaft(2, &protocol.Raft{Payload: make([]byte, 16<<20), Group: 1, IsCatchUp: true})
	if exchangeFrames(sender, receiver, 3); !sender.LinkSet.IsSendingBulk() {
		t.Error("IsSendingBulk = false during the transfer")
	}
	for range 15 {
		sender.AdvanceClock(100 * time.Millisecond)
		sender.TakeFrames()
	}
	if sender.LinkSet.IsSendingBulk() {
		t.Error("IsSendingBulk = true after 1.5 s without an acknowledgement")
	}
}

func TestUnacknowledgedLaneStopsRefusesAndDropsExpiredMessages(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	expiring := newReply(1, make([]byte, 4<<20))
	expiring.TimeoutAt = sender.Clock.GetNow().Add(2 * time.Second)
	sender.Links.Send(2, expiring)
	sender.Links.Send(2, newReply(2, make([]byte, 20<<10)))
	byteCount := 0
	for range 15 {
		sender.AdvanceClock(100 * time.Millisecond)
		for _, frame := range sender.TakeFrames() {
			byteCount += len(frame.Data)
		}
	}
	sender.Links.SetPeerState(2, sender.LinkSet.GetPeerState(2))
	if canSend := sender.Links.CanSend(2, expiring.Result, math.MaxInt); canSend || byteCount > 256<<10 {
		t.Errorf("without an acknowledgement %d bytes left and CanSend is %t", byteCount, canSend)
	}
	sender.AdvanceClock(time.Second)
	receiver.AdvanceClock(2500 * time.Millisecond)
	if messages := exchangeFrames(sender, receiver, 20); len(messages) != 1 || len(messages[0]) > 21<<10 {
		t.Errorf("%d messages arrived, expected only the one without an expiry", len(messages))
	}
}

// The first byte of a result is the number of its reply, and each other byte follows from that.
func TestBulkMessagesArriveWholeAndInStreamOrderOrAreReportedLost(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		const streamCount = 3
		sender, receiver := newConnectedPair(test)
		var results [][]byte
		var inFlight []environmenttest.Frame
		var nextNumbers [streamCount]int
		receivedCount := 0
		checkMessages := func(messages [][]byte) {
			for _, fields := range messages {
				var reply protocol.Reply
				reply.Decode(&wire.Reader{Data: fields})
				number, next := int(reply.Result[0]), &nextNumbers[reply.Activity.Transaction.Sequence]
				if number < *next || !bytes.Equal(reply.Result, results[number]) {
					t.Fatalf("reply %d is damaged, or follows reply %d of its stream", number, *next-1)
				}
				*next = number + 1
				receivedCount++
			}
		}
		for _, action := range rapid.SliceOfN(rapid.IntRange(0, 9), 1, 200).Draw(t, "actions") {
			switch {
			case action < 2:
				number := byte(len(results))
				result := bytes.Repeat([]byte{number, ^number, 7}, rapid.SampledFrom([]int{1, 3000, 30_000, 100_000}).Draw(t, "size"))
				results = append(results, result)
				sender.Links.Send(2, newReply(rapid.IntRange(0, streamCount-1).Draw(t, "stream"), result))
			case action < 4 || len(inFlight) == 0:
				receiver.DeliverTo(sender)
				inFlight = append(inFlight, sender.TakeFrames()...)
			case action == 4:
				// A later frame makes the receiver discard the earlier ones.
				checkMessages(splitMessages(receiver.Receive(1, rapid.SampledFrom(inFlight).Draw(t, "frame").Data)))
			default:
				checkMessages(splitMessages(receiver.Receive(1, inFlight[0].Data)))
				inFlight = slices.Delete(inFlight, 0, 1)
			}
		}
		sender.Frames = inFlight
		checkMessages(exchangeFrames(sender, receiver, 100))
		if receivedCount < len(results) && (len(sender.Losses) == 0 || len(receiver.Losses) == 0) {
			t.Fatalf("%d of %d replies arrived, with the losses %v and %v", receivedCount, len(results), sender.Losses, receiver.Losses)
		}
		if byteCount := sender.LinkSet.GetPeerState(2).BacklogBytes; byteCount != 0 {
			t.Fatalf("%d bytes are still unsent", byteCount)
		}
	})
}

func TestFragmentsOfTwoMessagesJoined(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	for sequence := range 2 {
		sender.Links.Send(2, newReply(sequence, make([]byte, 20<<10)))
	}
	frames := slices.DeleteFunc(sender.TakeFrames(), func(frame environmenttest.Frame) bool { return len(frame.Data) < 1<<10 })
	if len(frames) != 4 {
		t.Fatalf("setup: two replies took %d fragments, expected 4", len(frames))
	}
	receiver.Receive(1, frames[0].Data)
	if body := receiver.Receive(1, frames[3].Data); len(body) > 0 {
		t.Error("the start of one reply and the end of another were delivered as a message")
	}
}

func TestFragmentOvertakesBacklog(t *testing.T) {
	sender, receiver := newConnectedPair(t)
	sender.QueuedBytes = 64 << 20
	sender.Links.Send(2, newReply(1, nil))
	sender.Links.Send(2, &protocol.Outcomes{Releases: make([]uint64, 1<<20)})
	sender.Links.Send(2, newReply(1, make([]byte, 10<<10)))
	messages := exchangeFrames(sender, receiver, 2)
	sender.QueuedBytes = 0
	messages = append(messages, exchangeFrames(sender, receiver, 2)...)
	if len(messages) != 3 || len(messages[0]) > 100 {
		t.Errorf("%d messages arrived, expected 3 with the small reply first", len(messages))
	}
}
