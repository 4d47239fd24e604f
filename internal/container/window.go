package container

// minWindowCapacity is the capacity below which a Window does not shrink.
const minWindowCapacity = 4096

// Window is a first-in, first-out queue whose elements are contiguous. It allocates nothing while its length is
// steady. T should have no pointer, because dropped elements are not cleared. The zero value is empty.
type Window[T any] struct {
	buffer []T
	head   int
}

// GetElements returns the elements, which stay valid until an Append for which HasRoom is false.
func (w *Window[T]) GetElements() []T { return w.buffer[w.head:] }

// GetLength returns the number of elements.
func (w *Window[T]) GetLength() int { return len(w.buffer) - w.head }

// HasRoom reports whether an Append of count elements moves none of the others.
func (w *Window[T]) HasRoom(count int) bool { return len(w.buffer)+count <= cap(w.buffer) }

// Append adds values at the back.
func (w *Window[T]) Append(values []T) {
	if !w.HasRoom(len(values)) {
		w.makeRoom(len(values))
	}
	w.buffer = append(w.buffer, values...)
}

// Push is Append for one value.
func (w *Window[T]) Push(value T) {
	if !w.HasRoom(1) {
		w.makeRoom(1)
	}
	w.buffer = append(w.buffer, value)
}

// Drop removes the first count elements.
func (w *Window[T]) Drop(count int) { w.head += count }

func (w *Window[T]) makeRoom(count int) {
	elements, length := w.GetElements(), w.GetLength()+count
	if cap(w.buffer) < 2*length || cap(w.buffer) > max(32*length, minWindowCapacity) {
		w.buffer = make([]T, 0, 3*length)
	}
	w.buffer, w.head = append(w.buffer[:0], elements...), 0
}
