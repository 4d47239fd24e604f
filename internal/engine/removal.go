package engine

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A removed node keeps a valid certificate. Its peers therefore denylist it: they act on none of its frames, and only
// give it the topology, the descriptors and answers to its evidence, from which it learns of its removal and deletes its replicas.

// denylistDelay lets a running node learn of its removal before its peers drop the requests that it forwards.
const denylistDelay = time.Second

// scheduleDenylisting follows each change of the topology. A removed node that a group added concurrently stays
// trusted until that group has replaced it, because the group may need its vote or its report.
func (e *Engine) scheduleDenylisting(delay time.Duration) {
	isGroupMember := make([]bool, len(e.topology.Nodes)+1)
	for index := range e.topology.Groups {
		for _, id := range e.topology.Groups[index].Descriptor.ListMembers() {
			isGroupMember[id] = true
		}
	}
	for _, node := range e.topology.Nodes {
		_, isScheduled := e.denylistTimes[node.ID]
		switch isDue := node.IsRemoved && !isGroupMember[node.ID] && node.ID != e.self; {
		case isDue && !isScheduled:
			e.denylistTimes[node.ID] = e.clock.GetElapsed() + delay
		case !isDue && isScheduled:
			delete(e.denylistTimes, node.ID)
			e.links.SetDenylisted(node.ID, false)
		}
	}
	e.denylistDueNodes()
}

func (e *Engine) denylistDueNodes() {
	for id, dueAt := range e.denylistTimes {
		e.links.SetDenylisted(id, e.clock.GetElapsed() >= dueAt)
	}
}

func (e *Engine) isDenylisted(node ident.NodeID) bool { return e.links.IsDenylisted(node) }

// answerDenylistedNode handles the requests for descriptors among the messages of body.
func (e *Engine) answerDenylistedNode(from ident.NodeID, body []byte) {
	for r := (wire.Reader{Data: body}); r.HasMore(); {
		if _, kind, fields := link.GetMessage(&r); kind == protocol.MessageRaft {
			e.host.AnswerDirectoryPull(from, fields)
		}
	}
}
