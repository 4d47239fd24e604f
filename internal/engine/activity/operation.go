package activity

import (
	"bytes"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// hostOperation hosts a call of one operation, unless the shard executes it directly. It runs no user code, so it
// needs no task and its tree can be recycled. Unless it has to wait, it is quiesced on return, and needs neither a
// timer nor an index entry.
func (r *Runtime) hostOperation(from ident.NodeID, leader *shard.Leader, call *protocol.Call) {
	isDirect := leader.TryDirectCall(from, call)
	if isDirect {
		return
	}
	t := r.treePool.Get()
	r.initializeCallee(t, from, call)
	t.isRecyclable = true
	leader.Admit(&t.registration, t, call)
	r.applyEffects()
	if t.top.phase == phaseRunning {
		r.activities.addActivity(&t.top)
		if len(t.top.children) > 0 {
			// The activity has forwarded its operation.
			r.activities.registerCaller(&t.top)
		}
		t.setTimer()
	}
	r.recycleFreed()
}

// runOperation is the body of a call of one operation.
func (t *tree) runOperation() {
	if t.registration.IsRemote() {
		t.Refuse()
		return
	}
	access := &t.runtime.access
	arguments := wire.Reader{Data: t.top.payload}
	*access = lock.Access{Operation: protocol.GetOperation(&arguments)}
	if t.flags&protocol.CallProbe != 0 {
		arguments.GetByte()
		access.Followers = new(protocol.GetDemand(&arguments))
	}
	// The record would otherwise keep the whole frame in memory.
	access.Operation.Value.Bytes = bytes.Clone(access.Operation.Value.Bytes)
	if t.top.tryAccess(access) {
		t.finishOperation(access)
	} else {
		t.top.waitAccess(access, nil)
	}
}

// continueCall passes the result of an access that has waited to the call of an operation or of a sequence.
func (t *tree) continueCall(access *lock.Access) {
	if t.flags&protocol.CallSequence != 0 {
		t.resumeSequence(access)
	} else {
		t.finishOperation(access)
	}
}

func (t *tree) finishOperation(access *lock.Access) {
	if isMoved(access) {
		t.forwardOperation(access.Operation)
		return
	}
	if len(access.Value.Bytes) > link.MaxUnlimitedBytes {
		t.top.handleReturn(t.runtime.largeResult.encodeValue(access.Value), access.Err)
		return
	}
	t.top.handleReturn(protocol.AppendOperationResult(t.resultBuffer[:0], access.Value), access.Err)
}

// sharedResult lets the readers of a large value that one step grants share one copy of it.
type sharedResult struct{ value, result []byte }

func (s *sharedResult) encodeValue(value protocol.Value) []byte {
	// Values are immutable, so the same memory has the same content.
	if len(s.value) != len(value.Bytes) || &s.value[0] != &value.Bytes[0] {
		s.value, s.result = value.Bytes, protocol.AppendOperationResult(nil, value)
	}
	return s.result
}
