package index

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Postings are in the order of a hash, so a read in key order has two methods. A sort of all candidates costs in
// proportion to their number. A scan of the stored records from the cursor costs in proportion to their distance. A read
// of a frequent term scans for about as long as the sort would take, and then sorts. If the sort exceeds its budget
// too, the read ends where the scan has ended.

const (
	// maxOrderedCandidates exceeds the results and the stale candidates of one page.
	maxOrderedCandidates = 1 << 14
	// A sort that reads more than minScannedBuckets name buckets follows a scan.
	minScannedBuckets = 128
	// recordsPerBucket is the number of scanned records that take as long as one name bucket.
	recordsPerBucket = 2
	// scanAllowance bounds the time of the index's function in one scan.
	scanAllowance = 100 * time.Millisecond
)

// orderedBudget bounds the scan and the sort of one read, to about 0.1 s each. Only tests assign it.
var orderedBudget = struct {
	scan                  scanBudget
	bucketCount, hitCount int
}{scan: scanBudget{keyCount: 32 << 10, byteCount: 16 << 20}, bucketCount: 32 << 10, hitCount: 256 << 10}

// segmentHits has the positions of one hash in one segment.
type segmentHits struct {
	source    hit
	positions []uint16
}

// orderedRead is the state of one IterateCandidates in key order.
type orderedRead struct {
	*Reader
	yield func(protocol.Key, error) bool
	// after is the key up to which all candidates have been yielded. It has no name at the start.
	after protocol.Key
	// segments has the hits that sortNextKeys resolves.
	segments []segmentHits
	// keys has the next candidates from segments. Without hasMoreKeys those are all.
	keys        []protocol.Key
	hasMoreKeys bool
}

// GetScanEnd returns the key at which IterateCandidates has ended for lack of budget. Candidates may follow it.
func (r *Reader) GetScanEnd() (end protocol.Key, exists bool) { return r.scanEnd, r.scanEnd.Name != "" }

func (r *Reader) yieldInKeyOrder(yield func(protocol.Key, error) bool) error {
	o := orderedRead{Reader: r, yield: yield, after: r.query.After, hasMoreKeys: true}
	var stored []segmentHits
	bucketCount, hitCount := 0, 0
	isSortable := func() bool { return bucketCount <= orderedBudget.bucketCount && hitCount <= orderedBudget.hitCount }
	r.visitPostings(func(fingerprint uint16, postings []byte, source hit) (wantsStored bool) {
		found := segmentHits{source: source}
		for posting := range slices.Chunk(postings, postingBytes) {
			if binary.BigEndian.Uint16(posting) == fingerprint {
				found.positions = append(found.positions, binary.BigEndian.Uint16(posting[2:]))
			}
		}
		if len(found.positions) == 0 {
			return true
		}
		if r.hasFailureHit = r.hasFailureHit || source.isFailure; source.memory != nil {
			o.segments = append(o.segments, found)
			return true
		}
		stored = append(stored, found)
		bucketCount, hitCount = bucketCount+min(len(found.positions), nameBucketCount), hitCount+len(found.positions)
		return isSortable()
	})
	if bucketCount > minScannedBuckets || !isSortable() {
		budget := orderedBudget.scan
		if isSortable() {
			budget.keyCount = min(budget.keyCount, recordsPerBucket*bucketCount)
		}
		switch result := o.scanRecords(budget); {
		case result == scanStopped:
			return r.checkpoint.GetError()
		case result == scanFinished:
			stored = nil
		case !isSortable():
			r.scanEnd = o.after
			return nil
		}
	}
	if len(stored) > 0 {
		o.segments, o.keys, o.hasMoreKeys = append(o.segments, stored...), nil, true
	}
	o.yieldKeysUpTo(nil)
	return r.checkpoint.GetError()
}

func (o *orderedRead) followsCursor(key protocol.Key) bool {
	return o.after.Name == "" || o.query.CompareKeys(key, o.after) > 0
}

// yieldKeysUpTo yields the candidates of segments up to last, or all if that is nil.
func (o *orderedRead) yieldKeysUpTo(last *protocol.Key) (shouldContinue bool) {
	for {
		if len(o.keys) == 0 && o.hasMoreKeys {
			if o.sortNextKeys(); o.checkpoint.GetError() != nil {
				return false
			}
		}
		if len(o.keys) == 0 || last != nil && o.query.CompareKeys(o.keys[0], *last) > 0 {
			return true
		}
		if o.after, o.keys = o.keys[0], o.keys[1:]; !o.yield(o.after, nil) {
			return false
		}
	}
}

// sortNextKeys passes once over the names of segments, and keeps the first maxOrderedCandidates after the cursor.
func (o *orderedRead) sortNextKeys() {
	o.keys, o.hasMoreKeys = nil, false
	keepFirstKeys := func() {
		slices.SortFunc(o.keys, o.query.CompareKeys)
		if o.keys = slices.Compact(o.keys); len(o.keys) > maxOrderedCandidates {
			o.keys, o.hasMoreKeys = o.keys[:maxOrderedCandidates], true
		}
	}
	for _, s := range o.segments {
		o.visitNames(s, func(key protocol.Key) {
			if o.followsCursor(key) && (!o.hasMoreKeys || o.query.CompareKeys(key, o.keys[maxOrderedCandidates-1]) < 0) {
				o.keys = append(o.keys, cloneKey(key))
			}
			if len(o.keys) == 2*maxOrderedCandidates {
				keepFirstKeys()
			}
		})
	}
	keepFirstKeys()
}

// visitNames reads each name bucket of s once. The keys alias it.
func (o *orderedRead) visitNames(s segmentHits, visit func(protocol.Key)) {
	slices.Sort(s.positions)
	for positions := s.positions; len(positions) > 0; {
		var isSelected [256]bool
		bucket := byte(positions[0] >> 8)
		for ; len(positions) > 0 && byte(positions[0]>>8) == bucket; positions = positions[1:] {
			isSelected[byte(positions[0])] = true
		}
		for names := (wire.Reader{Data: o.readNames(s.source, bucket)}); names.HasMore(); {
			if key := borrowKey(names.GetBytes()); isSelected[byte(protocol.GetIndexPosition(key.Name))] {
				visit(key)
			}
		}
	}
}

type scanResult uint8

const (
	scanFinished scanResult = iota
	scanExhausted
	// scanStopped follows an error of the checkpoint, or the caller's last candidate.
	scanStopped
)

// listRanges returns the stored keys that the query may select, in its order.
func (o *orderedRead) listRanges() []protocol.KeyRange {
	plain, affine := protocol.SpaceSite, protocol.SpaceSiteAffinity
	if o.query.IsGlobal {
		plain, affine = protocol.SpaceGlobal, protocol.SpaceGlobalAffinity
	}
	ranges := []protocol.KeyRange{protocol.NewPrefixRange(protocol.Key{Space: plain, Name: o.index.Prefix}), protocol.NewPrefixRange(protocol.Key{Space: affine})}
	if o.query.Order == protocol.OrderDescending {
		slices.Reverse(ranges)
	}
	return ranges
}

// seekInRange makes the checkpoint continue at the first key of keyRange that follows the cursor.
func (o *orderedRead) seekInRange(keyRange protocol.KeyRange) {
	start := keyRange.Start
	if o.query.Order == protocol.OrderDescending {
		if start = keyRange.End; !o.followsCursor(start) {
			start = o.after
		}
		o.checkpoint.SeekBefore(encodeStoredKey(start))
		return
	}
	if !o.followsCursor(start) {
		start = o.after.GetSuccessor()
	}
	o.checkpoint.Seek(encodeStoredKey(start))
}

// skipUncovered makes the checkpoint continue at the next key after key, which has an affinity, that the index may cover.
func (o *orderedRead) skipUncovered(key protocol.Key) {
	affinity, name := key.SplitName()
	covered := protocol.NewPrefixRange(protocol.Key{Space: key.Space, Name: affinity + protocol.AffinitySeparator + o.index.Prefix})
	whole := protocol.NewPrefixRange(protocol.Key{Space: key.Space, Name: affinity + protocol.AffinitySeparator})
	switch isBelow, isAscending := name < o.index.Prefix, o.query.Order == protocol.OrderAscending; {
	case isAscending && isBelow:
		o.checkpoint.Seek(encodeStoredKey(covered.Start))
	case isAscending:
		o.checkpoint.Seek(encodeStoredKey(whole.End))
	case isBelow:
		o.checkpoint.SeekBefore(encodeStoredKey(whole.Start))
	default:
		o.checkpoint.SeekBefore(encodeStoredKey(covered.End))
	}
}

// recordScan is the state of one scanRecords.
type recordScan struct {
	budget scanBudget
	// hasCovered reports a record that the index covers.
	hasCovered bool
	// middleSkipped and lastSkipped are keys that it does not cover. The former was read with halfKeyCount of the budget left.
	middleSkipped, lastSkipped protocol.Key
	halfKeyCount               int
}

// fillBatch adds at most maxCount covered records of keyRange that follow the cursor.
func (o *orderedRead) fillBatch(batch *Batch, maxCount int, keyRange protocol.KeyRange, scan *recordScan) (hasMore bool) {
	o.seekInRange(keyRange)
	for ; len(batch.records) < maxCount && !batch.IsFull() && scan.budget.keyCount > 0; scan.budget.keyCount-- {
		storedKey, value, exists := o.checkpoint.Next()
		key := borrowKey(storedKey)
		if !exists || key.Name == "" || !keyRange.Contains(key) {
			return false
		}
		if o.index.Covers(key) {
			batch.AddRecord(storedKey, value)
			scan.budget.byteCount, scan.hasCovered = scan.budget.byteCount-len(value), true
			continue
		}
		if scan.lastSkipped = cloneKey(key); scan.budget.keyCount >= scan.halfKeyCount {
			scan.middleSkipped = scan.lastSkipped
		}
		o.skipUncovered(scan.lastSkipped)
	}
	return true
}

// scanRecords yields the stored records after the cursor that have the term, merged with the candidates of segments.
func (o *orderedRead) scanRecords(budget scanBudget) scanResult {
	scan := recordScan{budget: budget, halfKeyCount: budget.keyCount / 2}
	batch, batchLength := o.index.newSingleSet().NewBatch(), o.query.Limit+1
	batch.allowance = &timeAllowance{limit: scanAllowance}
	for _, keyRange := range o.listRanges() {
		for hasMore := true; hasMore; batch, batchLength = batch.recycle(), min(2*batchLength, maxBatchRecords) {
			if scan.budget.keyCount <= 0 || scan.budget.byteCount <= 0 {
				return o.endScan(&scan)
			}
			hasMore = o.fillBatch(batch, batchLength, keyRange, &scan)
			if o.checkpoint.GetError() != nil {
				return scanStopped
			}
			o.extractTerms(batch)
			deferredKey := batch.dropDeferredRecords()
			if !o.yieldBatch(batch) {
				return scanStopped
			}
			if deferredKey != nil {
				return scanExhausted
			}
		}
	}
	return scanFinished
}

// endScan leaves the cursor at the last covered record. A client may not read the others, so without one the cursor
// moves to the shortest name between two skipped keys, which thousands of affinities separate.
func (o *orderedRead) endScan(scan *recordScan) scanResult {
	if scan.hasCovered {
		return scanExhausted
	}
	lower, upper := min(scan.middleSkipped.Name, scan.lastSkipped.Name), max(scan.middleSkipped.Name, scan.lastSkipped.Name)
	length := 0
	for length < len(lower) && lower[length] == upper[length] {
		length++
	}
	end := protocol.Key{Space: scan.lastSkipped.Space, Name: upper[:min(length+1, len(upper))]}
	if !o.yieldKeysUpTo(&end) {
		return scanStopped
	}
	o.after = end
	return scanExhausted
}

// yieldBatch moves the cursor to the last record of a finished batch.
func (o *orderedRead) yieldBatch(batch *Batch) (shouldContinue bool) {
	callStart, hashStart := 0, 0
	for index, record := range batch.records {
		isCandidate := false
		for _, c := range batch.calls[callStart:record.callEnd] {
			isCandidate = c.err != nil || slices.Contains(batch.hashes[hashStart:c.hashEnd], o.hashes[0])
			hashStart, o.hasFailureHit = c.hashEnd, o.hasFailureHit || c.err != nil
		}
		if callStart = record.callEnd; !isCandidate && index < len(batch.records)-1 {
			continue
		}
		key := borrowKey(bytes.Clone(record.storedKey))
		if !o.yieldKeysUpTo(&key) {
			return false
		}
		isNew := o.after != key
		if o.after = key; isCandidate && isNew && !o.yield(key, nil) {
			return false
		}
	}
	return true
}
