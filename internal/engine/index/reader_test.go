package index

import (
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/storage"
)

type seekCountingIterator struct {
	storage.Iterator
	seekCount int
}

func (i *seekCountingIterator) Seek(key []byte) {
	i.seekCount++
	i.Iterator.Seek(key)
}

func TestOrderedPageReadsFewPostings(t *testing.T) {
	const recordCount, maxSeekCount = 4000, 400
	f, set := newFixture(t, 1<<20), newTestSet("a")
	f.writeCheckpoint(set, generateChanges(recordCount, "x"))
	checkFirstCandidate := func(order protocol.Order) error {
		checkpoint, _ := f.NewIterator(storage.KeyRange{})
		defer func() { _ = checkpoint.Close() }()
		counting := &seekCountingIterator{Iterator: checkpoint}
		for _, err := range set.FindIndex("a").NewReader(&protocol.Query{Index: "a", Term: "x", Limit: 1, Order: order}).IterateCandidates(counting) {
			if err != nil {
				t.Fatal(err)
			}
			break
		}
		if counting.seekCount > maxSeekCount {
			return fmt.Errorf("the first of %d candidates took %d seeks, expected at most %d", recordCount, counting.seekCount, maxSeekCount)
		}
		return nil
	}
	if err := checkFirstCandidate(protocol.OrderAny); err != nil {
		t.Fatalf("without an order: %v", err)
	}
	knownbug.ExpectFailure(t, "ordered-listing-expires", checkFirstCandidate(protocol.OrderAscending))
}
