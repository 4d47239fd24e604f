package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

// Create makes an empty log in directory, which must exist and be empty.
func Create(fs vfs.FS, directory string) error {
	w := writer{fs: fs, directory: directory}
	file, err := w.createSegment(newSegmentHeader(1, 1, 1))
	if err != nil {
		return fmt.Errorf("create write-ahead log: %w", err)
	}
	return file.Close()
}

// IsUnused reports whether directory has no more than what Create writes.
func IsUnused(fs vfs.FS, directory string) (bool, error) {
	names, err := fs.List(directory)
	for _, name := range names {
		info, err := fs.Stat(fs.PathJoin(directory, name))
		if err != nil || info.Size() > blockSize+reserveSize || name != temporaryName && name != formatSegmentName(1) {
			return false, err
		}
		data, err := fsutil.ReadFile(fs, fs.PathJoin(directory, name))
		if err != nil || slices.ContainsFunc(data[min(blockSize, len(data)):], func(b byte) bool { return b != 0 }) {
			return false, err
		}
	}
	return err == nil, err
}

// recoverSegments verifies every live segment and opens the newest one after its last valid frame. It
// changes no existing file, so every later Open finds the same damage until that is truncated.
func (w *writer) recoverSegments() error {
	sequences, err := w.listSegments()
	if err != nil {
		return err
	}
	if len(sequences) == 0 {
		return w.replaceNewestSegment(1, nil)
	}
	newestSequence := sequences[len(sequences)-1]
	newest, err := readSegment(w.fs, w.directory, newestSequence)
	switch {
	case isSegmentLost(err):
		return w.replaceNewestSegment(newestSequence, sequences)
	case err != nil:
		return err
	case newest.isSealed:
		return w.replaceNewestSegment(newestSequence+1, sequences)
	case newest.isTruncated:
		return w.replaceNewestSegment(newestSequence, sequences)
	}
	w.damage = newest.damage
	w.live = []liveSegment{{sequence: newestSequence, firstPosition: newest.header.firstPosition}}
	for sequence := newestSequence - 1; sequence >= newest.oldestSequence; sequence-- {
		if err := w.addPredecessor(sequence); err != nil {
			return err
		}
	}
	slices.Reverse(w.live)
	for _, sequence := range sequences {
		if sequence < w.live[0].sequence {
			w.addSpare(sequence)
		}
	}
	return w.resumeSegment(newest)
}

// replaceNewestSegment creates the successor of the segment lostSequence, and then recovers the log.
func (w *writer) replaceNewestSegment(lostSequence uint64, sequences []uint64) error {
	// One unused position stands for the lost records.
	header := newSegmentHeader(lostSequence+1, lostSequence, 2)
	for _, sequence := range slices.Backward(sequences) {
		intact, err := readSegment(w.fs, w.directory, sequence)
		if err == nil {
			header.oldestSequence, header.firstPosition = intact.oldestSequence, intact.getNextPosition()+1
			break
		}
		if !isSegmentLost(err) {
			return err
		}
	}
	file, err := w.createSegment(header)
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
	}
	return w.recoverSegments()
}

// addPredecessor verifies the segment that precedes the last element of w.live, and appends it.
func (w *writer) addPredecessor(sequence uint64) error {
	nextPosition := w.live[len(w.live)-1].firstPosition
	live := liveSegment{sequence: sequence, firstPosition: nextPosition}
	damage := storage.LogDamage{Position: max(nextPosition-1, 1)}
	predecessor, err := readSegment(w.fs, w.directory, sequence)
	switch {
	case isSegmentLost(err):
		live.isLost, damage.Reason = true, err.Error()
	case err != nil:
		return err
	case predecessor.getNextPosition() == nextPosition:
		live.firstPosition, damage = predecessor.header.firstPosition, predecessor.damage
	default:
		live.firstPosition, live.isLost = min(predecessor.header.firstPosition, nextPosition), predecessor.getNextPosition() > nextPosition
		damage.Reason = (&CorruptionError{
			Path: w.getPath(sequence), Offset: predecessor.endOffset,
			Reason: fmt.Sprintf("valid records end before position %d, but the next segment starts at position %d",
				predecessor.getNextPosition(), nextPosition),
		}).Error()
	}
	w.live, w.damage = append(w.live, live), cmp.Or(w.damage, damage)
	return nil
}

// resumeSegment opens the newest segment so that the next frame overwrites any torn tail.
func (w *writer) resumeSegment(newest *segment) error {
	path := w.getPath(newest.header.sequence)
	file, err := w.openFile(path)
	if err != nil {
		return fmt.Errorf("open write-ahead log segment %s: %w", path, err)
	}
	// A killed process can leave its last frame or rename in the operating system's cache. Both are
	// about to be reported as durable.
	if err := errors.Join(file.SyncData(), fsutil.SyncDirectory(w.fs, w.directory)); err != nil {
		return errors.Join(fmt.Errorf("sync write-ahead log segment %s: %w", path, err), file.Close())
	}
	w.file, w.salt, w.offset, w.nextPosition = file, newest.header.salt, newest.endOffset, newest.getNextPosition()
	w.reservedLength, w.lacksReserve = 0, newest.header.lacksReserve
	return nil
}

// listSegments returns the sequence numbers of all segment files, in ascending order.
func (w *writer) listSegments() ([]uint64, error) {
	names, err := w.fs.List(w.directory)
	if err != nil {
		return nil, fmt.Errorf("list write-ahead log directory: %w", err)
	}
	var sequences []uint64
	for _, name := range names {
		if sequence, isSegment := parseSegmentName(name); isSegment {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return sequences, nil
}

// GetDamage implements storage.Log.
func (l *Log) GetDamage() storage.LogDamage { return l.writer.damage }

// Replay implements storage.Log. It holds one segment in memory at a time.
func (l *Log) Replay(visit func(position storage.Position, record []byte) error) error {
	for _, live := range l.recovered {
		if live.isLost {
			continue
		}
		decoded, err := readSegment(l.options.FS, l.directory, live.sequence)
		if err != nil {
			return err
		}
		for index, record := range decoded.records {
			if record == nil {
				continue
			}
			// Without the copy, one record that visit keeps would hold its whole segment in memory.
			if err := visit(live.firstPosition+storage.Position(index), bytes.Clone(record)); err != nil {
				return err
			}
		}
	}
	return nil
}
