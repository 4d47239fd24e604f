// Package idfloor encodes the floors below which request IDs have expired (rule N6).
//
// Invariant: the floors of a global partition are one record whose own name hashes to that partition. Whatever moves,
// copies or restores records by their names therefore keeps each floor with the IDs that it covers.
package idfloor

import (
	"strconv"
	"sync"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// ReasonExpired is the reason of the error for an ID whose outcome is no longer known.
const ReasonExpired = "id_expired"

// uuidLength is the length of a UUID's text, and uuidLayout has an x for each hexadecimal digit of a UUIDv7.
const (
	uuidLayout = "xxxxxxxx-xxxx-7xxx-xxxx-xxxxxxxxxxxx"
	uuidLength = len(uuidLayout)
	// The epoch ends before versionIndex.
	versionIndex, variantIndex = 14, 19
)

// Epoch is the creation time in an ID, in Unix milliseconds.
type Epoch int64

// NewExpiredError returns the error for an ID whose outcome is no longer known.
func NewExpiredError(name string) *txerror.Error {
	err := txerror.New(txerror.InvalidArgument, "%s: the outcome of %.80q is no longer known, and it cannot take effect again", ReasonExpired, name)
	err.Reason = ReasonExpired
	return err
}

// ExtractUUID returns the ID in a key that ParseKey accepts.
func ExtractUUID(key protocol.Key) string { return key.Name[max(len(key.Name)-uuidLength, 0):] }

// ParseEpoch returns the epoch of id if that is a UUIDv7 with hyphens, in either letter case.
func ParseEpoch(id string) (epoch Epoch, hasEpoch bool) {
	if len(id) != uuidLength || id[versionIndex] != uuidLayout[versionIndex] || decodeDigit(id[variantIndex])>>2 != 0b10 {
		return 0, false
	}
	for index := range uuidLength {
		switch digit := decodeDigit(id[index]); {
		case uuidLayout[index] == '-' && id[index] == '-':
		case uuidLayout[index] == '-' || digit < 0:
			return 0, false
		case index < versionIndex:
			epoch = epoch<<4 | Epoch(digit)
		}
	}
	return epoch, true
}

// decodeDigit returns -1 for a character that is not a hexadecimal digit.
func decodeDigit(character byte) int {
	switch lower := character | 0x20; {
	case character >= '0' && character <= '9':
		return int(character - '0')
	case lower >= 'a' && lower <= 'f':
		return int(lower-'a') + 10
	default:
		return -1
	}
}

// ID is a key that a floor can cover.
type ID struct {
	// Prefix is the key without its UUID. Each prefix has its own floors.
	Prefix    protocol.Key
	Epoch     Epoch
	Partition int
}

// ParseKey reports whether key is a global record or an idempotency key whose name ends with a UUIDv7.
func ParseKey(key protocol.Key) (_ ID, hasEpoch bool) {
	start := len(key.Name) - uuidLength
	if start < 0 || key.Space != protocol.SpaceGlobal && key.Space != protocol.SpaceSystem {
		return ID{}, false
	}
	epoch, hasEpoch := ParseEpoch(key.Name[start:])
	if !hasEpoch {
		return ID{}, false
	}
	return ID{Prefix: protocol.Key{Space: key.Space, Name: key.Name[:start]}, Epoch: epoch, Partition: shardmap.GetPartition(key.Name)}, true
}

// getNames returns, for each partition, the lowest decimal number that hashes to it. That is part of the disk format.
var getNames = sync.OnceValue(func() []string {
	names := make([]string, shardmap.PartitionCount)
	for number, missingCount := 0, len(names); missingCount > 0; number++ {
		name := strconv.Itoa(number)
		if partition := shardmap.GetPartition(name); names[partition] == "" {
			names[partition] = name
			missingCount--
		}
	}
	return names
})

// GetKey returns the key of the record that has the Floors of partition.
func GetKey(partition int) protocol.Key {
	return protocol.Key{Space: protocol.SpaceFloor, Name: getNames()[partition]}
}

// Floors is the value of a partition's record: a key and an epoch for each prefix that has a floor.
type Floors []byte

// GetFloor returns 0 for a prefix without a floor.
func (f Floors) GetFloor(prefix protocol.Key) Epoch {
	_, _, floor := f.findEntry(prefix)
	return floor
}

// Covers reports whether id, which is of the partition of f, has expired unless it has a record.
func (f Floors) Covers(id ID) bool { return id.Epoch < f.GetFloor(id.Prefix) }

// Raise returns a copy of f in which the floor of prefix is at least floor.
func (f Floors) Raise(prefix protocol.Key, floor Epoch) Floors {
	start, end, current := f.findEntry(prefix)
	w := wire.Writer{Data: f[:start:start]}
	w.PutByte(byte(prefix.Space))
	w.PutString(prefix.Name)
	w.PutInt(int64(max(current, floor)))
	return append(w.Data, f[end:]...)
}

// findEntry returns the bounds of the entry of prefix, which are those of the end of f if it has none.
func (f Floors) findEntry(prefix protocol.Key) (start, end int, floor Epoch) {
	r := wire.Reader{Data: f}
	for r.Err == nil && r.HasMore() {
		start = len(f) - len(r.Data)
		space, name, epoch := protocol.Space(r.GetByte()), r.GetBytes(), Epoch(r.GetInt())
		if space == prefix.Space && string(name) == prefix.Name {
			return start, len(f) - len(r.Data), epoch
		}
	}
	return len(f), len(f), 0
}
