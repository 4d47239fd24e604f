package wal

import (
	"encoding/binary"

	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

const (
	initialBufferSize = 64 << 10
	// maxRetainedBufferSize keeps one burst from holding memory for the life of the process.
	maxRetainedBufferSize = 4 << 20
)

// frameBuffer accumulates the records of one frame in their on-disk layout, in memory that is
// aligned for direct I/O, so that a record is copied only once on its way to the disk.
type frameBuffer struct {
	data        []byte // room for the header, then the payload; the capacity is a multiple of blockSize
	recordCount int
}

func newFrameBuffer() *frameBuffer {
	return &frameBuffer{data: fsutil.AllocateAligned(initialBufferSize)[:frameHeaderSize]}
}

func (b *frameBuffer) appendRecord(parts [][]byte) {
	recordSize := 0
	for _, part := range parts {
		recordSize += len(part)
	}
	if required := len(b.data) + binary.MaxVarintLen64 + recordSize; required > cap(b.data) {
		grown := fsutil.AllocateAligned(roundUpToBlock(max(required, 2*cap(b.data))))
		b.data = append(grown[:0], b.data...)
	}
	b.data = binary.AppendUvarint(b.data, uint64(recordSize))
	for _, part := range parts {
		b.data = append(b.data, part...)
	}
	b.recordCount++
}

// encodeFrame completes header and returns the padded frame, which is valid until reset.
func (b *frameBuffer) encodeFrame(header frameHeader) []byte {
	payload := b.data[frameHeaderSize:]
	header.payloadSize = uint64(len(payload))
	header.payloadChecksum = computeChecksum(payload)
	frame := b.data[:roundUpToBlock(len(b.data))]
	header.encodeFields(frame)
	clear(frame[len(b.data):])
	return frame
}

func (b *frameBuffer) resetBuffer() {
	if cap(b.data) > maxRetainedBufferSize {
		b.data = fsutil.AllocateAligned(initialBufferSize)
	}
	b.data, b.recordCount = b.data[:frameHeaderSize], 0
}
