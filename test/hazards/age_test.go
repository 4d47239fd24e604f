package hazards

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// Retention counts running time, and no step of the fence clock.

func newEagerScenario(t *testing.T) *scenario {
	return newScenario(t, withCheckpoints, func(config *harness.Config) {
		config.Settings.Elimination, config.Settings.FeedRetention = protocol.EliminationEager, time.Minute
	})
}

// stepWallClock raises every fence clock by the error that B's wall clock has for a while.
func (s *scenario) stepWallClock() {
	const step = 9 * 24 * time.Hour
	start := s.getNow(nodeA)
	s.cluster.GetNode(nodeB).GetClock().StepWall(step)
	s.runFor(deadline)
	s.cluster.GetNode(nodeB).GetClock().StepWall(-step)
	s.runFor(deadline)
	s.requireSetup(s.getNow(nodeA).Sub(start) > step, "the step has not reached A")
}

func TestClockStepDeletesFeed(t *testing.T) {
	s := newEagerScenario(t)
	s.commitEvent(nodeA, "young", 1)
	s.stepWallClock()
	(&consumer{s: s}).requireKeys("young")
	for _, node := range []ident.NodeID{nodeP, nodeQ, nodeA} {
		s.crashNode(node)
		s.restartNode(node)
		s.waitUntilSettled()
	}
	(&consumer{s: s}).requireKeys("young")
	s.runFor(70 * time.Second)
	if byteCount := s.getStatus(nodeP).FeedBytes; byteCount != 0 {
		t.Fatalf("a follower retains %d bytes after the retention period", byteCount)
	}
}

func TestRecoveryStepForgetsOutcome(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	handle := s.openHold()
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})
	s.recoverFromOldDisks(stepTimeout)
	s.requireOutcome(nodeP, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: handle}, protocol.OutcomeCommitted, 0)
}

func TestClockStepForgetsOutcome(t *testing.T) {
	s := newEagerScenario(t)
	handle := s.openHold()
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})
	s.stepWallClock()
	s.commitEvent(nodeA, "entry", 1)
	response := s.waitForResponse(s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestGetOutcome, Handle: handle}))
	if response.Outcome != protocol.OutcomeCommitted {
		t.Fatalf("the outcome is %d with the error %v, expected the commit", response.Outcome, response.Err)
	}
}
