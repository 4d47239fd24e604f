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
	// closed and received are the timestamps up to which the shard had installed, and had begun to install, commits
	// before the check.
	closed, received clock.Timestamp
	// from is the start of the coordinator's gap, or clock.Never without one.
	from clock.Timestamp
	// hasCopy reports that a split had given the shard records before the check.
	hasCopy bool
}

// GetSettled returns a timestamp up to which the applied entries have every commit or its complete intent: a vote
// precedes its commit's timestamp, and so precedes the entry that closes a later one.
func (s *Replica) GetSettled() (settled clock.Timestamp) {
	for _, closed := range s.closed {
		settled = max(settled, closed)
	}
	return settled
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
			l.getOrigin(group.ID).logOpenGap(gap.LostRecords, 0)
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

// beginGapCheck logs the gaps that the plans have recorded for the shard and for the coordinator.
func (o *coordinatorState) beginGapCheck() {
	if o.check != nil {
		return
	}
	l := o.leader
	replica, planned := l.replica, l.env.PlannedLosses
	o.check = &gapCheck{closed: o.closed, received: o.getReceived(), from: clock.Never, hasCopy: replica.splitLog.received.Target != 0}
	// An earlier leader may have logged the gap, and not finished the check.
	if logged := replica.gaps.GetGap(o.coordinator); logged.Causes != 0 {
		o.check.from = logged.From
	}
	own := planned[replica.group].FillUnknown(l.getDescriptor().MinTerm, len(l.env.Topology.Groups))
	if causes, from := own.FindGap(replica.gaps.GetLastShardTerm(), replica.group); causes != 0 {
		o.logPlannedGap(causes, from)
	}
	if causes, from := planned[o.coordinator].FindGap(o.lastCheck.CoordinatorTerm, replica.group); causes != 0 {
		o.logPlannedGap(gap.AcceptedLoss, from)
	}
}

func (o *coordinatorState) getReceived() clock.Timestamp {
	return max(o.closed, o.leader.replica.received[o.coordinator])
}

// detectGaps adds the losses that message proves. It precedes every other effect of message, so that no prefix of the
// log has one without the gap.
func (o *coordinatorState) detectGaps(message *protocol.Outcomes) {
	lossTerm := protocol.GetLastLossTerm(message.Losses)
	if message.Acked > o.closed || lossTerm > o.lastCheck.CoordinatorTerm {
		o.beginGapCheck()
	}
	if o.check == nil {
		return
	}
	from := o.findLostDecisions(message.Losses)
	if from != clock.Never && !o.leader.env.PlannedLosses[o.coordinator].IsComplete(lossTerm) && o.hasEarlierData(message.Term) {
		o.logPlannedGap(gap.AcceptedLoss, from)
	}
	if o.check.received > from {
		o.logGap(gap.LostDecisions, from, o.check.received)
	}
	if message.Acked > o.closed {
		o.logGap(gap.LostCommits, o.closed, message.Acked)
	}
	if o.isShardLossUnchecked() {
		o.detectLostIntents(message.Commits)
	}
}

// hasEarlierData serves a node without the plan, which cannot tell otherwise whether the shard is older than a loss.
func (o *coordinatorState) hasEarlierData(term uint32) bool {
	return o.check.received > 0 || o.check.hasCopy || len(o.listUndecided(term)) > 0 || term == 0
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

// detectLostIntents reports each new commit for which the shard has no prepared transaction, or may have only a part of
// one. If the decision has the mark of the last vote, the plan has already found such a part.
func (o *coordinatorState) detectLostIntents(commits []protocol.Commit) {
	from, to := clock.Never, clock.Timestamp(0)
	isUnmarked := o.leader.env.PlannedLosses[o.leader.replica.group].HasUnmarkedLog(o.lastCheck.ShardTerm)
	for index := range commits {
		commit := &commits[index]
		if commit.Timestamp <= o.getReceived() {
			continue
		}
		if t := o.leader.findTransaction(o.getCommitID(commit)); isUnmarked || t == nil || !t.IsPrepared() {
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
	if o.check.from != clock.Never {
		// The clock has merged the coordinator's, and so is above the commits that the coordinator has kept.
		o.logOpenGap(0, o.check.from)
		o.logAbortedIntents(message.Term)
		// The next leader would otherwise be below the acknowledgement again.
		o.logClosed()
	}
	o.check = nil
	o.lastCheck = gap.Check{Coordinator: o.coordinator, CoordinatorTerm: protocol.GetLastLossTerm(message.Losses),
		ShardTerm: o.leader.getDescriptor().MinTerm}
	gap.PutCheck(o.leader.beginGapRecord(recordGapCheck), o.lastCheck)
}

// listUndecided returns the prepared transactions below term that have no commit.
func (o *coordinatorState) listUndecided(term uint32) []*transaction {
	return slices.DeleteFunc(slices.Collect(o.iterateTransactions()), func(t *transaction) bool {
		return t.ID.Term >= term || !t.IsPrepared() || t.isCommitting
	})
}

// logAbortedIntents adds the undecided transactions below term to the gap.
func (o *coordinatorState) logAbortedIntents(term uint32) {
	aborted, from := o.listUndecided(term), o.check.from
	if len(aborted) == 0 {
		return
	}
	if o.isShardLossUnchecked() {
		// The shard may have lost any commit that it had not installed.
		from = min(from, o.check.closed)
	}
	o.logOpenGap(gap.AbortedIntents, from)
	for _, t := range aborted {
		protocol.PutTransactionID(o.leader.beginGapRecord(recordGapIntent), t.ID)
	}
}

// logPlannedGap logs a gap without an end. If the remaining disks are old, every clock can be below the lost commits.
func (o *coordinatorState) logPlannedGap(causes gap.Causes, from clock.Timestamp) {
	o.logGap(causes, from, clock.Never)
}

// logOpenGap logs a gap that ends at the present.
func (o *coordinatorState) logOpenGap(causes gap.Causes, from clock.Timestamp) {
	o.logGap(causes, from, max(from, o.leader.env.Clock.GetNow()))
}

func (o *coordinatorState) logGap(causes gap.Causes, from, to clock.Timestamp) {
	if o.check != nil {
		o.check.from = min(o.check.from, from)
	}
	gap.PutGap(o.leader.beginGapRecord(recordGap), gap.Gap{Coordinator: o.coordinator, From: from, To: to, Causes: causes})
}
