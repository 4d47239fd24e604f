package simulation

import (
	"strings"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

// attempt is what a client's next transaction keeps of its previous one, as a retry would. The zero value keeps nothing.
type attempt struct {
	transaction *transaction
	node        *harness.Node
	age         clock.Timestamp
	// hasDeadlock reports that the client has received the error of a deadlock among siblings.
	hasDeadlock bool
	// hasUnexplainedDeadlock reports one for which the engine has named no sibling outside the serial order.
	hasUnexplainedDeadlock bool
	// mayHaveTimedOut reports that a timeout in a serial retry of this age may have narrowed the serial order.
	mayHaveTimedOut bool
}

// recordError handles the error of a response, which may be nil.
func (a *attempt) recordError(err *txerror.Error) {
	if err != nil && err.Reason == protocol.ReasonSiblingDeadlock {
		a.hasDeadlock = true
		a.hasUnexplainedDeadlock = a.hasUnexplainedDeadlock || !strings.Contains(err.Message, activity.ConcurrentSiblingText)
	}
}

// drawRetryNode keeps the node after a deadlock, because only the same coordinator makes the retry serial.
func (w *workload) drawRetryNode(previous attempt) *harness.Node {
	if previous.hasDeadlock {
		return previous.node
	}
	return w.drawNode()
}

// mayTimeOut reports whether t has a timeout, or a fence clock may have advanced by half a deadline since its start.
func (w *workload) mayTimeOut(t *transaction) bool {
	return t.mayExpire || w.faults.config.HasClockFaults || w.cluster.GetTime()-t.startTime >= w.settings.Deadline/2
}

// finishAttempt checks that a serial retry had no deadlock, and returns what the next transaction keeps of current.
func (w *workload) finishAttempt(previous, current attempt) attempt {
	id := current.transaction.id
	if previous.age == current.age {
		previous.mayHaveTimedOut = previous.mayHaveTimedOut || w.mayTimeOut(current.transaction)
		current.mayHaveTimedOut = previous.mayHaveTimedOut
	}
	if previous.hasDeadlock && previous.age == current.age &&
		previous.transaction.id.Coordinator == id.Coordinator && previous.transaction.id.Term == id.Term {
		w.countChildEvent("serial_retry")
		// The engine's explanation counts only if the workload has given it a cause.
		mayRunConcurrently := current.mayHaveTimedOut || current.transaction.hasAlternatives
		if current.hasUnexplainedDeadlock || current.hasDeadlock && !mayRunConcurrently {
			w.cluster.Failf("siblings deadlocked in the serial retry %s", current.transaction)
		}
		// Deadlocks are rare, so each is followed by several serial transactions.
		if w.drawBool(0.8) {
			return previous
		}
	}
	switch {
	case current.hasDeadlock:
		w.countChildEvent("sibling_deadlock")
		return current
	case current.transaction.Outcome != history.OutcomeCommitted && w.drawBool(0.7):
		return current
	default:
		return attempt{}
	}
}
