package countercopy

import (
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/hashindex"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

const (
	// entryBytes is the memory of an entry with its index slots, apart from its name. versionBytes is that of a replacedVersion.
	entryBytes, versionBytes = 80, 48
	// minDeletedCount is the number of deleted counters that a table may always keep.
	minDeletedCount = 1024
)

// version is the state of a counter from the timestamp since until the next version.
type version struct {
	Counter
	since clock.Timestamp
	// previous is the number of the counter's previous version in table.replaced, or 0.
	previous uint64
}

type replacedVersion struct {
	version
	replacedAt clock.Timestamp
}

type entry struct {
	version
	nameOffset uint32
	nameLength uint16
	space      protocol.Space
}

// table has the recent versions of one shard's counters. Its elements have no pointers, so the collector does not scan them.
type table struct {
	// index has the position in entries plus 1.
	index   hashindex.Index
	entries []entry
	names   []byte
	// replaced is in the order of replacement, and its first element has the number droppedCount+1.
	replaced     container.Queue[replacedVersion]
	droppedCount uint64
	deletedCount int
}

func (t *table) getByteCount() int {
	return len(t.entries)*entryBytes + len(t.names) + t.replaced.GetLength()*versionBytes
}

// isMostlyDeleted reports that a new table would be less than half as large.
func (t *table) isMostlyDeleted() bool {
	return t.deletedCount > max(len(t.entries)/2, minDeletedCount)
}

func (t *table) findEntry(key protocol.Key, hash uint32) *entry {
	reference := t.index.Find(hash, func(reference uint32) bool {
		e := &t.entries[reference-1]
		return e.space == key.Space && string(t.names[e.nameOffset:][:e.nameLength]) == key.Name
	})
	if reference == 0 {
		return nil
	}
	return &t.entries[reference-1]
}

// readCounter returns the zero Counter if the table lacks the version of timestamp.
func (t *table) readCounter(key protocol.Key, timestamp clock.Timestamp) Counter {
	e := t.findEntry(key, hashindex.HashString(key.Name))
	if e == nil {
		return Counter{}
	}
	v := &e.version
	for v.since > timestamp {
		if v.previous <= t.droppedCount {
			return Counter{}
		}
		v = &t.replaced.Get(int(v.previous - t.droppedCount - 1)).version
	}
	return v.Counter
}

// putCounter records the state of key from timestamp on. Without mayGrow it adds no key and forgets the key's earlier versions.
func (t *table) putCounter(key protocol.Key, counter Counter, timestamp clock.Timestamp, mayGrow bool) {
	hash, next := hashindex.HashString(key.Name), version{Counter: counter, since: timestamp}
	switch e := t.findEntry(key, hash); {
	case e == nil && mayGrow && counter.Exists:
		t.entries = append(t.entries, entry{version: next, nameOffset: uint32(len(t.names)), nameLength: uint16(len(key.Name)), space: key.Space})
		t.names = append(t.names, key.Name...)
		t.index.Insert(hash, uint32(len(t.entries)))
	case e != nil && e.Counter != counter:
		if mayGrow {
			t.replaced.Push(replacedVersion{version: e.version, replacedAt: timestamp})
			next.previous = t.droppedCount + uint64(t.replaced.GetLength())
		}
		if !counter.Exists {
			t.deletedCount++
		} else if !e.Exists {
			t.deletedCount--
		}
		e.version = next
	}
}

// trimVersions drops the versions that no read at or above horizon needs.
func (t *table) trimVersions(horizon clock.Timestamp) {
	for t.replaced.GetLength() > 0 && t.replaced.Get(0).replacedAt <= horizon {
		t.replaced.Pop()
		t.droppedCount++
	}
}
