package activity

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func TestRelayedCoordinatorsFloodRevocations(t *testing.T) {
	const siteCount, first, second = 120, ident.GroupID(2), ident.GroupID(4)
	env := &environmenttest.NewClusterNode(environmenttest.NewNumberedTopology(t, siteCount), 1, 1).Environment
	_, common := getRevocationUsage(env, first)
	env.HasRelays = true
	id, expiry := ident.TransactionID{Coordinator: first, Term: 1, Sequence: 1}, clock.Timestamp(100)
	env.Revocations.Add(revocation.Revocation{Transaction: id, Expiry: expiry, Subtrees: revocation.Subtrees{Count: 1}})
	env.Revocations.Add(revocation.Revocation{Transaction: id, Expiry: expiry})
	requireCounts := func(coordinator ident.GroupID, expected revocation.Counts) {
		t.Helper()
		counts, share := getRevocationUsage(env, coordinator)
		if counts != expected || share.Singles == 0 || siteCount*share.Singles > common.Singles || siteCount*share.Partials > common.Partials {
			t.Errorf("coordinator %d has %+v of %+v, expected %+v of a share of %+v", coordinator, counts, share, expected, common)
		}
	}
	requireCounts(first, revocation.Counts{Singles: 1, Partials: 1})
	requireCounts(second, revocation.Counts{})
	env.Clock.Merge(expiry)
	env.Revocations.RemoveExpired()
	requireCounts(first, revocation.Counts{})
}
