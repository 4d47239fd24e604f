package coordinator

import (
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// newRelayedReplica returns a leader whose node counts as relayed, and also leads shardCount shards.
func newRelayedReplica(t *testing.T, shardCount int) (replica *Replica, node *environmenttest.Node, shards []ident.GroupID) {
	layout, err := topology.Build([]topology.SiteSpec{{Name: "a", Nodes: []string{"a1"}, ShardCount: shardCount},
		{Name: "b", Nodes: []string{"b1"}}, {Name: "c", Nodes: []string{"c1"}}}, func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	node = environmenttest.NewClusterNode(layout, 1, 1)
	node.Links.SetPeerState(node.Self, link.PeerState{Incarnation: 1, IsRelayed: true})
	replica = NewReplica(&node.Environment, layout.Sites[0].Coordinators[0])
	if err := replica.Restore(nil, nil); err != nil {
		t.Fatal(err)
	}
	replica.BecomeLeader(1)
	return replica, node, layout.Sites[0].Shards
}

func takeOutcomes(node *environmenttest.Node) (messages []protocol.Outcomes) {
	for r := (wire.Reader{Data: node.TakeLoopback()}); r.HasMore(); {
		var message protocol.Outcomes
		_, _, fields := link.GetMessage(&r)
		message.Decode(&wire.Reader{Data: fields})
		messages = append(messages, message)
	}
	return messages
}

func TestMulticastPassesNoCommit(t *testing.T) {
	replica, node, shards := newRelayedReplica(t, protocol.MaxMaskedShardCount+6)
	random, leader, highestShardCount := rand.New(rand.NewPCG(1, 2)), replica.leader, 0
	lastCommits, closed := map[ident.GroupID]clock.Timestamp{}, map[ident.GroupID]clock.Timestamp{}
	for step := range 2000 {
		node.AdvanceClock(20 * time.Millisecond)
		entry, timestamp, written := &Entry{}, node.Clock.Tick(), shards[random.IntN(len(shards))]
		leader.Begin(entry, &testRoot{}, false)
		leader.Commit(entry, timestamp, []ident.GroupID{written}, nil, nil)
		lastCommits[written] = timestamp
		other := shards[random.IntN(len(shards))]
		leader.HandleAck(&protocol.OutcomeAck{Pair: protocol.Pair{Shard: other}, Closed: closed[other]})
		// Overloaded relays make a stream omit closed timestamps.
		leader.getStream(other).closedAt += 100 * time.Millisecond
		leader.batcher.Flush()
		if err := replica.Apply(1, node.Proposals[step]); err != nil {
			t.Fatal(err)
		}
		leader.FlushOutcomes()
		for _, message := range takeOutcomes(node) {
			highestShardCount = max(highestShardCount, bits.OnesCount64(message.ShardMask))
			for _, shard := range shards {
				switch isMasked := message.HasMaskedShard(shard); {
				case !isMasked && (message.ShardMask != 0 || shard != message.Shard):
				case isMasked && message.From < lastCommits[shard]:
					t.Fatalf("step %d: From is %d, below the commit %d at shard %d", step, message.From, lastCommits[shard], shard)
				case message.From > closed[shard]:
					t.Fatalf("step %d: From is %d, above the closed timestamp %d of shard %d", step, message.From, closed[shard], shard)
				default:
					closed[shard] = message.Closed
				}
			}
		}
	}
	if highestShardCount < 10 {
		t.Errorf("a message has at most %d shards, expected at least 10", highestShardCount)
	}
}
