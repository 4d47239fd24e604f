package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

const (
	testDirectory   = "/"
	testSegmentSize = 8 * blockSize
)

// makeRecord returns the record that tests append at position. Its frame takes 1 to 3 blocks.
func makeRecord(position storage.Position) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%08d", position), 100+500*int(position%3))
}

func createFS(t testing.TB) *vfs.MemFS {
	t.Helper()
	fs := vfs.NewCrashableMem()
	storagetest.RequireNoError(t, Create(fs, testDirectory))
	return fs
}

func openLog(t testing.TB, options Options) *Log {
	t.Helper()
	options.SegmentSize = testSegmentSize
	log, err := Open(testDirectory, options)
	storagetest.RequireNoError(t, err)
	return log
}

// syncRecord appends the next record as its own frame, and waits for the result.
func syncRecord(t testing.TB, log *Log) error {
	t.Helper()
	position := log.Append(makeRecord(log.appended + 1))
	log.Sync()
	return storagetest.WaitForDurable(t, log.GetDurable, position)
}

func syncRecords(t testing.TB, log *Log, recordCount int) {
	t.Helper()
	for range recordCount {
		storagetest.RequireNoError(t, syncRecord(t, log))
	}
}

// verifyRecords replays log, checks each record, and returns the first and last positions.
func verifyRecords(t *testing.T, log *Log) (first, last storage.Position) {
	t.Helper()
	storagetest.RequireNoError(t, log.Replay(func(position storage.Position, record []byte) error {
		if first == 0 {
			first, last = position, position-1
		}
		if last++; position != last || !bytes.Equal(record, makeRecord(position)) {
			return fmt.Errorf("record %d is not the expected record %d", position, last)
		}
		return nil
	}))
	return first, last
}

func listFiles(t *testing.T, fs vfs.FS) []string {
	t.Helper()
	names, err := fs.List(testDirectory)
	storagetest.RequireNoError(t, err)
	slices.Sort(names)
	return names
}

func TestCrashAtEachSyncKeepsAcknowledgedRecords(t *testing.T) {
	const retainedCount = 5
	recorder := storagetest.NewCrashRecorder(createFS(t))
	for range 2 {
		log := openLog(t, Options{FS: recorder})
		for range 30 {
			syncRecords(t, log, 1)
			recorder.Acknowledge(uint64(log.appended))
			log.Truncate(max(log.appended, retainedCount) - retainedCount)
		}
		storagetest.RequireNoError(t, log.Close())
	}
	for index, image := range recorder.GetImages() {
		log := openLog(t, Options{FS: image.FS})
		first, last := verifyRecords(t, log)
		if uint64(last) < image.Acknowledged || (first > 1 && uint64(first)+retainedCount > image.Acknowledged) {
			t.Fatalf("image %d holds records %d to %d, but %d was acknowledged", index, first, last, image.Acknowledged)
		}
		// Enough to overwrite a torn tail and to take a spare or a temporary file.
		syncRecords(t, log, 5)
		storagetest.RequireNoError(t, log.Close())
		log = openLog(t, Options{FS: image.FS})
		if _, newLast := verifyRecords(t, log); newLast != last+5 {
			t.Fatalf("image %d ends at record %d after recovery and 5 appends, expected %d", index, newLast, last+5)
		}
		storagetest.RequireNoError(t, log.Close())
	}
}

func TestOpenSyncsRecordsOfKilledProcess(t *testing.T) {
	fs := createFS(t)
	log := openLog(t, Options{FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && bytes.Contains(storagetest.ReadFile(t, fs, operation.Path), makeRecord(1)) {
			return errorfs.ErrInjected
		}
		return nil
	}))})
	storagetest.RequireErrorContains(t, errors.Join(syncRecord(t, log), log.Close()), "injected")

	log = openLog(t, Options{FS: fs})
	afterPowerLoss := openLog(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	if log.appended != 1 || afterPowerLoss.appended != 1 {
		t.Errorf("last position = %d after reopening and %d after a power loss, expected 1", log.appended, afterPowerLoss.appended)
	}
	storagetest.RequireNoError(t, errors.Join(log.Close(), afterPowerLoss.Close()))
}

func TestFailureOfEachOperationIsPermanent(t *testing.T) {
	for failedIndex := range int64(30) {
		synctest.Test(t, func(t *testing.T) {
			var remainingCount atomic.Int64
			memory := createFS(t)
			var notifiedErr error
			var log *Log
			log = openLog(t, Options{
				FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
					if remainingCount.Add(-1) == 0 {
						return errorfs.ErrInjected
					}
					return nil
				})),
				OnDurable: func() { _, notifiedErr = log.GetDurable() },
			})
			remainingCount.Store(failedIndex + 1)
			for syncRecord(t, log) == nil {
				log.Truncate(log.appended)
			}
			durable, _ := log.GetDurable()
			log.Append([]byte("after the failure"))
			log.Sync()
			synctest.Wait()
			if position, err := log.GetDurable(); position != durable || !errors.Is(err, errorfs.ErrInjected) || notifiedErr == nil {
				t.Errorf("operation %d: GetDurable() = %d, %v and OnDurable saw %v, expected %d and the injected error",
					failedIndex, position, err, notifiedErr, durable)
			}
			storagetest.RequireErrorContains(t, log.Close(), "injected")

			log = openLog(t, Options{FS: memory})
			if log.appended < durable {
				t.Errorf("operation %d: reopened log ends at %d, expected at least %d", failedIndex, log.appended, durable)
			}
			storagetest.RequireNoError(t, log.Close())
		})
	}
}

func TestSegmentsAreRecycledAndSurplusIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := createFS(t)
		log := openLog(t, Options{FS: fs})
		runSteadyLoad := func() int {
			for range 100 {
				log.Truncate(log.appended)
				syncRecords(t, log, 1)
			}
			synctest.Wait()
			return len(listFiles(t, fs))
		}
		syncRecords(t, log, 50)
		synctest.Wait()
		peakCount := len(listFiles(t, fs))
		if fileCount := runSteadyLoad(); fileCount != peakCount || peakCount < 10 {
			t.Errorf("file count = %d, expected the peak of %d", fileCount, peakCount)
		}
		time.Sleep(spareLifetime)
		if fileCount := runSteadyLoad(); fileCount != 2 {
			t.Errorf("file count = %d after the spares expired, expected 2", fileCount)
		}
		storagetest.RequireNoError(t, log.Close())
	})
}

func TestCloseSyncsAppendedRecords(t *testing.T) {
	fs := createFS(t)
	log := openLog(t, Options{FS: fs})
	log.Append(makeRecord(1))
	storagetest.RequireNoError(t, log.Close())
	log = openLog(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	if _, last := verifyRecords(t, log); last != 1 {
		t.Errorf("last position = %d, expected 1", last)
	}
	storagetest.RequireNoError(t, log.Close())
}

func TestMissingSpareDoesNotFailTheLog(t *testing.T) {
	w := &writer{fs: vfs.Default, directory: t.TempDir(), segmentSize: 2 * blockSize}
	storagetest.RequireNoError(t, Create(w.fs, w.directory))
	storagetest.RequireNoError(t, w.recoverSegments())
	w.spares = []spareSegment{{sequence: 8}, {sequence: 9}}
	storagetest.RequireNoError(t, w.maintainSegments(newFrameBuffer()))
	storagetest.RequireNoError(t, w.rotateSegment(newFrameBuffer()))
	if len(w.spares) != 0 || w.getOpenSequence() != 2 {
		t.Errorf("the spares are %v and segment %d is open, expected none and 2", w.spares, w.getOpenSequence())
	}
	storagetest.RequireNoError(t, w.file.Close())
}
