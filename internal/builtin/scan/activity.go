package scan

import (
	"errors"
	"iter"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// IterateInActivity yields the records of keyRange at the timestamp of a's snapshot transaction, in the
// order of their names. An error is the last element.
func IterateInActivity(a nodeapi.Activity, keyRange Range) iter.Seq2[protocol.Record, error] {
	return func(yield func(protocol.Record, error) bool) {
		view, cursors := a.NewViewID(), newCursors(keyRange.Shards)
		defer func() {
			closing := request{action: actionClose, view: view}
			for _, c := range cursors {
				if !c.isFinished {
					closing.shards = append(closing.shards, c.Owner)
				}
			}
			if len(closing.shards) > 0 {
				_, _ = broadcastRequest(a, closing) // A close returns no error.
			}
		}()
		mergePages(cursors, func(drained []*cursor) error {
			calls := make([]nodeapi.Call, len(drained))
			for index, c := range drained {
				q := request{action: actionScanNext, view: view, prefix: keyRange.Prefix, after: c.after, maxBytes: keyRange.getPageBytes(), epoch: c.Epoch}
				if c.after.Name == "" {
					q.action = actionScanFirst
				}
				calls[index] = nodeapi.Call{Shard: c.Shard, Procedure: ProcedureName, Arguments: q.encodeArguments()}
			}
			pages, err := RunCalls(a, calls)
			if errors.Is(err, protocol.ErrViewLost) {
				// Another attempt of the transaction pins new views.
				return txerror.New(txerror.Unavailable, "%v", err)
			}
			for index := 0; index < len(pages) && err == nil; index++ {
				err = drained[index].addPage(pages[index])
			}
			return err
		})(yield)
	}
}
