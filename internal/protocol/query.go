package protocol

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"strings"
	"unsafe"

	"github.com/galloway-freight/fencetx/txerror"
)

// ErrNotInPlace reports that an activity must execute a Query as a call, although it runs at that shard. No client sees it.
var ErrNotInPlace = &txerror.Error{Code: txerror.Unavailable, Reason: "not_in_place", Message: "the query needs a call"}

// CompareKeys is the order of a shard's records.
func CompareKeys(left, right Key) int {
	return cmp.Or(cmp.Compare(left.Space, right.Space), strings.Compare(left.Name, right.Name))
}

// GetSuccessor returns the lowest key above k.
func (k Key) GetSuccessor() Key { return Key{Space: k.Space, Name: k.Name + "\x00"} }

// KeyRange is the half-open interval [Start, End).
type KeyRange struct{ Start, End Key }

// NewPrefixRange returns the keys of prefix.Space whose names start with prefix.Name.
func NewPrefixRange(prefix Key) KeyRange {
	end := []byte(prefix.Name)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) == 0 {
		return KeyRange{Start: prefix, End: Key{Space: prefix.Space + 1}}
	}
	end[len(end)-1]++
	return KeyRange{Start: prefix, End: Key{Space: prefix.Space, Name: string(end)}}
}

// IsEmpty reports whether r contains no key.
func (r KeyRange) IsEmpty() bool { return CompareKeys(r.Start, r.End) >= 0 }

// Contains reports whether key is in r.
func (r KeyRange) Contains(key Key) bool {
	return CompareKeys(r.Start, key) <= 0 && CompareKeys(key, r.End) < 0
}

// Intersect returns the keys that are in both r and other.
func (r KeyRange) Intersect(other KeyRange) KeyRange {
	if CompareKeys(other.Start, r.Start) > 0 {
		r.Start = other.Start
	}
	if CompareKeys(other.End, r.End) < 0 {
		r.End = other.End
	}
	return r
}

// IndexDefinition derives the terms of the byte-string records whose names start with Prefix.
type IndexDefinition struct {
	Name, Prefix string
	// Extract is user code. It is deterministic, safe for concurrent use, and retains none of its arguments.
	Extract func(name, value []byte, emit func(term []byte))
}

// HashForIndex is part of the disk format of the indexes. For a short term it is several times as fast as a CRC.
func HashForIndex(seed uint32, data []byte) uint32 {
	hash, last := uint64(seed)<<32|uint64(len(data)), uint64(0)
	if len(data) >= 8 {
		last = binary.LittleEndian.Uint64(data[len(data)-8:])
	} else {
		for _, character := range data {
			last = last<<8 | uint64(character)
		}
	}
	for ; len(data) > 8; data = data[8:] {
		hash = mixBits(hash) ^ binary.LittleEndian.Uint64(data)
	}
	return uint32(mixBits(mixBits(mixBits(hash) ^ last)))
}

func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value^0xc2b2ae3d27d4eb4f, 0x9e3779b97f4a7c15)
	return high ^ low
}

// GetIndexPosition returns the hash by which an index orders the records of one term.
func GetIndexPosition(name string) uint16 {
	return uint16(HashForIndex(0, unsafe.Slice(unsafe.StringData(name), len(name))))
}

// Order is that of the records of one term of an index.
type Order uint8

// The orders. fencetx.Order describes them.
const (
	OrderAny Order = iota
	OrderAscending
	OrderDescending
)

// Query selects one page of records: those in Range or, if Index is not empty, those that have Term.
type Query struct {
	Range       KeyRange
	Index, Term string
	// IsGlobal selects the global records of Index, and otherwise those of the shard's site.
	IsGlobal bool
	Order    Order
	// After is the Page.Last of the previous page. It has no name for the first.
	After Key
	// MaxBytes bounds the names and values, apart from those of the last record.
	Limit, MaxBytes int
	NoWait          bool
	// Epoch is that of the ownership which the caller expects of the shard.
	Epoch uint64
}

// CompareKeys is the order of the results of q.
func (q *Query) CompareKeys(left, right Key) int {
	if q.Index == "" || q.Order == OrderAscending {
		return CompareKeys(left, right)
	}
	if q.Order == OrderDescending {
		return CompareKeys(right, left)
	}
	return cmp.Or(cmp.Compare(GetIndexPosition(left.Name), GetIndexPosition(right.Name)), CompareKeys(left, right))
}

// Page is the result of a Query.
type Page struct {
	Records []Record
	// With HasMore, the page has all results up to Last, which need not be one of them.
	HasMore   bool
	Last      Key
	byteCount int
}

// AddRecord appends the next result of q, and sets HasMore if that fills the page.
func (p *Page) AddRecord(q *Query, record Record) {
	p.Records, p.Last = append(p.Records, record), record.Key
	p.byteCount += len(record.Key.Name) + len(record.Value.Bytes)
	p.HasMore = len(p.Records) >= q.Limit || p.byteCount >= q.MaxBytes
}
