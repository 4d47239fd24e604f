package consensus

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// Store keys. Integers are 4 bytes, big-endian. A snapshot is written to the next generation, and one
// write of the manifest installs it. A group's keys are contiguous, so that the table of one group's
// checkpoint overlaps no table of another group.
//
//	'g' group                          manifest
//	'g' group generation 0x00 number   chunk of the machine's state
//	'g' group generation 0x01 key      record
const (
	groupKeyPrefix = storage.ReplicaKeyTag

	sectionState   = 0
	sectionRecords = 1
)

func getManifestKey(id ident.GroupID) []byte {
	return binary.BigEndian.AppendUint32([]byte{groupKeyPrefix}, uint32(id))
}

// GetKeyRange returns the store keys of a group's replica.
func GetKeyRange(id ident.GroupID) storage.KeyRange {
	return storage.KeyRange{Lower: getManifestKey(id), Upper: getManifestKey(id + 1)}
}

func getGenerationPrefix(id ident.GroupID, generation uint32) []byte {
	return slices.Clip(binary.BigEndian.AppendUint32(getManifestKey(id), generation))
}

func getGenerationRange(id ident.GroupID, generation uint32) storage.KeyRange {
	return storage.KeyRange{Lower: getGenerationPrefix(id, generation), Upper: getGenerationPrefix(id, generation+1)}
}

func getSectionRange(id ident.GroupID, generation uint32, section byte) storage.KeyRange {
	prefix := getGenerationPrefix(id, generation)
	return storage.KeyRange{Lower: slices.Concat(prefix, []byte{section}), Upper: slices.Concat(prefix, []byte{section + 1})}
}

// readFirstKey returns nil if keyRange has no key. It repeats a read that the store has interrupted.
func (h *Host) readFirstKey(keyRange storage.KeyRange) ([]byte, error) {
	for {
		iterator, err := h.config.Store.NewIterator(keyRange)
		if err != nil {
			return nil, err
		}
		key, _, _ := iterator.Next()
		key = bytes.Clone(key)
		if err := iterator.Close(); !errors.Is(err, storage.ErrInterrupted) {
			return key, err
		}
	}
}

// keyBufferBytes is the size of an allocation that prefixed keys share.
const keyBufferBytes = 16 << 10

// iterateWithKeyPrefix yields each of writes with a prefixed copy of its key.
func iterateWithKeyPrefix(writes iter.Seq[storage.Write], prefix []byte) iter.Seq[storage.Write] {
	return func(yield func(storage.Write) bool) {
		var buffer []byte
		for write := range writes {
			length := len(prefix) + len(write.Key)
			if len(buffer) < length {
				buffer = make([]byte, max(length, keyBufferBytes))
			}
			write.Key, buffer = append(append(buffer[:0:length], prefix...), write.Key...), buffer[length:]
			if !yield(write) {
				return
			}
		}
	}
}

// sectionReader reads one section of a generation, with keys relative to the section. It reports damage to its group.
type sectionReader struct {
	group     *group
	section   storage.KeyRange
	keyBuffer []byte
	// isDeleted is set before a repair deletes the section, whose keys would then appear absent instead of damaged.
	isDeleted atomic.Bool
}

func (g *group) newRecordReader() *sectionReader {
	return &sectionReader{group: g, section: getSectionRange(g.id, g.manifest.generation, sectionRecords)}
}

func (r *sectionReader) getAbsoluteKey(key []byte) []byte {
	r.keyBuffer = append(append(r.keyBuffer[:0], r.section.Lower...), key...)
	return r.keyBuffer
}

// BeginGet implements Records.
func (r *sectionReader) BeginGet(key []byte) *storage.Read {
	if r.isDeleted.Load() {
		return nil
	}
	return r.group.host.config.Store.BeginGet(r.getAbsoluteKey(key))
}

// ReportGarbage implements Records.
func (r *sectionReader) ReportGarbage(byteCount int) {
	r.group.host.config.Store.ReportGarbage(r.section, byteCount)
}

// Get implements Records.
func (r *sectionReader) Get(key []byte) ([]byte, error) {
	value, err := r.group.host.config.Store.Get(r.getAbsoluteKey(key))
	if r.isDeleted.Load() {
		return nil, storage.ErrDamaged
	}
	r.group.recordReadError(err)
	return value, err
}

func (r *sectionReader) getAbsoluteRange(keyRange storage.KeyRange) storage.KeyRange {
	absolute := storage.KeyRange{Lower: slices.Concat(r.section.Lower, keyRange.Lower), Upper: r.section.Upper}
	if keyRange.Upper != nil {
		absolute.Upper = slices.Concat(r.section.Lower, keyRange.Upper)
	}
	return absolute
}

// NewIterator implements Records.
func (r *sectionReader) NewIterator(keyRange storage.KeyRange) (storage.Iterator, error) {
	iterator, err := r.group.host.config.Store.NewIterator(r.getAbsoluteRange(keyRange))
	if err != nil {
		r.group.recordReadError(err)
		return nil, err
	}
	if r.isDeleted.Load() {
		return nil, cmp.Or(iterator.Close(), storage.ErrDamaged)
	}
	return &relativeIterator{Iterator: iterator, prefix: r.section.Lower}, nil
}

type relativeIterator struct {
	storage.Iterator
	prefix []byte
}

// Seek implements storage.Iterator.
func (i *relativeIterator) Seek(key []byte) { i.Iterator.Seek(slices.Concat(i.prefix, key)) }

// SeekBefore implements storage.Iterator.
func (i *relativeIterator) SeekBefore(key []byte) {
	i.Iterator.SeekBefore(slices.Concat(i.prefix, key))
}

// Next implements storage.Iterator.
func (i *relativeIterator) Next() (key, value []byte, ok bool) {
	if key, value, ok = i.Iterator.Next(); ok {
		key = key[len(i.prefix):]
	}
	return key, value, ok
}
