package lossdetection

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A group can lose a committed entry only if a quorum of its voters restarts.
// A voter is continuous if it has had all entries of a leader that served, and knows of fewer restarts since.
// Without a continuous voter, any silent node may have the only evidence of a loss, so a new leader waits for all.
// No voter of a new group has had a leader yet. It is a founder if its process is older than the bootstrap, and a quorum of
// founders shows that no quorum has restarted (test/model/founder_test.go).

// restartSettlingDelay outlasts the marks of a leader that does not know of a restart yet.
const restartSettlingDelay = time.Second

type continuity struct {
	// isEstablished reports that the replica was current at some time since its start.
	isEstablished bool
	// isSettling holds from the node's start until restarts is first cleared.
	isSettling bool
	// servingTerm is that of the last mark of a leader that serves.
	servingTerm uint64
	// restarts has the other nodes' restarts since it was last known to be.
	restarts []restart
	// awaitedMark is that of a leader that served at awaitedAt, until the history has it.
	awaitedMark Mark
	awaitedAt   time.Duration
	// queryNonce is that of a leader that has asked for evidence since the last restart, and so has checked its log.
	queryNonce uint32
}

type restart struct {
	node   ident.NodeID
	seenAt time.Duration
}

// isCreatorProcess reports that the given run of node is older than group, and so has lost nothing of it.
func isCreatorProcess(layout *topology.Topology, group ident.GroupID, node ident.NodeID, incarnation link.Incarnation) bool {
	return incarnation != 0 && layout.FindCreator(group, node).Incarnation == topology.Nonce(incarnation)
}

// recordRestart takes a run of node that the guard has not seen before.
func (g *Guard) recordRestart(node ident.NodeID, incarnation link.Incarnation) {
	if isCreatorProcess(g.tracker.config.Topology, g.group, node, incarnation) {
		return
	}
	c := &g.continuity
	c.restarts = slices.DeleteFunc(c.restarts, func(r restart) bool { return r.node == node })
	if g.tracker.host.GetDescriptor(g.group).HasVoter(node) && c.isEstablished {
		c.queryNonce = 0
	}
	c.restarts = append(c.restarts, restart{node: node, seenAt: g.tracker.config.Clock.GetElapsed()})
}

// recordServingMark takes the mark of a leader that serves.
func (g *Guard) recordServingMark(current Mark) {
	c := &g.continuity
	c.servingTerm = current.Term
	if c.awaitedMark == (Mark{}) && (!c.isEstablished || len(c.restarts) > 0) {
		c.awaitedMark, c.awaitedAt = current, g.tracker.config.Clock.GetElapsed()
	}
	g.advanceContinuity()
}

func (g *Guard) advanceContinuity() {
	c := &g.continuity
	if c.awaitedMark == (Mark{}) || g.history.countMissing(c.awaitedMark) > 0 {
		return
	}
	settledAt, d := c.awaitedAt, g.tracker.host.GetDescriptor(g.group)
	if c.awaitedMark.Nonce != c.queryNonce {
		settledAt -= restartSettlingDelay
	}
	if !slices.ContainsFunc(c.restarts, func(r restart) bool { return r.seenAt > settledAt && d.HasVoter(r.node) }) {
		c.restarts, c.isSettling = nil, false
	}
	c.isEstablished, c.awaitedMark = true, Mark{}
}

func (g *Guard) isContinuous() bool {
	g.advanceContinuity()
	d, restartCount := g.tracker.host.GetDescriptor(g.group), 0
	for _, r := range g.continuity.restarts {
		if d.HasVoter(r.node) {
			restartCount++
		}
	}
	return g.continuity.isEstablished && d.HasVoter(g.tracker.config.Self) && restartCount <= len(d.Voters)/2
}

// inheritContinuity runs at an election. A leader that serves hands over only to a replica with its whole log.
func (g *Guard) inheritContinuity() {
	if term := g.tracker.host.GetHandoverTerm(g.group); term != 0 && term == g.continuity.servingTerm && term+1 == g.term {
		g.continuity = continuity{isEstablished: true}
	}
}

// sendContinuity precedes the answer to a leader's query.
func (g *Guard) sendContinuity(leader ident.NodeID, nonce uint32) {
	g.continuity.queryNonce, g.needsEvidence = nonce, g.needsEvidence || !g.isContinuous()
	g.sendIncarnations(leader)
	if t := g.tracker; g.isContinuous() {
		t.beginMessage(leader, messageContinuity, g.group).PutUint32(nonce)
	} else if g.isFounder() {
		t.beginMessage(leader, messageFounder, g.group).PutUint32(nonce)
	}
}

// isFounder requires the initial descriptor, because a move may have deleted an earlier replica of this process.
func (g *Guard) isFounder() bool {
	config, d := &g.tracker.config, g.tracker.host.GetDescriptor(g.group)
	return d.Epoch == 0 && d.HasVoter(config.Self) && config.PrecedesGroup != nil && config.PrecedesGroup(g.group)
}

func (g *Guard) hasFounderQuorum() bool {
	d, founderCount := g.tracker.host.GetDescriptor(g.group), len(g.founders)
	if g.isFounder() {
		founderCount++
	}
	return d.Epoch == 0 && founderCount > len(d.Voters)/2
}

// sendIncarnations names the processes on whose reports a restarted replica relies. The receiver may be cut off from them.
func (g *Guard) sendIncarnations(to ident.NodeID) {
	t := g.tracker
	d := t.host.GetDescriptor(g.group)
	if g.continuity.isEstablished || !d.HasVoter(to) {
		return
	}
	for _, voter := range d.Voters {
		if voter != to && int(voter) < len(t.peers) && t.peers[voter].incarnation != 0 {
			w := t.beginMessage(to, messageIncarnation, g.group)
			w.PutUint32(uint32(voter))
			w.PutFixed(uint64(t.peers[voter].incarnation))
		}
	}
}

func (g *Guard) handleIncarnation(voter ident.NodeID, incarnation link.Incarnation) {
	t := g.tracker
	if int(voter) >= len(t.peers) || t.peers[voter].incarnation == incarnation {
		return
	}
	g.recordRestart(voter, incarnation)
	if g.state == stateServing && !g.isContinuous() {
		// The restarted voters may have deposed this leader and forgotten it.
		t.host.RaiseTerm(g.group, g.term+1)
	}
}

func (g *Guard) needsAllWitnesses() bool {
	isExempt := g.state != stateWaiting || g.hasContinuousPeer || g.needsAcceptance() || g.isContinuous() || g.hasFounderQuorum()
	return !isExempt
}

// listAwaitedWitnesses returns the nodes that a leader waits for without a timeout. The slice is shared.
func (g *Guard) listAwaitedWitnesses() []ident.NodeID {
	if !g.needsAllWitnesses() {
		return nil
	}
	return g.listRequiredWitnesses()
}
