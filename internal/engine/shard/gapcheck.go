package shard

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// gapCheck is an unfinished comparison of the shard's log with a coordinator's, after either may have lost entries.
//
// It ends with a complete message of the coordinator's leader, which has every remaining decision of earlier
// generations. Until then the shard inquires, and aborts no prepared transaction of that coordinator, so that the
// intents that remain at the end are exactly those whose commits may be lost.
type gapCheck struct {
	// received is the timestamp up to which the shard had begun to install commits before the check.
	received clock.Timestamp
	// copied is above every commit that the copy of a split had given the shard before the check, or 0. The coordinator
	// has sent those commits only to the split's source, which may have lost them too.
	copied clock.Timestamp
	// lostCommitsFrom is the start of a gap with gap.LostCommits, or clock.Never.
	lostCommitsFrom clock.Timestamp
}

// beginGapChecks follows each change of the topology, whose descriptors show the recoveries.
func (l *Leader) beginGapChecks() {
	l.detectLostSplit()
	shardTerm := l.getDescriptor().MinTerm
	for index := range l.env.Topology.Groups {
		group := &l.env.Topology.Groups[index]
		if group.Role != topology.RoleCoordinator || shardTerm == 0 && group.Descriptor.MinTerm == 0 {
			continue
		}
		o := l.getOrigin(group.ID)
		if o.isShardLossUnchecked() || group.Descriptor.MinTerm > o.lastCheck.CoordinatorTerm {
			o.beginGapCheck()
		}
	}
}

// detectLostSplit logs the ownership record of a split's target that owns its records only by the topology. After a
// forced recovery it has then lost pages of the copy, and with them records of any age. The source no longer repeats them.
func (l *Leader) detectLostSplit() {
	if l.env.Topology.GetGroup(l.replica.group).Source == 0 || !l.IsAccepting() {
		return
	}
	ownership := l.getOwnership()
	if ownership.hasRecord || ownership.Epoch == 0 {
		return
	}
	for _, group := range l.env.Topology.Groups {
		if group.Role == topology.RoleCoordinator && l.getDescriptor().MinTerm != 0 {
			l.getOrigin(group.ID).logGap(gap.LostRecords, 0, l.env.Clock.GetNow())
		}
	}
	putRecordWrite(l.batcher.BeginRecords(), protocol.OwnershipKey, protocol.EncodeOwnership(ownership.Ownership))
}

func (l *Leader) getDescriptor() *topology.Descriptor {
	return &l.env.Topology.GetGroup(l.replica.group).Descriptor
}

func (o *coordinatorState) isShardLossUnchecked() bool {
	return o.leader.getDescriptor().MinTerm > o.lastCheck.ShardTerm
}

func (o *coordinatorState) beginGapCheck() {
	if o.check != nil {
		return
	}
	replica := o.leader.replica
	o.check = &gapCheck{received: max(o.closed, replica.received[o.coordinator]), lostCommitsFrom: clock.Never}
	if split := &replica.splitLog; split.received.Target != 0 {
		o.check.copied = split.cutAt
	}
	// An earlier leader may have logged the gap, and not finished the check.
	if logged := replica.gaps.GetGap(o.coordinator); logged.Causes&gap.LostCommits != 0 {
		o.check.lostCommitsFrom = logged.From
	}
}

// detectGaps precedes every other effect of message, so that no prefix of the log has one without the gap.
func (o *coordinatorState) detectGaps(message *protocol.Outcomes) {
	if message.Acked > o.closed || protocol.GetLastLossTerm(message.Losses) > o.lastCheck.CoordinatorTerm {
		o.beginGapCheck()
	}
	if o.check == nil {
		return
	}
	if from, to := o.findLostDecisions(message.Losses), max(o.check.received, o.check.copied); to > from {
		o.logGap(gap.LostDecisions, from, to)
	}
	if message.Acked > o.closed {
		o.check.lostCommitsFrom = min(o.check.lostCommitsFrom, o.closed)
		o.logGap(gap.LostCommits, o.closed, message.Acked)
	}
	if o.isShardLossUnchecked() {
		o.detectShardLoss(message)
	}
}

// findLostDecisions returns the timestamp above which the unchecked losses may have decisions, or clock.Never.
func (o *coordinatorState) findLostDecisions(losses []protocol.Loss) clock.Timestamp {
	from := clock.Never
	for _, loss := range losses {
		if loss.MinTerm > o.lastCheck.CoordinatorTerm {
			from = min(from, loss.From)
		}
	}
	return from
}

// detectShardLoss reports each commit of an earlier generation that the shard's log had not received. An intent does
// not exempt it, because a later call of its transaction may have been lost.
func (o *coordinatorState) detectShardLoss(message *protocol.Outcomes) {
	l, lastInstalled := o.leader, o.check.received
	if l.env.Topology.GetGroup(l.replica.group).Source != 0 && l.getOwnership().Epoch > 0 {
		// The copy of a split has commits that the coordinator never sent to the target.
		lastInstalled = l.env.Clock.GetNow()
	}
	if l.getDescriptor().MayLackOldData() && lastInstalled > 0 {
		o.logGap(gap.LostRecords, 0, lastInstalled)
	}
	from, to := clock.Never, clock.Timestamp(0)
	for _, commit := range message.Commits {
		// A recovery ends the term of every coordinator.
		isOfCurrentGeneration := message.IsFromLeader && commit.Term == message.Term
		if commit.Timestamp > o.check.received && !isOfCurrentGeneration {
			from, to = min(from, commit.Timestamp-1), max(to, commit.Timestamp)
		}
	}
	if to > from {
		o.logGap(gap.LostIntents, from, to)
	}
}

// finishGapCheck follows the commits of message, and precedes the aborts that it causes.
func (o *coordinatorState) finishGapCheck(message *protocol.Outcomes) {
	if o.check == nil || !message.IsFromLeader || message.Term == 0 {
		return
	}
	lossTerm := protocol.GetLastLossTerm(message.Losses)
	from := min(o.findLostDecisions(message.Losses), o.check.lostCommitsFrom)
	if from != clock.Never {
		o.logAbortedIntents(from, message.Term)
	}
	if o.check.lostCommitsFrom != clock.Never {
		// The next leader would otherwise find the same gap.
		o.logClosed()
	}
	o.check = nil
	o.lastCheck = gap.Check{Coordinator: o.coordinator, CoordinatorTerm: lossTerm, ShardTerm: o.leader.getDescriptor().MinTerm}
	gap.PutCheck(o.leader.beginGapRecord(recordGapCheck), o.lastCheck)
}

// logAbortedIntents adds the prepared transactions below term to the gap. Each may have committed above from.
func (o *coordinatorState) logAbortedIntents(from clock.Timestamp, term uint32) {
	aborted := slices.DeleteFunc(slices.Collect(o.iterateTransactions()), func(t *transaction) bool {
		return t.ID.Term >= term || !t.IsPrepared() || t.isCommitting
	})
	if len(aborted) == 0 {
		return
	}
	// The clock has merged the coordinator's, and so is above the commits of the nodes that remain.
	o.logGap(gap.AbortedIntents, from, o.leader.env.Clock.GetNow())
	for _, t := range aborted {
		protocol.PutTransactionID(o.leader.beginGapRecord(recordGapIntent), t.ID)
	}
}

func (o *coordinatorState) logGap(cause gap.Causes, from, to clock.Timestamp) {
	gap.PutGap(o.leader.beginGapRecord(recordGap), gap.Gap{Coordinator: o.coordinator, From: from, To: to, Causes: cause})
}
