package activity

import (
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// partialRevocationFactor is the limit on partial revocations, in units of that on single transactions.
const partialRevocationFactor = 4

// getRevocationUsage returns the revocations that count for a transaction of coordinator, and their limits (rule F6).
//
// The limits fall as the cluster grows, because a node sends each revocation on all its links. With relays, each
// coordinator has a share of its own. All of them would otherwise fill the common limit before they hear of each other.
func getRevocationUsage(env *environment.Environment, coordinator ident.GroupID) (counts, limits revocation.Counts) {
	const fullLimitGroupCount = 80
	limit := min(maxRevocations, max(maxRevocations*fullLimitGroupCount/len(env.Topology.Groups), 1))
	counts = revocation.Counts{Singles: env.Revocations.GetSingleCount(), Partials: env.Revocations.GetPartialCount()}
	if env.HasRelays {
		counts, limit = env.Revocations.GetCounts(coordinator), max(limit/env.Topology.CountCallerNodes(), 1)
	}
	return counts, revocation.Counts{Singles: limit, Partials: partialRevocationFactor * limit}
}
