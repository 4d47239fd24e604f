package hazards

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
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

func (s *scenario) discardData(nodes ...ident.NodeID) {
	s.t.Helper()
	for _, node := range nodes {
		if err := s.cluster.GetNode(node).Discard(); err != nil {
			s.t.Fatalf("the discard on node %d failed: %v", node, err)
		}
	}
}

// requireMajorityKept fails unless the majority serves no state of the minority, stops, and has x=1 after a recovery there.
func (s *scenario) requireMajorityKept() {
	s.t.Helper()
	s.restoreLinks()
	s.requireNoStaleRead(time.Second)
	s.requireStopped(nodeA, nodeB, nodeX)
	if plan := s.recoverAt(nodeX); !plan.Abandoned.IsValid() || !plan.MayLoseCommits() {
		s.t.Fatal("the plan does not report that it gives up the commits of the minority")
	}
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

func applyToNodes(apply func(*harness.Node), nodes ...ident.NodeID) func(*scenario) {
	return func(s *scenario) {
		for _, node := range nodes {
			apply(s.cluster.GetNode(node))
		}
	}
}

func pauseNodes(nodes ...ident.NodeID) func(*scenario) {
	return applyToNodes((*harness.Node).Pause, nodes...)
}

func crashNodes(nodes ...ident.NodeID) func(*scenario) {
	return applyToNodes(func(node *harness.Node) { node.Crash(false) }, nodes...)
}

func waitFor(duration time.Duration) func(*scenario) {
	return func(s *scenario) { s.runFor(duration) }
}

// applyToLinks returns a fault that calls apply for the link from sender to each of receivers.
func applyToLinks(apply func(*harness.Link), sender ident.NodeID, receivers ...ident.NodeID) func(*scenario) {
	return func(s *scenario) {
		for _, receiver := range receivers {
			apply(s.cluster.GetLink(sender, receiver))
		}
	}
}

// meetingFaults surround a recovery on the minority, and a later commit of the majority.
type meetingFaults struct{ beforeRecovery, beforeCommit, afterCommit faultList }

func runMeetings(t *testing.T, tests map[string]meetingFaults) {
	for _, name := range slices.Sorted(maps.Keys(tests)) {
		t.Run(name, func(t *testing.T) {
			s := newMeetingScenario(t)
			s.partitionNode(nodeZ, nodeX, nodeY)
			s.injectFaults(tests[name].beforeRecovery)
			s.recoverMinority()
			s.injectFaults(tests[name].beforeCommit)
			s.commitWriter(x)
			s.injectFaults(tests[name].afterCommit)
			s.requireMajorityKept()
		})
	}
}

// No restart, pause or delay hides that the majority has committed after the recovery.
func TestRecoveryReplacesServingMajority(t *testing.T) {
	restartXAndY, restoreLinks := restartNodes(0, nodeX, nodeY), (*scenario).restoreLinks
	holdZ := applyToLinks((*harness.Link).Hold, nodeZ, majorityNodes...)
	releaseZ := applyToLinks((*harness.Link).Release, nodeZ, majorityNodes...)
	resumeXAndY := applyToNodes((*harness.Node).Resume, nodeX, nodeY)
	runMeetings(t, map[string]meetingFaults{
		"no fault": {},
		"restart":  {afterCommit: faultList{restartXAndY}},
		"pause": {
			beforeRecovery: faultList{pauseNodes(nodeX, nodeY)}, beforeCommit: faultList{resumeXAndY},
			afterCommit: faultList{crashNodes(nodeY), restartNodes(0, nodeX)},
		},
		"delayed frames": {
			beforeRecovery: faultList{holdZ, waitFor(stepTimeout)},
			afterCommit:    faultList{separateXAndY, waitFor(progressTimeout), releaseZ},
		},
		"delayed frames of the new generation": {afterCommit: faultList{
			crashNodes(nodeX, nodeY), holdZ, restoreLinks, func(s *scenario) { s.partitionNode(nodeSpare, majorityNodes...) },
			waitFor(stepTimeout), releaseZ, restartXAndY,
		}},
		"only the second voter meets": {afterCommit: faultList{
			crashNodes(nodeX, nodeZ), pauseNodes(nodeY), restoreLinks, waitFor(stepTimeout),
			resumeXAndY, waitFor(progressTimeout), restartNodes(0, nodeX, nodeZ),
		}},
	})
}

// Neither does any change of a clock.
func TestClockChangeHidesServingMajority(t *testing.T) {
	restartXAndY, gainWhileDown := restartNodes(0, nodeX, nodeY), faultList{restartNodes(time.Minute, nodeX, nodeY)}
	tests := map[string]meetingFaults{}
	for name, faults := range map[string]faultList{
		"step before restart":     {separateXAndY, stepWallClocks(time.Minute, nodeX, nodeY), restartXAndY},
		"source steps back":       {stepWallClocks(-time.Minute, nodeZ), restartXAndY},
		"source loses while down": {restartNodes(-time.Minute, nodeZ), restartXAndY},
		"source loses in a long outage": {
			separateXAndY, crashNodes(nodeZ), waitFor(3 * progressTimeout), restartNodes(-2*progressTimeout, nodeZ),
		},
		"loss while down":     {restartNodes(-time.Minute, nodeX, nodeY)},
		"gain while down":     gainWhileDown,
		"all gain while down": {restartNodes(time.Minute, majorityNodes...)},
		"monotonic step":      {separateXAndY, stepMonotonicClocks(time.Minute, nodeX, nodeY)},
		"opposite monotonic steps": {
			separateXAndY, stepMonotonicClocks(-time.Minute, nodeX, nodeY), stepMonotonicClocks(time.Minute, nodeX, nodeY),
			restartXAndY,
		},
		"slow source": {separateXAndY, func(s *scenario) {
			s.setClockRate(nodeZ, 0.1)
			s.runFor(3 * progressTimeout)
			s.setClockRate(nodeZ, 1)
		}},
		"step without Y":        {crashNodes(nodeY), stepWallClocks(time.Hour, nodeX)},
		"source step without Y": {crashNodes(nodeY), stepWallClocks(time.Hour, nodeZ)},
	} {
		tests[name] = meetingFaults{afterCommit: faults}
	}
	for name, faults := range map[string]faultList{
		"correction while down":  {stepWallClocks(-time.Minute, nodeX, nodeY)},
		"source steps equally":   {stepWallClocks(time.Minute, nodeZ)},
		"equal gains while down": {restartNodes(time.Minute, nodeZ)},
		"second voter gains":     {restartNodes(time.Minute, nodeSpare)},
		"source steps behind a one-way cut": {func(s *scenario) {
			s.restoreLinks()
			for _, node := range majorityNodes {
				s.cutLink(nodeZ, node)
			}
		}, stepWallClocks(time.Minute, nodeZ)},
	} {
		tests[name] = meetingFaults{beforeRecovery: faults, afterCommit: gainWhileDown}
	}
	tests["late correction while down"] = meetingFaults{
		beforeCommit: faultList{stepWallClocks(-time.Minute, nodeX, nodeY)}, afterCommit: gainWhileDown,
	}
	runMeetings(t, tests)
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

// commitWithBufferedAppend commits x2 on X and Z, while the frames of X wait in the buffers of Y.
func commitWithBufferedAppend(s *scenario) {
	s.cluster.GetLink(nodeX, nodeY).Hold()
	s.commitWriter(x2)
}

func requireRecoveredSide(s *scenario) {
	s.t.Helper()
	s.runFor(stepTimeout)
	s.waitUntilServing(append([]ident.NodeID{nodeZ}, lossWitnesses...)...)
	s.requireCommittedValue(1, x)
}

// X and Y stop before the recovery. Their return does not interrupt the recovered shard, and they rejoin after a discard.
func TestReturningNodeStopsRecoveredGroup(t *testing.T) {
	loseXAndY, releaseAppend := (*scenario).loseXAndY, applyToLinks((*harness.Link).Release, nodeX, nodeY)
	for name, test := range map[string]struct{ before, after faultList }{
		"no fault":          {before: faultList{loseXAndY}},
		"constant offset":   {before: faultList{stepWallClocks(time.Minute, nodeX, nodeY), loseXAndY}},
		"source steps":      {before: faultList{stepWallClocks(time.Minute, nodeZ), loseXAndY}},
		"monotonic step":    {before: faultList{stepMonotonicClocks(-2*time.Minute, nodeX), loseXAndY}},
		"source steps back": {faultList{loseXAndY}, faultList{stepWallClocks(-time.Minute, nodeZ)}},
		"witness steps":     {faultList{loseXAndY}, faultList{stepWallClocks(time.Minute, nodeA), restartNodes(0, nodeZ)}},
		"all restart": {
			faultList{loseXAndY},
			faultList{stepWallClocks(-time.Minute, nodeZ), restartNodes(0, nodeZ, nodeA, nodeB, nodeP, nodeQ)},
		},
		"brief return": {
			faultList{loseXAndY},
			faultList{restartNodes(0, nodeZ, nodeX), waitFor(deliveryDelay), crashNodes(nodeX), requireRecoveredSide},
		},
		"paused leader": {before: faultList{pauseNodes(nodeX), crashNodes(nodeY)}},
		"request at the paused leader": {faultList{pauseNodes(nodeX), crashNodes(nodeY)}, faultList{func(s *scenario) {
			s.cluster.GetNode(nodeX).Resume()
			s.submitBody(nodeX, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) error {
				return putRecords(a, false, 2, []record{x})
			})
		}}},
		"paused follower": {
			faultList{commitWithBufferedAppend, pauseNodes(nodeY), crashNodes(nodeX)}, faultList{releaseAppend},
		},
		"restarted follower": {
			faultList{restartNodes(0, nodeY), commitWithBufferedAppend, pauseNodes(nodeY), crashNodes(nodeX)},
			faultList{releaseAppend},
		},
		"partitioned follower": {
			faultList{
				func(s *scenario) { s.partitionNode(nodeY, nodeZ, nodeA, nodeB, nodeP, nodeQ) },
				commitWithBufferedAppend, pauseNodes(nodeX),
			},
			faultList{releaseAppend, waitFor(deliveryDelay), crashNodes(nodeX)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLossScenario(t)
			s.commitWriter(x)
			s.injectFaults(test.before)
			s.recoverAt(nodeZ)
			s.runFor(stepTimeout)
			s.injectFaults(test.after)
			s.injectFaults(faultList{applyToNodes((*harness.Node).Resume, nodeX, nodeY), applyToNodes((*harness.Node).Start, nodeX, nodeY)})
			s.requireStopped(nodeX, nodeY)
			requireRecoveredSide(s)
			s.discardData(nodeX, nodeY)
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
			s.recoverMinority()
			for range minorityRecoveryCount - 1 {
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

// requireRetained fails unless node stops, and still has the entry of shard X with index.
func (s *scenario) requireRetained(node ident.NodeID, index uint64) {
	s.t.Helper()
	s.requireStopped(node)
	if replica := s.readStoredReplica(node); replica == nil || replica.Last.Index < index {
		s.t.Fatalf("node %d has the replica %+v, expected one with entry %d", node, replica, index)
	}
}

// X and Y commit after the recovery, and stop. The other nodes of their side then join the recovered one, where the
// shard gets new voters.
func TestLostNodeDeletesOnlyCopy(t *testing.T) {
	for name, returnX := range map[string]func(*scenario){
		"member":     restartNodes(0, nodeX, nodeY, nodeZ),
		"clock gain": restartNodes(time.Minute, nodeX, nodeY),
		"removed":    (*scenario).removeAndRestartNodeX,
	} {
		t.Run(name, func(t *testing.T) {
			s := newMeetingScenario(t)
			s.recoverMinority()
			s.commitWriter(x)
			lastIndex := s.getReplica(nodeX).CommitIndex
			s.crashNode(nodeX)
			s.crashNode(nodeY)
			s.requireStopped(lossWitnesses...)
			s.discardData(lossWitnesses...)
			s.runFor(progressTimeout)
			returnX(s)
			s.requireRetained(nodeX, lastIndex)
			s.requireCommittedValue(0, x)
		})
	}
}

// The shard starts again without data, on nodes outside its placement. X returns with a clock that has stepped.
func TestEmptiedGroupDeletesReturningReplica(t *testing.T) {
	s := newLossScenario(t)
	s.commitWriter(x)
	lastIndex := s.getReplica(nodeX).CommitIndex
	s.injectFaults(faultList{crashNodes(nodeY, nodeZ), stepMonotonicClocks(-2*time.Minute, nodeX), crashNodes(nodeX)})
	s.recoverAt(nodeP)
	s.wipeDisks(nodeY, nodeZ)
	s.runFor(2 * progressTimeout)
	s.restartNode(nodeX)
	s.requireRetained(nodeX, lastIndex)
	s.commitWriter(x2)
}
