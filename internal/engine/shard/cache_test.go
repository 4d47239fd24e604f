package shard

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

func TestInsertionsDisplaceReusedRecordOnlyOnceItIsIdle(t *testing.T) {
	const capacity = 4 * recordsPerSlab
	r, reused, insertedCount := newTestReplica(t, nil), protocol.Key{Name: "v"}, 0
	r.store.checkpointed, r.node.Settings.CacheBytes = counterRecords{}, capacity*recordOverheadBytes
	r.BecomeLeader(1)
	isCachedAfterInsertions := func(count int) bool {
		for range count {
			insertedCount++
			key := protocol.Key{Name: fmt.Sprint("k/", insertedCount)}
			r.leader.loadRecord(key)
			r.leader.loadRecord(key).Value.Kind = protocol.ValueCounter
			r.leader.evictRecords()
		}
		return r.leader.FindCachedRecord(reused) != nil
	}
	for round := range 3 {
		for range 3 {
			r.leader.loadRecord(reused)
		}
		if !isCachedAfterInsertions(2 * capacity) {
			t.Fatalf("round %d: a record with 3 reads was evicted by %d insertions", round, 2*capacity)
		}
	}
	if isCachedAfterInsertions((maxHitCount + 2) * capacity) {
		t.Error("an idle record is never evicted")
	}
	if r.leader.cache.byteCount > r.node.Settings.CacheBytes {
		t.Errorf("the cache has %d bytes, above its limit %d", r.leader.cache.byteCount, r.node.Settings.CacheBytes)
	}
}

func (f *pinFixture) requireRecordsOfModel(round int) {
	for f.installedCount < len(f.writes) {
		f.installNextWrite()
	}
	f.commitProposals()
	expected := map[protocol.Key]protocol.Value{}
	for _, write := range f.writes {
		expected[write.operation.Key] = protocol.Value{}
	}
	for _, record := range f.getExpectedRecords("", clock.Never) {
		expected[record.Key] = record.Value
	}
	for key, value := range expected {
		if actual, err := f.GetCommitted(key); err != nil || !reflect.DeepEqual(actual, value) {
			f.test.Fatalf("round %d: record %q is %v with error %v, expected %v", round, key.Name, actual, err, value)
		}
	}
}

func TestRecordsMatchModelAcrossProbationsAndFlushedWriteSets(t *testing.T) {
	f, maxFlushedCount, hasEvicted := newPinFixture(t, 1), 0, false
	f.node.Settings.CacheBytes = 1 << 20
	for round := range 100 {
		cachedCount := f.leader.cache.index.GetCount()
		f.runRandomEvents(300, 50*time.Millisecond)
		f.requireRecordsOfModel(round)
		maxFlushedCount, hasEvicted = max(maxFlushedCount, len(f.store.flushed)), hasEvicted || f.leader.cache.index.GetCount() < cachedCount
	}
	if maxFlushedCount != maxFlushedSets || !hasEvicted {
		t.Errorf("the store kept at most %d write sets and hasEvicted=%t, expected %d and true", maxFlushedCount, hasEvicted, maxFlushedSets)
	}
	f.StepDown()
	if f.EndCheckpoint(); len(f.store.flushed) == 0 {
		t.Error("a follower keeps no write set for its takeover")
	}
	f.node.Settings.CacheBytes = f.store.flushedBytes
	if f.EndCheckpoint(); f.store.flushedBytes > f.node.Settings.CacheBytes/2 {
		t.Errorf("a follower keeps %d bytes, above half of CacheBytes %d", f.store.flushedBytes, f.node.Settings.CacheBytes)
	}
}

func TestStaleReferenceToEvictedRecordViolatesInvariant(t *testing.T) {
	r := newTestReplica(t, nil)
	r.node.Settings.CacheBytes = 0
	r.BecomeLeader(1)
	stale := r.leader.loadRecord(protocol.Key{Name: "x"})
	name := stale.Key.Name
	r.leader.evictRecords()
	if invariant.IsExhaustive && (r.leader.loadRecord(protocol.Key{Name: "x"}) == stale || name == "x") {
		t.Error("the slot was reused at once, or its name is intact")
	}
	defer func() {
		if _, isViolation := recover().(invariant.Violation); !isViolation {
			t.Error("the evicted record was read")
		}
	}()
	r.leader.versions.readVersion(stale, r.node.Clock.GetNow(), nil)
}
