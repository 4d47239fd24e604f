// Package invariant has the assertions of the engine and of consensus.
//
// A violated invariant panics: the state may already be wrong, and a restart recovers from the log. Check is
// always on, so its condition must be cheap. Guard a scan, or the poisoning of freed memory, with IsExhaustive.
package invariant

import "fmt"

// Violation is the panic value of a failed assertion. Code that recovers the panics of user code must not recover it.
type Violation string

// Error implements error.
func (v Violation) Error() string { return "invariant violated: " + string(v) }

// Check panics unless condition holds. statement is the invariant. It has no arguments, because they would
// escape to the heap on every call: use Fail for a message with values.
func Check(condition bool, statement string) {
	if !condition {
		panic(Violation(statement))
	}
}

// Fail panics with a Violation.
func Fail(format string, arguments ...any) {
	panic(Violation(fmt.Sprintf(format, arguments...)))
}
