// Package container has the allocation-free collections of the protocol core. Their iteration order
// is deterministic, which the simulator needs.
package container

import (
	"iter"

	"github.com/galloway-freight/fencetx/internal/container/prefetch"
)

// Link is the part of an element through which it is in one List. The zero value is in no list.
type Link[T any] struct {
	previous, next *Link[T]
	list           *List[T]
	value          T
}

// IsLinked reports whether the element is in a list.
func (l *Link[T]) IsLinked() bool { return l.list != nil }

// PrefetchNeighbours prefetches the links that Remove changes.
func (l *Link[T]) PrefetchNeighbours() {
	prefetch.Value(l.previous)
	prefetch.Value(l.next)
}

// Remove takes the element out of its list, if any.
func (l *Link[T]) Remove() {
	list := l.list
	if list == nil {
		return
	}
	if l.previous != nil {
		l.previous.next = l.next
	} else {
		list.head = l.next
	}
	if l.next != nil {
		l.next.previous = l.previous
	} else {
		list.tail = l.previous
	}
	list.length--
	l.previous, l.next, l.list = nil, nil, nil
}

// List is an intrusive doubly linked list. The zero value is empty. A non-empty list must not be copied.
type List[T any] struct {
	head, tail *Link[T]
	length     int
}

// GetLength returns the number of elements.
func (l *List[T]) GetLength() int { return l.length }

// PushBack moves the element with the given link and value to the end of l.
func (l *List[T]) PushBack(link *Link[T], value T) {
	link.Remove()
	link.previous, link.list, link.value = l.tail, l, value
	if l.tail != nil {
		l.tail.next = link
	} else {
		l.head = link
	}
	l.tail = link
	l.length++
}

// GetFront returns the first element. l must not be empty.
func (l *List[T]) GetFront() T { return l.head.value }

// PopFront removes and returns the first element. l must not be empty.
func (l *List[T]) PopFront() T {
	link := l.head
	link.Remove()
	return link.value
}

// Iterate yields the elements in order. The loop body may remove only the current element.
func (l *List[T]) Iterate() iter.Seq[T] {
	return func(yield func(T) bool) {
		for link := l.head; link != nil; {
			next := link.next
			if !yield(link.value) {
				return
			}
			link = next
		}
	}
}
