package engine

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A removed node keeps a valid certificate. Its peers therefore expel it: they act on none of its frames, and only
// give it the topology and the descriptors, from which it learns of its removal and deletes its replicas.

// expulsionDelay lets a running node learn of its removal before its peers drop the requests that it forwards.
const expulsionDelay = time.Second

// scheduleExpulsions follows each change of the topology. A removed node that a group added concurrently stays
// trusted until that group has replaced it, because the group may need its vote or its report.
func (e *Engine) scheduleExpulsions(delay time.Duration) {
	isGroupMember := make([]bool, len(e.topology.Nodes)+1)
	for index := range e.topology.Groups {
		for _, id := range e.topology.Groups[index].Descriptor.ListMembers() {
			isGroupMember[id] = true
		}
	}
	for _, node := range e.topology.Nodes {
		_, isScheduled := e.expulsionTimes[node.ID]
		switch isDue := node.IsRemoved && !isGroupMember[node.ID] && node.ID != e.self; {
		case isDue && !isScheduled:
			e.expulsionTimes[node.ID] = e.clock.GetElapsed() + delay
		case !isDue && isScheduled:
			delete(e.expulsionTimes, node.ID)
			e.links.SetExpelled(node.ID, false)
		}
	}
	e.expelDueNodes()
}

func (e *Engine) expelDueNodes() {
	for id, dueAt := range e.expulsionTimes {
		e.links.SetExpelled(id, e.clock.GetElapsed() >= dueAt)
	}
}

func (e *Engine) isExpelled(node ident.NodeID) bool { return e.links.IsExpelled(node) }

// answerExpelledNode handles the requests for descriptors among the messages of body.
func (e *Engine) answerExpelledNode(from ident.NodeID, body []byte) {
	for r := (wire.Reader{Data: body}); r.HasMore(); {
		if _, kind, fields := link.GetMessage(&r); kind == protocol.MessageRaft {
			e.host.AnswerDirectoryPull(from, fields)
		}
	}
}
