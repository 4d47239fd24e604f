package lock

import (
	"bytes"
	"math"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// maxReusedChangeBytes bounds a buffer of changes that the table keeps.
const maxReusedChangeBytes = 1024

// The first byte of a change is changeFact, changeRemoval, or a grant's mode with these bits.
const (
	changeHasLow  = 1 << 3
	changeHasHigh = 1 << 4
	changeFact    = 1 << 7
	// changeRemoval has the key of a record on which the transaction has committed, and has no lock any more.
	changeRemoval = changeFact | 1
)

// GetChanges returns the grants and facts that the caller has not yet logged. Restore reads them.
func (t *Transaction) GetChanges() []byte {
	if t.changes == nil {
		return nil
	}
	return t.changes.Data
}

// HasUnloggedGrants reports whether GetChanges has more than facts. No view depends on a fact being logged.
func (t *Transaction) HasUnloggedGrants() bool { return t.hasNewGrants }

// ClearChanges reports that the changes of t are logged. Their buffer serves the next transaction while it is in the cache.
func (table *Table) ClearChanges(t *Transaction) {
	if w := t.changes; w != nil && cap(w.Data) <= maxReusedChangeBytes {
		w.Reset()
		table.changesPool.Put(w)
	}
	t.changes, t.hasNewGrants = nil, false
}

func (table *Table) getChangeWriter(t *Transaction) *wire.Writer {
	if t.changes == nil {
		t.changes = table.changesPool.Get()
	}
	return t.changes
}

func (table *Table) logGrant(t *Transaction, key protocol.Key, granted *entry) {
	w := table.getChangeWriter(t)
	start := len(w.Data)
	putGrant(w, key, granted)
	t.hasNewGrants = true
	table.countChangedBytes(t, len(w.Data)-start)
}

func putGrant(w *wire.Writer, key protocol.Key, granted *entry) {
	header := byte(granted.mode)
	if granted.low != math.MinInt64 {
		header |= changeHasLow
	}
	if granted.high != math.MaxInt64 {
		header |= changeHasHigh
	}
	w.PutByte(header)
	protocol.PutPath(w, granted.owner)
	protocol.PutKey(w, key)
	w.PutInt(granted.delta)
	if granted.mode&modeValue != 0 {
		protocol.PutValue(w, *granted.value)
	}
	if header&changeHasLow != 0 {
		w.PutInt(granted.low)
	}
	if header&changeHasHigh != 0 {
		w.PutInt(math.MaxInt64 - granted.high)
	}
}

func (table *Table) logFact(t *Transaction, fact nesting.Fact) {
	t.countFact(fact)
	w := table.getChangeWriter(t)
	start := len(w.Data)
	w.PutByte(changeFact)
	nesting.PutFact(w, fact)
	table.countChangedBytes(t, len(w.Data)-start)
}

func (table *Table) logRemoval(t *Transaction, key protocol.Key) {
	w := table.getChangeWriter(t)
	w.PutByte(changeRemoval)
	protocol.PutKey(w, key)
}

// change is a decoded change. The bytes of its value alias the input.
type change struct {
	header  byte
	fact    nesting.Fact
	key     protocol.Key
	granted entry
}

func readChange(r *wire.Reader) (c change) {
	c.header = r.GetByte()
	switch c.header {
	case changeFact:
		c.fact = nesting.GetFact(r)
		return c
	case changeRemoval:
		c.key = readLockedKey(r)
		return c
	}
	c.granted = newEntry(protocol.GetPath(r), mode(c.header)&(modeShared|modeExclusive|modeValue))
	c.key, c.granted.delta = readLockedKey(r), r.GetInt()
	if c.granted.mode&modeValue != 0 {
		c.granted.value = new(protocol.GetValue(r))
	}
	if c.granted.mode == modeExclusive {
		// Only a read takes an exclusive lock without a value, which release 0.1.0 logs without modeShared.
		c.granted.mode |= modeShared
	}
	if c.header&changeHasLow != 0 {
		c.granted.low = r.GetInt()
	}
	if c.header&changeHasHigh != 0 {
		c.granted.high = math.MaxInt64 - r.GetInt()
	}
	return c
}

// SplitChanges splits a result of GetChanges after the change that reaches byteCount.
func SplitChanges(changes []byte, byteCount int) (first, rest []byte) {
	if len(changes) <= byteCount {
		return changes, nil
	}
	r := &wire.Reader{Data: changes}
	for len(changes)-len(r.Data) < byteCount {
		readChange(r)
	}
	return changes[:len(changes)-len(r.Data)], r.Data
}

// Restore repeats the logged changes of t, without checking for conflicts, and returns those that exceed the budget.
// findRecord returns a key's record, whose value is not used.
func (table *Table) Restore(t *Transaction, changes []byte, findRecord func(protocol.Key) *Record) (rest []byte, err error) {
	r := &wire.Reader{Data: changes}
	for r.HasMore() && table.Budget.CanAfford(1) {
		length := len(r.Data)
		c := readChange(r)
		table.Budget.Spend(1 + (length-len(r.Data))/BytesPerUnit)
		if c.header == changeFact {
			table.restoreFact(t, c.fact)
		} else {
			table.restoreLock(t, findRecord(c.key), &c)
		}
	}
	table.ClearChanges(t)
	return r.Data, r.Err
}

func (table *Table) restoreFact(t *Transaction, fact nesting.Fact) {
	t.knowledge.Add(fact)
	table.logFact(t, fact)
	if fact.Status != nesting.Settled {
		table.applyFailure(t, fact)
	}
}

func (table *Table) restoreLock(t *Transaction, record *Record, c *change) {
	table.applyPendingFacts(t.findHolder(record))
	switch h := t.findHolder(record); {
	case c.header != changeRemoval:
		if value := c.granted.value; value != nil {
			value.Bytes = bytes.Clone(value.Bytes)
		}
		table.grantLock(t, h, record, &c.granted)
	case h != nil:
		h.entries = entrySet{}
		table.updateHolder(h)
	}
}
