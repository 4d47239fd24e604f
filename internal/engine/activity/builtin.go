package activity

import (
	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// Call describes a child activity that runs a registered procedure or one operation.
type Call = hosting.Call

// Result is the outcome of one call of RunCalls.
type Result = hosting.Result

// Decoder converts the output of a call.
type Decoder = hosting.Decoder

// Builtin implements hosting.Activity.
type Builtin struct{ *Activity }

// AdaptBuiltin converts a built-in procedure, whose package does not import the engine, to a Procedure.
func AdaptBuiltin(run func(a hosting.Activity, arguments []byte) ([]byte, error)) Procedure {
	return func(a *Activity, arguments []byte) ([]byte, error) { return run(Builtin{a}, arguments) }
}

// StartCalls is Activity.StartCalls.
func (b Builtin) StartCalls(calls []Call) []hosting.Child {
	r := b.tree.runtime
	r.mutex.Lock()
	b.hasIndependentCalls = true
	r.mutex.Unlock()
	children := make([]hosting.Child, len(calls))
	for index, child := range b.Activity.StartCalls(calls) {
		children[index] = child
	}
	return children
}

// RenewView is Activity.RenewView.
func (b Builtin) RenewView(id protocol.ViewID) (hosting.View, error) { return b.Activity.RenewView(id) }
