package shard

import (
	"bytes"
	"time"

	"github.com/RaduBerinde/btreemap"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// The cache and the write sets are hash tables. A leader also keeps their keys in order while range reads or scans of
// prefixes arrive, so that each visits only its range. A shard without scans pays nothing for that.
const (
	// keyOrderIdleTimeout is how long the order outlives the last scan of a prefix.
	keyOrderIdleTimeout = 30 * time.Second
	// keysPerOrderStep bounds the keys that one step adds to one order, to about 0.3 ms.
	keysPerOrderStep = 512
	treeDegree       = 16
)

// cacheOrder has every record that was added since its creation, and those in the slots below nextSlot.
type cacheOrder struct {
	records  *btreemap.BTreeMap[protocol.Key, *lock.Record]
	nextSlot int
	// usedAt is the local time of the last scan of a prefix.
	usedAt time.Duration
}

// cellCursor is an offset in one of the blocks of a writeSet.
type cellCursor struct{ blockIndex, offset int }

// cellOrder has the last cell of each key of a writeSet, up to a cursor.
type cellOrder struct {
	cells  *btreemap.BTreeMap[[]byte, cell]
	cursor cellCursor
}

// requestKeyOrder starts or keeps the order, and reports whether it has every cached record.
func (l *Leader) requestKeyOrder() (isComplete bool) {
	c := &l.cache
	if c.order == nil {
		c.order = &cacheOrder{records: btreemap.New[protocol.Key, *lock.Record](treeDegree, protocol.CompareKeys)}
	}
	c.order.usedAt = l.env.Clock.GetElapsed()
	return c.extendOrder()
}

// advanceKeyOrder continues the order, or drops an unused one.
func (l *Leader) advanceKeyOrder() (hasMore bool) {
	c, store := &l.cache, &l.replica.store
	if c.order == nil {
		return false
	}
	if len(l.views) == 0 && l.env.Clock.GetElapsed()-c.order.usedAt > keyOrderIdleTimeout {
		c.order, store.dirty.order, store.flushing.order = nil, nil, nil
		return false
	}
	isComplete := c.extendOrder() && store.extendOrders()
	return !isComplete
}

func (c *cache) extendOrder() (isComplete bool) {
	order, slotCount := c.order, len(c.slabs)*recordsPerSlab
	for end := min(order.nextSlot+keysPerOrderStep, slotCount); order.nextSlot < end; order.nextSlot++ {
		if record := c.getRecord(uint32(order.nextSlot + 1)); record.isUsed {
			order.records.ReplaceOrInsert(record.Key, &record.Record)
		}
	}
	return order.nextSlot == slotCount
}

func (s *recordStore) extendOrders() (isComplete bool) {
	return s.dirty.extendOrder() && s.flushing.extendOrder()
}

func (s *writeSet) extendOrder() (isComplete bool) {
	if s.order == nil {
		s.order = &cellOrder{cells: btreemap.New[[]byte, cell](treeDegree, bytes.Compare)}
	}
	return s.visitNextCells(&s.order.cursor, func(c cell) { s.order.cells.ReplaceOrInsert(c.getKey(), c[:c.getSize()]) }, func() bool { return false })
}

// visitNextCells advances cursor by one step or until isFull, and visits the cells that are not replaced.
func (s *writeSet) visitNextCells(cursor *cellCursor, visit func(cell), isFull func() bool) (isComplete bool) {
	for count := 0; count < keysPerOrderStep && !isFull(); count++ {
		switch {
		case len(s.blocks) > 0 && cursor.offset < len(s.blocks[cursor.blockIndex]):
			c := cell(s.blocks[cursor.blockIndex][cursor.offset:])
			if c.getLength(1) != replacedLength {
				visit(c)
			}
			cursor.offset += c.getSize()
		case cursor.blockIndex+1 < len(s.blocks):
			cursor.blockIndex, cursor.offset = cursor.blockIndex+1, 0
		default:
			return true
		}
	}
	return false
}
