package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// readHistory returns a line for each write of entry, with its transaction and its commit timestamp.
func readHistory(t *testing.T, entry []byte) (lines []string) {
	follower, commit, keys := newTestReplica(t, nil), "", map[int][]byte{}
	_, err := replication.Read(follower.env, entry, func(kind byte, r *wire.Reader, reading clock.Timestamp) {
		fields, offset := *r, len(entry)-len(r.Data)
		switch kind {
		case recordCommit:
			id := protocol.GetTransactionID(&fields)
			commit = fmt.Sprint(id, " at ", follower.transactions.base.getTimestamp()-clock.Timestamp(fields.GetInt()))
		case recordWrite:
			lines = append(lines, fmt.Sprintf("%s puts %s", commit, fields.GetBytes()[1:]))
		case recordDelta:
			key, delta, _ := readDelta(&fields)
			keys[offset], lines = key, append(lines, fmt.Sprintf("%s adds %d to %s", commit, delta, key[1:]))
		case recordRepeatedDelta:
			key := keys[offset-int(fields.GetUint())]
			lines = append(lines, fmt.Sprintf("%s adds %d to %s", commit, fields.GetInt(), key[1:]))
		}
		follower.applyRecord(kind, r, reading)
	})
	if err != nil {
		t.Fatal(err)
	}
	return lines
}

// The counter passes 1<<27, where its encoding changes its length, in both directions.
func TestLogHasEachWriteWithItsTransactionAndTimestamp(t *testing.T) {
	r, id, sum := newTestReplica(t, nil), testID, int64(initialCounter)
	r.store.checkpointed = counterRecords{}
	r.BecomeLeader(1)
	var expected []string
	for _, delta := range []int64{1, 2, 1 << 26, 3, -1 << 26, 4} {
		r.node.AdvanceClock(7 * time.Millisecond)
		id.Sequence++
		writer, timestamp := r.admitCall(id), r.node.Clock.Tick()
		writer.Try(&lock.Access{Operation: newIncrement(0, delta)}, 0)
		writer.Try(&lock.Access{Operation: protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: "x"}}}, 0)
		r.leader.commitTransaction(writer.transaction, &protocol.Commit{Timestamp: timestamp})
		expected = append(expected, fmt.Sprintf("%s at %d adds %d to v/0", id, timestamp, delta), fmt.Sprintf("%s at %d puts x", id, timestamp))
		sum += delta
	}
	if actual := readHistory(t, r.commitProposals()[0]); !slices.Equal(actual, expected) {
		t.Errorf("the entry has %q, expected %q", actual, expected)
	}
	if actual, err := r.GetCommitted(getCounterKey(0)); err != nil || actual.Counter != sum {
		t.Errorf("the replica has %d with error %v, expected %d", actual.Counter, err, sum)
	}
}

func TestHeaderRoundsVoteDownAndReleaseUp(t *testing.T) {
	const unit = 1 << coarseShift
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	r.node.AdvanceClock(time.Minute)
	writer := r.admitCall(testID)
	writer.Try(&lock.Access{Operation: newIncrement(0, 1)}, 0)
	writer.AddCallee(3)
	writer.Prepare()
	r.node.AdvanceClock(time.Second)
	writer.WaitDurable(writer)
	r.commitProposals()
	checkpoint := joinState(r.BeginCheckpoint())
	h, err := decodeHeader(newTestReplica(t, checkpoint).transactions.getAll().Find(testID))
	original := writer.transaction
	voteError, releaseError := original.GetVoteTimestamp()-h.vote, h.release-original.release
	if err != nil || min(voteError, releaseError) < 0 || max(voteError, releaseError) >= unit || h.age != original.Age || !slices.Equal(h.callees, []ident.GroupID{3}) {
		t.Errorf("the header is %+v with error %v, for vote=%d, release=%d and age=%d", h, err, original.GetVoteTimestamp(), original.release, original.Age)
	}
}

func TestHeaderOfVersion1Decodes(t *testing.T) {
	h, err := decodeHeader(&loggedTransaction{header: []byte{headerPrepared, 9, 0, 0, 0, 0, 0, 0, 0, 4, 1, 3}, base: 77})
	if err != nil || h.flags != headerPrepared || h.release != 9 || h.age != 7 || h.vote != 0 || !slices.Equal(h.callees, []ident.GroupID{3}) {
		t.Errorf("the header is %+v with error %v, expected a prepared one with release=9, age=7 and callee 3", h, err)
	}
}
