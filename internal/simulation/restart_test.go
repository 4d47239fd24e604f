package simulation_test

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// These tests cover the fence clock of a restarted node, which omits the time since its last log entry.

// Node 1 acknowledges a commit and restarts from an older disk. The only peer that it hears, node 5, has a slow clock.
func TestSnapshotBeforeRecovery(t *testing.T) {
	t.Parallel()
	for name, maxStaleness := range map[string]time.Duration{"fresh": 0, "stale": time.Millisecond} {
		t.Run(name, func(t *testing.T) { testSnapshotBeforeRecovery(t, maxStaleness) })
	}
}

func testSnapshotBeforeRecovery(t *testing.T, maxStaleness time.Duration) {
	s := startScenario(t, protocol.NewSettings())
	node := s.GetNode(1)
	s.RunFor(time.Second)
	oldDisk := node.CloneDisk()
	s.GetNode(5).GetClock().SetRate(0.01)
	s.cutLinks(5, 1, 2, 3, 4, 6, 7)
	s.RunFor(700 * time.Millisecond)
	s.commitTransaction(1, func(a *activity.Activity) error { return s.writeCounter(a, siteX, "x", 1) })

	node.Crash(true)
	node.ReplaceDisk(oldDisk)
	s.cutLinks(1, 2, 3, 4, 6, 7)
	s.restoreLinks(1, 5)
	node.Start()
	s.RunFor(200 * time.Millisecond)
	var value int64
	request := protocol.Request{Kind: protocol.RequestRunSnapshot, MaxStaleness: maxStaleness, Procedure: procedureName, Arguments: s.registerBody(func(a *activity.Activity) (err error) {
		value, err = s.readCounter(a, siteX, "x")
		return err
	})}
	snapshot := node.Submit(&request)
	s.restoreLinks(1, 2, 3, 4, 6, 7)
	if response := s.waitForResponse(snapshot); response.Err == nil && value != 1 {
		t.Fatalf("a snapshot has x=%d, although its node has acknowledged x=1", value)
	}

	s.waitUntil("the recovery of node 1", func() bool { return node.GetEngine().GetStatus().IsReady })
	if response := s.waitForResponse(node.Submit(&request)); response.Err != nil || value != 1 {
		t.Fatalf("a snapshot at the ready node has x=%d and error %v, expected x=1", value, response.Err)
	}
}

// The restarted nodes hear each other first. They must not take the survivor's clock for the faulty one.
func TestRestartedMajorityRewindsClock(t *testing.T) {
	t.Parallel()
	const downtime = 6 * time.Second
	s := startScenario(t, protocol.NewSettings())
	// The fence clock starts at the bootstrap.
	origin := s.GetTime() - time.Duration(s.GetNode(1).GetEngine().GetStatus().Now)
	restarted := []ident.NodeID{2, 3, 4, 5, 6, 7}
	for _, id := range restarted {
		s.GetNode(id).Crash(false)
	}
	s.RunFor(downtime)
	s.cutLinks(1, restarted...)
	for _, id := range restarted {
		s.GetNode(id).Start()
	}
	s.RunFor(200 * time.Millisecond)
	s.restoreLinks(1, restarted...)
	s.RunFor(2 * time.Second)
	for _, node := range s.GetNodes() {
		if lag := s.GetTime() - origin - time.Duration(node.GetEngine().GetStatus().Now); lag > 100*time.Millisecond {
			t.Fatalf("the fence clock of node %d is %s behind real time, although node 1 never stopped", node.GetID(), lag)
		}
	}
}

// Restarted nodes merge the clock of a fast one. Each of them that rewinds must then refuse the others, although its
// replicas have not recovered. Otherwise it follows them again, and the level nodes drop its frames for ever.
func TestRestartedNodesRewindRepeatedly(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	restarted := []ident.NodeID{2, 4, 6}
	for _, id := range restarted {
		s.GetNode(id).Crash(false)
	}
	s.RunFor(3 * time.Second)
	fast := s.GetNode(restarted[0])
	s.cutLinks(fast.GetID(), 1, 3, 4, 5, 6, 7)
	fast.Start()
	fast.GetClock().SetRate(10)
	s.RunFor(3 * time.Second)
	fast.GetClock().SetRate(1)
	s.restoreLinks(fast.GetID(), 1, 3, 4, 5, 6, 7)
	for _, id := range restarted[1:] {
		s.RunFor(150 * time.Millisecond)
		s.GetNode(id).Start()
	}
	s.RunFor(5 * time.Second)
	for _, node := range s.GetNodes() {
		status := node.GetEngine().GetStatus()
		if lead := time.Duration(status.Now) - s.GetTime(); !status.IsReady || lead > time.Second {
			t.Errorf("node %d has IsReady=%t and a fence clock that leads real time by %s", node.GetID(), status.IsReady, lead)
		}
	}
}
