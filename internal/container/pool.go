package container

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/invariant"
)

// Pool is a bounded free list. It drops the values that a burst left behind, because the collector scans
// them. The zero value is empty.
type Pool[T any] struct {
	free []*T
	// unusedCount is the lowest length of free in the last getCount calls of Get.
	unusedCount, getCount int
	poisoner              poisoner[T]
}

const maxPoolLength, getsPerTrim = 8192, 1 << 16

// Get returns a value that was given to Put, or a new zero value. It prefetches the result of the next Get.
func (p *Pool[T]) Get() *T {
	p.getCount++
	if p.getCount == getsPerTrim {
		p.dropValues(p.unusedCount / 2)
		p.unusedCount, p.getCount = len(p.free), 0
	}
	last := len(p.free) - 1
	if last < 0 {
		return new(T)
	}
	value := p.free[last]
	p.free[last], p.free = nil, p.free[:last]
	p.unusedCount = min(p.unusedCount, last)
	if last > 0 {
		prefetch.Value(p.free[last-1])
	}
	if invariant.IsExhaustive {
		p.poisoner.restoreValue(value)
	}
	return value
}

// Clear drops all values.
func (p *Pool[T]) Clear() {
	p.dropValues(len(p.free))
	p.free, p.unusedCount = nil, 0
}

func (p *Pool[T]) dropValues(count int) {
	if invariant.IsExhaustive {
		for _, dropped := range p.free[:count] {
			p.poisoner.restoreValue(dropped)
		}
	}
	p.free = slices.Delete(p.free, 0, count)
}

// Put offers value, which the caller has reset and no longer references, to a later Get.
func (p *Pool[T]) Put(value *T) {
	if len(p.free) == maxPoolLength {
		return
	}
	if invariant.IsExhaustive {
		p.poisoner.poisonValue(value)
	}
	p.free = append(p.free, value)
}
