package coordinator

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// idleDelay is how long after its last commit a coordinator without transactions still answers every query.
const idleDelay = 10 * time.Second

// lastCommitAnswer waits for the entry batch, whose commit proves that no later term existed at the query's arrival.
type lastCommitAnswer struct {
	batch   uint64
	to      ident.NodeID
	message protocol.Message
}

// HandleLastCommitQuery answers query after a read index (rule N1). A commit is acknowledged only
// after the leader has applied it, and the leader has applied those of all earlier terms.
func (l *Leader) HandleLastCommitQuery(from ident.NodeID, query *protocol.LastCommitQuery) {
	lastCommit := l.replica.lastCommit
	// A shard is unlikely to name an idle coordinator, so reads alone do not make it write to its log.
	if !query.IsRequired && len(l.entries) == 0 && l.env.Clock.GetNow().Sub(lastCommit) > idleDelay {
		return
	}
	message := protocol.LastCommit{Coordinator: query.Coordinator, Round: query.Round, Timestamp: lastCommit, Origin: query.Origin}
	message.Batching = query.GetRouting().Batching
	l.SendAfterReadIndex(from, &message)
}

// SendAfterReadIndex sends message once an entry that is proposed after this call has committed. It keeps message.
func (l *Leader) SendAfterReadIndex(to ident.NodeID, message protocol.Message) {
	l.requireEntry()
	l.answers.Push(lastCommitAnswer{batch: l.batcher.GetOpenBatch(), to: to, message: message})
}

func (l *Leader) sendConfirmedAnswers() {
	for l.answers.GetLength() > 0 && l.batcher.IsApplied(l.answers.Get(0).batch) {
		answer := l.answers.Get(0)
		l.env.Links.Send(answer.to, answer.message)
		l.answers.Pop()
	}
}
