package hazards

import (
	"fmt"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/knownbug"
)

// prepareUnreachableWriter returns a running transaction that has read x2 and prepared a write of x, long after X has lost its coordinator.
func prepareUnreachableWriter(t *testing.T) (*scenario, *actor) {
	s := newScenario(t, withLazyElimination, withFixedPlacement, withReplicas(shardX, nodeX, nodeY, nodeZ))
	writer := s.beginTimedRoot(nodeA, 10*deadline)
	writer.readRecord(x2)
	writer.writeRecords(1, x)
	s.partitionNode(nodeX, nodeA, nodeP, nodeQ)
	s.runFor(2 * deadline)
	return s, writer
}

func TestLazyWaitsForIntent(t *testing.T) {
	for expected, outcome := range []error{errApplication, nil} {
		t.Run(fmt.Sprint(expected), func(t *testing.T) {
			s, writer := prepareUnreachableWriter(t)
			writer.returnFromBody(outcome)
			read := s.beginRoot(nodeB).startAccess(x, x.newGet())
			s.runFor(deliveryDelay)
			if !strings.Contains(fmt.Sprint(read.err), "in-doubt intent") {
				t.Fatalf("the read has the result %v after %s, expected a conflict", read.err, deliveryDelay)
			}
			s.restoreLinks()
			s.requireCommittedValue(int64(expected), x)
		})
	}
}

// The coordinator has been silent for a third of the deadline, but the lock's release time has not passed.
func TestRequestWaitsForUnreachablePreparedWriter(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	s.beginRoot(nodeA).writeRecords(1, x)
	s.partitionNode(nodeX, nodeA)
	s.runFor(deadline / 3)
	read := s.beginRoot(nodeB).startAccess(x, x.newGet())
	var violation error
	if !s.runUntil(cohortPeriod, read.isDone) {
		violation = fmt.Errorf("the read has no result after %s, expected a conflict", cohortPeriod)
	}
	s.requireSetup(s.waitForResult(read).err != nil, "the read passed a prepared write")
	knownbug.ExpectFailure(t, "wait-before-intent", violation)
}

func TestLazyIntentDropsReadLock(t *testing.T) {
	s, _ := prepareUnreachableWriter(t)
	if s.tryWriter(0, 1, x2).Err == nil {
		t.Fatal("a writer of x2 committed while a running transaction had read it")
	}
}

func TestCallTimeoutOmitsRecord(t *testing.T) {
	s := newScenario(t)
	s.beginRoot(nodeA).writeRecords(1, x)
	callee := s.beginRoot(nodeB).callWithTimeout(shardX, 10*deliveryDelay)
	operation := x.newPut(2)
	write := callee.startAccess(x, operation)
	s.requireSetup(!s.runUntil(deliveryDelay, write.isDone), "the write did not wait")
	callee.returnFromBody(s.waitForResult(write).err)
	err := callee.receiveReply()
	s.requireSetup(err != nil, "the call succeeded")
	if name := fmt.Sprintf("%q", operation.Key.Name); !strings.Contains(err.Error(), name) {
		t.Fatalf("the error does not name record %s: %v", name, err)
	}
}

func TestCallTimeoutOmitsRecordOfNestedCall(t *testing.T) {
	s := newScenario(t)
	s.beginRoot(nodeA).writeRecords(1, x)
	outer := s.beginRoot(nodeB).callWithTimeout(shardY, 10*deliveryDelay)
	outer.callShard(shardX).startAccess(x, x.newPut(2))
	if err := outer.receiveReply(); !strings.Contains(fmt.Sprint(err), `record "x"`) {
		t.Fatalf("the error does not name record x: %v", err)
	}
}
