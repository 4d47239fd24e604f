package feed

import (
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const sharedTimestamp clock.Timestamp = 100

// answerFetch is a Submit for coordinators that each have one change at sharedTimestamp.
func answerFetch(_ ident.GroupID, request *protocol.Request, done func(protocol.Response)) {
	fetch := changefeed.ReadFetch(&wire.Reader{Data: request.Arguments})
	var event, changes wire.Writer
	if fetch.After < sharedTimestamp {
		changefeed.PutEvent(&event, "topic", "key", nil)
		changefeed.PutChange(&changes, changefeed.Change{Timestamp: sharedTimestamp, Events: event.Data})
	}
	batch := changefeed.Batch{After: fetch.After, Through: sharedTimestamp, LastChange: sharedTimestamp, Changes: changes.Data}
	done(protocol.Response{Result: batch.Encode()})
}

func newTestMerger(t *testing.T, submit Submit) *Merger {
	node := environmenttest.NewNode(t, 1, 1)
	node.Instance = 1
	return NewMerger(&node.Environment, submit, func(clock.Timestamp, func(protocol.Response)) bool { return false })
}

// Each page comes from another merger, which has only the cursor.
func TestCursorWithoutCoordinator(t *testing.T) {
	var actual, expected []ident.GroupID
	for _, site := range newTestMerger(t, nil).env.Topology.Sites {
		expected = append(expected, site.Coordinators...)
	}
	query := changefeed.Query{Limit: 1}
	for range len(expected) + 1 {
		merger := newTestMerger(t, answerFetch)
		merger.ReadPage(query.Encode(), func(response protocol.Response) {
			page := changefeed.ReadPage(&wire.Reader{Data: response.Result})
			query.Cursor = page.FormatCursor(&query.Filter, page.Next)
			for coordinator := range page.IterateChanges() {
				actual = append(actual, coordinator)
			}
		})
		for merger.HasWork() {
			merger.Advance()
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the changes are of the coordinators %v, expected %v", actual, expected)
	}
}

func TestReadersAreBounded(t *testing.T) {
	for _, limit := range []int{1, changefeed.MaxLimit} {
		merger := newTestMerger(t, func(ident.GroupID, *protocol.Request, func(protocol.Response)) {})
		query, codeCounts := changefeed.Query{Limit: limit}, map[txerror.Code]int{}
		for range 2 * maxReaderCount {
			merger.ReadPage(query.Encode(), func(response protocol.Response) { codeCounts[response.Err.Code]++ })
		}
		for merger.HasWork() {
			merger.Advance()
		}
		if codeCounts[txerror.Overloaded] < maxReaderCount || merger.reservedBytes > maxReservedBytes+maxRoundBytes {
			t.Errorf("limit %d: the responses are %v and %d bytes are reserved", limit, codeCounts, merger.reservedBytes)
		}
		merger.Close(txerror.New(txerror.Unavailable, "closed"))
		if codeCounts[txerror.Overloaded]+codeCounts[txerror.Unavailable] != 2*maxReaderCount || merger.reservedBytes != 0 {
			t.Errorf("limit %d: after Close the responses are %v and %d bytes are reserved", limit, codeCounts, merger.reservedBytes)
		}
	}
}

func TestWaitingReadersDoNotFillTheLimitOfBytes(t *testing.T) {
	merger := newTestMerger(t, func(ident.GroupID, *protocol.Request, func(protocol.Response)) {})
	query, refusedCount := changefeed.Query{Limit: changefeed.MaxLimit, Wait: changefeed.MaxWait}, 0
	for range maxReaderCount {
		merger.ReadPage(query.Encode(), func(protocol.Response) { refusedCount++ })
		merger.Advance()
	}
	if refusedCount > 0 {
		t.Errorf("%d of %d readers without a change are refused", refusedCount, maxReaderCount)
	}
}
