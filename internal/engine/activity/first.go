package activity

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// errOtherAlternative cancels the alternatives that have not succeeded first.
var errOtherAlternative = txerror.New(txerror.Canceled, "another alternative has succeeded")

// startSelector makes c a selector: a local child without a body, whose children are the alternatives of call.
// It accepts the first success and cancels the others in the same step, so no relative can cause a second acceptance.
func (a *Activity) startSelector(c *Child, call *Call, caller *callerContext) {
	alternatives, err := protocol.ParseAlternatives(call.Arguments)
	a.openLocal(c, cmp.Or(caller.err, err))
	selector := c.local
	if selector == nil {
		return
	}
	selector.isSelector, selector.isSelecting, selector.isHedged = true, true, true
	calls := make([]Call, len(alternatives))
	for index, next := range alternatives {
		calls[index] = Call{Shard: next.Shard, Procedure: next.Procedure, Arguments: next.Arguments,
			Timeout: cmp.Or(min(next.Timeout, call.Timeout), next.Timeout, call.Timeout), IsLongRunning: next.IsLongRunning}
	}
	selector.prepareFanOut(calls, caller)
	for index := range calls {
		selector.startProcedure(&Child{}, &calls[index], caller)
	}
	selector.handleReturn(nil, nil)
}

// selectAlternative follows the acceptance of winner by the selector a.
func (a *Activity) selectAlternative(winner *Child) {
	a.isSelecting = false
	a.payload = protocol.EncodeSelection(winner.index, winner.payload)
	a.discardChildren(errOtherAlternative)
}

// selectError returns the error of the selector a, all of whose alternatives have failed. It prefers a retryable
// one, because that alternative may succeed in a retry, and any other error may become the transaction's final answer.
func (a *Activity) selectError() *txerror.Error {
	for _, c := range a.children {
		if c.err.GetRetryClass() != txerror.RetryNever {
			return c.err
		}
	}
	return a.children[0].err
}
