package protocol_test

import (
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

func TestInvalidTraceParentIsIgnored(t *testing.T) {
	const traceID, spanID = "0123456789abcdef0123456789abcdef", "0123456789abcdef"
	const ids = "-" + traceID + "-" + spanID + "-"
	for header, isValid := range map[string]bool{
		"00" + ids + "01":                  true,
		"01" + ids + "00-later":            true,
		"00" + ids + "01-later":            false,
		"ff" + ids + "01":                  false,
		"00" + ids + "1":                   false,
		"00" + strings.ToUpper(ids) + "01": false,
		"00-" + strings.Repeat("0", 32) + "-" + spanID + "-01":  false,
		"00-" + traceID + "-" + strings.Repeat("0", 16) + "-01": false,
		"": false,
	} {
		if parent := protocol.GetTraceParent(protocol.WithTraceParent(t.Context(), header)); (parent != nil) != isValid {
			t.Errorf("header %q gives parent %v; expected validity %t", header, parent, isValid)
		}
	}
}
