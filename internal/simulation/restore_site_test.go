package simulation_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

var siteAddition = topology.Change{Kind: topology.ChangeAddSite, Site: "added", Node: "added", ShardCount: 1, CoordinatorCount: 1,
	ReplicaSites: [...]string{"site-1", "site-2"}}

func (s *scenario) setRestoreMarker(state protocol.RestoreState) *txerror.Error {
	arguments := backup.EncodeMarkerRequest(protocol.RestoreMarker{State: state, BackupID: "backup"})
	defer s.RunFor(time.Second)
	return s.waitForResponse(s.GetNode(1).Submit(&protocol.Request{Kind: protocol.RequestRun, Procedure: backup.ProcedureName, Arguments: arguments})).Err
}

func TestSiteJoinsDuringRestore(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	for _, state := range []protocol.RestoreState{protocol.RestorePrepared, protocol.RestoreStarted} {
		if err := s.setRestoreMarker(state); err != nil {
			t.Fatal("setup:", err)
		}
		if err := s.proposeChange(s.topology, siteAddition); err == nil || err.Reason != protocol.ReasonRestoreUnfinished {
			t.Fatalf("error = %v, expected a refusal because of the restore", err)
		}
	}
	s.addNode(topology.Change{Kind: topology.ChangeAddNode, Site: "site-4", Node: "replacement"})
	if err := s.setRestoreMarker(protocol.RestoreFinished); err != nil {
		t.Fatal(err)
	}
	s.addNode(siteAddition)
}

func TestRestoreMarkerOmitsAddedSite(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.addNode(siteAddition)
	if err := s.setRestoreMarker(protocol.RestorePrepared); err == nil || err.Code != txerror.Unavailable {
		t.Errorf("error = %v, expected a retryable refusal", err)
	}
}

func (s *scenario) proposeSplit() *txerror.Error {
	change := topology.NewSplitGoal(nil, "site-4/shard-1")
	change.Creators = s.selectCreators([...]string{"site-1", "site-2"})
	return s.proposeChange(s.topology, change)
}

func TestShardSplitsDuringRestore(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	if err := s.setRestoreMarker(protocol.RestorePrepared); err != nil {
		t.Fatal("setup:", err)
	}
	if err := s.proposeSplit(); err == nil || err.Reason != protocol.ReasonRestoreUnfinished {
		t.Errorf("error = %v, expected a refusal because of the restore", err)
	}
}

// A forced recovery has taken only the source back into a finished restore.
func TestReopenedShardSplits(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	marker := protocol.RestoreMarker{State: protocol.RestoreStarted, BackupID: "backup"}
	s.commitTransaction(1, func(a *activity.Activity) error {
		put := protocol.Operation{Kind: protocol.OperationPut, Key: protocol.RestoreKey, Value: marker.EncodeValue()}
		_, err := a.Access(a.GetContext(), s.topology.FindGroup("site-4/shard-1").ID, put)
		return err
	})
	s.RunFor(time.Second)
	next, applyErr := s.topology.ApplyChanges(s.newSplitChange(4))
	if applyErr != nil {
		t.Fatal("setup:", applyErr)
	}
	err := s.waitForResponse(s.GetNode(1).Submit(membership.NewCommitRequest(s.topology, next))).Err
	if err == nil || err.Reason != protocol.ReasonRestoreUnfinished {
		t.Errorf("error = %v, expected a refusal because of the restore", err)
	}
}

func TestRestoreMarkerOmitsAddedShard(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	if err := s.proposeSplit(); err != nil {
		t.Fatal("setup:", err)
	}
	if err := s.setRestoreMarker(protocol.RestorePrepared); err == nil || err.Code != txerror.Unavailable {
		t.Errorf("error = %v, expected a retryable refusal", err)
	}
}
