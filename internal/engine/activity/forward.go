package activity

import (
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// An activity forwards an operation on a record that has left its shard: it repeats it as a call (rule S2). So a caller
// with an old shard map gets the owner's answer, and the frame of that answer carries the topology.

// isMoved is false for the same error from another node, which is decoded into a copy.
func isMoved(access *lock.Access) bool { return access.Err == shard.ErrMoved }

// findOwner returns the shard to which a forwards an operation on key.
func (a *Activity) findOwner(key protocol.Key) (ident.GroupID, *txerror.Error) {
	t := a.tree
	if err := a.checkFence(); err != nil {
		return 0, err
	}
	owner := t.shard
	if !t.registration.IsRemote() {
		owner = t.registration.FindOwner(key)
	}
	// The error of the limit on the depth would be final, although a retry needs no forwarding.
	if owner == 0 || a.path.GetDepth() >= protocol.MaxDepth {
		return 0, protocol.NewWrongShardError("shard %s does not own record %.64q, and cannot forward the operation",
			t.runtime.env.Topology.GetGroup(t.shard).Name, key.Name)
	}
	return owner, nil
}

// forwardAccess continues runAccess after shard.ErrMoved.
func (a *Activity) forwardAccess(operation *protocol.Operation, caller *callerContext) (protocol.Value, error) {
	owner, err := a.findOwner(operation.Key)
	if err != nil {
		a.recordRequiredResult(&lock.Access{Operation: *operation, Err: err})
		return protocol.Value{}, err
	}
	return a.runAccessCall(owner, operation, caller)
}

// forwardOperation is forwardAccess for the call of an operation or of a sequence.
func (t *tree) forwardOperation(operation protocol.Operation) {
	owner, err := t.top.findOwner(operation.Key)
	if err != nil {
		t.fenceTree(err)
		return
	}
	t.callOperation(owner, operation)
}

// ListSuccessors is shard.ActivityRegistration.ListSuccessors for the hosting shard. It follows a ReadPage with protocol.ErrWrongShard.
func (a *Activity) ListSuccessors(epoch uint64) (owners []protocol.Owner, _ error) {
	err := a.runQueryStep(func() *txerror.Error {
		owners = a.tree.registration.ListSuccessors(epoch)
		return nil
	})
	return owners, toError(err)
}
