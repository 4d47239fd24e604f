package shard

import (
	"iter"
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/engine/index"
	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// Replica is one replica of a shard. It implements consensus.Machine.
type Replica struct {
	env   *environment.Environment
	group ident.GroupID

	store          recordStore
	lease          clock.Timestamp
	transactions   loggedTransactions
	slotLog        container.Window[byte]
	closed         map[ident.GroupID]clock.Timestamp
	received       map[ident.GroupID]clock.Timestamp
	cohortReleases map[ident.GroupID]clock.Timestamp
	gaps           gap.Ledger
	splitLog       splitLog
	indexFailure   index.FailureStatus

	// appliedTerm is that of the last entry, and succession is zero unless that entry has a recordHandover.
	appliedTerm uint64
	succession  succession
	// appliedReading is the highest clock reading of an applied entry or checkpoint. No applied commit is later.
	appliedReading clock.Timestamp
	// hasLostEntries reports a call of SkipLostEntries.
	hasLostEntries bool

	leader    *Leader
	successor ident.NodeID
	// isNodeSlow is the argument of the last SetSuccessor.
	isNodeSlow bool
}

// NewReplica returns a replica of group, which Restore initializes.
func NewReplica(env *environment.Environment, group ident.GroupID) *Replica {
	return &Replica{env: env, group: group}
}

// SetEnvironment moves a replica that does not lead to another thread. A follower uses no links, routes or timers.
func (s *Replica) SetEnvironment(env *environment.Environment) { s.env = env }

// GetGroup returns the shard's ID.
func (s *Replica) GetGroup() ident.GroupID { return s.group }

// SetGroupCount follows each change of the topology, and makes room for its groups.
func (s *Replica) SetGroupCount(groupCount int) {
	if s.leader != nil {
		s.leader.origins = container.Extend(s.leader.origins, groupCount+1)
		s.leader.beginGapChecks()
		s.leader.split.isActive = true
	}
}

// GetCommitted returns the value of key as of the last applied entry. It may be older than the group's.
func (s *Replica) GetCommitted(key protocol.Key) (protocol.Value, error) {
	value, _, err := s.store.readValue(appendStoredKey(nil, key), readBlocking)
	return value, err
}

// GetLeader returns the leader's state, or nil if this replica does not lead or is still restoring its locks.
func (s *Replica) GetLeader() *Leader {
	if s.isRestoring() {
		return nil
	}
	return s.leader
}

func (s *Replica) isRestoring() bool { return s.leader != nil && s.leader.restoration != nil }

// RestoreLocks continues a new leader's rebuild of the lock table and its extension rounds, and reports whether work remains.
func (s *Replica) RestoreLocks() (hasMore bool) {
	if s.isRestoring() {
		s.leader.roundBudget.Renew()
		s.leader.advanceRounds()
		s.leader.notifyDurableWaiters()
		s.leader.advanceRestoration()
	}
	return s.isRestoring()
}

// HandleExtend passes message to the leader, also to one that is restoring its locks. It reports false unless the
// replica leads message.Shard.
func (s *Replica) HandleExtend(from ident.NodeID, message *protocol.Extend) (isHandled bool) {
	if s.leader == nil || s.group != message.Shard {
		return false
	}
	s.leader.HandleExtend(from, message)
	return true
}

// GetBatcher returns the batcher of the leader, also of one that is restoring its locks, or nil.
func (s *Replica) GetBatcher() *replication.Batcher {
	if s.leader == nil {
		return nil
	}
	return s.leader.GetBatcher()
}

// HandleRevocation passes revoked to the leader, also to one that is restoring its locks.
func (s *Replica) HandleRevocation(revoked revocation.Revocation) {
	if s.leader != nil {
		s.leader.HandleRevocation(revoked)
	}
}

// Restore implements consensus.Machine.
func (s *Replica) Restore(state []byte, records consensus.Records) error {
	*s = Replica{env: s.env, group: s.group, store: recordStore{checkpointed: records},
		closed: map[ident.GroupID]clock.Timestamp{}, cohortReleases: map[ident.GroupID]clock.Timestamp{},
		received: map[ident.GroupID]clock.Timestamp{}}
	if len(state) == 0 {
		return nil
	}
	return s.applyRecords(state)
}

// Apply implements consensus.Machine.
func (s *Replica) Apply(term uint64, data []byte) error {
	s.appliedTerm, s.succession = term, succession{}
	if err := s.applyRecords(data); err != nil {
		return err
	}
	if s.leader != nil {
		s.leader.batcher.CountApplied()
	}
	return nil
}

func (s *Replica) applyRecords(data []byte) error {
	reading, err := replication.Read(s.env, data, s.applyRecord)
	s.appliedReading = max(s.appliedReading, reading)
	s.transactions.isRunOpen = false
	s.transactions.applyDeferred(reading.Add(-replication.DeferralPeriod))
	return err
}

func (s *Replica) applyRecord(kind byte, r *wire.Reader, reading clock.Timestamp) {
	if kind != recordLocks {
		s.transactions.isRunOpen = false
	}
	s.store.changes.reading = max(s.appliedReading, reading)
	switch kind {
	case recordLease:
		s.lease = protocol.GetTimestamp(r)
	case recordLocks:
		fields := r.Data
		id, _ := getLocks(r)
		if !s.env.MayHaveRole(id.Coordinator, topology.RoleCoordinator) {
			r.Fail()
		} else if r.Err == nil {
			s.transactions.deferLocks(id, fields[:len(fields)-len(r.Data)], reading)
		}
	case recordWrite:
		s.store.stageWrite(r.GetBytes(), r.GetBytes())
	case recordSlotGrants, recordSlotEnds:
		s.applyRun(kind, r)
	case recordSlotLog:
		s.slotLog.Append(r.GetBytes())
	case recordSlotWrite:
		s.applySlotWrite(r)
	case recordSlotTrim:
		if suffix, exists := s.readSlotLogSuffix(r); exists {
			s.slotLog.Drop(s.slotLog.GetLength() - len(suffix))
		}
	case recordSlotConversion:
		err := s.convertSlotLog()
		if err != nil {
			r.Fail()
		}
	case recordBase:
		s.transactions.base = coarseTime(r.GetInt())
	case recordEnd:
		s.transactions.applyEnd(protocol.GetTransactionID(r))
	case recordClosed:
		coordinator := protocol.GetGroup(r)
		s.closed[coordinator] = protocol.GetTimestamp(r)
	case recordReceived:
		coordinator := protocol.GetGroup(r)
		s.received[coordinator] = max(s.received[coordinator], protocol.GetTimestamp(r))
	case recordCohort:
		coordinator := protocol.GetGroup(r)
		s.cohortReleases[coordinator] = protocol.GetTimestamp(r)
	case recordSplitState, recordCutPage:
		s.splitLog.applyRecord(kind, r)
	case recordHandover:
		s.applyHandover(r)
	case recordChangeLog:
		s.store.changes.setEnabled(true)
	default:
		s.applyGapRecord(kind, r)
	}
	if !r.HasMore() {
		// The staged writes alias the entry.
		s.store.applyStaged()
	}
}

func putCoordinatorTime(w *wire.Writer, coordinator ident.GroupID, timestamp clock.Timestamp) {
	protocol.PutGroup(w, coordinator)
	protocol.PutTimestamp(w, timestamp)
}

// BeginCheckpoint implements consensus.Machine.
func (s *Replica) BeginCheckpoint() (state [][]byte, changes iter.Seq[storage.Write]) {
	w := replication.BeginCheckpoint(s.env)
	w.PutByte(recordLease)
	protocol.PutTimestamp(w, s.lease)
	state = s.transactions.putCheckpoint(w)
	w.PutByte(recordSlotLog)
	w.PutBytes(s.slotLog.GetElements())
	putTimes := func(kind byte, times map[ident.GroupID]clock.Timestamp) {
		for _, coordinator := range slices.Sorted(maps.Keys(times)) {
			w.PutByte(kind)
			putCoordinatorTime(w, coordinator, times[coordinator])
		}
	}
	putTimes(recordClosed, s.closed)
	putTimes(recordReceived, s.received)
	putTimes(recordCohort, s.cohortReleases)
	s.splitLog.putCheckpoint(w)
	if s.HasBackupJob() {
		w.PutByte(recordChangeLog)
	}
	if !s.gaps.IsEmpty() {
		w.PutByte(recordGapLedger)
		gap.PutLedger(w, &s.gaps)
	}
	return append(state, w.Data), s.env.Indexes.ExtendCheckpoint(s.store.beginCheckpoint(), s.store.checkpointed, &s.indexFailure)
}

// EndCheckpoint implements consensus.Machine. A follower keeps the recent writes too, so that after a takeover it
// need not read the busy records from the store.
func (s *Replica) EndCheckpoint() {
	// A Pin or a storeScan reads the blocks of the write sets in several steps.
	s.store.endCheckpoint(s.env.Settings.CacheBytes/2, s.leader == nil || len(s.leader.views) == 0 && !s.leader.split.isActive)
}

// BecomeLeader implements consensus.Machine.
func (s *Replica) BecomeLeader(term uint64) { s.leader = newLeader(s, term) }

// HasFailedLeader reports whether the replica leads, but cannot serve for the rest of its term.
func (s *Replica) HasFailedLeader() bool { return s.leader != nil && s.leader.isFailed }

// StepDown implements consensus.Machine.
func (s *Replica) StepDown() {
	leader := s.leader
	s.leader = nil
	leader.endTerm()
	if invariant.IsExhaustive {
		// The follower runs on another thread than whatever still refers to the leader.
		leader.replica = nil
	}
}
