package shard

import (
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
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
