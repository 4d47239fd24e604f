package shard

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// runBusyLeader commits an entry every 10 ms for duration. It returns the range of the lease that remains after each.
func (r *testReplica) runBusyLeader(duration time.Duration) (lowest, highest time.Duration) {
	const interval = 10 * time.Millisecond
	lowest = time.Hour
	for range duration / interval {
		r.node.AdvanceClock(interval)
		putCoordinatorTime(r.leader.batcher.BeginRecord(recordCohort), testID.Coordinator, 0)
		r.commitProposals()
		remaining := r.lease.Sub(r.node.Clock.GetNow())
		lowest, highest = min(lowest, remaining), max(highest, remaining)
	}
	return lowest, highest
}

func TestBusyLeaderTakesShortLeasesUnlessItsLogIsSlow(t *testing.T) {
	r, lease := newTestReplica(t, nil), protocol.NewSettings().Lease
	r.BecomeLeader(1)
	r.runBusyLeader(slowLogMemory + lease)
	if lowest, highest := r.runBusyLeader(time.Second); lowest < lease*3/5 || highest > lease*7/10 {
		t.Errorf("with prompt commits, %s to %s of the lease %s remained, expected 60%% to 70%%", lowest, highest, lease)
	}
	for range 3 {
		r.node.AdvanceClock(lease / 10)
		r.leader.Advance()
	}
	r.commitProposals()
	if lowest, _ := r.runBusyLeader(slowLogMemory / 2); lowest < lease*4/5 {
		t.Errorf("after a slow commit, %s of the lease %s remained, expected at least 80%%", lowest, lease)
	}
}
