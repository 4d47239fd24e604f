package index

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// A checkpoint that has no time to call a slow function for a changed record stores a marker instead. The markers of an
// index are its backlog. A Reader calls the function for them, and later checkpoints replace them with postings. A build
// defers nothing, so the markers of the epochs that it replaces are deleted with those.

var markerValue = []byte{1}

func (x *Index) getMarkerPrefix(epoch uint32) []byte {
	return binary.BigEndian.AppendUint64(append(getEpochPrefix(epoch), 'q'), xxhash.Sum64String(x.id))
}

// scanBacklog passes the marked records of checkpoint to visit, in finished batches, with the key of each one's marker.
// It reports whether allowance and defaultBudget have covered all. The caller checks the error of checkpoint.
func (x *Index) scanBacklog(checkpoint storage.Iterator, stored *state, allowance *timeAllowance, visit func(*Batch, [][]byte)) (isComplete bool) {
	budget := defaultBudget
	for epoch := stored.firstEpoch; stored.hasBacklog && epoch <= stored.next.epoch; epoch++ {
		prefix := x.getMarkerPrefix(epoch)
		for start := prefix; ; {
			batch, markers := x.newSingleSet().NewBatch(), [][]byte(nil)
			for batch.allowance = allowance; !batch.IsFull(); {
				checkpoint.Seek(start)
				marker, _, _ := checkpoint.Next()
				if !bytes.HasPrefix(marker, prefix) {
					break
				}
				if budget.keyCount <= 0 || budget.byteCount <= 0 {
					if batch.IsEmpty() {
						return false
					}
					break
				}
				marker = bytes.Clone(marker)
				value := readValue(checkpoint, marker[len(prefix):])
				batch.AddRecord(marker[len(prefix):], value)
				budget.keyCount, budget.byteCount = budget.keyCount-1, budget.byteCount-len(value)
				markers, start = append(markers, marker), append(slices.Clip(marker), 0)
			}
			if batch.IsEmpty() {
				break
			}
			batch.ExtractTerms()
			deferredKey := batch.dropDeferredRecords()
			visit(batch, markers[:len(batch.records)])
			if deferredKey != nil {
				return false
			}
		}
	}
	return true
}

// backlogUpdate is the change of the markers by one checkpoint.
type backlogUpdate struct {
	// markers has true for each one to store, and false for each one to delete.
	markers map[string]bool
	// laggingIndexes keep stored markers, or get new ones.
	laggingIndexes []*Index
}

func (b *backlogUpdate) setMarker(key []byte, exists bool) {
	if b.markers == nil {
		b.markers = map[string]bool{}
	}
	b.markers[string(key)] = exists
}

func (b *backlogUpdate) addLaggingIndex(x *Index) {
	if !slices.Contains(b.laggingIndexes, x) {
		b.laggingIndexes = append(b.laggingIndexes, x)
	}
}

// resolveBacklog precedes the changes, which may mark a record again.
func (u *update) resolveBacklog() {
	for _, x := range u.builder.set.indexes {
		isComplete := x.scanBacklog(u.previous, &u.state, &u.backlogAllowance, func(batch *Batch, markers [][]byte) {
			u.addBatch(batch, new(uint64), u.recordResult)
			for _, marker := range markers {
				u.backlog.setMarker(marker, false)
			}
		})
		if !isComplete {
			u.backlog.addLaggingIndex(x)
		}
	}
}

// markDeferredCalls follows ExtractTerms of u.batch.
func (u *update) markDeferredCalls() {
	for _, c := range u.batch.calls {
		if c.isDeferred {
			u.backlog.setMarker(append(c.index.getMarkerPrefix(u.next.epoch), u.batch.records[c.recordIndex].storedKey...), true)
			u.backlog.addLaggingIndex(c.index)
		}
	}
}

// yieldMarkers leaves those of replaced epochs to yieldDeletions.
func (u *update) yieldMarkers(yield func(storage.Write) bool) (shouldContinue bool) {
	u.hasBacklog = len(u.backlog.laggingIndexes) > 0
	for _, key := range slices.Sorted(maps.Keys(u.backlog.markers)) {
		write := storage.Write{Key: []byte(key)}
		if u.backlog.markers[key] {
			write.Value = markerValue
		}
		if bytes.Compare(write.Key, getEpochPrefix(u.firstEpoch)) >= 0 && !yield(write) {
			return false
		}
	}
	return true
}

// updateLag sets what status says of the remaining work. One checkpoint alone may have met a pause of the process.
func (u *update) updateLag(status *FailureStatus) {
	hasDeferred, description := false, ""
	for _, account := range slices.Concat(u.backlogAllowance.accounts, u.changeAllowance.accounts, u.buildAllowance.accounts) {
		hasDeferred = hasDeferred || account.hasDeferred
		x := account.index
		if account.hasDeferred && account.spentTime > account.usualTime && (slices.Contains(u.backlog.laggingIndexes, x) || !slices.Contains(u.completeIDs, x.id)) {
			description = fmt.Sprintf("the function of index %q takes %s for each record", x.Name,
				(account.spentTime / time.Duration(account.callCount)).Round(time.Microsecond))
		}
	}
	if wasBehind := status.isBehind.Swap(hasDeferred || u.hasBacklog && u.previous != nil); !wasBehind {
		description = ""
	}
	status.lag.Store(&description)
}
