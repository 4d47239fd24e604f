package scan

import (
	"iter"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// mergeBytes is divided among the pages of a scan's shards, down to minPageBytes each.
	mergeBytes   = 8 << 20
	minPageBytes = 8 << 10
)

// Range is the records of one prefix at some shards.
type Range struct {
	Shards []protocol.Owner
	Prefix protocol.Prefix
	// After, if it has a name, excludes the keys up to it. Only Snapshot.Iterate supports it.
	After protocol.Key
	// PageBytes, if not 0, replaces the page size that the number of shards gives.
	PageBytes int
}

func (r Range) getPageBytes() int {
	if r.PageBytes > 0 {
		return r.PageBytes
	}
	return min(max(mergeBytes/len(r.Shards), minPageBytes), MaxPageBytes)
}

// cursor is the position of a scan at one shard.
type cursor struct {
	protocol.Owner
	// after is the last key received. It has no name before the first page.
	after      protocol.Key
	isFinished bool
	// records has those not yet yielded, and pageLength is the record count of the last page.
	records    []protocol.Record
	pageLength int
}

func (c *cursor) addPage(page []byte) error {
	r := &wire.Reader{Data: page}
	hasMore, records := r.GetBool(), protocol.GetRecords(r)
	if r.Err != nil || hasMore && len(records) == 0 {
		return txerror.New(txerror.Internal, "a page of %d bytes from shard %d is malformed", len(page), c.Shard)
	}
	if c.isFinished, c.pageLength = !hasMore, len(records); hasMore {
		c.after = records[len(records)-1].Key
	}
	c.records = slices.Concat(c.records, records)
	return nil
}

func newCursors(shards []protocol.Owner) []*cursor {
	cursors := make([]*cursor, len(shards))
	for index, owner := range shards {
		cursors[index] = &cursor{Owner: owner}
	}
	return cursors
}

// mergePages yields the records of cursors, which are of one space, in the order of their names.
// readPages adds a page to each of its cursors, in parallel. A cursor holds at most two pages.
func mergePages(cursors []*cursor, readPages func([]*cursor) error) iter.Seq2[protocol.Record, error] {
	return func(yield func(protocol.Record, error) bool) {
		var ready []protocol.Record
		for {
			// Names are hashed to shards, so their pages run out at about the same time and share a round trip.
			drained := slices.DeleteFunc(slices.Clone(cursors), func(c *cursor) bool { return c.isFinished || len(c.records) > c.pageLength/2 })
			if len(drained) == 0 {
				return
			}
			if err := readPages(drained); err != nil {
				yield(protocol.Record{}, err)
				return
			}
			ready = takeReadyRecords(ready[:0], cursors)
			for _, record := range ready {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}

// takeReadyRecords appends, in order, the records that no unread page can precede. That empties an
// unfinished cursor, or else all cursors.
func takeReadyRecords(ready []protocol.Record, cursors []*cursor) []protocol.Record {
	bound := ""
	for _, c := range cursors {
		if !c.isFinished && (bound == "" || c.after.Name < bound) {
			bound = c.after.Name
		}
	}
	for _, c := range cursors {
		for ; len(c.records) > 0 && (bound == "" || c.records[0].Key.Name <= bound); c.records = c.records[1:] {
			ready = append(ready, c.records[0])
		}
	}
	slices.SortFunc(ready, func(left, right protocol.Record) int { return strings.Compare(left.Key.Name, right.Key.Name) })
	return ready
}
