package countercopy

import (
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const testShard ident.GroupID = 3

// fixture is a store with one polled shard, and clocks that advance together.
type fixture struct {
	*Store
	t   *testing.T
	now Reading
}

func newFixture(t *testing.T, maxBytes int) *fixture {
	f := &fixture{Store: NewStore([]string{"v/"}, maxBytes), t: t}
	f.advanceClocks(time.Minute)
	f.readCounter(0)
	return f
}

func newKey(number int) protocol.Key { return protocol.Key{Name: "v/" + strconv.Itoa(number)} }

// encodeCounters gives the keys from first to below end the state counter.
func encodeCounters(first, end int, counter Counter) []byte {
	var w wire.Writer
	for number := first; number < end; number++ {
		PutCounter(&w, newKey(number), counter)
	}
	return w.Data
}

func newExisting(value int64) Counter { return Counter{Value: value, Exists: true} }

func (f *fixture) advanceClocks(duration time.Duration) {
	f.now = Reading{Fence: f.now.Fence.Add(duration), Elapsed: f.now.Elapsed + duration, Monotonic: f.now.Monotonic + duration, Wall: f.now.Wall + duration}
}

func (f *fixture) readCounter(number int) Counter {
	return f.OpenView(f.now, 0).ReadCounter(testShard, newKey(number))
}

func (f *fixture) beginPoll() *PendingPoll {
	f.t.Helper()
	f.advanceClocks(Interval)
	polls, _ := f.BeginPolls(f.now)
	if len(polls) != 1 {
		f.t.Fatalf("%d polls are due, expected 1", len(polls))
	}
	return polls[0]
}

// answerPoll answers the poll of the next interval, and returns that poll.
func (f *fixture) answerPoll(answer Answer) Poll {
	f.t.Helper()
	pending := f.beginPoll()
	answer.Token = 1
	f.FinishPoll(pending, answer.Encode(), f.now.Elapsed)
	poll, err := DecodePoll(pending.Arguments)
	if err != nil {
		f.t.Fatal(err)
	}
	return poll
}

func (f *fixture) publishCounters(counters []byte) Poll {
	f.t.Helper()
	return f.answerPoll(Answer{IsContinued: true, Publications: [][]byte{counters}})
}

func (f *fixture) requireCounter(number int, expected Counter) {
	f.t.Helper()
	if actual := f.readCounter(number); actual != expected {
		f.t.Fatalf("counter %d is %+v, expected %+v", number, actual, expected)
	}
}

func TestPagesContinueUntilTheLast(t *testing.T) {
	f := newFixture(t, MaxBytes)
	f.answerPoll(Answer{Page: encodeCounters(0, 2, newExisting(7)), Last: newKey(1)})
	f.requireCounter(1, newExisting(7))
	f.requireCounter(2, Counter{})
	// A busy leader sends no page.
	f.publishCounters(nil)
	poll := f.answerPoll(Answer{IsContinued: true, Publications: [][]byte{nil}, Page: encodeCounters(2, 3, newExisting(8)), IsLastPage: true})
	if !poll.NeedsPage || poll.After != newKey(1) {
		t.Errorf("the third poll is %+v, expected it to ask for the page after %v", poll, newKey(1))
	}
	f.requireCounter(2, newExisting(8))
	if poll := f.publishCounters(nil); poll.NeedsPage {
		t.Error("the poll after the last page asks for another")
	}
}

func TestViewReadsItsTimestampOrNothing(t *testing.T) {
	f := newFixture(t, MaxBytes)
	f.answerPoll(Answer{Page: encodeCounters(0, 1, newExisting(1))})
	view := f.OpenView(f.now, 0)
	f.publishCounters(encodeCounters(0, 2, newExisting(2)))
	if first, second := view.ReadCounter(testShard, newKey(0)), view.ReadCounter(testShard, newKey(1)); first != newExisting(1) || second.Exists {
		t.Errorf("the earlier view has the counters %+v and %+v, expected 1 and none", first, second)
	}
	for range 2 * MaxAge / Interval {
		f.publishCounters(nil)
	}
	if counter := view.ReadCounter(testShard, newKey(0)); counter.Exists || f.copies[0].replaced.GetLength() > 0 {
		t.Errorf("the old view has %+v and the copy has %d old versions, expected neither", counter, f.copies[0].replaced.GetLength())
	}
	f.publishCounters(encodeCounters(0, 1, Counter{}))
	f.requireCounter(0, Counter{})
	f.requireCounter(1, newExisting(2))
}

func TestPollFromLaggingClock(t *testing.T) {
	f := newFixture(t, MaxBytes)
	f.answerPoll(Answer{ArrivedAt: f.now.Fence.Add(time.Second), Page: encodeCounters(0, 1, newExisting(1))})
	f.requireCounter(0, Counter{})
}

func TestCopyBehindMergedClock(t *testing.T) {
	f := newFixture(t, MaxBytes)
	f.answerPoll(Answer{Page: encodeCounters(0, 1, newExisting(1))})
	f.requireCounter(0, newExisting(1))
	f.now.Fence = f.now.Fence.Add(time.Second)
	f.requireCounter(0, Counter{})
}

func TestMalformedAnswerDropsTheCopy(t *testing.T) {
	for name, publications := range map[string][][]byte{"missing publication": nil, "truncated counter": {encodeCounters(0, 1, newExisting(2))[:3]}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, MaxBytes)
			f.answerPoll(Answer{Page: encodeCounters(0, 1, newExisting(1))})
			f.answerPoll(Answer{IsContinued: true, Publications: publications})
			f.requireCounter(0, Counter{})
		})
	}
}

func TestMemoryIsBounded(t *testing.T) {
	const maxBytes, keyCount = 4 << 10, 1000
	f := newFixture(t, maxBytes)
	f.answerPoll(Answer{Page: encodeCounters(0, keyCount, newExisting(1))})
	if poll := f.publishCounters(encodeCounters(0, keyCount, newExisting(2))); poll.NeedsPage {
		t.Error("a full store asks for a page")
	}
	f.requireCounter(0, newExisting(2))
	f.requireCounter(keyCount-1, Counter{})
	if _, byteCount := f.GetUsage(); byteCount > maxBytes+2*entryBytes {
		t.Errorf("the store has %d bytes, expected about its limit %d", byteCount, maxBytes)
	}
	for shard := range ident.GroupID(2 * maxShardCount) {
		f.OpenView(f.now, 0).ReadCounter(shard+1, newKey(0))
	}
	if shardCount, _ := f.GetUsage(); shardCount != maxShardCount {
		t.Errorf("the store polls %d shards, expected its limit %d", shardCount, maxShardCount)
	}
}

func TestDeletedCountersAreFreed(t *testing.T) {
	f := newFixture(t, MaxBytes)
	f.answerPoll(Answer{Page: encodeCounters(0, 2*minDeletedCount, newExisting(1))})
	f.publishCounters(encodeCounters(0, 2*minDeletedCount, Counter{}))
	if _, byteCount := f.GetUsage(); byteCount != 0 {
		t.Errorf("the store has %d bytes after the deletion of all counters, expected 0", byteCount)
	}
}

func TestFailedPollsBackOffUntilTheCopyIsIdle(t *testing.T) {
	f := newFixture(t, MaxBytes)
	f.answerPoll(Answer{Page: encodeCounters(0, 1, newExisting(1))})
	pollCount := 0
	for hasCopies, end := true, f.now.Elapsed+2*IdleTimeout; hasCopies && f.now.Elapsed < end; f.advanceClocks(Interval) {
		var polls []*PendingPoll
		polls, hasCopies = f.BeginPolls(f.now)
		for _, poll := range polls {
			pollCount++
			f.FinishPoll(poll, nil, f.now.Elapsed)
		}
	}
	const maxPollCount = int(IdleTimeout/maxRetryDelay) + 4
	if shardCount, byteCount := f.GetUsage(); shardCount+byteCount != 0 || pollCount > maxPollCount {
		t.Errorf("after %d polls the store has %d shards and %d bytes, expected at most %d polls and an empty store", pollCount, shardCount, byteCount, maxPollCount)
	}
}

func TestAnswerForDroppedCopyIsIgnored(t *testing.T) {
	f := newFixture(t, MaxBytes)
	pending := f.beginPoll()
	f.DropCopies()
	f.readCounter(0)
	f.FinishPoll(pending, (&Answer{Token: 1, Page: encodeCounters(0, 1, newExisting(1))}).Encode(), f.now.Elapsed)
	if _, byteCount := f.GetUsage(); byteCount != 0 || f.OpenView(f.now, 0).Timestamp != clock.Timestamp(0) {
		t.Errorf("the store has %d bytes or a timestamp from an answer that preceded DropCopies", byteCount)
	}
}

func TestDeclarationCoversPrefixesWithoutAffinity(t *testing.T) {
	declaration := NewDeclaration([]string{"v/", "a", "v/"})
	for key, expected := range map[protocol.Key]bool{
		protocol.NewApplicationKey("site", "", "v/1"): true, protocol.NewApplicationKey("", "", "a"): true,
		protocol.NewApplicationKey("site", "", "v"): false, protocol.NewApplicationKey("site", "v/", "v/1"): false,
	} {
		if declaration.Covers(key) != expected {
			t.Errorf("Covers(%+v) = %t, expected %t", key, !expected, expected)
		}
	}
	if other := NewDeclaration([]string{"a", "v/"}); other.Fingerprint != declaration.Fingerprint {
		t.Error("the fingerprint depends on the order of the prefixes")
	}
}
