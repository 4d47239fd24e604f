package wal

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

// segment is the decoded contents of a segment file.
type segment struct {
	header         segmentHeader
	records        [][]byte // alias the file's bytes; nil if lost
	endOffset      int64    // end of the last valid frame
	oldestSequence uint64   // as of the last valid frame
	isSealed       bool
	isTruncated    bool              // the file ends before the reserve of its last frame
	damage         storage.LogDamage // the last invalid frame that has a successor
}

func (s *segment) getNextPosition() storage.Position {
	return s.header.firstPosition + storage.Position(len(s.records))
}

// isSegmentLost reports whether an error of readSegment means that no record of the file can be used.
func isSegmentLost(err error) bool {
	_, isCorrupt := errors.AsType[*CorruptionError](err)
	return isCorrupt || fsutil.IsDataLoss(err)
}

// readSegment reads and verifies the segment that has sequence.
func readSegment(fs vfs.FS, directory string, sequence uint64) (*segment, error) {
	path := getSegmentPath(fs, directory, sequence)
	data, err := fsutil.ReadFile(fs, path)
	if err != nil {
		return nil, fmt.Errorf("read write-ahead log segment %s: %w", path, err)
	}
	decoded, err := decodeSegment(path, data)
	if err != nil {
		return nil, err
	}
	if decoded.header.sequence != sequence {
		reason := fmt.Sprintf("sequence number is %d, expected %d", decoded.header.sequence, sequence)
		return nil, &CorruptionError{Path: path, Reason: reason}
	}
	return decoded, nil
}

// decodeSegment decodes the valid frames of data. An invalid frame is a torn tail or unused space, unless a
// valid frame header follows it.
func decodeSegment(path string, data []byte) (*segment, error) {
	header, err := decodeSegmentHeader(data)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil, fmt.Errorf("write-ahead log segment %s: %w", path, err)
	}
	if err != nil {
		return nil, &CorruptionError{Path: path, Reason: err.Error()}
	}
	decoded := &segment{header: header, oldestSequence: header.oldestSequence, endOffset: blockSize}
	for offset := blockSize; offset < len(data); offset = max(offset+blockSize, int(decoded.endOffset)) {
		frame, isValid := decodeFrameHeader(data[offset:], header.salt)
		if !isValid {
			continue
		}
		if err := decoded.skipLostFrames(path, frame, int64(offset)); err != nil {
			return nil, err
		}
		payload := data[offset+frameHeaderSize:]
		isIncomplete := frame.payloadSize > uint64(len(payload))
		decoded.isTruncated = decoded.isTruncated || isIncomplete
		if isIncomplete || computeChecksum(payload[:frame.payloadSize]) != frame.payloadChecksum {
			continue
		}
		if err := decoded.addFrame(frame, payload[:frame.payloadSize]); err != nil {
			return nil, &CorruptionError{Path: path, Offset: int64(offset), Reason: err.Error()}
		}
		decoded.endOffset += int64(roundUpToBlock(frameHeaderSize + int(frame.payloadSize)))
	}
	decoded.isTruncated = !header.lacksReserve && (decoded.isTruncated || int64(len(data)) < decoded.endOffset+reserveSize)
	return decoded, nil
}

// skipLostFrames moves the end of the segment to offset, where a frame with the header next starts.
func (s *segment) skipLostFrames(path string, next frameHeader, offset int64) error {
	if offset == s.endOffset {
		return nil
	}
	reason := fmt.Sprintf("checksum mismatch in a synced frame (a later frame starts at offset %d)", offset)
	corruption := &CorruptionError{Path: path, Offset: s.endOffset, Reason: reason}
	// A record takes at least one byte.
	lostCount := uint64(next.firstPosition - s.getNextPosition())
	if lostCount > uint64(offset-s.endOffset) {
		return corruption
	}
	if lostCount > 0 {
		s.damage = storage.LogDamage{Position: next.firstPosition - 1, Reason: corruption.Error()}
	}
	s.records, s.endOffset = append(s.records, make([][]byte, lostCount)...), offset
	return nil
}

func (s *segment) addFrame(frame frameHeader, payload []byte) error {
	if expected := s.getNextPosition(); frame.firstPosition != expected {
		return fmt.Errorf("frame starts at position %d, expected %d", frame.firstPosition, expected)
	}
	for len(payload) > 0 {
		recordSize, prefixSize := binary.Uvarint(payload)
		if prefixSize <= 0 || recordSize > uint64(len(payload)-prefixSize) {
			return fmt.Errorf("record %d exceeds its frame", s.getNextPosition())
		}
		payload = payload[prefixSize:]
		s.records = append(s.records, payload[:recordSize])
		payload = payload[recordSize:]
	}
	s.oldestSequence = frame.oldestSequence
	s.isSealed = frame.flags&flagSealed != 0
	return nil
}

func getSegmentPath(fs vfs.FS, directory string, sequence uint64) string {
	return fs.PathJoin(directory, formatSegmentName(sequence))
}
