package hazards

import (
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Rule F6: revocations.

// stallAbort lets root read x and abort while its call to Y is delayed and Y is unreachable. A writer
// that waits for x then causes a revocation. The result delivers the call and checks its view.
func (s *scenario) stallAbort(root *actor) (requireCallFenced func()) {
	s.t.Helper()
	first := root.readRecord(x)
	reader, deliverCall := s.interceptCall(root)
	s.partitionNode(nodeA, nodeY)
	root.abortTransaction()
	return func() {
		s.t.Helper()
		deliverCall()
		s.requireConsistentView(first, reader.tryRead(y))
	}
}

func TestRevocationNotCarried(t *testing.T) {
	s := newScenario(t)
	requireCallFenced := s.stallAbort(s.beginRoot(nodeA))
	s.commitWaitingWriter(x, y)
	requireCallFenced()
}

func TestRevocationDeltaLost(t *testing.T) {
	s := newScenario(t)
	requireCallFenced := s.stallAbort(s.beginRoot(nodeA))
	// X and Z send Y their progress, and would deliver the revocation with it.
	s.partitionNode(nodeY, nodeX, nodeZ)
	for _, sender := range []ident.NodeID{nodeB, nodeP, nodeQ} {
		s.cutLink(sender, nodeY)
	}
	// Each node that will take part in the writer's commit at Y sends Y the revocation in vain.
	attempt := s.beginRoot(nodeB)
	attempt.writeRecords(1, x)
	attempt.startAccess(y, y.newPut(1))
	s.runFor(2 * deliveryDelay)
	s.restoreLinks()
	s.partitionNode(nodeY, nodeA, nodeX, nodeZ)
	s.cluster.GetLink(nodeB, nodeY).Reset()
	attempt.abortTransaction()
	s.commitWriter(x, y)
	requireCallFenced()
}

func TestRevocationEvictedAtCap(t *testing.T) {
	const revocationCap, stalledCount = 4096, 4200
	s := newScenario(t, withFixedPlacement)
	root, isAborting := s.beginRoot(nodeA), false
	// The calls to Y start before the partition, because a silent node grants no credit.
	longCall := activity.Call{Shard: shardY, Procedure: scriptProcedure, Arguments: s.registerBody(func(*activity.Activity) error {
		s.cluster.Sleep(deadline)
		return nil
	})}
	var records []record
	for index := range stalledCount {
		r := record{shardZ, strconv.Itoa(index)}
		records = append(records, r)
		s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
			if err := putRecords(a, true, 1, []record{r}); err != nil {
				return err
			}
			a.StartCall(longCall)
			for !isAborting && a.GetContext().Err() == nil {
				s.cluster.Sleep(deliveryDelay)
			}
			return errApplication
		})
	}
	s.runFor(4 * deliveryDelay)
	requireCallFenced := s.stallAbort(root)
	s.commitWaitingWriter(x, y)

	waiter := s.beginRoot(nodeB)
	isAborting = true
	s.runFor(4 * deliveryDelay)
	for _, r := range records {
		waiter.startAccess(r, r.newGet())
	}
	isFull := s.runUntil(time.Second, func() bool { return s.getStatus(nodeY).Revocations >= revocationCap })
	s.requireSetup(isFull, "node Y has %d revocations, expected %d", s.getStatus(nodeY).Revocations, revocationCap)
	s.runFor(2 * deliveryDelay)
	requireCallFenced()
	// The bodies of longCall must return before the cluster closes.
	s.runFor(deadline)
}

func TestRevocationExpiresAtOldQuiesce(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	// The call leaves after the first extension, and arrives after the first quiesce time.
	const margin = 500 * time.Millisecond
	s.runFor(deadline - margin)
	requireCallFenced := s.stallAbort(root)
	s.commitWaitingWriter(x, y)
	s.runFor(margin)
	requireCallFenced()
}

func TestRevocationBeforeTermEntry(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x, y)
	// Both followers log the decision, and neither learns that it is committed.
	s.holdLinks(nodeA, nodeP, nodeQ)
	root.returnFromBody(nil)
	s.crashNode(nodeA)
	s.runFor(time.Second)
	s.requireCommittedValue(1, x, y)
}

func TestRevocationOvertakesCommitList(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, nodeX, nodeY, nodeZ))
	root := s.beginRoot(nodeA)
	root.writeRecords(1, x, y)
	// X hears no replica of the coordinator, so only its own followers relay the revocation.
	s.partitionNode(nodeX, nodeA, nodeP, nodeQ)
	root.commitTransaction()
	s.crashNode(nodeA)
	s.runFor(time.Second)
	s.restoreLinks()
	s.requireCommittedValue(1, x, y)
}
