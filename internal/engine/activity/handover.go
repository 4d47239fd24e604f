package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// errNotStarted is the cause of a call that its caller may send again (rule N7). No client sees it.
var errNotStarted = txerror.New(txerror.Unavailable, "the call did not start")

// Refuse implements shard.Resident.
func (t *tree) Refuse() { t.fenceTree(errNotStarted) }

func (t *tree) newHandoverError() *txerror.Error {
	return txerror.New(txerror.Unavailable, "the leader of shard %s has handed over", t.runtime.env.Topology.GetGroup(t.shard).Name)
}

// HandleHandover implements shard.Resident. The tree stays on its node, and its waiting and later operations become calls.
func (t *tree) HandleHandover() {
	if t.isReplyPending {
		return
	}
	// The shard of a tracked tree must log each shard that it calls (rule F8).
	if t.top.isFenced || t.flags&protocol.CallTracked != 0 {
		t.fenceTree(t.newHandoverError())
		t.registration.Leave()
		return
	}
	canceled, finished := t.top.cancelAccesses(nil, nil)
	isTaskless := len(canceled) == 1 && canceled[0].parker == nil
	if isTaskless && t.sequenceResult == nil {
		t.registration.RefuseCall()
		return
	}
	for _, wait := range finished {
		wait.activity.recordResult(&wait.Access)
	}
	if t.isVoting() {
		t.registration.Prepare()
	}
	t.isRecyclable = false
	t.runtime.remoteCount++
	t.registration.MakeRemote()
	if isTaskless {
		t.callOperation(t.shard, canceled[0].Operation)
		return
	}
	for _, wait := range canceled {
		wait.parker.Unpark()
	}
}

// cancelAccesses withdraws the waiting operations of a and of its local descendants, and appends them to canceled.
// It appends to finished those that have a result already.
func (a *Activity) cancelAccesses(canceled, finished []*accessWait) (_, _ []*accessWait) {
	if a.waits != nil {
		for _, wait := range a.waits.accesses {
			wait.isRemote = a.tree.registration.Cancel(&wait.Wait)
			if wait.isRemote {
				canceled = append(canceled, wait)
			} else {
				finished = append(finished, wait)
			}
		}
		a.waits.accesses = slices.DeleteFunc(a.waits.accesses, func(wait *accessWait) bool { return wait.isRemote })
	}
	for _, c := range a.children {
		if c.isRunning() && c.local != nil {
			canceled, finished = c.local.cancelAccesses(canceled, finished)
		}
	}
	return canceled, finished
}

// callOperation executes at group the operation of the tree's call, or a step of its sequence, which it then continues.
func (t *tree) callOperation(group ident.GroupID, operation protocol.Operation) {
	a, child := &t.top, &Child{}
	t.isRecyclable = false
	a.startAccess(child, &Call{Shard: group}, &operation, &callerContext{})
	a.notifyAfter(child.getRange(), func() {
		access := lock.Access{Operation: operation}
		access.Value, access.Err = child.reportValue()
		t.continueCall(&access)
	})
}

// GetRemoteCount returns the number of called activities that have outlived a handover and have not replied.
func (r *Runtime) GetRemoteCount() int { return r.remoteCount }
