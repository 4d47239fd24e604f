package activity

import (
	"bytes"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// runSequence is the body of a sequence, from the operation at the start of its payload to its end or its next wait.
func (t *tree) runSequence() {
	access := &t.runtime.access
	for hasNext := true; hasNext; {
		r := wire.Reader{Data: t.top.payload}
		*access = lock.Access{Operation: protocol.GetOperation(&r)}
		t.top.payload = r.Data
		// The record would otherwise keep the whole frame in memory.
		access.Operation.Value.Bytes = bytes.Clone(access.Operation.Value.Bytes)
		if t.registration.IsRemote() {
			t.callOperation(t.shard, access.Operation)
			return
		}
		isFinished := t.top.tryAccess(access)
		if !isFinished {
			t.top.waitAccess(access, nil)
			return
		}
		hasNext = t.finishSequenceStep(access)
	}
}

// resumeSequence follows the wait of access.
func (t *tree) resumeSequence(access *lock.Access) {
	hasNext := t.finishSequenceStep(access)
	if hasNext {
		t.runSequence()
	}
}

// finishSequenceStep records the result of access, and ends the body unless another operation follows.
func (t *tree) finishSequenceStep(access *lock.Access) (hasNext bool) {
	a := &t.top
	if isMoved(access) {
		t.forwardOperation(access.Operation)
		return false
	}
	if !protocol.IsStepResult(&access.Operation, access.Err) {
		a.handleReturn(nil, access.Err)
		return false
	}
	if t.sequenceResult == nil {
		t.sequenceResult = t.resultBuffer[:0]
	}
	output := protocol.AppendOperationResult(t.runtime.stepOutput[:0], access.Value)
	t.sequenceResult = protocol.AppendStepResult(t.sequenceResult, output, access.Err)
	switch {
	case len(t.sequenceResult) > protocol.MaxPayloadBytes:
		a.handleReturn(nil, txerror.New(txerror.InvalidArgument, "results of a sequence have %d bytes, above the limit %d",
			len(t.sequenceResult), protocol.MaxPayloadBytes))
	case len(a.payload) > 0 && a.payload[0] != protocol.FallbackMarker:
		return true
	case len(a.payload) > 0 && protocol.NeedsFallback(&access.Operation, access.Value, access.Err):
		t.spawnFallback(a.payload[1:])
	default:
		a.handleReturn(t.sequenceResult, nil)
	}
	return false
}

// spawnFallback continues a sequence on a task. User code may keep the activity, so its tree is not recycled.
func (t *tree) spawnFallback(arguments []byte) {
	procedure, err := t.runtime.findProcedure(string(t.procedureBytes))
	if err != nil {
		t.top.handleReturn(nil, err)
		return
	}
	t.isRecyclable = false
	t.busyTime += t.runtime.env.Clock.GetElapsed()
	t.top.spawnBody(func(a *Activity, arguments []byte) ([]byte, error) {
		output, err := procedure(a, arguments)
		return protocol.AppendStepResult(t.sequenceResult, output, nil), err
	}, arguments)
}
