package hazards

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// The client renews as late as it may, and then vanishes. Its coordinator loses the shard just before the abort.
func TestUnrenewedTransactionExtended(t *testing.T) {
	const renewalInterval = 2900 * time.Millisecond
	s := newScenario(t)
	handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: shardX, Operation: x.newPut(2)})
	for range 4 {
		s.runFor(renewalInterval)
		if ended := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestRenew, Handles: []protocol.Handle{handle}}).Ended; len(ended) > 0 {
			t.Fatalf("a transaction that is renewed every %s has ended: %v", renewalInterval, ended[0].Cause)
		}
	}
	s.runFor(renewalInterval)
	s.partitionNode(nodeA, nodeX)
	s.requireReleasedWithin(deadline+protocol.NewSettings().SkewBound-renewalInterval, x)
}

// The successor restores one lock in each step, and so needs several deadlines for those of the reader.
func TestRestorationExpiresRenewedTransaction(t *testing.T) {
	const lockCount, maxStepInterval = 1500, 10 * time.Millisecond
	s := newScenario(t, withFixedPlacement, func(config *harness.Config) { config.Settings.StepBudget = 1 })
	reader, writer := s.beginRoot(nodeA), s.beginRoot(nodeA)
	for index := range lockCount {
		reader.readRecord(record{shard: shardX, name: strconv.Itoa(index)})
	}
	writer.writeRecords(2, x)
	successor := s.cluster.GetNode(nodeP)
	var throttleRemovals []func()
	for index := range successor.GetEngine().GetExecutors() {
		throttleRemovals = append(throttleRemovals, successor.ThrottleExecutor(index, maxStepInterval))
	}
	s.crashNode(nodeX)
	unrelated := record{shard: shardX, name: "unrelated"}
	s.requireSetup(s.tryWriter(2*deadline, 1, unrelated).Err != nil, "the restoration took less than %s", 2*deadline)
	for _, removeThrottle := range throttleRemovals {
		removeThrottle()
	}
	s.requireReleasedWithin(progressTimeout, unrelated)
	for _, root := range []*actor{writer, reader} {
		if response := root.tryCommit(); response.Err != nil {
			t.Fatalf("a transaction failed during the restoration: %v", response.Err)
		}
	}
	s.requireCommittedValue(2, x)
}

// The clocks take the delay for a symmetric one, so that of X settles behind the others by half of it.
func TestAsymmetricRouteDelaysRelease(t *testing.T) {
	const oneWayDelay, bound = 350 * time.Millisecond, 4800 * time.Millisecond
	s := newScenario(t, withFixedPlacement, withLease(2*time.Second), func(config *harness.Config) { config.Settings.ElectionTimeout = time.Second })
	for _, node := range s.cluster.GetNodes() {
		s.cluster.GetLink(node.GetID(), nodeX).Fault.ExtraDelay = oneWayDelay
	}
	// The earlier round trips count for two minutes.
	s.runFor(135 * time.Second)
	lag := s.getNow(nodeA).Sub(s.getNow(nodeX))
	s.requireSetup(lag > oneWayDelay/3, "the clock of X lags by %s", lag)
	for phase := time.Duration(0); phase < cohortPeriod; phase += cohortPeriod / 10 {
		s.runFor(2*cohortPeriod - s.cluster.GetTime()%cohortPeriod + phase)
		handle := s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestBegin}).Handle
		renewedAt := s.cluster.GetTime()
		s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: shardX, Operation: x.newPut(2)})
		s.runFor(renewedAt + deadline - deliveryDelay - s.cluster.GetTime())
		s.partitionNode(nodeA, nodeX)
		s.waitUntilUnlocked(nodeX)
		if delay := s.cluster.GetTime() - renewedAt; delay > bound {
			t.Errorf("the lock was released %s after the last renewal, expected at most %s", delay, bound)
		}
		s.restoreLinks()
	}
}

func withSkewBound(skewBound time.Duration) func(*harness.Config) {
	return func(config *harness.Config) { config.Settings.SkewBound = skewBound }
}

// The client vanishes, and its coordinator's leader is cut off just before the abort.
func TestSmallSkewBoundLimitsCleanup(t *testing.T) {
	const cutDelay = 2800 * time.Millisecond
	for _, skewBound := range []time.Duration{time.Millisecond, 250 * time.Millisecond, time.Second} {
		for phase := time.Duration(0); phase < cohortPeriod; phase += cohortPeriod / 4 {
			t.Run(fmt.Sprintf("%s/%s", skewBound, phase), func(t *testing.T) {
				s := newScenario(t, withFixedPlacement, withSkewBound(skewBound))
				handle := s.openRenewedHold()
				s.runFor(phase)
				renewedAt := s.cluster.GetTime()
				s.executeRequest(nodeA, newRenewal(handle))
				s.runFor(renewedAt + cutDelay - s.cluster.GetTime())
				s.partitionNode(nodeA, nodeX)
				s.waitUntilUnlocked(nodeX)
				if delay := s.cluster.GetTime() - renewedAt; delay > deadline+skewBound {
					t.Errorf("the lock was released %s after the last renewal, expected at most %s", delay, deadline+skewBound)
				}
			})
		}
	}
}

func TestRenewedHoldSurvivesFailoverWithSmallSkewBound(t *testing.T) {
	for _, interval := range []time.Duration{deadline / 6, deadline / 3} {
		for phase := time.Duration(0); phase < interval; phase += interval / 4 {
			t.Run(fmt.Sprintf("%s/%s", interval, phase), func(t *testing.T) {
				s := newScenario(t, withFixedPlacement, withSkewBound(250*time.Millisecond))
				handle := s.openRenewedHold()
				s.cluster.Schedule(3*interval+phase, func() { s.crashNode(nodeX) })
				for range 9 {
					s.executeRequest(nodeA, newRenewal(handle))
					s.runFor(interval)
				}
				s.requireHoldCommits(handle)
			})
		}
	}
}

func (s *scenario) waitUntilUnlocked(node ident.NodeID) {
	s.runUntil(progressTimeout, func() bool {
		return !slices.ContainsFunc(s.getStatus(node).Coordinators, func(usage protocol.Usage) bool { return usage.LockHolders > 0 })
	})
}

// The coordinator keeps its leader, so the holder's term stays current.
func TestPartitionHidesOrphanedHolders(t *testing.T) {
	s := newScenario(t, withFixedPlacement, withReplicas(shardX, nodeX, nodeY, nodeZ))
	handle := s.openRenewedHold()
	isCounted := func() bool {
		return slices.ContainsFunc(s.getStatus(nodeX).Coordinators, func(usage protocol.Usage) bool { return usage.IsUnextended })
	}
	countListed := func() int {
		return len(s.cluster.GetNode(nodeX).GetEngine().ListOrphans(func(ident.GroupID, uint32) bool { return false }, 10))
	}
	for range 2 * deadline / cohortPeriod {
		s.executeRequest(nodeA, newRenewal(handle))
		if s.runUntil(cohortPeriod, isCounted) || countListed() > 0 {
			t.Fatal("a renewed hold counts as an orphan")
		}
	}
	for _, node := range []ident.NodeID{nodeX, nodeY, nodeZ} {
		s.partitionNode(node, nodeA, nodeB, nodeP, nodeQ)
	}
	if !s.runUntil(deadline*2/3, isCounted) || countListed() != 1 {
		t.Fatalf("behind the partition, the holder is counted: %t, and listed %d times, expected once", isCounted(), countListed())
	}
}
