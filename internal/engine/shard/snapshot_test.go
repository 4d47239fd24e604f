package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// startReads starts count snapshot reads that wait for the write of prepareWrite.
func (r *testReplica) startReads(count int, onFinish func(index int)) (*ActivityRegistration, []Wait) {
	r.BecomeLeader(1)
	r.prepareWrite()
	reader, waits := &ActivityRegistration{leader: r.leader}, make([]Wait, count)
	for index := range waits {
		wait, timestamp := &waits[index], r.node.Clock.Tick()
		wait.Operation, wait.OnFinish = protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: "x"}}, func() { onFinish(index) }
		if reader.Try(&wait.Access, timestamp) {
			r.test.Fatal("the read did not wait for the prepared writer")
		}
		reader.Wait(wait, timestamp)
	}
	return reader, waits
}

func TestReleaseContinuesUncancelledReadsWithoutClosedTimestamp(t *testing.T) {
	r := newTestReplica(t, nil)
	var finished []int
	var cancelRead func(index int)
	reader, waits := r.startReads(5, func(index int) {
		if finished = append(finished, index); index == 1 {
			cancelRead(3)
		}
	})
	cancelRead = func(index int) {
		if !reader.Cancel(&waits[index]) {
			t.Errorf("read %d has a result before its cancellation", index)
		}
	}
	cancelRead(2)
	cancelRead(0)
	r.leader.HandleOutcomes(r.node.Self, &protocol.Outcomes{Pair: protocol.Pair{Coordinator: testID.Coordinator}, Term: testID.Term, Releases: []uint64{testID.Sequence}})
	if !slices.Equal(finished, []int{1, 4}) || reader.Cancel(&waits[4]) {
		t.Errorf("the reads %v finished, expected 1 and 4, which cannot be cancelled afterwards", finished)
	}
}

func TestWriterInDoubtFailsWaitingRead(t *testing.T) {
	r := newTestReplica(t, nil)
	_, waits := r.startReads(1, func(int) {})
	r.node.AdvanceClock(5 * time.Second)
	if r.node.Timers.Advance(r.node.Clock.GetNow(), 1); waits[0].Err == nil || waits[0].Err.Code != txerror.Conflict {
		t.Errorf("the read has error %v, expected a conflict", waits[0].Err)
	}
}

func TestWaitingReadReloadsEvictedRecord(t *testing.T) {
	r, isFinished := newTestReplica(t, nil), false
	_, waits := r.startReads(1, func(int) { isFinished = true })
	l := r.leader
	l.endTransaction(l.transactions.Get(testID), txerror.Aborted)
	r.node.Settings.CacheBytes = 0
	l.evictRecords()
	l.evictRecords()
	for l.cache.quarantined.GetLength() > 0 {
		l.cache.free = append(l.cache.free, l.cache.quarantined.Pop())
	}
	other := l.loadRecord(protocol.Key{Name: "y"})
	if other.Value.Kind = protocol.ValueCounter; other != waits[0].Record {
		t.Fatal("the record's slot was not reused")
	}
	if r.deliverCommit(); !isFinished || waits[0].Value.Kind != protocol.ValueAbsent {
		t.Errorf("the read has isFinished=%t and value %+v, expected an absent record", isFinished, waits[0].Value)
	}
}
