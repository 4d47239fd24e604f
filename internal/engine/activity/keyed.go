package activity

import (
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// keyedRun is a request with an idempotency key. If its transaction aborts with an error that the client would never
// retry, a second transaction records that error before the client gets it (rule N5). It implements Ticket.
type keyedRun struct {
	runtime *Runtime
	leader  *coordinator.Leader
	request *protocol.Request
	done    func(protocol.Response)
	// current is the transaction in progress, and abortCause the error of the first one, once the second is due.
	current    *root
	abortCause *txerror.Error
}

func (k *keyedRun) Cancel() { k.current.Cancel() }

func (k *keyedRun) handleResponse(response protocol.Response) {
	if k.abortCause != nil || response.Outcome != protocol.OutcomeAborted || !protocol.IsRecordable(response.Err) {
		k.done(response)
		return
	}
	k.abortCause = response.Err
	k.runtime.queueFunction(func() {
		procedure, err := k.runtime.checkStart(k.leader, k.request)
		if err != nil {
			k.done(protocol.Response{Err: err, Age: response.Age})
			return
		}
		k.startRoot(k.runtime.beginRoot(k.leader, k.request, k.current.timeout, protocol.CallPrepare), procedure)
	})
}

func (k *keyedRun) startRoot(t *root, procedure Procedure) {
	k.current, t.errorToRecord, t.top.isKeyedRun = t, k.abortCause, true
	t.startOneShot(procedure, k.request, k.handleResponse)
}

// GetErrorToRecord returns the error that the one-shot root a must record in place of running its procedure, or nil.
func (a *Activity) GetErrorToRecord() *txerror.Error { return a.tree.root.errorToRecord }
