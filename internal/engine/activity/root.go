package activity

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/engine/countercopy"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/engine/stage"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// stallDelay is how long phase 1 of an abort may take before the root looks for another way to release.
const stallDelay = 150 * time.Millisecond

type rootState uint8

const (
	rootRunning rootState = iota
	rootPreparing
	// rootCommitting has proposed its decision, and only the log decides.
	rootCommitting
	// rootConfirming has no writes, and commits if its coordinator's term is confirmed.
	rootConfirming
	rootAborting
	rootEnded
)

// root is the tree of a top-level transaction.
type root struct {
	tree
	// leader is nil in a snapshot transaction.
	leader *coordinator.Leader
	entry  coordinator.Entry
	state  rootState
	// hasAnnounced reports that a message has carried the acceptance of a child.
	hasAnnounced bool
	// isRetry reports that the age is that of an earlier attempt.
	isRetry bool
	// isExtensionSuspended reports that periodTimer waits for a renewal.
	isExtensionSuspended bool
	// isPoll marks the snapshot of a counterPoller.
	isPoll bool
	// timestamp is the commit timestamp, or while aborting the time of the abort.
	timestamp clock.Timestamp
	timeout   time.Duration
	// renewedUntil is when the client must next renew an interactive transaction.
	renewedUntil clock.Timestamp
	// longCalls is nil until the first long-running call.
	longCalls *longCalls
	// errorToRecord is nil except in the second transaction of a keyedRun.
	errorToRecord *txerror.Error
	// periodTimer drives the extension, and while aborting the release of finished children.
	periodTimer timer.Timer
	// listeners receive the outcome.
	listeners     []func(protocol.Response)
	firstListener [1]func(protocol.Response)
	// memory is nil except in a one-shot transaction that has not ended.
	memory *rootMemory
	// session is nil in a one-shot transaction.
	session  *session
	deadline commitDeadline
	// firstAttempt is nil unless the body is orderedAttempt.runFirst.
	firstAttempt *orderedAttempt
	// final is nil unless the body has called SetFinalAnswer.
	final *FinalAnswer
	// reads is nil except in a fresh snapshot.
	reads *protocol.SnapshotReads
	// copyView is nil except in a snapshot that may read the copies of replicated counters.
	copyView *countercopy.View
	// lender is nil unless the lock of that probe protects a failure in the root's view. borrowerCount counts the roots
	// of which this one is the lender (rule N15).
	lender        *root
	borrowerCount int
	// procedureName and stages are for operators.
	procedureName string
	stages        stage.Trace
}

// newRoot returns a root whose timeout is set, and that is otherwise ready for start.
func (r *Runtime) newRoot(age clock.Timestamp, timeout time.Duration, flags protocol.CallFlags) *root {
	now := r.env.Clock.GetNow()
	t := &root{timeout: timeout, renewedUntil: clock.Never}
	t.timeoutAt = clock.Never
	if timeout > 0 {
		t.timeoutAt = addTimeout(now, timeout)
	}
	t.runtime, t.root, t.flags, t.age, t.listeners = r, t, flags, age, t.firstListener[:0]
	t.initialFlags = flags
	t.quiesce = min(now.Add(r.env.Policy.Deadline), t.timeoutAt)
	return t
}

// beginRoot opens a read-write transaction at leader.
func (r *Runtime) beginRoot(leader *coordinator.Leader, request *protocol.Request, timeout time.Duration, flags protocol.CallFlags) *root {
	now := r.env.Clock.GetNow()
	age := now
	if request.Age > 0 {
		age = min(request.Age, now)
		if r.serialPlans.Get(age).deadlockCount > 0 {
			flags |= protocol.CallSerial
		}
		if flags&protocol.CallInteractive != 0 {
			flags |= protocol.CallClientAge
		}
	}
	t := r.newRoot(age, timeout, flags)
	t.isRetry = request.Age > 0
	t.top.client = r.callers.getOrCreateCaller(request)
	t.countTransaction(request)
	t.registerAtLeader(leader)
	return t
}

// registerAtLeader gives a read-write root its ID and starts its timers.
func (t *root) registerAtLeader(leader *coordinator.Leader) {
	env := t.runtime.env
	t.leader = leader
	leader.Begin(&t.entry, t, t.flags&protocol.CallInteractive != 0)
	t.id = t.entry.ID
	t.top.registerInTree(&t.tree, "")
	t.setTimer()
	env.Timers.Set(&t.periodTimer, env.Clock.GetNow().Add(env.Settings.CohortPeriod), (*rootPeriod)(t))
}

// Cancel implements Ticket.
func (t *root) Cancel() { t.fenceTree(appendWait(protocol.ErrRequestCanceled, t.top.describeWait())) }

// GetFailures implements coordinator.Root.
func (t *root) GetFailures() []nesting.Fact { return t.knowledge.GetFailures() }

func (t *root) sendResponse(response protocol.Response) {
	if t.isSuperseded() {
		t.top.endSpan(response.Err)
	} else if !t.isPoll {
		t.observeOutcome(&response)
	}
	response.Age = t.age
	listeners := t.listeners
	t.listeners = nil
	for _, listener := range listeners {
		listener(response)
	}
}

// beginAbort answers the client at once, because no commit will be proposed. The locks go once the calls are quiesced.
func (t *root) beginAbort() {
	if t.state == rootAborting {
		return
	}
	env := t.runtime.env
	t.state, t.timestamp = rootAborting, env.Clock.GetNow()
	if !t.isPoll && !t.isSuperseded() {
		env.Counters.Aborts++
	}
	t.leaveCohorts()
	env.Timers.Set(&t.periodTimer, t.timestamp.Add(stallDelay), (*rootPeriod)(t))
	if t.session != nil {
		cause := t.top.findAbortCause()
		cause.secret = bindSecret(t.session.secret, t.session.principal)
		t.runtime.abortCauses.addCause(t.id, cause)
		t.runtime.trackRelease(t.id, t.timestamp)
	}
	t.sendResponse(protocol.Response{Err: t.top.err, Outcome: protocol.OutcomeAborted})
}

// finishPreparing is called when all children have settled. It reports false if it has started a round of prepares,
// or waits for HandleDecisionTime or for its borrowers.
func (t *root) finishPreparing() (isFinished bool) {
	if t.borrowerCount > 0 {
		return false
	}
	if t.state != rootRunning && t.state != rootPreparing {
		return true
	}
	if t.commitsDespiteRequiredFailure() {
		t.fenceTree(nesting.ErrRequiredFailed)
		return false
	}
	if err := t.checkAttemptLookup(); err != nil {
		t.fenceTree(err)
		return false
	}
	if t.state == rootRunning {
		t.state = rootPreparing
		t.extractCommitDeadline()
		if t.isDiscardingWrites() {
			t.demoteWriters()
		}
	}
	// A vote may name the target of a split, which gets the next round.
	for index := range t.participants {
		if p := &t.participants[index]; p.awaitsPrepare() {
			p.isAskedToVote = true
			c := &Child{}
			t.top.appendChild(c)
			c.dispatchCall(&Call{Shard: p.Shard}, protocol.CallPrepareOnly)
		}
	}
	if t.top.runningCount > 0 {
		return false
	}
	if cause := t.getStepDownCause(); cause != nil {
		// A commit would end with an unknown outcome.
		t.fenceTree(cause)
		return false
	}
	if isMet := t.checkCommitDeadline(); !isMet {
		return false
	}
	isDeferred := t.leader != nil && t.leader.DeferDecision(&t.entry)
	if isDeferred {
		return false
	}
	// The commit timestamp is above every reply's clock and below the quiesce time (rule F9). A
	// failed check finishes the root as aborted.
	t.timestamp = t.runtime.env.Clock.Tick()
	return t.checkFence()
}

// finishTransaction commits or releases a transaction whose activities are all quiesced.
func (t *root) finishTransaction() {
	t.returnBorrowedLock()
	if t.state == rootAborting {
		t.runtime.env.Counters.AbortCleanup.Observe(t.runtime.env.Clock.GetNow().Sub(t.timestamp))
		t.releaseParticipants(0)
		if t.session != nil {
			t.listReleasedShards()
		}
		return
	}
	r := t.runtime
	r.writers = r.writers[:0]
	for _, p := range t.participants {
		if p.Flags&protocol.ParticipantHasWrites != 0 {
			r.writers = append(r.writers, p.Shard)
		}
	}
	t.state = rootCommitting
	t.stages.DecidedAt = r.env.Clock.GetElapsed()
	t.timer.Stop()
	// The timestamp is fixed, so a stalled log must not extend the locks.
	t.leaveCohorts()
	if t.isDiscardingWrites() {
		t.releaseReaders()
	}
	switch {
	case t.session != nil:
		t.leader.Commit(&t.entry, t.timestamp, r.writers, t.session.describeCommit(), nil)
	case len(r.writers) > 0 || len(t.GetEvents()) > 0:
		t.leader.Commit(&t.entry, t.timestamp, r.writers, nil, t.getReplacement())
	case t.isSnapshot():
		t.timestamp = t.age
		t.finishCommit()
	default:
		// A later term may have revoked the read locks, so that a writer precedes the timestamp.
		t.state = rootConfirming
		t.leader.ConfirmTerm(&t.entry)
	}
}

// HandleDecisionTime implements coordinator.Root.
func (t *root) HandleDecisionTime() { t.top.scheduleFinish() }

// HandleCommit implements coordinator.Root.
func (t *root) HandleCommit() { t.runtime.queueEffect((*commitEffect)(t)) }

type commitEffect root

func (e *commitEffect) applyEffect() { (*root)(e).finishCommit() }

func (t *root) finishCommit() {
	t.releaseParticipants(protocol.ParticipantHasWrites)
	t.sendResponse(t.newCommitResponse())
}

// releaseParticipants releases the transaction at the participants that have none of the flags in except.
func (t *root) releaseParticipants(except protocol.ParticipantFlags) {
	t.state = rootEnded
	t.timer.Stop()
	t.periodTimer.Stop()
	t.leaveCohorts()
	t.runtime.activities.removeActivity(&t.top)
	if t.session == nil {
		if !t.isPoll {
			t.runtime.oneShotCount--
		}
		defer t.freeMemory()
	} else {
		t.session.memory.Close()
	}
	if t.leader == nil {
		return
	}
	for _, p := range t.participants {
		if p.Flags&except == 0 {
			t.leader.Release(&t.entry, p.Shard)
		}
	}
	t.leader.End(&t.entry)
}

// HandleStepDown implements coordinator.Root. A leader that has stepped down sends no release, so
// nothing here needs to wait: the next leader revokes the term.
func (t *root) HandleStepDown(cause *txerror.Error) {
	t.fenceTree(cause)
	t.runtime.queueFunction(func() { t.finishStepDown(cause) })
}

// HandleSuspension implements coordinator.Root.
func (t *root) HandleSuspension(cause *txerror.Error) {
	if t.state != rootCommitting && t.state != rootConfirming {
		t.fenceTree(cause)
		return
	}
	if env := t.runtime.env; t.session != nil && env.Policy.ExpiresLocks {
		// If the decision is lost, no revocation tells awaitRelease that locks may remain.
		t.runtime.trackRelease(t.id, env.Clock.GetNow())
	}
	t.HandleStepDown(cause)
}

// getStepDownCause is not nil once the term has ended, which may be some steps before HandleStepDown.
func (t *root) getStepDownCause() *txerror.Error {
	if t.leader == nil {
		return nil
	}
	return t.leader.GetStepDownCause()
}

func (t *root) finishStepDown(cause *txerror.Error) {
	switch t.state {
	case rootEnded:
	case rootCommitting:
		t.releaseParticipants(0)
		t.sendResponse(protocol.Response{Err: txerror.New(txerror.OutcomeUnknown, "the outcome of transaction %s is unknown: %v", t.id, cause)})
	case rootConfirming:
		t.runtime.env.Counters.Aborts++
		t.releaseParticipants(0)
		t.sendResponse(protocol.Response{Err: cause, Outcome: protocol.OutcomeAborted})
	default:
		t.abandonCalls()
	}
}

func (t *root) abandonCalls() {
	t.top.visitCalls(func(c *Child) { c.abandonCall(t.top.err) })
}

// HandleLockInquiry implements coordinator.Root.
func (t *root) HandleLockInquiry(urgency protocol.Urgency) {
	t.runtime.queueFunction(func() { t.answerQuestion(urgency) })
}

func (t *root) answerQuestion(urgency protocol.Urgency) {
	env := t.runtime.env
	switch {
	case t.state == rootRunning && urgency == protocol.UrgencyPreempt:
		// A transaction with no call in flight waits for no lock, so it is in no deadlock.
		if t.top.hasRunningCall() {
			env.Counters.Preemptions++
			t.fenceTree(txerror.New(txerror.Conflict, "transaction %s was preempted by an older one that needs its lock", t.id))
		}
	case t.state == rootAborting:
		// A new leader asks about each transaction whose locks it restores.
		t.top.visitCalls((*Child).abandonIfHarmless)
		isBlocking := urgency != protocol.UrgencyIdle && t.top.hasRunningCall() && env.Clock.GetNow().Sub(t.timestamp) >= stallDelay
		if counts, limits := getRevocationUsage(env, t.id.Coordinator); isBlocking && counts.Singles < limits.Singles {
			env.Revocations.Add(revocation.Revocation{Transaction: t.id, Expiry: t.quiesce})
			t.abandonCalls()
		}
	}
}

// releaseUnannounced is the shortcut of rule F5: while phase 1 stalls, it releases the finished
// children, if no running activity can have seen their work.
func (t *root) releaseUnannounced() {
	if t.hasAnnounced || t.leader == nil {
		return
	}
	t.flushSettled()
	message := &protocol.Facts{Transaction: t.id}
	for _, fact := range t.knowledge {
		if fact.Status == nesting.Settled && fact.Parent == "" {
			fact.Status = nesting.Aborted
			message.Facts = append(message.Facts, fact)
		}
	}
	for index := range t.participants {
		// The flags have no other use in an aborted transaction. A later reply sets them again.
		if p := &t.participants[index]; p.Flags != 0 && len(message.Facts) > 0 {
			message.Shard, p.Flags = p.Shard, 0
			t.runtime.env.SendToLeader(p.Shard, message)
		}
	}
}
