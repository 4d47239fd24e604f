package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

var (
	// ErrDamaged matches the error of a read whose result could differ from what was written. The store stays usable.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrInterrupted matches the error of an Iterator that the store has ended to confine damage. A new one may succeed.
	ErrInterrupted = errors.New("the store was reopened")
)

// IsFatal reports whether the result of a read is an error after which the node must stop.
func IsFatal(err error) bool {
	return err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrInterrupted)
}

// LogDamage describes the synced records that a Log has lost.
type LogDamage struct {
	// Position is 0 for an intact log. Otherwise no record above it is lost.
	Position Position
	Reason   string
}

// Integrity is what a Store knows about the condition of its files.
type Integrity struct {
	Damage DamageList
	// ScrubbedBytes and ScrubPassCount count the scrub's work since the store was opened.
	ScrubbedBytes, ScrubPassCount int64
	// ScrubProgress is the verified fraction of the current pass, or 1 between two passes.
	ScrubProgress float64
	// DamagedFileCount counts the damaged files since the store was opened, also those that it has rewritten itself.
	DamagedFileCount int64
}

// DamagedRange has keys whose stored values are unknown. Reads of them fail until a batch deletes or salvages the range.
type DamagedRange struct {
	KeyRange
	Reason string
}

// DamageList is an immutable list of ranges, which may overlap.
type DamageList []DamagedRange

// HasOverlap reports whether r and other have a key in common.
func (r KeyRange) HasOverlap(other KeyRange) bool {
	return bytes.Compare(r.Lower, other.Upper) < 0 && bytes.Compare(other.Lower, r.Upper) < 0
}

// GetPointRange returns the range that contains only key.
func GetPointRange(key []byte) KeyRange {
	return KeyRange{Lower: key, Upper: append(slices.Clip(key), 0)}
}

// CheckRange returns an error that matches ErrDamaged if a key of keyRange is damaged.
func (l DamageList) CheckRange(keyRange KeyRange) error {
	for _, damaged := range l {
		if damaged.HasOverlap(keyRange) {
			return fmt.Errorf("%w: %s", ErrDamaged, damaged.Reason)
		}
	}
	return nil
}

// ApplyBatch returns the damage that remains after batch.
func (l DamageList) ApplyBatch(batch Batch) DamageList {
	return l.SubtractRanges(batch.DeleteRanges...).SubtractRanges(batch.SalvageRanges...)
}

// SubtractRanges returns the damage outside keyRanges.
func (l DamageList) SubtractRanges(keyRanges ...KeyRange) DamageList {
	for _, removed := range keyRanges {
		var rest DamageList
		for _, damaged := range l {
			if !damaged.HasOverlap(removed) {
				rest = append(rest, damaged)
				continue
			}
			for _, part := range [...]KeyRange{{damaged.Lower, removed.Lower}, {removed.Upper, damaged.Upper}} {
				if bytes.Compare(part.Lower, part.Upper) < 0 {
					rest = append(rest, DamagedRange{KeyRange: part, Reason: damaged.Reason})
				}
			}
		}
		l = rest
	}
	return l
}

// The keys of one replica start with ReplicaKeyTag and have their first ReplicaPrefixBytes in common. A Store keeps
// them in files of their own, so that a damaged file affects one replica.
const (
	ReplicaKeyTag      = 'g'
	ReplicaPrefixBytes = 5
)
