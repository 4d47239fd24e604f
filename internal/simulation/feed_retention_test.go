package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestChangeExpiresOnlyBeyondRetention(t *testing.T) {
	s := startSimulation(t)
	c := s.workload.newConsumer(1)
	c.settings.FeedRetention, c.settings.FeedRetentionBytes = 2*time.Second, 200
	addChange := func(coordinator ident.GroupID) clock.Timestamp {
		s.cluster.RunFor(10 * time.Millisecond)
		added, timestamp := c.newTransaction(false).transaction, c.getHighestClock()
		added.id.Coordinator, added.LoggedTimestamp, added.Root.Event = coordinator, int64(timestamp), strings.Repeat("k", 100)
		return timestamp
	}
	requireLastExpired := func(expected clock.Timestamp) {
		t.Helper()
		if actual := c.findLastExpired(); actual != expected {
			t.Fatalf("findLastExpired returned %d, expected %d", actual, expected)
		}
	}
	first := addChange(1)
	addChange(1)
	addChange(2)
	requireLastExpired(0)
	last := addChange(1)
	s.cluster.RunFor(time.Second)
	requireLastExpired(first)
	s.cluster.RunFor(1100 * time.Millisecond)
	requireLastExpired(last)
}
