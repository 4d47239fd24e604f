package shard

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// inquiryInterval separates the inquiries to one coordinator.
	inquiryInterval = 50 * time.Millisecond
	// inquiryTimeout is how long the coordinator's leader may be silent before its other replicas are asked.
	inquiryTimeout = 250 * time.Millisecond
	// revokedBudget bounds the releases in one Advance, so that a dead coordinator's transactions do not stall live ones.
	revokedBudget = 512
)

// coordinatorState is the leader's state for one coordinator.
type coordinatorState struct {
	leader      *Leader
	coordinator ident.GroupID
	// index is that in Leader.originList, and slotBit the origin's bit in lock.Record.SlotOrigins.
	index   int
	slotBit uint64
	slots   slotQueue
	// The leader has received every commit up to closed, and every commit of the terms below completeTerm.
	closed       clock.Timestamp
	completeTerm uint32
	// commits has those that are not completely installed, in the order of their arrival.
	commits           container.List[*pendingCommit]
	hasFinishedCommit bool
	// check is nil unless the shard is comparing the logs, and lastCheck is the last comparison that it has proposed.
	check     *gapCheck
	lastCheck gap.Check

	// unconfirmed has the prepared transactions without a release time that were asked about since closed last rose.
	unconfirmed container.List[*transaction]

	inDoubt container.List[*transaction]
	reads   snapshotReads
	cohort  cohort
	terms   []*termTransactions
	// lastTerm is the last result of getTerm.
	lastTerm *termTransactions

	// ackTarget is the node that needs an acknowledgement of ackBatch, or 0.
	ackTarget ident.NodeID
	ackBatch  uint64
	// acked is the timestamp in the last acknowledgement.
	acked            clock.Timestamp
	questions        []protocol.Question
	hasMissedMessage bool
	// unansweredSince is the local time of the first inquiry since the last Outcomes, if isUnanswered.
	unansweredSince          time.Duration
	isUnanswered             bool
	ackTicker, inquiryTicker timer.Ticker
}

func (l *Leader) getOrigin(coordinator ident.GroupID) *coordinatorState {
	if l.origins[coordinator] == nil {
		o := &coordinatorState{leader: l, coordinator: coordinator, closed: l.replica.closed[coordinator]}
		o.cohort.release = l.replica.cohortReleases[coordinator]
		o.lastCheck = l.replica.gaps.GetCheck(coordinator)
		o.index, o.slotBit = len(l.originList), 1<<(len(l.originList)%slotBitCount)
		l.coordinators, l.installed = append(l.coordinators, coordinator), append(l.installed, 0)
		l.origins[coordinator], l.originList = o, append(l.originList, o)
		l.progress = container.Extend(l.progress, int(coordinator)+1)
		o.updateProgress()
	}
	return l.origins[coordinator]
}

func (o *coordinatorState) getPair() protocol.Pair {
	return protocol.Pair{Coordinator: o.coordinator, Shard: o.leader.replica.group}
}

// getInstalled returns the timestamp up to which the leader has installed every commit of the coordinator.
func (o *coordinatorState) getInstalled() clock.Timestamp {
	if o.commits.GetLength() > 0 {
		return o.commits.GetFront().closed
	}
	return o.closed
}

func (o *coordinatorState) computeProgress() lock.Progress {
	progress := lock.Progress{Installed: o.getInstalled()}
	if o.commits.GetLength() == 0 {
		progress.CompleteTerm = o.completeTerm
	}
	return progress
}

// updateProgress follows each change of o.closed, o.completeTerm or o.commits.
func (o *coordinatorState) updateProgress() {
	o.leader.progress[o.coordinator], o.leader.installed[o.index] = o.computeProgress(), o.getInstalled()
}

// getClosed is getInstalled for the commits of one term.
func (o *coordinatorState) getClosed(term uint32) clock.Timestamp {
	progress := o.computeProgress()
	if invariant.IsExhaustive {
		invariant.Check(progress == o.leader.progress[o.coordinator], "Leader.progress equals the progress of each origin")
	}
	return progress.GetClosed(term)
}

// hasMissedCommit reports whether t has aborted: a commit timestamp is below the release time.
func (o *coordinatorState) hasMissedCommit(t *transaction) bool {
	return o.check == nil && o.getClosed(t.ID.Term) >= t.getRelease()
}

func (o *coordinatorState) queueQuestion(id ident.TransactionID, urgency protocol.Urgency) {
	o.questions = append(o.questions, protocol.Question{Term: id.Term, Sequence: id.Sequence, Urgency: urgency})
}

// HandleOutcomes applies a segment of a coordinator's stream (rule F9).
func (l *Leader) HandleOutcomes(from ident.NodeID, message *protocol.Outcomes) {
	o := l.getOrigin(message.Coordinator)
	if from == l.env.Routes.GetLeader(o.coordinator) {
		// The leader also sends unasked, so only a later closed timestamp counts as an answer.
		o.isUnanswered = o.isUnanswered && message.Closed <= o.closed
	} else {
		// Inquiries go to another node, so this message does not show that they arrive.
		l.env.Routes.Probe(o.coordinator)
	}
	if message.From > o.closed {
		// A release that follows a lost commit must not be applied, and the coordinator does not repeat it unasked.
		o.hasMissedMessage = true
		for _, sequence := range message.Releases {
			o.queueQuestion(ident.TransactionID{Term: message.Term, Sequence: sequence}, protocol.UrgencyIdle)
		}
		return
	}
	prefetch.Slice(o.reads.waiting)
	o.detectGaps(message)
	var receipt receipt
	if len(message.Commits) > 0 {
		receipt = o.logReceived(max(o.closed, message.Closed))
	}
	o.applyCommits(message.Commits)
	if message.Closed > o.closed {
		o.confirmTransactions()
	}
	o.closed, o.hasMissedMessage = max(o.closed, message.Closed), false
	o.updateProgress()
	if len(message.Commits) > 0 {
		o.closeReceipt(receipt)
	}
	o.finishGapCheck(message)
	if len(message.Commits) > 0 || message.From != 0 {
		o.ackTarget = from
	}
	o.applyReleases(message.Term, message.Releases)
	if message.Term > o.completeTerm && o.check == nil {
		o.completeTerm = message.Term
		o.updateProgress()
		o.queueRevoked(message.Term)
	}
	o.handleClosed()
}

// receipt locates a recordReceived.
type receipt struct {
	batch  uint64
	offset int
}

// logReceived precedes the commits up to closed, whose installation may take several entries.
func (o *coordinatorState) logReceived(closed clock.Timestamp) receipt {
	batcher := o.leader.batcher
	w := batcher.BeginRecord(recordReceived)
	logged := receipt{batch: batcher.GetOpenBatch(), offset: len(w.Data) - 1}
	putCoordinatorTime(w, o.coordinator, closed)
	return logged
}

// closeReceipt is logClosed after logReceived. Usually one entry has all the commits, and that record only changes its kind.
func (o *coordinatorState) closeReceipt(logged receipt) {
	batcher := o.leader.batcher
	if logged.batch != batcher.GetOpenBatch() || o.commits.GetLength() > 0 {
		o.logClosed()
		return
	}
	batcher.ContinueRecords().Data[logged.offset] = recordClosed
	o.ackBatch = logged.batch
}

func (o *coordinatorState) logClosed() {
	batcher := o.leader.batcher
	putCoordinatorTime(batcher.BeginRecord(recordClosed), o.coordinator, o.getInstalled())
	o.ackBatch = batcher.GetOpenBatch()
}

// handleClosed ends the intents and the snapshot reads that waited for the outcomes installed so far.
func (o *coordinatorState) handleClosed() {
	l := o.leader
	for t := range o.inDoubt.Iterate() {
		if o.hasMissedCommit(t) {
			l.observeCleanup(t)
			l.endTransaction(t, txerror.Expired)
		}
	}
	o.retrySnapshotReads()
}

func (o *coordinatorState) getCommitID(commit *protocol.Commit) ident.TransactionID {
	return ident.TransactionID{Coordinator: o.coordinator, Term: commit.Term, Sequence: commit.Sequence}
}

func (o *coordinatorState) applyCommits(commits []protocol.Commit) {
	for index := range commits {
		if index%maxPrefetchCount == 0 {
			o.prefetchCommits(commits[index:min(index+maxPrefetchCount, len(commits))])
		}
		commit := &commits[index]
		indexes := o.slots.findSlots(commit.Term, commit.Sequence, &slotIndexes{})
		if len(indexes) > 0 && len(commit.Failures) == 0 && commit.Replacement == nil {
			o.endSlots(indexes, commit)
			continue
		}
		o.logSlotEnds()
		t := o.leader.findTransaction(o.getCommitID(commit))
		if t != nil {
			o.leader.commitTransaction(t, commit)
		}
	}
	o.logSlotEnds()
}

func (o *coordinatorState) applyReleases(term uint32, sequences []uint64) {
	l := o.leader
	for _, sequence := range sequences {
		if indexes := o.slots.findSlots(term, sequence, &slotIndexes{}); len(indexes) > 0 {
			o.endSlots(indexes, nil)
			continue
		}
		o.logSlotEnds()
		if t := l.findUndecided(ident.TransactionID{Coordinator: o.coordinator, Term: term, Sequence: sequence}); t != nil {
			if t.IsInDoubt() {
				l.observeCleanup(t)
			}
			l.endTransaction(t, txerror.Aborted)
		}
	}
	o.logSlotEnds()
}

// HandleRevocation schedules the release of the transactions that revoked covers (rule F6).
func (l *Leader) HandleRevocation(revoked revocation.Revocation) {
	if revoked.IsPartial() {
		l.partialRevocations.Push(revoked)
		return
	}
	if id := revoked.Transaction; id.Sequence != 0 {
		l.revoked.Push(id)
	} else if int(id.Coordinator) < len(l.origins) && l.origins[id.Coordinator] != nil {
		l.origins[id.Coordinator].queueRevoked(id.Term)
	}
}

func (o *coordinatorState) queueRevoked(term uint32) {
	for index, reference := range o.slots.records.GetElements() {
		if reference != 0 && o.slots.term < term {
			o.leader.revoked.Push(o.getSlotID(o.slots.slots.GetElements()[index].sequence))
		}
	}
	for t := range o.iterateTransactions() {
		if t.ID.Term < term {
			o.leader.revoked.Push(t.ID)
		}
	}
}

func (l *Leader) releaseRevoked() {
	for budget := revokedBudget; budget > 0 && l.revoked.GetLength() > 0; budget-- {
		if budget%maxPrefetchCount == 0 {
			l.prefetchRevoked()
		}
		t := l.findUndecided(l.revoked.Pop())
		if t == nil {
			continue
		}
		if o := t.origin; t.IsPrepared() && t.ID.Term >= o.completeTerm {
			// It may have committed, and the revocation may have overtaken the commit.
			t.evictResidents(txerror.Aborted)
			o.queueQuestion(t.ID, protocol.UrgencyIdle)
			continue
		}
		l.env.Counters.RevokedLockHolders++
		l.observeCleanup(t)
		l.endTransaction(t, txerror.Aborted)
	}
}

// sendDueMessages sends the acknowledgement and the inquiry that are due.
func (o *coordinatorState) sendDueMessages() {
	l := o.leader
	env, elapsed := l.env, l.env.Clock.GetElapsed()
	// The stream omits acknowledged commits. An earlier leader lacks them, so its lease must have ended.
	if o.ackTarget != 0 && !l.mayPredecessorServe() && o.hasAckProgress() &&
		o.ackTicker.Fire(elapsed, env.GetPairTimers(o.ackTarget).AckInterval) {
		o.acked = l.replica.closed[o.coordinator]
		env.Links.Send(o.ackTarget, &protocol.OutcomeAck{Pair: o.getPair(), Closed: l.replica.closed[o.coordinator]})
		if l.batcher.IsApplied(o.ackBatch) && o.commits.GetLength() == 0 {
			o.ackTarget = 0
		}
	}
	if !o.needsInquiry() || !l.inquiryThrottle.Fire(&o.inquiryTicker, elapsed, inquiryInterval) {
		return
	}
	inquiry := &protocol.Inquiry{Pair: o.getPair(), ShardTerm: l.term, Closed: o.closed, HasGap: o.hasMissedMessage, Questions: o.questions}
	o.questions = nil
	if !o.isUnanswered {
		o.isUnanswered, o.unansweredSince = true, elapsed
	}
	if elapsed-o.unansweredSince < inquiryTimeout {
		env.SendToLeader(o.coordinator, inquiry)
		return
	}
	for _, replica := range env.Topology.GetGroup(o.coordinator).Replicas {
		env.Links.Send(replica, inquiry)
	}
}

// hasAckProgress is false while an acknowledgement would repeat the last one and need another after it.
func (o *coordinatorState) hasAckProgress() bool {
	return o.leader.batcher.IsApplied(o.ackBatch) || o.leader.replica.closed[o.coordinator] > o.acked
}

func (o *coordinatorState) needsInquiry() bool {
	if o.hasMissedMessage || o.check != nil || len(o.questions) > 0 || o.inDoubt.GetLength() > 0 || o.unconfirmed.GetLength() > 0 {
		return true
	}
	// Under load the closed timestamp arrives sooner, with other outcomes.
	env, waiting := o.leader.env, o.reads.waiting
	return len(waiting) > 0 && env.Clock.GetNow().Sub(waiting[0].timestamp) > env.GetLeaderTimers(o.coordinator).ReadInquiryDelay
}
