package wal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

const (
	// temporaryName holds a new segment until its header is durable.
	temporaryName = "segment.tmp"
	// spareLifetime exceeds the checkpoint interval, so a steady load reuses every spare, and the
	// spares of a past peak are deleted.
	spareLifetime = time.Minute
	// fullDiskSpareCount is the number of spares that a full disk keeps.
	fullDiskSpareCount = 1
	// A log writes asynchronously once it has filled 1/synchronousDivisor of a segment. The files of a short run stay small.
	synchronousDivisor = 16
	// Until then, a segment that is too short grows to reserveGrowthFactor times the length that it needs.
	reserveGrowthFactor = 4
)

// liveSegment is a segment that Replay must read.
type liveSegment struct {
	sequence      uint64
	firstPosition storage.Position
	// isLost reports that the file is missing or has no usable record.
	isLost bool
}

// spareSegment is an obsolete segment that is kept for recycling.
type spareSegment struct {
	sequence uint64
	expiry   time.Time
}

// writer owns the files of a log. It is not safe for concurrent use, and not usable after an error.
type writer struct {
	fs          vfs.FS
	directory   string
	segmentSize int64
	isDiskFull  func() bool // may be nil

	live   []liveSegment     // ascending; the last one is open
	spares []spareSegment    // ascending by expiry
	damage storage.LogDamage // constant after recovery

	file         *fsutil.SyncedFile
	salt         uint64
	offset       int64
	nextPosition storage.Position
	// reservedLength is a durable lower bound of the open segment's length.
	reservedLength int64
	// lacksReserve reports that the header of the open segment has unreservedVersion.
	lacksReserve bool
	// isAsynchronous reports that asynchronous writes apply to the open segment and to all later ones.
	isAsynchronous bool
}

// writeFrame makes the records in buffer durable and resets buffer. The same frame retires the
// segments whose records are all below truncated, so recovery knows which files it may ignore.
func (w *writer) writeFrame(buffer *frameBuffer, truncated storage.Position, flags uint64) error {
	obsoleteCount := w.countObsolete(truncated)
	frame := buffer.encodeFrame(frameHeader{
		salt:           w.salt,
		firstPosition:  w.nextPosition,
		oldestSequence: w.live[obsoleteCount].sequence,
		flags:          flags,
	})
	err := w.reserveLength(w.offset + int64(len(frame)) + reserveSize)
	if err == nil {
		err = w.file.WriteAndSync(frame, w.offset)
	}
	if err != nil {
		return fmt.Errorf("write segment %s at offset %d: %w", w.getPath(w.getOpenSequence()), w.offset, err)
	}
	w.offset += int64(len(frame))
	w.nextPosition += storage.Position(buffer.recordCount)
	buffer.resetBuffer()

	for _, obsolete := range w.live[:obsoleteCount] {
		if !obsolete.isLost {
			w.addSpare(obsolete.sequence)
		}
	}
	w.live = slices.Delete(w.live, 0, obsoleteCount)
	return nil
}

// reserveLength makes the open segment durably at least minLength long. It extends the file by a hole, in few steps.
func (w *writer) reserveLength(minLength int64) error {
	if minLength <= w.reservedLength {
		return nil
	}
	length := w.getFullLength()
	if !w.isAsynchronous {
		length = min(length, reserveGrowthFactor*minLength)
	}
	w.reservedLength = max(length, minLength)
	return w.file.WriteAndSync(fsutil.AllocateAligned(blockSize), w.reservedLength-blockSize)
}

// getFullLength is above segmentSize, because the last frames of a segment end after that.
func (w *writer) getFullLength() int64 {
	return int64(roundUpToBlock(int(w.segmentSize + w.segmentSize/32)))
}

// countObsolete returns the number of closed segments whose records are all below truncated.
func (w *writer) countObsolete(truncated storage.Position) int {
	count := 0
	for count+1 < len(w.live) && w.live[count+1].firstPosition <= truncated {
		count++
	}
	return count
}

func (w *writer) addSpare(sequence uint64) {
	w.spares = append(w.spares, spareSegment{sequence: sequence, expiry: time.Now().Add(spareLifetime)})
}

// maintainSegments starts a new segment if the open one is full, and otherwise deletes at most one
// expired spare, so that it delays the next frame only briefly, unless the disk is full. emptyBuffer is scratch space.
func (w *writer) maintainSegments(emptyBuffer *frameBuffer) error {
	if !w.isAsynchronous && w.offset >= w.segmentSize/synchronousDivisor && fsutil.IsDefault(w.fs) {
		w.isAsynchronous = true
		w.file.EnableAsynchronousWrites(w.getFullLength())
	}
	if w.offset >= w.segmentSize || w.lacksReserve {
		return w.rotateSegment(emptyBuffer)
	}
	isDiskFull := w.isDiskFull != nil && w.isDiskFull()
	for isDiskFull && len(w.spares) > fullDiskSpareCount {
		if err := w.deleteOldestSpare(); err != nil {
			return err
		}
	}
	if isDiskFull || len(w.spares) == 0 || time.Now().Before(w.spares[0].expiry) {
		return nil
	}
	return w.deleteOldestSpare()
}

func (w *writer) deleteOldestSpare() error {
	path := w.getPath(w.spares[0].sequence)
	w.spares = slices.Delete(w.spares, 0, 1)
	if err := w.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (w *writer) rotateSegment(emptyBuffer *frameBuffer) error {
	header := newSegmentHeader(w.getOpenSequence()+1, w.live[0].sequence, w.nextPosition)
	file, err := w.createSegment(header)
	if err != nil {
		return err
	}
	// The seal lets recovery notice that the new segment is missing.
	err = errors.Join(w.writeFrame(emptyBuffer, 0, flagSealed), w.file.Close())
	w.live = append(w.live, liveSegment{sequence: header.sequence, firstPosition: header.firstPosition})
	w.file, w.salt, w.offset = file, header.salt, blockSize
	w.reservedLength, w.lacksReserve = blockSize+reserveSize, false
	return err
}

func newSegmentHeader(sequence, oldestSequence uint64, firstPosition storage.Position) segmentHeader {
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // documented never to fail
	return segmentHeader{
		sequence:       sequence,
		oldestSequence: oldestSequence,
		firstPosition:  firstPosition,
		salt:           byteOrder.Uint64(salt[:]),
	}
}

// createSegment durably creates an empty segment, from a spare if there is one. The file gets its
// name only after its header is durable, so an invalid header in a live segment is always damage.
func (w *writer) createSegment(header segmentHeader) (*fsutil.SyncedFile, error) {
	sourcePath, path := w.fs.PathJoin(w.directory, temporaryName), w.getPath(header.sequence)
	if last := len(w.spares) - 1; last >= 0 {
		// Taking the newest spare lets a surplus expire.
		sourcePath, w.spares = w.getPath(w.spares[last].sequence), w.spares[:last]
	}
	file, err := w.openFile(sourcePath)
	if err != nil {
		return nil, fmt.Errorf("create segment %s: %w", path, err)
	}
	if w.isAsynchronous {
		file.EnableAsynchronousWrites(w.getFullLength())
	}
	blocks := fsutil.AllocateAligned(blockSize + reserveSize)
	header.encodeFields(blocks)
	err = file.WriteAndSync(blocks, 0)
	if err == nil {
		err = w.fs.Rename(sourcePath, path)
	}
	if err == nil {
		err = fsutil.SyncDirectory(w.fs, w.directory)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create segment %s: %w", path, err), file.Close())
	}
	return file, nil
}

func (w *writer) openFile(path string) (*fsutil.SyncedFile, error) {
	file, err := w.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	fsutil.EnableDirectIO(file)
	return &fsutil.SyncedFile{File: file}, nil
}

func (w *writer) getOpenSequence() uint64 { return w.live[len(w.live)-1].sequence }

func (w *writer) getPath(sequence uint64) string {
	return getSegmentPath(w.fs, w.directory, sequence)
}
