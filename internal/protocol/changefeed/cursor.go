package changefeed

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/galloway-freight/fencetx/txerror"
)

// The reasons of the errors that refuse a cursor. Their code is txerror.InvalidArgument.
const (
	// ReasonCursorExpired means that a change after the cursor is no longer retained.
	ReasonCursorExpired = "cursor_expired"
	// ReasonCursorInvalid means that the cursor is malformed, or belongs to another history of the cluster or another filter.
	ReasonCursorInvalid = "cursor_invalid"
)

// A cursor of checksumVersion identifies its filter by a CRC-32, and one of digestVersion by filterDigestBytes of a SHA-256 digest.
const checksumVersion, digestVersion, filterDigestBytes = 1, 2, 16

// NewCursorError returns an error with one of the reasons above.
func NewCursorError(reason, format string, arguments ...any) *txerror.Error {
	err := txerror.New(txerror.InvalidArgument, format, arguments...)
	err.Reason = reason
	return err
}

// cursorFields is followed in a cursor by the result of hashFilter, and the CRC-32 of both.
type cursorFields struct {
	Version byte
	// Generation is Page.Generation. Before cluster version 9 it was that of generation 0.
	Generation uint64
	Position   Position
}

func (f *cursorFields) hashFilter(filter *Filter) []byte {
	if f.Version == checksumVersion {
		return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(filter.Encode()))
	}
	digest := sha256.Sum256(filter.Encode())
	return digest[:filterDigestBytes]
}

// FormatCursor returns the cursor from which a reader with filter continues after position.
func (p *Page) FormatCursor(filter *Filter, position Position) string {
	fields := cursorFields{Version: digestVersion, Generation: p.Generation, Position: position}
	return fields.formatText(fields.hashFilter(filter))
}

func (f *cursorFields) formatText(filterHash []byte) string {
	data, _ := binary.Append(nil, binary.BigEndian, f) // Every field has a fixed size.
	data = append(data, filterHash...)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// ParseCursor is the inverse of Page.FormatCursor.
func ParseCursor(filter *Filter, cursor string) (generation uint64, _ Position, _ *txerror.Error) {
	var fields cursorFields
	var offset int
	data, err := base64.RawURLEncoding.DecodeString(cursor)
	if err == nil {
		offset, err = binary.Decode(data, binary.BigEndian, &fields)
	}
	filterHash, isKnownVersion := data[offset:max(offset, len(data)-crc32.Size)], fields.Version == checksumVersion || fields.Version == digestVersion
	switch {
	case err != nil || !isKnownVersion || fields.formatText(filterHash) != cursor || fields.Position.Timestamp <= 0:
		return 0, Position{}, NewCursorError(ReasonCursorInvalid, "cursor %.64q is malformed", cursor)
	case !bytes.Equal(filterHash, fields.hashFilter(filter)):
		return 0, Position{}, NewCursorError(ReasonCursorInvalid, "cursor %.64q was returned for other topics, or not for partition %d of %d",
			cursor, filter.Partition, max(filter.PartitionCount, 1))
	}
	return fields.Generation, fields.Position, nil
}
