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

// The first byte of a change is changeFact, or a grant's mode with these bits.
const (
	changeHasLow  = 1 << 3
	changeHasHigh = 1 << 4
	changeFact    = 1 << 7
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
		w.Data = w.Data[:0]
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
	w, header := table.getChangeWriter(t), byte(granted.mode)
	start := len(w.Data)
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
	t.changedBytes, t.hasNewGrants = t.changedBytes+len(w.Data)-start, true
}

// Restore repeats the logged changes of t, without checking for conflicts. load returns a key's record.
func (table *Table) Restore(t *Transaction, changes []byte, load func(protocol.Key) *Record) error {
	r := &wire.Reader{Data: changes}
	for r.HasMore() {
		header := r.GetByte()
		if header == changeFact {
			table.Learn(t, []nesting.Fact{nesting.GetFact(r)})
			continue
		}
		granted := newEntry(protocol.GetPath(r), mode(header)&(modeShared|modeExclusive|modeValue))
		key := protocol.GetKey(r)
		granted.delta = r.GetInt()
		if granted.mode&modeValue != 0 {
			granted.value = new(protocol.GetValue(r))
			granted.value.Bytes = bytes.Clone(granted.value.Bytes)
		}
		if header&changeHasLow != 0 {
			granted.low = r.GetInt()
		}
		if header&changeHasHigh != 0 {
			granted.high = math.MaxInt64 - r.GetInt()
		}
		record := load(key)
		table.grantLock(t, t.findHolder(record), record, &granted)
	}
	table.ClearChanges(t)
	return r.Err
}
