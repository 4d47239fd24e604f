package simulation_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// These tests cover the availability and the cost of fresh snapshots (rule N1). test/hazards covers their safety.

func (s *scenario) submitSnapshot(node ident.NodeID, body activityBody) *harness.Call {
	return s.GetNode(node).Submit(&protocol.Request{Kind: protocol.RequestRunSnapshot, Procedure: procedureName, Arguments: s.registerBody(body)})
}

// newReader returns a body that reads the counter x at each of sites in turn, and stores the last one in value.
func (s *scenario) newReader(value *int64, sites ...int) activityBody {
	return func(a *activity.Activity) (err error) {
		for index := 0; index < len(sites) && err == nil; index++ {
			*value, err = s.readCounter(a, sites[index], "x")
		}
		return err
	}
}

// startIncrements makes each of nodes increment the counter x at site every 10 ms, for duration. It returns the acknowledged value.
func (s *scenario) startIncrements(site int, duration time.Duration, nodes ...ident.NodeID) (acknowledged *int64) {
	s.commitTransaction(nodes[0], func(a *activity.Activity) error { return s.writeCounter(a, site, "x", 0) })
	increment := func(a *activity.Activity) error {
		operation := protocol.Operation{Kind: protocol.OperationAdd, Key: protocol.Key{Name: "x"}, Delta: 1, Ceiling: math.MaxInt64}
		_, err := a.Access(context.Background(), s.getShard(site), operation)
		return err
	}
	acknowledged = new(int64)
	for _, node := range nodes {
		for range duration / (10 * time.Millisecond) {
			s.Schedule(s.DrawDuration(duration), func() {
				s.Spawn(func() {
					if s.submitTransaction(node, increment).WaitForResponse().Err == nil {
						*acknowledged++
					}
				})
			})
		}
	}
	return acknowledged
}

func (s *scenario) countRepeats(node ident.NodeID) uint64 {
	return s.GetNode(node).GetEngine().GetStatus().Counters.RepeatedSnapshots
}

// delayDistantLinks adds delay to the links between nodes that are no neighbours on the ring.
func (s *scenario) delayDistantLinks(delay time.Duration) {
	for from := range ident.NodeID(siteCount) {
		for distance := ident.NodeID(2); distance < siteCount-1; distance++ {
			s.GetLink(from+1, (from+distance)%siteCount+1).Fault.ExtraDelay = delay
		}
	}
}

// The second read arrives when its record has many versions above the snapshot's timestamp.
func TestSnapshotsOfHotRecordsRunOnce(t *testing.T) {
	t.Parallel()
	const warmupCount, snapshotCount = 10, 40
	s := startScenario(t, protocol.NewSettings())
	s.delayDistantLinks(30 * time.Millisecond)
	acknowledged := s.startIncrements(5, 10*time.Second, 2, 4, 5)
	var warmupRepeats uint64
	for index := range warmupCount + snapshotCount {
		if index == warmupCount {
			warmupRepeats = s.countRepeats(1)
		}
		var value int64
		minimum := *acknowledged
		if response := s.waitForResponse(s.submitSnapshot(1, s.newReader(&value, 4, 5))); response.Err != nil || value < minimum {
			t.Fatalf("a snapshot has x=%d and error %v, expected at least %d", value, response.Err, minimum)
		}
	}
	if repeats := s.countRepeats(1) - warmupRepeats; warmupRepeats == 0 || repeats > 1 {
		t.Errorf("%d of the first %d snapshots and %d of the next %d were repeated, expected some and then at most 1",
			warmupRepeats, warmupCount, repeats, snapshotCount)
	}
	s.RunFor(3 * time.Second)
}

// submitSlowSnapshot reads x at site 5 and then sleeps for duration. runStarts has the clock of node 1 at the start of each run.
func (s *scenario) submitSlowSnapshot(value *int64, duration time.Duration, runStarts *[]clock.Timestamp) *harness.Call {
	return s.submitSnapshot(1, func(a *activity.Activity) error {
		*runStarts = append(*runStarts, s.GetNode(1).GetEngine().GetStatus().Now)
		read, err := s.readCounter(a, 5, "x")
		if err == nil {
			*value = read
			s.Sleep(duration)
		}
		return err
	})
}

func TestRepeatReadsAtTheClock(t *testing.T) {
	t.Parallel()
	const runDuration = 200 * time.Millisecond
	s := startScenario(t, protocol.NewSettings())
	s.delayDistantLinks(30 * time.Millisecond)
	s.startIncrements(5, 2*time.Second, 4)
	s.RunFor(time.Second)
	var runStarts []clock.Timestamp
	response := s.waitForResponse(s.submitSlowSnapshot(new(int64), runDuration, &runStarts))
	if response.Err != nil || len(runStarts) != 2 || runStarts[1].Sub(response.Timestamp) < runDuration/4 {
		t.Errorf("the snapshot has timestamp %d and error %v after runs at %d, expected a second run well above that timestamp",
			response.Timestamp, response.Err, runStarts)
	}
	s.RunFor(3 * time.Second)
}

// All coordinators write x, and their answers suddenly come later than the margin predicts.
func TestStaleRunDelaysItsRepeat(t *testing.T) {
	t.Parallel()
	const warmupCount, runDuration = 200, 500 * time.Millisecond
	s := startScenario(t, protocol.NewSettings())
	s.delayDistantLinks(30 * time.Millisecond)
	acknowledged := s.startIncrements(5, 3*time.Second, 1, 2, 3, 4, 5, 6, 7)
	for range warmupCount {
		s.submitSnapshot(1, s.newReader(new(int64), 5))
		s.RunFor(5 * time.Millisecond)
	}
	s.RunFor(500 * time.Millisecond)
	s.delayDistantLinks(90 * time.Millisecond)
	var value int64
	var runStarts []clock.Timestamp
	minimum := *acknowledged
	if response := s.waitForResponse(s.submitSlowSnapshot(&value, runDuration, &runStarts)); response.Err != nil || value < minimum {
		t.Fatalf("the snapshot has x=%d and error %v, expected at least %d", value, response.Err, minimum)
	}
	if len(runStarts) != 2 || runStarts[1].Sub(runStarts[0]) >= runDuration {
		t.Errorf("the runs started at %d, expected two within %s", runStarts, runDuration)
	}
	if counters := s.GetNode(1).GetEngine().GetStatus().Counters; counters.Aborts+counters.AbortsByCode[txerror.Canceled] > 0 {
		t.Errorf("the node counts %d aborts, and by code %d, expected none", counters.Aborts, counters.AbortsByCode)
	}
	s.RunFor(3 * time.Second)
}

// Coordinator 1 commits above the snapshot's timestamp, so the shard names it. It never answers.
func TestDeadCoordinatorBlocksNoSnapshotWithoutItsPreparedWriter(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.cutLinks(4, 7, 1, 2)
	var value int64
	hasCommitted := false
	snapshot := s.submitSnapshot(4, func(a *activity.Activity) error {
		s.sleepUntil(func() bool { return hasCommitted })
		return s.newReader(&value, 5)(a)
	})
	s.commitTransaction(1, func(a *activity.Activity) error { return s.writeCounter(a, 5, "x", 1) })
	s.RunFor(50 * time.Millisecond)
	s.GetNode(1).Crash(true)
	s.GetNode(2).Crash(true)
	hasCommitted = true
	if response := s.waitForResponse(snapshot); response.Err != nil || value != 1 {
		t.Fatalf("the snapshot that overlaps the crash has x=%d and error %v, expected x=1", value, response.Err)
	}
	start := s.GetTime()
	response := s.waitForResponse(s.submitSnapshot(4, s.newReader(&value, 5)))
	if latency := s.GetTime() - start; response.Err != nil || latency > 50*time.Millisecond {
		t.Fatalf("a later snapshot took %s and has error %v, expected no wait", latency, response.Err)
	}
}

func TestFollowerForwardsQueryAroundCutLink(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.cutLinks(4, 1)
	s.delayDistantLinks(50 * time.Millisecond)
	acknowledged := s.startIncrements(5, 5*time.Second, 1)
	s.RunFor(time.Second)
	var value int64
	minimum := *acknowledged
	if err := s.waitForResponse(s.submitSnapshot(4, s.newReader(&value, 5))).Err; err != nil || value < minimum {
		t.Errorf("the snapshot has x=%d and error %v, expected at least %d", value, err, minimum)
	}
	s.RunFor(5 * time.Second)
}

func TestSnapshotIsRefusedWhileItsWriterIsUnreachable(t *testing.T) {
	t.Parallel()
	settings := protocol.NewSettings()
	settings.IsPlacementFixed = true // A detour would reach the writer.
	s := startScenario(t, settings)
	s.cutLinks(4, 7, 1, 2)
	s.delayDistantLinks(50 * time.Millisecond)
	s.startIncrements(5, 5*time.Second, 1)
	s.RunFor(200 * time.Millisecond)
	refused, cancelled := s.submitSnapshot(4, s.newReader(new(int64), 5)), s.submitSnapshot(4, s.newReader(new(int64), 5))
	s.RunFor(300 * time.Millisecond)
	cancelled.Cancel()
	if s.RunFor(20 * time.Millisecond); !cancelled.IsDone() {
		t.Error("a cancelled snapshot still waits for the coordinator")
	} else if err := cancelled.WaitForResponse().Err; err == nil || err.Code != txerror.Canceled {
		t.Errorf("the cancelled snapshot has the error %v, expected the code canceled", err)
	}
	if err := s.waitForResponse(refused).Err; err == nil || err.Code != txerror.Unavailable {
		t.Errorf("the snapshot has error %v, expected unavailable", err)
	}
	s.RunFor(3 * time.Second)
}

func TestSnapshotsMakeNoIdleCoordinatorWrite(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.commitTransaction(1, func(a *activity.Activity) error { return s.writeCounter(a, 5, "x", 1) })
	s.RunFor(11 * time.Second)
	listAppliedIndexes := func() (indexes []uint64) {
		for index, node := range s.GetNodes() {
			for _, group := range node.GetEngine().GetStatus().Groups {
				if slices.Contains(s.topology.Sites[index].Coordinators, group.Group) {
					indexes = append(indexes, group.AppliedIndex)
				}
			}
		}
		return indexes
	}
	expected := listAppliedIndexes()
	for range 10 {
		if err := s.waitForResponse(s.submitSnapshot(4, s.newReader(new(int64), 5))).Err; err != nil {
			t.Fatal(err)
		}
	}
	if actual := listAppliedIndexes(); !slices.Equal(actual, expected) {
		t.Errorf("the coordinators' applied indexes are %v, expected %v", actual, expected)
	}
}
