package retransmit

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func buildFrame(body, trailer []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Concat(body, trailer), uint32(len(body)))
}

// takeFrames delivers the packets in flight to both nodes, and returns the frames for node 2.
func (n *network) takeFrames() (frames [][]byte) {
	packets := n.inFlight
	n.inFlight = nil
	for _, p := range packets {
		if frame := n.sets[p.to].Receive(3-p.to, p.data); len(frame) > 0 {
			frames = append(frames, bytes.Clone(frame))
		}
	}
	return frames
}

func TestDeliveredFramesEqualSentOnesAcrossRestartsAndLosses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n, sent := newNetwork(), map[string]bool{}
		var trailer []byte
		for step := range rapid.IntRange(1, 100).Draw(t, "stepCount") {
			switch action, index := rapid.IntRange(0, 12).Draw(t, "action"), rapid.IntRange(0, 3).Draw(t, "packet"); {
			case action <= 3:
				length := rapid.SampledFrom([]int{len(trailer), len(trailer), 1, 8, 13, maxTrailerBytes, maxTrailerBytes + 1}).Draw(t, "length")
				trailer = append(trailer, make([]byte, maxTrailerBytes+1)...)[:max(length, 1)]
				trailer[rapid.IntRange(0, len(trailer)-1).Draw(t, "offset")] = byte(step + 1)
				frame := buildFrame(bytes.Repeat([]byte{byte(step)}, rapid.SampledFrom([]int{0, 1, 1, maxDeltaBodyBytes + 1}).Draw(t, "bodyBytes")), trailer)
				sent[string(frame)] = true
				n.sets[1].Send(2, frame)
			case action == 4:
				n.now += rapid.SampledFrom([]time.Duration{0, timeoutMargin, maxRetention}).Draw(t, "delay")
				n.advanceTime()
			case action == 5:
				n.restartNode(ident.NodeID(1 + index%2))
			case action == 6:
				n.sets[1].EndStream(2)
			case index < len(n.inFlight):
				if p := n.inFlight[index]; action != 7 {
					if frame := n.sets[p.to].Receive(3-p.to, p.data); len(frame) > 0 && !sent[string(frame)] {
						t.Fatalf("the frame %x has arrived, and was not sent", frame)
					}
				}
				if action != 8 {
					n.inFlight = slices.Delete(n.inFlight, index, index+1)
				}
			}
		}
	})
}

func TestSimilarTrailerTakesFewBytes(t *testing.T) {
	n, trailer := newNetwork(), bytes.Repeat([]byte{1}, 80)
	n.sets[1].Send(2, buildFrame([]byte("first"), trailer))
	trailer[20]++
	second := buildFrame([]byte("other"), trailer)
	n.sets[1].Send(2, second)
	if savedBytes := len(n.inFlight[0].data) - len(n.inFlight[1].data); savedBytes < 70 {
		t.Errorf("the second segment is %d bytes shorter, expected at least 70", savedBytes)
	}
	if frames := n.takeFrames(); len(frames) != 2 || !bytes.Equal(frames[1], second) {
		t.Errorf("the frames are %x, expected %x as the second", frames, second)
	}
}

func TestDeltaWithoutBaseIsRepeatedWhole(t *testing.T) {
	for _, restarted := range []ident.NodeID{1, 2} {
		n := newNetwork()
		n.sets[1].Send(2, buildFrame(nil, []byte("old trailer")))
		n.runFor(2 * acknowledgementDelay)
		n.restartNode(restarted)
		expected := buildFrame(nil, []byte("old trailer, changed"))
		if restarted == 1 {
			// The new process gives up its first frame, which has the sequence number of the receiver's base.
			n.sets[1].Send(2, buildFrame(nil, []byte("new trailer")))
			n.sets[1].releaseOldest(n.sets[1].streams[2])
			n.inFlight, expected = nil, buildFrame(nil, []byte("new trailer, changed"))
		}
		n.sets[1].Send(2, expected)
		var frames [][]byte
		for range 4 {
			frames = append(frames, n.takeFrames()...)
			n.advanceTime()
		}
		if len(frames) != 1 || !bytes.Equal(frames[0], expected) {
			t.Errorf("after a restart of node %d the frames are %q, expected only %q", restarted, frames, expected)
		}
	}
}
