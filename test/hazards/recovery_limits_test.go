package hazards

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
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

func (s *scenario) requireUnaidedReturn() {
	s.t.Helper()
	s.recoverOnZ(func() {})
	s.restartNode(nodeX)
	s.restartNode(nodeY)
	s.restoreLinks()
	s.runFor(progressTimeout)
	if replica := s.getReplica(nodeX); !replica.Role.IsVoter() {
		s.t.Fatalf("X has not rejoined: %+v", replica)
	}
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
	if s.runUntil(progressTimeout, func() bool { return s.isServing(nodeZ) }) {
		t.Fatal("Z serves with the only copy of the shard")
	}
	if s.newOperator().PlanRecovery("X", "") == nil {
		t.Fatal("no further recovery can accept a single copy")
	}
	s.restoreLinks()
	s.runFor(progressTimeout)
	s.commitWriter(x)
}

func TestLastSiteServesOneCopy(t *testing.T) {
	s := newLossScenario(t)
	for _, node := range append([]ident.NodeID{nodeX, nodeY}, lossWitnesses...) {
		s.crashNode(node)
	}
	s.runFor(stepTimeout)
	s.runRecoverCommand("")
	var violation error
	if s.runUntil(progressTimeout, func() bool { return s.isServing(nodeZ) }) {
		violation = errors.New("node Z serves with the only copy of the shard")
	}
	knownbug.ExpectFailure(t, "last-site-has-one-copy", violation)
}

// newLastSiteScenario stops all nodes but Q, which has a replica of shard X, and the spare node of its site.
func newLastSiteScenario(t *testing.T) *scenario {
	s := newScenario(t, func(config *harness.Config) { config.Topology = buildTopology(t, "spare") },
		withFixedPlacement, withReplicas(shardX, nodeX, nodeY, nodeQ))
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	for node := nodeA; node < nodeQ; node++ {
		s.crashNode(node)
	}
	s.runFor(stepTimeout)
	return s
}

func recoverOnLastSite(t *testing.T) *scenario {
	s := newLastSiteScenario(t)
	s.runRecoverCommand("")
	s.requireSetup(s.runUntil(2*progressTimeout, func() bool { return s.isServing(nodeQ) }), "Q does not serve")
	return s
}

func TestLastSiteIgnoresSecondNode(t *testing.T) {
	recoverOnLastSite(t).requireSecondVoter()
}

// The spare node has not answered the operator, but Q reaches it.
func TestLastSiteIgnoresReachableNode(t *testing.T) {
	s := newLastSiteScenario(t)
	s.forceRecoveryWith(nodeQ, shardX, withSingleCopy)
	s.requireSecondVoter()
}

// The spare node answers the operator, and Q then cannot reach it.
func TestLastSiteWaivesPartitionedNode(t *testing.T) {
	s := newLastSiteScenario(t)
	s.runRecoverCommand("")
	s.partitionNode(nodeQ, nodeQ+1)
	if s.runUntil(2*progressTimeout, func() bool { return s.isServing(nodeQ) }) {
		t.Fatal("Q serves with the only copy of the shard")
	}
	s.restoreLinks()
	s.requireSecondVoter()
}

func (s *scenario) requireSecondVoter() {
	s.t.Helper()
	s.requireSetup(s.runUntil(2*progressTimeout, func() bool { return s.isServing(nodeQ) }), "Q does not serve")
	if voters := s.getStatus(nodeQ).Topology.GetGroup(shardX).Replicas; len(voters) != 2 {
		s.t.Fatalf("the shard serves with the voters %v, expected both nodes of the site", voters)
	}
}

func TestLastSiteKeepsQuorum(t *testing.T) {
	s := recoverOnLastSite(t)
	s.restartNode(nodeX)
	s.runFor(progressTimeout)
	if voters := s.getStatus(nodeQ).Topology.GetGroup(shardX).Replicas; !slices.Equal(voters, []ident.NodeID{nodeX, nodeQ}) {
		t.Fatalf("the voters are %v, expected one on each of two sites", voters)
	}
	for _, node := range []ident.NodeID{nodeA, nodeB, nodeY, nodeZ, nodeP} {
		s.restartNode(node)
	}
	s.waitUntilSettled()
	s.requireCommittedValue(1, x)
}

// The clocks of X and Y step forward between the commit and their restart.
func TestClockStepHidesServingMajority(t *testing.T) {
	s := newLossScenario(t)
	s.recoverAlone(nodeZ)
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	s.partitionNode(nodeX, nodeY)
	s.runFor(stepTimeout)
	s.cluster.GetNode(nodeX).GetClock().StepWall(time.Minute)
	s.cluster.GetNode(nodeY).GetClock().StepWall(time.Minute)
	s.runFor(100 * time.Millisecond)
	s.restartNode(nodeX)
	s.restartNode(nodeY)
	s.requireChoice(nodeX, nodeY, nodeZ)
}

// A, which has no replica of the new generation, receives its descriptor late, and is the first to tell X and Y.
func TestDelayedDescriptorHidesServingMajority(t *testing.T) {
	s := newLossScenario(t)
	s.partitionNode(nodeZ, nodeX, nodeY)
	s.runFor(stepTimeout)
	var releases []func()
	for _, witness := range lossWitnesses {
		releases = append(releases, s.holdLinks(witness, nodeZ))
	}
	s.forceRecovery(nodeZ, shardX)
	s.runFor(500 * time.Millisecond)
	s.commitWriter(x)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.partitionNode(nodeZ, lossWitnesses...)
	s.runFor(time.Second)
	for _, release := range releases {
		release()
	}
	s.restartNode(nodeX)
	s.restartNode(nodeY)
	s.runFor(stepTimeout)
	replica := s.getReplica(nodeX)
	s.requireSetup(replica.Role == consensus.RoleSuperseded && !replica.IsConflicting, "X has %+v", replica)
	s.requireChoice(nodeX, nodeY, nodeZ)
	s.requireCommittedValue(1, x)
}

// Z adds voters on the side of X and Y before these return.
func TestPromotedCopyResolvesConflict(t *testing.T) {
	s := newLossScenario(t)
	s.recoverAlone(nodeZ)
	s.commitWriter(x)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.restoreLinks()
	s.runFor(progressTimeout)
	for _, node := range lossMembers {
		s.restartNode(node)
	}
	s.runFor(progressTimeout)
	layout := s.getStatus(nodeZ).Topology
	voters := layout.GetNodeNames(layout.GetGroup(shardX).Replicas)
	s.requireSetup(len(voters) == 3, "the voters are %v", voters)
	for _, name := range voters {
		if name != "Z" && s.newOperator().RecoverGroup(s.planRecovery(name), true) == nil {
			t.Fatalf("a recovery has started from %s, which has a copy of Z", name)
		}
	}
	s.runRecoverCommand("Z")
	s.runFor(progressTimeout)
	s.requireCommittedValue(0, x)
}

// The fixed witnesses of the shard are spare nodes, which miss the commit. The nodes with evidence are silent.
func TestLargeClusterWaivesWitness(t *testing.T) {
	var names []string
	var spareNodes []ident.NodeID
	for node := nodeQ + 1; node <= 130; node++ {
		names, spareNodes = append(names, fmt.Sprint("spare-", node)), append(spareNodes, node)
	}
	s := newScenario(t, func(config *harness.Config) { config.Topology = buildTopology(t, names...) },
		withFixedPlacement, withReplicas(shardX, lossMembers...))
	s.runFor(time.Second)
	rollBack := s.cloneDisks(lossMembers...)
	s.partitionNode(nodeX, spareNodes...)
	s.commitWriter(x)
	rollBack()
	s.restoreLinks()
	s.isolateLossMembers()
	if s.runUntil(2*stepTimeout, func() bool { return slices.ContainsFunc(lossMembers, s.isServing) }) {
		t.Fatal("the shard serves from old disks while the nodes with evidence are silent")
	}
	s.restoreLinks()
	s.requireLossReported(shardX)
}

// Only X has the commit and its evidence. The others return to old disks, and replace X after a false declaration.
func TestRemovalDeletesLastCopy(t *testing.T) {
	s := newReplacedLastCopyScenario(t)
	s.restartNode(nodeX)
	s.runFor(progressTimeout)
	if plan := s.planRecovery("X"); plan.IsEmpty {
		t.Fatal("X has deleted the only replica with the commit")
	}
	if plan := s.planRecovery(""); plan.Node != "X" && len(plan.ConflictingNodes) == 0 {
		t.Fatalf("the plan is {%v}, expected a choice that includes X", plan)
	}
}

// newReplacedLastCopyScenario leaves X down with the only copy of a commit, after shardX has replaced it.
func newReplacedLastCopyScenario(t *testing.T) *scenario {
	s := newScenario(t, withReplicas(shardX, lossMembers...), func(config *harness.Config) { config.Settings.ReplacementDelay = 3 * time.Second })
	others := append([]ident.NodeID{nodeY, nodeZ}, lossWitnesses...)
	s.runFor(time.Second)
	rollBack := s.cloneDisks(others...)
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	s.crashNode(nodeX)
	rollBack()
	s.runFor(stepTimeout)
	s.declareCurrent(nodeY, nodeZ)
	s.runFor(progressTimeout)
	s.requireSetup(!s.getStatus(nodeY).Topology.GetGroup(shardX).Descriptor.HasMember(nodeX), "X is still a member")
	return s
}

func (s *scenario) restartWithClockStep(step time.Duration, nodes ...ident.NodeID) {
	for _, node := range nodes {
		s.crashNode(node)
		s.cluster.GetNode(node).GetClock().StepWall(step)
		s.restartNode(node)
	}
}

func TestBackwardStepHidesServingMajority(t *testing.T) {
	for name, stepClock := range map[string]func(*scenario){
		"running source":   func(s *scenario) { s.cluster.GetNode(nodeZ).GetClock().StepWall(-time.Minute) },
		"stopped source":   func(s *scenario) { s.restartWithClockStep(-time.Minute, nodeZ) },
		"stopped majority": func(s *scenario) { s.restartWithClockStep(-time.Minute, nodeX, nodeY) },
		// X and Y lose their link first, so no later entry replaces the date that the steps shift.
		"opposite monotonic steps": func(s *scenario) {
			s.partitionNode(nodeX, nodeY)
			s.runFor(stepTimeout)
			for _, step := range []time.Duration{-time.Minute, time.Minute} {
				s.cluster.GetNode(nodeX).GetClock().StepMonotonic(step)
				s.cluster.GetNode(nodeY).GetClock().StepMonotonic(step)
				s.runFor(stepTimeout)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLossScenario(t)
			s.recoverAlone(nodeZ)
			s.commitWriter(x)
			stepClock(s)
			s.restartNode(nodeX)
			s.restartNode(nodeY)
			s.requireChoice(nodeX, nodeY, nodeZ)
			s.requireCommittedValue(1, x)
		})
	}
}

func TestClockGainWhileDownHidesServingMajority(t *testing.T) {
	s := newLossScenario(t)
	s.recoverAlone(nodeZ)
	s.commitWriter(x)
	s.restartWithClockStep(time.Minute, nodeX, nodeY)
	s.restoreLinks()
	s.runFor(progressTimeout)
	s.requireMajorityKept()
}

// The clocks of X and Y are a minute behind, from before or during the partition, until they restart.
func TestClockCorrectionHidesServingMajority(t *testing.T) {
	for _, isEarlyStep := range []bool{true, false} {
		t.Run(fmt.Sprint("isEarlyStep=", isEarlyStep), func(t *testing.T) {
			s := newLossScenario(t)
			if !isEarlyStep {
				s.recoverAlone(nodeZ)
			}
			s.cluster.GetNode(nodeX).GetClock().StepWall(-time.Minute)
			s.cluster.GetNode(nodeY).GetClock().StepWall(-time.Minute)
			s.runFor(evidenceDelay)
			if isEarlyStep {
				s.recoverAlone(nodeZ)
			}
			s.commitWriter(x)
			s.restartWithClockStep(time.Minute, nodeX, nodeY)
			s.requireChoice(nodeX, nodeY, nodeZ)
			s.requireCommittedValue(1, x)
		})
	}
}

// Z is down for longer than its clock loses, so none of its dates is in the future.
func TestClockLossWhileDownHidesServingMajority(t *testing.T) {
	s := newLossScenario(t)
	s.runFor(evidenceDelay)
	s.recoverAlone(nodeZ)
	s.commitWriter(x)
	s.partitionNode(nodeX, nodeY)
	s.crashNode(nodeZ)
	s.runFor(3 * progressTimeout)
	s.restartWithClockStep(-2*progressTimeout, nodeZ)
	s.requireChoice(nodeX, nodeY, nodeZ)
	s.requireCommittedValue(1, x)
}

// X and Y stop before the recovery. Their clocks are ahead throughout.
func TestConstantClockOffsetConflicts(t *testing.T) {
	checkConstantClockOffset(t, newScenario(t, withFixedPlacement, withReplicas(shardX, lossMembers...)))
}

func checkConstantClockOffset(_ *testing.T, s *scenario) {
	s.restartWithClockStep(time.Minute, nodeX, nodeY)
	s.runFor(progressTimeout)
	s.requireUnaidedReturn()
}

// newEqualGainScenario lets the clock of Z gain as much before the recovery as those of X and Y gain after their commit.
func newEqualGainScenario(t *testing.T, stepSourceClock func(*scenario)) *scenario {
	s := newLossScenario(t)
	s.runFor(evidenceDelay)
	s.partitionNode(nodeZ, nodeX, nodeY)
	s.runFor(time.Second)
	stepSourceClock(s)
	s.recoverAlone(nodeZ)
	s.commitWriter(x)
	s.restartWithClockStep(time.Minute, nodeX, nodeY)
	s.restoreLinks()
	s.runFor(progressTimeout)
	return s
}

func TestUnseenSourceStepHidesServingMajority(t *testing.T) {
	newEqualGainScenario(t, func(s *scenario) { s.cluster.GetNode(nodeZ).GetClock().StepWall(time.Minute) }).requireMajorityKept()
}

// X and Y commit, and then lose their link, so they no longer serve when the sides meet. Neither restarts.
func TestClockDriftHidesServingMajority(t *testing.T) {
	for name, changeClocks := range map[string]func(*scenario){
		"slow source": func(s *scenario) {
			s.cluster.GetNode(nodeZ).GetClock().SetRate(0.1)
			s.runFor(3 * progressTimeout)
			s.cluster.GetNode(nodeZ).GetClock().SetRate(1)
		},
		"monotonic step": func(s *scenario) {
			s.cluster.GetNode(nodeX).GetClock().StepMonotonic(time.Minute)
			s.cluster.GetNode(nodeY).GetClock().StepMonotonic(time.Minute)
			s.runFor(stepTimeout)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLossScenario(t)
			s.runFor(evidenceDelay)
			s.recoverAlone(nodeZ)
			s.commitWriter(x)
			s.partitionNode(nodeX, nodeY)
			s.runFor(stepTimeout)
			changeClocks(s)
			s.restoreLinks()
			s.runFor(3 * progressTimeout)
			s.requireMajorityKept()
		})
	}
}

// Z still receives the frames of X and Y after its clock step.
func TestOneWayCutHidesSourceStep(t *testing.T) {
	s := newLossScenario(t)
	s.runFor(evidenceDelay)
	for _, node := range append([]ident.NodeID{nodeX, nodeY}, lossWitnesses...) {
		s.cutLink(nodeZ, node)
	}
	s.runFor(time.Second)
	s.cluster.GetNode(nodeZ).GetClock().StepWall(time.Minute)
	s.runFor(stepTimeout)
	s.recoverAlone(nodeZ)
	s.commitWriter(x)
	s.restartWithClockStep(time.Minute, nodeX, nodeY)
	s.restoreLinks()
	s.runFor(progressTimeout)
	s.requireMajorityKept()
}

// X and Y see the step of Z, and stop before the recovery. At cluster version 6 only the dates clear their replicas.
func TestSeenSourceStepConflicts(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withReplicas(shardX, lossMembers...))
	s.runFor(evidenceDelay)
	s.cluster.GetNode(nodeZ).GetClock().StepWall(time.Minute)
	s.runFor(stepTimeout)
	s.requireUnaidedReturn()
}

// Y stays down, so it never sees the clock step of the node that the operator keeps.
func TestUnseenStepPreventsResolution(t *testing.T) {
	for name, source := range map[string]ident.NodeID{"X": nodeX, "Z": nodeZ} {
		t.Run(name, func(t *testing.T) {
			s := newLossScenario(t)
			s.runFor(evidenceDelay)
			s.recoverAlone(nodeZ)
			s.commitWriter(x)
			s.crashNode(nodeY)
			s.runFor(time.Second)
			s.cluster.GetNode(source).GetClock().StepWall(time.Hour)
			s.restoreLinks()
			s.runFor(progressTimeout)
			s.requireSetup(s.getReplica(nodeX).IsConflicting, "X has no conflict")
			s.runRecoverCommand(name)
			s.runFor(progressTimeout)
			if s.getReplica(nodeX).IsConflicting || s.getReplica(nodeZ).IsConflicting {
				t.Fatalf("the conflict remains: X has %+v, Z has %+v", s.getReplica(nodeX), s.getReplica(nodeZ))
			}
			s.commitWriter(x)
		})
	}
}

func TestEqualClockChangesHideServingMajority(t *testing.T) {
	s := newEqualGainScenario(t, func(s *scenario) { s.restartWithClockStep(time.Minute, nodeZ) })
	knownbug.ExpectFailure(t, "clock-change-while-down-hides-conflict", s.findStaleRead())
}

// The clocks of all nodes but the source gain a minute: those of the new voters before the recovery.
func TestVoterClockGainHidesServingMajority(t *testing.T) {
	s := newLossScenario(t)
	s.runFor(evidenceDelay)
	for _, node := range append([]ident.NodeID{nodeZ}, lossWitnesses...) {
		s.partitionNode(node, nodeX, nodeY)
	}
	s.restartWithClockStep(time.Minute, lossWitnesses...)
	s.runFor(stepTimeout)
	s.forceRecovery(nodeZ, shardX)
	s.runFor(progressTimeout)
	voters := s.getStatus(nodeZ).Topology.GetGroup(shardX).Replicas
	s.requireSetup(len(voters) > 1, "the voters are %v", voters)
	// The entry of a new leadership is a served entry, and needs no coordinator.
	s.partitionNode(nodeX, nodeY)
	s.runFor(stepTimeout)
	s.restoreLinks()
	for _, node := range append([]ident.NodeID{nodeZ}, lossWitnesses...) {
		s.partitionNode(node, nodeX, nodeY)
	}
	s.requireSetup(s.runUntil(progressTimeout, func() bool { return s.isServing(nodeX) || s.isServing(nodeY) }), "X and Y do not serve")
	s.runFor(time.Second)
	s.restartWithClockStep(time.Minute, nodeX, nodeY)
	s.restoreLinks()
	s.runFor(3 * progressTimeout)
	if replica := s.getReplica(nodeX); !replica.IsConflicting {
		t.Fatalf("X has not kept a conflicting replica: %+v", replica)
	}
}

// findFalseConflict returns an error if X does not rejoin after a lossless recovery on Z and a call of stepClock.
func (s *scenario) findFalseConflict(stepClock func(*scenario)) error {
	s.recoverOnZ(func() {})
	s.restoreLinks()
	s.runFor(stepTimeout)
	stepClock(s)
	s.runFor(stepTimeout)
	s.restartNode(nodeX)
	s.restartNode(nodeY)
	s.runFor(time.Minute)
	if replica := s.getReplica(nodeX); replica.IsConflicting || !replica.Role.IsVoter() || !slices.ContainsFunc(lossMembers, s.isServing) {
		return fmt.Errorf("the shard does not serve with node X: %+v", replica)
	}
	return nil
}

func stepSourceClockBack(s *scenario) { s.cluster.GetNode(nodeZ).GetClock().StepWall(-time.Minute) }

func TestPeerClockStepConflicts(t *testing.T) {
	for name, stepClock := range map[string]func(*scenario){
		"source": stepSourceClockBack,
		"witness during the source's restart": func(s *scenario) {
			s.crashNode(nodeZ)
			s.cluster.GetNode(nodeA).GetClock().StepWall(time.Minute)
			s.restartNode(nodeZ)
		},
		"source before a restart of all nodes": func(s *scenario) {
			stepSourceClockBack(s)
			s.runFor(stepTimeout)
			s.restartWithClockStep(0, append([]ident.NodeID{nodeZ}, lossWitnesses...)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if err := newLossScenario(t).findFalseConflict(stepClock); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// X and Y commit after the recovery, in the term in which the log of Z ends.
func TestLongerLogCountsAsContained(t *testing.T) {
	s := newLossScenario(t)
	s.runFor(evidenceDelay)
	s.recoverAlone(nodeZ)
	s.commitWriter(x)
	s.requireChoice(nodeX, nodeY, nodeZ)
}

// The frames of Z, the only voter of the new generation, reach X and Y with a delay that exceeds the recovery's lead.
func TestDelayedAnswerHidesServingMajority(t *testing.T) {
	s := newLossScenario(t)
	s.partitionNode(nodeZ, lossWitnesses...)
	releaseX, releaseY := s.holdLinks(nodeX, nodeZ), s.holdLinks(nodeY, nodeZ)
	s.runFor(stepTimeout)
	s.partitionNode(nodeX, nodeY)
	s.runFor(stepTimeout)
	s.forceRecovery(nodeZ, shardX)
	s.restoreLinks()
	s.partitionNode(nodeZ, lossWitnesses...)
	s.commitWriter(x)
	s.partitionNode(nodeX, nodeY)
	s.runFor(progressTimeout)
	releaseX()
	releaseY()
	s.restoreLinks()
	s.runFor(progressTimeout)
	s.requireMajorityKept()
}

// X leads, and its appends reach Y only after X has stopped and Z has continued the shard.
func TestBufferedAppendConflicts(t *testing.T) {
	checkBufferedAppend(t, newScenario(t, withFixedPlacement, withReplicas(shardX, lossMembers...)))
}

func checkBufferedAppend(t *testing.T, s *scenario) {
	s.requireSetup(s.runUntil(progressTimeout, func() bool { return s.isServing(nodeX) }), "X does not lead")
	s.partitionNode(nodeY, append([]ident.NodeID{nodeZ}, lossWitnesses...)...)
	releaseLink := s.holdLinks(nodeY, nodeX)
	s.commitWriter(x)
	s.partitionNode(nodeX, append([]ident.NodeID{nodeZ}, lossWitnesses...)...)
	s.runFor(2 * stepTimeout)
	s.cluster.GetNode(nodeX).Pause()
	s.forceRecovery(nodeZ, shardX)
	s.runFor(time.Second)
	releaseLink()
	s.runFor(100 * time.Millisecond)
	s.crashNode(nodeX)
	s.restoreLinks()
	s.runFor(progressTimeout)
	if replica := s.getReplica(nodeY); replica.IsConflicting || !replica.Role.IsVoter() {
		t.Fatalf("Y has not rejoined: %+v", replica)
	}
	s.requireCommittedValue(1, x)
}

// X and Y commit after the recovery on Z. Y is then lost, and X is removed before it returns.
func TestRemovedNodeHidesConflict(t *testing.T) {
	s := newLossScenario(t)
	s.recoverAlone(nodeZ)
	s.commitWriter(x)
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.restoreLinks()
	s.runFor(progressTimeout)
	s.removeAndRestartNodeX()
	if replica := s.getReplica(nodeX); !replica.IsConflicting {
		t.Fatalf("X has not kept a conflicting replica: %+v", replica)
	}
	knownbug.ExpectFailure(t, "removed-node-conflict-unreported", s.findStaleRead())
}

// As in TestRemovalDeletesLastCopy, but X is also removed from the topology before it returns.
func TestRemovedNodeDeletesLastCopy(t *testing.T) {
	s := newReplacedLastCopyScenario(t)
	s.removeAndRestartNodeX()
	if !s.hasReplicaOfShardX(nodeX) {
		t.Fatal("node X has deleted the only replica with the commit")
	}
}

// X misses the election of its successor, so only that leader can tell that the group has X's commits.
func TestRemovedNodeDeletesContainedReplica(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, lossMembers...), func(config *harness.Config) { config.Settings.ReplacementDelay = 3 * time.Second })
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	s.crashNode(nodeX)
	s.runFor(progressTimeout)
	s.requireSetup(!s.getStatus(nodeY).Topology.GetGroup(shardX).Descriptor.HasMember(nodeX), "X is still a member")
	s.removeAndRestartNodeX()
	if s.hasReplicaOfShardX(nodeX) {
		t.Fatal("node X keeps a replica whose commits the group has")
	}
}

func (s *scenario) hasReplicaOfShardX(node ident.NodeID) bool {
	return slices.ContainsFunc(s.getStatus(node).Groups, func(replica consensus.GroupStatus) bool { return replica.Group == shardX })
}

// removeAndRestartNodeX removes X, which is down and no member of shardX, from the topology, and then starts it.
func (s *scenario) removeAndRestartNodeX() {
	layout := s.getStatus(nodeZ).Topology
	voters := [topology.ReplicaCount]string(layout.GetNodeNames(layout.GetGroup(shardX).Replicas))
	layout, err := layout.GetInitial().ApplyChanges(topology.Change{Kind: topology.ChangeRecordVoters, Group: "X", Voters: voters},
		topology.Change{Kind: topology.ChangeRemoveNode, Node: "X"})
	s.requireSetup(err == nil, "the removal of X is invalid: %v", err)
	s.cluster.GetNode(nodeZ).SetClusterFile(layout)
	s.restartNode(nodeZ)
	s.runFor(progressTimeout)
	s.restartNode(nodeX)
	s.runFor(progressTimeout)
}

// The source of a recovery is outside the placement, so it leaves the group before X and Y return.
func TestRemovedSourceCausesConflict(t *testing.T) {
	for _, hasLaterCommit := range []bool{false, true} {
		t.Run(fmt.Sprint("hasLaterCommit=", hasLaterCommit), func(t *testing.T) {
			const source = nodeQ + 1
			s := newScenario(t, func(config *harness.Config) { config.Topology = buildTopology(t, "spare") },
				withFixedPlacement, withReplicas(shardX, nodeX, nodeY, nodeQ))
			s.commitWriter(x)
			s.runFor(evidenceDelay)
			if !hasLaterCommit {
				s.crashNode(nodeX)
				s.crashNode(nodeY)
			}
			for _, node := range []ident.NodeID{source, nodeQ, nodeZ, nodeB} {
				s.partitionNode(node, nodeA, nodeX, nodeY, nodeP)
			}
			s.runFor(stepTimeout)
			s.forceRecovery(source, shardX)
			s.runFor(2 * progressTimeout)
			s.requireSetup(!s.cluster.GetNode(source).HasStoredGroup(shardX), "the source still stores the shard")
			var clockGain time.Duration
			if hasLaterCommit {
				s.commitWriter(x)
				clockGain = time.Minute
			}
			s.restartWithClockStep(clockGain, nodeX, nodeY)
			s.restoreLinks()
			s.runFor(3 * progressTimeout)
			if replica := s.getReplica(nodeX); replica.IsConflicting != hasLaterCommit || replica.Role.IsVoter() == hasLaterCommit {
				t.Fatalf("X has the replica %+v, expected IsConflicting=%t", replica, hasLaterCommit)
			}
		})
	}
}

// X takes a backward step of its monotonic clock for a forward step of its wall clock, and dates its last entry in the future.
func TestMonotonicStepConflicts(t *testing.T) {
	findConflict := func(t *testing.T, step time.Duration) error {
		s := newLossScenario(t)
		s.commitWriter(x)
		s.runFor(evidenceDelay)
		s.crashNode(nodeY)
		s.crashNode(nodeZ)
		s.runFor(stepTimeout)
		s.cluster.GetNode(nodeX).GetClock().StepMonotonic(step)
		s.runFor(stepTimeout)
		s.crashNode(nodeX)
		s.runFor(stepTimeout)
		s.forceRecovery(nodeP, shardX)
		s.runFor(progressTimeout)
		s.restartNode(nodeX)
		s.runFor(progressTimeout)
		if replica := s.getReplica(nodeX); replica.IsConflicting {
			return fmt.Errorf("node X has a conflicting replica: %+v", replica)
		}
		return nil
	}
	t.Run("no step", func(t *testing.T) {
		if err := findConflict(t, 0); err != nil {
			t.Fatal(err)
		}
	})
	t.Run("backward step", func(t *testing.T) {
		knownbug.ExpectFailure(t, "undated-replica-conflicts", findConflict(t, -2*time.Minute))
	})
}
