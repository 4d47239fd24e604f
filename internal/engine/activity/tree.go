package activity

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// participant is a shard at which a tree's calls may hold locks.
type participant struct {
	protocol.Participant
	// isCallee reports that a running long-running call may have locks at the shard.
	isCallee bool
	// isExpected reports that the reply of a slow call may bring the shard into the view of an interactive root.
	isExpected bool
	// isSplitTarget reports that a split has moved locks of a root's transaction to the shard. needsRevote reports that
	// a split may move locks for which the shard has voted, and isAskedToVote that the root has sent its prepare.
	isSplitTarget, needsRevote, isAskedToVote bool
	// The shard is in the tree's view for good if isInFinalView, and otherwise while alternativeCount unsettled
	// alternatives have used it.
	isInFinalView    bool
	alternativeCount int32
	// release is a lower bound of the shard's release time. Only a root has a membership.
	release    clock.Timestamp
	membership *coordinator.Membership
	// calleeSince is when isCallee was last set.
	calleeSince clock.Timestamp
	// memberUntil is 0 unless membership began while isExpected. The shard keeps the member at least until then.
	memberUntil clock.Timestamp
}

// limitRelease accounts for locks that were taken with release. The highest release time of the calls
// is no lower bound, because a shard forgets that of a transaction without locks.
func (p *participant) limitRelease(release clock.Timestamp) {
	if p.release == 0 || release < p.release {
		p.release = release
	}
}

// tree is a root or a called activity, with its local descendants. They share memory, so they share
// one view, one quiesce time and what they know.
type tree struct {
	replyState
	top Activity
	id  ident.TransactionID
	// age is the timestamp of a snapshot transaction.
	age, quiesce clock.Timestamp
	// timeoutAt bounds the extension of quiesce. localDeadline is nil until a context reports it.
	timeoutAt     clock.Timestamp
	localDeadline *localDeadline
	timer         timer.Timer
	// outputBytes is the size of the large outputs that have arrived and that no caller has received.
	outputBytes int
	// knowledge lacks the facts in settledMask, until flushSettled.
	knowledge nesting.Knowledge
	// newFailures is nil unless reportFailures is queued.
	newFailures *nesting.Knowledge
	creditState

	// The remaining fields are for a called activity.
	registration   shard.ActivityRegistration
	procedureBytes []byte
	// release is that of the call, and grant is 0 or a later one for its nested calls.
	release, grant clock.Timestamp
	// busyTime becomes the time from the call's arrival to its end, without the time for which its task
	// was queued. Each start of that stopwatch subtracts the local time, and each stop adds it.
	busyTime  time.Duration
	ancestors []ident.NodeID
	caller    ident.NodeID
	shard     ident.GroupID
	// hasAccessed and hasWritten describe the operations at the hosting shard.
	hasAccessed, hasWritten bool
	isReplyPending          bool
	// hasCalledProcedure reports that a remote call of the tree may have started a procedure.
	hasCalledProcedure bool
	// isRecyclable marks a call whose tree no user code can reach.
	isRecyclable bool
	// reportedStatus is that of the last protocol.RequiredFailure, which is unacknowledged if isFailureReportPending.
	reportedStatus         protocol.RequiredStatus
	isFailureReportPending bool
	// hasReportedRequiredHeld is IsHeld of the last protocol.RequiredHeld.
	hasReportedRequiredHeld bool
	// requiredCount is Child.requiredCount for the top activity of a call.
	requiredCount int32
	// undecidedFailureCount counts the children with hasUndecidedFailure.
	undecidedFailureCount int32
	// reporter is nil until a protocol.CallStatus is scheduled.
	reporter *statusReporter
	// sequenceResult has the results of the finished steps of a sequence.
	sequenceResult []byte
	// resultBuffer fits the result of an operation that reads a counter.
	resultBuffer [1 + binary.MaxVarintLen64]byte
}

// replyState has the fields of a tree that each reply to it uses, so that one prefetch covers them.
type replyState struct {
	runtime *Runtime
	// root is nil in a called activity.
	root         *root
	participants []participant
	// participantFilter has a bit for each participant's shard, modulo its size. It saves most searches.
	participantFilter [2]uint64
	// settledMask has a bit for each of the first 64 children of the activity at settledParent that has settled.
	settledMask   uint64
	settledParent ident.Path
	// localCaller is nil or a local descendant in activityIndex.indexed. It spares that one's replies the map.
	localCaller *Activity
	// serial is nil until a serial transaction accesses a record.
	serial *serialOrder
	// flags are those of the call. A root has the ones that its calls inherit.
	flags protocol.CallFlags
	// initialFlags never change, so user code reads them without the mutex.
	initialFlags protocol.CallFlags
	// rank is the number of epochs by which a root with needsScarceCounter counts as younger, or if negative as older.
	rank               int8
	needsScarceCounter bool
}

func (t *tree) isSnapshot() bool { return t.initialFlags&protocol.CallSnapshot != 0 }

// getLimit returns the time from which the tree is fenced, unless it is extended first.
func (t *tree) getLimit() clock.Timestamp {
	if t.root != nil {
		return min(t.quiesce, t.root.renewedUntil)
	}
	return t.quiesce
}

func (t *tree) setTimer() { t.runtime.env.Timers.Set(&t.timer, t.getLimit(), t) }

// HandleTimer fences the tree at its limit. An extension does not move the timer, so it may be early.
func (t *tree) HandleTimer() {
	if t.runtime.env.Clock.GetNow() < t.getLimit() {
		t.setTimer()
	} else {
		t.checkFence()
	}
}

// checkFence fences the tree if it may no longer receive data (rule F3), and reports whether it may.
func (t *tree) checkFence() bool {
	env := t.runtime.env
	switch now := env.Clock.GetNow(); {
	case now >= t.getLimit():
		if !t.top.isFenced {
			env.Counters.ExpiredActivities++
		}
		t.fenceTree(appendWait(t.describeExpiry(now), t.top.describeWait()))
	case env.Revocations.CoversActivity(t.top.getID()):
		t.fenceTree(txerror.New(txerror.Aborted, "activity %s is revoked", t.top.getID()))
	case t.root == nil && !t.registration.HasLease():
		t.fenceTree(txerror.New(txerror.Unavailable, "the lease of shard %s has ended", env.Topology.GetGroup(t.shard).Name))
	default:
		return true
	}
	return false
}

func (t *tree) describeExpiry(now clock.Timestamp) *txerror.Error {
	switch {
	case t.root != nil && now >= t.root.renewedUntil:
		return txerror.New(txerror.Expired, "transaction %s was not renewed within the deadline %s", t.id, t.runtime.env.Settings.Deadline)
	case t.root != nil && now >= t.timeoutAt:
		return txerror.NewTimeout(txerror.Expired, "transaction %s reached its timeout %s", t.id, t.root.timeout)
	case now >= t.timeoutAt && t.flags&protocol.CallContextTimeout != 0:
		return txerror.NewTimeout(txerror.Canceled, "activity %s reached the deadline of its caller's context", t.top.getID())
	case now >= t.timeoutAt:
		return txerror.NewTimeout(txerror.Expired, "activity %s reached its timeout", t.top.getID())
	default:
		return txerror.New(txerror.Expired, "activity %s expired: now=%d >= quiesce=%d", t.top.getID(), now, t.quiesce)
	}
}

// fenceTree ends the tree. A root that has proposed its commit is past fencing.
func (t *tree) fenceTree(cause *txerror.Error) {
	if t.isReplyPending {
		t.top.isFenced, t.top.payload, t.top.err = true, nil, cause
		t.runtime.queueFunction(t.sendPendingReply)
	} else {
		t.top.fenceActivity(cause)
	}
}

// addParticipant merges flags into the participant for a shard, and returns it.
func (t *tree) addParticipant(group ident.GroupID, flags protocol.ParticipantFlags) *participant {
	index, word, bit := -1, &t.participantFilter[int(group/64)%len(t.participantFilter)], uint64(1)<<(group%64)
	if *word&bit != 0 {
		index = slices.IndexFunc(t.participants, func(p participant) bool { return p.Shard == group })
	}
	if *word |= bit; index < 0 {
		index, t.participants = len(t.participants), append(t.participants, participant{Participant: protocol.Participant{Shard: group}})
	}
	p := &t.participants[index]
	p.Flags = mergeFlags(p.Flags, flags)
	return p
}

// mergeFlags counts a vote only if each reply with writes has reported it. Otherwise the shard may have forgotten it.
func mergeFlags(left, right protocol.ParticipantFlags) protocol.ParticipantFlags {
	if needsVote(left) || needsVote(right) {
		return (left | right) &^ protocol.ParticipantPrepared
	}
	return left | right
}

func needsVote(flags protocol.ParticipantFlags) bool {
	return flags&(protocol.ParticipantHasWrites|protocol.ParticipantPrepared) == protocol.ParticipantHasWrites
}

// addFacts adds facts, which list failures first, to the knowledge of the tree and of its shard.
func (t *tree) addFacts(facts ...nesting.Fact) {
	if t.isSnapshot() {
		return
	}
	for _, fact := range facts {
		if fact.Status == nesting.Settled && fact.First == fact.Last && fact.First < 64 {
			if fact.Parent != t.settledParent {
				t.flushSettled()
				t.settledParent = fact.Parent
			}
			t.settledMask |= 1 << fact.First
			continue
		}
		isNew := t.knowledge.Add(fact)
		if isNew && fact.Status != nesting.Settled {
			t.recordFailure(fact)
		}
	}
	if t.root == nil {
		t.registration.Learn(facts...)
	}
}

// flushSettled moves the facts in settledMask to knowledge.
func (t *tree) flushSettled() {
	for ; t.settledMask != 0; t.settledMask &= t.settledMask - 1 {
		index := uint32(bits.TrailingZeros64(t.settledMask))
		t.knowledge.Add(nesting.Fact{Status: nesting.Settled, Parent: t.settledParent, First: index, Last: index})
	}
}

// forgetSubtree is nesting.Knowledge.ForgetSubtree.
func (t *tree) forgetSubtree(path ident.Path) {
	if path.Contains(t.settledParent) {
		t.settledMask = 0
	}
	t.knowledge.ForgetSubtree(path)
}

// announceFacts returns what a shard needs of the tree's knowledge for the activity at path and its children.
func (t *tree) announceFacts(path ident.Path) []nesting.Fact {
	if t.flushSettled(); len(t.knowledge) == 0 {
		return nil
	}
	if t.root != nil {
		t.root.hasAnnounced = true
	}
	return t.knowledge.SelectFacts(path)
}

// waitDurable calls waiter once the locks in the tree's view are committed (rule F4).
func (t *tree) waitDurable(waiter shard.DurableWaiter) {
	if t.root != nil {
		waiter.HandleDurable()
	} else {
		t.registration.WaitDurable(waiter)
	}
}

// visitCalls calls visit for each running remote call of a and of its local descendants.
func (a *Activity) visitCalls(visit func(*Child)) {
	for _, child := range a.children {
		switch {
		case !child.isRunning():
		case child.local != nil:
			child.local.visitCalls(visit)
		default:
			visit(child)
		}
	}
}

func (a *Activity) hasRunningCall() (hasCall bool) {
	a.visitCalls(func(*Child) { hasCall = true })
	return hasCall
}
