package gateway

import (
	"cmp"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/admission"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// dispatchWithCredit sends f to its coordinator's leader. A request that begins a transaction waits for credit, as a call does.
func (f *forward) dispatchWithCredit() {
	gate, request := f.gateway.env.Gate, f.message.Request
	isNew := request.Kind == protocol.RequestRun || request.Kind == protocol.RequestRunSnapshot || request.Kind == protocol.RequestBegin
	if isNew && request.Age == 0 {
		gate.CountFirstAttempt()
	}
	if !isNew || !gate.HasFullWindow() {
		f.HandleAdmission(0, admission.Refusal{})
		return
	}
	f.creditWaiter = &admission.Waiter{Owner: f, Groups: []ident.GroupID{f.message.Coordinator}, IsRetry: request.Age > 0,
		Priority: gate.DrawPriority(gate.CountTransaction(request.Principal))}
	gate.EnqueueCalls(f.creditWaiter)
}

// HandleAdmission implements admission.Owner.
func (f *forward) HandleAdmission(_ time.Duration, refusal admission.Refusal) {
	if refusal.RetryAfter > 0 {
		age := cmp.Or(f.message.Request.Age, f.gateway.env.Clock.GetNow())
		f.finishRequest(protocol.Response{Err: f.gateway.runtime.RefuseCalls(refusal), Age: age})
		return
	}
	f.gateway.env.Routes.Dispatch(&f.delivery, f.message.Coordinator, f)
	if f.delivery.Node == 0 {
		f.gateway.env.Gate.ReportUnsentCall()
	}
}
