package hazards

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// In these tests an operator recovers the cluster on Z and nodeSpare, which are only cut off, while majorityNodes go on.
const nodeSpare = nodeQ + 1

var majorityNodes = []ident.NodeID{nodeA, nodeB, nodeX, nodeY, nodeP, nodeQ}

func withSpareNode(t *testing.T) func(*harness.Config) {
	return func(config *harness.Config) { config.Topology = buildTopology(t, "spare") }
}

func newMeetingScenario(t *testing.T) *scenario {
	return newScenario(t, withSpareNode(t), withFixedPlacement, withReplicas(shardX, lossMembers...))
}

func (s *scenario) partitionMinority(nodes ...ident.NodeID) {
	s.partitionNode(nodeZ, nodes...)
	s.partitionNode(nodeSpare, nodes...)
}

func (s *scenario) recoverMinority() {
	s.t.Helper()
	s.partitionMinority(majorityNodes...)
	s.runFor(stepTimeout)
	s.recoverAt(nodeZ)
	s.waitUntilServing(nodeZ, nodeSpare)
}

// requireStopped restores the links, and fails unless nodes then stop for another generation.
func (s *scenario) requireStopped(nodes ...ident.NodeID) {
	s.t.Helper()
	s.restoreLinks()
	for _, node := range nodes {
		if !s.runUntil(progressTimeout, func() bool { return s.cluster.GetNode(node).GetPhase() == generation.PhaseStopped }) {
			s.t.Fatalf("node %d has not stopped after the sides have met", node)
		}
	}
}

// requireMajorityKept fails unless the majority serves no state of the minority, stops, and has x=1 after a recovery there.
func (s *scenario) requireMajorityKept() {
	s.t.Helper()
	s.restoreLinks()
	s.requireNoStaleRead(time.Second)
	s.requireStopped(nodeA, nodeB, nodeX)
	s.recoverAt(nodeX)
	s.requireCommittedValue(1, x)
	s.requireStopped(nodeZ, nodeSpare)
}

func (s *scenario) restartWithClockStep(step time.Duration, nodes ...ident.NodeID) {
	for _, node := range nodes {
		s.crashNode(node)
		s.cluster.GetNode(node).GetClock().StepWall(step)
		s.restartNode(node)
	}
}

// stepClocks returns a fault that applies step, a method of harness.Clock, to the running nodes.
func stepClocks(step func(*harness.Clock, time.Duration), size time.Duration, nodes ...ident.NodeID) func(*scenario) {
	return func(s *scenario) {
		for _, node := range nodes {
			step(s.cluster.GetNode(node).GetClock(), size)
		}
		s.runFor(time.Second)
	}
}

func stepWallClocks(size time.Duration, nodes ...ident.NodeID) func(*scenario) {
	return stepClocks((*harness.Clock).StepWall, size, nodes...)
}

func stepMonotonicClocks(size time.Duration, nodes ...ident.NodeID) func(*scenario) {
	return stepClocks((*harness.Clock).StepMonotonic, size, nodes...)
}

func restartNodes(clockStep time.Duration, nodes ...ident.NodeID) func(*scenario) {
	return func(s *scenario) { s.restartWithClockStep(clockStep, nodes...) }
}

func separateXAndY(s *scenario) {
	s.partitionNode(nodeX, nodeY)
	s.runFor(stepTimeout)
}

type faultList []func(*scenario)

func (s *scenario) injectFaults(faults faultList) {
	for _, inject := range faults {
		inject(s)
	}
}

// The majority commits after the recovery. before precedes the recovery, and after follows the commit.
func TestRecoveryReplacesServingMajority(t *testing.T) {
	restartXAndY, gainWhileDown := restartNodes(0, nodeX, nodeY), restartNodes(time.Minute, nodeX, nodeY)
	tests := map[string]struct{ before, after faultList }{
		"no fault":                {},
		"restart":                 {after: faultList{restartXAndY}},
		"step before restart":     {after: faultList{separateXAndY, stepWallClocks(time.Minute, nodeX, nodeY), restartXAndY}},
		"source steps back":       {after: faultList{stepWallClocks(-time.Minute, nodeZ), restartXAndY}},
		"source loses while down": {after: faultList{restartNodes(-time.Minute, nodeZ), restartXAndY}},
		"loss while down":         {after: faultList{restartNodes(-time.Minute, nodeX, nodeY)}},
		"gain while down":         {after: faultList{gainWhileDown}},
		"all gain while down":     {after: faultList{restartNodes(time.Minute, majorityNodes...)}},
		"correction while down":   {faultList{stepWallClocks(-time.Minute, nodeX, nodeY)}, faultList{gainWhileDown}},
		"source steps equally":    {faultList{stepWallClocks(time.Minute, nodeZ)}, faultList{gainWhileDown}},
		"equal gains while down":  {faultList{restartNodes(time.Minute, nodeZ)}, faultList{gainWhileDown}},
		"second voter gains":      {faultList{restartNodes(time.Minute, nodeSpare)}, faultList{gainWhileDown}},
		"monotonic step":          {after: faultList{separateXAndY, stepMonotonicClocks(time.Minute, nodeX, nodeY)}},
		"opposite monotonic steps": {after: faultList{separateXAndY,
			stepMonotonicClocks(-time.Minute, nodeX, nodeY), stepMonotonicClocks(time.Minute, nodeX, nodeY), restartXAndY}},
		"slow source": {after: faultList{separateXAndY, func(s *scenario) {
			s.setClockRate(nodeZ, 0.1)
			s.runFor(progressTimeout)
			s.setClockRate(nodeZ, 1)
		}}},
		"step without Y": {after: faultList{func(s *scenario) { s.crashNode(nodeY) }, stepWallClocks(time.Hour, nodeX)}},
	}
	for _, name := range slices.Sorted(maps.Keys(tests)) {
		t.Run(name, func(t *testing.T) {
			s := newMeetingScenario(t)
			s.partitionNode(nodeZ, nodeX, nodeY)
			s.injectFaults(tests[name].before)
			s.recoverMinority()
			s.commitWriter(x)
			s.injectFaults(tests[name].after)
			s.requireMajorityKept()
		})
	}
}

// The majority has replaced Z, so no member of shard X is on the side of the recovery.
func TestReplacedSourceHidesServingMajority(t *testing.T) {
	s := newScenario(t, withSpareNode(t), withReplicas(shardX, lossMembers...),
		func(config *harness.Config) { config.Settings.ReplacementDelay = 3 * time.Second })
	s.recoverMinority()
	s.runFor(progressTimeout)
	s.requireSetup(!slices.Contains(s.getStatus(nodeX).Topology.GetGroup(shardX).Replicas, nodeZ), "Z is still a voter")
	s.commitWriter(x)
	s.restartWithClockStep(time.Minute, majorityNodes...)
	s.requireMajorityKept()
}

// X and Y stop before the recovery. No change of a clock lets their return interrupt the recovered shard.
func TestReturningNodeStopsRecoveredGroup(t *testing.T) {
	for name, test := range map[string]struct{ before, after faultList }{
		"no fault":          {},
		"constant offset":   {before: faultList{stepWallClocks(time.Minute, nodeX, nodeY)}},
		"source steps":      {before: faultList{stepWallClocks(time.Minute, nodeZ)}},
		"monotonic step":    {before: faultList{stepMonotonicClocks(-2*time.Minute, nodeX)}},
		"source steps back": {after: faultList{stepWallClocks(-time.Minute, nodeZ)}},
		"witness steps":     {after: faultList{stepWallClocks(time.Minute, nodeA), restartNodes(0, nodeZ)}},
		"all restart":       {after: faultList{stepWallClocks(-time.Minute, nodeZ), restartNodes(0, nodeZ, nodeA, nodeB, nodeP, nodeQ)}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLossScenario(t)
			s.commitWriter(x)
			s.injectFaults(test.before)
			s.loseXAndY()
			s.recoverAt(nodeZ)
			s.runFor(stepTimeout)
			s.injectFaults(test.after)
			s.restartWithClockStep(0, nodeX, nodeY)
			s.requireStopped(nodeX, nodeY)
			s.requireCommittedValue(1, x)
			s.wipeDisks(nodeX, nodeY)
			s.runFor(progressTimeout)
			s.waitUntilServing(nodeX)
			s.requireCommittedValue(1, x)
		})
	}
}

// The log of Z lacks the acknowledgement of a commit of coordinator A, so Z would send its outcomes to X unasked. X has an
// intent of the majority, and reaches Z before the other nodes do.
func TestPartialMeetingTearsCommit(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, progressTimeout} {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScenario(t, withSpareNode(t), withFixedPlacement, withReplicas(coordinatorA, nodeA, nodeB, nodeZ))
			writer := s.beginRoot(nodeA)
			writer.writeRecords(1, x2)
			release := s.holdLinks(nodeA, nodeX)
			writer.commitTransaction()
			s.partitionMinority(majorityNodes...)
			release()
			s.recoverMinority()

			writer = s.beginRoot(nodeA)
			writer.writeRecords(1, x, y)
			release = s.holdLinks(nodeX, nodeA, nodeB)
			writer.commitTransaction()
			s.restoreLinks()
			s.partitionMinority(nodeA, nodeB, nodeY, nodeP, nodeQ)
			s.runFor(delay)
			s.restoreLinks()
			s.runFor(stepTimeout)
			release()
			s.requireMajorityKept()
			s.requireCommittedValue(1, y)
		})
	}
}

// B reaches Z, the home of shard X, a second before the others do. Z may have received their frames for long.
func TestRecoveredShardServesOtherSide(t *testing.T) {
	for _, oneWayPeriod := range []time.Duration{0, progressTimeout} {
		t.Run(oneWayPeriod.String(), func(t *testing.T) {
			s := newScenario(t, withSpareNode(t), withFixedPlacement, withReplicas(shardX, nodeZ, nodeX, nodeY))
			s.recoverMinority()
			s.commitWriter(x)
			s.restoreLinks()
			for _, node := range majorityNodes {
				s.cutLink(nodeZ, node)
				s.cutLink(nodeSpare, node)
			}
			s.runFor(oneWayPeriod)
			s.restoreLinks()
			s.partitionMinority(nodeA, nodeX, nodeY, nodeP, nodeQ)
			s.requireNoStaleRead(time.Second)
			s.requireMajorityKept()
		})
	}
}

// Each side has had one recovery, or the minority several.
func TestRecoveriesOnBothSides(t *testing.T) {
	for name, minorityRecoveryCount := range map[string]int{"equal counters": 1, "repeated recovery": 3} {
		t.Run(name, func(t *testing.T) {
			s := newMeetingScenario(t)
			for range minorityRecoveryCount {
				s.requireSetup(s.cluster.GetNode(nodeZ).Freeze() == nil, "Z is not frozen")
				s.recoverMinority()
			}
			s.recoverAt(nodeX)
			s.runFor(stepTimeout)
			s.commitWriter(x)
			s.requireMajorityKept()
		})
	}
}

// X and Y commit after the recovery. Y is then lost, and X is removed before it returns.
func TestRemovedNodeHidesConflict(t *testing.T) {
	s := newMeetingScenario(t)
	s.recoverMinority()
	s.commitWriter(x)
	lastIndex := s.getReplica(nodeX).CommitIndex
	s.crashNode(nodeX)
	s.crashNode(nodeY)
	s.wipeDisks(lossWitnesses...)
	s.restoreLinks()
	s.runFor(progressTimeout)
	s.removeAndRestartNodeX()
	s.requireStopped(nodeX)
	if replica := s.readStoredReplica(nodeX); replica == nil || replica.Last.Index < lastIndex {
		t.Fatalf("X has the replica %+v, expected one with entry %d", replica, lastIndex)
	}
}
