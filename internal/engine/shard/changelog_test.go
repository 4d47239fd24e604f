package shard

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

func (f *pinFixture) commitRecord(key protocol.Key, value protocol.Value) {
	f.node.AdvanceClock(time.Millisecond)
	putRecordWrite(f.leader.batcher.BeginRecords(), key, value)
	f.commitProposals()
}

func newChangeFixture(t *testing.T, seed uint64) *pinFixture {
	f := newPinFixture(t, seed)
	f.commitRecord(protocol.BackupJobKey, protocol.Value{Kind: protocol.ValueBytes, Bytes: []byte("job")})
	return f
}

// readChanges pins the changes from since to timestamp, with random events between the steps.
func (f *pinFixture) readChanges(since, timestamp clock.Timestamp) (map[protocol.Key]protocol.Value, *txerror.Error) {
	pin, err := f.leader.BeginChangePin(protocol.ViewID{Token: 1, Timestamp: timestamp}, 0, since, 0, time.Minute, nil)
	if err != nil {
		return nil, err
	}
	view, err := f.finishPin(pin, func() { f.runRandomEvents(f.random.IntN(8), time.Millisecond) })
	if err != nil {
		return nil, err
	}
	changes := map[protocol.Key]protocol.Value{}
	for _, page := range view.ListChangePages() {
		for r := (&wire.Reader{Data: page}); r.HasMore(); {
			key := protocol.GetKey(r)
			changes[key] = protocol.GetValue(r)
		}
	}
	return changes, nil
}

func TestChangesMatchModelAcrossCommitsCheckpointsAndEvictions(t *testing.T) {
	for seed := range uint64(10) {
		f := newChangeFixture(t, seed)
		actual, since := map[protocol.Key]protocol.Value{}, f.node.Clock.Tick()
		for round := range 20 {
			// Long rounds let the leader evict changed records, which only the change log then has.
			f.runRandomEvents(300, 50*time.Millisecond)
			timestamp := f.node.Clock.Tick()
			f.runRandomEvents(f.random.IntN(2)*f.random.IntN(40), time.Millisecond)
			changes, err := f.readChanges(since, timestamp)
			if err != nil {
				t.Fatalf("seed %d, round %d: %v", seed, round, err)
			}
			for key, value := range changes {
				if actual[key] = value; value.Kind == protocol.ValueAbsent {
					delete(actual, key)
				}
			}
			expected := map[protocol.Key]protocol.Value{}
			for _, record := range f.getExpectedRecords("", timestamp) {
				expected[record.Key] = record.Value
			}
			if !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d, round %d: the %d records differ from the expected %d", seed, round, len(actual), len(expected))
			}
			since = timestamp
		}
	}
}

func TestChangesOmitEarlierWrites(t *testing.T) {
	f := newChangeFixture(t, 1)
	f.commitRecord(protocol.Key{Name: "earlier"}, protocol.Value{Kind: protocol.ValueCounter})
	since := f.node.Clock.Tick()
	f.commitRecord(protocol.Key{Name: "later"}, protocol.Value{Kind: protocol.ValueCounter})
	changes, err := f.readChanges(since, f.node.Clock.Tick())
	_, hasEarlier := changes[protocol.Key{Name: "earlier"}]
	if _, hasLater := changes[protocol.Key{Name: "later"}]; err != nil || hasEarlier || !hasLater {
		t.Errorf("the changes are %v with error %v, expected the later write and not the earlier", changes, err)
	}
}

func TestChangeLogReportsMissingWrites(t *testing.T) {
	value := protocol.Value{Kind: protocol.ValueBytes, Bytes: make([]byte, 512<<10)}
	for name, loseWrites := range map[string]func(f *pinFixture){
		"size limit": func(f *pinFixture) {
			for range 2 * maxChangeLogBytes / len(value.Bytes) {
				f.commitRecord(protocol.Key{Name: "large"}, value)
			}
		},
		"age limit": func(f *pinFixture) {
			f.node.AdvanceClock(maxChangeLogAge)
			f.commitRecord(protocol.Key{Name: "large"}, value)
		},
		"stopped job": func(f *pinFixture) {
			f.commitRecord(protocol.BackupJobKey, protocol.Value{})
			f.commitRecord(protocol.BackupJobKey, value)
		},
		"checkpoint": func(f *pinFixture) {
			state, _ := f.BeginCheckpoint()
			if err := f.Restore(bytes.Join(state, nil), f.store.checkpointed); err != nil || !f.HasBackupJob() {
				t.Errorf("after the error %v the restored replica has a job: %t, expected one", err, f.HasBackupJob())
			}
			f.BecomeLeader(2)
		},
	} {
		f := newChangeFixture(t, 1)
		since := f.node.Clock.Tick()
		f.commitRecord(protocol.Key{Name: "lost"}, value)
		loseWrites(f)
		if _, err := f.readChanges(since, f.node.Clock.Tick()); err == nil || !errors.Is(err, protocol.ErrChangesLost) {
			t.Errorf("%s: error is %v, expected %v", name, err, protocol.ErrChangesLost)
		}
		if byteCount := f.store.changes.byteCount; byteCount > maxChangeLogBytes+1<<20 {
			t.Errorf("%s: the change log has %d bytes, and its limit is %d", name, byteCount, maxChangeLogBytes)
		}
	}
}

func TestReplicaWithoutJobLogsNoChanges(t *testing.T) {
	f := newChangeFixture(t, 1)
	f.commitRecord(protocol.BackupJobKey, protocol.Value{})
	f.runRandomEvents(300, time.Millisecond)
	if err := f.leader.CheckBackupSource(); err != protocol.ErrBackupJobAbsent || f.store.changes.byteCount != 0 {
		t.Errorf("the replica has %d bytes of changes and the error %v, expected none and %v", f.store.changes.byteCount, err, protocol.ErrBackupJobAbsent)
	}
}

// The record is part of cluster version 9.
func TestCheckpointRecordEnablesChangeLog(t *testing.T) {
	checkpoint := replication.BeginCheckpoint(newTestReplica(t, nil).env)
	checkpoint.PutByte(60)
	if !newTestReplica(t, checkpoint.Data).HasBackupJob() {
		t.Error("the replica has no job after a checkpoint with the record of kind 60")
	}
}
