package index

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A Batch is full with maxBatchRecords records or maxBatchBytes bytes.
const maxBatchRecords, maxBatchBytes = 4096, 1 << 20

// Batch has copies of stored records, so that the functions of the indexes can run without a mutex and be abandoned.
// AddRecord precedes ExtractTerms, and then the batch does not change.
type Batch struct {
	set     *Set
	data    []byte
	encoder wire.Writer
	records []batchRecord
	// calls has an element for each record and each index that covers it, in the order of records.
	calls []call
	// allowance, unless nil, defers the calls for which it has no time.
	allowance *timeAllowance
	// remainders is nil unless the batch is from NewReadBatch. It gets a batch for each index with deferred calls.
	remainders map[*Index]*Batch
	// turn is full during ExtractTerms.
	turn       chan struct{}
	isFinished atomic.Bool

	// mutex protects the results in calls and the remaining fields, which a supervised goroutine shares.
	mutex sync.Mutex
	// nextCall is the index of the running call, and hashes has the terms of the earlier ones.
	nextCall int
	hashes   []termHash
	// abandonedCalls has an element for each goroutine that has timed out.
	abandonedCalls []*abandonedCall
}

type batchRecord struct {
	storedKey, storedValue []byte
	// callEnd is the index in Batch.calls that follows the record's last call.
	callEnd int
}

// call is one call of an index's function.
type call struct {
	index       *Index
	recordIndex int
	// hashEnd is the index in Batch.hashes that follows the call's last term.
	hashEnd int
	err     error
	// isDeferred reports that the function did not run.
	isDeferred bool
}

// NewBatch returns a batch without a record.
func (s *Set) NewBatch() *Batch { return &Batch{set: s, turn: make(chan struct{}, 1)} }

// NewReadBatch is NewBatch for recent records, which the reads of all indexes need. It leaves most calls of a slow
// function to the readers of that index.
func (s *Set) NewReadBatch() *Batch {
	b := s.NewBatch()
	b.allowance, b.remainders = &timeAllowance{limit: sharedReadAllowance, limitsExcess: true}, map[*Index]*Batch{}
	return b
}

// AddRecord copies a record in its stored form. It runs no user code.
func (b *Batch) AddRecord(storedKey, storedValue []byte) {
	for _, x := range b.set.indexes {
		if len(storedValue) > 0 && x.Covers(borrowKey(storedKey)) {
			b.calls = append(b.calls, call{index: x, recordIndex: len(b.records)})
		}
	}
	b.records = append(b.records, batchRecord{storedKey: b.copyBytes(storedKey), storedValue: b.copyBytes(storedValue), callEnd: len(b.calls)})
}

// AddDecodedRecord is AddRecord for a record that is not in its stored form.
func (b *Batch) AddDecodedRecord(record protocol.Record) {
	b.encoder.Data = append(append(b.encoder.Data[:0], byte(record.Key.Space)), record.Key.Name...)
	keyLength := len(b.encoder.Data)
	protocol.PutValue(&b.encoder, record.Value)
	b.AddRecord(b.encoder.Data[:keyLength], b.encoder.Data[keyLength:])
}

func (b *Batch) copyBytes(source []byte) []byte {
	start := len(b.data)
	b.data = append(b.data, source...)
	return b.data[start:len(b.data):len(b.data)]
}

// IsEmpty reports that b has no record.
func (b *Batch) IsEmpty() bool { return len(b.records) == 0 }

// IsFull reports that further records belong in another batch.
func (b *Batch) IsFull() bool {
	return len(b.records) >= maxBatchRecords || len(b.data) >= maxBatchBytes
}

// IsFinished reports whether a call of ExtractTerms has returned. It is safe for concurrent use.
func (b *Batch) IsFinished() bool { return b.isFinished.Load() }

// ExtractTerms runs the user code, once. Concurrent callers wait for that, and must not hold an executor's mutex.
func (b *Batch) ExtractTerms() {
	b.turn <- struct{}{}
	defer func() { <-b.turn }()
	for b.nextCall < len(b.calls) {
		if b.calls[0].index.hasTimeout {
			b.superviseCalls()
		} else {
			b.runCalls(0)
		}
	}
	if b.remainders != nil && !b.IsFinished() {
		b.collectRemainders()
	}
	b.isFinished.Store(true)
}

func (b *Batch) collectRemainders() {
	for _, c := range b.calls {
		if !c.isDeferred {
			continue
		}
		if b.remainders[c.index] == nil {
			b.remainders[c.index] = c.index.newSingleSet().NewBatch()
		}
		b.remainders[c.index].AddRecord(b.records[c.recordIndex].storedKey, b.records[c.recordIndex].storedValue)
	}
}

// recycle returns an empty batch, which takes the memory of b unless an abandoned call may still read it.
func (b *Batch) recycle() *Batch {
	next := b.set.NewBatch()
	next.allowance = b.allowance
	if len(b.abandonedCalls) == 0 {
		next.data, next.records, next.calls, next.hashes = b.data[:0], b.records[:0], b.calls[:0], b.hashes[:0]
	}
	return next
}

func (b *Batch) getRecord(c *call) protocol.Record {
	stored := &b.records[c.recordIndex]
	return protocol.Record{Key: borrowKey(stored.storedKey), Value: protocol.GetValue(&wire.Reader{Data: stored.storedValue})}
}

// runCalls runs the remaining calls. It stops once abandonedCalls has more than abandonedCount elements.
func (b *Batch) runCalls(abandonedCount int) {
	var seed uint32
	var hashes []termHash
	emit := func(term []byte) { hashes = append(hashes, hashTerm(seed, term)) }
	// startTime is zero until a call has an account. chargedTime is the end of the last such call, relative to it.
	var startTime time.Time
	var chargedTime time.Duration
	b.mutex.Lock()
	for len(b.abandonedCalls) == abandonedCount && b.nextCall < len(b.calls) {
		c := &b.calls[b.nextCall]
		account := b.allowance.getAccount(c.index)
		if account != nil && b.allowance.isExhausted(account) {
			c.isDeferred, account.hasDeferred = true, true
			b.finishCall(nil, nil)
			continue
		}
		if account != nil && startTime.IsZero() {
			startTime = time.Now()
		}
		x, record := c.index, b.getRecord(c)
		b.mutex.Unlock()
		seed, hashes = x.seed, hashes[:0]
		err := x.extractTerms(record, emit)
		b.mutex.Lock()
		if len(b.abandonedCalls) != abandonedCount {
			break
		}
		b.finishCall(hashes, err)
		if account != nil {
			elapsed := time.Since(startTime)
			account.chargeCall(elapsed-chargedTime, len(record.Value.Bytes))
			chargedTime = elapsed
		}
	}
	b.mutex.Unlock()
}

// dropDeferredRecords ends a finished batch before the first record with a deferred call, and returns its key, or nil.
func (b *Batch) dropDeferredRecords() (storedKey []byte) {
	position := slices.IndexFunc(b.calls, func(c call) bool { return c.isDeferred })
	if position < 0 {
		return nil
	}
	recordIndex := b.calls[position].recordIndex
	storedKey, b.records = bytes.Clone(b.records[recordIndex].storedKey), b.records[:recordIndex]
	return storedKey
}

// finishCall requires the mutex.
func (b *Batch) finishCall(hashes []termHash, err error) {
	b.hashes = append(b.hashes, hashes...)
	b.calls[b.nextCall].hashEnd, b.calls[b.nextCall].err = len(b.hashes), err
	b.nextCall++
}
