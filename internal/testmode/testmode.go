// Package testmode selects the strict form of the tests that otherwise tolerate a busy machine or fix the placement.
package testmode

import (
	"os"
)

// StrictVariable is the environment variable that selects the strict mode.
const StrictVariable = "FENCETX_TEST_STRICT"

// IsStrict reports whether StrictVariable is set. Those tests then use the
// default placement and timers, and single attempts. The ones in real time need an idle machine.
func IsStrict() bool { return os.Getenv(StrictVariable) != "" }

// SelectValue returns strict if IsStrict, and otherwise tolerant.
func SelectValue[T any](strict, tolerant T) T {
	if IsStrict() {
		return strict
	}
	return tolerant
}
