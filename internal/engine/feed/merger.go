package feed

import (
	"cmp"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// A node refuses a request while it has maxReaderCount others, or its readers hold or await maxReservedBytes.
	maxReaderCount   = 1024
	maxReservedBytes = 64 << 20
	// refusalRetryAfter is the retry hint of such a refusal.
	refusalRetryAfter = 100 * time.Millisecond
)

// readerKey identifies the request that continues a reader.
type readerKey struct {
	filter   string
	position changefeed.Position
	// generation is the nonce of that in which the consumer has reached position.
	generation uint64
}

// Merger answers the RequestReadFeed of one node's clients. It needs no state between two pages, but keeps a
// consumer's unread changes for a short time, so that each is fetched once.
type Merger struct {
	env         *environment.Environment
	submit      Submit
	refuseStart StartCheck
	// Each reader is in active while it has a request, and otherwise in idle and idleByKey.
	active, idle container.List[*reader]
	idleByKey    map[readerKey]*reader
	// due has the readers that Advance continues.
	due           container.List[*reader]
	reservedBytes int
}

// StartCheck reports whether it refuses a request that starts after timestamp. It then calls done, perhaps later.
type StartCheck func(timestamp clock.Timestamp, done func(protocol.Response)) (isRefused bool)

// NewMerger returns a merger that reaches the coordinators through submit.
func NewMerger(env *environment.Environment, submit Submit, refuseStart StartCheck) *Merger {
	return &Merger{env: env, submit: submit, refuseStart: refuseStart, idleByKey: map[readerKey]*reader{}}
}

// PageRequest is a RequestReadFeed in progress.
type PageRequest struct {
	reader *reader
	done   func(protocol.Response)
	limit  int
	start  changefeed.Position
	// roundStartedAt and waitUntil are local times.
	roundStartedAt, waitUntil time.Duration
	changes                   []byte
	eventCount                int
}

func (p *PageRequest) estimateBytes() int { return min(p.limit*typicalEventBytes, maxPageBytes) }

func (p *PageRequest) getPollBytes() int { return min(p.estimateBytes(), pollBytes) }

// Cancel fails the request, unless it has been answered.
func (p *PageRequest) Cancel() {
	if p.reader != nil && p.reader.request == p {
		p.reader.closeReader(protocol.ErrRequestCanceled)
	}
}

// ReadPage starts the query that arguments encodes, and calls done exactly once.
func (m *Merger) ReadPage(arguments []byte, done func(protocol.Response)) *PageRequest {
	request := &PageRequest{done: done}
	query, err := changefeed.ParseQuery(arguments)
	var generation uint64
	if err == nil {
		generation, request.start, err = m.resolveStart(&query)
	}
	if err == nil && query.Cursor == "" && m.refuseStart(query.After, done) {
		return request
	}
	if err == nil {
		request.reader, err = m.acquireReader(&query.Filter, generation, request.start)
	}
	if err != nil {
		done(protocol.Response{Err: err})
		return request
	}
	request.limit = min(cmp.Or(query.Limit, changefeed.DefaultLimit), changefeed.MaxLimit)
	request.waitUntil = m.env.Clock.GetElapsed() + min(query.Wait, changefeed.MaxWait)
	request.reader.startRequest(request)
	return request
}

// resolveStart returns the position after which query reads, and its generation. Its timestamp is 0 for the oldest retained change.
func (m *Merger) resolveStart(query *changefeed.Query) (generation uint64, start changefeed.Position, err *txerror.Error) {
	env := m.env
	if env.Instance == 0 || !env.Clock.IsConfirmed() && query.After > env.Clock.GetNow() {
		return 0, start, txerror.New(txerror.Unavailable, "node %s has not recovered since its start", env.Topology.GetNode(env.Self).Name)
	}
	if query.Cursor != "" {
		return changefeed.ParseCursor(&query.Filter, query.Cursor)
	}
	return env.Generation, changefeed.GetPositionAfter(query.After), nil
}

func (m *Merger) acquireReader(filter *changefeed.Filter, generation uint64, start changefeed.Position) (*reader, *txerror.Error) {
	key := readerKey{filter: string(filter.Encode()), position: start, generation: generation}
	if r := m.idleByKey[key]; r != nil {
		delete(m.idleByKey, key)
		return r, nil
	}
	for m.isFull() && m.idle.GetLength() > 0 {
		m.idle.GetFront().closeReader(nil)
	}
	if m.isFull() {
		err := txerror.New(txerror.Overloaded, "node %s is overloaded: its %d feed requests hold %d bytes, and the limits are %d and %d",
			m.env.Topology.GetNode(m.env.Self).Name, m.active.GetLength(), m.reservedBytes, maxReaderCount, maxReservedBytes)
		err.RetryAfter = refusalRetryAfter
		return nil, err
	}
	return newReader(m, filter, key), nil
}

func (m *Merger) isFull() bool {
	return m.active.GetLength()+m.idle.GetLength() >= maxReaderCount || m.reservedBytes >= maxReservedBytes
}

// Advance continues the readers that have input, up to about one page of changes.
func (m *Merger) Advance() {
	for budget, count := maxPageBytes, m.due.GetLength(); budget > 0 && count > 0 && m.HasWork(); count-- {
		budget -= m.due.PopFront().advanceRequest()
	}
}

// HasWork reports whether another Advance is due.
func (m *Merger) HasWork() bool { return m.due.GetLength() > 0 }

// Close fails every request with cause.
func (m *Merger) Close(cause *txerror.Error) {
	for _, readers := range [...]*container.List[*reader]{&m.active, &m.idle} {
		for readers.GetLength() > 0 {
			readers.GetFront().closeReader(cause)
		}
	}
}
