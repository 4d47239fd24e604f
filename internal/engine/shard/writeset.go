package shard

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/hashindex"
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// A cell is three 32-bit lengths (key, value, room for the value), the key and the value. It is
// aligned to cellAlignment in a block, and a larger one has a block of its own.
const (
	cellHeaderBytes = 12
	cellAlignment   = 8
	blockBytes      = 64 << 10
	cellsPerBlock   = blockBytes / cellAlignment
	// replacedLength is the value length of a cell whose value has outgrown it.
	replacedLength = 1<<32 - 1
)

type cell []byte

func (c cell) getLength(field int) int { return int(binary.LittleEndian.Uint32(c[4*field:])) }

func (c cell) setLength(field, length int) {
	binary.LittleEndian.PutUint32(c[4*field:], uint32(length))
}

func (c cell) getKey() []byte { return c[cellHeaderBytes:][:c.getLength(0):c.getLength(0)] }

func (c cell) getSize() int { return cellHeaderBytes + c.getLength(0) + c.getLength(2) }

// getValue returns nil for a deleted record.
func (c cell) getValue() []byte {
	if length := c.getLength(1); length > 0 {
		return c[cellHeaderBytes+c.getLength(0):][:length:length]
	}
	return nil
}

func (c cell) setValue(value []byte) {
	c.setLength(1, copy(c[cellHeaderBytes+c.getLength(0):], value))
}

// writeSet has the last value of each key written in one checkpoint period. It contains no pointers
// per key, and keeps a key next to its value.
type writeSet struct {
	index     hashindex.Index
	blocks    [][]byte
	byteCount int
	// spareBlocks has blocks of an earlier set, which this one reuses.
	spareBlocks [][]byte
	// order is nil unless a leader has called extendOrder.
	order *cellOrder
	// terms is nil unless a leader has called extendTerms.
	terms *cellTerms
}

// write is a key and its value, which is empty for a deletion.
type write struct {
	key, value []byte
	hash       uint32
}

func (s *writeSet) getMemoryBytes() int { return s.byteCount + s.index.GetMemoryBytes() }

func (s *writeSet) getCell(reference uint32) cell {
	return s.blocks[(reference-1)/cellsPerBlock][(reference-1)%cellsPerBlock*cellAlignment:]
}

func (s *writeSet) findReference(key []byte, hash uint32) uint32 {
	return s.index.Find(hash, func(reference uint32) bool { return bytes.Equal(s.getCell(reference).getKey(), key) })
}

func (s *writeSet) getValue(key []byte, hash uint32) (value []byte, exists bool) {
	if reference := s.findReference(key, hash); reference != 0 {
		return s.getCell(reference).getValue(), true
	}
	return nil, false
}

// putAll applies writes in order. The caller has prefetched their index slots.
func (s *writeSet) putAll(writes []write) {
	for index := range writes {
		w := &writes[index]
		if reference := s.index.Peek(w.hash); reference != 0 {
			c := s.getCell(reference)
			prefetch.Slice(c[:min(len(c), cellHeaderBytes+len(w.key)+len(w.value))])
		}
	}
	for index := range writes {
		s.putWrite(&writes[index])
	}
}

func (s *writeSet) putWrite(w *write) {
	if reference := s.findReference(w.key, w.hash); reference != 0 {
		existing := s.getCell(reference)
		if len(w.value) <= existing.getLength(2) && s.mayOverwriteCell(w.key) {
			existing.setValue(w.value)
			return
		}
		existing.setLength(1, replacedLength)
		s.index.Delete(w.hash, reference)
	}
	size := (cellHeaderBytes + len(w.key) + len(w.value) + cellAlignment - 1) / cellAlignment * cellAlignment
	last := len(s.blocks) - 1
	if last < 0 || len(s.blocks[last])+size > blockBytes {
		last, s.blocks = last+1, append(s.blocks, s.allocateBlock(size))
	}
	s.byteCount += size
	offset := len(s.blocks[last])
	s.blocks[last] = s.blocks[last][:offset+size]
	added := cell(s.blocks[last][offset:])
	added.setLength(0, copy(added[cellHeaderBytes:], w.key))
	added.setLength(2, size-cellHeaderBytes-len(w.key))
	added.setValue(w.value)
	s.index.Insert(w.hash, uint32(last*cellsPerBlock+offset/cellAlignment+1))
}

func (s *writeSet) allocateBlock(size int) []byte {
	for len(s.spareBlocks) > 0 && size <= blockBytes {
		block := s.spareBlocks[0]
		s.spareBlocks[0], s.spareBlocks = nil, s.spareBlocks[1:]
		if cap(block) == blockBytes {
			container.PoisonBytes(block)
			return block[:0]
		}
	}
	return make([]byte, 0, max(size, blockBytes))
}

// iterateWrites yields the set's content, which aliases its blocks. No write to the set may follow.
func (s *writeSet) iterateWrites() iter.Seq[storage.Write] {
	blocks := s.blocks
	return func(yield func(storage.Write) bool) {
		for _, block := range blocks {
			for c := range iterateCells(block) {
				if !yield(storage.Write{Key: c.getKey(), Value: c.getValue()}) {
					return
				}
			}
		}
	}
}

// iterateCells yields the cells of one or more concatenated blocks, except the replaced ones.
func iterateCells(blocks []byte) iter.Seq[cell] {
	return func(yield func(cell) bool) {
		for c := cell(blocks); len(c) > 0; c = c[c.getSize():] {
			if c.getLength(1) != replacedLength && !yield(c) {
				return
			}
		}
	}
}
