package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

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
