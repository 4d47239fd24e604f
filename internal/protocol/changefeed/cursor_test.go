package changefeed

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func TestPageOfClusterVersion4HasCursorOfVersion1(t *testing.T) {
	const version1Length = 39
	filter, position := NewFilter([]string{"orders"}, 0, 1), Position{Timestamp: 5, Coordinator: 2}
	encoded := (&Page{Instance: 7, Next: position}).Encode()
	// An earlier release omits the last field.
	for _, data := range [][]byte{encoded, encoded[:len(encoded)-1]} {
		r := &wire.Reader{Data: data}
		page := ReadPage(r)
		cursor := page.FormatCursor(&filter, page.Next)
		if parsed, err := ParseCursor(7, &filter, cursor); r.Err != nil || err != nil || parsed != position || len(cursor) != version1Length {
			t.Errorf("cursor %q has the position %v with errors %v and %v, expected %v", cursor, parsed, r.Err, err, position)
		}
	}
}
