package shard

import (
	"math"
	"slices"
	"strings"
	"unsafe"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/hashindex"
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

const (
	// recordOverheadBytes is the memory of a cached record and its index slots, apart from its value.
	recordOverheadBytes = 224
	// maxEvictionSteps bounds the records that one call of evictRecords or endProbations examines.
	maxEvictionSteps = 2048
	// maxHitCount bounds how long a record outlasts its popularity.
	maxHitCount    = 7
	recordsPerSlab = 256
)

// poisonedValue has a kind that no decoder accepts.
var poisonedValue = protocol.Value{Kind: math.MaxUint8, Counter: math.MinInt64 / 3, Bytes: []byte("<memory of evicted record>")}

// releasedSlab replaces each slab whose memory is freed, so that a stale reference finds an unused slot. Nothing writes to it.
var releasedSlab = make([]cachedRecord, recordsPerSlab)

// cachedRecord fills three cache lines. A short name is stored in it, so that a lookup touches no others.
// Record.Key.Name is therefore valid only until the record is evicted.
type cachedRecord struct {
	lock.Record
	hash   uint32
	isUsed bool
	// hitCount is the number of times that the eviction skips the record.
	hitCount  uint8
	nameBytes [34]byte
}

func (r *cachedRecord) getBytes() int {
	return recordOverheadBytes + max(len(r.Key.Name)-len(r.nameBytes), 0) + len(r.Value.Bytes)
}

// probation is a record that was loaded as absent, or deleted. Most such are not used again for long, even if they are then inserted.
type probation struct {
	reference uint32
	startedAt clock.Timestamp
}

// cache has the leader's records. They are ahead of the replica's store by the entries in flight.
// A reference numbers a record in slabs, from 1.
type cache struct {
	index hashindex.Index
	// A pointer to an array would need a nil check, which reads the slab's first line.
	slabs [][]cachedRecord
	free  []uint32
	// releasedNumbers has the index of each releasedSlab in slabs, in descending order. free has none of their slots.
	releasedNumbers []int
	// hand is the reference that the eviction, a generalized CLOCK, examined last.
	hand       uint32
	byteCount  int
	keyBuffer  []byte
	probations container.Queue[probation]
	// order is nil unless a prefix was scanned recently.
	order *cacheOrder
	// quarantined is empty unless invariant.IsExhaustive.
	quarantined container.Queue[uint32]
}

func (c *cache) getRecord(reference uint32) *cachedRecord {
	return &c.slabs[(reference-1)/recordsPerSlab][(reference-1)%recordsPerSlab]
}

func (c *cache) findReference(key protocol.Key, hash uint32) uint32 {
	return c.index.Find(hash, func(reference uint32) bool { return c.getRecord(reference).Key == key })
}

func (c *cache) findRecord(key protocol.Key, hash uint32) *cachedRecord {
	reference := c.findReference(key, hash)
	if reference == 0 {
		return nil
	}
	return c.getRecord(reference)
}

// copyKey returns key with a copy of its name, which is in buffer if it fits. The name may be a substring of a large request.
func copyKey(key protocol.Key, buffer []byte) protocol.Key {
	if len(key.Name) > len(buffer) {
		return protocol.Key{Space: key.Space, Name: strings.Clone(key.Name)}
	}
	return protocol.Key{Space: key.Space, Name: unsafe.String(&buffer[0], copy(buffer, key.Name))}
}

func (c *cache) allocateSlab() {
	number := len(c.slabs)
	if last := len(c.releasedNumbers) - 1; last >= 0 {
		number, c.releasedNumbers = c.releasedNumbers[last], c.releasedNumbers[:last]
	}
	c.slabs = container.Extend(c.slabs, number+1)
	c.slabs[number] = make([]cachedRecord, recordsPerSlab)
	for offset := range recordsPerSlab {
		c.free = append(c.free, uint32((number+1)*recordsPerSlab-offset))
	}
}

// releaseEmptySlabs frees each slab without a record. New records then fill the lowest slabs, so that the others drain.
func (c *cache) releaseEmptySlabs() {
	if len(c.free) < recordsPerSlab {
		return
	}
	freeMasks := make([][recordsPerSlab / 64]uint64, len(c.slabs))
	for _, reference := range c.free {
		offset := (reference - 1) % recordsPerSlab
		freeMasks[(reference-1)/recordsPerSlab][offset/64] |= 1 << (offset % 64)
	}
	c.free, c.releasedNumbers = nil, nil
	for number, masks := range slices.Backward(freeMasks) {
		if slices.Min(masks[:]) == math.MaxUint64 || c.isReleased(number) {
			c.slabs[number], c.releasedNumbers = releasedSlab, append(c.releasedNumbers, number)
			continue
		}
		for offset := recordsPerSlab - 1; offset >= 0; offset-- {
			if masks[offset/64]&(1<<(offset%64)) != 0 {
				c.free = append(c.free, uint32(number*recordsPerSlab+offset+1))
			}
		}
	}
	c.index.Shrink()
}

func (c *cache) isReleased(number int) bool { return &c.slabs[number][0] == &releasedSlab[0] }

// addRecord adds an unloaded record.
func (c *cache) addRecord(key protocol.Key, hash uint32) (reference uint32) {
	if len(c.free) == 0 {
		c.allocateSlab()
	}
	reference = c.free[len(c.free)-1]
	c.free = c.free[:len(c.free)-1]
	record := c.getRecord(reference)
	invariant.Check(!record.isUsed, "a free slot of the cache has no record")
	key = copyKey(key, record.nameBytes[:])
	record.Key, record.Value, record.IsUnloaded, record.hash, record.isUsed = key, protocol.Value{}, true, hash, true
	record.Reference = reference
	c.index.Insert(hash, reference)
	if c.order != nil {
		c.order.records.ReplaceOrInsert(record.Key, &record.Record)
	}
	c.byteCount += record.getBytes()
	return reference
}

// removeRecord frees a slot. A stale reference to it fails lock.Record.CheckLoaded until the slot is reused.
func (c *cache) removeRecord(reference uint32) {
	record := c.getRecord(reference)
	c.index.Delete(record.hash, reference)
	if c.order != nil {
		c.order.records.Delete(record.Key)
	}
	c.byteCount -= record.getBytes()
	invariant.Check(c.byteCount >= 0, "the cache's size is the sum of its records' sizes")
	*record = cachedRecord{Record: lock.Record{IsUnloaded: true}}
	if invariant.IsExhaustive {
		c.quarantineSlot(reference)
		return
	}
	c.free = append(c.free, reference)
}

// quarantineSlot poisons a free slot, also for an alias of its name, and delays its reuse.
func (c *cache) quarantineSlot(reference uint32) {
	record := c.getRecord(reference)
	record.Value = poisonedValue
	copy(record.nameBytes[:], poisonedValue.Bytes)
	c.quarantined.Push(reference)
	if c.quarantined.GetLength() > recordsPerSlab/2 {
		c.free = append(c.free, c.quarantined.Pop())
	}
}

func (c *cache) beginProbation(reference uint32, now clock.Timestamp) {
	if c.getRecord(reference).hitCount = 0; c.probations.GetLength() < len(c.slabs)*recordsPerSlab {
		c.probations.Push(probation{reference: reference, startedAt: now})
	}
}

// handleWrite follows a change of a record's value from previous.
func (c *cache) handleWrite(record *lock.Record, previous protocol.Value, now clock.Timestamp) {
	if c.byteCount += len(record.Value.Bytes) - len(previous.Bytes); record.Value.Kind == protocol.ValueAbsent {
		c.beginProbation(c.findReference(record.Key, hashKey(record.Key)), now)
	}
}

// loadRecord returns the record of key, which may be absent.
func (l *Leader) loadRecord(key protocol.Key) *lock.Record { return l.requestRecord(key, readBlocking) }

// requestRecord is loadRecord, except that with readInBackground the record may be unloaded and have a pendingLoad.
func (l *Leader) requestRecord(key protocol.Key, mode readMode) *lock.Record {
	c, hash := &l.cache, hashKey(key)
	if record := c.findRecord(key, hash); record != nil {
		if record.IsUnloaded {
			l.loadValue(&record.Record, mode)
		}
		l.markRecord(&record.Record)
		l.stepBytes += len(record.Value.Bytes)
		// An insertion reads the absent record and then writes it, which predicts no later use.
		if record.Value.Kind != protocol.ValueAbsent {
			record.hitCount = min(record.hitCount+1, maxHitCount)
		}
		return &record.Record
	}
	if l.replica.store.prefetchKey(hash); len(c.free) > 0 {
		prefetch.Value(c.getRecord(c.free[len(c.free)-1]))
	}
	reference := c.addRecord(key, hash)
	record := &c.getRecord(reference).Record
	l.markRecord(record)
	l.loadValue(record, mode)
	if !record.IsUnloaded && record.Value.Kind == protocol.ValueAbsent {
		c.beginProbation(reference, l.env.Clock.GetNow())
	}
	return record
}

// findOrAddUnloaded returns the record of key without a read from the store.
func (l *Leader) findOrAddUnloaded(key protocol.Key) *lock.Record {
	c, hash := &l.cache, hashKey(key)
	reference := c.findReference(key, hash)
	if reference == 0 {
		reference = c.addRecord(key, hash)
	}
	record := &c.getRecord(reference).Record
	l.markRecord(record)
	return record
}

// evictIfIdle evicts the record in a slot unless it has hits, or state that the store lacks.
func (l *Leader) evictIfIdle(reference uint32) {
	c := &l.cache
	record := c.getRecord(reference)
	if !record.isUsed || record.hitCount > 0 || record.IsLocked() || l.versions.isRetained(record.LastVersion) || !l.batcher.IsApplied(record.LastBatch) {
		return
	}
	if l.loads.byRecord[&record.Record] == nil {
		c.removeRecord(reference)
	}
}

// evictRecords enforces CacheBytes.
func (l *Leader) evictRecords() { l.evictRecordsAbove(l.env.Settings.CacheBytes, maxEvictionSteps) }

// evictRecordsAbove examines at most maxSteps slots. The store's flushed write sets share cacheBytes.
func (l *Leader) evictRecordsAbove(cacheBytes, maxSteps int) {
	c, maxBytes := &l.cache, cacheBytes-l.replica.store.flushedBytes
	capacity := len(c.slabs) * recordsPerSlab
	for steps := min(capacity-len(c.releasedNumbers)*recordsPerSlab, maxSteps); steps > 0 && c.byteCount > maxBytes; steps-- {
		c.hand = c.hand%uint32(capacity) + 1
		for len(c.releasedNumbers) > 0 && c.isReleased(int(c.hand-1)/recordsPerSlab) {
			c.hand = ((c.hand-1)/recordsPerSlab+1)*recordsPerSlab%uint32(capacity) + 1
		}
		if record := c.getRecord(c.hand); record.hitCount > 0 {
			record.hitCount--
		} else {
			l.evictIfIdle(c.hand)
		}
	}
}

// endProbations evicts the idle records whose probation began before horizon, also from a cache
// that is not full. That keeps the slabs, which the collector scans, and the index small.
func (l *Leader) endProbations(horizon clock.Timestamp) {
	const distance = 4
	c := &l.cache
	for steps := maxEvictionSteps; steps > 0 && c.probations.GetLength() > 0 && c.probations.Get(0).startedAt < horizon; steps-- {
		if c.probations.GetLength() > 2*distance {
			prefetch.Value(c.getRecord(c.probations.Get(2 * distance).reference))
			c.index.Prefetch(c.getRecord(c.probations.Get(distance).reference).hash)
		}
		l.evictIfIdle(c.probations.Pop().reference)
	}
}
