package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// Rule N1: fresh snapshots. In each test a client receives the commit of a 1, and then reads through Z, whose clock lags.

type readFunc func(a *activity.Activity) (int64, error)

func (r record) readCounter(a *activity.Activity) (int64, error) {
	value, err := a.Access(a.GetContext(), r.shard, r.newGet())
	return value.Counter, err
}

// laggingReader is a snapshot request at Z.
type laggingReader struct {
	s            *scenario
	releaseLinks func()
	call         *harness.Call
	// value is that of the procedure's last run.
	value int64
}

// stopClock nearly stops the clock of node, and holds the frames to it from all nodes but those in except.
func (s *scenario) stopClock(node ident.NodeID, except ...ident.NodeID) (releaseLinks func()) {
	s.setClockRate(node, 0.01)
	return s.holdLinks(node, slices.DeleteFunc([]ident.NodeID{nodeA, nodeB, nodeX, nodeY, nodeZ, nodeP, nodeQ},
		func(peer ident.NodeID) bool { return peer == node || slices.Contains(except, peer) })...)
}

func (s *scenario) newLaggingReader(except ...ident.NodeID) *laggingReader {
	return &laggingReader{s: s, releaseLinks: s.stopClock(nodeZ, except...)}
}

// submitRead returns once the snapshot has its timestamp. Z's clock then runs again.
func (r *laggingReader) submitRead(read readFunc) *laggingReader {
	r.s.t.Helper()
	r.s.setClockRate(nodeZ, 1)
	hasStarted := false
	r.call = r.s.submitBody(nodeZ, protocol.Request{Kind: protocol.RequestRunSnapshot}, func(a *activity.Activity) (err error) {
		hasStarted = true
		r.value, err = read(a)
		return err
	})
	r.s.requireSetup(r.s.runUntil(stepTimeout, func() bool { return hasStarted }), "the snapshot has not started")
	return r
}

// requireFreshOrRefused releases the frames to Z, and returns the response.
func (r *laggingReader) requireFreshOrRefused() protocol.Response {
	r.s.t.Helper()
	r.releaseLinks()
	response := r.s.waitForResponse(r.call)
	isAnswer := response.Err == nil || response.Err.Message == errApplication.Error()
	if isAnswer && r.value != 1 {
		r.s.t.Fatalf("a snapshot has the value %d and the error %v after the commit of 1 was acknowledged", r.value, response.Err)
	}
	return response
}

func (r *laggingReader) requireFresh() {
	r.s.t.Helper()
	if err := r.requireFreshOrRefused().Err; err != nil {
		r.s.t.Fatalf("the snapshot failed: %v", err)
	}
}

func TestSnapshotIgnoresLaterVersion(t *testing.T) {
	s := newScenario(t)
	reader := s.newLaggingReader()
	s.commitWriter(x)
	reader.submitRead(x.readCounter).requireFresh()
}

func TestSnapshotIgnoresLaterVote(t *testing.T) {
	s := newScenario(t)
	reader := s.newLaggingReader()
	writer := s.beginRoot(nodeB)
	writer.writeRecords(1, x)
	s.cluster.Schedule(4*deliveryDelay, s.holdLinks(nodeX, nodeB))
	writer.commitTransaction()
	reader.submitRead(x.readCounter).requireFresh()
}

func TestNestedReadOmitsWriters(t *testing.T) {
	s := newScenario(t)
	reader := s.newLaggingReader()
	s.commitWriter(x)
	reader.submitRead(func(a *activity.Activity) (value int64, _ error) {
		arguments := s.registerBody(func(callee *activity.Activity) (err error) {
			value, err = x.readCounter(callee)
			return err
		})
		results := make([]activity.Result, 1)
		a.RunCalls(a.GetContext(), []activity.Call{{Shard: shardY, Procedure: scriptProcedure, Arguments: arguments}}, results)
		return value, results[0].Err
	}).requireFresh()
}

func TestStaleSnapshotError(t *testing.T) {
	s := newScenario(t)
	reader := s.newLaggingReader()
	s.commitWriter(x)
	reader.submitRead(func(a *activity.Activity) (int64, error) {
		value, err := x.readCounter(a)
		if err == nil && value == 0 {
			err = errApplication
		}
		return value, err
	}).requireFresh()
}

func TestScanOmitsWriters(t *testing.T) {
	s := newScenario(t, func(config *harness.Config) {
		config.Procedures[scan.ProcedureName] = activity.AdaptBuiltin(scan.RunProcedure)
	})
	reader := s.newLaggingReader()
	s.commitWriter(x)
	reader.submitRead(func(a *activity.Activity) (sum int64, _ error) {
		for scanned, err := range scan.IterateInActivity(activity.Builtin{Activity: a}, scan.Range{Shards: []protocol.Owner{{Shard: shardX}}, Prefix: protocol.NewPrefix(protocol.SpaceSite, x.name)}) {
			if err != nil {
				return 0, err
			}
			sum += scanned.Value.Counter
		}
		return sum, nil
	}).requireFresh()
}

// The second run reads y, which the first did not. The nodes of y are ahead, and the others do not hear them until then.
func TestRepeatSkipsValidation(t *testing.T) {
	s := newScenario(t, withReplicas(coordinatorA, nodeA, nodeX, nodeP), withReplicas(shardX, nodeX, nodeA, nodeP), withReplicas(shardZ, nodeZ, nodeA, nodeP),
		withReplicas(coordinatorB, nodeB, nodeY, nodeQ), withReplicas(shardY, nodeY, nodeB, nodeQ))
	var releases []func()
	for _, node := range []ident.NodeID{nodeA, nodeX, nodeP, nodeZ} {
		releases = append(releases, s.holdLinks(node, nodeB, nodeY, nodeQ))
	}
	s.setClockRate(nodeB, 1.5)
	s.runFor(600 * time.Millisecond)
	s.commitWriter(y)
	reader := s.newLaggingReader(nodeB, nodeY, nodeQ)
	writer := s.beginRoot(nodeA)
	writer.writeRecords(1, x)
	writer.commitTransaction()
	reader.submitRead(func(a *activity.Activity) (int64, error) {
		if value, err := x.readCounter(a); err != nil || value == 0 {
			return value, err
		}
		for _, releaseLinks := range releases {
			s.cluster.Schedule(0, releaseLinks)
		}
		releases = nil
		return y.readCounter(a)
	}).requireFresh()
}

// X's lease holds on its own clock, which hears only Z.
func TestDeposedShardServesSnapshot(t *testing.T) {
	s := newScenario(t)
	reader := s.newLaggingReader(nodeX)
	releaseLinks := s.stopClock(nodeX, nodeZ)
	s.commitWriter(x)
	s.setClockRate(nodeX, 1)
	reader.submitRead(x.readCounter)
	s.runFor(deliveryDelay)
	releaseLinks()
	reader.requireFreshOrRefused()
}

// P succeeds B and commits. Z still takes B for the leader.
func TestDeposedCoordinatorAnswersQuery(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, nodeX, nodeA, nodeY))
	reader := s.newLaggingReader(nodeB, nodeX)
	releaseShard := s.holdLinks(nodeZ, nodeX)
	s.stopClock(nodeB, nodeZ)
	s.runFor(750 * time.Millisecond)
	writer := s.beginRoot(nodeP)
	s.requireSetup(writer.activity.GetTransactionID().Coordinator == coordinatorB, "P does not lead coordinator B")
	writer.writeRecords(1, x)
	releaseOutcome := s.holdLinks(nodeX, nodeP)
	writer.commitTransaction()
	s.setClockRate(nodeB, 1)
	reader.submitRead(x.readCounter)
	releaseShard()
	s.runFor(deliveryDelay)
	releaseOutcome()
	reader.requireFresh()
}

func TestQueryPredatesSnapshot(t *testing.T) {
	s := newScenario(t)
	s.commitWriter(y)
	s.beginSnapshot(nodeZ)
	s.runFor(deliveryDelay)
	reader := s.newLaggingReader()
	s.commitWriter(x)
	reader.submitRead(x.readCounter).requireFresh()
}

// All replicas of B restart from checkpoints that no longer have the delivered commit.
func TestCheckpointForgetsLastCommit(t *testing.T) {
	s := newScenario(t, withReplicas(coordinatorB, nodeB, nodeA, nodeY),
		func(config *harness.Config) { config.Settings.CheckpointInterval = 200 * time.Millisecond })
	reader := s.newLaggingReader()
	s.commitWriter(x)
	s.cutLink(nodeZ, nodeB)
	reader.submitRead(func(a *activity.Activity) (int64, error) {
		value, err := x.readCounter(a)
		s.cluster.Sleep(2 * time.Second)
		return value, err
	})
	for _, node := range []ident.NodeID{nodeB, nodeA, nodeY} {
		s.cluster.Schedule(800*time.Millisecond, func() {
			s.restartNode(node)
			s.restoreLinks()
		})
	}
	reader.requireFresh()
}

// The first snapshot is repeated, so the others have a margin.
func TestMarginAdvancesClock(t *testing.T) {
	s := newScenario(t)
	reader := s.newLaggingReader()
	s.runFor(deliveryDelay)
	s.commitWriter(x)
	reader.submitRead(x.readCounter).requireFresh()
	reader = &laggingReader{s: s, releaseLinks: func() {}}
	reader.submitRead(x.readCounter)
	s.requireClocksFollowRealTime(2 * deliveryDelay)
	reader.requireFresh()
}
