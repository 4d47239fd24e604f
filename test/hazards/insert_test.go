package hazards

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestUndoneInsertDropsAbsence(t *testing.T) {
	// The Insert of a child at Z is a call to X, which gets a slot.
	for name, test := range map[string]struct {
		shard       ident.GroupID
		hasFailover bool
	}{
		"table":                {shard: shardX},
		"slot":                 {shard: shardZ},
		"slot before failover": {shard: shardZ, hasFailover: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			root := s.beginRoot(nodeA)
			child, insert := root.callShard(test.shard), x.newPut(2)
			insert.Kind = protocol.OperationInsert
			first := s.waitForResult(child.startAccess(x, insert))
			s.requireSetup(first.err == nil, "the Insert failed: %v", first.err)
			if test.hasFailover {
				s.crashNode(nodeX)
				s.commitWriter(x2)
			}
			child.returnFromBody(errApplication)
			s.requireSetup(child.receiveReply() != nil, "the parent has not received the child's error")
			s.tryWriter(deadline, 1, x, y)
			s.requireConsistentView(first, root.readRecord(y))
		})
	}
}
