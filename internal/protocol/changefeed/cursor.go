package changefeed

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/galloway-freight/fencetx/txerror"
)

// The reasons of the errors that refuse a cursor. Their code is txerror.InvalidArgument.
const (
	// ReasonCursorExpired means that a change after the cursor is no longer retained.
	ReasonCursorExpired = "cursor_expired"
	// ReasonCursorInvalid means that the cursor is malformed, or belongs to another cluster instance or filter.
	ReasonCursorInvalid = "cursor_invalid"
)

const cursorVersion = 1

// NewCursorError returns an error with one of the reasons above.
func NewCursorError(reason, format string, arguments ...any) *txerror.Error {
	err := txerror.New(txerror.InvalidArgument, format, arguments...)
	err.Reason = reason
	return err
}

// cursorFields is followed by its CRC-32 in a cursor.
type cursorFields struct {
	Version    byte
	Instance   uint64
	Position   Position
	FilterHash uint32
}

// FormatCursor returns the cursor from which a reader with filter continues after position.
func FormatCursor(instance uint64, filter *Filter, position Position) string {
	fields := cursorFields{Version: cursorVersion, Instance: instance, Position: position, FilterHash: crc32.ChecksumIEEE(filter.Encode())}
	return fields.formatText()
}

func (f *cursorFields) formatText() string {
	data, _ := binary.Append(nil, binary.BigEndian, f) // Every field has a fixed size.
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// ParseCursor is the inverse of FormatCursor.
func ParseCursor(instance uint64, filter *Filter, cursor string) (Position, *txerror.Error) {
	var fields cursorFields
	data, err := base64.RawURLEncoding.DecodeString(cursor)
	if err == nil {
		_, err = binary.Decode(data, binary.BigEndian, &fields)
	}
	switch {
	case err != nil || fields.Version != cursorVersion || fields.formatText() != cursor || fields.Position.Timestamp <= 0:
		return Position{}, NewCursorError(ReasonCursorInvalid, "cursor %.64q is malformed", cursor)
	case fields.Instance != instance:
		return Position{}, NewCursorError(ReasonCursorInvalid, "cursor %q belongs to another cluster, or precedes a restore", cursor)
	case fields.FilterHash != crc32.ChecksumIEEE(filter.Encode()):
		return Position{}, NewCursorError(ReasonCursorInvalid, "cursor %q was returned for other topics, or not for partition %d of %d",
			cursor, filter.Partition, max(filter.PartitionCount, 1))
	}
	return fields.Position, nil
}
