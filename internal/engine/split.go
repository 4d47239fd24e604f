package engine

import (
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// publicationInterval separates the transactions that publish one move. It lets the node learn of a commit first.
const publicationInterval = 500 * time.Millisecond

// publisher appends the moves that an executor's shards have received to the topology (rule S5).
type publisher struct {
	// submit queues a request at the node. Another executor calls done.
	submit    func(request *protocol.Request, done func(protocol.Response))
	isRunning atomic.Bool
	// The next transaction starts at the local time dueAt, or with a topology version above version.
	dueAt   time.Duration
	version int
}

// submitUnlessClosed is Submit for a caller that holds an executor's mutex. After Close it never calls done.
func (e *Engine) submitUnlessClosed(request *protocol.Request, done func(protocol.Response)) {
	e.queueClientEvent(eventSubmit, &submission{request: request, done: done})
}

func (e *Executor) publishMove(leader *shard.Leader) {
	move, exists := leader.GetUnpublishedMove()
	if !exists {
		return
	}
	p, current, now := &e.publisher, e.env.Topology, e.env.Clock.GetElapsed()
	if p.isRunning.Load() {
		p.dueAt = now + publicationInterval
		return
	}
	if now < p.dueAt && current.GetVersion() == p.version {
		return
	}
	p.dueAt, p.version = now+publicationInterval, current.GetVersion()
	next, err := current.ApplyChanges(current.NewMoveChange(move))
	if err != nil {
		e.env.Logger.Error("the move of a split does not fit the topology", "error", err)
		return
	}
	p.isRunning.Store(true)
	p.submit(membership.NewCommitRequest(current, next), func(protocol.Response) { p.isRunning.Store(false) })
}
