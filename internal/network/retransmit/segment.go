package retransmit

import (
	"encoding/binary"
	"slices"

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
	// isDelta reports that the frame is a result of appendDelta, whose base is the trailer of the previous frame.
	isDelta bool
	// The process receiver need not repeat its frames up to acknowledged.
	receiver     uint32
	acknowledged uint64
	// gapRound, unless 0, is the round of a frame that was discarded because an earlier one is missing.
	gapRound uint64
}

// The flags of a header. It omits a gapRound of 0 and a round of 1, and all that concerns a frame without flagFrame.
const (
	flagFrame = 1 << iota
	flagRepeat
	flagDelta
	flagGapRound
	flagRound
)

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func appendSegment(buffer []byte, h header, frame []byte) []byte {
	w := wire.Writer{Data: buffer}
	flags := selectFlag(len(frame) > 0, flagFrame) | selectFlag(h.isRepeat, flagRepeat) | selectFlag(h.isDelta, flagDelta) |
		selectFlag(h.gapRound != 0, flagGapRound) | selectFlag(len(frame) > 0 && h.round != 1, flagRound)
	w.PutByte(flags)
	w.PutFixed(uint64(h.sender)<<32 | uint64(h.receiver))
	w.PutUint(h.oldestRetained)
	w.PutUint(h.acknowledged)
	if flags&flagGapRound != 0 {
		w.PutUint(h.gapRound)
	}
	if flags&flagFrame != 0 {
		w.PutUint(h.sequence - h.oldestRetained)
	}
	if flags&flagRound != 0 {
		w.PutUint(h.round)
	}
	return binary.LittleEndian.AppendUint32(append(w.Data, frame...), segmentMarker)
}

// IsSegment reports whether data is from Config.Transmit.
func IsSegment(data []byte) bool {
	return len(data) >= markerBytes && binary.LittleEndian.Uint32(data[len(data)-markerBytes:]) == segmentMarker
}

func decodeSegment(segment []byte) (h header, frame []byte, err error) {
	r := wire.Reader{Data: segment[:len(segment)-markerBytes]}
	flags, processes := r.GetByte(), r.GetFixed()
	h = header{sender: uint32(processes >> 32), receiver: uint32(processes), oldestRetained: r.GetUint(), acknowledged: r.GetUint(),
		round: 1, isRepeat: flags&flagRepeat != 0, isDelta: flags&flagDelta != 0}
	if flags&flagGapRound != 0 {
		h.gapRound = r.GetUint()
	}
	if flags&flagFrame != 0 {
		h.sequence = h.oldestRetained + r.GetUint()
	}
	if flags&flagRound != 0 {
		h.round = r.GetUint()
	}
	return h, r.Data, r.Err
}

// GetNewFrame returns the frame in data, which is a segment or itself a frame. It is empty for an acknowledgement or a repeat.
// The trailer of a delta stays encoded.
func GetNewFrame(data []byte) []byte {
	if !IsSegment(data) {
		return data
	}
	h, frame, _ := decodeSegment(data)
	if h.isRepeat {
		return nil
	}
	if h.isDelta {
		r := wire.Reader{Data: frame}
		body := r.GetBytes()
		return binary.LittleEndian.AppendUint32(slices.Concat(body, r.Data), uint32(len(body)))
	}
	return frame
}
