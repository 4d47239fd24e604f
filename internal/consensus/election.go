package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxBackoffShift limits the election timeout after undecided elections to four times its value.
const maxBackoffShift = 2

// election is the timer of a replica that does not lead.
type election struct {
	leaderHeardAt, campaignAt time.Duration
	// timeout is the time from a leader's last message to a campaign.
	timeout      time.Duration
	backoffShift int
	lastLeader   ident.NodeID
	handoverTerm uint64
}

// GetHandoverTerm returns the term of the last leader that has handed over to the replica of a hosted group, or 0.
func (h *Host) GetHandoverTerm(id ident.GroupID) uint64 {
	return h.groupsByID[id].election.handoverTerm
}

// getSuccessorRank returns this replica's rank among the members other than the last leader.
func (g *group) getSuccessorRank() time.Duration {
	if m := g.findMember(uint64(g.election.lastLeader)); m != nil && m.rank < g.rank {
		return time.Duration(g.rank - 1)
	}
	return time.Duration(g.rank)
}

// resetElectionTimer staggers the members by rank, which avoids most split votes.
func (g *group) resetElectionTimer() {
	e, base := &g.election, g.host.config.ElectionTimeout
	e.timeout = (base + g.getSuccessorRank()*base/3 + g.host.getJitter(base/4)) << e.backoffShift
	e.campaignAt = g.host.now + e.timeout
}

func (g *group) recordLeaderContact(term uint64) {
	if term >= g.term {
		g.election.leaderHeardAt, g.election.campaignAt = g.host.now, g.host.now+g.election.timeout
	}
}

func (g *group) runElectionTimer() {
	e, h := &g.election, g.host
	if g.leader != 0 && h.now-e.leaderHeardAt >= h.config.ElectionTimeout {
		g.forgetLeader()
	}
	if h.now < e.campaignAt || len(g.deferred) > 0 || !g.mayCampaign() {
		return
	}
	if g.state == raft.StateCandidate {
		// The votes may take longer than the timeout.
		e.backoffShift = min(e.backoffShift+1, maxBackoffShift)
	}
	// A pre-vote changes no state, so it is repeated until the other members have timed out too.
	e.campaignAt = h.now + h.config.HeartbeatInterval
	g.isDirty = true
	if err := g.node.Campaign(); err != nil {
		g.reportFailure("campaign", err)
	}
}

func (g *group) forgetLeader() {
	g.isDirty = true
	if err := g.node.ForgetLeader(); err != nil {
		g.reportFailure("forget leader", err)
	}
}

// suspectLeader skips the election timeout if m is the leader. The pre-vote succeeds only if a quorum
// suspects m, and m's next message ends the suspicion.
func (g *group) suspectLeader(m *member) {
	g.processReady()
	if g.leader == m.peer.id {
		g.forgetLeader()
		g.skipElectionTimeout()
	}
}

func (g *group) skipElectionTimeout() {
	g.election.campaignAt = g.host.now + g.getSuccessorRank()*g.host.config.HeartbeatInterval
}

func (g *group) mayCampaign() bool {
	return g.isVoter() && !g.isBarredFromLeading() && !g.isYielding() && !g.host.isDiskSlow() && g.mayVoteFor(g.log.GetLastID())
}

// hasPrecedenceOver decides between two simultaneous pre-candidates, which would otherwise grant
// each other's pre-votes and split the vote.
func (g *group) hasPrecedenceOver(m *member, candidate entrylog.ID) bool {
	return g.state == raft.StatePreCandidate && g.rank < m.rank && g.mayCampaign() && g.log.GetLastID().IsAtLeast(candidate)
}
