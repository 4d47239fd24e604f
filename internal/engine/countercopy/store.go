package countercopy

import (
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// MaxBytes is the limit of a node's Store.
	MaxBytes = 256 << 20
	// maxShardCount bounds the shards that a node polls.
	maxShardCount = 256
	// maxSelectedAge bounds the age of a view's timestamp. It is below MaxAge because the bounds of two copies differ
	// by a one-way delay, and one copy that lags must not make the others too old.
	maxSelectedAge = MaxAge - 60*time.Millisecond
	// maxRetryDelay bounds the delay after a failed poll, which doubles from Interval.
	maxRetryDelay = 800 * time.Millisecond
)

// Reading has all clocks of a node at one instant.
type Reading struct {
	Fence clock.Timestamp
	// Elapsed is clock.Clock.GetElapsed. Unlike it, Monotonic and Wall count a pause in full.
	Elapsed, Monotonic, Wall time.Duration
}

// shardCopy is the copy of one shard.
type shardCopy struct {
	table
	shard ident.GroupID
	// next is the next poll. The table is valid up to next.From, which is 0 before the first answer.
	next Poll
	// sentAt is the reading before the last answered poll. Its Fence is at least Answer.ArrivedAt.
	sentAt    Reading
	isPolling bool
	// usedAt and retryAt are values of Reading.Elapsed.
	usedAt, retryAt, retryDelay time.Duration
}

// boundAge returns an upper bound of the age of timestamp at now. It holds if the node's or the leader's fence clock
// was right at the last poll, and the monotonic or the wall clock has been right since. A step in either direction raises it.
func (c *shardCopy) boundAge(timestamp clock.Timestamp, now *Reading) time.Duration {
	sinceSent := max((now.Monotonic - c.sentAt.Monotonic).Abs(), (now.Wall - c.sentAt.Wall).Abs())
	return max(c.sentAt.Fence.Sub(timestamp)+sinceSent, now.Fence.Sub(timestamp))
}

// Store has the copies of one node. It is safe for concurrent use.
type Store struct {
	Declaration
	maxBytes int

	mutex  sync.Mutex
	copies []*shardCopy
	// byShard is indexed by group, and has the elements of copies.
	byShard   []*shardCopy
	byteCount int
}

// NewStore returns an empty store of the counters whose names start with one of prefixes, or nil if there is no prefix.
func NewStore(prefixes []string, maxBytes int) *Store {
	if len(prefixes) == 0 {
		return nil
	}
	return &Store{Declaration: NewDeclaration(prefixes), maxBytes: maxBytes}
}

// GetUsage returns the number of shards that the node polls, and the memory of their copies.
func (s *Store) GetUsage() (shardCount, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.copies), s.byteCount
}

// DropCopies empties the store. It ignores the answers to earlier polls.
func (s *Store) DropCopies() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.copies, s.byShard, s.byteCount = nil, nil, 0
}

func (s *Store) findCopy(shard ident.GroupID) *shardCopy {
	if int(shard) >= len(s.byShard) {
		return nil
	}
	return s.byShard[shard]
}

// View reads the copies for one snapshot transaction.
type View struct {
	// Timestamp is 0 if the snapshot reads everything at the shards.
	Timestamp clock.Timestamp
	store     *Store
	openedAt  Reading
}

// OpenView selects the highest timestamp that all recent copies have reached, unless that is below minTimestamp.
func (s *Store) OpenView(now Reading, minTimestamp clock.Timestamp) *View {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view, timestamp := &View{store: s, openedAt: now}, clock.Never
	for _, c := range s.copies {
		// Another executor's clock may be ahead of this one.
		published := min(c.next.From, AlignTimestamp(now.Fence))
		if published > 0 && published < timestamp && c.boundAge(published, &now) <= maxSelectedAge {
			timestamp = published
		}
	}
	if timestamp != clock.Never && timestamp >= minTimestamp {
		view.Timestamp = timestamp
	}
	return view
}

// ReadCounter returns the value at v.Timestamp of a key that the declaration covers. If the result does not exist, the
// caller reads the record at the shard. The node polls shard for the next IdleTimeout.
func (v *View) ReadCounter(shard ident.GroupID, key protocol.Key) Counter {
	s := v.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.findCopy(shard)
	if c == nil && len(s.copies) == maxShardCount {
		return Counter{}
	}
	if c == nil {
		c = &shardCopy{shard: shard, next: Poll{Fingerprint: s.Fingerprint, NeedsPage: true}}
		s.copies, s.byShard = append(s.copies, c), container.Extend(s.byShard, int(shard)+1)
		s.byShard[shard] = c
	}
	c.usedAt = max(c.usedAt, v.openedAt.Elapsed)
	if v.Timestamp == 0 || v.Timestamp > c.next.From || c.boundAge(v.Timestamp, &v.openedAt) > MaxAge {
		return Counter{}
	}
	return c.readCounter(key, v.Timestamp)
}

// PendingPoll is a poll that the caller must send in a snapshot at Timestamp, and pass to FinishPoll.
type PendingPoll struct {
	Shard     ident.GroupID
	Timestamp clock.Timestamp
	Arguments []byte
	target    *shardCopy
	sentAt    Reading
}

// BeginPolls drops the idle copies and returns the polls that are due, at most one for each shard at a time.
// With hasCopies, the caller calls it again at the next multiple of Interval and after each FinishPoll.
func (s *Store) BeginPolls(now Reading) (polls []*PendingPoll, hasCopies bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.copies = slices.DeleteFunc(s.copies, func(c *shardCopy) bool {
		isIdle := now.Elapsed-c.usedAt > IdleTimeout
		if isIdle {
			s.byShard[c.shard], s.byteCount = nil, s.byteCount-c.getByteCount()
		}
		return isIdle
	})
	timestamp := AlignTimestamp(now.Fence)
	for _, c := range s.copies {
		if c.isPolling || timestamp <= c.next.From || now.Elapsed < c.retryAt {
			continue
		}
		poll := c.next
		c.isPolling, poll.NeedsPage = true, poll.NeedsPage && s.byteCount < s.maxBytes
		polls = append(polls, &PendingPoll{Shard: c.shard, Timestamp: timestamp, Arguments: poll.Encode(), target: c, sentAt: now})
	}
	return polls, len(s.copies) > 0
}

// FinishPoll applies the result of poll, which is nil if the poll has failed. elapsed is a Reading.Elapsed.
func (s *Store) FinishPoll(poll *PendingPoll, result []byte, elapsed time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := poll.target
	if s.findCopy(c.shard) != c {
		return
	}
	c.isPolling = false
	answer, err := DecodeAnswer(result)
	if err != nil {
		c.retryDelay = min(max(2*c.retryDelay, Interval), maxRetryDelay)
		c.retryAt = elapsed + c.retryDelay
		return
	}
	c.sentAt, c.retryDelay = poll.sentAt, 0
	c.sentAt.Fence = max(c.sentAt.Fence, answer.ArrivedAt)
	s.byteCount -= c.getByteCount()
	c.applyAnswer(&answer, poll.Timestamp, s.maxBytes-s.byteCount)
	s.byteCount += c.getByteCount()
}

func (c *shardCopy) dropTable() {
	c.table, c.next = table{}, Poll{Fingerprint: c.next.Fingerprint, NeedsPage: true}
}

func (c *shardCopy) applyAnswer(answer *Answer, timestamp clock.Timestamp, maxBytes int) {
	if !answer.IsContinued {
		c.dropTable()
	}
	c.trimVersions(timestamp.Add(-MaxAge))
	isValid := !answer.IsContinued || c.next.From.Add(time.Duration(len(answer.Publications))*Interval) == timestamp
	for index, publication := range answer.Publications {
		isValid = isValid && c.putCounters(publication, c.next.From.Add(time.Duration(index+1)*Interval), maxBytes)
	}
	isValid = isValid && c.putCounters(answer.Page, timestamp, maxBytes)
	if !isValid || c.isMostlyDeleted() {
		c.dropTable()
		return
	}
	c.next.Token, c.next.From = answer.Token, timestamp
	if answer.Last.Name != "" {
		c.next.After = answer.Last
	}
	c.next.NeedsPage = c.next.NeedsPage && !answer.IsLastPage
}

// putCounters applies a publication or a page, and reports whether it is well formed.
func (c *shardCopy) putCounters(data []byte, timestamp clock.Timestamp, maxBytes int) (isValid bool) {
	for r := (wire.Reader{Data: data}); r.HasMore(); {
		key, counter := readCounter(&r)
		if r.Err != nil {
			return false
		}
		c.putCounter(key, counter, timestamp, c.getByteCount() < maxBytes)
	}
	return true
}
