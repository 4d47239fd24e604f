// Package coordinator is the state machine of a coordinator: the commit decisions of its
// transactions, their delivery to the shards, and the cohorts that extend release times.
//
// Invariants (rules F6 and F9): decisions enter the log in timestamp order, so the clock reading of
// the last applied entry is a closed timestamp; a decision is kept until every shard with writes has
// it in its own log; and an applied entry revokes all earlier terms, unless one is reserved (rule N8).
// An abort is never logged.
package coordinator

import (
	"iter"
	"sort"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/feed"
	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// The kinds of log records. A checkpoint is a sequence of the same records. Package feed has those from 32.
const (
	// recordTick has no fields. It makes an entry, whose clock reading closes a timestamp.
	recordTick byte = iota + 1
	// recordDecision is a commit and the shards that must receive it.
	recordDecision
	// recordAck is a shard and the timestamp up to which its log has the commits.
	recordAck
	// recordRetained is the commit of an interactive transaction, for outcome lookups.
	recordRetained
	// recordPosition is the closed timestamp, the term and the highest forgotten ID of a checkpoint.
	recordPosition
	// recordExtendedDecision is a list of tagged sections, followed by the fields of a recordDecision.
	recordExtendedDecision
	// recordRetainedWithAborts is a recordRetained that also lists the aborted subtransactions.
	recordRetainedWithAborts
	// recordPromise is a timestamp that every later decision exceeds.
	recordPromise
	// recordRetainedRoot is a recordRetained whose list of aborted subtransactions was dropped. Only a checkpoint has one.
	recordRetainedRoot
	// recordLosses is a list of protocol.Loss, which replaces the previous one.
	recordLosses
	// recordReservation is a reservation, which replaces the previous one.
	recordReservation
)

// An Outcomes message ends once it has maxMessageCommits commits, or replacements of maxMessageBytes.
const (
	maxMessageCommits = 4096
	maxMessageBytes   = 256 << 10
)

// Replica is one replica of a coordinator. It implements consensus.Machine.
type Replica struct {
	env   *environment.Environment
	group ident.GroupID
	// OnCommit, if not nil, observes each decision that this replica applies.
	OnCommit func(id ident.TransactionID, timestamp clock.Timestamp)

	// closed is that of the last applied entry, and term the oldest that it does not revoke.
	closed      clock.Timestamp
	term        uint32
	undelivered undeliveredCommits
	retained    retainedCommits
	changes     *feed.Log
	// lastCommit is at least the timestamp of every applied decision.
	lastCommit clock.Timestamp
	// promised is the timestamp of the last applied recordPromise.
	promised clock.Timestamp
	// losses has the forced recoveries that may have lost decisions, oldest first.
	losses      []protocol.Loss
	reservation reservation
	ownerWait   ownerWait

	// leader or suspended is nil.
	leader, suspended *Leader
	outcomes          protocol.Outcomes
}

// NewReplica returns a replica of group, which Restore initializes.
func NewReplica(env *environment.Environment, group ident.GroupID) *Replica {
	return &Replica{env: env, group: group, changes: feed.NewLog(nil)}
}

// GetGroup returns the coordinator's ID.
func (c *Replica) GetGroup() ident.GroupID { return c.group }

// GetLeader returns the leader's state, or nil if this replica does not lead.
func (c *Replica) GetLeader() *Leader { return c.leader }

// Restore implements consensus.Machine.
func (c *Replica) Restore(state []byte, records consensus.Records) error {
	*c = Replica{env: c.env, group: c.group, OnCommit: c.OnCommit, suspended: c.suspended, changes: feed.NewLog(records)}
	defer c.endRevokedSuspension()
	c.undelivered.setGroupCount(len(c.env.Topology.Groups))
	if len(state) == 0 {
		return nil
	}
	_, err := replication.Read(c.env, state, c.applyRecord)
	// A checkpoint omits the decisions that were delivered.
	c.lastCommit = c.closed
	// The deferred decisions must be in timestamp order, and those of a checkpoint are in the order of shards.
	c.undelivered.queueDeferred(clock.Never)
	return err
}

// Apply implements consensus.Machine.
func (c *Replica) Apply(term uint64, data []byte) error {
	reading, err := replication.Read(c.env, data, c.applyRecord)
	if err != nil {
		return err
	}
	c.closed, c.term = reading, c.reservation.getOpenTerm(uint32(term))
	c.observeTerm(uint32(term))
	c.endRevokedSuspension()
	c.env.Revocations.RevokeTerms(c.group, c.term)
	c.retained.trimNonces()
	cutoff := min(reading.Add(-retentionPeriod), c.env.Clock.GetAgeCutoff(retentionPeriod))
	c.retained.trimCommits(c.changes.OmitRecoverySteps(cutoff, reading))
	c.undelivered.queueDeferred(reading.Add(-replication.DeferralPeriod))
	if c.leader != nil {
		c.leader.handleApplied()
	}
	return nil
}

// SetGroupCount makes room for the groups of a later topology.
func (c *Replica) SetGroupCount(groupCount int) {
	c.undelivered.setGroupCount(groupCount)
	if c.leader == nil {
		return
	}
	for shard := 1; shard <= groupCount; shard++ {
		if c.getUndelivered(ident.GroupID(shard)).GetLength() > 0 {
			c.leader.getStream(ident.GroupID(shard)).markDirty()
		}
	}
}

// checkShard reports whether a log entry may name shard, and makes room for one that the topology still lacks.
func (c *Replica) checkShard(shard ident.GroupID) bool {
	isValid := c.env.MayHaveRole(shard, topology.RoleShard)
	if isValid {
		c.undelivered.setGroupCount(int(shard))
	}
	return isValid
}

func (c *Replica) getUndelivered(shard ident.GroupID) *container.Queue[queuedCommit] {
	return &c.undelivered.getQueues()[shard]
}

func (c *Replica) applyRecord(kind byte, r *wire.Reader, _ clock.Timestamp) {
	switch kind {
	case recordTick:
	case recordDecision, recordExtendedDecision:
		fields := r.Data
		commit := readDecision(kind, r)
		for range r.GetCount() {
			shard := protocol.GetGroup(r)
			if !c.checkShard(shard) {
				r.Fail()
				return
			}
			if c.leader != nil {
				c.leader.getStream(shard).markDirty()
			}
		}
		c.undelivered.deferDecision(commit.Timestamp, kind, fields[:len(fields)-len(r.Data)])
		c.lastCommit = commit.Timestamp
		if c.OnCommit != nil {
			c.OnCommit(ident.TransactionID{Coordinator: c.group, Term: commit.Term, Sequence: commit.Sequence}, commit.Timestamp)
		}
	case recordAck:
		shard, closed := protocol.GetGroup(r), protocol.GetTimestamp(r)
		if !c.checkShard(shard) {
			r.Fail()
			return
		}
		c.undelivered.removeAcked(shard, closed)
	case recordRetained, recordRetainedWithAborts, recordRetainedRoot:
		c.retained.addCommit(readRetained(kind, r))
	case recordPromise:
		c.promised = protocol.GetTimestamp(r)
	case recordLosses:
		c.losses = wire.GetList(r, protocol.ReadLoss)
	case recordReservation:
		c.applyReservation(readReservation(r))
	case recordPosition:
		c.closed, c.term, c.retained.forgotten = protocol.GetTimestamp(r), r.GetUint32(), protocol.GetTransactionID(r)
	default:
		c.changes.ApplyRecord(kind, r)
	}
}

// BeginCheckpoint implements consensus.Machine. A coordinator's only records are those of its feed.
func (c *Replica) BeginCheckpoint() (state [][]byte, changes iter.Seq[storage.Write]) {
	w := replication.BeginCheckpoint(c.env)
	w.PutByte(recordPosition)
	protocol.PutTimestamp(w, c.closed)
	w.PutUint32(c.term)
	protocol.PutTransactionID(w, c.retained.forgotten)
	w.PutByte(recordPromise)
	protocol.PutTimestamp(w, c.promised)
	c.putLossState(w)
	if c.reservation != (reservation{}) {
		putReservation(w, c.reservation)
	}
	for shard, queue := range c.undelivered.getQueues() {
		for index := range queue.GetLength() {
			commit := selectForShard(c.env.Topology, *queue.Get(index).commit, ident.GroupID(shard))
			w.PutByte(getDecisionKind(&commit))
			putDecision(w, &commit, []ident.GroupID{ident.GroupID(shard)})
		}
	}
	for offset := range c.retained.getCount() {
		putRetained(w, c.retained.getCommit(offset))
	}
	changes = c.changes.BeginCheckpoint(w)
	return [][]byte{w.Data}, changes
}

// EndCheckpoint implements consensus.Machine.
func (c *Replica) EndCheckpoint() { c.changes.EndCheckpoint() }

// GetFeedBytes returns the size of the retained changes.
func (c *Replica) GetFeedBytes() int64 { return c.changes.GetRetainedBytes() }

// BecomeLeader implements consensus.Machine.
func (c *Replica) BecomeLeader(term uint64) {
	if c.suspended == nil {
		c.leader = newLeader(c, uint32(term))
		return
	}
	c.leader, c.suspended = c.suspended, nil
	c.leader.resumeTerm(uint32(term))
}

// StepDown implements consensus.Machine.
func (c *Replica) StepDown() {
	leader := c.leader
	c.leader = nil
	leader.stopServing()
	if leader.isReserved && leader.mayContinueTerm() {
		c.suspended = leader
		leader.suspendTerm()
	} else {
		leader.endTerm()
	}
}

// PrepareHandover implements consensus.Machine.
func (c *Replica) PrepareHandover() bool { return c.leader.prepareHandover() }

// CancelHandover implements consensus.Machine.
func (c *Replica) CancelHandover() { c.leader.handover = handover{} }

// GetUndeliveredCount returns the number of (commit, shard) pairs without an acknowledgement.
func (c *Replica) GetUndeliveredCount() int {
	count := 0
	for _, queue := range c.undelivered.getQueues() {
		count += queue.GetLength()
	}
	return count
}

// newOutcomes returns a message for shard that lacks its From and its commits.
func (c *Replica) newOutcomes(shard ident.GroupID) protocol.Outcomes {
	return protocol.Outcomes{Pair: protocol.Pair{Coordinator: c.group, Shard: shard}, Closed: c.getClosed(), Term: c.term,
		Losses: c.losses, IsFromLeader: c.leader != nil && !c.leader.IsInterim()}
}

// getLastCommitBound returns a timestamp above which shard has no commit. It covers the shard's acknowledgements, so a
// shard that has lost acknowledged commits is below it too.
func (c *Replica) getLastCommitBound(shard ident.GroupID) clock.Timestamp {
	if queue := c.getUndelivered(shard); queue.GetLength() > 0 {
		return queue.Get(queue.GetLength() - 1).timestamp
	}
	return c.undelivered.lastAcks[shard]
}

// buildOutcomes returns the commits for shard above the timestamp after, in a message that is valid
// until the next call. Its Term is 0 if more commits follow.
func (c *Replica) buildOutcomes(shard ident.GroupID, after clock.Timestamp) *protocol.Outcomes {
	queue, message := c.getUndelivered(shard), &c.outcomes
	commits := message.Commits[:0]
	*message = c.newOutcomes(shard)
	message.Commits = commits
	index := sort.Search(queue.GetLength(), func(index int) bool { return queue.Get(index).timestamp > after })
	if index > 0 {
		message.From = queue.Get(index - 1).timestamp
	} else {
		message.Acked = c.undelivered.lastAcks[shard]
	}
	for byteCount := 0; index < queue.GetLength(); index++ {
		if len(message.Commits) == maxMessageCommits || byteCount >= maxMessageBytes {
			message.Closed, message.Term = message.Commits[len(message.Commits)-1].Timestamp, 0
			break
		}
		commit := selectForShard(c.env.Topology, *queue.Get(index).commit, shard)
		byteCount += nesting.GetMaxEncodedBytes(commit.Failures)
		if commit.Replacement != nil {
			byteCount += len(commit.Replacement.Key.Name) + len(commit.Replacement.Value)
		}
		message.Commits = append(message.Commits, commit)
	}
	return message
}

// HandleInquiry answers a shard. A follower answers from the prefix of the log that it has applied,
// which tells the shard nothing about a transaction that the prefix leaves open.
func (c *Replica) HandleInquiry(from ident.NodeID, inquiry *protocol.Inquiry) {
	if c.leader != nil {
		c.leader.handleInquiry(inquiry)
	} else {
		c.env.Links.Send(from, c.buildOutcomes(inquiry.Shard, inquiry.Closed))
		c.env.Links.AttachMarks(from, c.group)
	}
}
