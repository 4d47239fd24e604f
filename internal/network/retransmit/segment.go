package retransmit

import (
	"encoding/binary"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A segment is a header, a frame unless it only acknowledges, and segmentMarker. No frame of package link, bundle or
// announcement ends with that value.
const segmentMarker, markerBytes = 0xFFFF_FFFB, 4

// header describes both directions of a stream. Sequence numbers start at 1 in each process.
type header struct {
	// sender identifies the process that numbers the frames.
	sender uint32
	// sequence is that of the frame. The sender repeats no frame before oldestRetained.
	sequence, oldestRetained uint64
	// round is 1, plus the number of times that the sender has repeated all its frames.
	round uint64
	// isRepeat is only for measurements.
	isRepeat bool
	// The process receiver need not repeat its frames up to acknowledged.
	receiver     uint32
	acknowledged uint64
	// gapRound, unless 0, is the round of a frame that was discarded because an earlier one is missing.
	gapRound uint64
}

func appendSegment(buffer []byte, h header, frame []byte) []byte {
	w := wire.Writer{Data: buffer}
	w.PutFixed(uint64(h.sender)<<32 | uint64(h.receiver))
	w.PutUint(h.oldestRetained)
	w.PutUint(h.acknowledged)
	w.PutUint(h.gapRound)
	if len(frame) > 0 {
		w.PutUint(h.sequence - h.oldestRetained)
		w.PutUint(h.round)
		w.PutBool(h.isRepeat)
	}
	return binary.LittleEndian.AppendUint32(append(w.Data, frame...), segmentMarker)
}

// IsSegment reports whether data is from Config.Transmit.
func IsSegment(data []byte) bool {
	return len(data) >= markerBytes && binary.LittleEndian.Uint32(data[len(data)-markerBytes:]) == segmentMarker
}

func decodeSegment(segment []byte) (h header, frame []byte, err error) {
	r := wire.Reader{Data: segment[:len(segment)-markerBytes]}
	processes := r.GetFixed()
	h = header{sender: uint32(processes >> 32), receiver: uint32(processes),
		oldestRetained: r.GetUint(), acknowledged: r.GetUint(), gapRound: r.GetUint()}
	if r.HasMore() {
		h.sequence, h.round, h.isRepeat = h.oldestRetained+r.GetUint(), r.GetUint(), r.GetBool()
	}
	return h, r.Data, r.Err
}

// GetNewFrame returns the frame in data, which is a segment or itself a frame. It is empty for an acknowledgement or a repeat.
func GetNewFrame(data []byte) []byte {
	if !IsSegment(data) {
		return data
	}
	h, frame, _ := decodeSegment(data)
	if h.isRepeat {
		return nil
	}
	return frame
}
