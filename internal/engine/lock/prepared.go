package lock

import (
	"math/bits"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxFullGroupSlots is the length up to which a writerGroups uses every slot. A longer one uses three quarters.
const maxFullGroupSlots = 8

// writerGroup has a record's prepared writers of one term of one coordinator, in the order in which they
// became such. A commit timestamp is above both the transaction's vote and its writes' grants, so no
// member commits a write to the record at or below the vote of the first.
type writerGroup struct {
	coordinator ident.GroupID
	term        uint32
	// preparedAt is that of the first member, and highestVote at least that of each.
	preparedAt, highestVote clock.Timestamp
	holderList
}

// writerGroups is a hash table with linear probing, so that a vote or a commit reads one cache line of it.
// A slot without a holder is free.
type writerGroups struct {
	slots       []writerGroup
	count       int
	inlineSlots [2]writerGroup
}

// groupPool has the cleared slots of former writerGroups, by the logarithm of their length.
type groupPool [8][][]writerGroup

const maxPooledGroupTables = 256

func (p *groupPool) getSlots(length int) (slots []writerGroup) {
	class := bits.TrailingZeros(uint(length))
	if class >= len(p) || len(p[class]) == 0 {
		return make([]writerGroup, length)
	}
	last := len(p[class]) - 1
	slots, p[class] = p[class][last], p[class][:last]
	return slots
}

func (g *writerGroups) releaseSlots(slots []writerGroup, pool *groupPool) {
	if class := bits.TrailingZeros(uint(len(slots))); len(slots) > len(g.inlineSlots) && class < len(pool) && len(pool[class]) < maxPooledGroupTables {
		pool[class] = append(pool[class], slots)
	}
}

// resetSlots returns an empty table to its inline slots.
func (g *writerGroups) resetSlots(pool *groupPool) {
	if len(g.slots) != len(g.inlineSlots) {
		g.releaseSlots(g.slots, pool)
		g.slots = g.inlineSlots[:]
	}
}

// getHomeIndex returns the start of the probe sequence for coordinator, by Fibonacci hashing.
func (g *writerGroups) getHomeIndex(coordinator ident.GroupID) int {
	return int(uint64(uint32(coordinator)*0x9e3779b9) * uint64(len(g.slots)) >> 32)
}

// findIndex returns the index of the group, or else of the free slot for it, or else -1.
func (g *writerGroups) findIndex(coordinator ident.GroupID, term uint32) int {
	index := g.getHomeIndex(coordinator)
	for range g.slots {
		if group := &g.slots[index]; group.first == nil || (group.coordinator == coordinator && group.term == term) {
			return index
		}
		index = (index + 1) & (len(g.slots) - 1)
	}
	return -1
}

// findGroup returns the group for a transaction, or nil if that has no member.
func (g *writerGroups) findGroup(id ident.TransactionID) *writerGroup {
	if index := g.findIndex(id.Coordinator, id.Term); index >= 0 && g.slots[index].first != nil {
		return &g.slots[index]
	}
	return nil
}

func (g *writerGroups) addHolder(h *holder, pool *groupPool) {
	id := h.transaction.ID
	index := g.findIndex(id.Coordinator, id.Term)
	if index < 0 || (len(g.slots) > maxFullGroupSlots && 4*g.count > 3*len(g.slots)) {
		g.doubleSlots(pool)
		index = g.findIndex(id.Coordinator, id.Term)
	}
	group := &g.slots[index]
	if group.first == nil {
		group.coordinator, group.term, group.preparedAt = id.Coordinator, id.Term, h.transaction.preparedAt
		g.count++
	}
	group.highestVote = max(group.highestVote, h.transaction.preparedAt)
	group.pushBack(h)
}

func (g *writerGroups) doubleSlots(pool *groupPool) {
	old := g.slots
	g.slots = pool.getSlots(2 * len(old))
	for _, group := range old {
		if group.first != nil {
			g.slots[g.findIndex(group.coordinator, group.term)] = group
		}
	}
	clear(old)
	g.releaseSlots(old, pool)
}

func (g *writerGroups) removeHolder(h *holder) {
	hole, mask := g.findIndex(h.transaction.ID.Coordinator, h.transaction.ID.Term), len(g.slots)-1
	group := &g.slots[hole]
	if group.first == h {
		group.preparedAt = h.next.transaction.preparedAt
	}
	if group.removeHolder(h); group.first != nil {
		return
	}
	g.count--
	// A later group moves into the hole if its probe sequence passes through it.
	for index := (hole + 1) & mask; g.slots[index].first != nil; index = (index + 1) & mask {
		if (index-g.getHomeIndex(g.slots[index].coordinator))&mask >= (index-hole)&mask {
			g.slots[hole], g.slots[index], hole = g.slots[index], writerGroup{}, index
		}
	}
}

// Progress says which commits of one coordinator the table's owner has installed.
type Progress struct {
	// It has every commit up to Installed, and every commit of the terms below CompleteTerm.
	Installed    clock.Timestamp
	CompleteTerm uint32
}

// GetClosed returns the timestamp up to which every commit of term is installed.
func (p Progress) GetClosed(term uint32) clock.Timestamp {
	if term < p.CompleteTerm {
		return clock.Never
	}
	return p.Installed
}

// getClosed returns clock.Never if no member of g can commit at or below timestamp, and otherwise the closed
// timestamp of its term. The conditions are unpredictable, so they are written to compile to conditional moves.
func (g *writerGroup) getClosed(timestamp clock.Timestamp, progress []Progress) clock.Timestamp {
	closed := progress[g.coordinator].GetClosed(g.term)
	if g.first == nil {
		closed = clock.Never
	}
	if g.preparedAt > timestamp {
		closed = clock.Never
	}
	return closed
}

// FindUndecidedWriter returns a transaction that may still commit a write to the record at or below
// timestamp, or nil. progress is indexed by coordinator. It prefers a writer in doubt, and then the one with the
// lowest closed timestamp, which is likely to be decided last. The cost depends on the number of terms, not of writers.
func (r *Record) FindUndecidedWriter(timestamp clock.Timestamp, progress []Progress) *Transaction {
	if r.locks == nil {
		return nil
	}
	slots := r.locks.writerGroups.slots
	if r.locks.totals.inDoubt > 0 {
		for index := range slots {
			if group := &slots[index]; group.getClosed(timestamp, progress) < timestamp && group.first.transaction.isInDoubt {
				return group.first.transaction
			}
		}
	}
	var writer *holder
	lowest := timestamp
	for index := range slots {
		if closed := slots[index].getClosed(timestamp, progress); closed < lowest {
			writer, lowest = slots[index].first, closed
		}
	}
	if writer == nil {
		return nil
	}
	return writer.transaction
}

// AddPreparedCoordinators adds the coordinators of all the record's prepared writers to coordinators.
func (r *Record) AddPreparedCoordinators(coordinators *ident.GroupSet) {
	if r.locks == nil {
		return
	}
	for _, group := range r.locks.writerGroups.slots {
		if group.first != nil {
			coordinators.Add(group.coordinator)
		}
	}
}
