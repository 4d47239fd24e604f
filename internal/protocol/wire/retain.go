package wire

import "bytes"

// MaxBorrowedBytes is the size up to which the memory of a received frame is reused once the frame is handled.
// A longer frame is immutable, and may be kept.
const MaxBorrowedBytes = 64 << 10

// Fields of up to maxSharedBytes share blocks of retainedBlockBytes.
const maxSharedBytes, retainedBlockBytes = 1 << 10, 4 << 10

// Retain returns a part of a frame in memory that is never reused.
func Retain(field []byte) []byte {
	if len(field) > MaxBorrowedBytes {
		return field
	}
	return bytes.Clone(field)
}

// Retainer is Retain for short-lived fields, many of which share one allocation. The zero value is ready for use.
type Retainer struct{ block []byte }

// Retain returns field in memory that is never reused.
func (r *Retainer) Retain(field []byte) []byte {
	if len(field) == 0 || len(field) > maxSharedBytes {
		return Retain(field)
	}
	if len(field) > len(r.block) {
		r.block = make([]byte, retainedBlockBytes)
	}
	length := copy(r.block, field)
	field, r.block = r.block[:length:length], r.block[length:]
	return field
}
