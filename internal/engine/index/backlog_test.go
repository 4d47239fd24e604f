package index

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// newSlowSet is newTestSet with a real clock, whose first index takes callTime for each record.
func newSlowSet(callTime time.Duration, prefixes ...string) *Set {
	set := newTestSet(prefixes...)
	slow := set.FindIndex(prefixes[0])
	extract := slow.Extract
	slow.Extract = func(name, value []byte, emit func([]byte)) {
		time.Sleep(callTime)
		extract(name, value, emit)
	}
	set.EnableTimeouts()
	return set
}

// listDerivedWrites returns the stored keys of the indexes.
func (f *fixture) listDerivedWrites() (writes []storage.Write) {
	checkpoint, _ := f.NewIterator(storage.KeyRange{})
	defer func() { _ = checkpoint.Close() }()
	checkpoint.Seek([]byte{storage.DerivedKeyTag})
	for key, value, exists := checkpoint.Next(); exists; key, value, exists = checkpoint.Next() {
		writes = append(writes, storage.Write{Key: slices.Clone(key), Value: slices.Clone(value)})
	}
	return writes
}

func TestBacklogOmitsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callTime = 100 * time.Millisecond
		f, random := newFixture(t, 40), rand.New(rand.NewPCG(1, 1))
		sets := []*Set{newSlowSet(callTime, "a", "a1"), newSlowSet(callTime, "a"), newSlowSet(callTime, "a1", "a"), newTestSet()}
		set, backlogReadCount, refusedCount := sets[0], 0, 0
		for range 1000 {
			if random.IntN(40) == 0 {
				set = sets[random.IntN(len(sets))]
			}
			changes := map[protocol.Key]string{}
			for range random.IntN(2) * random.IntN(40) {
				changes[protocol.NewApplicationKey("", "", fmt.Sprint("a", random.IntN(50)))] = []string{"", "x", "y", "xy", "-", "!"}[random.IntN(6)]
			}
			start := time.Now()
			f.writeCheckpoint(set, changes)
			// The search for failures is the fourth pass.
			if elapsed, limit := time.Since(start), 4*(checkpointAllowance+callTime); elapsed > limit {
				t.Fatalf("a checkpoint has taken %s, expected at most %s", elapsed, limit)
			}
			for _, x := range set.indexes {
				if _, err := f.checkTerm(x, "x"); errors.Is(err, ErrBuilding) {
					refusedCount++
				} else if f.failure.IsBehind() {
					backlogReadCount++
				}
			}
		}
		if backlogReadCount < 100 || refusedCount == 0 {
			t.Fatalf("setup: %d reads met a backlog, and %d were refused", backlogReadCount, refusedCount)
		}
		for range 20 {
			f.writeCheckpoint(sets[0], nil)
		}
		isMarker := func(write storage.Write) bool { return len(write.Key) > 6 && write.Key[6] == 'q' }
		if f.failure.IsBehind() || f.failure.DescribeLag() != "" || slices.ContainsFunc(f.listDerivedWrites(), isMarker) {
			t.Errorf("markers or the lag %q remain after 20 idle checkpoints", f.failure.DescribeLag())
		}
	})
}

func TestUsualFunctionIsNeverDeferred(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1000)
		f.writeCheckpoint(newSlowSet(usualCallTime, "a"), generateChanges(int(2*checkpointAllowance/usualCallTime), "x"))
		if f.failure.IsBehind() {
			t.Errorf("a function of %s has left a backlog", usualCallTime)
		}
	})
}

func TestBacklogFixtureIsRead(t *testing.T) {
	const path = "testdata/backlog-3.txt"
	synctest.Test(t, func(t *testing.T) {
		// Without an index, the checkpoint has only the records.
		f, set := newFixture(t, 1000), newSlowSet(checkpointAllowance, "a")
		changes := generateChanges(4, "x")
		f.writeCheckpoint(newTestSet(), changes)
		content, err := os.ReadFile(path)
		var writes []storage.Write
		for pair := range slices.Chunk(strings.Fields(string(content)), 2) {
			key, keyErr := hex.DecodeString(pair[0])
			value, valueErr := hex.DecodeString(pair[1])
			writes, err = append(writes, storage.Write{Key: key, Value: value}), errors.Join(err, keyErr, valueErr)
		}
		f.disk.GetStore().Commit(storage.Batch{Writes: writes})
		f.disk.CompleteStore()
		start := time.Now()
		count, readErr := f.checkTerm(set.indexes[0], "x")
		if callCount := time.Since(start) / checkpointAllowance; errors.Join(err, readErr) != nil || count != 4 || callCount != 2 {
			t.Errorf("the read has %d candidates after %d calls, with the error %v; expected 4 after the calls for 2 markers", count, callCount, errors.Join(err, readErr))
		}
	})
}
