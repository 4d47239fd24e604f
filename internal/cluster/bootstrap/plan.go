package bootstrap

import (
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Plan is what a bootstrap tells one node.
type Plan struct {
	Instance instance.ID
	// Token is that of the node's directory, which was empty before Instance existed.
	Token generation.Token
	// GroupCount is the number of groups that the bootstrap creates. Their IDs start at 1.
	GroupCount int
	// PendingTokens is indexed by node ID minus 1. Only the first member has it, until the bootstrap is complete.
	PendingTokens []generation.Token
	// Process, unless 0, has reported Token before Instance existed. PendingProcesses has the indexes of PendingTokens, and is
	// empty after a restart of the first member. No directory stores either.
	Process          ProcessID
	PendingProcesses []ProcessID
}

// encodePlan returns the generation.State.Plan of generation 0.
func encodePlan(plan Plan) []byte {
	var w wire.Writer
	w.PutUint32(uint32(plan.GroupCount))
	wire.PutList(&w, plan.PendingTokens, func(w *wire.Writer, token generation.Token) { w.PutFixed(uint64(token)) })
	return w.Data
}

// ReadPlan returns the plan that a directory has applied. GroupCount is 0 if its generation had none.
func ReadPlan(state generation.State) Plan {
	plan := Plan{Instance: state.Instance, Token: state.Token}
	if state.Generation.Counter == 0 && len(state.Plan) > 0 {
		r := &wire.Reader{Data: state.Plan}
		plan.GroupCount = int(r.GetUint32())
		plan.PendingTokens = wire.GetList(r, func(r *wire.Reader) generation.Token { return generation.Token(r.GetFixed()) })
	}
	return plan
}

// CreatesGroup reports whether the plan lets its directory start the first replica of group.
func (p Plan) CreatesGroup(group ident.GroupID) bool { return int(group) <= p.GroupCount }

// ApplyPlan stores plan in the directory that it names. That may have joined the instance already, because it has heard
// a node that received its plan earlier. A repeat changes nothing.
func ApplyPlan(lifecycle *generation.Lifecycle, plan Plan) error {
	initial, encoded := generation.GetInitialID(plan.Instance), encodePlan(plan)
	if err := lifecycle.Apply(plan.Token, plan.Instance, initial, encoded); err != nil || len(plan.PendingTokens) > 0 {
		return err
	}
	return lifecycle.ReplacePlan(plan.Token, initial, encoded)
}
