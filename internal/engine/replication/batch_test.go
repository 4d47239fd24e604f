package replication

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// putRecord writes a record with a fresh timestamp, as a coordinator writes a decision.
func putRecord(leader *environmenttest.Node, batcher *Batcher, paddingBytes int) clock.Timestamp {
	timestamp := leader.Clock.Tick()
	w := batcher.BeginRecord(1)
	protocol.PutTimestamp(w, timestamp)
	w.PutBytes(make([]byte, paddingBytes))
	return timestamp
}

func skipRecord(_ byte, r *wire.Reader, _ clock.Timestamp) {
	protocol.GetTimestamp(r)
	r.GetBytes()
}

func TestEntryClosesItsOwnRecordsAndNoLaterOne(t *testing.T) {
	leader, follower := environmenttest.NewNode(t, 1, 1), environmenttest.NewNode(t, 2, 2)
	batcher := NewBatcher(&leader.Environment, environmenttest.Coordinator)
	var expected, actual [][2]uint64
	for range 5 {
		timestamp := putRecord(leader, batcher, maxBatchBytes/2)
		expected = append(expected, [2]uint64{batcher.GetOpenBatch(), uint64(timestamp)})
	}
	batcher.Flush()
	var closed clock.Timestamp
	for index, entry := range leader.Proposals {
		batch := uint64(index + 1)
		reading, err := Read(&follower.Environment, entry, func(_ byte, r *wire.Reader, _ clock.Timestamp) {
			timestamp := protocol.GetTimestamp(r)
			if r.GetBytes(); timestamp <= closed || timestamp > follower.Clock.GetFloor() {
				t.Errorf("entry %d has timestamp %d, outside (%d, %d]", batch, timestamp, closed, follower.Clock.GetFloor())
			}
			actual = append(actual, [2]uint64{batch, uint64(timestamp)})
		})
		if closed = reading; err != nil || batcher.IsApplied(batch) || batcher.IsIdle() {
			t.Fatalf("entry %d has error %v or counts as applied early", batch, err)
		}
		batcher.CountApplied()
	}
	if len(leader.Proposals) != 3 || !slices.Equal(actual, expected) || !batcher.IsIdle() {
		t.Errorf("%d entries have the records %v, expected 3 with %v", len(leader.Proposals), actual, expected)
	}
}

func TestRevocationsPrecedeRecords(t *testing.T) {
	leader := environmenttest.NewNode(t, 1, 1)
	batcher := NewBatcher(&leader.Environment, environmenttest.Shard)
	leader.Revocations.RevokeTerms(environmenttest.Coordinator, 2)
	putRecord(leader, batcher, 0)
	batcher.Flush()
	checkpoint := BeginCheckpoint(&leader.Environment)
	checkpoint.PutByte(1)
	for name, data := range map[string][]byte{"entry": leader.Proposals[0], "checkpoint": checkpoint.Data} {
		follower, isFenced := environmenttest.NewNode(t, 2, 2), false
		_, err := Read(&follower.Environment, data, func(_ byte, r *wire.Reader, _ clock.Timestamp) {
			isFenced = follower.Revocations.Covers(ident.TransactionID{Coordinator: environmenttest.Coordinator, Term: 1}) &&
				follower.Clock.GetNow() == leader.Clock.GetNow()
			r.Data = nil
		})
		if err != nil || !isFenced {
			t.Errorf("the %s has error %v, or its record precedes the revocation or the clock", name, err)
		}
	}
}

// The first record is a release under the revocation, which expires before the next record ends the entry.
func TestFullEntryOmitsExpiredRevocation(t *testing.T) {
	leader, follower := environmenttest.NewNode(t, 1, 1), environmenttest.NewNode(t, 2, 2)
	batcher := NewBatcher(&leader.Environment, environmenttest.Shard)
	revoked := revocation.Revocation{Transaction: ident.TransactionID{Coordinator: environmenttest.Coordinator, Term: 1, Sequence: 1},
		Expiry: leader.Clock.GetNow().Add(time.Millisecond)}
	leader.Revocations.Add(revoked)
	putRecord(leader, batcher, maxBatchBytes)
	leader.AdvanceClock(time.Millisecond)
	leader.Revocations.RemoveExpired()
	next := putRecord(leader, batcher, 0)
	batcher.Flush()
	reading, err := Read(&follower.Environment, leader.Proposals[0], skipRecord)
	if err != nil || reading >= next {
		t.Fatalf("the entry has error %v and the reading %d, expected one below %d", err, reading, next)
	}
	if reading < revoked.Expiry && !follower.Revocations.Covers(revoked.Transaction) {
		t.Errorf("the entry lacks the revocation, and its reading %d is below the expiry %d", reading, revoked.Expiry)
	}
}

func TestStepDownDuringFlushEndsProposals(t *testing.T) {
	leader, proposalCount := environmenttest.NewNode(t, 1, 1), 0
	batcher := NewBatcher(&leader.Environment, environmenttest.Shard)
	leader.Propose = func(ident.GroupID, []byte) {
		proposalCount++
		batcher.Close()
	}
	putRecord(leader, batcher, maxBatchBytes)
	putRecord(leader, batcher, 0)
	if batcher.Flush(); proposalCount != 1 {
		t.Errorf("%d entries were proposed, expected 1", proposalCount)
	}
}

func TestReadRefusesOtherVersionsAndTruncatedEntries(t *testing.T) {
	node := environmenttest.NewNode(t, 1, 1)
	header := BeginCheckpoint(&node.Environment).Data
	if _, err := Read(&node.Environment, append(header, 1), skipRecord); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("a truncated record has error %v", err)
	}
	header[0] = 200
	if _, err := Read(&node.Environment, header, skipRecord); err == nil || !strings.Contains(err.Error(), "version 200") {
		t.Errorf("format version 200 has error %v", err)
	}
}
