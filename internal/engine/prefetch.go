package engine

import (
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxRunLength bounds the calls, and the replies, of a messageRun. A processor overlaps about this many cache misses.
const maxRunLength = 16

// messageRun has consecutive calls and replies of a frame that are decoded and not yet handled. Their state is
// prefetched together.
type messageRun struct {
	calls                 [maxRunLength]protocol.Call
	replies               [maxRunLength]protocol.Reply
	callCount, replyCount int
	// messages has the valid ones, in the order of the frame. One of another kind may follow them.
	messages []protocol.Message
	hints    []shard.CallHint
}

// reserveMessage returns the value into which to decode the next message, or nil if a run has none of kind.
func (r *messageRun) reserveMessage(kind protocol.MessageKind) protocol.Message {
	switch kind {
	case protocol.MessageCall:
		r.callCount++
		return &r.calls[r.callCount-1]
	case protocol.MessageReply:
		r.replyCount++
		return &r.replies[r.replyCount-1]
	default:
		return nil
	}
}

func (r *messageRun) isFull() bool { return max(r.callCount, r.replyCount) == maxRunLength }

// handleRun handles the messages of e.run and empties it.
func (e *Executor) handleRun(from ident.NodeID) {
	run := &e.run
	if len(run.messages) > 1 {
		e.prefetchCalls(run.calls[:run.callCount])
		e.runtime.PrefetchReplies(run.replies[:run.replyCount])
	}
	for _, message := range run.messages {
		e.handleMessage(from, message)
		e.runtime.FinishStep()
	}
	run.callCount, run.replyCount, run.messages = 0, 0, run.messages[:0]
}

func (e *Executor) prefetchCalls(calls []protocol.Call) {
	for _, replica := range e.shards {
		leader := replica.GetLeader()
		if leader == nil || len(calls) == 0 {
			continue
		}
		e.run.hints = e.run.hints[:0]
		for index := range calls {
			if call := &calls[index]; call.Shard == leader.GetShard() {
				e.run.hints = append(e.run.hints, shard.CallHint{Transaction: call.Activity.Transaction, Key: call.GetKeyHint(),
					IsFresh: call.Flags&protocol.CallFresh != 0})
			}
		}
		leader.PrefetchCalls(e.run.hints)
	}
}
