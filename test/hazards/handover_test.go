package hazards

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Rule N7: shard handover.

func (s *scenario) yieldShardX() { s.cluster.GetNode(nodeX).GetEngine().YieldLeadership(shardX) }

func (s *scenario) handOverShardX() {
	s.t.Helper()
	s.runFor(2 * deliveryDelay)
	s.yieldShardX()
	s.runFor(deliveryDelay)
	isLed := func(group consensus.GroupStatus) bool {
		return group.Group == shardX && group.Role == consensus.RoleLeader
	}
	s.requireSetup(slices.ContainsFunc(s.getStatus(nodeP).Groups, isLed), "P does not lead X after %s", deliveryDelay)
}

func TestHandoverAbortsCaller(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	callee := root.callShard(shardX)
	callee.writeRecords(1, x)
	undone := callee.callShard(0)
	undone.writeRecords(2, x)
	s.handOverShardX()
	s.runFor(1500 * time.Millisecond)
	undone.returnFromBody(errApplication)
	s.requireSetup(undone.receiveReply() != nil, "the local child succeeded")
	if read := callee.tryRead(x); read.err != nil || read.value != 1 {
		t.Fatalf("the callee reads %d with the error %v, expected its own write 1", read.value, read.err)
	}
	callee.writeRecords(1, x2, y)
	callee.returnFromBody(nil)
	if err := root.tryCommit().Err; err != nil {
		t.Fatalf("the commit failed: %v", err)
	}
	s.requireCommittedValue(1, x, x2, y)
}

func TestSuccessorWaitsAfterHandover(t *testing.T) {
	s := newScenario(t, withLease(1500*time.Millisecond))
	s.handOverShardX()
	s.requireReleasedWithin(deliveryDelay, x)
}

func TestHandoverOmitsVote(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeB)
	root.writeRecords(1, y)
	callee := root.callShard(shardX)
	callee.writeRecords(1, x)
	s.handOverShardX()
	callee.returnFromBody(nil)
	s.cutLink(nodeB, nodeP)
	root.commitTransaction()
	snapshot := s.beginSnapshot(nodeA)
	s.requireConsistentView(snapshot.readRecord(y), snapshot.tryRead(x))
}

func TestHandoverOmitsLocks(t *testing.T) {
	s := newScenario(t)
	reader := s.beginRoot(nodeA).callShard(shardX)
	first := reader.readRecord(x)
	s.handOverShardX()
	s.tryWriter(deliveryDelay, 1, x, y)
	s.requireConsistentView(first, reader.tryRead(y))
}

// X is cut off before the entry of its handover commits.
func TestRemoteActivityOutlivesLease(t *testing.T) {
	s := newScenario(t)
	reader := s.beginRoot(nodeA).callShard(shardX)
	child := reader.callShard(shardY)
	s.runFor(2 * deliveryDelay)
	first := reader.readRecord(x)
	s.yieldShardX()
	s.deposeShardX()
	second := child.readRecord(y)
	child.returnFromBody(nil)
	second.err = child.receiveReply()
	s.requireConsistentView(first, second)
}

// An operation, a sequence after its first step and a procedure wait for x. Each adds 1 to it.
func TestRefusedCallHasEffect(t *testing.T) {
	s := newScenario(t)
	s.tryWriter(stepTimeout, 2, x, x2)
	holder := s.beginRoot(nodeB)
	holder.writeRecords(1, x)
	roots := []*actor{s.beginRoot(nodeA), s.beginRoot(nodeA), s.beginRoot(nodeA)}
	var steps wire.Writer
	for _, r := range []record{x2, x, x2} {
		protocol.PutOperation(&steps, new(r.newIncrement()))
	}
	sequence, callee := roots[1].activity.StartCall(activity.Call{Shard: shardX, IsSequence: true, Arguments: steps.Data}), roots[2].callShard(shardX)
	results := []*result{roots[0].startAccess(x, x.newIncrement()), callee.startAccess(x, x.newIncrement()),
		s.startTask(x, func() (protocol.Value, error) {
			_, err := sequence.Wait(context.Background())
			return protocol.Value{}, err
		})}
	s.runFor(deliveryDelay)
	// This logs the first step too.
	roots[1].writeRecords(1, record{shardX, "x3"})
	s.handOverShardX()
	s.requireSetup(!slices.ContainsFunc(results, (*result).isDone), "an operation ended before the holder of its record")
	holder.commitTransaction()
	for _, pending := range results {
		if err := s.waitForResult(pending).err; err != nil {
			t.Fatalf("an operation that waited during the handover failed: %v", err)
		}
	}
	callee.returnFromBody(nil)
	for _, root := range roots {
		root.commitTransaction()
	}
	s.requireCommittedValue(4, x, x2)
}

func TestHandoverOmitsVersions(t *testing.T) {
	s := newScenario(t)
	snapshot := s.beginSnapshot(nodeA)
	first := snapshot.readRecord(y)
	s.commitWriter(x, y)
	s.handOverShardX()
	s.requireConsistentView(first, snapshot.readRecord(x))
}

func TestHandoverCopiesVersionsOfRestore(t *testing.T) {
	s := newScenario(t)
	s.readAcrossRestoreEnd(s.handOverShardX)
}
