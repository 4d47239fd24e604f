package activity

import (
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// Call describes a child activity that runs a registered procedure or one operation.
type Call = nodeapi.Call

// Result is the outcome of one call of RunCalls.
type Result = nodeapi.Result

// Decoder converts the output of a call.
type Decoder = nodeapi.Decoder

// Builtin implements nodeapi.Activity.
type Builtin struct{ *Activity }

// AdaptBuiltin converts a built-in procedure, whose package does not import the engine, to a Procedure.
func AdaptBuiltin(run func(a nodeapi.Activity, arguments []byte) ([]byte, error)) Procedure {
	return func(a *Activity, arguments []byte) ([]byte, error) { return run(Builtin{a}, arguments) }
}

// StartCalls is Activity.StartCalls.
func (b Builtin) StartCalls(calls []Call) []nodeapi.Child {
	r := b.tree.runtime
	r.mutex.Lock()
	b.hasIndependentCalls = true
	r.mutex.Unlock()
	children := make([]nodeapi.Child, len(calls))
	for index, child := range b.Activity.StartCalls(calls) {
		children[index] = child
	}
	return children
}

// RenewView is Activity.RenewView.
func (b Builtin) RenewView(id protocol.ViewID) (nodeapi.View, error) { return b.Activity.RenewView(id) }
