package shard

import (
	"bytes"
	"iter"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// observeAccess feeds the node's list of hot records.
func (l *Leader) observeAccess(access *lock.Access, isFinished bool) {
	env := l.env
	if env.Accesses.TakeSample() {
		l.load.addSample(access.Record.Key)
		env.Accesses.AddSample(inspection.Location{Shard: l.replica.group, Key: access.Record.CopyKey()}, env.Clock.GetElapsed())
	}
	if isFinished && (access.Err == nil || access.Err.Code != txerror.Conflict) {
		return
	}
	if isFinished {
		env.Counters.Conflicts++
	} else {
		env.Counters.LockWaits++
	}
	env.Accesses.AddContention(inspection.Location{Shard: l.replica.group, Key: access.Record.CopyKey()}, env.Clock.GetElapsed())
}

// observeCleanup precedes the release of an expired, revoked or in-doubt holder. Its release time was set one
// deadline ahead, so the transaction was still live one deadline before it.
func (l *Leader) observeCleanup(t *transaction) {
	if t.HasLocks() {
		l.env.Counters.OrphanCleanup.Observe(l.env.Clock.GetNow().Sub(t.getRelease()) + l.env.Policy.Deadline)
	}
}

// IsUnextended reports that the rounds of a term have stopped for half a deadline, although the shard has members of it.
// Its lock holders will then expire, even if the coordinator still has a leader behind a partition. VisitHolders must have
// named the coordinator.
func (l *Leader) IsUnextended(coordinator ident.GroupID, term uint32) bool {
	c := &l.origins[coordinator].cohort
	return c.term == term && c.callers.GetLength()+c.others.GetLength() > 0 && c.release.Sub(l.env.Clock.GetNow()) < l.env.Policy.RoundDeadline/2
}

// VisitHolders calls visit for each coordinator and term that has a lock holder. holders yields them in the order of their arrival.
func (l *Leader) VisitHolders(visit func(coordinator ident.GroupID, term uint32, counts lock.HolderCounts, holders iter.Seq[*lock.Transaction])) {
	for _, o := range l.originList {
		for _, term := range o.terms {
			if term.counts.Holders > 0 {
				visit(o.coordinator, term.term, term.counts, term.yieldHolders)
			}
		}
	}
}

// VisitSlots calls visit for each coordinator and term with holders that VisitHolders omits, because they have only slots.
// age is that of the first to arrive.
func (l *Leader) VisitSlots(visit func(coordinator ident.GroupID, term uint32, holderCount int, age clock.Timestamp)) {
	for _, o := range l.originList {
		if q := &o.slots; q.transactionCount > 0 {
			visit(o.coordinator, q.term, q.transactionCount, l.slotWriter.readCall(&q.slots.GetElements()[0]).age)
		}
	}
}

func (s *termTransactions) yieldHolders(yield func(*lock.Transaction) bool) {
	for t := range iterateTerms(s) {
		if t.HasLocks() && !yield(&t.Transaction) {
			return
		}
	}
}

func (l *Leader) describeHolder(id ident.TransactionID) inspection.Holder {
	t, now := l.transactions.Get(id), l.env.Clock.GetNow()
	holder := inspection.Holder{ID: id, Shard: l.replica.group, State: "unprepared", IsInteractive: t.IsInteractive, Age: max(now.Sub(t.Age), 0), RecordCount: t.GetRecordCount()}
	switch {
	case t.IsInDoubt():
		holder.State = "in-doubt"
	case t.IsPrepared():
		holder.State = "prepared"
	case l.env.Revocations.Covers(id):
		holder.State = "revoked"
	}
	if policy := l.env.Policy; policy.ExpiresLocks {
		holder.ReleaseIn = new(t.getRelease().Add(policy.ReleaseDelay).Sub(now))
	}
	return holder
}

// AppendOrphans appends to *holders, up to limit, the lock holders that are in doubt and those of the
// terms that isOrphaned selects or that are unextended.
func (l *Leader) AppendOrphans(holders *[]inspection.Holder, isOrphaned func(coordinator ident.GroupID, term uint32) bool, limit int) {
	for _, o := range l.originList {
		for count := 0; count <= limit && o.slots.transactionCount > 0 && isOrphaned(o.coordinator, o.slots.term); count++ {
			o.promoteOldest()
		}
		for _, list := range [...]*container.List[*transaction]{&o.inDoubt, &o.unconfirmed} {
			for t := range list.Iterate() {
				if t.IsInDoubt() && !inspection.AppendBounded(holders, l.describeHolder(t.ID), limit) {
					return
				}
			}
		}
	}
	l.VisitHolders(func(coordinator ident.GroupID, term uint32, _ lock.HolderCounts, transactions iter.Seq[*lock.Transaction]) {
		if !isOrphaned(coordinator, term) && !l.IsUnextended(coordinator, term) {
			return
		}
		for t := range transactions {
			if !t.IsInDoubt() && !inspection.AppendBounded(holders, l.describeHolder(t.ID), limit) {
				return
			}
		}
	})
}

// DescribeTransaction adds the state of id at this shard to result, with at most limit locks in all.
// It returns the transaction's activities that the leader hosts.
func (l *Leader) DescribeTransaction(id ident.TransactionID, result *inspection.Transaction, limit int) iter.Seq[Resident] {
	t := l.findTransaction(id)
	if t == nil {
		return func(func(Resident) bool) {}
	}
	holder := l.describeHolder(id)
	if t.HasLocks() || t.residents.GetLength() > 0 {
		result.Holders = append(result.Holders, holder)
	}
	for _, held := range t.IterateLocks() {
		if held.Holder = holder; !inspection.AppendBounded(&result.Locks, held, limit) {
			result.IsTruncated = true
			break
		}
	}
	return func(yield func(Resident) bool) {
		for r := range t.residents.Iterate() {
			if !yield(r.resident) {
				return
			}
		}
	}
}

// DescribeWait returns the lock that a queued request waits for.
func (l *Leader) DescribeWait(request *lock.Request) inspection.Lock {
	awaited := request.DescribeWait(l.env.Clock.GetNow())
	awaited.Holder = l.describeHolder(request.Transaction.ID)
	return awaited
}

// FindCachedRecord returns the record of key if it is in memory, as every locked record is, or nil.
func (l *Leader) FindCachedRecord(key protocol.Key) *lock.Record {
	if record := l.cache.findRecord(key, hashKey(key)); record != nil {
		return &record.Record
	}
	return nil
}

// FindLockedRecord returns the record of key if it is locked or in a locked range, or nil.
func (l *Leader) FindLockedRecord(key protocol.Key) *lock.Record {
	if l.table.IsInLockedRange(key) {
		return l.findOrAddUnloaded(key)
	}
	if record := l.FindCachedRecord(key); record != nil && record.IsLocked() {
		return record
	}
	return nil
}

// RequestCommittedValue returns the value of key without a lock. If it is not in memory, a read of the store starts.
func (l *Leader) RequestCommittedValue(key protocol.Key) (value protocol.Value, isLoaded bool) {
	if !l.IsServing() {
		return protocol.Value{}, false
	}
	if !l.ownsKey(key) {
		return protocol.Value{}, !l.isFailed
	}
	record := l.requestRecord(key, readInBackground)
	value = record.Value
	value.Bytes = bytes.Clone(value.Bytes)
	return value, !record.IsUnloaded && !l.isFailed
}

// GetCachedRecord returns the record in the cache's slot index, which has no lock if the slot is free.
// The result is nil past the last slot. A record keeps its slot while it is locked.
func (l *Leader) GetCachedRecord(index int) *lock.Record {
	if index >= len(l.cache.slabs)*recordsPerSlab {
		return nil
	}
	return &l.cache.getRecord(uint32(index + 1)).Record
}

// DescribeRecord returns a cached record with at most limit of its locks and limit of its waiters.
func (l *Leader) DescribeRecord(record *lock.Record, limit int) inspection.Record {
	if record.IsUnloaded {
		l.loadValue(record, readBlocking)
	}
	l.promoteRecord(record)
	holderCount, waiterCount, waiters := record.GetQueue(limit)
	result := inspection.Record{Shard: l.replica.group, Key: record.CopyKey(), Value: record.Value, HolderCount: holderCount, WaiterCount: waiterCount}
	for t, held := range l.table.IterateLocks(record) {
		if t.IsReleased() {
			continue
		}
		if held.Mode == inspection.ModeRange && !t.HasLockOn(record) {
			result.HolderCount++
		}
		if held.Holder = l.describeHolder(t.ID); !inspection.AppendBounded(&result.Locks, held, limit) {
			break
		}
	}
	for _, request := range waiters {
		result.Locks = append(result.Locks, l.DescribeWait(request))
	}
	return result
}
