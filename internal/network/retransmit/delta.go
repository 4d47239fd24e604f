package retransmit

import (
	"encoding/binary"
	"math/bits"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A frame of package link is a body, a trailer, and the length of the body. On a sparse stream the trailer is larger than
// the body, and two thirds of its bytes equal those of the previous one (journal/relays-on-480-machines.md).
//
// A delta is the body, the length of the trailer, and for each 8 bytes of the trailer a mask of those that differ from the
// base, followed by their values. The base is extended with zeros.
const (
	lengthBytes = 4
	// A longer body gains little, and is far below wire.MaxBorrowedBytes, so no receiver keeps the decoded frame.
	maxDeltaBodyBytes, maxTrailerBytes = 1 << 10, 256
)

// trailerBase is the trailer of a stream's last frame.
type trailerBase struct {
	// sequence is that of the frame, or 0.
	sequence uint64
	// data has a whole number of words, and is 0 beyond the trailer.
	data []byte
}

// splitFrame returns a nil trailer for a frame that can be no base.
func splitFrame(frame []byte) (body, trailer []byte) {
	end := len(frame) - lengthBytes
	if end <= 0 {
		return nil, nil
	}
	length := uint64(binary.LittleEndian.Uint32(frame[end:]))
	if length >= uint64(end) || uint64(end)-length > maxTrailerBytes {
		return nil, nil
	}
	return frame[:length], frame[length:end]
}

// precedes reports whether b is the base of the frame with the given sequence number.
func (b *trailerBase) precedes(sequence uint64) bool {
	return b.sequence != 0 && b.sequence+1 == sequence
}

// resize keeps the first length bytes, and clears the others.
func (b *trailerBase) resize(length int) {
	b.data = b.data[:min(len(b.data), length)]
	b.data = append(b.data, make([]byte, (length+7)&^7-len(b.data))...)
}

// setTrailer takes a result of splitFrame.
func (b *trailerBase) setTrailer(sequence uint64, trailer []byte) {
	b.sequence, b.data = sequence, append(b.data[:0], trailer...)
	if b.resize(len(trailer)); trailer == nil {
		b.sequence = 0
	}
}

// appendDelta encodes the frame after the base, and makes it the base.
func (b *trailerBase) appendDelta(buffer, body, trailer []byte) []byte {
	w := wire.Writer{Data: buffer}
	w.PutBytes(body)
	w.PutCount(len(trailer))
	b.resize(len(trailer))
	b.sequence++
	for start := 0; start < len(trailer); start += 8 {
		previous := binary.LittleEndian.Uint64(b.data[start:])
		copy(b.data[start:start+8], trailer[start:])
		maskIndex := len(w.Data)
		w.PutByte(0)
		for difference := previous ^ binary.LittleEndian.Uint64(b.data[start:]); difference != 0; {
			offset := bits.TrailingZeros64(difference) / 8
			difference &^= 0xFF << (8 * offset)
			w.Data[maskIndex] |= 1 << offset
			w.PutByte(b.data[start+offset])
		}
	}
	return w.Data
}

// appendFrame decodes a result of appendDelta, and makes it the base. It returns nil for a malformed one, and has no base then.
func (b *trailerBase) appendFrame(buffer, delta []byte) (frame []byte) {
	r := wire.Reader{Data: delta}
	body, length := r.GetBytes(), r.GetUint()
	if length > maxTrailerBytes || len(body) > maxDeltaBodyBytes {
		r.Fail()
		length = 0
	}
	b.resize(int(length))
	for start := 0; start < len(b.data); start += 8 {
		for mask := r.GetByte(); mask != 0; mask &= mask - 1 {
			b.data[start+bits.TrailingZeros8(mask)] = r.GetByte()
		}
	}
	if b.sequence++; r.Err != nil {
		b.sequence = 0
		return nil
	}
	return binary.LittleEndian.AppendUint32(append(append(buffer, body...), b.data[:length]...), uint32(len(body)))
}
