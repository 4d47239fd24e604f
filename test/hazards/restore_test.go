package hazards

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// tryMarker makes one attempt to commit a restore's marker at shard X.
func (s *scenario) tryMarker(state protocol.RestoreState) (hasCommitted bool) {
	s.t.Helper()
	value := protocol.RestoreMarker{State: state, BackupID: "backup"}.EncodeValue()
	response := s.retryTransaction(0, func(a *activity.Activity) error {
		_, err := a.Access(a.GetContext(), shardX, protocol.Operation{Kind: protocol.OperationPut, Key: protocol.RestoreKey, Value: value})
		return err
	})
	s.runFor(deliveryDelay)
	return response.Err == nil
}

func (s *scenario) commitMarker(state protocol.RestoreState) {
	s.t.Helper()
	s.requireSetup(s.tryMarker(state), "the marker with state %d did not commit", state)
}

func TestCallDuringRestore(t *testing.T) {
	s := newScenario(t)
	s.commitMarker(protocol.RestoreStarted)
	for range 2 {
		if err := s.tryWriter(deliveryDelay, 1, x).Err; err == nil || err.Reason != protocol.ReasonRestoreUnfinished {
			t.Fatalf("a write returns %v, expected a refusal", err)
		}
		// The restart then reads the marker from a checkpoint.
		s.runFor(protocol.NewSettings().CheckpointInterval)
		s.restartNode(nodeX)
		s.runFor(progressTimeout)
	}
	s.commitMarker(protocol.RestoreFinished)
	s.commitWriter(x)
}

// A prepared transaction could otherwise commit after the restore has found the cluster empty.
func TestTransactionOutlastsRestoreStart(t *testing.T) {
	s := newScenario(t)
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x)
	s.commitMarker(protocol.RestorePrepared)
	if s.tryMarker(protocol.RestoreStarted) {
		t.Fatal("the restore starts while an earlier transaction can commit")
	}
	writer.commitTransaction()
	s.commitMarker(protocol.RestoreStarted)
}

func TestSnapshotPrecedesRestoreEnd(t *testing.T) { newScenario(t).readAcrossRestoreEnd(func() {}) }

func (s *scenario) readAcrossRestoreEnd(beforeRead func()) {
	s.t.Helper()
	s.commitMarker(protocol.RestoreStarted)
	reader := s.beginSnapshot(nodeZ)
	s.runFor(10 * deliveryDelay)
	s.commitMarker(protocol.RestoreFinished)
	beforeRead()
	if read := reader.tryRead(x); read.err == nil {
		s.t.Fatal("a snapshot reads at a timestamp at which the restore was unfinished")
	}
}
