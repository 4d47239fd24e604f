package simulation_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// The leader of X has x only in its checkpoint, and a transaction's read is the first to meet the damage.
func TestFailedReadIsServed(t *testing.T) {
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
