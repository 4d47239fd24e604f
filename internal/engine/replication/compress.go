package replication

import (
	"fmt"
	"slices"

	"github.com/golang/snappy"
)

const (
	// compressedVersion precedes a Snappy block that has an entry of FormatVersion.
	compressedVersion = 2
	// minCompressedBytes is the size below which an entry has too little repetition.
	minCompressedBytes = 512
	// maxCompressedBytes bounds the time for one entry to about a millisecond, and the memory that a malformed one can claim.
	maxCompressedBytes = 512 << 10
	// maxCompressionRatio keeps the limits on a log's bytes, such as that between checkpoints, limits on memory too.
	maxCompressionRatio = 2
)

// Compressor shortens log entries. The zero value is ready for use.
type Compressor struct{ buffer []byte }

// CompressEntry returns an entry that Read treats like entry. It is entry itself if less than an eighth would be
// saved, or a limit above would be exceeded.
func (c *Compressor) CompressEntry(entry []byte) []byte {
	if len(entry) < minCompressedBytes || len(entry) > maxCompressedBytes {
		return entry
	}
	c.buffer = snappy.Encode(c.buffer[:cap(c.buffer)], entry)
	if len(c.buffer) > len(entry)-len(entry)/8 || len(c.buffer) < len(entry)/maxCompressionRatio {
		return entry
	}
	return slices.Concat([]byte{compressedVersion}, c.buffer)
}

// decompressEntry returns any other data unchanged.
func decompressEntry(data []byte) ([]byte, error) {
	if len(data) == 0 || data[0] != compressedVersion {
		return data, nil
	}
	length, err := snappy.DecodedLen(data[1:])
	if err != nil {
		return nil, err
	}
	if length > maxCompressedBytes {
		return nil, fmt.Errorf("its content has %d bytes, above the limit %d", length, maxCompressedBytes)
	}
	return snappy.Decode(nil, data[1:])
}
