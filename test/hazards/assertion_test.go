package hazards

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// requireConsistentView fails if two reads in one view both succeeded and returned different values.
func (s *scenario) requireConsistentView(first, second result) {
	s.t.Helper()
	if first.err == nil && second.err == nil && first.value != second.value {
		s.t.Fatalf("one view has %s=%d and then %s=%d", first.record.name, first.value, second.record.name, second.value)
	}
}

// requireCommittedValue reads records under locks, in a new transaction.
func (s *scenario) requireCommittedValue(expected int64, records ...record) {
	s.t.Helper()
	for _, r := range records {
		var value protocol.Value
		response := s.retryTransaction(progressTimeout, func(a *activity.Activity) (err error) {
			value, err = a.Access(a.GetContext(), r.shard, r.newGet())
			return err
		})
		s.requireSetup(response.Err == nil, "%s is not readable after %s: %v", r.name, progressTimeout, response.Err)
		if value.Counter != expected {
			s.t.Fatalf("the committed value of %s is %d, expected %d", r.name, value.Counter, expected)
		}
	}
}

// requireTimestampOrder fails if both transactions committed, and their timestamps contradict their serial order.
func (s *scenario) requireTimestampOrder(earlier, later protocol.Response) {
	s.t.Helper()
	if earlier.Err == nil && later.Err == nil && earlier.Timestamp >= later.Timestamp {
		s.t.Fatalf("the earlier transaction has commit timestamp %d and the later one %d", earlier.Timestamp, later.Timestamp)
	}
}

// requireReleasedWithin fails unless a writer can take r within bound.
func (s *scenario) requireReleasedWithin(bound time.Duration, r record) {
	s.t.Helper()
	if response := s.tryWriter(bound, 1, r); response.Err != nil {
		s.t.Fatalf("%s is not writable after %s: %v", r.name, bound, response.Err)
	}
}

// requireClocksFollowRealTime runs the cluster for duration. No fence clock may get ahead of the time
// since the cluster started, which is what correct clocks read.
func (s *scenario) requireClocksFollowRealTime(duration time.Duration) {
	s.t.Helper()
	// The origin is measured from the same clocks, so it would absorb a lead that they had from the start.
	if s.clockOrigin < 0 {
		s.t.Errorf("the fence clocks started %s ahead of real time", -s.clockOrigin)
	}
	s.runUntil(duration, func() bool {
		for _, node := range s.cluster.GetNodes() {
			if lead := s.clockOrigin + time.Duration(s.getNow(node.GetID())) - s.cluster.GetTime(); lead > time.Millisecond {
				s.t.Errorf("the fence clock of node %d is %s ahead of real time", node.GetID(), lead)
			}
		}
		return s.t.Failed()
	})
	if s.t.Failed() {
		s.t.FailNow()
	}
}
