package shard

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/countercopy"
)

// After a failover every node asks the new leader for pages at once.
func TestLeaderLimitsCounterPages(t *testing.T) {
	const pollInterval, pollsPerInterval, expectedPageCount = 10 * time.Millisecond, 40, 80
	f := newQueryFixture(t, 1)
	f.node.CounterCopies = countercopy.NewStore([]string{"a"}, countercopy.MaxBytes)
	pageCount := 0
	for range time.Second / pollInterval {
		for index := range pollsPerInterval {
			// A poll that needs no page must not count against the limit.
			poll := &countercopy.Poll{Fingerprint: f.node.CounterCopies.Fingerprint, NeedsPage: index >= pollsPerInterval/2}
			read, err := f.leader.BeginPoll(poll, countercopy.AlignTimestamp(f.node.Clock.GetNow()))
			if err == nil {
				_, err = read.Step()
			}
			if err != nil || !read.IsFinished() || read.PageQuery != nil && !poll.NeedsPage {
				t.Fatalf("a poll with NeedsPage %t has the state %+v and the error %v", poll.NeedsPage, read, err)
			}
			if read.PageQuery != nil {
				pageCount++
			}
		}
		f.runFor(pollInterval)
	}
	if pageCount != expectedPageCount {
		t.Errorf("the leader has read %d pages in a second, expected %d", pageCount, expectedPageCount)
	}
}

func TestLeaderRefusesOtherDeclaration(t *testing.T) {
	f := newQueryFixture(t, 1)
	poll := &countercopy.Poll{Fingerprint: countercopy.NewDeclaration([]string{"a", "b"}).Fingerprint, NeedsPage: true}
	for _, prefixes := range [][]string{nil, {"a"}, {"ab"}, {"a", "b", "c"}} {
		f.node.CounterCopies = countercopy.NewStore(prefixes, countercopy.MaxBytes)
		if _, err := f.leader.BeginPoll(poll, countercopy.AlignTimestamp(f.node.Clock.GetNow())); err == nil {
			t.Errorf("a leader with the prefixes %q answers a poll for a and b", prefixes)
		}
	}
}
