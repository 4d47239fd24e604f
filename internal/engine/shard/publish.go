package shard

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/countercopy"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxPublicationCount and maxPublicationBytes bound the publications of one answer. The receiver otherwise starts a new copy.
	maxPublicationCount, maxPublicationBytes = 30, 1 << 20
	// maxPageCount bounds the pages that a leader reads in one countercopy.Interval. After a failover every node asks for them.
	maxPageCount = 8
)

// publisher computes the changes of the replicated counters once for all nodes that poll the shard (rule N16). It
// exists only while polls arrive, for one epoch of the ownership.
type publisher struct {
	token, epoch uint64
	// marks has a bit for each replicated counter that is active.
	marks        recordMarks
	publications []*publication
	// usedAt is the local time of the last poll, and pageCount the number of pages since pagesResetAt.
	usedAt, pagesResetAt time.Duration
	pageCount            int
}

// publication has the counters whose values at timestamp differ from those one interval earlier.
//
// A sweep of the marked records builds it. Like a snapshot read, the sweep waits for each prepared writer that may
// commit at or below timestamp. A record without a mark has no such writer and no version, so it has not changed.
type publication struct {
	timestamp     clock.Timestamp
	counters      wire.Writer
	nextReference uint32
	isComplete    bool
}

// PollRead collects the publications for one poll, in bounded steps.
type PollRead struct {
	// Answer lacks only the page once IsFinished.
	Answer countercopy.Answer
	// PageQuery is nil unless the answer gets a page. It lacks the range.
	PageQuery *protocol.Query

	leader    *Leader
	publisher *publisher
	poll      *countercopy.Poll
	// The answer has the publications up to from, and needs those up to timestamp.
	from, timestamp clock.Timestamp
	byteCount       int
	isFinished      bool
}

// BeginPoll starts to answer poll in a snapshot at timestamp.
func (l *Leader) BeginPoll(poll *countercopy.Poll, timestamp clock.Timestamp) (*PollRead, *txerror.Error) {
	if store := l.env.CounterCopies; store == nil || store.Fingerprint != poll.Fingerprint {
		return nil, txerror.New(txerror.Unimplemented, "the leader of shard %s declares other replicated counters than the caller", l.getName())
	}
	if epoch := l.getOwnership().Epoch; l.publisher == nil || l.publisher.epoch != epoch {
		l.publisher = &publisher{token: l.env.Random.Uint64() | 1, epoch: epoch}
		for index := range len(l.cache.slabs) * recordsPerSlab {
			l.publisher.marks.setMark(uint32(index + 1))
		}
	}
	p := l.publisher
	p.usedAt = l.env.Clock.GetElapsed()
	isContinued := poll.Token == p.token && timestamp.Sub(poll.From) <= maxPublicationCount*countercopy.Interval
	return &PollRead{leader: l, publisher: p, poll: poll, from: poll.From, timestamp: timestamp,
		Answer: countercopy.Answer{Token: p.token, ArrivedAt: l.env.Clock.GetNow(), IsContinued: isContinued}}, nil
}

// IsFinished reports whether Answer has all its publications.
func (r *PollRead) IsFinished() bool { return r.isFinished }

// Step does a bounded amount of work. If blocked is not nil, the caller then waits for a read of that key.
func (r *PollRead) Step() (blocked *protocol.Key, err *txerror.Error) {
	l, p := r.leader, r.publisher
	if err := l.checkEpoch(p.epoch); err != nil {
		return nil, err
	}
	if l.publisher != p {
		return nil, txerror.New(txerror.Unavailable, "shard %s has stopped publishing its counters", l.getName())
	}
	// No snapshot may read the states within a restore.
	if r.from < max(l.versions.oldest, l.replica.store.gate.incompleteUntil) || r.byteCount > maxPublicationBytes {
		r.Answer.IsContinued, r.Answer.Publications = false, nil
	}
	if !r.Answer.IsContinued || r.from >= r.timestamp {
		r.isFinished = true
		r.planPage()
		return nil, nil
	}
	next := p.getOrAddPublication(r.from.Add(countercopy.Interval))
	if !next.isComplete {
		return l.extendPublication(next)
	}
	r.Answer.Publications = append(r.Answer.Publications, next.counters.Data)
	r.from, r.byteCount = next.timestamp, r.byteCount+len(next.counters.Data)
	return nil, nil
}

func (r *PollRead) planPage() {
	const maxPageRecords, maxPageBytes = 4096, 256 << 10
	env, p := r.leader.env, r.publisher
	if now := env.Clock.GetElapsed(); now-p.pagesResetAt >= countercopy.Interval {
		p.pagesResetAt, p.pageCount = now, 0
	}
	if !r.poll.NeedsPage || p.pageCount == maxPageCount {
		return
	}
	p.pageCount++
	r.PageQuery = &protocol.Query{Limit: min(maxPageRecords, env.Settings.StepBudget), MaxBytes: maxPageBytes, Epoch: p.epoch}
	if r.Answer.IsContinued {
		r.PageQuery.After = r.poll.After
	}
}

func (p *publisher) getOrAddPublication(timestamp clock.Timestamp) *publication {
	index := slices.IndexFunc(p.publications, func(existing *publication) bool { return existing.timestamp == timestamp })
	if index < 0 {
		index, p.publications = len(p.publications), append(p.publications, &publication{timestamp: timestamp})
	}
	return p.publications[index]
}

// extendPublication continues the sweep of target. It stops at a record whose read must wait, and returns its key.
func (l *Leader) extendPublication(target *publication) (blocked *protocol.Key, err *txerror.Error) {
	marks, from := l.publisher.marks, target.timestamp.Add(-countercopy.Interval)
	for range min(recordsPerSweepStep, l.env.Settings.StepBudget) {
		reference := marks.findMark(target.nextReference)
		// No answer has a publication above the limit, so its remainder is not needed.
		if reference == 0 || len(target.counters.Data) > maxPublicationBytes {
			target.isComplete = true
			break
		}
		switch record := &l.cache.getRecord(reference).Record; {
		case !l.isActive(record) || !l.env.CounterCopies.Covers(record.Key):
			marks.clearMark(reference)
		case (record.IsLocked() || l.versions.hasVersionAbove(record, from)) && l.ownsKey(record.Key):
			access := lock.Access{Record: record, Operation: protocol.Operation{Kind: protocol.OperationGet, Key: record.Key}}
			isFinished := !record.IsUnloaded && l.readSnapshot(nil, &access, target.timestamp)
			if !isFinished || access.Err != nil {
				return new(record.CopyKey()), access.Err
			}
			if counter := countercopy.NewCounter(access.Value); counter != countercopy.NewCounter(l.versions.readVersion(record, from, nil)) {
				countercopy.PutCounter(&target.counters, record.Key, counter)
			}
		}
		target.nextReference = reference + 1
	}
	return nil, nil
}

// getMaxSnapshotAge returns how far a snapshot's timestamp may be below the clock when it is chosen.
func (l *Leader) getMaxSnapshotAge() time.Duration {
	if l.env.CounterCopies != nil {
		return countercopy.MaxAge
	}
	return MaxStaleness
}

// trimPublications drops the publications that no poll can continue with, and an idle publisher.
func (l *Leader) trimPublications() {
	p := l.publisher
	if p == nil || l.env.Clock.GetElapsed()-p.usedAt > countercopy.IdleTimeout {
		l.publisher = nil
		return
	}
	horizon := l.env.Clock.GetNow().Add(-2 * maxPublicationCount * countercopy.Interval)
	p.publications = slices.DeleteFunc(p.publications, func(old *publication) bool { return old.timestamp < horizon })
}
