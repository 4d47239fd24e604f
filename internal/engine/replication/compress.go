package replication

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/golang/snappy"

	"github.com/galloway-freight/fencetx/internal/invariant"
)

const (
	// compressedVersion precedes any number of zero bytes, and a Snappy block that has an entry of FormatVersion.
	compressedVersion = 2
	// minCompressedBytes is the size below which an entry has too little repetition.
	minCompressedBytes = 512
	// maxCompressedBytes bounds the time for one entry to about a millisecond, and the memory that a malformed one can claim.
	maxCompressedBytes = 512 << 10
	// maxCompressionRatio keeps the limits on a log's bytes, such as that between checkpoints, limits on memory too.
	// An entry that compresses further is padded.
	maxCompressionRatio = 2
)

// Compressor shortens log entries. The zero value is ready for use.
type Compressor struct{ buffer []byte }

// CompressEntry returns an entry that Read treats like entry. It is entry itself if less than an eighth would be
// saved, or its size is outside the limits. Otherwise it is valid until the next call.
func (c *Compressor) CompressEntry(entry []byte) []byte {
	if len(entry) < minCompressedBytes || len(entry) > maxCompressedBytes {
		return entry
	}
	c.buffer = slices.Grow(append(c.buffer[:0], compressedVersion), snappy.MaxEncodedLen(len(entry)))
	byteCount := len(snappy.Encode(c.buffer[1:cap(c.buffer)], entry))
	if byteCount > len(entry)-len(entry)/8 {
		return entry
	}
	paddingBytes := max(len(entry)/maxCompressionRatio-byteCount, 0)
	stored := c.buffer[:1+paddingBytes+byteCount]
	if paddingBytes > 0 {
		copy(stored[1+paddingBytes:], stored[1:])
		clear(stored[1 : 1+paddingBytes])
	}
	return stored
}

// decompressEntry returns any other data unchanged. With isCopy, the caller passes content to RecycleEntry.
func decompressEntry(data []byte) (content []byte, isCopy bool, err error) {
	if len(data) == 0 || data[0] != compressedVersion {
		if invariant.IsExhaustive && len(data) <= maxCompressedBytes {
			// Few simulated entries are compressed, so the poisoning must cover the others too.
			return append(getBuffer(), data...), true, nil
		}
		return data, false, nil
	}
	// A block starts with its content's length, which is not 0.
	block := bytes.TrimLeft(data[1:], "\x00")
	length, err := snappy.DecodedLen(block)
	if err != nil {
		return nil, false, err
	}
	if length > maxCompressedBytes {
		return nil, false, fmt.Errorf("its content has %d bytes, above the limit %d", length, maxCompressedBytes)
	}
	content, err = snappy.Decode(slices.Grow(getBuffer(), length)[:length], block)
	return content, true, err
}
