package lock

import "math"

// maxUnindexedBounds is the number of distinct bounds up to which a boundHeap searches them linearly.
const maxUnindexedBounds = 8

type countedBound struct {
	value int64
	count int32
}

// excludeOwn returns the value if it occurs apart from one occurrence of own, and otherwise math.MinInt64.
func (b countedBound) excludeOwn(own int64) int64 {
	if b.count == 0 || (b.count == 1 && b.value == own) {
		return math.MinInt64
	}
	return b.value
}

// boundSet is a multiset. The holders of a counter mostly share one bound, so it has one value in place.
type boundSet struct {
	value int64
	// count is the number of occurrences of value, and otherCount the size of others.
	count, otherCount int32
	others            *boundHeap
}

// addBound changes the number of occurrences of value by count.
func (s *boundSet) addBound(value int64, count int32) {
	if (s.count > 0 && value == s.value) || s.count+s.otherCount == 0 {
		s.value, s.count = value, s.count+count
		return
	}
	if s.others == nil {
		s.others = &boundHeap{}
		s.others.heap = s.others.inlineHeap[:0]
	}
	s.otherCount += count
	s.others.addBound(value, count)
}

// getMaximum ignores one occurrence of own. It returns math.MinInt64 if no value remains.
func (s *boundSet) getMaximum(own int64) int64 {
	maximum := countedBound{s.value, s.count}.excludeOwn(own)
	if s.otherCount > 0 {
		for _, bound := range s.others.heap[:min(len(s.others.heap), 3)] {
			maximum = max(maximum, bound.excludeOwn(own))
		}
	}
	return maximum
}

// boundHeap is a multiset whose distinct values form a binary max-heap.
type boundHeap struct {
	heap       []countedBound
	indexes    map[int64]int
	inlineHeap [6]countedBound
}

// findIndex returns len(s.heap) if value is absent.
func (s *boundHeap) findIndex(value int64) int {
	if s.indexes == nil {
		for index := range s.heap {
			if s.heap[index].value == value {
				return index
			}
		}
	} else if index, exists := s.indexes[value]; exists {
		return index
	}
	return len(s.heap)
}

// addBound changes the number of occurrences of value by count.
func (s *boundHeap) addBound(value int64, count int32) {
	index := s.findIndex(value)
	if index == len(s.heap) {
		s.insertBound(countedBound{value, count})
	} else if s.heap[index].count += count; s.heap[index].count == 0 {
		s.removeBound(index)
	}
}

func (s *boundHeap) insertBound(bound countedBound) {
	if s.indexes == nil && len(s.heap) == maxUnindexedBounds {
		s.indexes = map[int64]int{}
		for index, existing := range s.heap {
			s.indexes[existing.value] = index
		}
	}
	s.heap = append(s.heap, bound)
	s.siftBound(len(s.heap)-1, bound)
}

func (s *boundHeap) removeBound(index int) {
	last := len(s.heap) - 1
	if last == 0 {
		s.heap, s.indexes = s.heap[:0], nil
		return
	}
	delete(s.indexes, s.heap[index].value)
	moved := s.heap[last]
	if s.heap = s.heap[:last]; index < last {
		s.siftBound(index, moved)
	}
}

// siftBound fills the vacant index with bound, which it moves up or down to restore the order.
func (s *boundHeap) siftBound(index int, bound countedBound) {
	for ; index > 0 && s.heap[(index-1)/2].value < bound.value; index = (index - 1) / 2 {
		s.setBound(index, s.heap[(index-1)/2])
	}
	for child := 2*index + 1; child < len(s.heap); index, child = child, 2*child+1 {
		if child+1 < len(s.heap) && s.heap[child+1].value > s.heap[child].value {
			child++
		}
		if s.heap[child].value < bound.value {
			break
		}
		s.setBound(index, s.heap[child])
	}
	s.setBound(index, bound)
}

func (s *boundHeap) setBound(index int, bound countedBound) {
	if s.heap[index] = bound; s.indexes != nil {
		s.indexes[bound.value] = index
	}
}
