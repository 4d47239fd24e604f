package container

import (
	"bytes"

	"github.com/galloway-freight/fencetx/internal/invariant"
)

const (
	// MaxRecycledBytes is the size of a block of a ByteQueue. Longer data has an allocation that is never reused.
	MaxRecycledBytes  = 32 << 10
	maxFreeBlockCount = 8
)

// ByteQueue is a first-in, first-out queue of byte strings, whose lengths the caller keeps. It allocates nothing
// while its size is steady. The zero value is empty.
type ByteQueue struct {
	blocks Queue[[]byte]
	// offset counts the popped bytes of the first block.
	offset     int
	freeBlocks [][]byte
}

// Push appends a copy of data. isContiguous reports that one Pop may return it together with the previous data.
func (q *ByteQueue) Push(data []byte) (isContiguous bool) {
	if blockCount := q.blocks.GetLength(); blockCount > 0 {
		if last := q.blocks.Get(blockCount - 1); len(*last)+len(data) <= MaxRecycledBytes {
			*last = append(*last, data...)
			return true
		}
	}
	switch lastFree := len(q.freeBlocks) - 1; {
	case len(data) > MaxRecycledBytes:
		q.blocks.Push(bytes.Clone(data))
	case lastFree >= 0:
		q.blocks.Push(append(q.freeBlocks[lastFree], data...))
		q.freeBlocks[lastFree], q.freeBlocks = nil, q.freeBlocks[:lastFree]
	default:
		q.blocks.Push(append(make([]byte, 0, MaxRecycledBytes), data...))
	}
	return false
}

// Peek returns the first byteCount bytes, which must be contiguous. Unless they exceed MaxRecycledBytes, they
// are valid only until the next Pop.
func (q *ByteQueue) Peek(byteCount int) []byte {
	return (*q.blocks.Get(0))[q.offset:][:byteCount:byteCount]
}

// Pop removes the result of Peek(byteCount).
func (q *ByteQueue) Pop(byteCount int) {
	block := *q.blocks.Get(0)
	invariant.Check(q.offset+byteCount <= len(block), "popped bytes are contiguous")
	isRecycled := len(block) <= MaxRecycledBytes
	if isRecycled {
		PoisonBytes(q.Peek(byteCount))
	}
	q.offset += byteCount
	if q.offset < len(block) {
		return
	}
	q.blocks.Pop()
	q.offset = 0
	if isRecycled && len(q.freeBlocks) < maxFreeBlockCount {
		q.freeBlocks = append(q.freeBlocks, block[:0])
	}
}

// ReleaseFreeBlocks frees the blocks that the queue keeps for reuse.
func (q *ByteQueue) ReleaseFreeBlocks() { q.freeBlocks = nil }
