package link

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

type manualSource struct{ elapsed time.Duration }

func (s *manualSource) GetMonotonic() time.Duration { return s.elapsed }
func (s *manualSource) GetWall() time.Duration      { return s.elapsed }

// recordFrameTicks sends each of 39 peers the message of each millisecond for two seconds. It returns the
// milliseconds of the second one at which a frame left, with an element for each frame.
func recordFrameTicks(getMessage func(tick int) protocol.Message) (frameTicks []int) {
	const nodeCount, interval = 40, 10 * time.Millisecond
	source, tick := &manualSource{}, 0
	fenceClock := clock.New(source, false)
	set := NewSet(Config{Self: 1, Incarnation: 1, NodeCount: nodeCount, Clock: fenceClock, Revocations: revocation.NewSet(fenceClock, 1, nil),
		Counters: &protocol.Counters{}, BulkBytes: 8 << 10, GetCommitInterval: func() time.Duration { return interval },
		GetFrameInterval: func(ident.NodeID) time.Duration { return interval },
		Transmit: func(ident.NodeID, []byte) {
			if tick >= 1000 {
				frameTicks = append(frameTicks, tick)
			}
		}})
	outbox := NewOutbox(1, 1, fenceClock)
	for ; tick < 2000; tick++ {
		source.elapsed += time.Millisecond
		fenceClock.Update()
		for peer := ident.NodeID(2); peer <= nodeCount; peer++ {
			set.getLink(peer).incarnation = 1
			outbox.Send(peer, getMessage(tick))
		}
		set.SendOutput(&outbox.Output)
		set.Flush(0)
	}
	return frameTicks
}

func TestFramesLeaveWithTheRepliesOfACommit(t *testing.T) {
	for phase := range 10 {
		frameTicks := recordFrameTicks(func(tick int) protocol.Message {
			if tick%10 == phase {
				return &protocol.Reply{Activity: protocol.ActivityID{Path: "\x00"}, Participants: make([]protocol.Participant, 1)}
			}
			return &protocol.Call{}
		})
		if index := slices.IndexFunc(frameTicks, func(tick int) bool { return tick%10 != phase }); index >= 0 || len(frameTicks) != 3900 {
			t.Errorf("phase %d: %d frames, expected 3900; the index of the first between two commits is %d", phase, len(frameTicks), index)
		}
	}
}

func TestNestedCallsAddBoundedNumberOfFrames(t *testing.T) {
	flatCount := len(recordFrameTicks(func(int) protocol.Message { return &protocol.Call{} }))
	nestedCount := len(recordFrameTicks(func(int) protocol.Message { return &protocol.Call{Ancestors: []ident.NodeID{1}} }))
	if limit := flatCount + int(time.Second/expeditedFrameInterval); nestedCount <= flatCount || nestedCount > limit {
		t.Errorf("nested calls took %d frames, expected more than %d and at most %d", nestedCount, flatCount, limit)
	}
}
