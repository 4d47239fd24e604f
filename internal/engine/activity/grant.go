package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// No round can reach a shard that a slow call first uses just before its reply. The root therefore grants that call a later
// release time for its nested calls, and the reply reports which shards have it (rule F8). Only the root chooses that time,
// because a callee may not know of an abort.

// sendGrant sends at most about one message in each period.
func (c *Child) sendGrant(grant clock.Timestamp) {
	minGain := c.parent.tree.runtime.env.Settings.CohortPeriod / 2
	if c.isSent && !c.isQuiescing() && c.mayRunProcedure() && grant >= max(c.release, c.getExtra().grant).Add(minGain) {
		c.ensureExtra().grant = grant
		c.sendToCallee(&protocol.RaiseQuiesce{Shard: c.shard, Activity: c.getID(), Grant: grant})
	}
}

func (t *tree) acceptGrant(grant clock.Timestamp) {
	if grant > t.grant {
		t.grant = grant
		t.top.visitCalls(func(c *Child) { c.sendGrant(grant) })
	}
}

// listReleases returns protocol.Reply.Releases. The reply starts with ownCount entries for the hosting shard, whose locks have no grant.
func (t *tree) listReleases(ownCount int) []clock.Timestamp {
	if t.grant == 0 {
		return nil
	}
	releases := make([]clock.Timestamp, ownCount, ownCount+len(t.participants))
	for _, p := range t.participants {
		releases = append(releases, p.release)
	}
	return releases
}
