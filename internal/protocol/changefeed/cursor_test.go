package changefeed

import (
	"testing"
)

// A consumer may have stored a cursor of an earlier release.
func TestCursorOfVersion1IsParsed(t *testing.T) {
	const version1Length = 39
	filter, position := NewFilter([]string{"orders"}, 0, 1), Position{Timestamp: 5, Coordinator: 2}
	fields := cursorFields{Version: checksumVersion, Generation: 7, Position: position}
	cursor := fields.formatText(fields.hashFilter(&filter))
	if generation, parsed, err := ParseCursor(&filter, cursor); err != nil || generation != 7 || parsed != position || len(cursor) != version1Length {
		t.Errorf("cursor %q has the position %v with error %v, expected %v", cursor, parsed, err, position)
	}
}
