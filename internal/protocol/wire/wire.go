// Package wire has the primitives of every binary format in fencetx: varints, fixed-width integers
// and length-prefixed byte strings.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"unsafe"

	"github.com/galloway-freight/fencetx/internal/invariant"
)

// ErrMalformed reports input that is truncated or has a value out of range.
var ErrMalformed = errors.New("malformed binary encoding")

// Writer appends encoded values to Data.
type Writer struct{ Data []byte }

// Reset empties Data for reuse. With invariant.IsExhaustive it overwrites the old content, so that a stale alias is malformed.
func (w *Writer) Reset() {
	if invariant.IsExhaustive {
		for index := range w.Data {
			w.Data[index] = 0xff
		}
	}
	w.Data = w.Data[:0]
}

// PutByte appends one byte.
func (w *Writer) PutByte(value byte) { w.Data = append(w.Data, value) }

// PutBool appends 1 for true and 0 for false.
func (w *Writer) PutBool(value bool) {
	var encoded byte
	if value {
		encoded = 1
	}
	w.PutByte(encoded)
}

// PutUint appends a uvarint.
func (w *Writer) PutUint(value uint64) {
	// An append in place stores only the length, where binary.AppendUvarint would add a write barrier.
	for ; value >= 0x80; value >>= 7 {
		w.Data = append(w.Data, byte(value)|0x80)
	}
	w.Data = append(w.Data, byte(value))
}

// PutUint32 appends a uvarint that GetUint32 reads.
func (w *Writer) PutUint32(value uint32) { w.PutUint(uint64(value)) }

// PutCount appends an element count that GetCount reads.
func (w *Writer) PutCount(count int) { w.PutUint(uint64(count)) }

// PutInt appends a zigzag varint.
func (w *Writer) PutInt(value int64) { w.PutUint(uint64(value<<1 ^ value>>63)) }

// PutFixed appends 8 little-endian bytes.
func (w *Writer) PutFixed(value uint64) {
	w.Data = append(w.Data, 0, 0, 0, 0, 0, 0, 0, 0)
	binary.LittleEndian.PutUint64(w.Data[len(w.Data)-8:], value)
}

// PutBytes appends a length and the bytes.
func (w *Writer) PutBytes(value []byte) {
	w.PutCount(len(value))
	w.Data = append(w.Data, value...)
}

// PutString appends a length and the bytes of value.
func (w *Writer) PutString(value string) {
	w.PutCount(len(value))
	w.Data = append(w.Data, value...)
}

// Reader decodes values from Data. After the first failure every method returns a zero value and
// Err is ErrMalformed, so a caller checks Err once, before it acts on what it decoded.
type Reader struct {
	Data []byte
	Err  error
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.Data, r.Err = nil, ErrMalformed }

// HasMore reports whether undecoded input remains.
func (r *Reader) HasMore() bool { return len(r.Data) > 0 }

// GetByte reads one byte.
func (r *Reader) GetByte() byte {
	if len(r.Data) == 0 {
		r.Fail()
		return 0
	}
	value := r.Data[0]
	r.Data = r.Data[1:]
	return value
}

// GetBool reads one byte as a boolean.
func (r *Reader) GetBool() bool { return r.GetByte() != 0 }

// GetUint reads a uvarint.
func (r *Reader) GetUint() uint64 {
	if data := r.Data; len(data) > 0 && data[0] < 0x80 {
		r.Data = data[1:]
		return uint64(data[0])
	}
	if data := r.Data; len(data) >= 8 {
		// A loop over the bytes would mispredict its exit. This finds the last byte in one word, and packs the 7-bit groups.
		word := binary.LittleEndian.Uint64(data)
		if ends := ^word & 0x8080808080808080; ends != 0 {
			r.Data = data[bits.TrailingZeros64(ends)/8+1:]
			word &= ends ^ (ends - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4
		}
	}
	value, length := binary.Uvarint(r.Data)
	if length <= 0 {
		r.Fail()
		return 0
	}
	r.Data = r.Data[length:]
	return value
}

// GetUint32 reads a uvarint of at most 32 bits.
func (r *Reader) GetUint32() uint32 {
	value := r.GetUint()
	if value > math.MaxUint32 {
		r.Fail()
		return 0
	}
	return uint32(value)
}

// GetCount reads the count of elements that each occupy at least one byte. It fails for a count
// above the remaining input, which bounds the caller's allocation.
func (r *Reader) GetCount() int {
	count := r.GetUint()
	if count > uint64(len(r.Data)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// GetInt reads a zigzag varint.
func (r *Reader) GetInt() int64 {
	value := r.GetUint()
	return int64(value>>1) ^ -int64(value&1)
}

// GetFixed reads 8 little-endian bytes.
func (r *Reader) GetFixed() uint64 {
	if len(r.Data) < 8 {
		r.Fail()
		return 0
	}
	value := binary.LittleEndian.Uint64(r.Data)
	r.Data = r.Data[8:]
	return value
}

// GetBytes reads a length-prefixed byte string. The result aliases the input.
func (r *Reader) GetBytes() []byte {
	if data := r.Data; len(data) > 0 && data[0] < 0x80 && int(data[0]) < len(data) {
		end := 1 + int(data[0])
		r.Data = data[end:]
		return data[1:end:end]
	}
	length := r.GetCount()
	value := r.Data[:length:length]
	r.Data = r.Data[length:]
	return value
}

// GetString reads a length-prefixed byte string into a new string.
func (r *Reader) GetString() string { return string(r.GetBytes()) }

// GetSharedString is GetString for a result that aliases the input.
func (r *Reader) GetSharedString() string {
	value := r.GetBytes()
	return unsafe.String(unsafe.SliceData(value), len(value))
}

// PutList appends the length of list and each element, encoded by put.
func PutList[T any](w *Writer, list []T, put func(*Writer, T)) {
	w.PutCount(len(list))
	for _, element := range list {
		put(w, element)
	}
}

// GetList reads a list that PutList wrote. An empty list is nil.
func GetList[T any](r *Reader, get func(*Reader) T) []T {
	count := r.GetCount()
	if count == 0 {
		return nil
	}
	list := make([]T, count)
	for index := range list {
		list[index] = get(r)
	}
	return list
}
