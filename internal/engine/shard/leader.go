package shard

import (
	"cmp"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/container/txmap"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/engine/memorybudget"
	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// inspectionInterval separates the scans of waiters and coordinators.
	inspectionInterval = 25 * time.Millisecond
	// maxStepBytes is the value of Leader.stepBytes from which calls wait for the next step.
	maxStepBytes = 1 << 20
	// probationMargin lets an insertion commit, so that its version is dropped before its probation ends.
	probationMargin = time.Second
	// slowLogMemory is how long a leader takes whole leases after one has half run out.
	slowLogMemory = 3 * time.Second
	// MaxStaleness is how far a snapshot's timestamp may be below the clock when it is chosen, unless it is that of a copy.
	MaxStaleness = 250 * time.Millisecond
)

// DurableWaiter waits for a log entry.
type DurableWaiter interface {
	// HandleDurable reports that the entry is committed. It is not called if the term ends first.
	HandleDurable()
}

type durableWait struct {
	batch  uint64
	waiter DurableWaiter
	// transaction is only prefetched. It may be nil or have ended.
	transaction *transaction
}

// Leader is the state of a shard's leader in one term.
type Leader struct {
	replica *Replica
	env     *environment.Environment
	term    uint64
	batcher *replication.Batcher
	// base is the recordBase of the entry baseBatch.
	base      coarseTime
	baseBatch uint64

	// inheritedLease is the end of the service of all earlier terms, and proposedLease this leader's last proposal.
	inheritedLease, proposedLease clock.Timestamp
	// Until fullLeaseUntil, which follows the start of the term or a slow commit, each renewal takes the whole lease.
	fullLeaseUntil clock.Timestamp
	// cancellationBatch is the last entry that cancelled a handover. Until it is applied, a successor may continue the lease.
	cancellationBatch uint64
	handover          handover
	// gapBatch is the last entry that changes Replica.gaps.
	gapBatch uint64
	// earliestHandover is the local time until which the leader extends the cohort members that it restored.
	earliestHandover time.Duration
	// isSuccessor reports that the previous term ended in a handover.
	isSuccessor bool
	isFailed    bool

	// proposedOwnership replaces that of the replica while it has a higher epoch.
	proposedOwnership ownershipCache

	table        lock.Table
	cache        cache
	marks        recordMarks
	loads        pendingLoads
	versions     versionLog
	transactions txmap.Map[*transaction]
	pool         container.Pool[transaction]
	longPool     container.Pool[longState]
	// origins is indexed by coordinator, and originList has its non-nil elements.
	origins, originList []*coordinatorState
	// progress is indexed by coordinator. It repeats part of each origin densely, because a snapshot read uses many.
	progress []lock.Progress
	// coordinators and installed do the same for originList, whose indexes they have.
	coordinators []ident.GroupID
	installed    []clock.Timestamp
	slotWriter   slotWriter
	// hasOldSlots reports that the next Advance must look for slots above their maximum age.
	hasOldSlots bool
	// stepBytes is the size of the values accessed and of the deferred calls started since the last Advance.
	stepBytes int
	// restoration is nil once the table has the locks of the log.
	restoration *restoration
	// commits has the pending commits of all coordinators, except those that wait for the store.
	commits container.List[*pendingCommit]
	// rounds has the unfinished extension rounds of all coordinators.
	rounds      container.Queue[*extensionRound]
	roundBudget lock.Budget
	// revoked has the transactions that a revocation covers and that Advance has yet to handle.
	revoked            container.Queue[ident.TransactionID]
	partialRevocations container.Queue[revocation.Revocation]

	// started and deferred have the hosted activities: those that run, and those that wait for the lease or the store.
	started, deferred container.List[*ActivityRegistration]
	durableWaits      container.Queue[durableWait]
	inspectionTicker  timer.Ticker
	capacityTicker    timer.Ticker
	inquiryThrottle   timer.Throttle
	scratch           wire.Writer
	views             []*View
	// publisher is nil unless a node has polled the replicated counters recently.
	publisher *publisher
	// early has the calls that wait for the clock, and earlyCalls orders them by their timestamps.
	early      container.List[*ActivityRegistration]
	earlyCalls container.Heap[clock.Timestamp, *earlyCall]
	direct     directCalls
	// undecided is the writer for which the last readSnapshot must wait.
	undecided ident.TransactionID
	// lastTicket numbers the waits of snapshot reads.
	lastTicket uint64
	readBuffer []snapshotRead

	split splitRole
	load  loadMeter
}

func newLeader(replica *Replica, term uint64) *Leader {
	env := replica.env
	l := &Leader{replica: replica, env: env, term: term, batcher: replication.NewBatcher(env, replica.group), inheritedLease: replica.lease,
		origins: make([]*coordinatorState, len(env.Topology.Groups)+1)}
	l.loads.byRecord = map[*lock.Record]*pendingLoad{}
	// The records are those of every timestamp from the last entry on, apart from the writes of prepared transactions.
	l.versions.oldest = cmp.Or(replica.appliedReading, env.Clock.GetNow())
	l.table.Budget.Limit, l.roundBudget.Limit = env.Settings.StepBudget, env.Settings.StepBudget
	l.table.ShardName = l.getName()
	l.table.Limits = env.Settings.ShardLimits
	l.table.CommitMemory = memorybudget.Reservation{Budget: env.Memory, IsForCommits: true}
	l.table.Scarcity = lock.ScarcityConfig{Epochs: env.Settings.GetEpochs(), MinProbedDecreases: env.Settings.MinProbedDecreases, Report: l.reportScarcity}
	l.table.IsExpired, l.table.IsBelowPendingFloor = l.isExpired, l.isBelowPendingFloor
	l.continuePredecessor()
	l.beginGapChecks()
	l.logPlannedMarker()
	l.beginSplitRole()
	l.beginRestoration()
	return l
}

// reportFailure ends the lease. Damage to the checkpoint also ends the leadership, because the host has seen the
// failed read. Any other error stops the node.
func (l *Leader) reportFailure(err error) {
	l.isFailed = true
	l.batcher.Close()
	if storage.IsFatal(err) {
		l.env.Fail(fmt.Errorf("shard %s: %w", l.getName(), err))
	}
}

// reportReadFailure is reportFailure for a read of many records. It returns the error of that read.
func (l *Leader) reportReadFailure(err error) *txerror.Error {
	l.reportFailure(fmt.Errorf("read a range of records: %w", err))
	return txerror.New(txerror.Unavailable, "shard %s cannot read its store: %v", l.getName(), err)
}

func (l *Leader) getName() string { return l.env.Topology.GetGroup(l.replica.group).Name }

// GetShard returns the shard's ID.
func (l *Leader) GetShard() ident.GroupID { return l.replica.group }

// IsAccepting reports whether the leader takes new calls.
func (l *Leader) IsAccepting() bool { return l.handover.batch == 0 }

// mayPredecessorServe reports whether the lease of an earlier leader still holds. That leader lacks this one's entries.
func (l *Leader) mayPredecessorServe() bool { return l.env.Clock.GetNow() <= l.inheritedLease }

// canAcknowledge reports whether every leader that serves from now on has the entry batch. Only then may a message
// tell another group of that entry's content (rule F4).
func (l *Leader) canAcknowledge(batch uint64) bool {
	return l.batcher.IsApplied(batch) && !l.mayPredecessorServe()
}

// IsServing reports whether the lease lets the leader hand data to an activity (rule F4).
func (l *Leader) IsServing() bool {
	now := l.env.Clock.GetNow()
	return !l.mayPredecessorServe() && now < l.replica.lease && l.IsAccepting() && l.batcher.IsApplied(l.cancellationBatch) && !l.isFailed
}

// isStoreCongested reports that the writes that wait for the end of a checkpoint would fill two more.
func (l *Leader) isStoreCongested() bool {
	store := &l.replica.store
	return store.flushing.byteCount > 0 && store.dirty.byteCount > 2*l.env.Settings.CheckpointBytes
}

// canStartCalls is false while the store or the log is congested. A faster load would grow their queues without bound.
func (l *Leader) canStartCalls() bool {
	return l.IsServing() && !l.isStoreCongested() && !l.batcher.IsCongested() && l.stepBytes < maxStepBytes && !l.split.blocksCalls()
}

// startDeferredCalls counts the arguments and the record of each call in advance, because the calls run only after it.
func (l *Leader) startDeferredCalls() {
	for l.stepBytes = 0; l.deferred.GetLength() > 0 && l.canStartCalls(); {
		r := l.deferred.GetFront()
		l.stepBytes += len(r.arguments) + lock.BytesPerUnit
		if r.isOperation && l.ownsKey(protocol.GetOperationKey(r.arguments)) {
			l.requestRecord(protocol.GetOperationKey(r.arguments), readInBackground)
		}
		r.startResident()
	}
}

func (l *Leader) proposeLease(lease clock.Timestamp) {
	l.proposedLease = max(lease, l.inheritedLease)
	protocol.PutTimestamp(l.batcher.BeginRecord(recordLease), l.proposedLease)
}

// renewLease always leaves 60% of the lease for the commit, and renews earlier when an entry is due anyway. While
// entries commit promptly, such a renewal takes only 70%, because a successor must wait for all that remains.
func (l *Leader) renewLease() {
	lease, now := l.env.Settings.Lease, l.env.Clock.GetNow()
	if l.replica.lease.Sub(now) < lease/2 {
		l.fullLeaseUntil = now.Add(slowLogMemory)
	}
	earlyLease, minGain := lease*7/10, lease/25
	if now < l.fullLeaseUntil {
		earlyLease, minGain = lease, lease/10
	}
	switch remaining := l.proposedLease.Sub(now); {
	case !l.IsAccepting():
	case remaining < lease*3/5:
		l.proposeLease(now.Add(lease))
	case remaining < earlyLease-minGain && l.batcher.HasRecords():
		l.proposeLease(now.Add(earlyLease))
	}
}

func (l *Leader) getCallCount() int {
	return l.started.GetLength() + l.deferred.GetLength() + l.early.GetLength() + l.direct.getCount()
}

func (l *Leader) evictAll() {
	cause := txerror.New(txerror.Unavailable, "the leader of shard %s stepped down in term %d", l.getName(), l.term)
	for _, residents := range [...]*container.List[*ActivityRegistration]{&l.started, &l.deferred, &l.early, &l.split.frozenPrepares} {
		for residents.GetLength() > 0 {
			residents.GetFront().evictResident(cause)
		}
	}
	l.abortDirectCalls(cause)
}

func (l *Leader) endTerm() {
	l.batcher.Close()
	l.evictAll()
	l.endSplitRole()
	for len(l.views) > 0 {
		l.views[0].Close()
	}
	for _, o := range l.originList {
		o.stopTimers()
	}
	l.table.CommitMemory.Close()
}

// waitDurable calls wait.waiter once canAcknowledge is true for wait.batch.
func (l *Leader) waitDurable(wait durableWait) {
	if l.canAcknowledge(wait.batch) {
		wait.waiter.HandleDurable()
		return
	}
	l.durableWaits.Push(wait)
}

func (l *Leader) notifyDurableWaiters() {
	for l.durableWaits.GetLength() > 0 && l.canAcknowledge(l.durableWaits.Get(0).batch) {
		l.prefetchDurableWaiters()
		l.durableWaits.Pop().waiter.HandleDurable()
	}
}

// Advance does the work that applied entries, released locks and the clock have enabled. It reports
// whether work remains. Rounds, sweeps, pending commits and the messages until the next call each have a budget.
func (l *Leader) Advance() (hasMore bool) {
	hasSplitWork := l.advanceSplit()
	l.roundBudget.Renew()
	l.advanceRounds()
	l.table.Budget.Renew()
	l.advanceSweeps()
	if l.canAdvanceCommits() {
		l.table.Budget.Renew()
		l.advanceCommits()
	}
	l.table.Budget.Renew()
	l.advanceLoads()
	l.table.Budget.Renew()
	l.notifyDurableWaiters()
	l.sendDirectReplies()
	l.advanceDirectReads()
	l.releaseEarlyCalls()
	l.startDeferredCalls()
	l.releaseRevoked()
	l.abortRevokedSubtrees()
	if l.inspectionTicker.Fire(l.env.Clock.GetElapsed(), inspectionInterval) {
		now := l.env.Clock.GetNow()
		l.table.SetMemoryPressure(l.env.ReadMemoryPressure(), now)
		l.table.IsDiskFull = l.env.IsShardFull != nil && l.env.IsShardFull(l.replica.group)
		l.table.Inspect(now, (*inquirer)(l))
		l.expireDirectReads(now)
		l.trimSlotLog()
		l.trimPublications()
		l.hasOldSlots = true
		for _, o := range l.originList {
			o.sendDueMessages()
		}
		horizon := now.Add(-l.env.Settings.Deadline - l.getMaxSnapshotAge())
		l.versions.trimVersions(horizon, l.env.Settings.VersionBytes)
		l.endProbations(horizon.Add(-probationMargin))
		if l.table.MemoryPressure != protocol.MemoryNormal {
			l.releaseMemory(l.table.MemoryPressure)
		}
	}
	if l.hasOldSlots {
		l.table.Budget.Renew()
		l.hasOldSlots = l.promoteOldSlots()
		l.table.Budget.Renew()
	}
	l.table.SetTime(l.env.Clock.GetNow())
	l.table.Advance()
	l.evictRecords()
	l.renewLease()
	hasMore = l.advanceKeyOrder() || l.loads.hasFinishedRead() || l.rounds.GetLength() > 0 || l.hasOldSlots
	hasMore = hasMore || hasSplitWork || l.partialRevocations.GetLength() > 0
	return hasMore || l.revoked.GetLength() > 0 || l.table.HasSweeps() || l.canAdvanceCommits() || l.deferred.GetLength() > 0 && l.stepBytes >= maxStepBytes
}

// GetBatcher returns the batcher whose records the caller must propose.
func (l *Leader) GetBatcher() *replication.Batcher { return l.batcher }
