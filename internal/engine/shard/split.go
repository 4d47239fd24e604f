package shard

import (
	"errors"
	"fmt"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// A split starts when the topology adds an empty shard, the target, for a source. Their leaders do the rest:
//
//  1. The source copies the records to the target's log, and repeats that for the changed ones (splitcopy.go).
//  2. It freezes them, and drains the transactions that could commit a write without asking it (splitdrain.go).
//  3. It logs the cut, which has the remaining changes and the surviving locks, and gives up the records (splitcut.go).
//  4. The target logs those last pages, serves, and publishes the move in the topology (splittarget.go).
//  5. The source erases its copy (spliterase.go).
//
// Invariants (rules S3 to S5): the target gets the last page only after the cut has committed and every leader without
// the cut has stopped; and a root that has moved locks extends or commits only once it knows the target.

// splitRole is a leader's state for splits.
type splitRole struct {
	// state is the last one that the leader has proposed, in the entry stateBatch.
	state      splitState
	stateBatch uint64
	// isActive is false while advanceSplit has nothing to do.
	isActive bool
	// isAwaitingRecords marks a target that has not applied its last page. It starts no call.
	isAwaitingRecords bool
	// isUnconfirmed marks a source that may have lost a cut in a forced recovery. It starts no call.
	isUnconfirmed bool
	lastNumber    uint64

	// Each of these is nil unless its phase is in progress.
	copy    *splitCopy
	drain   *splitDrain
	erasure *storeScan
	// erasureBatch is the entry with the last deletions.
	erasureBatch uint64
	// frozenPrepares has the calls that only prepare and that wait for the end of the drain.
	frozenPrepares container.List[*ActivityRegistration]
	// earlyFacts has what a target learns before it has the locks.
	earlyFacts []protocol.Facts
	// restoredMoves has the transactions whose locks are in a cut of an earlier term.
	restoredMoves map[ident.TransactionID]bool
}

func (s *splitRole) blocksCalls() bool { return s.isAwaitingRecords || s.isUnconfirmed }

// beginSplitRole precedes the restoration of the locks.
func (l *Leader) beginSplitRole() {
	s, self := &l.split, l.replica.group
	s.state, s.isActive = l.replica.splitLog.splitState, true
	s.isAwaitingRecords = l.env.Topology.GetGroup(self).Source != 0 && l.getOwnership().Epoch == 0
	s.isUnconfirmed = s.state.cut.Target == 0 && l.findSplitTarget() != 0 && l.getDescriptor().MinTerm > s.state.confirmedTerm
	if s.state.cut.Target != 0 {
		l.resumeCut()
	}
}

// endSplitRole ends the term.
func (l *Leader) endSplitRole() {
	l.endCopy()
	l.split.erasure.close()
}

// findSplitTarget returns the target of a split that has no cut yet, or 0. The node's topology may lack an earlier move.
func (l *Leader) findSplitTarget() ident.GroupID {
	if l.getOwnership().Epoch != l.env.Topology.GetOwnershipEpoch(l.replica.group) {
		return 0
	}
	return l.env.Topology.FindUnfinishedSplit(l.replica.group)
}

// logSplitState logs the state in the entry of the last BeginRecords.
func (l *Leader) logSplitState() {
	l.split.state.putRecord(l.batcher.ContinueRecords())
	l.split.stateBatch = l.batcher.GetOpenBatch()
}

func (l *Leader) newSplitAttempt() protocol.SplitAttempt {
	l.split.lastNumber++
	return protocol.SplitAttempt{Term: l.term, Number: l.split.lastNumber}
}

// advanceSplit does one step of each phase that is in progress, and reports whether another is due at once.
func (l *Leader) advanceSplit() (hasMore bool) {
	s := &l.split
	if !s.isActive || l.isFailed {
		return false
	}
	if s.isAwaitingRecords && l.getOwnership().Epoch > 0 {
		l.activateTarget()
	}
	l.observePublication()
	hasMore = l.advanceErasure()
	if target := l.findSplitTarget(); s.copy == nil && s.state.cut.Target == 0 && target != 0 {
		l.beginCopy(l.selectMove(target))
	}
	if s.copy != nil {
		hasMore = l.advanceCopy() || hasMore
	}
	s.isActive = s.copy != nil || s.isAwaitingRecords || s.state.needsErasure
	return hasMore
}

// observePublication ends the source's part once the topology has its ownership. Until then it keeps its copy, so that
// a target which loses its pages in a forced recovery gets them again.
func (l *Leader) observePublication() {
	s, layout := &l.split, l.env.Topology
	epoch := layout.GetOwnershipEpoch(l.replica.group)
	if epoch <= s.state.publishedEpoch || epoch < l.getOwnership().Epoch {
		return
	}
	l.endCopy()
	l.endErasure()
	isPublished := func(target ident.GroupID) bool { return !layout.IsSplitUnfinished(target) }
	targets := layout.ListSplitTargets(l.replica.group)
	s.state.needsErasure = s.state.needsErasure || len(targets) > 0 && isPublished(targets[0])
	s.state.cut.Target, s.state.publishedEpoch = 0, epoch
	s.isUnconfirmed = s.isUnconfirmed && l.findSplitTarget() != 0
	l.batcher.BeginRecords()
	l.logSplitState()
}

// reportScanFailure handles the error of a storeScan. The caller discards the scan, and may start another.
func (l *Leader) reportScanFailure(err error) {
	if !errors.Is(err, storage.ErrInterrupted) {
		l.reportFailure(fmt.Errorf("scan the records for a split: %w", err))
	}
}

// DescribeSplit says what the split of the shard is doing or waiting for. It is empty if there is none.
func (l *Leader) DescribeSplit() string {
	c := l.split.copy
	if c == nil || !l.env.Topology.HasShard(c.move.Target) {
		return ""
	}
	target := l.env.Topology.GetGroup(c.move.Target).Name
	switch {
	case c.sender.timeoutCount > 1:
		return fmt.Sprintf("its split waits for %s, which acknowledges no page", target)
	case l.split.state.cut.Target != 0:
		return fmt.Sprintf("its split waits for %s to publish the move, which needs the first shard", target)
	case l.split.drain != nil:
		return fmt.Sprintf("its split to %s is draining the short transactions", target)
	case c.obstacle != "":
		return fmt.Sprintf("its split to %s is postponed, because %s", target, c.obstacle)
	default:
		return fmt.Sprintf("its split is copying records to %s", target)
	}
}
