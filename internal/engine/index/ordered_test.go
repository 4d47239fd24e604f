package index

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/storage"
)

var keyOrders = []protocol.Order{protocol.OrderAscending, protocol.OrderDescending}

type countingIterator struct {
	storage.Iterator
	seekCount, pairCount int
}

func (i *countingIterator) Seek(key []byte) {
	i.seekCount++
	i.Iterator.Seek(key)
}

func (i *countingIterator) Next() (key, value []byte, ok bool) {
	i.pairCount++
	return i.Iterator.Next()
}

// readOrdered returns at most maxCount candidates, and the iterator that has read them.
func (f *fixture) readOrdered(reader *Reader, maxCount int) (keys []protocol.Key, _ *countingIterator) {
	checkpoint, _ := f.NewIterator(storage.KeyRange{})
	defer func() { _ = checkpoint.Close() }()
	counting := &countingIterator{Iterator: checkpoint}
	for key, err := range reader.IterateCandidates(counting) {
		if err != nil {
			f.Fatal(err)
		}
		if keys = append(keys, key); len(keys) == maxCount {
			break
		}
	}
	return keys, counting
}

// SetOrderedBudget also serves the tests of package index_test.
func SetOrderedBudget(t *testing.T, keyCount, bucketCount int) {
	original := orderedBudget
	t.Cleanup(func() { orderedBudget = original })
	orderedBudget.scan.keyCount, orderedBudget.bucketCount = keyCount, bucketCount
}

func TestOrderedPageOfFrequentTermReadsFewPairs(t *testing.T) {
	const recordCount, maxPairCount = 4000, 20
	f, set := newFixture(t, 1<<20), newTestSet("a")
	f.writeCheckpoint(set, generateChanges(recordCount, "x"))
	for _, order := range keyOrders {
		query := &protocol.Query{Index: "a", Term: "x", IsGlobal: true, Limit: 1, Order: order}
		keys, counting := f.readOrdered(set.FindIndex("a").NewReader(query), 1)
		if expected := slices.SortedFunc(maps.Keys(f.values), query.CompareKeys)[:1]; !slices.Equal(keys, expected) || counting.pairCount > maxPairCount {
			t.Errorf("order %d: the first candidate is %v after %d pairs, expected %v after at most %d", order, keys, counting.pairCount, expected, maxPairCount)
		}
	}
}

func TestUnorderedPageReadsFewPostings(t *testing.T) {
	const recordCount, maxSeekCount = 4000, 400
	f, set := newFixture(t, 1<<20), newTestSet("a")
	f.writeCheckpoint(set, generateChanges(recordCount, "x"))
	query := &protocol.Query{Index: "a", Term: "x", IsGlobal: true, Limit: 1, Order: protocol.OrderAny}
	if keys, counting := f.readOrdered(set.FindIndex("a").NewReader(query), 1); len(keys) != 1 || counting.seekCount > maxSeekCount {
		t.Errorf("the read has %d candidates after %d seeks, expected 1 after at most %d", len(keys), counting.seekCount, maxSeekCount)
	}
}

// The candidates exceed the budget of a sort, and lie behind more records than one scan reads.
func TestOrderedReadEndsWithinItsBudget(t *testing.T) {
	const recordCount, scannedCount = 3000, 100
	f, set := newFixture(t, 1<<20), newTestSet("a")
	SetOrderedBudget(t, scannedCount, minScannedBuckets)
	changes := generateChanges(recordCount, "y")
	for key := range changes {
		if strings.HasPrefix(key.Name, "a2") {
			changes[key] = "x"
		}
	}
	f.writeCheckpoint(set, changes)
	for _, order := range keyOrders {
		query := &protocol.Query{Index: "a", Term: "x", IsGlobal: true, Limit: 1, Order: order}
		reader := set.FindIndex("a").NewReader(query)
		keys, counting := f.readOrdered(reader, 1)
		end, _ := reader.GetScanEnd()
		if expected := slices.SortedFunc(maps.Keys(f.values), query.CompareKeys)[scannedCount-1]; len(keys) > 0 || end != expected || counting.pairCount > 2*scannedCount {
			t.Errorf("order %d: the read has %d candidates and ends at %v after %d pairs, expected none and %v", order, len(keys), end, counting.pairCount, expected)
		}
	}
}

func TestScanRunsSlowFunctionWithoutLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callTime = time.Millisecond
		f := newFixture(t, 1<<20)
		changes := generateChanges(3000, "y")
		for key := range changes {
			if strings.HasPrefix(key.Name, "a2") {
				changes[key] = "x"
			}
		}
		f.writeCheckpoint(newTestSet("a"), changes)
		x := newSlowSet(callTime, "a").FindIndex("a")
		for _, bucketCount := range []int{1 << 20, 0} {
			SetOrderedBudget(t, 1<<20, bucketCount)
			reader, startTime := x.NewReader(&protocol.Query{Index: "a", Term: "x", IsGlobal: true, Limit: 1, Order: protocol.OrderAscending}), time.Now()
			keys, _ := f.readOrdered(reader, 1)
			if _, hasEnd := reader.GetScanEnd(); time.Since(startTime) > scanAllowance+callTime || hasEnd != (bucketCount == 0) || hasEnd != (len(keys) == 0) {
				t.Errorf("with a budget of %d buckets the read takes %s, and has %d candidates and hasEnd=%t", bucketCount, time.Since(startTime), len(keys), hasEnd)
			}
		}
	})
}

// A client that may read an index need not be allowed to see the keys of other records.
func TestScanEndNamesUncoveredRecord(t *testing.T) {
	const affinityCount, suffix = 2000, "@example.com"
	f, set := newFixture(t, 1<<20), newTestSet("b")
	SetOrderedBudget(t, 500, 0)
	changes := map[protocol.Key]string{protocol.NewApplicationKey("", "user1000"+suffix, "b"): "x"}
	for number := range affinityCount {
		changes[protocol.NewApplicationKey("", fmt.Sprintf("user%04d%s", number, suffix), "a")] = "x"
		changes[protocol.NewApplicationKey("", fmt.Sprintf("user%04d%s", number, suffix), "c")] = "x"
		changes[protocol.NewApplicationKey("", "user0500"+suffix, fmt.Sprint("c", number))] = "x"
	}
	f.writeCheckpoint(set, changes)
	x := set.FindIndex("b")
	for _, order := range keyOrders {
		query, candidateCount, readCount := protocol.Query{Index: "b", Term: "x", IsGlobal: true, Limit: 10, Order: order}, 0, 0
		for hasEnd := true; hasEnd && readCount < 100; readCount++ {
			reader := x.NewReader(&query)
			keys, _ := f.readOrdered(reader, query.Limit)
			candidateCount += len(keys)
			if query.After, hasEnd = reader.GetScanEnd(); !x.Covers(query.After) && len(query.After.Name) >= len("user0000") {
				t.Fatalf("order %d: a scan ends at %q, which shows a record outside the index", order, query.After.Name)
			}
		}
		if candidateCount != 1 || readCount < 5 || readCount == 100 {
			t.Errorf("order %d: %d reads have %d candidates, expected 5 to 99 and 1", order, readCount, candidateCount)
		}
	}
}

func TestOrderedCandidatesAreCompleteBeyondOnePass(t *testing.T) {
	f, set := newFixture(t, 1<<20), newTestSet("a")
	// The scan that precedes the sort takes several hundred records.
	const recordCount = 2*maxOrderedCandidates + 2000
	f.writeCheckpoint(set, generateChanges(recordCount, "x"))
	for _, order := range keyOrders {
		query := &protocol.Query{Index: "a", Term: "x", IsGlobal: true, Limit: 3, Order: order}
		expected := slices.SortedFunc(maps.Keys(f.values), query.CompareKeys)
		query.After = expected[9]
		if actual, _ := f.readOrdered(set.FindIndex("a").NewReader(query), recordCount); !slices.Equal(actual, expected[10:]) {
			t.Errorf("order %d yields %d candidates, expected the %d after the cursor in order", order, len(actual), recordCount-10)
		}
	}
}

func drawChanges(random *rand.Rand, count int) map[protocol.Key]string {
	changes := map[protocol.Key]string{}
	for range count {
		name := fmt.Sprintf("%c%d", 'a'+random.IntN(3), random.IntN(400))
		key := protocol.NewApplicationKey([]string{"", "site"}[random.IntN(2)], []string{"", fmt.Sprint("z", random.IntN(60))}[random.IntN(2)], name)
		changes[key] = []string{"", "x", "xy", "y", "y", "-", "!"}[random.IntN(7)]
	}
	return changes
}

// listOrdered continues each read at its last candidate or at the end of its scan.
func (f *fixture) listOrdered(x *Index, query protocol.Query, unstored *Batch) (candidates []protocol.Key, scanEndCount int) {
	for {
		reader := x.NewReader(&query)
		reader.AddBatch(unstored)
		keys, _ := f.readOrdered(reader, query.Limit)
		candidates = append(candidates, keys...)
		switch end, exists := reader.GetScanEnd(); {
		case len(keys) == query.Limit:
			query.After = keys[len(keys)-1]
		case !exists:
			return candidates, scanEndCount
		case query.After.Name != "" && query.CompareKeys(end, query.After) <= 0:
			f.Fatalf("the scan from %v has ended at %v", query.After, end)
		default:
			query.After, scanEndCount = end, scanEndCount+1
		}
	}
}

func TestOrderedListingIsCompleteUnderEveryBudget(t *testing.T) {
	f, set, random, scanEndCount := newFixture(t, 1<<20), newTestSet("b"), rand.New(rand.NewPCG(1, 1)), 0
	x := set.FindIndex("b")
	for range 60 {
		SetOrderedBudget(t, 1+random.IntN(100), []int{0, 1 << 20}[random.IntN(2)])
		f.writeCheckpoint(set, drawChanges(random, 200))
		unstored, changes := set.NewBatch(), drawChanges(random, 100)
		for _, key := range slices.SortedFunc(maps.Keys(changes), protocol.CompareKeys) {
			write := encodeWrite(key, changes[key])
			unstored.AddRecord(write.Key, write.Value)
		}
		unstored.ExtractTerms()
		query := protocol.Query{Index: "b", Term: "x", IsGlobal: random.IntN(2) == 0, Limit: 10 + random.IntN(60), Order: keyOrders[random.IntN(2)]}
		candidates, count := f.listOrdered(x, query, unstored)
		scanEndCount += count
		if !slices.IsSortedFunc(candidates, query.CompareKeys) || len(slices.Compact(slices.Clone(candidates))) < len(candidates) {
			t.Fatalf("%+v: a candidate is repeated or out of order", query)
		}
		for _, values := range []map[protocol.Key]string{f.values, changes} {
			for key, value := range values {
				_, isFound := slices.BinarySearchFunc(candidates, key, query.CompareKeys)
				if !isFound && x.Covers(key) && key.Space.BelongsToSite() != query.IsGlobal && strings.ContainsAny(value, "x!") {
					t.Fatalf("%+v: the listing lacks %v with the value %q", query, key, value)
				}
			}
		}
	}
	if scanEndCount == 0 {
		t.Error("setup: no read has exhausted its budget")
	}
}
