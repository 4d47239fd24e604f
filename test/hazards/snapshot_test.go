package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

func TestSnapshotWithoutClockMerge(t *testing.T) {
	s := newScenario(t)
	s.setClockRate(nodeZ, 1.5)
	s.runFor(600 * time.Millisecond)
	snapshot := s.beginSnapshot(nodeZ)
	first := snapshot.readRecord(y)
	s.commitWriter(x, y)
	s.requireConsistentView(first, snapshot.readRecord(x))
}

func TestSnapshotSkipsPrepared(t *testing.T) {
	s := newScenario(t)
	writer := s.beginRoot(nodeB)
	writer.writeRecords(1, x, y)
	s.cutLink(nodeB, nodeY)
	writer.commitTransaction()
	snapshot := s.beginSnapshot(nodeA)
	s.requireConsistentView(snapshot.readRecord(x), snapshot.readRecord(y))
}

func TestSnapshotMixedWithLocks(t *testing.T) {
	s := newScenario(t)
	snapshot := s.beginSnapshot(nodeA)
	first := snapshot.readRecord(x)
	s.commitWriter(x, y)
	s.requireConsistentView(first, s.waitForResult(snapshot.startAccess(y, y.newOperation(protocol.OperationGetForUpdate))))
	s.requireConsistentView(first, snapshot.callShard(shardZ).readRecord(y))
}

// A new leader has no old versions, so a failover puts the timestamp below X's range.
func TestSnapshotOutOfRange(t *testing.T) {
	s := newScenario(t)
	snapshot := s.beginSnapshot(nodeA)
	first := snapshot.readRecord(y)
	s.commitWriter(x, y)
	s.runFor(deliveryDelay)
	s.crashNode(nodeX)
	s.requireCommittedValue(1, x)
	s.requireConsistentView(first, snapshot.tryRead(x))
}

func TestSuccessorRefusesSnapshotFromElection(t *testing.T) {
	s := newScenario(t)
	writer := s.beginRoot(nodeB)
	writer.writeRecords(1, x, y)
	s.cutLink(nodeB, nodeX)
	writer.commitTransaction()
	s.crashNode(nodeX)
	snapshot := s.beginSnapshot(nodeA)
	s.requireCommittedValue(0, x2)
	// The successor has found the write of x only as a prepared lock.
	if read := snapshot.tryRead(x); read.err != nil || read.value != 1 {
		t.Fatalf("a snapshot that began during the election read x=%d with error %v, expected 1", read.value, read.err)
	}
}

func TestSuccessorServesSnapshotBelowLastEntry(t *testing.T) {
	s := newScenario(t)
	snapshot := s.beginSnapshot(nodeA)
	first := snapshot.readRecord(y)
	s.commitWriter(x, y)
	// The lock of this read takes the commit into the log.
	s.requireCommittedValue(1, x)
	s.crashNode(nodeX)
	s.requireCommittedValue(1, x)
	s.requireConsistentView(first, snapshot.tryRead(x))
}
