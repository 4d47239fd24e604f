package container

// Queue is a first-in, first-out queue on a ring buffer. The zero value is empty.
type Queue[T any] struct {
	ring         []T
	head, length int
}

const minQueueCapacity = 16

// GetLength returns the number of elements.
func (q *Queue[T]) GetLength() int { return q.length }

// Get returns the element at index, counted from the front. It is valid until the next Push or Pop.
func (q *Queue[T]) Get(index int) *T { return &q.ring[(q.head+index)&(len(q.ring)-1)] }

// Push appends value.
func (q *Queue[T]) Push(value T) {
	if q.length == len(q.ring) {
		q.setCapacity(max(2*len(q.ring), minQueueCapacity))
	}
	q.length++
	*q.Get(q.length - 1) = value
}

// Pop removes and returns the first element. q must not be empty.
func (q *Queue[T]) Pop() T {
	var zero T
	value := q.ring[q.head]
	q.ring[q.head] = zero
	q.head = (q.head + 1) & (len(q.ring) - 1)
	q.length--
	if len(q.ring) > 64*minQueueCapacity && q.length < len(q.ring)/16 {
		q.setCapacity(len(q.ring) / 4)
	}
	return value
}

func (q *Queue[T]) setCapacity(capacity int) {
	ring := make([]T, capacity)
	for index := range q.length {
		ring[index] = *q.Get(index)
	}
	q.ring, q.head = ring, 0
}
