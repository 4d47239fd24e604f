package pebblestore

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/storage"
)

const (
	// digitBytes is the number of a key's bytes in a digit. Its last byte says how many of them the key has.
	digitBytes = 7
	// maxComparisonSortLength is the number of keys up to which a radix sort costs more than comparing them.
	maxComparisonSortLength = 48
	// prefetchDistance is the number of keys by which a prefetch precedes their use.
	prefetchDistance = 8
)

// sortEntry is the index of a write, with the part of its key by which it is being sorted.
type sortEntry struct {
	digit uint64
	index int
}

// writeSorter is a radix sort of writes by key. A comparison sort would miss the cache for most comparisons.
type writeSorter struct {
	writes []storage.Write
	// pace is called at short intervals.
	pace             func()
	entries, scratch []sortEntry
}

// sortWrites returns the order of writes, which is valid until the next call.
func (s *writeSorter) sortWrites(writes []storage.Write) []sortEntry {
	s.writes = writes
	s.entries, s.scratch = slices.Grow(s.entries[:0], len(writes)), slices.Grow(s.scratch, len(writes))
	for index := range writes {
		s.entries = append(s.entries, sortEntry{index: index})
	}
	s.sortFromOffset(s.entries, 0)
	return s.entries
}

// sortFromOffset sorts entries whose keys have the same first offset bytes.
func (s *writeSorter) sortFromOffset(entries []sortEntry, offset int) {
	if s.pace(); len(entries) <= maxComparisonSortLength {
		for _, entry := range entries {
			prefetch.Slice(s.writes[entry.index].Key[offset:])
		}
		slices.SortFunc(entries, func(a, b sortEntry) int {
			return bytes.Compare(s.writes[a.index].Key[offset:], s.writes[b.index].Key[offset:])
		})
		return
	}
	s.sortByDigit(entries, s.loadDigits(entries, offset))
	for start, end := 0, 0; start < len(entries); start = end {
		for end < len(entries) && entries[end].digit == entries[start].digit {
			end++
		}
		if end-start > 1 && byte(entries[start].digit) == digitBytes {
			s.sortFromOffset(entries[start:end], offset+digitBytes)
		}
	}
}

// loadDigits returns the bits in which the digits differ.
func (s *writeSorter) loadDigits(entries []sortEntry, offset int) (differingBits uint64) {
	for position := range entries {
		var digit [digitBytes + 1]byte
		digit[digitBytes] = byte(copy(digit[:digitBytes], s.getWrite(entries, position).Key[offset:]))
		entries[position].digit = binary.BigEndian.Uint64(digit[:])
		differingBits |= entries[position].digit ^ entries[0].digit
	}
	return differingBits
}

// sortByDigit makes one counting sort for each byte that has differingBits, from the least significant.
func (s *writeSorter) sortByDigit(entries []sortEntry, differingBits uint64) {
	source, destination := entries, s.scratch[:len(entries)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(differingBits>>shift) == 0 {
			continue
		}
		var positions [256]int
		for _, entry := range source {
			positions[byte(entry.digit>>shift)]++
		}
		total := 0
		for value, count := range positions {
			positions[value], total = total, total+count
		}
		for _, entry := range source {
			position := &positions[byte(entry.digit>>shift)]
			destination[*position] = entry
			*position++
		}
		source, destination = destination, source
		s.pace()
	}
	copy(entries, source)
}

// getWrite returns the write of entries[position], and prefetches for a caller that proceeds in order.
func (s *writeSorter) getWrite(entries []sortEntry, position int) *storage.Write {
	if position+2*prefetchDistance < len(entries) {
		prefetch.Value(&s.writes[entries[position+2*prefetchDistance].index])
		prefetch.Slice(s.writes[entries[position+prefetchDistance].index].Key)
	}
	return &s.writes[entries[position].index]
}
