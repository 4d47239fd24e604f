package coordinator

import (
	"bytes"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

const promiseLead = 10 * time.Millisecond

type deferredRoot struct {
	testRoot
	isResumed bool
}

func (r *deferredRoot) HandleDecisionTime() { r.isResumed = true }

// applyPromise returns a leader that has applied a promise of promiseLead above its clock.
func applyPromise(t *testing.T) (replica *Replica, node *environmenttest.Node, promised clock.Timestamp) {
	replica, node = newTestReplica(t, nil)
	node.AdvanceClock(time.Second)
	replica.BecomeLeader(1)
	replica.leader.batcher.Flush()
	proposeCommit(replica.leader, 0, false)
	promised = node.Clock.GetNow().Add(promiseLead)
	replica.leader.CloseAhead(promised)
	replica.leader.batcher.Flush()
	for _, entry := range node.Proposals {
		if err := replica.Apply(1, entry); err != nil {
			t.Fatal(err)
		}
	}
	return replica, node, promised
}

func TestDecisionPrecedesPromise(t *testing.T) {
	replica, node, _ := applyPromise(t)
	leader, entry, root := replica.leader, &Entry{}, &deferredRoot{}
	leader.Begin(entry, root, false)
	if !leader.DeferDecision(entry) {
		t.Fatal("a root may take a timestamp below the promise")
	}
	for _, expected := range []bool{false, true} {
		node.AdvanceClock(promiseLead / 2)
		leader.ResumeDecisions()
		if root.isResumed != expected {
			t.Fatalf("isResumed is %t at clock reading %d, expected %t", root.isResumed, node.Clock.GetNow(), expected)
		}
	}
}

func TestStreamClosesAboveClock(t *testing.T) {
	replica, node, promised := applyPromise(t)
	for range 4 {
		closed, expected := replica.buildOutcomes(environmenttest.Shard, 0).Closed, min(node.Clock.GetNow(), promised)
		if closed != expected {
			t.Errorf("the stream closes at %d, expected %d", closed, expected)
		}
		node.AdvanceClock(promiseLead / 2)
	}
}

func TestSuccessorIgnoresPromise(t *testing.T) {
	replica, _, promised := applyPromise(t)
	state, _ := replica.BeginCheckpoint()
	successor, node := newTestReplica(t, bytes.Join(state, nil))
	successor.BecomeLeader(2)
	if timestamp := node.Clock.Tick(); timestamp <= promised {
		t.Errorf("the next leader's first timestamp is %d, expected one above %d", timestamp, promised)
	}
}
