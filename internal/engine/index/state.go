package index

import (
	"bytes"
	"math"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

const (
	// The segments of stateVersion 1 lack the postings under the failure hash.
	stateVersion = 2
	// backlogVersion replaces it while the epochs in use have markers, which a reader of stateVersion would miss.
	backlogVersion = 3
	// sketchLength gives the estimate of the distinct records an error of about 9%.
	sketchLength = 128
	// An epoch is replaced once it has more than maxEntriesPerRecord entries for each live record, plus minStaleEntries.
	maxEntriesPerRecord = 3
	minStaleEntries     = 256
	// maxSkippedPerEntry bounds the records without a term that a build reads for each entry that it frees.
	maxSkippedPerEntry = 8
)

// state describes the segments of one checkpoint. The zero value has none.
//
// A build starts an epoch, and adds the stored records to it over several checkpoints. Changed records always go to the last
// epoch. The earlier epochs serve until the build has finished, and are then deleted.
type state struct {
	// completeIDs has the indexes for which the epochs from firstEpoch to next.epoch have all records.
	completeIDs []string
	firstEpoch  uint32
	next        segmentID
	// builtIDs has the indexes of the last epoch, which lacks only unchanged records from buildKey on. buildKey is empty after the build.
	builtIDs []string
	buildKey []byte
	// entryCount counts the records added to the last epoch. removalCount counts the changes since its start that left no
	// term, and skippedCount the stored records without one.
	entryCount, removalCount, skippedCount uint64
	// sketch has the lowest hashes of the added records' keys, in order.
	sketch []uint32
	// hasBacklog reports that an index has markers.
	hasBacklog bool
}

// readState returns the zero state if the stored one is absent or has another format. A build then follows.
func readState(checkpoint storage.Iterator) state {
	r := &wire.Reader{Data: bytes.Clone(readValue(checkpoint, stateKey))}
	version := r.GetByte()
	s := state{completeIDs: wire.GetList(r, (*wire.Reader).GetString), firstEpoch: r.GetUint32(),
		next: segmentID{epoch: r.GetUint32(), number: r.GetUint32()}, builtIDs: wire.GetList(r, (*wire.Reader).GetString),
		buildKey: r.GetBytes(), entryCount: r.GetUint(), removalCount: r.GetUint(), skippedCount: r.GetUint(),
		sketch: wire.GetList(r, (*wire.Reader).GetUint32), hasBacklog: version == backlogVersion}
	if r.Err != nil || version == 0 || version > backlogVersion {
		return state{}
	}
	if version < stateVersion {
		// The next build replaces and deletes the stored epochs.
		return state{firstEpoch: s.firstEpoch, next: s.next}
	}
	return s
}

// readValue returns nil if key is absent. The result is valid until the next use of checkpoint.
func readValue(checkpoint storage.Iterator, key []byte) []byte {
	checkpoint.Seek(key)
	found, value, _ := checkpoint.Next()
	if !bytes.Equal(found, key) {
		return nil
	}
	return value
}

func (s *state) encodeValue() []byte {
	w := wire.Writer{Data: []byte{stateVersion}}
	if s.hasBacklog {
		w.Data[0] = backlogVersion
	}
	wire.PutList(&w, s.completeIDs, (*wire.Writer).PutString)
	w.PutUint32(s.firstEpoch)
	w.PutUint32(s.next.epoch)
	w.PutUint32(s.next.number)
	wire.PutList(&w, s.builtIDs, (*wire.Writer).PutString)
	w.PutBytes(s.buildKey)
	w.PutUint(s.entryCount)
	w.PutUint(s.removalCount)
	w.PutUint(s.skippedCount)
	wire.PutList(&w, s.sketch, (*wire.Writer).PutUint32)
	return w.Data
}

func (s *state) isBuilding() bool { return len(s.buildKey) > 0 }

// startBuildIfDue precedes a checkpoint whose changes only the indexes with the given ids receive.
func (s *state) startBuildIfDue(ids []string) {
	s.completeIDs = slices.DeleteFunc(s.completeIDs, func(id string) bool { return !slices.Contains(ids, id) })
	if slices.Equal(s.builtIDs, ids) && (s.isBuilding() || !s.isMostlyStale()) {
		return
	}
	*s = state{completeIDs: s.completeIDs, firstEpoch: s.firstEpoch, next: segmentID{epoch: s.next.epoch + 1}, builtIDs: ids, buildKey: []byte{0},
		hasBacklog: s.hasBacklog}
}

func (s *state) finishBuild() {
	s.completeIDs, s.firstEpoch, s.buildKey = s.builtIDs, s.next.epoch, nil
}

func (s *state) countEntry(storedKey []byte) {
	s.entryCount++
	hash := protocol.HashForIndex(1, storedKey)
	if len(s.sketch) == sketchLength && hash >= s.sketch[sketchLength-1] {
		return
	}
	if position, exists := slices.BinarySearch(s.sketch, hash); !exists {
		s.sketch = slices.Insert(s.sketch, position, hash)
		s.sketch = s.sketch[:min(len(s.sketch), sketchLength)]
	}
}

// isMostlyStale estimates the live records from the sketch, because an exact count would need a read for each write.
func (s *state) isMostlyStale() bool {
	distinctCount := uint64(len(s.sketch))
	if distinctCount == sketchLength {
		distinctCount = (sketchLength - 1) * math.MaxUint32 / uint64(s.sketch[sketchLength-1])
	}
	liveCount := distinctCount - min(s.removalCount, distinctCount)
	return s.entryCount > maxEntriesPerRecord*liveCount+minStaleEntries+s.skippedCount/maxSkippedPerEntry
}
