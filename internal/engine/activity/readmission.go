package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/admission"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// A transaction's destinations are known only once its procedure has run, so each refusal wastes that work. A retry
// therefore first waits for credit at the destinations of its refused attempt (journal/application-procedures.md).

// maxRefusedFanOuts exceeds the transactions that an overloaded executor refuses between two attempts of one.
const maxRefusedFanOuts = 16_384

// refusedFanOut describes the calls for which a one-shot transaction had no credit.
type refusedFanOut struct {
	groups []ident.GroupID
	// adjustment is the bonus and the penalty of their priority.
	adjustment admission.Priority
}

// refuseTree ends the tree of w, and remembers the destinations for its next attempt.
func (w *creditWait) refuseTree(refusal admission.Refusal, cause *txerror.Error) {
	w.tree.fenceTree(cause)
	t := w.tree.root
	if t == nil || t.session != nil || t.isSnapshot() {
		return
	}
	var refused refusedFanOut
	// A silent node admits nothing, and the next attempt may not need it.
	if !refusal.IsSilent {
		refused.groups = slices.Clone(w.Groups[:min(len(w.Groups), pooledFanOut)])
		refused.adjustment = w.Priority - w.basePriority
		if t.hasDispatched {
			refused.adjustment += admission.ContinuationBonus
		}
	}
	t.runtime.refusedFanOuts.Put(t.age, refused, maxRefusedFanOuts)
}

// startBody spawns the body of a one-shot root, now or once it has credit.
func (t *root) startBody(procedure Procedure, arguments []byte) {
	var refused refusedFanOut
	if t.isRetry && t.runtime.env.Gate.IsLimiting() {
		refused = t.runtime.refusedFanOuts.Get(t.age)
	}
	if refused.groups == nil {
		t.top.spawnBody(procedure, arguments)
		return
	}
	t.top.procedure, t.top.payload = procedure, arguments
	w := t.startCreditWait()
	w.Groups = append(w.Groups, refused.groups...)
	w.Priority += refused.adjustment
}

// finishReadmission ends the wait of startBody. cause is nil if there is credit.
func (w *creditWait) finishReadmission(refusal admission.Refusal, cause *txerror.Error) {
	switch t := w.tree; {
	case t.top.phase != phaseRunning:
	case cause != nil:
		w.refuseTree(refusal, cause)
	default:
		t.keepsPriority = true
		t.top.spawnBody(t.top.procedure, t.top.payload)
	}
}
