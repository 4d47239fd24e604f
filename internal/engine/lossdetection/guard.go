package lossdetection

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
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
	// appliedMarks has the marks of other groups in the applied log.
	appliedMarks markTable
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
	// absentNodes has the nodes that the leader's node and each witness that has answered have stored as absent.
	absentNodes []ident.NodeID
	sweep       querySweep
	// searchedNodes has the nodes that searchLostNodes asks.
	searchedNodes []ident.NodeID
	// hasContinuousPeer reports a messageContinuity.
	hasContinuousPeer bool
	// founders has the other voters that have sent a messageFounder.
	founders []ident.NodeID
	// proposedEvidence is the latest mark that the leader has proposed as evidence.
	proposedEvidence Mark
	// proposedTime is the leader's last proposed wall clock reading, in Unix seconds.
	proposedTime          int64
	hasProposedAcceptance bool
	// isMachineLeading is false in stateServing while a coordinator waits for the commit of the leadership's entry.
	isMachineLeading bool
	proposedMarks    markEncoder
}

// Restore implements consensus.Machine.
func (g *Guard) Restore(state []byte, records consensus.Records) error {
	marks, evidence, state, err := decodeMarkState(state)
	if err != nil {
		return fmt.Errorf("decode the marks of other groups: %w", err)
	}
	restored, machineState, err := decodeCheckpoint(state)
	if err != nil {
		return fmt.Errorf("decode the history of leaderships: %w", err)
	}
	g.history, g.appliedMarks, g.needsEvidence = restored, marks, true
	for _, m := range evidence {
		g.addAppliedMark(m.group, m.Mark)
	}
	g.hasMachineData = len(state) > 0 && state[0] != formatTag
	return g.Machine.Restore(machineState, records)
}

// Apply implements consensus.Machine.
func (g *Guard) Apply(term uint64, data []byte) error {
	if isMachineEntry(data) {
		if r, hasMarks := cutMarks(data); hasMarks {
			if g.appliedMarks.applyChanges(term, &r, g.addAppliedMark); r.Err != nil {
				return fmt.Errorf("decode the marks of other groups: %w", r.Err)
			}
			data = r.Data
		}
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
	if !g.isMachineLeading && g.getPublishedMark() != (Mark{}) {
		g.startMachine()
	}
	return err
}

// BeginCheckpoint implements consensus.Machine.
func (g *Guard) BeginCheckpoint() ([][]byte, iter.Seq[storage.Write]) {
	state, changes := g.Machine.BeginCheckpoint()
	return append([][]byte{g.encodeMarkState(), g.history.encodeCheckpoint()}, state...), changes
}

// BecomeLeader implements consensus.Machine.
func (g *Guard) BecomeLeader(term uint64) {
	t := g.tracker
	g.leadership = leadership{state: stateWaiting, term: term, nonce: t.config.Random.Uint32()&^1 | 2, electedAt: t.config.Clock.GetElapsed()}
	g.inheritContinuity()
	if g.needsEvidence || g.history.hasLoss() || g.needsAcceptance() || !g.isContinuous() {
		g.resetWitnesses()
	}
	t.collectUnappliedMarks()
	g.checkOwnEvidence()
	g.sendQueries()
	g.startServingIfAllowed()
}

// StepDown implements consensus.Machine.
func (g *Guard) StepDown() {
	g.stopServing()
	g.leadership = leadership{}
}

// PrepareHandover implements consensus.Machine.
func (g *Guard) PrepareHandover() bool {
	return g.state != stateServing || g.isMachineLeading && g.Machine.PrepareHandover()
}

// CancelHandover implements consensus.Machine.
func (g *Guard) CancelHandover() {
	if g.isMachineLeading {
		g.Machine.CancelHandover()
	}
}

func (g *Guard) resetWitnesses() {
	g.unanswered, g.absentNodes = g.tracker.listWitnesses(g.group), slices.Clone(g.tracker.absentNodes)
	g.witnessCount, g.hasAskedAll = len(g.unanswered), len(g.tracker.members) <= g.tracker.config.MaxWitnessCount
}

// askRemainingNodes extends the query to every node of a large cluster, once the voters have shown no continuity.
func (g *Guard) askRemainingNodes() {
	if g.hasAskedAll || g.witnessCount == 0 || !g.needsAllWitnesses() || len(g.listRequiredWitnesses()) > 0 {
		return
	}
	t := g.tracker
	g.unanswered = slices.DeleteFunc(slices.Clone(t.members), t.isExcludedWitness)
	g.witnessCount, g.hasAskedAll = len(g.unanswered), true
}

func (g *Guard) hasHeardWitnesses() bool {
	if hasAll := g.tracker.config.HasAllIntroductions; g.witnessCount > 0 && hasAll != nil && !hasAll() {
		return false
	}
	waitTime := g.tracker.config.Clock.GetElapsed() - g.electedAt
	hasMajority := 2*len(g.unanswered) <= g.witnessCount
	return len(g.unanswered) == 0 || hasMajority && waitTime >= minorityTimeout || waitTime >= majorityTimeout
}

// hasVerifiedLog reports that a leader which does not serve yet has every commit that no operator has given up.
func (g *Guard) hasVerifiedLog() bool {
	if g.state != stateWaiting || len(g.listAwaitedWitnesses()) > 0 || !g.hasHeardWitnesses() {
		return false
	}
	isUnresolved := g.history.hasLoss() || g.needsAcceptance() || g.lacksAcceptance() || g.term < g.history.minTerm
	return !isUnresolved
}

func (g *Guard) startServingIfAllowed() {
	g.askRemainingNodes()
	// The node may have received evidence since the election.
	if g.tracker.GetForeignNode() != 0 || !g.hasVerifiedLog() || !g.checkOwnEvidence() {
		return
	}
	g.state, g.proposedTime = stateServing, g.tracker.getWallSeconds()
	g.continuity = continuity{isEstablished: true}
	// A coordinator's term is part of each transaction ID. It must have a mark first, or old disks could repeat it unnoticed.
	if g.tracker.config.Topology.GetGroup(g.group).Role == topology.RoleShard {
		g.startMachine()
	}
	w := beginEntry(entryLeadership)
	w.PutUint32(g.nonce)
	w.PutInt(g.proposedTime)
	g.proposeEntry(w)
}

// startMachine causes no proposal, so the leadership's entry precedes all entries of the machine.
func (g *Guard) startMachine() {
	g.isMachineLeading = true
	g.Machine.BecomeLeader(g.term)
}

func (g *Guard) stopServing() {
	wasServing := g.state == stateServing
	g.state = stateRefusing
	if wasServing {
		g.needsEvidence = false
		// Messages of the machine may still be on their way, also within this node.
		g.tracker.addEvidence(g.group, Evidence{Mark: g.history.getLastMark(), ReceivedAt: g.tracker.getWallSeconds()})
		g.tracker.recordDependency(g.group, g.history.getLastMark())
	}
	if g.isMachineLeading {
		g.isMachineLeading = false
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
	// A follower may apply an entry before its leader.
	isOwnLeadership := evidence.IsSameLeadership(Mark{Term: g.term, Nonce: g.nonce}) && g.state == stateServing
	if isOwnLeadership || evidence.Term < g.tracker.host.GetDescriptor(g.group).MinTerm || g.history.countMissing(evidence.Mark) == 0 {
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

// checkOwnEvidence is checkEvidence for all evidence of the leader's node.
func (g *Guard) checkOwnEvidence() (isPresent bool) {
	isMissing := func(evidence Evidence) bool { return !g.checkEvidence(g.tracker.config.Self, evidence) }
	return !slices.ContainsFunc(g.tracker.listEvidence(g.group), isMissing)
}

// handleEvidence handles a message that witness sent to the leadership with nonce. Its pending evidence precedes its answer.
func (g *Guard) handleEvidence(witness ident.NodeID, nonce uint32, evidence Evidence, isAnswer bool) {
	if g.state == stateFollowing || nonce != g.nonce {
		return
	}
	if index := slices.Index(g.unanswered, witness); index >= 0 && isAnswer {
		g.unanswered = slices.Delete(g.unanswered, index, index+1)
	}
	isPresent := g.checkEvidence(witness, evidence)
	if current := g.getPublishedMark(); isPresent && current != (Mark{}) {
		g.tracker.sendReplacement(witness, g.group, evidence.Mark, current)
	}
	g.startServingIfAllowed()
}

func (g *Guard) sendQueries() {
	if g.needsForwarding() {
		g.advanceSweep()
		g.searchLostNodes()
		return
	}
	// The offset spreads the queries of different leaders, and lets no silent nodes hide the others.
	offset := g.tracker.tickCount*maxQueryCount + int(g.tracker.config.Self)
	if len(g.unanswered) <= maxQueryCount {
		offset = 0
	}
	for index := range min(len(g.unanswered), maxQueryCount) {
		g.sendDirectQuery(g.unanswered[(offset+index)%len(g.unanswered)])
	}
}

func (g *Guard) sendDirectQuery(witness ident.NodeID) {
	g.sendIncarnations(witness)
	g.tracker.sendQuery(witness, g.group, g.nonce)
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
	case g.state != stateServing:
		g.sendQueries()
		g.startServingIfAllowed()
	case g.tracker.GetForeignNode() != 0:
		// The leader of the next term waits until that node has stopped.
		g.tracker.host.RaiseTerm(g.group, g.term+1)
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

// proposeChangedTime precedes each entry of the machine, so the log's last reading is the second of the entry's proposal.
// That dates the end of the log, and is no earlier than the commits that the entry's marks prove.
func (g *Guard) proposeChangedTime() {
	now := g.tracker.getWallSeconds()
	if now == g.proposedTime {
		return
	}
	g.proposedTime = now
	w := beginEntry(entryTime)
	w.PutInt(now)
	g.proposeEntry(w)
}
