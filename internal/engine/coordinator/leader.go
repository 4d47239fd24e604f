package coordinator

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/feed"
	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// handoverTimeout is how long running one-shot transactions may delay a handover.
const handoverTimeout = 500 * time.Millisecond

// A step-down notifies StepBudget/rootUnits roots in each stepDownInterval.
const rootUnits, stepDownInterval = 4, time.Millisecond

// Root is the root activity of a transaction that the leader coordinates. It calls the leader only in later steps.
type Root interface {
	// HandleCommit reports that the decision is committed.
	HandleCommit()
	// HandleDecisionTime follows a DeferDecision.
	HandleDecisionTime()
	// HandleStepDown reports the end of the term. The root must call End. A proposed decision may still commit.
	HandleStepDown(cause *txerror.Error)
	// HandleSuspension is HandleStepDown for a one-shot root, or one with a proposed decision, in a term that may
	// continue. No revocation may follow, so the root must quiesce its calls before it ends.
	HandleSuspension(cause *txerror.Error)
	// HandleLockInquiry reports that a shard has asked about the transaction.
	HandleLockInquiry(urgency protocol.Urgency)
	// HandleFloorRaise asks to abort the transaction unless it is committing (rule N6).
	HandleFloorRaise()
	// HandleCallees reports the shards that the tracked activities at caller still need. It does not keep callees.
	HandleCallees(caller ident.GroupID, callees []ident.GroupID)
	// HandleSplitTarget reports that a split has moved locks of the transaction to target (rule S4).
	HandleSplitTarget(target ident.GroupID)
	// GetFailures returns the failed activities that the root knows.
	GetFailures() []nesting.Fact
	// GetEvents returns the encoded events that commit with the transaction.
	GetEvents() []byte
}

// Entry is a Root's registration with the leader.
type Entry struct {
	ID                 ident.TransactionID
	root               Root
	isInteractive      bool
	link, deferredLink container.Link[*Entry]
}

type proposal struct {
	batch uint64
	entry *Entry
}

// The phases of a handover.
const (
	handoverNone = iota
	handoverInteractive
	handoverOneShot
)

type handover struct {
	phase    int
	deadline time.Duration
}

// Leader is the state of a coordinator's leader in one term.
type Leader struct {
	replica *Replica
	env     *environment.Environment
	// term is that of the transactions. It is below raftTerm if the leader has resumed it (rule N8).
	term, raftTerm uint32
	// isReserved reports that the last proposed reservation has an owner.
	isReserved, isSuspended bool
	// interim is nil unless the log reserves an earlier term.
	interim  *interimState
	batcher  *replication.Batcher
	feed     *feed.Server
	handover handover
	// isEnded reports a step-down, after which a release could contradict a proposed commit.
	isEnded   bool
	termStart clock.Timestamp
	// stepDownCause is nil until isEnded. From then on, order has the roots that stepDownTimer has yet to notify.
	stepDownCause *txerror.Error
	stepDownTimer timer.Timer

	sequence         uint64
	entries          map[uint64]*Entry
	order            container.List[*Entry]
	interactiveCount int
	proposals        container.Queue[proposal]
	responses        container.Queue[unconfirmedResponse]
	answers          container.Queue[lastCommitAnswer]
	// promised is the timestamp of the last proposed recordPromise, for which the roots in deferred wait.
	promised clock.Timestamp
	deferred container.List[*Entry]

	// streams is indexed by shard, and streamList has its non-nil elements.
	streams, streamList []*stream
	// dirty has the streams with something to send, and unclosed those that wait for an entry.
	dirty, unclosed container.List[*stream]
	// recentUntil is the highest stream.recentUntil. Before that time, hasNewEntry makes sendClosedTimestamps due.
	recentUntil time.Duration
	// multicasts is indexed by site.
	multicasts                    []multicast
	hasNewEntry                   bool
	inspectionTicker, roundTicker timer.Ticker
	unsentRounds                  container.Queue[*cohort]
	promptThrottle                timer.Throttle
}

// newLeader follows the empty entry of term, so the replica has applied every decision of earlier terms.
func newLeader(replica *Replica, term uint32) *Leader {
	env := replica.env
	l := &Leader{replica: replica, env: env, term: term, entries: map[uint64]*Entry{}}
	l.startServing(term)
	l.termStart = env.Clock.GetNow()
	if replica.reservation.owner != 0 {
		replica.observeTerm(term)
		l.interim = &interimState{deadline: replica.ownerWait.deadline}
		l.advanceInterim()
		return l
	}
	replica.term = term
	env.Revocations.RevokeTerms(replica.group, term)
	return l
}

// startServing begins the leadership of raftTerm.
func (l *Leader) startServing(raftTerm uint32) {
	replica := l.replica
	l.raftTerm, l.batcher = raftTerm, replication.NewBatcher(l.env, replica.group)
	l.env.Clock.MergeDurable(replica.promised)
	l.feed = feed.NewServer(l.env, replica.group, replica.changes, l.batcher)
	l.batcher.BeginRecord(recordTick)
	l.feed.LogGeneration(max(replica.closed, replica.promised))
	l.logLosses()
	l.restartStreams()
}

// stopServing ends the leadership of a Raft term.
func (l *Leader) stopServing() {
	l.batcher.Close()
	l.handover.phase = handoverOneShot
	l.feed.Close(l.newStepDownCause())
	l.answers = container.Queue[lastCommitAnswer]{}
}

// GetGroup returns the coordinator's ID.
func (l *Leader) GetGroup() ident.GroupID { return l.replica.group }

// GetTerm returns the leader's term.
func (l *Leader) GetTerm() uint32 { return l.term }

// GetTermStart returns the clock reading at which the replica became the leader.
func (l *Leader) GetTermStart() clock.Timestamp { return l.termStart }

// HasSteppedDown reports whether the term has ended or is suspended.
func (l *Leader) HasSteppedDown() bool { return l.isEnded || l.isSuspended }

// GetStepDownCause returns the argument that each root gets in HandleStepDown, or nil until the term ends.
func (l *Leader) GetStepDownCause() *txerror.Error { return l.stepDownCause }

// IsAccepting reports whether the leader takes a new interactive or one-shot transaction.
func (l *Leader) IsAccepting(isInteractive bool) bool {
	if l.IsInterim() {
		return false
	}
	if isInteractive {
		// A drain starts its handovers only at the next tick, and only once a successor is eligible.
		return l.handover.phase == handoverNone && l.env.DrainDeadline == 0
	}
	return l.handover.phase != handoverOneShot
}

// prepareHandover waits first for the interactive transactions, while one-shot ones go on, and then for those.
// A handover aborts interactive transactions. Only a drain is worth that, so the return of the
// leadership to its home waits for as long as they stay open.
func (l *Leader) prepareHandover() (isReady bool) {
	if l.IsInterim() {
		return !l.interim.isRevoking
	}
	h, now := &l.handover, l.env.Clock.GetElapsed()
	if h.phase == handoverNone {
		h.phase = handoverInteractive
	}
	if h.phase == handoverInteractive && (l.interactiveCount == 0 || l.env.DrainDeadline != 0 && now >= l.env.DrainDeadline) {
		*h = handover{phase: handoverOneShot, deadline: now + handoverTimeout}
	}
	if h.phase != handoverOneShot {
		return false
	}
	l.cancelReservation()
	return len(l.entries) == l.interactiveCount && l.replica.reservation.owner == 0 || now >= h.deadline
}

// GetCounts returns the numbers of open one-shot and interactive transactions.
func (l *Leader) GetCounts() (oneShotCount, interactiveCount int) {
	return len(l.entries) - l.interactiveCount, l.interactiveCount
}

// Begin assigns entry.ID and registers root until End.
func (l *Leader) Begin(entry *Entry, root Root, isInteractive bool) {
	l.sequence++
	entry.ID = ident.TransactionID{Coordinator: l.replica.group, Term: l.term, Sequence: l.sequence}
	entry.root, entry.isInteractive = root, isInteractive
	l.entries[l.sequence] = entry
	l.order.PushBack(&entry.link, entry)
	if isInteractive {
		l.interactiveCount++
	}
}

// FindRoot returns the root of id, or nil if it has ended or belongs to another term.
func (l *Leader) FindRoot(id ident.TransactionID) Root {
	if entry := l.entries[id.Sequence]; entry != nil && entry.ID == id {
		return entry.root
	}
	return nil
}

// Commit proposes a decision, whose timestamp the caller has just taken from Clock.Tick. writers are
// the prepared shards. retained is nil except in an interactive transaction. replacement may be nil.
func (l *Leader) Commit(entry *Entry, timestamp clock.Timestamp, writers []ident.GroupID, retained *Retained, replacement *protocol.Replacement) {
	hasRecord := func(shard ident.GroupID) bool { return l.env.Topology.IsSplitFrom(shard, replacement.Shard) }
	invariant.Check(replacement == nil || slices.ContainsFunc(writers, hasRecord), "the shard of a replacement has voted")
	invariant.Check(!l.isSuspended, "a suspended term defers its decisions (rule N8)")
	invariant.Check(timestamp > l.promised, "a decision is above every promised timestamp (rule F9)")
	commit := protocol.Commit{Term: l.term, Sequence: entry.ID.Sequence, Timestamp: timestamp, Failures: entry.root.GetFailures()}
	commit.Replacement = replacement
	w := l.batcher.BeginRecord(getDecisionKind(&commit))
	putDecision(w, &commit, writers)
	if retained != nil {
		retained.ID, retained.Timestamp = entry.ID, timestamp
		putRetained(w, *retained)
	}
	if events := entry.root.GetEvents(); len(events) > 0 {
		l.feed.PutChange(w, timestamp, events)
	}
	l.proposals.Push(proposal{batch: l.batcher.GetOpenBatch(), entry: entry})
}

// ConfirmTerm calls HandleCommit once an entry that is proposed after this call has committed. Every
// revocation of this term then has a clock reading above the current one.
func (l *Leader) ConfirmTerm(entry *Entry) {
	l.requireEntry()
	l.proposals.Push(proposal{batch: l.batcher.GetOpenBatch(), entry: entry})
}

// Release tells shard to release a transaction that is quiesced, and that has aborted or has committed
// without writes there.
func (l *Leader) Release(entry *Entry, shard ident.GroupID) {
	if !l.isEnded {
		l.getStream(shard).queueRelease(entry.ID.Sequence)
	}
}

// End removes entry. From then on a shard that asks is told to release the transaction.
func (l *Leader) End(entry *Entry) {
	delete(l.entries, entry.ID.Sequence)
	entry.link.Remove()
	entry.deferredLink.Remove()
	if entry.isInteractive {
		l.interactiveCount--
	}
}

func (l *Leader) handleApplied() {
	l.batcher.CountApplied()
	l.hasNewEntry = true
	l.finishInterim()
	for l.proposals.GetLength() > 0 && l.batcher.IsApplied(l.proposals.Get(0).batch) {
		l.proposals.Pop().entry.root.HandleCommit()
	}
	l.sendConfirmedAnswers()
	l.sendConfirmedResponses()
	for l.unclosed.GetLength() > 0 {
		l.unclosed.PopFront().requestRepair()
	}
}

func (l *Leader) newStepDownCause() *txerror.Error {
	return txerror.New(txerror.Unavailable, "the leader of coordinator %s stepped down in term %d",
		l.env.Topology.GetGroup(l.replica.group).Name, l.raftTerm)
}

// endTerm follows stopServing.
func (l *Leader) endTerm() {
	l.isEnded, l.stepDownCause = true, l.newStepDownCause()
	l.sendConfirmedResponses()
	(*stepDown)(l).HandleTimer()
}

// stepDown receives the expiry of Leader.stepDownTimer.
type stepDown Leader

// HandleTimer notifies the next roots. The others are in the state of those of a leader that has not noticed its
// successor: nothing that they propose commits, and no round extends them.
func (s *stepDown) HandleTimer() {
	for budget := s.env.Settings.StepBudget; budget > 0 && s.order.GetLength() > 0; budget -= rootUnits {
		s.order.PopFront().root.HandleStepDown(s.stepDownCause)
	}
	if s.order.GetLength() > 0 {
		s.env.Timers.Set(&s.stepDownTimer, s.env.Clock.GetNow().Add(stepDownInterval), s)
	}
}

// Advance sends the outcomes and extension rounds that are due, and reports whether work remains.
func (l *Leader) Advance() (hasMore bool) {
	now, period := l.env.Clock.GetElapsed(), l.env.Settings.CohortPeriod
	if l.inspectionTicker.Fire(now, period/10) {
		isRoundDue := l.roundTicker.Fire(now, period)
		if isRoundDue && l.interactiveCount == 0 {
			l.cancelReservation()
		}
		for _, s := range l.streamList {
			s.sendDueOutcomes(now)
			s.cohort.sendDueRound(now, isRoundDue)
		}
	}
	l.advanceInterim()
	l.advanceRounds()
	l.FlushOutcomes()
	hasMore = l.feed.Advance(l.replica.closed)
	return hasMore || l.unsentRounds.GetLength() > 0
}

// FlushOutcomes sends the queued commits and releases.
func (l *Leader) FlushOutcomes() {
	if l.HasSteppedDown() {
		return
	}
	if l.hasNewEntry {
		l.hasNewEntry = false
		l.sendClosedTimestamps()
	}
	for count := l.dirty.GetLength(); count > 0; count-- {
		l.dirty.PopFront().sendOutcomes()
	}
}

// GetBatcher returns the batcher whose records the caller must propose.
func (l *Leader) GetBatcher() *replication.Batcher { return l.batcher }

// GetFeed returns the leader's part of the change feed.
func (l *Leader) GetFeed() *feed.Server { return l.feed }

// HandleFeedRequest passes request to the feed, which answers it after a read index.
func (l *Leader) HandleFeedRequest(request *protocol.Request, done func(protocol.Response)) {
	l.requireEntry()
	l.feed.HandleRequest(request, done)
}

// requireEntry makes the open batch an entry, even if it gets no other record.
func (l *Leader) requireEntry() {
	if !l.batcher.HasRecords() {
		l.batcher.BeginRecord(recordTick)
	}
}
