package shard

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

const (
	// maxQueuedSlots bounds a slotQueue, and so the search for the slots of one record.
	maxQueuedSlots = 8192
	// maxTransactionSlots bounds the slots of one transaction.
	maxTransactionSlots = 16
	// minSparseSlots is the number of ended slots that a queue may keep in any case.
	minSparseSlots = 128
	// bucketsPerSlot makes collisions rare if a shard gets a quarter of a coordinator's transactions.
	bucketsPerSlot = 4
)

// slot is one lock of a one-shot transaction that is not in the lock table. It has no pointer.
type slot struct {
	sequence uint64
	delta    int64
	// grantedAt is the transaction's vote if kind is a mutation.
	grantedAt clock.Timestamp
	// runPosition is that of the slot's recordSlotGrants in the slot log, and the offsets are relative to it.
	runPosition             uint32
	callOffset, grantOffset uint16
	// reply is the number of the call's directReply.
	reply uint32
	// previousDistance leads to the previous slot of the same bucket. It is 0 if there is none.
	previousDistance uint16
	kind             lock.SlotKind
}

// slotQueue has the slots of one term of a coordinator, in the order of their grants. That is about the order of
// their outcomes, so one message touches consecutive memory. Its first slot has not ended.
type slotQueue struct {
	slots container.Window[slot]
	// records has the cache's reference to the record of each slot, or 0 if the slot has ended.
	records container.Window[uint32]
	// buckets is a hash table by sequence number. Each element is the number of a bucket's last slot. One that is
	// stale may name a slot of another bucket, which only lengthens a search.
	buckets []uint16
	// firstNumber is the number of the first slot. It wraps.
	firstNumber uint16
	term        uint32
	// These count the transactions and the slots that have not ended.
	transactionCount, openCount int
}

// slotIndexes has room for the result of findSlots.
type slotIndexes [maxTransactionSlots]uint16

func (q *slotQueue) getBucket(sequence uint64) *uint16 {
	return &q.buckets[sequence&uint64(len(q.buckets)-1)]
}

// findSlots returns the indexes of a transaction's slots in buffer, latest first.
func (q *slotQueue) findSlots(term uint32, sequence uint64, buffer *slotIndexes) []uint16 {
	slots, indexes := q.slots.GetElements(), buffer[:0]
	if len(slots) == 0 || term != q.term {
		return nil
	}
	// The index of a dropped slot wraps to a high one.
	for index := *q.getBucket(sequence) - q.firstNumber; int(index) < len(slots); index -= slots[index].previousDistance {
		if slots[index].sequence == sequence && q.records.GetElements()[index] != 0 {
			indexes = append(indexes, index)
		}
		if slots[index].previousDistance == 0 {
			break
		}
	}
	return indexes
}

func (q *slotQueue) hasTransaction(term uint32, sequence uint64) bool {
	return len(q.findSlots(term, sequence, &slotIndexes{})) > 0
}

// findRecord returns the index of the first slot from start on the record with the given reference, or -1.
func (q *slotQueue) findRecord(reference uint32, start int) int {
	// Unlike slices.Index, bytes.Index uses vector instructions.
	const size = 4
	records := q.records.GetElements()
	data := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(records))), size*len(records))
	pattern := binary.NativeEndian.AppendUint32(make([]byte, 0, size), reference)
	for offset := size * start; ; offset++ {
		distance := bytes.Index(data[offset:], pattern)
		if distance < 0 {
			return -1
		}
		offset += distance
		if offset%size == 0 {
			return offset / size
		}
	}
}

func (q *slotQueue) pushSlot(s slot, record uint32) {
	q.slots.Push(s)
	q.openCount++
	q.records.Push(record)
	length := q.slots.GetLength()
	if length*bucketsPerSlot <= len(q.buckets) {
		q.linkSlot(length - 1)
		return
	}
	q.buckets = make([]uint16, max(2*len(q.buckets), 8*bucketsPerSlot))
	for index := range length {
		q.linkSlot(index)
	}
}

func (q *slotQueue) linkSlot(index int) {
	s := &q.slots.GetElements()[index]
	bucket := q.getBucket(s.sequence)
	s.previousDistance = uint16(max(index-int(*bucket-q.firstNumber), 0))
	*bucket = q.firstNumber + uint16(index)
}

// endSlots ends the result of findSlots. It changes the indexes of the other slots.
func (q *slotQueue) endSlots(indexes []uint16) {
	records, count := q.records.GetElements(), 0
	for _, index := range indexes {
		records[index] = 0
	}
	for count < len(records) && records[count] == 0 {
		count++
	}
	q.slots.Drop(count)
	q.records.Drop(count)
	q.firstNumber += uint16(count)
	q.transactionCount--
	q.openCount -= len(indexes)
}

// isSparse reports whether the first slot has outlasted most later ones, which it keeps in the queue and in the slot log.
func (q *slotQueue) isSparse() bool { return q.slots.GetLength() > 3*q.openCount+minSparseSlots }
