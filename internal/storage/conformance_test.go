package storage_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"testing"

	"go.uber.org/goleak"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/datadir"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testDisk is one implementation of both interfaces.
type testDisk struct {
	log   storage.Log
	store storage.Store
	// completeWrites lets the requested writes finish, on an implementation that needs a driver.
	completeWrites func()
	// reopen replaces log and store as a restart does.
	reopen func()
}

func runOnEachDisk(t *testing.T, test func(t *testing.T, disk *testDisk)) {
	t.Run("memdisk", func(t *testing.T) {
		memory, random := memdisk.New(), rand.New(rand.NewPCG(1, 1))
		disk := &testDisk{completeWrites: func() { memory.CompleteLog(); memory.CompleteStore() }}
		disk.reopen = func() {
			memory.Crash(random)
			disk.log, disk.store = memory.GetLog(), memory.GetStore()
		}
		disk.reopen()
		test(t, disk)
	})
	t.Run("datadir", func(t *testing.T) {
		path, directory := t.TempDir(), &datadir.Directory{}
		disk := &testDisk{completeWrites: func() {}}
		disk.reopen = func() {
			storagetest.RequireNoError(t, directory.Close())
			reopened, err := datadir.Open(path, datadir.Options{ClusterID: "cluster", NodeName: "node"})
			storagetest.RequireNoError(t, err)
			directory, disk.log, disk.store = reopened, reopened.Log, reopened.Store
		}
		t.Cleanup(func() { storagetest.RequireNoError(t, directory.Close()) })
		disk.reopen()
		test(t, disk)
	})
}

func (d *testDisk) syncLog(t *testing.T, position storage.Position) {
	t.Helper()
	d.log.Sync()
	d.completeWrites()
	storagetest.RequireNoError(t, storagetest.WaitForDurable(t, d.log.GetDurable, position))
}

func (d *testDisk) waitForTicket(t *testing.T, ticket storage.Ticket) {
	t.Helper()
	d.completeWrites()
	storagetest.RequireNoError(t, storagetest.WaitForDurable(t, d.store.GetDurable, ticket))
}

// checkReplay checks that the log holds a suffix of records that includes position required.
func checkReplay(t *testing.T, log storage.Log, records [][]byte, required storage.Position) {
	t.Helper()
	var first storage.Position
	var replayed [][]byte // compared afterwards, because visit may keep its argument
	storagetest.RequireNoError(t, log.Replay(func(position storage.Position, record []byte) error {
		if first == 0 {
			first = position
		}
		if expected := first + storage.Position(len(replayed)); position != expected {
			return fmt.Errorf("position = %d, expected %d", position, expected)
		}
		replayed = append(replayed, record)
		return nil
	}))
	if len(replayed) == 0 {
		first = storage.Position(len(records) + 1)
	}
	if first > required || int(first)-1+len(replayed) != len(records) {
		t.Fatalf("replayed %d records from %d, expected at least %d to %d", len(replayed), first, required, len(records))
	}
	for index, record := range replayed {
		if !bytes.Equal(record, records[int(first)-1+index]) {
			t.Fatalf("record %d differs from the appended one", int(first)+index)
		}
	}
	if durable, err := log.GetDurable(); err != nil || int(durable) != len(records) {
		t.Fatalf("GetDurable() = %d, %v, expected %d", durable, err, len(records))
	}
}

func TestLogKeepsSyncedRecordsAcrossRestarts(t *testing.T) {
	runOnEachDisk(t, func(t *testing.T, disk *testDisk) {
		source := rand.NewChaCha8([32]byte{})
		var records [][]byte
		truncated := storage.Position(1)
		for range 4 {
			checkReplay(t, disk.log, records, truncated)
			// The largest record exceeds every buffer, and two of them fill a segment.
			for _, size := range []int{0, 1, 127, 128, 4096, 5 << 20, 300} {
				record := make([]byte, size)
				_, _ = source.Read(record)
				records = append(records, bytes.Clone(record))
				position := disk.log.Append(record[:size/2], nil, record[size/2:])
				if int(position) != len(records) {
					t.Fatalf("Append() = %d, expected %d", position, len(records))
				}
				clear(record)
				if size >= 128 {
					disk.syncLog(t, position)
				}
			}
			truncated = storage.Position(len(records) - 3)
			disk.log.Truncate(truncated)
			disk.reopen()
		}
		checkReplay(t, disk.log, records, truncated)
	})
}

func TestLogKeepsPositionsAfterFullTruncation(t *testing.T) {
	runOnEachDisk(t, func(t *testing.T, disk *testDisk) {
		var records [][]byte
		for range 4 {
			checkReplay(t, disk.log, records, storage.Position(len(records)+1))
			records = append(records, []byte("record"))
			position := disk.log.Append([]byte("record"))
			disk.syncLog(t, position)
			disk.log.Truncate(position + 1)
			disk.reopen()
		}
	})
}

func TestLogReplayReturnsVisitorError(t *testing.T) {
	runOnEachDisk(t, func(t *testing.T, disk *testDisk) {
		disk.syncLog(t, disk.log.Append([]byte("record")))
		disk.reopen()
		err := disk.log.Replay(func(position storage.Position, _ []byte) error { return fmt.Errorf("rejected %d", position) })
		storagetest.RequireErrorContains(t, err, "rejected 1")
	})
}

const modelKeyCount = 40

var allKeys = storage.KeyRange{Upper: []byte{0xff}}

func formatKey(index int) []byte { return bytes.Repeat([]byte{'a' + byte(index/3)}, 1+index%3) }

// generateRange returns a range that may be empty or inverted.
func generateRange(random *rand.Rand) storage.KeyRange {
	lower := random.IntN(modelKeyCount)
	return storage.KeyRange{Lower: formatKey(lower), Upper: formatKey(max(lower+random.IntN(12)-2, 0))}
}

func isInRange(key string, keyRange storage.KeyRange) bool {
	return string(keyRange.Lower) <= key && key < string(keyRange.Upper)
}

// generateBatch returns a random batch, which may be empty, and applies it to model.
func generateBatch(random *rand.Rand, model map[string]string) storage.Batch {
	var batch storage.Batch
	for range random.IntN(4) {
		keyRange := generateRange(random)
		batch.DeleteRanges = append(batch.DeleteRanges, keyRange)
		maps.DeleteFunc(model, func(key, _ string) bool { return isInRange(key, keyRange) })
	}
	for _, index := range random.Perm(modelKeyCount)[:10*random.IntN(3)] {
		values := [][]byte{nil, {}, fmt.Append(nil, random.Uint64()), fmt.Append(nil, random.Uint64())}
		write := storage.Write{Key: formatKey(index), Value: values[random.IntN(len(values))]}
		batch.Writes = append(batch.Writes, write)
		if model[string(write.Key)] = string(write.Value); write.Value == nil {
			delete(model, string(write.Key))
		}
	}
	return batch
}

func checkStore(t *testing.T, store storage.Store, model map[string]string, keyRange storage.KeyRange) {
	t.Helper()
	for index := range modelKeyCount {
		value, err := store.Get(formatKey(index))
		expected, isPresent := model[string(formatKey(index))]
		if err != nil || (value != nil) != isPresent || string(value) != expected {
			t.Fatalf("Get(%q) = %#v, %v, expected %q (present: %t)", formatKey(index), value, err, expected, isPresent)
		}
		clear(value) // a later Get fails if this was not a copy
	}
	expected := maps.Clone(model)
	maps.DeleteFunc(expected, func(key, _ string) bool { return !isInRange(key, keyRange) })
	if actual := storagetest.ReadRange(t, store, keyRange); !maps.Equal(actual, expected) {
		t.Fatalf("range %q = %v, expected %v", keyRange, actual, expected)
	}
}

func TestStoreMatchesModel(t *testing.T) {
	runOnEachDisk(t, func(t *testing.T, disk *testDisk) {
		random, model := rand.New(rand.NewPCG(2, 2)), map[string]string{}
		for range 3 {
			var expectedTicket storage.Ticket
			for range 12 {
				before := maps.Clone(model)
				iterator, err := disk.store.NewIterator(allKeys)
				storagetest.RequireNoError(t, err)
				for range 1 + random.IntN(3) {
					expectedTicket++
					if ticket := disk.store.Commit(generateBatch(random, model)); ticket != expectedTicket {
						t.Errorf("Commit() = %d, expected %d", ticket, expectedTicket)
					}
				}
				disk.waitForTicket(t, expectedTicket)
				if actual := storagetest.DrainIterator(t, iterator); !maps.Equal(actual, before) {
					t.Fatalf("iterator opened before Commit returned %v, expected %v", actual, before)
				}
				checkStore(t, disk.store, model, generateRange(random))
			}
			disk.reopen()
			checkStore(t, disk.store, model, allKeys)
			checkStore(t, disk.store, model, storage.KeyRange{})
		}
	})
}

func TestIteratorSeeksWithinItsRange(t *testing.T) {
	runOnEachDisk(t, func(t *testing.T, disk *testDisk) {
		var batch storage.Batch
		for _, key := range []string{"a", "c", "e", "g"} {
			batch.Writes = append(batch.Writes, storage.Write{Key: []byte(key), Value: []byte{}})
		}
		disk.waitForTicket(t, disk.store.Commit(batch))
		iterator, err := disk.store.NewIterator(storage.KeyRange{Lower: []byte("b"), Upper: []byte("f")})
		storagetest.RequireNoError(t, err)
		readKeys := func() (keys string) {
			for key, _, ok := iterator.Next(); ok; key, _, ok = iterator.Next() {
				keys += string(key)
			}
			return keys
		}
		for _, test := range []struct{ start, ascending, descending string }{{"d", "e", "c"}, {"a", "ce", ""}, {"z", "", "ec"}, {"", "ce", ""}, {"e", "e", "c"}} {
			iterator.Seek([]byte(test.start))
			if actual, err := readKeys(), iterator.GetError(); actual != test.ascending || err != nil {
				t.Errorf("keys after Seek(%q) = %q, %v, expected %q", test.start, actual, err, test.ascending)
			}
			iterator.SeekBefore([]byte(test.start))
			if actual, err := readKeys(), iterator.GetError(); actual != test.descending || err != nil {
				t.Errorf("keys after SeekBefore(%q) = %q, %v, expected %q", test.start, actual, err, test.descending)
			}
		}
		storagetest.RequireNoError(t, iterator.Close())
	})
}

func TestBackgroundReadsReturnStoredValues(t *testing.T) {
	runOnEachDisk(t, func(t *testing.T, disk *testDisk) {
		var batch storage.Batch
		for index := range 100 {
			batch.Writes = append(batch.Writes, storage.Write{Key: fmt.Appendf(nil, "key/%d", index), Value: fmt.Append(nil, index)})
		}
		disk.waitForTicket(t, disk.store.Commit(batch))
		var reads []*storage.Read
		var key []byte
		for _, write := range batch.Writes {
			key = append(key[:0], write.Key...)
			reads = append(reads, disk.store.BeginGet(key))
		}
		disk.completeWrites()
		for !reads[len(reads)-1].IsFinished() {
			runtime.Gosched()
		}
		for index, read := range reads {
			if expected := batch.Writes[index].Value; !read.IsFinished() || read.Err != nil || !bytes.Equal(read.Value, expected) {
				t.Errorf("the read of %q has value %q and error %v, expected %q", read.Key, read.Value, read.Err, expected)
			}
		}
	})
}
