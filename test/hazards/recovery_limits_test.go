package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// findStaleRead returns an error if shard X serves a value of x other than the committed 1. A refusal is correct.
func (s *scenario) findStaleRead() error {
	var counter int64
	response := s.retryTransaction(progressTimeout, func(a *activity.Activity) error {
		value, err := a.Access(a.GetContext(), x.shard, x.newGet())
		counter = value.Counter
		return err
	})
	if response.Err == nil && counter != 1 {
		return fmt.Errorf("the shard serves x=%d after the commit of 1", counter)
	}
	return nil
}

// commitAndRestartMajority commits x=1 on X and Y, restarts them after delay, and ends the partition.
func (s *scenario) commitAndRestartMajority(delay time.Duration) {
	s.t.Helper()
	s.commitWriter(x)
	s.runFor(delay)
	s.restartNode(nodeX)
	s.restartNode(nodeY)
	s.restoreLinks()
	s.runFor(progressTimeout)
}

// requireMajorityKept fails unless the shard refuses service until an operator chooses X, and then has x=1.
func (s *scenario) requireMajorityKept() {
	s.t.Helper()
	if err := s.findStaleRead(); err != nil {
		s.t.Fatal(err)
	}
	s.requireChoice(nodeX, nodeY, nodeZ)
	s.requireCommittedValue(1, x)
}

func TestRestartHidesServingMajorityAtVersion4(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withReplicas(shardX, lossMembers...),
		func(config *harness.Config) { config.GetClusterVersion = func() version.Number { return version.V4 } })
	s.recoverAlone(nodeZ)
	s.commitAndRestartMajority(evidenceDelay)
	s.requireMajorityKept()
}

func TestRestartHidesCommitDirectlyAfterRecovery(t *testing.T) {
	s := newLossScenario(t)
	s.partitionNode(nodeZ, nodeA, nodeB, nodeX, nodeY, nodeP, nodeQ)
	s.runFor(stepTimeout)
	s.forceRecovery(nodeZ, shardX)
	s.commitAndRestartMajority(100 * time.Millisecond)
	s.requireMajorityKept()
}

func TestIsolatedRecoveryServesOneCopy(t *testing.T) {
	s := newLossScenario(t)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.partitionNode(nodeZ, lossWitnesses...)
	s.runFor(stepTimeout)
	s.forceRecovery(nodeZ, shardX)
	var violation error
	if s.runUntil(progressTimeout, func() bool { return s.isServing(nodeZ) }) {
		violation = fmt.Errorf("node %d serves with the only copy of the shard", nodeZ)
	}
	knownbug.ExpectFailure(t, "recovered-group-has-one-copy", violation)
}
