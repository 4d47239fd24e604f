package coordinator

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"

	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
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

func TestRetainedCommitsMatchModelWhileTheirNumbersWrap(t *testing.T) {
	const commitCount = 3000
	for _, firstNumber := range []uint32{0, numberMask - 500, math.MaxUint32 - 500} {
		commits, random := retainedCommits{firstNumber: firstNumber}, rand.New(rand.NewPCG(1, 1))
		var added []Retained
		cutoff := 0
		for number := range commitCount {
			retained := Retained{ID: ident.TransactionID{Coordinator: 1, Term: uint32(1 + number/1000), Sequence: uint64(1 + number%1000)},
				Timestamp: clock.Timestamp(number), Secret: random.Uint64(), HasDroppedNonces: number%7 == 0}
			if number%7 == 1 {
				retained.AbortedNonces = []uint64{random.Uint64()}
			}
			added = append(added, retained)
			if commits.addCommit(retained); random.IntN(200) > 0 {
				continue
			}
			cutoff += random.IntN(number + 2 - cutoff)
			commits.trimCommits(clock.Timestamp(cutoff))
			for index, expected := range added {
				if actual, exists := commits.findCommit(expected.ID); exists != (index >= cutoff) || exists && !reflect.DeepEqual(actual, expected) {
					t.Fatalf("with the cutoff %d, commit %d is %+v and exists=%t, expected %+v", cutoff, index, actual, exists, expected)
				}
			}
		}
		if commits.trimCommits(commitCount); commits.nonceCount+len(commits.nonces)+commits.index.GetCount() > 0 || commits.forgotten != added[commitCount-1].ID {
			t.Errorf("after the last cutoff, %d nonces and %d references remain, and forgotten is %s", commits.nonceCount, commits.index.GetCount(), commits.forgotten)
		}
	}
}

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// No memory pressure frees the retained commits, and a node refuses holds from 55% of its limit.
func TestRetainedCommitsFitSmallNode(t *testing.T) {
	const availableBytes = 128 << 20 * 55 / 100
	var commits retainedCommits
	startBytes := measureLiveBytes()
	for sequence := range uint64(maxRetainedCount) {
		commits.addCommit(Retained{ID: ident.TransactionID{Coordinator: 1, Term: 1, Sequence: sequence + 1}})
	}
	replicaBytes := measureLiveBytes() - startBytes
	runtime.KeepAlive(&commits)
	checkReplicas := func(replicaCount int64) error {
		if replicaCount*replicaBytes > availableBytes {
			return fmt.Errorf("%d coordinator replicas take %d bytes each, expected at most %d together", replicaCount, replicaBytes, availableBytes)
		}
		return nil
	}
	if err := checkReplicas(3); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, "retained-commits-fill-small-node", checkReplicas(12))
}
