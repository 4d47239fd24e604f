package shard

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/container/hashindex"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// maxStagedWrites is the number of writes whose cache misses are overlapped.
const maxStagedWrites = 64

// maxFlushedSets bounds the extra lookups for a record that is in none of them.
const maxFlushedSets = 6

// recordStore is a replica's committed records: the checkpointed ones under two layers of newer writes.
// A stored key is the space and the name. A stored value is the result of protocol.PutValue, and an
// absent record has none.
type recordStore struct {
	checkpointed    consensus.Records
	dirty, flushing writeSet
	staged          []write
	// stagedKeys has the results of stageKey.
	stagedKeys []byte
	// flushed has the write sets of the last checkpoints, newest first and without a gap. They are a
	// leader's cache of recently written records that the collector need not scan.
	flushed      []writeSet
	flushedBytes int
	// checkpointCount changes whenever a write set leaves dirty and flushing.
	checkpointCount uint64
	gate            restoreGate
	ownership       ownershipCache
	timers          timerBound
	floors          *floorCache
	changes         changeLog
	// freedBytes sums the values of protocol.FreedBytesKey in dirty, and flushingFreedBytes those in flushing.
	freedBytes, flushingFreedBytes int
}

func appendStoredKey(buffer []byte, key protocol.Key) []byte {
	return append(append(buffer, byte(key.Space)), key.Name...)
}

func hashKey(key protocol.Key) uint32 { return hashindex.HashString(key.Name) + uint32(key.Space) }

// hashStoredKey equals hashKey, so that one hash serves the cache and the write sets.
func hashStoredKey(key []byte) uint32 {
	if len(key) == 0 {
		return 0
	}
	return hashindex.HashBytes(key[1:]) + uint32(key[0])
}

func (s *recordStore) prefetchKey(hash uint32) {
	s.dirty.index.Prefetch(hash)
	s.flushing.index.Prefetch(hash)
	for index := range s.flushed {
		s.flushed[index].index.Prefetch(hash)
	}
}

// stageKey returns the stored form of key, for one stageWrite.
func (s *recordStore) stageKey(key protocol.Key) []byte {
	start := len(s.stagedKeys)
	s.stagedKeys = appendStoredKey(s.stagedKeys, key)
	return s.stagedKeys[start:]
}

// stageWrite adds a write, which takes effect by the next applyStaged.
func (s *recordStore) stageWrite(key, value []byte) {
	if len(value) > 0 && protocol.ValueKind(value[0]) == protocol.ValueAbsent {
		value = nil
	}
	if len(key) > 0 && protocol.Space(key[0]) == protocol.SpaceMetadata {
		s.gate.isOpen, s.gate.isLoaded = false, false
		if string(key[1:]) == protocol.OwnershipKey.Name {
			s.handleOwnershipWrite()
		}
		if string(key[1:]) == protocol.FreedBytesKey.Name {
			s.freedBytes += int(protocol.GetValue(&wire.Reader{Data: value}).Counter)
		}
		if string(key[1:]) == protocol.BackupJobKey.Name {
			s.changes.applyJobWrite(value)
		}
	}
	if s.changes.isEnabled {
		s.changes.addWrite(key, value)
	}
	if len(key) > 0 && protocol.Space(key[0]) == protocol.SpaceFloor {
		s.floors = nil
	}
	if len(key) > 0 && protocol.Space(key[0]) == protocol.SpaceTimer && value != nil {
		s.timers.addTimer(key[1:])
	}
	s.staged = append(s.staged, write{})
	w := &s.staged[len(s.staged)-1]
	w.key, w.value, w.hash = key, value, hashStoredKey(key)
	if s.dirty.index.Prefetch(w.hash); len(s.staged) == maxStagedWrites {
		s.applyStaged()
	}
}

func (s *recordStore) applyStaged() {
	s.dirty.putAll(s.staged)
	s.staged, s.stagedKeys = s.staged[:0], s.stagedKeys[:0]
}

// readValue returns the value of key, or with readInBackground possibly a read for decodeStoredValue.
func (s *recordStore) readValue(key []byte, mode readMode) (protocol.Value, *storage.Read, error) {
	hash := hashStoredKey(key)
	stored, exists := s.dirty.getValue(key, hash)
	if !exists {
		stored, exists = s.flushing.getValue(key, hash)
	}
	for index := 0; !exists && index < len(s.flushed); index++ {
		stored, exists = s.flushed[index].getValue(key, hash)
	}
	if !exists && mode == readInBackground {
		read := s.checkpointed.BeginGet(key)
		if read != nil {
			return protocol.Value{}, read, nil
		}
	}
	var err error
	if exists {
		stored = bytes.Clone(stored)
	} else {
		stored, err = s.checkpointed.Get(key)
	}
	if err != nil {
		return protocol.Value{}, nil, err
	}
	value, err := decodeStoredValue(key, stored)
	return value, nil, err
}

func decodeStoredValue(key, stored []byte) (protocol.Value, error) {
	if stored == nil {
		return protocol.Value{}, nil
	}
	r := wire.Reader{Data: stored}
	value := protocol.GetValue(&r)
	if r.Err != nil {
		return protocol.Value{}, fmt.Errorf("stored record %q: %w", key, r.Err)
	}
	return value, nil
}

func (s *recordStore) beginCheckpoint() iter.Seq[storage.Write] {
	s.flushing, s.dirty = s.dirty, writeSet{}
	s.flushingFreedBytes, s.freedBytes = s.freedBytes, 0
	s.dirty.index.Reserve(s.flushing.index.GetCount())
	return s.flushing.iterateWrites()
}

// endCheckpoint keeps at most maxBytes of flushed write sets. With isUnaliased it may reuse the memory of the others.
func (s *recordStore) endCheckpoint(maxBytes int, isUnaliased bool) {
	if s.flushingFreedBytes > 0 {
		s.checkpointed.ReportGarbage(s.flushingFreedBytes)
	}
	s.flushing.order, s.flushing.spareBlocks = nil, nil
	s.flushing.terms = nil
	s.checkpointCount++
	if s.flushing.byteCount > 0 {
		s.flushed, s.flushedBytes = slices.Insert(s.flushed, 0, s.flushing), s.flushedBytes+s.flushing.getMemoryBytes()
	}
	s.flushing = writeSet{}
	for last := len(s.flushed) - 1; last >= maxFlushedSets || s.flushedBytes > maxBytes; last-- {
		s.flushedBytes -= s.flushed[last].getMemoryBytes()
		if isUnaliased {
			s.dirty.spareBlocks = s.flushed[last].blocks
		}
		s.flushed = slices.Delete(s.flushed, last, last+1)
	}
}
