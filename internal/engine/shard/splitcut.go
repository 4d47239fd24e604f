package shard

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxCutBytes bounds the last pages, which one step builds and which the records' pause waits for.
const maxCutBytes = 16 << 20

// loggedChange is a recordLocks of the entry batch, or with isEnd the end of the transaction.
type loggedChange struct {
	id      ident.TransactionID
	batch   uint64
	changes []byte
	isEnd   bool
}

// trackLocks keeps a copy of the changes that the leader logs during a drain, so that the cut need not wait for their entries.
func (d *splitDrain) trackLocks(t *transaction, batch uint64, changes []byte) {
	d.logged = append(d.logged, loggedChange{id: t.ID, batch: batch, changes: bytes.Clone(changes)})
}

func (d *splitDrain) trackEnd(t *transaction, batch uint64) {
	d.logged = append(d.logged, loggedChange{id: t.ID, batch: batch, isEnd: true})
}

// listChanges returns all changes of t since its start. unapplied has the elements of splitDrain.logged that the replica lacks.
func (l *Leader) listChanges(t *transaction, unapplied []loggedChange) (changes [][]byte) {
	if logged := l.replica.transactions.getAll().Find(t.ID); logged != nil {
		changes = append(slices.Clone(logged.getEarlierChanges()), logged.changes)
	}
	for _, change := range unapplied {
		if change.isEnd {
			changes = nil
		}
		changes = append(changes, change.changes)
	}
	return append(changes, t.GetChanges())
}

// mustMove is false for a transaction whose remaining locks protect nothing: after the drain, one that is committing
// or in doubt has only read the moving records.
func (t *transaction) mustMove(selects lock.KeyFilter) bool {
	hasEnded := t.isCommitting || t.IsInDoubt() && t.origin.leader.env.Policy.ExpiresLocks
	return t.HasLockToMove(selects) && (!hasEnded || t.HasMutationOn(selects))
}

// putMovedLocks adds the locks that move to pages, and returns their transactions.
func (l *Leader) putMovedLocks(pages *pageWriter) (moved []*transaction, err error) {
	selects, unapplied := l.split.copy.selects, map[ident.TransactionID][]loggedChange{}
	l.promoteMovingSlots()
	for _, change := range l.split.drain.logged {
		if !l.batcher.IsApplied(change.batch) {
			unapplied[change.id] = append(unapplied[change.id], change)
		}
	}
	for _, t := range l.listTransactions() {
		if !t.mustMove(selects) || pages.byteCount > maxCutBytes {
			continue
		}
		locks := movedLocks{id: t.ID, release: t.getRelease(), age: t.Age, isInteractive: t.IsInteractive}
		for _, changes := range l.listChanges(t, unapplied[t.ID]) {
			if locks.changes, err = lock.AppendMovedChanges(locks.changes, changes, selects); err != nil {
				return nil, fmt.Errorf("copy the locks of transaction %s: %w", t.ID, err)
			}
		}
		pages.putLocks(locks)
		moved = append(moved, t)
	}
	return moved, nil
}

// cutSource gives the records and their locks to the target, in one step (rule S5).
func (l *Leader) cutSource() {
	s, c, now := &l.split, l.split.copy, l.env.Clock.Tick()
	var pages pageWriter
	for change := range c.changed.iterateWrites() {
		putStoredWrite(pages.beginItem(), change.Key, change.Value)
	}
	if l.replica.HasBackupJob() {
		putRecordWrite(pages.beginItem(), protocol.BackupJobKey, inheritedJob)
	}
	moved, err := l.putMovedLocks(&pages)
	if err != nil {
		l.reportFailure(err)
		return
	}
	pages.putTransfer(ownershipTransfer{move: c.move, ownership: c.moved, cutAt: now})
	if pages.byteCount > maxCutBytes {
		l.postponeDrain(fmt.Sprintf("the open transactions have more than %d MiB of locks and writes to move", maxCutBytes>>20))
		return
	}
	for index, data := range pages.pages {
		putCutPage(l.batcher.BeginRecords(), index, data)
	}
	l.reduceOwnership(c.kept)
	s.state.cut, s.state.cutAttempt, s.state.cutPageIndex, s.state.cutAt = c.move, c.sender.attempt, c.sender.ackedCount, now
	l.logSplitState()
	c.cutPages, c.changed = pages.pages, writeSet{}
	for _, t := range moved {
		t.addSplitTarget(c.move.Target)
		l.removeMovedLocks(t)
	}
	l.env.Logger.Info("a split has cut its source", "group", l.getName(), "target", l.env.Topology.GetGroup(c.move.Target).Name,
		"moved_transactions", len(moved), "last_bytes", pages.byteCount, "frozen_for", l.env.Clock.GetElapsed()-s.drain.startedAt)
	l.endDrain()
}

// reduceOwnership takes effect at once. If its entry does not commit, the term ends.
func (l *Leader) reduceOwnership(kept shardmap.Ownership) {
	putRecordWrite(l.batcher.BeginRecords(), protocol.OwnershipKey, protocol.EncodeOwnership(kept))
	l.proposedOwnership = ownershipCache{Ownership: kept}
}

// repeatLostCut gives up the records of a cut that a forced recovery has lost, and that the target has. Without a move,
// the target has lost it too, and the topology has it.
func (l *Leader) repeatLostCut(move shardmap.Move) {
	if move.Target == 0 {
		return
	}
	kept, _ := l.getOwnership().Split(move)
	l.reduceOwnership(kept)
	l.endCopy()
	l.split.isUnconfirmed = false
}

func (l *Leader) removeMovedLocks(t *transaction) {
	l.table.RemoveLocks(&t.Transaction, l.split.copy.selects)
	l.logTransaction(t)
}

// resumeCut continues the attempt of an earlier leader that has logged its cut. The entries after the cut, which name
// the target in each transaction and remove its locks, may be lost. The restoration repeats them.
func (l *Leader) resumeCut() {
	s := &l.split
	c := &splitCopy{move: s.state.cut, scan: &storeScan{}, cutPages: l.replica.splitLog.cutPages}
	c.sender = pageSender{target: c.move.Target, attempt: s.state.cutAttempt, ackedCount: s.state.cutPageIndex}
	s.copy, s.restoredMoves = c, map[ident.TransactionID]bool{}
	for _, data := range c.cutPages {
		decoded, err := decodePage(data)
		if err != nil {
			l.reportFailure(fmt.Errorf("decode a page of the cut: %w", err))
		}
		for _, locks := range decoded.locks {
			s.restoredMoves[locks.id] = true
		}
		if decoded.transfer != nil {
			c.moved = decoded.transfer.ownership
		}
	}
	c.selects = newKeyFilter(c.moved)
}

// addSplitTarget makes each later vote and extension of t name target (rule S4).
func (t *transaction) addSplitTarget(target ident.GroupID) {
	if slices.Contains(t.getSplitTargets(), target) {
		return
	}
	long := t.getLongState()
	long.splitTargets, t.isHeaderDirty = append(slices.Clip(long.splitTargets), target), true
	if t.isMember() {
		t.origin.cohort.addMember(t)
	}
}

func (t *transaction) getSplitTargets() []ident.GroupID {
	if t.long == nil {
		return nil
	}
	return t.long.splitTargets
}

// hasMovedLocks reports that locks of t have left or reached the shard. Its root may then ask for a vote, whatever remains.
func (t *transaction) hasMovedLocks() bool {
	return t.long != nil && (t.long.isMovedHere || len(t.long.splitTargets) > 0)
}

// ListSplitTargets returns the shards to which locks of the transaction have moved from this one.
func (r *ActivityRegistration) ListSplitTargets() []ident.GroupID {
	return r.transaction.getSplitTargets()
}

// listTargetsSince returns the shards to which the locks of a transaction with the given age may have moved.
func (l *Leader) listTargetsSince(age clock.Timestamp) []ident.GroupID {
	if age > l.split.state.cutAt || l.split.state.cutAt == 0 {
		return nil
	}
	uncut := l.findSplitTarget()
	return slices.DeleteFunc(l.env.Topology.ListSplitTargets(l.replica.group), func(id ident.GroupID) bool { return id == uncut })
}
