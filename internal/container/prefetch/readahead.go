package prefetch

const readAheadBytes = 1024

// ReadAhead prefetches a buffer ahead of its sequential reader. The processor's own prefetcher starts only after
// several cache misses, and stops at each page.
type ReadAhead struct{ unfetched []byte }

// NewReadAhead returns a ReadAhead for a reader at the start of data.
func NewReadAhead(data []byte) ReadAhead { return ReadAhead{unfetched: data} }

// AdvanceWindow precedes a read of the next item, when unreadBytes of the buffer remain.
func (r *ReadAhead) AdvanceWindow(unreadBytes int) {
	if len(r.unfetched) == 0 || unreadBytes >= len(r.unfetched)+readAheadBytes {
		return
	}
	// The reader may have skipped beyond the window.
	unfetched := r.unfetched[max(len(r.unfetched)-unreadBytes, 0):]
	length := min(len(unfetched), readAheadBytes)
	Slice(unfetched[:length])
	r.unfetched = unfetched[length:]
}
