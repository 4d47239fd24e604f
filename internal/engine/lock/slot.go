package lock

import (
	"math"
	"slices"

	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A slot is a lock without a holder: the record only counts it, and the table's owner knows whose it is. It is
// granted only if that is certain to be what the table would do.
//
// The table ignores slots. So before it gets an access for which ClassifySlot returns SlotNone, or any waiter,
// its owner must turn each slot of that record into a holder, with PromoteSlot.

// SlotKind is the lock that a slot stands for.
type SlotKind uint8

// The kinds of slots.
const (
	SlotNone SlotKind = iota
	// SlotRead is a shared lock.
	SlotRead
	// SlotAdd is an escrow lock with a delta.
	SlotAdd
	// SlotWrite is an exclusive lock with a tentative value.
	SlotWrite
)

// IsMutation reports whether the slot's commit changes its record.
func (k SlotKind) IsMutation() bool { return k >= SlotAdd }

// maxSlotMagnitude bounds the values and the deltas of a SlotAdd, so that their sums do not overflow.
const maxSlotMagnitude = 1 << 61

// slotTotals summarizes the slots of one record.
type slotTotals struct {
	negative, positive int64
	// floor and ceiling are like those of a summary, for all Adds since adders was 0. They may be too strict.
	floor, ceiling  int64
	readers, adders int32
}

// HasSlots reports whether the record has a slot.
func (r *Record) HasSlots() bool { return r.slots.readers > 0 || r.HasMutatingSlots() }

// HasMutatingSlots reports whether the commit of a slot may change the record.
func (r *Record) HasMutatingSlots() bool { return r.slots.adders > 0 || r.hasWriteSlot }

// GetAddSlotCount returns the number of the record's slots of the kind SlotAdd.
func (r *Record) GetAddSlotCount() int { return int(r.slots.adders) }

// ClassifySlot returns the slot with which operation succeeds at once beside all locks and slots of the record, whichever
// transactions have them. Otherwise, or if it cannot tell, it returns SlotNone.
func (r *Record) ClassifySlot(operation *protocol.Operation) SlotKind {
	r.CheckLoaded()
	locks := r.locks
	if locks == nil {
		locks = &unlockedRecord
	}
	if r.hasWriteSlot || r.isClaimed || locks.waitQueue != nil || locks.totals.writers > 0 {
		return SlotNone
	}
	switch kind := operation.Kind; {
	case kind == protocol.OperationAdd:
		if r.admitsAdd(operation, locks) {
			return SlotAdd
		}
	case kind == protocol.OperationGet, kind == protocol.OperationInsert && r.Value.Kind != protocol.ValueAbsent:
		if r.slots.adders+locks.totals.adders == 0 {
			return SlotRead
		}
	case kind == protocol.OperationPut, kind == protocol.OperationInsert:
		if !r.IsLocked() {
			return SlotWrite
		}
	}
	return SlotNone
}

func (r *Record) admitsAdd(operation *protocol.Operation, locks *recordLocks) bool {
	slots, delta := &r.slots, operation.Delta
	if r.Value.Kind != protocol.ValueCounter || delta == 0 || slots.readers+locks.totals.readers > 0 {
		return false
	}
	all := totals{negative: slots.negative + locks.totals.negative, positive: slots.positive + locks.totals.positive}
	lowest, highest := all.getValueRange(r.Value.Counter).clampToInt64()
	if min(lowest, delta) < -maxSlotMagnitude || max(highest, delta) > maxSlotMagnitude {
		return false
	}
	lowest, highest = lowest+delta, highest+delta
	switch {
	case lowest < operation.Floor || highest > operation.Ceiling:
		return false
	case delta < 0:
		return (slots.adders == 0 || lowest >= slots.floor) && lowest >= locks.floors.getMaximum(math.MinInt64)
	default:
		return (slots.adders == 0 || highest <= slots.ceiling) && highest <= ^locks.ceilings.getMaximum(math.MinInt64)
	}
}

// GrantSlot executes access, for which ClassifySlot has returned kind, and appends its grant to w. The grant is a change
// that Restore reads. access.Transaction is not used.
func GrantSlot(w *wire.Writer, access *Access, kind SlotKind) {
	record, operation := access.Record, &access.Operation
	granted := newEntry(access.Path, 0)
	switch kind {
	case SlotRead:
		granted.mode, access.Value = modeShared, record.Value
		record.slots.readers++
	case SlotWrite:
		granted = newExclusiveEntry(access)
		granted.mode, granted.value = granted.mode|modeValue, &operation.Value
		record.hasWriteSlot = true
	default:
		granted.delta = operation.Delta
		granted.low = newWide(operation.Floor).subtractWide(newWide(operation.Delta)).clampToInt64()
		granted.high = newWide(operation.Ceiling).subtractWide(newWide(operation.Delta)).clampToInt64()
		record.slots.addDelta(granted.delta, min(operation.Floor, granted.low), max(operation.Ceiling, granted.high))
	}
	granted.checkObservation(access)
	putGrant(w, operation.Key, &granted)
}

func (s *slotTotals) addDelta(delta, floor, ceiling int64) {
	if s.adders == 0 {
		s.floor, s.ceiling = math.MinInt64, math.MaxInt64
	}
	s.adders++
	s.negative += min(delta, 0)
	s.positive += max(delta, 0)
	s.floor, s.ceiling = max(s.floor, floor), min(s.ceiling, ceiling)
}

// ReleaseSlot removes a slot. delta is used only for a SlotAdd.
func (r *Record) ReleaseSlot(kind SlotKind, delta int64) {
	switch s := &r.slots; kind {
	case SlotRead:
		s.readers--
	case SlotWrite:
		r.hasWriteSlot = false
	default:
		s.adders--
		s.negative -= min(delta, 0)
		s.positive -= max(delta, 0)
		invariant.Check(s.adders > 0 || s.negative|s.positive == 0, "a record without Adds in slots has no pending delta in slots")
	}
}

// PromoteSlot gives t the lock of a slot of record that has just been released. grant starts with the output of GrantSlot.
func (table *Table) PromoteSlot(t *Transaction, record *Record, grant []byte) {
	c := readChange(&wire.Reader{Data: grant})
	table.restoreLock(t, record, &c)
}

// PreparePromoted is Prepare for a transaction whose few locks are all from PromoteSlot. Its vote may be earlier than
// those of the other holders. It then precedes them in their writerGroup, with a vote that is not above theirs.
func (table *Table) PreparePromoted(t *Transaction, vote clock.Timestamp) {
	t.isPrepared, t.preparedAt = true, vote
	isLatest, lowestVote := true, vote
	for _, h := range t.holders {
		if group := h.locks.writerGroups.findGroup(t.ID); group != nil {
			isLatest, lowestVote = isLatest && vote >= group.highestVote, min(lowestVote, group.preparedAt)
		}
	}
	if !isLatest {
		t.preparedAt = lowestVote
	}
	for _, h := range t.holders {
		table.linkHolder(h)
		if !isLatest && h.listKind == listWriterGroup {
			// The list is circular.
			group := h.locks.writerGroups.findGroup(t.ID)
			group.first, group.preparedAt = h, lowestVote
		}
	}
}

// classifySlot returns the slot that has the same effect as h, or SlotNone.
func (h *holder) classifySlot() SlotKind {
	switch e := &h.entries.only; {
	case !h.entries.hasOnly || h.locks.waitQueue != nil || h.record.isClaimed || h.record.isRange():
		return SlotNone
	case e.mode == 0 && e.delta != 0:
		return SlotAdd
	case e.delta != 0 || e.low != math.MinInt64 || e.high != math.MaxInt64:
		return SlotNone
	case e.mode == modeShared:
		return SlotRead
	case e.mode&modeValue != 0:
		return SlotWrite
	default:
		return SlotNone
	}
}

// CanDemote reports whether slots can replace all the state of t, which Release would then remove at once.
func (table *Table) CanDemote(t *Transaction) bool {
	if !t.HasLocks() || t.IsInteractive || t.IsSweeping() || t.changedBytes > maxSmallBytes || len(t.knowledge.GetFailures()) > 0 {
		return false
	}
	return table.Budget.CanAfford(len(t.holders)) && !slices.ContainsFunc(t.holders, func(h *holder) bool { return h.classifySlot() == SlotNone })
}

// HasMutations reports whether t has an exclusive lock or a pending delta.
func (t *Transaction) HasMutations() bool {
	return slices.ContainsFunc(t.holders, func(h *holder) bool { return h.summary.writers+h.summary.adders > 0 })
}

// DemoteLock is GrantSlot for the lock of t with the given index. CanDemote must precede it, and Release must follow.
func (t *Transaction) DemoteLock(w *wire.Writer, index int) (record *Record, kind SlotKind, delta int64) {
	h := t.holders[index]
	record, kind, delta = h.record, h.classifySlot(), h.entries.only.delta
	switch kind {
	case SlotRead:
		record.slots.readers++
	case SlotWrite:
		record.hasWriteSlot = true
	default:
		record.slots.addDelta(delta, h.summary.floor, h.summary.ceiling)
	}
	putGrant(w, record.Key, &h.entries.only)
	return record, kind, delta
}

// ReadGrants returns the next count outputs of GrantSlot.
func ReadGrants(r *wire.Reader, count int) []byte {
	grants := r.Data
	for range count {
		readChange(r)
	}
	return grants[:len(grants)-len(r.Data)]
}

// ReadSlotWrite reads the grant of a SlotWrite up to its value, which follows in the encoding of protocol.PutValue.
// The key's name aliases the input.
func ReadSlotWrite(r *wire.Reader) protocol.Key {
	if mode(r.GetByte())&^modeShared != modeExclusive|modeValue {
		r.Fail()
	}
	r.GetBytes()
	key := protocol.Key{Space: protocol.Space(r.GetByte()), Name: r.GetSharedString()}
	r.GetInt()
	return key
}
