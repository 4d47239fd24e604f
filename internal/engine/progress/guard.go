package progress

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

const (
	// A leader that waits for evidence serves once all witnesses have answered. With a continuous voter it also serves
	// after minorityTimeout if most have, or after majorityTimeout. Later evidence still stops it.
	minorityTimeout = 600 * time.Millisecond
	majorityTimeout = 3 * time.Second
	// maxQueryCount bounds the queries of one leader in one call of Tracker.RunTimers.
	maxQueryCount = 128
	// timeEntryInterval is the precision with which a loss is dated.
	timeEntryInterval = 5 * time.Second
)

type leaderState uint8

const (
	stateFollowing leaderState = iota
	// stateWaiting is a Raft leader whose machine does not lead yet.
	stateWaiting
	stateServing
	// stateRefusing is a Raft leader whose machine does not lead again in this term.
	stateRefusing
)

// Guard is a consensus.Machine that adds a history to another one, and lets that one lead only while
// no loss is known.
type Guard struct {
	consensus.Machine
	tracker *Tracker
	group   ident.GroupID
	history history
	// hasMachineData covers the data that was written before the first history.
	hasMachineData bool
	// needsEvidence reports that a node has restarted, and so may have an old disk, since a leader was last known to serve.
	needsEvidence bool
	continuity    continuity
	// isHistoryContained reports that a leader that serves has the history and the evidence of this former member.
	isHistoryContained bool
	leadership
}

// leadership is the state of a Guard in one term.
type leadership struct {
	state     leaderState
	term      uint64
	nonce     uint32
	electedAt time.Duration
	// unanswered has those of witnessCount nodes that have not sent their evidence.
	unanswered   []ident.NodeID
	witnessCount int
	hasAskedAll  bool
	// hasContinuousPeer reports a messageContinuity.
	hasContinuousPeer bool
	// proposedEvidence is the latest mark that the leader has proposed as evidence.
	proposedEvidence Mark
	// timedMark was the last mark at timedAt, when the leader last proposed its wall clock.
	timedMark             Mark
	timedAt               time.Duration
	hasProposedAcceptance bool
}

// Restore implements consensus.Machine.
func (g *Guard) Restore(state []byte, records consensus.Records) error {
	restored, machineState, err := decodeCheckpoint(state)
	if err != nil {
		return fmt.Errorf("decode the history of leaderships: %w", err)
	}
	g.history, g.needsEvidence = restored, true
	g.hasMachineData = len(state) > 0 && state[0] != formatTag
	return g.Machine.Restore(machineState, records)
}

// Apply implements consensus.Machine.
func (g *Guard) Apply(term uint64, data []byte) error {
	if data[0] != formatTag {
		g.history.countEntry()
		g.hasMachineData = true
		return g.Machine.Apply(term, data)
	}
	hadLoss := g.history.hasLoss()
	err := g.history.applyEntry(term, data[1:])
	if g.history.hasLoss() && !hadLoss {
		g.tracker.config.Logger.Error("the group has lost committed entries and refuses service",
			"group", g.group, "witness", g.history.loss.Witness)
	}
	return err
}

// BeginCheckpoint implements consensus.Machine.
func (g *Guard) BeginCheckpoint() ([][]byte, iter.Seq[storage.Write]) {
	state, changes := g.Machine.BeginCheckpoint()
	return append([][]byte{g.history.encodeCheckpoint()}, state...), changes
}

// BecomeLeader implements consensus.Machine.
func (g *Guard) BecomeLeader(term uint64) {
	t := g.tracker
	g.leadership = leadership{state: stateWaiting, term: term, nonce: t.config.Random.Uint32()&^1 | 2, electedAt: t.config.Clock.GetElapsed()}
	g.inheritContinuity()
	if g.needsEvidence || g.history.hasLoss() || g.needsAcceptance() || !g.isContinuous() {
		g.resetWitnesses()
	}
	g.checkEvidence(t.config.Self, *t.getEvidence(g.group))
	g.sendQueries()
	g.startServingIfAllowed()
}

// StepDown implements consensus.Machine.
func (g *Guard) StepDown() {
	g.stopServing()
	g.leadership = leadership{}
}

// PrepareHandover implements consensus.Machine.
func (g *Guard) PrepareHandover() bool { return g.state != stateServing || g.Machine.PrepareHandover() }

// CancelHandover implements consensus.Machine.
func (g *Guard) CancelHandover() {
	if g.state == stateServing {
		g.Machine.CancelHandover()
	}
}

func (g *Guard) resetWitnesses() {
	g.unanswered = g.tracker.listWitnesses(g.group)
	g.witnessCount, g.hasAskedAll = len(g.unanswered), len(g.tracker.members) <= g.tracker.config.MaxWitnessCount
}

// askRemainingNodes extends the query to every node of a large cluster, once the voters have shown no continuity.
func (g *Guard) askRemainingNodes() {
	if g.hasAskedAll || g.witnessCount == 0 || len(g.unanswered) > 0 || !g.needsAllWitnesses() {
		return
	}
	t := g.tracker
	g.unanswered = slices.DeleteFunc(slices.Clone(t.members), t.isExcludedWitness)
	g.witnessCount, g.hasAskedAll = len(g.unanswered), true
}

func (g *Guard) hasHeardWitnesses() bool {
	if knowsAllPeers := g.tracker.config.KnowsAllPeers; g.witnessCount > 0 && knowsAllPeers != nil && !knowsAllPeers() {
		return false
	}
	waitTime := g.tracker.config.Clock.GetElapsed() - g.electedAt
	hasMajority := 2*len(g.unanswered) <= g.witnessCount
	return len(g.unanswered) == 0 || hasMajority && waitTime >= minorityTimeout || waitTime >= majorityTimeout
}

// hasVerifiedLog reports that a leader which does not serve yet has every commit that no operator has given up.
func (g *Guard) hasVerifiedLog() bool {
	if g.state != stateWaiting || !g.hasHeardWitnesses() || len(g.listAwaitedWitnesses()) > 0 {
		return false
	}
	isUnresolved := g.history.hasLoss() || g.needsAcceptance() || g.lacksAcceptance() || g.term < g.history.minTerm
	return !isUnresolved
}

func (g *Guard) startServingIfAllowed() {
	g.askRemainingNodes()
	if !g.hasVerifiedLog() {
		return
	}
	g.state, g.timedAt = stateServing, g.tracker.config.Clock.GetElapsed()
	g.continuity = continuity{isEstablished: true}
	// The machine proposes nothing from this call, so the leadership's entry precedes all of its own.
	g.Machine.BecomeLeader(g.term)
	w := beginEntry(entryLeadership)
	w.PutUint32(g.nonce)
	w.PutInt(g.tracker.getWallSeconds())
	g.proposeEntry(w)
}

func (g *Guard) stopServing() {
	wasServing := g.state == stateServing
	g.state = stateRefusing
	if wasServing {
		g.needsEvidence = false
		g.Machine.StepDown()
	}
}

func beginEntry(kind byte) *wire.Writer { return &wire.Writer{Data: []byte{formatTag, kind}} }

// proposeEntry must be its caller's last effect on the leadership, because the host may call StepDown.
func (g *Guard) proposeEntry(w *wire.Writer) { g.tracker.host.Propose(g.group, w.Data) }

// getPublishedMark returns the zero Mark unless the machine leads and the leadership's entry is committed.
func (g *Guard) getPublishedMark() Mark {
	if g.state != stateServing || g.history.getLastMark().Term != g.term {
		return Mark{}
	}
	invariant.Check(g.history.getLastMark().Nonce == g.nonce, "a log has one leadership in each term")
	return g.history.getLastMark()
}

// checkEvidence reports whether the leader's history has the evidence of witness. Otherwise the leader is
// deposed or the group has lost entries, and only a commit tells which.
func (g *Guard) checkEvidence(witness ident.NodeID, evidence Evidence) bool {
	if evidence.Term < g.tracker.host.GetDescriptor(g.group).MinTerm || g.history.countMissing(evidence.Mark) == 0 {
		return true
	}
	g.stopServing()
	g.needsEvidence = true
	if evidence.isAfter(g.proposedEvidence) {
		g.proposedEvidence = evidence.Mark
		w := beginEntry(entryEvidence)
		putLoss(w, Loss{Witness: witness, Evidence: evidence})
		g.proposeEntry(w)
	}
	return false
}

// handleEvidence handles a message that witness sent to the leadership with nonce.
func (g *Guard) handleEvidence(witness ident.NodeID, nonce uint32, evidence Evidence) {
	if g.state == stateFollowing || nonce != g.nonce {
		return
	}
	g.unanswered = slices.DeleteFunc(g.unanswered, func(node ident.NodeID) bool { return node == witness })
	isPresent := g.checkEvidence(witness, evidence)
	if current := g.getPublishedMark(); isPresent && current != (Mark{}) {
		g.tracker.sendReplacement(witness, g.group, evidence.Mark, current)
	}
	g.startServingIfAllowed()
}

func (g *Guard) sendQueries() {
	// The offset spreads the queries of different leaders, and lets no silent nodes hide the others.
	offset := g.tracker.tickCount*maxQueryCount + int(g.tracker.config.Self)
	if len(g.unanswered) <= maxQueryCount {
		offset = 0
	}
	for index := range min(len(g.unanswered), maxQueryCount) {
		witness := g.unanswered[(offset+index)%len(g.unanswered)]
		g.sendIncarnations(witness)
		g.tracker.sendQuery(witness, g.group, g.nonce)
	}
}

// runTimers requires that the replica is Raft's leader.
func (g *Guard) runTimers() {
	switch {
	case g.term < g.history.minTerm:
		g.tracker.host.RaiseTerm(g.group, g.history.minTerm)
	case g.needsAcceptance():
		g.proposeAcceptance()
	case g.lacksAcceptance() && g.proposedEvidence == (Mark{}):
		// The descriptor is the evidence. No history has the mark of a leader that has not served.
		g.checkEvidence(g.tracker.config.Self, Evidence{Mark: Mark{Term: g.term, Nonce: g.nonce}, ReceivedAt: g.tracker.getWallSeconds()})
	case g.state == stateServing:
		g.proposeDueTime()
	default:
		g.sendQueries()
		g.startServingIfAllowed()
	}
}

// needsAcceptance reports that a plan has started the group's generation, and that the log does not record that yet.
func (g *Guard) needsAcceptance() bool {
	d := g.tracker.host.GetDescriptor(g.group)
	return d.MinTerm != 0 && d.Generation > g.history.generation
}

// lacksAcceptance reports an unfinished recovery from a cluster version below 8, whose source may be lost. One from a
// version below 5 could omit the acceptance, but then changed the descriptor and served.
func (g *Guard) lacksAcceptance() bool {
	d := g.tracker.host.GetDescriptor(g.group)
	return d.MinTerm == 0 && d.Generation > g.history.generation && (d.Epoch == d.Generation || g.history.loggedAt == 0)
}

func (g *Guard) proposeAcceptance() {
	if g.hasProposedAcceptance {
		return
	}
	g.hasProposedAcceptance = true
	d, w := g.tracker.host.GetDescriptor(g.group), beginEntry(entryRecovery)
	w.PutUint(d.Generation)
	w.PutUint(d.MinTerm)
	g.proposeEntry(w)
}

func (g *Guard) proposeDueTime() {
	now, current := g.tracker.config.Clock.GetElapsed(), g.getPublishedMark()
	if now-g.timedAt < timeEntryInterval || current.EntryCount == g.timedMark.EntryCount {
		return
	}
	g.timedAt, g.timedMark = now, current
	w := beginEntry(entryTime)
	w.PutInt(g.tracker.getWallSeconds())
	g.proposeEntry(w)
}
