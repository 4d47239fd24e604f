package coordinator

import (
	"bytes"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

func TestAbortedChildrenEvictCommits(t *testing.T) {
	const nonceCount = 1 << 16
	replica, node := newTestReplica(t, nil)
	replica.BecomeLeader(1)
	entries := make([]Entry, 2+maxRetainedNonceCount/nonceCount)
	for index := range entries {
		replica.leader.Begin(&entries[index], &testRoot{}, true)
		replica.leader.Commit(&entries[index], node.Clock.Tick(), nil, &Retained{AbortedNonces: make([]uint64, min(index, 1)*nonceCount)}, nil)
	}
	replica.leader.batcher.Flush()
	for _, entry := range node.Proposals {
		if err := replica.Apply(1, entry); err != nil {
			t.Fatal(err)
		}
	}
	checkpoint, _ := replica.BeginCheckpoint()
	restored, _ := newTestReplica(t, bytes.Join(checkpoint, nil))
	restored.BecomeLeader(2)
	for _, leader := range []*Leader{replica.leader, restored.leader} {
		for index := range entries {
			outcome, retained := leader.FindOutcome(entries[index].ID)
			if outcome != protocol.OutcomeCommitted || retained.HasDroppedNonces != (index == 1) || retained.IsAborted(0) != (index > 1) {
				t.Errorf("term %d: commit %d has the outcome %d, %d nonces and HasDroppedNonces=%t",
					leader.term, index, outcome, len(retained.AbortedNonces), retained.HasDroppedNonces)
			}
		}
	}
}
