package container

import "github.com/galloway-freight/fencetx/internal/container/prefetch"

// Pool is a bounded free list. The zero value is empty.
type Pool[T any] struct{ free []*T }

const maxPoolLength = 8192

// Get returns a value that was given to Put, or a new zero value. It prefetches the result of the next Get.
func (p *Pool[T]) Get() *T {
	last := len(p.free) - 1
	if last < 0 {
		return new(T)
	}
	value := p.free[last]
	p.free[last], p.free = nil, p.free[:last]
	if last > 0 {
		prefetch.Value(p.free[last-1])
	}
	return value
}

// Put offers value, which the caller has reset and no longer references, to a later Get.
func (p *Pool[T]) Put(value *T) {
	if len(p.free) < maxPoolLength {
		p.free = append(p.free, value)
	}
}
