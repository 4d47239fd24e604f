package simulation_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// The leader of X has x only in its checkpoint, and a transaction's read is the first to meet the damage.
// The step-down hides the reply at most phases of the frame interval, so the test tries each millisecond.
func TestFailedReadIsServed(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < protocol.NewSettings().FrameInterval; offset += time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			checkFailedRead(t, offset)
		})
	}
}

func checkFailedRead(t *testing.T, offset time.Duration) {
	settings := protocol.NewSettings()
	settings.CheckpointInterval = 2 * time.Second
	s := startScenario(t, settings)
	s.commitTransaction(1, func(a *activity.Activity) error { return s.writeCounter(a, siteX, "x", 1) })
	s.RunFor(2 * settings.CheckpointInterval)
	node := s.GetNode(siteX)
	isSettled := func() bool { return node.GetEngine().GetStatus().IsSettled }
	node.Crash(true)
	node.Start()
	s.waitUntil("the restart of the leader of X", isSettled)
	s.RunFor(offset)

	node.GetDisk().DamageRange(consensus.GetKeyRange(s.getShard(siteX)))
	var values []int64
	request := protocol.Request{Kind: protocol.RequestRun, Procedure: procedureName, Arguments: s.registerBody(func(a *activity.Activity) error {
		value, err := s.readCounter(a, siteX, "x")
		if err == nil {
			values = append(values, value)
		}
		return err
	})}
	s.waitForResponse(s.GetNode(1).Submit(&request))
	if len(values) > 0 && values[0] != 1 {
		t.Fatalf("a transaction has read x=%d from a damaged checkpoint, expected 1 or an error", values[0])
	}

	s.waitUntil("the repair", func() bool { return !node.GetDisk().HasDamagedStore() && isSettled() })
	if response := s.waitForResponse(s.GetNode(1).Submit(&request)); response.Err != nil || values[len(values)-1] != 1 {
		t.Fatalf("the reads of x are %v and the last error is %v, expected 1 from the repaired leader", values, response.Err)
	}
}

// The iterator meets a damaged table that a compaction has replaced, so the checkpoint itself is intact.
func TestFailedLeaderKeepsItsTerm(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.commitTransaction(1, func(a *activity.Activity) error { return s.writeCounter(a, siteX, "x", 1) })
	s.GetNode(siteX).GetDisk().FailNextIterator(consensus.GetKeyRange(s.getShard(siteX)), storage.ErrDamaged)
	var readErr error
	arguments := s.registerBody(func(a *activity.Activity) error {
		_, err := a.ReadPage(&protocol.Query{Range: protocol.NewPrefixRange(protocol.Key{Name: "x"}), Limit: 10, MaxBytes: 1 << 10})
		readErr = cmp.Or(readErr, err)
		return err
	})
	s.submitTransaction(1, func(a *activity.Activity) error {
		_, err := a.StartCall(activity.Call{Shard: s.getShard(siteX), Procedure: procedureName, Arguments: arguments}).Wait(context.Background())
		return err
	})
	s.waitUntil("the failure of the range read", func() bool { return readErr != nil })
	if s.GetNode(siteX).GetEngine().GetStatus().IsReady {
		t.Error("the node of the failed leader is ready")
	}
	s.RunFor(5 * time.Second)
	s.requireCounter(1, siteX, "x", 1)
}

// Node 1 restarts without its stored topology, and with a descriptor that names the added node.
func TestDescriptorPrecedesItsNode(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	added := s.addNode(topology.Change{Kind: topology.ChangeAddNode, Site: "site-4", Node: "added"})
	group := s.moveShardHome(4, added.GetID())
	s.RunFor(time.Second)
	node := s.GetNode(1)
	node.Crash(true)
	node.GetDisk().DamageRange(storage.GetPointRange([]byte("t")))
	node.Start()
	s.RunFor(3 * time.Second)
	if d := node.GetEngine().GetTopology().FindDescriptor(group); !d.HasVoter(added.GetID()) {
		t.Errorf("node 1 routes by descriptor %+v, expected one with node %d", *d, added.GetID())
	}
}
