package memdisk

import (
	"math/rand/v2"
	"slices"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// DamageRange loses the pairs of keyRange, as a damaged file does. Reads of the range fail at once, but
// GetIntegrity reports it only after such a read or a Scrub.
func (d *Disk) DamageRange(keyRange storage.KeyRange) {
	loseRange := func(version *storeVersion) {
		version.contents = version.applyBatch(storage.Batch{DeleteRanges: []storage.KeyRange{keyRange}})
		version.damage = append(slices.Clip(version.damage), storage.DamagedRange{KeyRange: keyRange, Reason: "injected damage"})
	}
	loseRange(&d.store.durable)
	for index := range d.store.pending {
		loseRange(&d.store.pending[index])
	}
}

// DamageRandomRange calls DamageRange for up to maxCount adjacent durable keys, if there is one.
func (d *Disk) DamageRandomRange(random *rand.Rand, maxCount int) {
	if pairs := d.store.durable.contents; len(pairs) > 0 {
		first := random.IntN(len(pairs))
		last := min(first+random.IntN(maxCount), len(pairs)-1)
		d.DamageRange(storage.KeyRange{Lower: pairs[first].Key, Upper: storage.GetPointRange(pairs[last].Key).Upper})
	}
}

// FailNextIterator ends the next iterator that overlaps keyRange with err, before its first pair. No range becomes damaged.
func (d *Disk) FailNextIterator(keyRange storage.KeyRange, err error) {
	d.store.failingRange, d.store.iteratorError = keyRange, err
}

// Scrub makes GetIntegrity report all damage.
func (d *Disk) Scrub() { d.store.isDamageKnown = true }

// HasDamagedStore reports whether a durable range is damaged, also one that no read has met.
func (d *Disk) HasDamagedStore() bool { return len(d.store.durable.damage) > 0 }

// AlterValue changes a stored value without any sign of damage, as an error in memory does.
func (d *Disk) AlterValue(key, value []byte) {
	batch := storage.Batch{Writes: []storage.Write{{Key: key, Value: value}}}
	d.store.durable.contents = d.store.durable.applyBatch(batch)
	for index, version := range d.store.pending {
		d.store.pending[index].contents = version.applyBatch(batch)
	}
}

// RollBackStore gives a disk that is not in use the store of an earlier Clone, and keeps its log.
func (d *Disk) RollBackStore(earlier *Disk) { d.store = earlier.Clone().store }

// DamageLog loses count records of a disk that is not in use, and keeps the newest keptCount.
func (d *Disk) DamageLog(count, keptCount int) {
	end := max(len(d.log.records)-keptCount, 0)
	clear(d.log.records[max(end-count, 0):end])
}

// GetIntegrity implements storage.Store.
func (s *Store) GetIntegrity() storage.Integrity {
	if !s.isDamageKnown {
		return storage.Integrity{}
	}
	return storage.Integrity{Damage: s.getVersion(s.publishedCount).damage}
}

func (s *Store) checkRange(keyRange storage.KeyRange) error {
	if s.err != nil {
		return s.err
	}
	err := s.getVersion(s.publishedCount).damage.CheckRange(keyRange)
	s.isDamageKnown = s.isDamageKnown || err != nil
	return err
}

// GetDamage implements storage.Log.
func (l *Log) GetDamage() (damage storage.LogDamage) {
	for index, record := range l.records {
		if record == nil {
			damage = storage.LogDamage{Position: l.firstPosition + storage.Position(index), Reason: "injected damage"}
		}
	}
	return damage
}
