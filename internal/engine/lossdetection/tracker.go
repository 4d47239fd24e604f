package lossdetection

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// fixedWitnessCount is the number of nodes that get a group's marks even if they have no traffic with its leader.
const fixedWitnessCount = 5

// Config configures a Tracker.
type Config struct {
	Self        ident.NodeID
	Incarnation link.Incarnation
	Topology    *topology.Topology
	// MaxWitnessCount is the cluster size up to which a leader that needs evidence asks every node, even with a continuous voter.
	MaxWitnessCount int
	// ReplacementDelay is that of protocol.Settings.
	ReplacementDelay time.Duration
	Clock            *clock.Clock
	Random           *rand.Rand
	Logger           *slog.Logger
	// HasAllIntroductions, unless nil, is false while a node may run that Topology lacks, and whose evidence has not arrived.
	HasAllIntroductions func() bool
	// PrecedesGroup, unless nil, reports that a bootstrap has created group after the start of this process.
	PrecedesGroup func(group ident.GroupID) bool
	// GenerationNonce identifies the node's generation, whose plan has declared LostNodes lost.
	GenerationNonce uint64
	LostNodes       []ident.NodeID
	// LacksPlan reports that the node has joined that generation later, so LostNodes is unknown.
	LacksPlan bool
}

// Tracker has the guards of a node's replicas, and the node's evidence of all groups. It is not safe for concurrent use.
type Tracker struct {
	config Config
	host   *consensus.Host
	links  *link.Set
	guards []*Guard
	// members has the nodes that are not removed, in ascending order.
	members []ident.NodeID
	// peers is indexed by node.
	peers     []peer
	tickCount int
	// createdGroups has the groups that were created in this process, until their first replica starts.
	createdGroups []ident.GroupID
	// lostNodes has those of the generation's plan, unless lacksPlan. returnedNodes are known to have joined since.
	lostNodes, returnedNodes []ident.NodeID
	lacksPlan                bool
	// absentNodes has the nodes that get no marks (absence.go).
	absentNodes []ident.NodeID
	// hasAddedNode reports an addition since the last search for absent nodes.
	hasAddedNode bool
	// startedAt is the local time of NewTracker.
	startedAt time.Duration
	// markReceivedAt is indexed by group. It has the local time of the last mark of a leader that serves.
	markReceivedAt []time.Duration
	foreign        foreignNode
	forwardingState
	evidenceTable
	// dependencies is indexed by group. It has the marks that the next entry of each leader on this node must cover.
	dependencies []Mark
	entryWriter  wire.Writer
}

type peer struct {
	incarnation link.Incarnation
	// lastReceivedAt is the local time of the last frame.
	lastReceivedAt time.Duration
	// isUnstarted reports a node whose addition the Tracker has seen, and that has sent no frame since.
	isUnstarted bool
	// unsent has the messages for the next frame.
	unsent wire.Writer
}

// NewTracker returns a Tracker without guards. Attach must precede the first Host.Advance and the first frame.
func NewTracker(config Config) *Tracker {
	t := &Tracker{config: config, startedAt: config.Clock.GetElapsed(), lostNodes: config.LostNodes, lacksPlan: config.LacksPlan}
	t.forwardingQueues = map[ident.NodeID]*wire.Writer{}
	t.SetTopology(config.Topology)
	return t
}

// Attach supplies the two parts of the node whose construction needs the Tracker, and reads the node's evidence.
func (t *Tracker) Attach(host *consensus.Host, links *link.Set) error {
	t.host, t.links = host, links
	return t.loadEvidence()
}

// SetTopology replaces Config.Topology with a later version.
func (t *Tracker) SetTopology(next *topology.Topology) {
	for _, group := range next.Groups[len(t.config.Topology.Groups):] {
		if isCreatorProcess(next, group.ID, t.config.Self, t.config.Incarnation) {
			t.createdGroups = append(t.createdGroups, group.ID)
		}
	}
	previousMembers, isAddition := t.members, len(next.Nodes) > len(t.config.Topology.Nodes)
	t.hasAddedNode = t.hasAddedNode || isAddition
	t.config.Topology, t.forwarders = next, nil
	for len(t.peers) <= len(next.Nodes) {
		t.peers = append(t.peers, peer{lastReceivedAt: t.config.Clock.GetElapsed(), isUnstarted: isAddition})
	}
	t.members = container.ConvertSlice(next.ListMembers(), func(node topology.Node) ident.NodeID { return node.ID })
	for _, g := range t.guards {
		if g.state == stateWaiting && g.witnessCount > 0 && !slices.Equal(t.members, previousMembers) {
			g.resetWitnesses()
		}
	}
}

// AddGuard returns the machine that the host must run in place of machine.
func (t *Tracker) AddGuard(group ident.GroupID, machine consensus.Machine) *Guard {
	g := &Guard{Machine: machine, tracker: t, group: group}
	g.continuity.isSettling = t.host == nil
	if index := slices.Index(t.createdGroups, group); index >= 0 {
		t.createdGroups = slices.Delete(t.createdGroups, index, index+1)
		g.continuity.isEstablished = true
	}
	t.guards = append(t.guards, g)
	return g
}

// RemoveGuard forgets the guard of a replica that the host has stopped.
func (t *Tracker) RemoveGuard(group ident.GroupID) {
	t.guards = slices.DeleteFunc(t.guards, func(g *Guard) bool { return g.group == group })
}

func (t *Tracker) findGuard(group ident.GroupID) *Guard {
	for _, g := range t.guards {
		if g.group == group {
			return g
		}
	}
	return nil
}

func (t *Tracker) getWallSeconds() int64 { return int64(t.config.Clock.GetWall() / time.Second) }

// getFixedWitness spreads the witnesses of group evenly over the members, which are in the order of their sites.
func (t *Tracker) getFixedWitness(group ident.GroupID, index int) ident.NodeID {
	home, _ := slices.BinarySearch(t.members, t.config.Topology.GetGroup(group).Replicas[0])
	return t.members[(home+(index+1)*len(t.members)/(fixedWitnessCount+1))%len(t.members)]
}

// listWitnesses returns the other nodes that a leader of group asks for evidence first.
func (t *Tracker) listWitnesses(group ident.GroupID) (witnesses []ident.NodeID) {
	if len(t.members) <= t.config.MaxWitnessCount {
		witnesses = slices.Clone(t.members)
	} else {
		for index := range fixedWitnessCount {
			witnesses = append(witnesses, t.getFixedWitness(group, index))
		}
		for _, voter := range t.host.GetDescriptor(group).Voters {
			if slices.Contains(t.members, voter) && !slices.Contains(witnesses, voter) {
				witnesses = append(witnesses, voter)
			}
		}
	}
	return slices.DeleteFunc(witnesses, t.isExcludedWitness)
}

// HandleConnect reports that the link to node is connected.
func (t *Tracker) HandleConnect(node ident.NodeID) {
	p, incarnation := &t.peers[node], t.links.GetPeerState(node).Incarnation
	if p.incarnation != 0 && p.incarnation != incarnation {
		for _, g := range t.guards {
			g.needsEvidence = true
		}
	}
	if p.incarnation != incarnation {
		for _, g := range t.guards {
			g.recordRestart(node, incarnation)
		}
	}
	p.incarnation = incarnation
	t.recordReturn(node)
}

// RunTimers must be called about ten times a second. Each call sends the leaders' marks to one of their fixed witnesses.
func (t *Tracker) RunTimers() {
	t.tickCount++
	for _, g := range t.guards {
		if current := g.getPublishedMark(); current != (Mark{}) {
			t.updateOwnEvidence(g, current)
			t.recordMarkReceipt(g.group)
			t.sendMark(t.getFixedWitness(g.group, t.tickCount%fixedWitnessCount), g.group, current)
		}
		if g.state != stateFollowing {
			g.runTimers()
		}
		t.reportDivergence(g)
		if t.config.Topology.GetNode(t.config.Self).IsRemoved && (g.isHistoryContained || t.host.GetDescriptor(g.group).HasVoter(t.config.Self)) {
			// The removal of a node has followed the moves of all its replicas.
			t.host.ConfirmDescriptor(g.group, t.config.Self)
		}
	}
	t.recordAbsences()
	t.flushForwardingQueues()
	t.storeDueEvidence()
}

// reportDivergence sends the last mark of a divergent replica to its leader, as evidence. The leader either reports
// a loss, and the replica stays for the operator, or confirms that its history has every entry of the replica's machine.
func (t *Tracker) reportDivergence(g *Guard) {
	term, held := t.host.GetDivergentTerm(g.group), t.getEvidence(g.group)
	if term == 0 || held.Term != term {
		return
	}
	if leader, _ := t.host.GetLeader(g.group); leader != 0 {
		t.sendEvidence(leader, g.group, held.Nonce, g.history.getLastEvidence())
	}
}

// updateOwnEvidence treats the leader's node like any other witness.
func (t *Tracker) updateOwnEvidence(g *Guard, current Mark) {
	if isPresent := g.checkOwnEvidence(); isPresent {
		t.getEvidence(g.group).pending = nil
		t.setEvidence(g.group, current)
		g.recordServingMark(current)
		t.host.ConfirmDescriptor(g.group, t.config.Self)
	}
}

// Status describes the history that one replica has applied.
type Status struct {
	// LoggedAt is the last wall clock reading in the log, in Unix seconds, or 0.
	LoggedAt int64
	// LastServedTerm is the term of the last leader that served, or 0.
	LastServedTerm uint64
	// LoggedMark is the last mark of the whole log, with the entries that are not applied.
	LoggedMark Mark
	// HasData reports that the log or the checkpoint has an entry of a leader that served.
	HasData bool
	// AcceptedLoss was Loss at the last forced recovery.
	Loss, AcceptedLoss Loss
	// IsRefusing reports that the group has a loss, or that the replica is Raft's leader and does not serve.
	IsRefusing bool
	// NeedsEvidence reports that the replica, if it were elected, would wait for other nodes' evidence.
	NeedsEvidence bool
	// IsSettling reports that the other voters may still count the node's restart towards a quorum of restarts.
	IsSettling bool
	// AwaitedWitnesses has the silent nodes without whose evidence the leader does not serve.
	AwaitedWitnesses []ident.NodeID
}

// GetStatus returns the zero Status for a group without a replica on this node.
func (t *Tracker) GetStatus(group ident.GroupID) Status {
	g := t.findGuard(group)
	if g == nil {
		return Status{}
	}
	isRefusing := g.history.hasLoss() || g.needsAcceptance() || g.state == stateWaiting || g.state == stateRefusing
	g.advanceContinuity()
	summary := t.SummarizeLog(group)
	return Status{LoggedAt: g.history.loggedAt, LastServedTerm: g.history.getLastMark().Term,
		LoggedMark: summary.GetLastMark(), HasData: summary.HasData, Loss: g.history.loss, AcceptedLoss: g.history.acceptedLoss, IsRefusing: isRefusing,
		NeedsEvidence: (g.needsEvidence || !g.continuity.isEstablished || g.state == stateWaiting) && g.state != stateServing, AwaitedWitnesses: slices.Clone(g.listAwaitedWitnesses()),
		IsSettling: g.continuity.isSettling}
}
