package activity

import (
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// maxRevocations is the number of known revocations of each kind above which a coordinator issues none. The kill of a
	// busy site revokes about one transaction for each 50 bookings a second (journal/bug-revocation-limit-at-peak.md).
	maxRevocations = 4096
	// maxRelayedSingles replaces it for single transactions in a cluster with relays.
	maxRelayedSingles = 1024
)

// getRevocationUsage returns the revocations that count for a transaction of coordinator, and their limits (rule F6).
//
// The limits fall as the cluster grows, because a node sends each revocation on all its links. With relays, each
// coordinator has a share of its own. All of them would otherwise fill the common limit before they hear of each other.
func getRevocationUsage(env *environment.Environment, coordinator ident.GroupID) (counts, limits revocation.Counts) {
	const fullLimitGroupCount = 80
	scaleLimit := func(limit int) int { return min(limit, max(limit*fullLimitGroupCount/len(env.Topology.Groups), 1)) }
	if env.HasRelays {
		share := max(scaleLimit(maxRelayedSingles)/env.Topology.CountCallerNodes(), 1)
		return env.Revocations.GetCounts(coordinator), revocation.Counts{Singles: share, Partials: share * maxRevocations / maxRelayedSingles}
	}
	limit := scaleLimit(maxRevocations)
	counts = revocation.Counts{Singles: env.Revocations.GetSingleCount(), Partials: env.Revocations.GetPartialCount()}
	return counts, revocation.Counts{Singles: limit, Partials: limit}
}
