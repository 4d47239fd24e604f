package coordinator

import (
	"reflect"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestReplacementsReachOnlyTheirShardInBoundedMessages(t *testing.T) {
	const commitCount, shard, otherShard = 10, 1, 3
	replica, node := newTestReplica(t, nil)
	replica.BecomeLeader(1)
	expected := &protocol.Replacement{Shard: shard, Key: protocol.Key{Name: "id"}, Value: make([]byte, protocol.MaxReplacementBytes)}
	for range commitCount {
		entry := &Entry{}
		replica.leader.Begin(entry, &testRoot{}, false)
		replica.leader.Commit(entry, node.Clock.Tick(), []ident.GroupID{shard, otherShard}, nil, expected)
	}
	replica.leader.batcher.Flush()
	if err := replica.Apply(1, node.Proposals[0]); err != nil {
		t.Fatal(err)
	}
	if commits := replica.buildOutcomes(otherShard, 0).Commits; len(commits) != commitCount || commits[0].Replacement != nil {
		t.Errorf("the other shard receives %d commits, expected %d without a replacement", len(commits), commitCount)
	}
	var counts []int
	for closed := clock.Timestamp(0); closed < replica.closed; {
		message := replica.buildOutcomes(shard, closed)
		counts, closed = append(counts, len(message.Commits)), message.Closed
		for _, commit := range message.Commits {
			if !reflect.DeepEqual(commit.Replacement, expected) {
				t.Fatalf("commit %d lacks its replacement", commit.Sequence)
			}
		}
	}
	if expectedCounts := []int{4, 4, 2}; !reflect.DeepEqual(counts, expectedCounts) {
		t.Errorf("the messages have %v commits, expected %v", counts, expectedCounts)
	}
}
