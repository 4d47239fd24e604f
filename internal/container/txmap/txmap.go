// Package txmap maps transaction IDs to values.
//
// A coordinator numbers its transactions consecutively and most end within a few round trips, so each
// coordinator's recent ones are in a ring indexed by sequence number. One message's transactions are
// then neighbours in memory, where a hash table would miss the cache twice for each. A transaction
// that outlives its slot moves to a hash table.
package txmap

import (
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/hashindex"
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	minRingLength, maxRingLength = 8, 4096
	// A collision grows a ring that has at most maxSlotsPerElement, so that a few long transactions do not spread the short ones over more memory.
	maxSlotsPerElement = 8
	// A ring above maxRetainedLength halves at a quarter of that load, because the collector scans its free slots too.
	maxRetainedLength = 1024
)

// slot is free if id is zero. A transaction's sequence number never is.
type slot[V any] struct {
	id    ident.TransactionID
	value V
}

// watermark is the highest of some IDs of one coordinator.
type watermark struct {
	term     uint32
	sequence uint64
}

func (w *watermark) covers(id ident.TransactionID) bool {
	return id.Term < w.term || (id.Term == w.term && id.Sequence <= w.sequence)
}

func (w *watermark) raiseTo(id ident.TransactionID) {
	if !w.covers(id) {
		*w = watermark{term: id.Term, sequence: id.Sequence}
	}
}

type ring[V any] struct {
	slots []slot[V]
	count int
	// inserted covers every transaction of the coordinator in the map, and overflowed those in the hash table.
	inserted, overflowed watermark
}

func (r *ring[V]) getSlot(id ident.TransactionID) *slot[V] {
	return &r.slots[id.Sequence&uint64(len(r.slots)-1)]
}

// Map is a map whose iteration order is deterministic. The zero value is empty. A pointer to a value
// is valid until the next Insert or Delete.
type Map[V any] struct {
	// rings is indexed by coordinator.
	rings []ring[V]
	// overflow and overflowIndex are the hash table. A reference numbers a slot from 1, and free has the unused ones.
	overflow      []slot[V]
	overflowIndex hashindex.Index
	free          []uint32
}

func hashID(id ident.TransactionID) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	mixed := ((uint64(id.Coordinator)<<32|uint64(id.Term))*multiplier + id.Sequence) * multiplier
	return uint32((mixed ^ mixed>>32) * multiplier >> 32)
}

// findOverflow returns the reference of id, or 0.
func (m *Map[V]) findOverflow(id ident.TransactionID) uint32 {
	return m.overflowIndex.Find(hashID(id), func(reference uint32) bool { return m.overflow[reference-1].id == id })
}

// getRing returns nil if nothing was ever inserted for coordinator.
func (m *Map[V]) getRing(coordinator ident.GroupID) *ring[V] {
	if int(coordinator) >= len(m.rings) || m.rings[coordinator].slots == nil {
		return nil
	}
	return &m.rings[coordinator]
}

// Prefetch prefetches the slot that id has while it is recent.
func (m *Map[V]) Prefetch(id ident.TransactionID) {
	if r := m.getRing(id.Coordinator); r != nil {
		prefetch.Value(r.getSlot(id))
	}
}

// Find returns the value of id, or nil.
func (m *Map[V]) Find(id ident.TransactionID) *V {
	r := m.getRing(id.Coordinator)
	if r == nil || !r.inserted.covers(id) {
		return nil
	}
	if s := r.getSlot(id); s.id == id && id.Sequence != 0 {
		return &s.value
	}
	if r.overflowed.covers(id) {
		if reference := m.findOverflow(id); reference != 0 {
			return &m.overflow[reference-1].value
		}
	}
	return nil
}

// Get returns the value of id, or the zero value.
func (m *Map[V]) Get(id ident.TransactionID) (value V) {
	if found := m.Find(id); found != nil {
		return *found
	}
	return value
}

// Insert returns the value of id, which is zero if it is new. id.Coordinator must be a group's ID or 0.
func (m *Map[V]) Insert(id ident.TransactionID) *V {
	if found := m.Find(id); found != nil {
		return found
	}
	if m.getRing(id.Coordinator) == nil {
		m.rings = container.Extend(m.rings, int(id.Coordinator)+1)
		m.resizeRing(&m.rings[id.Coordinator], minRingLength)
	}
	r := &m.rings[id.Coordinator]
	if r.inserted.raiseTo(id); id.Sequence == 0 {
		return m.addOverflow(slot[V]{id: id})
	}
	for r.getSlot(id).id.Sequence != 0 && len(r.slots) < maxRingLength && len(r.slots) <= maxSlotsPerElement*r.count {
		m.resizeRing(r, 2*len(r.slots))
	}
	return m.claimSlot(r, id)
}

func (m *Map[V]) claimSlot(r *ring[V], id ident.TransactionID) *V {
	s := r.getSlot(id)
	if s.id.Sequence != 0 {
		m.addOverflow(*s)
	} else {
		r.count++
	}
	*s = slot[V]{id: id}
	return &s.value
}

func (m *Map[V]) resizeRing(r *ring[V], length int) {
	old := r.slots
	r.slots, r.count = make([]slot[V], length), 0
	for _, s := range old {
		if s.id.Sequence != 0 {
			*m.claimSlot(r, s.id) = s.value
		}
	}
}

func (m *Map[V]) addOverflow(s slot[V]) *V {
	m.rings[s.id.Coordinator].overflowed.raiseTo(s.id)
	var reference uint32
	if last := len(m.free) - 1; last >= 0 {
		reference, m.free = m.free[last], m.free[:last]
		m.overflow[reference-1] = s
	} else {
		m.overflow = append(m.overflow, s)
		reference = uint32(len(m.overflow))
	}
	m.overflowIndex.Insert(hashID(s.id), reference)
	return &m.overflow[reference-1].value
}

// Delete removes id, if it is present.
func (m *Map[V]) Delete(id ident.TransactionID) {
	r := m.getRing(id.Coordinator)
	if r == nil || !r.inserted.covers(id) {
		return
	}
	if s := r.getSlot(id); s.id == id && id.Sequence != 0 {
		*s = slot[V]{}
		if r.count--; len(r.slots) > max(maxRetainedLength, 4*maxSlotsPerElement*r.count) {
			m.resizeRing(r, len(r.slots)/2)
		}
		return
	}
	reference := m.findOverflow(id)
	if reference == 0 {
		return
	}
	m.overflowIndex.Delete(hashID(id), reference)
	m.overflow[reference-1], m.free = slot[V]{}, append(m.free, reference)
	if len(m.free) == len(m.overflow) && len(m.overflow) > maxRetainedLength {
		*m = Map[V]{rings: m.rings}
	}
}

// Visit calls visit for each element. visit must not insert or delete.
func (m *Map[V]) Visit(visit func(id ident.TransactionID, value *V)) {
	for index := range m.overflow {
		// A free slot has the zero ID, which one element may have too.
		if s := &m.overflow[index]; s.id.Sequence != 0 || m.findOverflow(s.id) == uint32(index+1) {
			visit(s.id, &s.value)
		}
	}
	for _, r := range m.rings {
		for index := range r.slots {
			if s := &r.slots[index]; s.id.Sequence != 0 {
				visit(s.id, &s.value)
			}
		}
	}
}
