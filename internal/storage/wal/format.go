package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

const (
	formatVersion = 2
	// unreservedVersion is that of the segments without a reserve.
	unreservedVersion = 1
	segmentMagic      = "FENCEWAL"
	segmentSuffix     = ".wal"

	// blockSize aligns frames, so that a torn write cannot damage a synced frame.
	blockSize = fsutil.BlockSize

	// reserveSize bytes follow each frame, and are durable before it is written. So a crash never leaves a file that
	// ends at or within a frame, and such a file has been truncated.
	reserveSize = blockSize

	segmentHeaderSize = 48
	frameHeaderSize   = 48
	checksumSize      = 4

	// flagSealed marks the last frame of a segment whose successor is durable.
	flagSealed = 1
)

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// CorruptionError reports damage to data that was synced.
type CorruptionError struct {
	Path   string
	Offset int64
	Reason string
}

func (e *CorruptionError) Error() string {
	return fmt.Sprintf("write-ahead log segment %s is corrupt at offset %d: %s", e.Path, e.Offset, e.Reason)
}

// segmentHeader occupies the first block of a segment.
type segmentHeader struct {
	sequence       uint64
	oldestSequence uint64 // oldest segment that was live when this one was created
	firstPosition  storage.Position
	// salt is random. Frames repeat it, so that neither the earlier contents of a recycled file nor
	// the bytes of a record can pass as a frame.
	salt uint64
	// lacksReserve is only decoded.
	lacksReserve bool
}

func (h segmentHeader) encodeFields(block []byte) {
	copy(block, segmentMagic)
	byteOrder.PutUint32(block[8:], formatVersion)
	byteOrder.PutUint64(block[12:], h.sequence)
	byteOrder.PutUint64(block[20:], h.oldestSequence)
	byteOrder.PutUint64(block[28:], uint64(h.firstPosition))
	byteOrder.PutUint64(block[36:], h.salt)
	putHeaderChecksum(block[:segmentHeaderSize])
}

func decodeSegmentHeader(data []byte) (segmentHeader, error) {
	if len(data) < segmentHeaderSize || string(data[:len(segmentMagic)]) != segmentMagic {
		return segmentHeader{}, errors.New("the segment header is missing")
	}
	if !isHeaderChecksumValid(data[:segmentHeaderSize]) {
		return segmentHeader{}, errors.New("segment header checksum mismatch")
	}
	version := byteOrder.Uint32(data[8:])
	if version != formatVersion && version != unreservedVersion {
		return segmentHeader{}, fmt.Errorf("%w: format version is %d, expected %d", errors.ErrUnsupported, version, formatVersion)
	}
	return segmentHeader{
		sequence:       byteOrder.Uint64(data[12:]),
		oldestSequence: byteOrder.Uint64(data[20:]),
		firstPosition:  storage.Position(byteOrder.Uint64(data[28:])),
		salt:           byteOrder.Uint64(data[36:]),
		lacksReserve:   version == unreservedVersion,
	}, nil
}

// frameHeader precedes the records of one group commit.
type frameHeader struct {
	salt            uint64
	firstPosition   storage.Position
	oldestSequence  uint64 // once this frame is durable, the segments below are obsolete
	payloadSize     uint64
	payloadChecksum uint32
	flags           uint64
}

func (h frameHeader) encodeFields(frame []byte) {
	byteOrder.PutUint64(frame, h.salt)
	byteOrder.PutUint64(frame[8:], uint64(h.firstPosition))
	byteOrder.PutUint64(frame[16:], h.oldestSequence)
	byteOrder.PutUint64(frame[24:], h.payloadSize)
	byteOrder.PutUint64(frame[32:], h.flags)
	byteOrder.PutUint32(frame[40:], h.payloadChecksum)
	putHeaderChecksum(frame[:frameHeaderSize])
}

// decodeFrameHeader reports whether data starts with a frame header of the segment that has salt.
func decodeFrameHeader(data []byte, salt uint64) (header frameHeader, isValid bool) {
	if len(data) < frameHeaderSize || byteOrder.Uint64(data) != salt || !isHeaderChecksumValid(data[:frameHeaderSize]) {
		return frameHeader{}, false
	}
	return frameHeader{
		salt:            salt,
		firstPosition:   storage.Position(byteOrder.Uint64(data[8:])),
		oldestSequence:  byteOrder.Uint64(data[16:]),
		payloadSize:     byteOrder.Uint64(data[24:]),
		flags:           byteOrder.Uint64(data[32:]),
		payloadChecksum: byteOrder.Uint32(data[40:]),
	}, true
}

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

func putHeaderChecksum(header []byte) {
	offset := len(header) - checksumSize
	byteOrder.PutUint32(header[offset:], computeChecksum(header[:offset]))
}

func isHeaderChecksumValid(header []byte) bool {
	offset := len(header) - checksumSize
	return byteOrder.Uint32(header[offset:]) == computeChecksum(header[:offset])
}

func roundUpToBlock(size int) int { return (size + blockSize - 1) &^ (blockSize - 1) }

func formatSegmentName(sequence uint64) string {
	return fmt.Sprintf("%012d%s", sequence, segmentSuffix)
}

func parseSegmentName(name string) (sequence uint64, isSegment bool) {
	sequence, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
	return sequence, err == nil && name == formatSegmentName(sequence)
}
