package shard

import (
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxPrefetchCount is the number of calls, commits or reads whose state is prefetched together. It fits in the processor's cache.
const maxPrefetchCount = 64

// typicalRecordBytes estimates what a call or a commit adds to the log.
const typicalRecordBytes = 40

// CallHint names what a call is about to use. The name of Key is empty if it is unknown.
type CallHint struct {
	Transaction ident.TransactionID
	Key         protocol.Key
	// IsFresh reports a call of a fresh snapshot, which reads its record in a later step.
	IsFresh bool
}

// PrefetchCalls prefetches the state of the calls that follow. It keeps no part of hints.
func (l *Leader) PrefetchCalls(hints []CallHint) {
	hints = hints[:min(len(hints), maxPrefetchCount)]
	var hashes [maxPrefetchCount]uint32
	for index, hint := range hints {
		if hint.Key.Name != "" {
			hashes[index] = hashKey(hint.Key)
			l.cache.index.Prefetch(hashes[index])
		}
	}
	l.batcher.PrefetchSpace(len(hints) * typicalRecordBytes)
	var records [maxPrefetchCount]*cachedRecord
	for index, hint := range hints {
		if hint.Key.Name == "" {
			continue
		}
		if reference := l.cache.index.Peek(hashes[index]); reference != 0 {
			records[index] = l.cache.getRecord(reference)
			prefetch.Value(records[index])
		} else {
			l.replica.store.prefetchKey(hashes[index])
		}
	}
	for level := range lock.PrefetchLevels {
		for index, hint := range hints {
			switch record := records[index]; {
			case record == nil || hint.IsFresh:
			case hint.Transaction.Coordinator == 0:
				l.prefetchSnapshot(&record.Record, level)
			default:
				record.PrefetchGrant(hint.Transaction, level)
			}
		}
	}
}

// prefetchCommits prefetches what at most maxPrefetchCount commits touch. Their locks are a round trip old
// and have left the cache.
func (o *coordinatorState) prefetchCommits(commits []protocol.Commit) {
	l, transactions := o.leader, make([]*transaction, 0, maxPrefetchCount)
	slots, records := o.slots.slots.GetElements(), o.slots.records.GetElements()
	prefetch.Slice(slots[:min(len(slots), 2*len(commits))])
	for index := range commits {
		indexes := o.slots.findSlots(commits[index].Term, commits[index].Sequence, &slotIndexes{})
		for _, slotIndex := range indexes {
			prefetch.Value(l.cache.getRecord(records[slotIndex]))
			if s := &slots[slotIndex]; s.kind == lock.SlotWrite {
				grant := l.slotWriter.getSuffix(s.runPosition, s.grantOffset)
				prefetch.Slice(grant[:min(len(grant), 2*typicalRecordBytes)])
			}
		}
		if len(indexes) > 0 {
			continue
		}
		if t := l.transactions.Get(o.getCommitID(&commits[index])); t != nil {
			prefetch.Value(t)
			transactions = append(transactions, t)
		}
	}
	l.batcher.PrefetchSpace(len(commits) * typicalRecordBytes)
	l.versions.prefetchSpace(len(commits))
	prefetchReleases(transactions)
}

// prefetchRevoked prefetches what the release of the next maxPrefetchCount revoked transactions touches.
func (l *Leader) prefetchRevoked() {
	transactions := make([]*transaction, 0, maxPrefetchCount)
	for index := range min(l.revoked.GetLength(), maxPrefetchCount) {
		if t := l.transactions.Get(*l.revoked.Get(index)); t != nil {
			prefetch.Value(t)
			transactions = append(transactions, t)
		}
	}
	prefetchReleases(transactions)
}

// prefetchReleases follows a prefetch of the transactions themselves.
func prefetchReleases(transactions []*transaction) {
	for _, t := range transactions {
		t.termLink.PrefetchNeighbours()
		prefetch.Value(t.long)
	}
	for level := range lock.PrefetchLevels {
		for _, t := range transactions {
			t.PrefetchRelease(level)
		}
	}
}

// prefetchReads prefetches what the retry of at most maxPrefetchCount reads touches.
func (l *Leader) prefetchReads(reads []snapshotRead) {
	for index := range reads {
		reads[index].reader.prefetchReader()
		prefetch.Value(reads[index].record)
	}
	for level := range lock.PrefetchLevels {
		for index := range reads {
			l.prefetchSnapshot(reads[index].record, level)
		}
	}
}

// prefetchDirectReads follows a prefetch of the reads themselves.
func (l *Leader) prefetchDirectReads(reads []*directRead) {
	for _, read := range reads {
		prefetch.Value(read.record)
		read.link.PrefetchNeighbours()
	}
	for level := range lock.PrefetchLevels {
		for _, read := range reads {
			l.prefetchSnapshot(read.record, level)
		}
	}
}

func (l *Leader) prefetchSnapshot(record *lock.Record, level int) {
	if record.PrefetchWriters(level); level == 0 {
		l.versions.prefetchVersion(record.LastVersion)
	}
}

// PrefetchingWaiter is a DurableWaiter that is told shortly before HandleDurable.
type PrefetchingWaiter interface {
	DurableWaiter
	// PrefetchState prefetches what HandleDurable uses: at level 0 the waiter, and at level 1 what it points to.
	PrefetchState(level int)
}

// prefetchDurableWaiters prefetches for waiters some positions behind the first.
func (l *Leader) prefetchDurableWaiters() {
	for level, distance := range [...]int{6, 3} {
		if l.durableWaits.GetLength() <= distance {
			continue
		}
		prefetch.Value(l.durableWaits.Get(distance).transaction)
		if waiter, canPrefetch := l.durableWaits.Get(distance).waiter.(PrefetchingWaiter); canPrefetch {
			waiter.PrefetchState(level)
		}
	}
}

// PrefetchLeave prefetches what Leave uses.
func (r *ActivityRegistration) PrefetchLeave() {
	prefetch.Value(r.transaction)
	r.leaderLink.PrefetchNeighbours()
}
