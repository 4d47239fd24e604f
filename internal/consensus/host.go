package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/consensus/incarnation"
	"github.com/galloway-freight/fencetx/internal/consensus/liveness"
	"github.com/galloway-freight/fencetx/internal/consensus/suspension"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

const (
	// ticksPerHeartbeat sets the resolution of all timers.
	ticksPerHeartbeat = 5
	distantPast       = liveness.DistantPast
)

// Host runs the replicas of one node. It is not safe for concurrent use.
type Host struct {
	config Config
	// Iteration uses only the slices, because map order would break replay.
	groups     []*group
	groupsByID map[ident.GroupID]*group
	peers      []*peer
	peersByID  map[ident.NodeID]*peer
	watches    liveness.Watches
	directory  directory.Directory
	gossip     gossip
	// unsettled has the entries whose replica the next tick may have to start or delete.
	unsettled []*directory.Entry
	// unclaimed has the replayed records of each unknown group with data on the disk. Its order has no effect.
	unclaimed map[ident.GroupID][]groupRecord

	// incarnation distinguishes this process from every earlier one of the node.
	incarnation  uint64
	incarnations incarnationLog
	// isCatchingUp is the result of hasLaggingReplica at the last tick.
	isCatchingUp bool
	// now is the sum of the capped elapsed times.
	now, nextTickAt time.Duration
	nodeRecord      nodeRecord
	wal             sharedLog
	durableTicket   storage.Ticket
	// deletionTicket is the last batch that deleted a replica. Until it is durable, a restart needs that replica's log.
	deletionTicket storage.Ticket
	// damageTicket is the last batch that recorded or removed damage.
	damageTicket storage.Ticket
	logDamage    storage.LogDamage
	// hasLostEntries reports that the store has lostEntriesKey.
	hasLostEntries bool
	// isStoreOld reports that the log of some replica started after its checkpoint.
	isStoreOld     bool
	lastTransferID uint64
	divergedGroups []ident.GroupID
	// replicaCopy is nil unless a replica is being written to Config.SetAside.
	replicaCopy *replicaCopy
	copyRetryAt time.Duration
	encoder     wire.Writer
	isDraining  bool
	err         error
}

// NewHost restores every machine from its checkpoint and applies the committed entries of the log.
// Each replica then recovers before it takes part in its group.
func NewHost(config Config) (*Host, error) {
	config.setDefaults()
	if err := config.validateFields(); err != nil {
		return nil, err
	}
	h := &Host{
		config:     config,
		groupsByID: map[ident.GroupID]*group{},
		peersByID:  map[ident.NodeID]*peer{},
		watches:    liveness.Watches{},
		unclaimed:  map[ident.GroupID][]groupRecord{},
		wal:        sharedLog{log: config.Log},
		logDamage:  config.Log.GetDamage(),
	}
	h.incarnations.table, h.incarnations.suspensions = incarnation.Table{}, suspension.Table{}
	h.incarnation = h.generateNonce()
	if err := h.loadReplicas(); err != nil {
		return nil, err
	}
	h.checkDamage()
	if h.err != nil {
		return nil, h.err
	}
	return h, nil
}

// Step processes a payload that the node from passed to Config.Send. It keeps payload only if that
// exceeds wire.MaxBorrowedBytes. It ignores a malformed payload.
func (h *Host) Step(from ident.NodeID, payload []byte) {
	reader := wire.Reader{Data: payload}
	if h.err != nil || reader.GetByte() != messageVersion {
		return
	}
	switch kind := messageKind(reader.GetByte()); kind {
	case kindHello:
		h.handleHello(h.peersByID[from], &reader)
	case kindDescriptors:
		h.handleDescriptors(from, &reader)
	case kindDescriptorRequest:
		h.handleDescriptorRequest(from, &reader)
	case kindDirectoryDigests:
		h.handleDirectoryDigests(from, &reader)
	case kindDirectoryEnd:
		h.gossip.hasPulled = true
	case kindProbe:
		h.handleProbe(from)
	case kindProbeAnswer:
		h.watches.RecordAnswer(from, h.now)
	case kindEndQuery, kindEndAnswer:
		h.handleEndMessage(from, kind, &reader)
	case kindPlacementRequest:
		h.handlePlacementRequest(&reader)
	default:
		h.handleGroupMessage(from, kind, &reader)
	}
}

func (h *Host) handleGroupMessage(from ident.NodeID, kind messageKind, r *wire.Reader) {
	tag, id, version := r.GetFixed(), ident.GroupID(r.GetUint32()), r.GetUint()
	if r.Err != nil {
		return
	}
	sender, g := h.peersByID[from], h.groupsByID[id]
	if g == nil || version != g.descriptor.GetVersion() {
		h.exchangeDescriptor(from, id, version)
	}
	if sender == nil || g == nil || version > g.descriptor.GetVersion() {
		return
	}
	if !sender.HasTag(tag) {
		sender.RequestHello()
	} else if m := g.findMember(uint64(from)); m != nil && version >= m.firstVersion {
		g.recordMemberMessage(m)
		if isAdmitted := g.admitMessage(m, kind, version, r); isAdmitted && !g.isBlocked(m, kind) {
			g.handleMessage(m, kind, r)
		}
	}
}

// Propose appends a copy of data, which is not empty and starts with neither 0xFF nor 0xFD, to the log of a group. It has
// an effect only between BecomeLeader and StepDown. If Raft drops the proposal, Propose calls StepDown.
func (h *Host) Propose(group ident.GroupID, data []byte) {
	g := h.groupsByID[group]
	if g == nil || !g.isServing || len(data) == 0 {
		return
	}
	invariant.Check(!isDescriptorEntry(data) && !isDigestEntry(data), "a machine's entry starts with no tag of the Host")
	g.proposeEntry(data)
}

func (g *group) proposeEntry(data []byte) {
	h := g.host
	// With nothing else in flight the log is lightly loaded, and the round trip may be shorter than a lazy sync.
	h.wal.isUrgent = h.wal.isUrgent || !h.IsReplicating()
	g.isDirty = true
	// Raft has no size limit or transfer configured, so it refuses only after it has lost the leadership.
	if g.node.Propose(data) != nil {
		g.stopServing()
	}
}

// Advance runs timers, processes disk completions, and writes, sends and applies what is pending. An
// error is permanent, and the node must stop.
func (h *Host) Advance(elapsed time.Duration) error {
	if h.err != nil {
		return h.err
	}
	// A process that was not scheduled could not receive heartbeats, so that time counts only in part.
	h.now += min(max(elapsed, 0), h.config.ElectionTimeout/3)
	if h.pollDisks(); h.err != nil {
		return h.err
	}
	isTick := h.now >= h.nextTickAt
	if isTick {
		h.nextTickAt = h.now + h.config.HeartbeatInterval/ticksPerHeartbeat
		h.isCatchingUp = h.hasLaggingReplica()
		h.checkDamage()
		h.advanceDirectory()
		h.advanceDigests()
		h.pullDescriptors()
		h.sendHellos()
		for _, g := range h.groups {
			g.runTimers()
		}
	}
	for _, g := range h.groups {
		if g.handover.target != nil {
			g.advanceHandover()
		}
	}
	h.processGroups()
	if isTick && h.err == nil {
		h.startDueCheckpoint()
		for _, g := range h.groups {
			g.advanceRelocation()
			g.compactLog()
		}
	}
	return h.err
}

// IsReplicating reports whether a group that this node leads has an uncommitted entry.
func (h *Host) IsReplicating() bool {
	return slices.ContainsFunc(h.groups, func(g *group) bool { return g.isServing && g.commitIndex < g.log.GetLastIndex() })
}

// GetSyncDelay returns the time until Advance starts a postponed sync, at most limit.
func (h *Host) GetSyncDelay(limit time.Duration) time.Duration {
	if h.wal.syncPosition == h.wal.lastPosition {
		return limit
	}
	return min(limit, h.wal.pacer.GetDelay(h.now, h.config.LazySyncInterval))
}

// processGroups starts one sync for all groups before any machine runs, so that the disk works in
// parallel with Apply. It repeats because a machine may propose from a callback.
func (h *Host) processGroups() {
	for isRepeated := true; isRepeated && h.err == nil; {
		for _, g := range h.groups {
			g.processReady()
		}
		h.wal.requestSync(h.now, h.config.LazySyncInterval)
		for _, g := range h.groups {
			g.adoptLoggedDescriptors()
			g.applyCommitted()
		}
		isRepeated = false
		for _, g := range h.groups {
			isRepeated = isRepeated || g.isDirty
		}
	}
}

func (h *Host) pollDisks() {
	isLogAdvanced, err := h.wal.pollDurable(h.now)
	if err != nil {
		h.reportFailure(fmt.Errorf("sync write-ahead log: %w", err))
		return
	}
	ticket, err := h.config.Store.GetDurable()
	if err != nil {
		h.reportFailure(fmt.Errorf("write store: %w", err))
		return
	}
	if isLogAdvanced {
		for _, g := range h.groups {
			g.releaseDeferred()
			g.sendDueReports()
		}
		if h.incarnations.hasDurableCopy(&h.wal) {
			h.truncateLog()
		}
	}
	if ticket != h.durableTicket {
		h.durableTicket = ticket
		for _, g := range h.groups {
			g.completeCheckpoint()
			g.completeSnapshotWrites()
		}
	}
}

// ReportUnreachable reports that the connection to peer broke, so that messages may be lost.
func (h *Host) ReportUnreachable(peer ident.NodeID) {
	for _, g := range h.groups {
		if m := g.findMember(uint64(peer)); m != nil && g.node != nil {
			m.isEligible = false
			g.node.ReportUnreachable(m.getRaftID())
			g.suspectLeader(m)
		}
	}
}

// GetLeader returns the term of the local replica of group and the leader of that term, or 0 if it is unknown.
func (h *Host) GetLeader(group ident.GroupID) (leader ident.NodeID, term uint64) {
	if g := h.groupsByID[group]; g != nil {
		return g.leader, g.term
	}
	return 0, 0
}

// Drain hands over every leadership for which a successor exists, and ends all campaigning.
func (h *Host) Drain() { h.isDraining = true }

// Close releases the iterators of snapshot transfers, digests and copies. The Host must not be used afterwards.
func (h *Host) Close() {
	_ = h.stopReplicaCopy() // The next process repeats the copy.
	for _, g := range h.groups {
		g.stopTransfers()
		g.resetDigest()
	}
}

func (h *Host) reportFailure(err error) {
	if h.err == nil {
		h.err = err
	}
}

// isDiskSlow reports that a sync has been outstanding for an election timeout.
func (h *Host) isDiskSlow() bool { return h.wal.getSyncAge(h.now) > h.config.ElectionTimeout }

// getJitter returns a random duration of at most limit.
func (h *Host) getJitter(limit time.Duration) time.Duration {
	return time.Duration(h.config.Random.Int64N(int64(limit) + 1))
}
