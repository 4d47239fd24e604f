package index

import (
	"bytes"
	"iter"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// scanBudget bounds one pass over stored records.
type scanBudget struct{ keyCount, byteCount int }

// defaultBudget is the work of a build in one checkpoint beyond the size of its changes, and of a Reader on what a build
// has yet to add: about half a second. Only tests assign it.
var defaultBudget = scanBudget{keyCount: 256 << 10, byteCount: 128 << 20}

// maxDeletedKeys bounds the keys of replaced epochs that one checkpoint deletes.
const maxDeletedKeys = 64 << 10

// Checkpoint opens cursors over a replica's last checkpoint, on any goroutine.
type Checkpoint interface {
	NewIterator(keyRange storage.KeyRange) (storage.Iterator, error)
}

// ExtendCheckpoint returns changes, which lead from previous to the next checkpoint, followed by the writes that keep the
// indexes complete. All work happens in the iteration, and so on the store's goroutine, which runs user code only in a Batch.
// Its end updates status.
func (s *Set) ExtendCheckpoint(changes iter.Seq[storage.Write], previous Checkpoint, status *FailureStatus) iter.Seq[storage.Write] {
	return func(yield func(storage.Write) bool) {
		u := update{builder: s.NewBuilder(), batch: s.NewBatch(), budget: defaultBudget, backlogAllowance: timeAllowance{limit: checkpointAllowance},
			changeAllowance: timeAllowance{limit: checkpointAllowance, limitsExcess: true}, buildAllowance: timeAllowance{limit: checkpointAllowance}}
		u.batch.allowance = &u.changeAllowance
		u.openCheckpoint(previous)
		defer u.closeCheckpoint()
		for write := range changes {
			u.addChange(write)
			if !yield(write) {
				return
			}
		}
		u.flushChanges()
		u.yieldWrites(yield)
		u.failed.updateStatus(status)
		u.updateLag(status)
	}
}

// update is the work of one ExtendCheckpoint.
type update struct {
	state
	builder *Builder
	// batch has the records that builder has yet to receive.
	batch  *Batch
	budget scanBudget
	// previous is nil if the state cannot be read.
	previous storage.Iterator
	failed   failedRecords
	backlog  backlogUpdate
	// Each pass has its own time, so that each makes progress.
	backlogAllowance, changeAllowance, buildAllowance timeAllowance
}

func (u *update) openCheckpoint(previous Checkpoint) {
	iterator, err := previous.NewIterator(storage.KeyRange{})
	if err != nil {
		return
	}
	u.previous, u.state = iterator, readState(iterator)
	u.failed = u.builder.set.findFailedRecords(iterator, u.state)
	u.startBuildIfDue(u.builder.set.listIDs())
	u.resolveBacklog()
	if iterator.GetError() != nil {
		u.closeCheckpoint()
	}
}

// closeCheckpoint ignores a read error, because the scrub and the digests report damage.
func (u *update) closeCheckpoint() {
	if u.previous != nil {
		_ = u.previous.Close()
		u.previous = nil
	}
}

func (u *update) addChange(write storage.Write) {
	if !u.builder.Covers(write.Key) {
		return
	}
	// A build must advance faster than the records grow.
	u.budget.keyCount++
	u.budget.byteCount += len(write.Value)
	if u.batch.AddRecord(write.Key, write.Value); u.batch.IsFull() {
		u.flushChanges()
	}
}

func (u *update) flushChanges() {
	u.batch.ExtractTerms()
	u.addBatch(u.batch, &u.removalCount, u.recordResult)
	u.markDeferredCalls()
	u.batch = u.batch.recycle()
}

func (u *update) recordResult(storedKey []byte, failure error) {
	u.failed.removeRecord(storedKey)
	if failure != nil {
		u.failed.addRecord(storedKey, failure)
	}
}

// addBatch takes a finished batch, and increments termlessCount for each record without a term.
func (u *update) addBatch(batch *Batch, termlessCount *uint64, visit func(storedKey []byte, failure error)) {
	u.builder.addBatch(batch, func(storedKey []byte, result recordResult) {
		if result.hasPosting {
			u.countEntry(storedKey)
		} else if !result.hasDeferredCall {
			*termlessCount++
		}
		visit(storedKey, result.failure)
	})
}

func (u *update) yieldWrites(yield func(storage.Write) bool) {
	if u.previous == nil {
		// The stored state would claim that the indexes have these changes.
		yield(storage.Write{Key: stateKey})
		return
	}
	if u.next.epoch == 0 {
		// The shard has never had an index.
		return
	}
	if u.isBuilding() {
		u.advanceBuild()
	}
	for _, built := range u.builder.segments {
		if !built.yieldWrites(u.next, yield) {
			return
		}
		u.next.number++
	}
	if u.yieldMarkers(yield) && u.yieldDeletions(yield) {
		yield(storage.Write{Key: stateKey, Value: u.encodeValue()})
	}
}

func (u *update) advanceBuild() {
	var deferredKey []byte
	flushRecords := func() {
		u.batch.ExtractTerms()
		deferredKey = u.batch.dropDeferredRecords()
		u.addBatch(u.batch, &u.skippedCount, func([]byte, error) {})
		u.batch = u.batch.recycle()
	}
	u.batch.allowance = &u.buildAllowance
	nextKey := u.builder.set.scanRecords(u.previous, u.buildKey, u.budget, func(key, value []byte) (shouldContinue bool) {
		if u.batch.AddRecord(key, value); u.batch.IsFull() {
			flushRecords()
		}
		return deferredKey == nil
	})
	if deferredKey == nil {
		flushRecords()
	}
	switch {
	case u.previous.GetError() != nil:
	case deferredKey != nil:
		u.buildKey = deferredKey
	case nextKey == nil:
		u.finishBuild()
	default:
		u.buildKey = nextKey
	}
}

func (u *update) yieldDeletions(yield func(storage.Write) bool) (shouldContinue bool) {
	end := getEpochPrefix(u.firstEpoch)
	u.previous.Seek(getEpochPrefix(0))
	for range maxDeletedKeys {
		key, _, exists := u.previous.Next()
		if !exists || bytes.Compare(key, end) >= 0 {
			break
		}
		if !yield(storage.Write{Key: bytes.Clone(key)}) {
			return false
		}
	}
	return true
}

// scanRecords visits the stored records from start on that the set may cover. It returns the key at which the
// budget or visit has ended the scan, or else nil. The caller checks the iterator's error.
func (s *Set) scanRecords(checkpoint storage.Iterator, start []byte, budget scanBudget, visit func(key, value []byte) (shouldContinue bool)) (nextKey []byte) {
	checkpoint.Seek(start)
	for {
		key, value, exists := checkpoint.Next()
		if !exists || key[0] == storage.DerivedKeyTag {
			return nil
		}
		if budget.keyCount <= 0 || budget.byteCount <= 0 {
			return bytes.Clone(key)
		}
		// The names of each affinity start anew, so no seek skips the others.
		if s.CoversStoredKey(key) || protocol.Space(key[0]).HasAffinity() && len(s.indexes) > 0 {
			budget.keyCount--
			budget.byteCount -= len(value)
			if !visit(key, value) {
				return bytes.Clone(key)
			}
		} else {
			checkpoint.Seek(s.findNextPrefix(key))
		}
	}
}

// findNextPrefix returns the lowest prefix of an index that is above storedKey, or else the start of the next key space.
func (s *Set) findNextPrefix(storedKey []byte) []byte {
	lowest := []byte{storedKey[0] + 1}
	for _, x := range s.indexes {
		prefix := append([]byte{storedKey[0]}, x.Prefix...)
		if bytes.Compare(storedKey, prefix) < 0 && bytes.Compare(prefix, lowest) < 0 {
			lowest = prefix
		}
	}
	return lowest
}
