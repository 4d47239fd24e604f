package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// The worst case for a client that vanishes: the coordinator is cut off just before the abort, one deadline after the last renewal.
func TestAbandonedTransactionIsReleasedWithinBoundOfItsLastRenewal(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name        string
		elimination protocol.Elimination
		maxDelay    time.Duration
	}{
		{"hybrid", protocol.EliminationHybrid, 4620 * time.Millisecond},
		{"eager", protocol.EliminationEager, 6470 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			settings := protocol.NewSettings()
			settings.Elimination = test.elimination
			var longestDelay time.Duration
			for offset := time.Duration(0); offset < settings.CohortPeriod; offset += settings.CohortPeriod / 5 {
				longestDelay = max(longestDelay, measureReleaseAfterRenewal(t, settings, offset))
			}
			if longestDelay > test.maxDelay || longestDelay < test.maxDelay-settings.CohortPeriod/2 {
				t.Errorf("the lock was released up to %s after the last renewal, expected just under %s", longestDelay, test.maxDelay)
			}
			t.Logf("longest delay: %s", longestDelay)
		})
	}
}

// measureReleaseAfterRenewal begins the transaction after offset, which sets its phase relative to the extension rounds.
func measureReleaseAfterRenewal(t *testing.T, settings protocol.Settings, offset time.Duration) time.Duration {
	s := startScenario(t, settings)
	s.RunFor(offset)
	handle := s.waitForResponse(s.GetNode(1).Submit(&protocol.Request{Kind: protocol.RequestBegin})).Handle
	renewalTime := s.GetTime()
	s.GetNode(1).Submit(&protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: s.getShard(siteX),
		Operation: protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: protocol.Key{Name: "x"}}})
	s.RunFor(settings.Deadline - 20*time.Millisecond)
	s.cutLinks(1, siteX)
	s.waitUntil("the release of x", func() bool {
		return !slices.ContainsFunc(s.GetNode(siteX).GetEngine().GetStatus().Coordinators, func(usage protocol.Usage) bool { return usage.LockHolders > 0 })
	})
	return s.GetTime() - renewalTime
}
