package index_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/engine/index"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestOrderedListingContinuesAfterEmptyPages(t *testing.T) {
	virtualtest.Run(t, testOrderedListingContinuesAfterEmptyPages)
}

func testOrderedListingContinuesAfterEmptyPages(t *testing.T) {
	const recordCount, firstMatch, matchCount, checkpointWait = 300, 140, 20, 25 * time.Second
	index.SetOrderedBudget(t, 4, 0)
	ctx, registry, byValue := t.Context(), fencetx.NewRegistry(), fencetx.NewIndex("by_value")
	byValue.Register(registry, "order/", func(_, value []byte, emit func([]byte)) { emit(value) })
	client := fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{StableLeaders: true}).Dial(0)
	var names []string
	for number := range recordCount {
		names = append(names, fmt.Sprintf("order/%03d", number))
	}
	expected := slices.Clone(names[firstMatch:][:matchCount])
	if err := client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		for _, name := range names {
			tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
				return tx.Put(ctx, fencetx.Key{Name: name}, fmt.Append(nil, slices.Contains(expected, name)))
			})
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	time.Sleep(checkpointWait)
	for _, order := range []fencetx.Order{fencetx.OrderAscending, fencetx.OrderDescending} {
		var actual, emptyPageEnds []string
		for lookup := (fencetx.Lookup{Term: "true", Order: order, Limit: 7}); ; {
			page, err := client.ReadIndex(ctx, byValue, lookup)
			if err != nil {
				t.Fatal(err)
			}
			for _, record := range page.Records {
				actual = append(actual, record.Key.Name)
			}
			if lookup.Cursor = page.Cursor; page.Cursor == "" {
				break
			}
			if len(page.Records) == 0 {
				emptyPageEnds = append(emptyPageEnds, page.GetEnd().Name)
			}
		}
		if !slices.Equal(actual, expected) || len(emptyPageEnds) == 0 || !slices.Contains(names, emptyPageEnds[0]) {
			t.Errorf("order %d lists %q with empty pages that end at %q, expected %q and some such pages", order, actual, emptyPageEnds, expected)
		}
		slices.Reverse(expected)
	}
}
