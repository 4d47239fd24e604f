package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// The majority replaces Z, commits after a recovery on Z, and restarts with clocks that have gained a minute. Its new
// leader waits for the evidence of Z, so it dates no entry. Its fence clocks omit the downtime, so it then drops the
// frames of Z for 10 s, and reads only their wall clock.
func TestReplacedSourceHidesClockGain(t *testing.T) {
	for _, clockGain := range []time.Duration{0, time.Minute} {
		t.Run("clockGain="+clockGain.String(), func(t *testing.T) {
			s := newScenario(t, withReplicas(shardX, lossMembers...), func(config *harness.Config) { config.Settings.ReplacementDelay = 3 * time.Second })
			majority := append([]ident.NodeID{nodeX, nodeY}, lossWitnesses...)
			s.runFor(evidenceDelay)
			s.recoverAlone(nodeZ)
			s.requireSetup(!slices.Contains(s.getStatus(nodeX).Topology.GetGroup(shardX).Replicas, nodeZ), "Z is still a voter")
			s.commitWriter(x)
			s.runFor(evidenceDelay)
			for _, node := range majority {
				s.crashNode(node)
			}
			s.runFor(stepTimeout)
			s.restartWithClockStep(clockGain, majority...)
			s.runFor(stepTimeout)
			s.restoreLinks()
			s.runFor(2 * progressTimeout)
			if replica := s.getReplica(nodeX); !replica.IsConflicting {
				t.Errorf("X has not kept a conflicting replica: %+v", replica)
			}
			if err := s.findStaleRead(); err != nil {
				t.Fatal(err)
			}
		})
	}
}
