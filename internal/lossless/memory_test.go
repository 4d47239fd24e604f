package lossless

import (
	"fmt"
	"strings"
	"testing"
	"unsafe"

	"github.com/galloway-freight/fencetx/internal/knownbug"
)

// A node charges at most 2 MiB for the decoded form of a request.
func TestDecodedSizeOfJSONInputIsBounded(t *testing.T) {
	const elementCount, maxDecodedBytes = 300_000, 2 << 20
	type slot struct {
		Site, Voyage string
		Count        int64
	}
	data := []byte("[" + strings.Repeat("{},", elementCount-1) + "{}]")
	var slots []slot
	_ = NewJSONCodec[[]slot]().UnmarshalValue(data, &slots) // A refusal is correct if it precedes the allocation.
	var violation error
	if decodedBytes := len(slots) * int(unsafe.Sizeof(slot{})); decodedBytes > maxDecodedBytes {
		violation = fmt.Errorf("%d bytes of JSON decoded to %d bytes, expected at most %d", len(data), decodedBytes, maxDecodedBytes)
	}
	knownbug.ExpectFailure(t, "json-input-exceeds-memory-limit", violation)
}
