package coordinator

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// testRoot is a root with the given failures.
type testRoot struct {
	Root
	failures []nesting.Fact
}

func (r *testRoot) GetFailures() []nesting.Fact { return r.failures }
func (r *testRoot) GetEvents() []byte           { return nil }

func (*testRoot) HandleCommit() {}

func newTestReplica(t testing.TB, checkpoint []byte) (*Replica, *environmenttest.Node) {
	node := environmenttest.NewNode(t, 1, 1)
	replica := NewReplica(&node.Environment, environmenttest.Coordinator)
	if err := replica.Restore(checkpoint, nil); err != nil {
		t.Fatal(err)
	}
	return replica, node
}

func proposeCommit(leader *Leader, failureCount int, isInteractive bool) {
	entry := &Entry{}
	leader.Begin(entry, &testRoot{failures: make([]nesting.Fact, failureCount)}, isInteractive)
	leader.Commit(entry, leader.env.Clock.Tick(), []ident.GroupID{environmenttest.Shard}, &Retained{Secret: 7}, nil)
}

func TestStreamHasEveryCommitWhenBatchSpansEntries(t *testing.T) {
	const commitCount = 200
	replica, node := newTestReplica(t, nil)
	replica.BecomeLeader(1)
	for range commitCount {
		proposeCommit(replica.leader, protocol.MaxFailedChildren, false)
	}
	replica.leader.batcher.Flush()
	deliveredCount := 0
	for _, entry := range node.Proposals {
		if err := replica.Apply(1, entry); err != nil {
			t.Fatal(err)
		}
		for replica.leader.dirty.GetLength() > 0 {
			replica.leader.Advance()
			var outcomes protocol.Outcomes
			_, _, fields := link.GetMessage(&wire.Reader{Data: node.TakeLoopback()})
			outcomes.Decode(&wire.Reader{Data: fields})
			deliveredCount += len(outcomes.Commits)
			if len(fields) > 2*maxMessageBytes {
				t.Errorf("a message has %d bytes, expected at most %d", len(fields), 2*maxMessageBytes)
			}
		}
	}
	if len(node.Proposals) < 2 || deliveredCount != commitCount {
		t.Errorf("%d entries delivered %d commits, expected several entries and %d", len(node.Proposals), deliveredCount, commitCount)
	}
}

func TestFollowerKeepsSameCommitsAsLeader(t *testing.T) {
	replica, node := newTestReplica(t, nil)
	follower, _ := newTestReplica(t, nil)
	replica.BecomeLeader(1)
	random, shards := rand.New(rand.NewPCG(1, 2)), []ident.GroupID{1, 3, 5}
	for step := range 5000 {
		node.AdvanceClock(10 * time.Millisecond)
		entry, lag := &Entry{}, time.Duration(random.Int64N(int64(4*replication.DeferralPeriod)))
		replica.leader.Begin(entry, &testRoot{}, false)
		replica.leader.Commit(entry, node.Clock.Tick(), shards[random.IntN(3):], nil, nil)
		replica.leader.HandleAck(&protocol.OutcomeAck{Pair: protocol.Pair{Shard: shards[random.IntN(3)]}, Closed: replica.closed.Add(-lag)})
		replica.leader.batcher.Flush()
		if err := errors.Join(replica.Apply(1, node.Proposals[step]), follower.Apply(1, node.Proposals[step])); err != nil {
			t.Fatal(err)
		}
		if random.IntN(100) > 0 {
			continue
		}
		for _, shard := range shards {
			actual, expected := follower.buildOutcomes(shard, 0).Commits, replica.buildOutcomes(shard, 0).Commits
			if !slices.EqualFunc(actual, expected, func(left, right protocol.Commit) bool { return reflect.DeepEqual(left, right) }) {
				t.Fatalf("step %d: the follower has the commits %v for shard %d, expected %v", step, actual, shard, expected)
			}
		}
	}
}

func TestRestoredFollowerDropsAcknowledgedCommit(t *testing.T) {
	replica, node := newTestReplica(t, nil)
	replica.BecomeLeader(1)
	// A checkpoint is in the order of shards, which here reverses that of timestamps.
	for _, shard := range []ident.GroupID{3, 1} {
		entry := &Entry{}
		replica.leader.Begin(entry, &testRoot{}, false)
		replica.leader.Commit(entry, node.Clock.Tick(), []ident.GroupID{shard}, nil, nil)
	}
	replica.leader.batcher.Flush()
	if err := replica.Apply(1, node.Proposals[0]); err != nil {
		t.Fatal(err)
	}
	checkpoint := joinState(replica.BeginCheckpoint())
	follower, _ := newTestReplica(t, checkpoint)
	replica.leader.HandleAck(&protocol.OutcomeAck{Pair: protocol.Pair{Shard: 1}, Closed: replica.closed})
	replica.leader.batcher.Flush()
	if err := errors.Join(replica.Apply(1, node.Proposals[1]), follower.Apply(1, node.Proposals[1])); err != nil {
		t.Fatal(err)
	}
	if leaderCount, followerCount := replica.GetUndeliveredCount(), follower.GetUndeliveredCount(); leaderCount != 1 || followerCount != 1 {
		t.Errorf("the leader has %d undelivered commits and the follower %d, expected 1", leaderCount, followerCount)
	}
}

// FuzzApply requires an error or a state that survives a checkpoint and an election.
func FuzzApply(f *testing.F) {
	seed, node := newTestReplica(f, nil)
	seed.BecomeLeader(1)
	seed.leader.HandleAck(&protocol.OutcomeAck{Pair: protocol.Pair{Shard: environmenttest.Shard}, Closed: 1})
	proposeCommit(seed.leader, 2, true)
	seed.leader.batcher.Flush()
	checkpoint := joinState(seed.BeginCheckpoint())
	f.Add(node.Proposals[0])
	f.Add(checkpoint)
	f.Fuzz(func(t *testing.T, entry []byte) {
		replica, _ := newTestReplica(t, nil)
		if replica.Apply(1, entry) != nil {
			return
		}
		expected := joinState(replica.BeginCheckpoint())
		restored, _ := newTestReplica(t, expected)
		if actual := joinState(restored.BeginCheckpoint()); !bytes.Equal(actual, expected) {
			t.Errorf("the checkpoint %x is %x after a restore", expected, actual)
		}
		restored.BecomeLeader(2)
		restored.leader.Advance()
		restored.StepDown()
	})
}

func joinState(state [][]byte, _ any) []byte { return bytes.Join(state, nil) }
