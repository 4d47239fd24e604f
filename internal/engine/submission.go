package engine

import (
	"sync"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/gateway"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// Ticket identifies a submitted request, for Cancel. The zero value identifies none.
type Ticket struct {
	engine     *Engine
	submission *submission
}

// submission is a client's request.
type submission struct {
	// port belongs to the loop. Once the request is posted, the other fields belong to that executor.
	port    *port
	request *protocol.Request
	done    func(protocol.Response)
	ticket  activity.Ticket
}

func (s *submission) startRequest(g *gateway.Gateway) {
	s.ticket = g.Submit(s.request, s.done)
	s.request, s.done = nil, nil
}

func (s *submission) refuseRequest(cause *txerror.Error) {
	s.done(protocol.Response{Err: cause, Age: s.request.Age})
}

func (s *submission) cancelRequest() {
	if s.ticket != nil {
		s.ticket.Cancel()
	}
}

// submissionQueue has the clients' events that wait for Distribute, so that no client waits for an executor.
type submissionQueue struct {
	mutex    sync.Mutex
	events   []event
	isClosed bool
}

// queueClientEvent reports false after Close.
func (e *Engine) queueClientEvent(kind eventKind, s *submission) bool {
	q := &e.submissions
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return false
	}
	if q.events = append(q.events, event{kind: kind, submission: s}); len(q.events) == 1 {
		e.wakeDriver()
	}
	return true
}

func (e *Engine) takeClientEvents() {
	q := &e.submissions
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range q.events {
		s := q.events[index].submission
		isRenewal := false
		if s.port == nil {
			s.port, isRenewal = e.selectRequestPort(s.request), s.request.Kind == protocol.RequestRenew
		}
		queue := &s.port.events
		if isRenewal {
			queue = &s.port.commits
		}
		*queue = append(*queue, q.events[index])
	}
	clearElements(&q.events)
	q.isClosed = e.isClosed
}

// Submit queues a client's request, which the engine keeps. done is called exactly once, under a
// mutex and possibly before Submit returns, so it must not block or call the engine.
func (e *Engine) Submit(request *protocol.Request, done func(protocol.Response)) Ticket {
	s := &submission{request: request, done: done}
	if !e.queueClientEvent(eventSubmit, s) {
		executor := e.rootPorts[0].executor
		executor.mutex.Lock()
		defer executor.mutex.Unlock()
		s.refuseRequest(executor.newStoppedError())
	}
	return Ticket{engine: e, submission: s}
}

// Cancel abandons a request. A one-shot transaction aborts unless its commit is proposed.
func (t Ticket) Cancel() {
	if t.submission != nil {
		t.engine.queueClientEvent(eventCancel, t.submission)
	}
}

// Cancel is Ticket.Cancel.
func (e *Engine) Cancel(ticket Ticket) { ticket.Cancel() }
