package index

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// A record for which Extract panics or does not return may have any term. It gets a posting under the index's failure hash, which every Reader
// selects beside its own term.

// maxTrackedFailures and maxFailureCandidates bound the search of one checkpoint for such records.
const maxTrackedFailures, maxFailureCandidates = 16, 1024

// getFailureHash has another seed than the terms, so a term shares it only by chance, which adds candidates.
func (x *Index) getFailureHash() termHash { return hashTerm(^x.seed, nil) }

// FailureStatus describes one record of a replica whose terms are unknown, and one slow function. It is safe for concurrent use.
type FailureStatus struct {
	description, lag atomic.Pointer[string]
	isBehind         atomic.Bool
}

// IsBehind reports that the last checkpoint has left work for lack of time, so the next should follow at once.
func (s *FailureStatus) IsBehind() bool { return s.isBehind.Load() }

// DescribeLag names a slow function whose index lacks records, or returns "".
func (s *FailureStatus) DescribeLag() string { return *cmp.Or(s.lag.Load(), new("")) }

// SetFailure records err, the result of Index.HasTerm, until the next checkpoint.
func (s *FailureStatus) SetFailure(err error) { s.description.Store(new(err.Error())) }

// GetDescription returns "" if no such record is known.
func (s *FailureStatus) GetDescription() string {
	if description := s.description.Load(); description != nil {
		return *description
	}
	return ""
}

type failedRecord struct {
	storedKey []byte
	err       error
}

// failedRecords has some of the records of a checkpoint for which Extract panics.
type failedRecords []failedRecord

func (f *failedRecords) addRecord(storedKey []byte, err error) {
	if len(*f) < maxTrackedFailures {
		*f = append(*f, failedRecord{bytes.Clone(storedKey), err})
	}
}

func (f *failedRecords) removeRecord(storedKey []byte) {
	*f = slices.DeleteFunc(*f, func(record failedRecord) bool { return bytes.Equal(record.storedKey, storedKey) })
}

func (f failedRecords) updateStatus(status *FailureStatus) {
	if len(f) == 0 {
		status.description.Store(nil)
	} else {
		status.SetFailure(f[0].err)
	}
}

// findFailedRecords tests the records of checkpoint that have the failure hash.
func (s *Set) findFailedRecords(checkpoint storage.Iterator, stored state) (found failedRecords) {
	for _, x := range s.indexes {
		reader := &Reader{index: x, query: &protocol.Query{}, hashes: []termHash{x.getFailureHash()}, checkpoint: checkpoint, state: stored}
		candidateCount, allowance := 0, &timeAllowance{limit: checkpointAllowance}
		// The caller checks the error of checkpoint.
		_ = reader.yieldCandidates(protocol.Key{}, maxTrackedFailures, func(key protocol.Key, _ error) bool {
			storedKey := encodeStoredKey(key)
			batch := x.newSingleSet().NewBatch()
			batch.allowance = allowance
			batch.AddRecord(storedKey, readValue(checkpoint, storedKey))
			if batch.ExtractTerms(); len(batch.calls) > 0 && batch.calls[0].err != nil {
				found.addRecord(storedKey, batch.calls[0].err)
			}
			candidateCount++
			return len(found) < maxTrackedFailures && candidateCount < maxFailureCandidates
		})
	}
	return found
}

func (x *Index) newCallError(key protocol.Key, behavior string, cause any) error {
	affinity, name := key.SplitName()
	record := fmt.Sprintf("%q", name)
	if affinity != "" {
		record += fmt.Sprintf(" with the affinity %q", affinity)
	}
	return fmt.Errorf("the function of index %q %s for the record %s: %.256s", x.Name, behavior, record, fmt.Sprint(cause))
}
