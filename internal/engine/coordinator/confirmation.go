package coordinator

import "github.com/galloway-freight/fencetx/internal/protocol"

// unconfirmedResponse waits for the entry batch, whose commit proves that no later term existed when it was computed.
type unconfirmedResponse struct {
	batch    uint64
	response protocol.Response
	done     func(protocol.Response)
}

// SendConfirmed passes response to done after a read index, or else the cause of the step-down. A response that describes
// a transaction as alive needs that, because a successor reports every transaction of this term as aborted.
func (l *Leader) SendConfirmed(response protocol.Response, done func(protocol.Response)) {
	l.requireEntry()
	l.responses.Push(unconfirmedResponse{batch: l.batcher.GetOpenBatch(), response: response, done: done})
	l.sendConfirmedResponses()
}

func (l *Leader) sendConfirmedResponses() {
	for l.responses.GetLength() > 0 && (l.isEnded || l.batcher.IsApplied(l.responses.Get(0).batch)) {
		next := l.responses.Pop()
		if l.isEnded {
			next.response = protocol.Response{Err: l.stepDownCause, Age: next.response.Age}
		}
		next.done(next.response)
	}
}
