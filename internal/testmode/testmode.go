// Package testmode selects the strict form of the tests that otherwise tolerate a busy machine or fix the placement.
package testmode

import (
	"os"

	"github.com/galloway-freight/fencetx/internal/virtualtime"
)

// IsStrict reports whether FENCETX_TEST_STRICT is set or the caller runs in virtual time. Those tests then use the
// default placement and timers, and single attempts. The ones in real time need an idle machine.
func IsStrict() bool { return os.Getenv("FENCETX_TEST_STRICT") != "" || virtualtime.IsActive() }

// SelectValue returns strict if IsStrict, and otherwise tolerant.
func SelectValue[T any](strict, tolerant T) T {
	if IsStrict() {
		return strict
	}
	return tolerant
}
