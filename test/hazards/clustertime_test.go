package hazards

import (
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/walltime"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// Rule N11: cluster time and commit deadlines. Q's wall clock is always correct.

func (s *scenario) getTrueTime() time.Duration { return s.cluster.GetNode(nodeQ).GetClock().GetWall() }

func (s *scenario) stepWallClocks(step time.Duration, nodes ...ident.NodeID) {
	for _, node := range nodes {
		s.cluster.GetNode(node).GetClock().StepWall(step)
	}
}

// startTimeReading reads cluster time at A. The result waits for it, and fails if it excludes the true time.
func (s *scenario) startTimeReading() (waitForWidth func() (time.Duration, *txerror.Error)) {
	var interval walltime.Interval
	start := s.getTrueTime()
	call := s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun}, func(a *activity.Activity) (err error) {
		interval, err = a.StartTimeReading().WaitForInterval()
		return err
	})
	return func() (time.Duration, *txerror.Error) {
		s.t.Helper()
		err := s.waitForResponse(call).Err
		if end := s.getTrueTime(); err == nil && (interval.Earliest > end || interval.Latest < start) {
			s.t.Fatalf("cluster time is from %s to %s after the start of a reading of %s", interval.Earliest-start, interval.Latest-start, end-start)
		}
		return interval.Latest - interval.Earliest, err
	}
}

// Three of seven sites are wrong. P and Q lead no group, and the four correct clocks include theirs.
func TestClusterTimeFollowsMinority(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		s.stepWallClocks(step, nodeA, nodeB, nodeX)
		if width, err := s.startTimeReading()(); err != nil || width > deliveryDelay {
			t.Fatalf("cluster time has the width %s and the error %v, expected that four correct clocks decide", width, err)
		}
		s.partitionNode(nodeA, nodeY, nodeZ)
		if _, err := s.startTimeReading()(); err != nil {
			t.Fatalf("the reading of five sites failed: %v", err)
		}
		s.partitionNode(nodeA, nodeB, nodeX)
		if _, err := s.startTimeReading()(); err == nil || err.Code != txerror.Unavailable {
			t.Fatalf("the reading of three sites has the error %v, expected unavailable", err)
		}
		s.stepWallClocks(-step, nodeA, nodeB, nodeX)
		s.restoreLinks()
		s.runFor(deadline)
	}
}

// P's site has no node, and the clocks of the other six are divided evenly.
func TestClusterTimeAwaitsRemovedSite(t *testing.T) {
	s := newScenario(t, withFixedPlacement, func(config *harness.Config) {
		layout := config.Topology
		moved, site := layout.GetNode(nodeP), layout.GetNode(nodeQ).Site
		layout.Sites[moved.Site].Nodes = nil
		moved.Site, layout.Sites[site].Nodes = site, []ident.NodeID{nodeP, nodeQ}
	})
	s.stepWallClocks(time.Hour, nodeA, nodeB, nodeX)
	start := s.getTrueTime()
	_, err := s.startTimeReading()()
	if duration := s.getTrueTime() - start; err != nil || duration >= walltime.ReadingTimeout {
		t.Fatalf("the reading took %s with the error %v, expected less than %s", duration, err, walltime.ReadingTimeout)
	}
}

// The answers to the first reading arrive after the second has begun.
func TestClusterTimeFromEarlierRound(t *testing.T) {
	s := newScenario(t)
	releaseLinks := s.holdLinks(nodeA, nodeB, nodeX, nodeY, nodeZ)
	waitForFirst := s.startTimeReading()
	s.runFor(deliveryDelay)
	waitForSecond := s.startTimeReading()
	s.runFor(roundTrip)
	releaseLinks()
	_, firstErr := waitForFirst()
	_, secondErr := waitForSecond()
	s.requireSetup(firstErr == nil && secondErr == nil, "the readings failed with %v and %v", firstErr, secondErr)
}

// openWithDeadline returns a transaction whose call at X has set a commit deadline in one second, and returned callErr.
func (s *scenario) openWithDeadline(callErr error) protocol.Handle {
	handle, milliseconds := s.openHold(), (s.getTrueTime() + time.Second).Milliseconds()
	s.waitForResponse(s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestCall, Handle: handle, Shard: shardX}, func(a *activity.Activity) error {
		return errors.Join(a.EmitEvent(a.GetContext(), encodeEvent("before", 1)), a.SetCommitDeadline(milliseconds),
			a.SetCommitDeadline(milliseconds+time.Hour.Milliseconds()), a.EmitEvent(a.GetContext(), encodeEvent("after", 1)), callErr)
	}))
	return handle
}

func TestCommitAfterDeadline(t *testing.T) {
	s := newScenario(t)
	s.stepWallClocks(-time.Hour, nodeA, nodeX)
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: s.openWithDeadline(nil)})
	for _, callErr := range []error{nil, errors.New("the call fails")} {
		handle := s.openWithDeadline(callErr)
		s.runFor(time.Second)
		err := s.waitForResponse(s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})).Err
		if (err != nil) != (callErr == nil) {
			t.Fatalf("the late commit has the error %v after a call with the error %v, expected exactly one", err, callErr)
		}
	}
	(&consumer{s: s}).requireKeys("before", "after")
}

// The clocks are read before the deadline, and their answers reach the coordinator after it.
func TestCommitAfterSlowTimeReading(t *testing.T) {
	const delay = 300 * time.Millisecond
	for name, isPaused := range map[string]bool{"links": false, "pause": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withFixedPlacement)
			handle := s.openWithDeadline(nil)
			s.runFor(time.Second - delay)
			releaseLinks := s.holdLinks(nodeA, nodeB, nodeY, nodeZ, nodeQ)
			commit := s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})
			s.runFor(deliveryDelay)
			if isPaused {
				s.cluster.GetNode(nodeA).Pause()
			}
			s.requireSetup(!s.runUntil(delay, commit.IsDone), "the commit did not wait for the clocks")
			releaseLinks()
			s.cluster.GetNode(nodeA).Resume()
			if err := s.waitForResponse(commit).Err; err == nil || err.Code != txerror.Expired {
				t.Fatalf("the decision after the deadline has the error %v, expected expired", err)
			}
		})
	}
}

func TestCommitDeadlineStaysWithChild(t *testing.T) {
	s := newScenario(t)
	root := s.beginRoot(nodeA)
	local := root.callShard(0)
	callee := local.callShard(shardX)
	winner := callee.startAlternatives(shardY, shardZ)[0]
	leaf := winner.callShard(0)
	s.requireSetup(leaf.activity.SetCommitDeadline(s.getTrueTime().Milliseconds()) == nil, "the deadline was refused")
	for _, a := range []*actor{leaf, winner, callee, local} {
		a.returnFromBody(nil)
	}
	if err := root.tryCommit().Err; err == nil || err.Code != txerror.Expired {
		t.Fatalf("the commit has the error %v, expected expired", err)
	}
}
