package ident

import (
	"iter"
	"math/bits"
)

// GroupSet is a bit set of group IDs. The zero value is empty.
type GroupSet []uint64

// minGroupSetWords lets the sets of a cluster with up to 127 groups allocate once.
const minGroupSetWords = 2

// AddWord adds the groups 64*index+i for each bit i of word.
func (s *GroupSet) AddWord(index int, word uint64) {
	if index >= len(*s) {
		*s = append(*s, make([]uint64, max(index+1, minGroupSetWords)-len(*s))...)
	}
	(*s)[index] |= word
}

// Add adds group.
func (s *GroupSet) Add(group GroupID) { s.AddWord(int(group/64), 1<<(group%64)) }

// AddAll adds the groups of other.
func (s *GroupSet) AddAll(other GroupSet) {
	for index := len(other) - 1; index >= 0; index-- {
		s.AddWord(index, other[index])
	}
}

// Iterate yields the groups in ascending order.
func (s GroupSet) Iterate() iter.Seq[GroupID] {
	return func(yield func(GroupID) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(GroupID(64*index + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// GetCount returns the number of groups in s.
func (s GroupSet) GetCount() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}
