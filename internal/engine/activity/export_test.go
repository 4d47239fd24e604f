package activity

import (
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// AdmitOperation leaves the start of call queued, as a leader does when it starts a deferred call.
func (r *Runtime) AdmitOperation(from ident.NodeID, leader *shard.Leader, call *protocol.Call) {
	t := r.treePool.Get()
	r.initializeCallee(t, from, call)
	r.activities.addActivity(&t.top)
	leader.Admit(&t.registration, t, call)
}
