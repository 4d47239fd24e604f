package idempotency

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// RecordOverheadBytes is the size of a record without its result.
const RecordOverheadBytes = sha256.Size + 8

// Tombstone is the value of a key whose outcome is no longer known, and that no floor covers (rule N6).
const Tombstone = "\x00"

// IsTombstone reports whether value is Tombstone.
func IsTombstone(value []byte) bool { return string(value) == Tombstone }

// errorFlag is the bit of the stored creation time that marks a record with an error.
const errorFlag = 1 << 63

// currentHashFlag is the bit of the stored creation time that marks a hash without empty lists, and with embedded pointers.
const currentHashFlag = 1 << 62

// encodedZerosFlag is the bit that marks, together with currentHashFlag, a hash of Invocation.ComputeHash.
const encodedZerosFlag = 1 << 61

// Record is what a key's first commit stores. Its fields are in the order of the disk format.
type Record struct {
	// Hash is that of the Invocation.
	Hash [sha256.Size]byte
	// HasEarlierHash reports that an earlier release computed Hash, perhaps from another canonical form.
	HasEarlierHash bool
	// HasEncodedZeros reports that the canonical form of Hash kept each zero in quotes or in an encoding of its own.
	HasEncodedZeros bool
	// CreatedAt is from the coordinator's wall clock, because a fence timestamp means nothing after a restore.
	CreatedAt time.Time
	Result    []byte
	// Err, if not nil, is stored in place of Result.
	Err *txerror.Error
}

// Encode returns the stored value.
func (r Record) Encode() []byte {
	createdAt, answer := uint64(max(r.CreatedAt.UnixMilli(), 0)), r.Result
	if !r.HasEarlierHash {
		createdAt |= currentHashFlag
		if !r.HasEncodedZeros {
			createdAt |= encodedZerosFlag
		}
	}
	if r.Err != nil {
		var w wire.Writer
		protocol.PutError(&w, r.Err)
		createdAt, answer = createdAt|errorFlag, w.Data
	}
	return slices.Concat(r.Hash[:], binary.LittleEndian.AppendUint64(nil, createdAt), answer)
}

// DecodeRecord is the inverse of Encode. The result aliases value.
func DecodeRecord(key string, value []byte) (Record, error) {
	if IsTombstone(value) {
		return Record{}, idfloor.NewExpiredError(key)
	}
	if len(value) < RecordOverheadBytes {
		return Record{}, txerror.New(txerror.Internal, "record of idempotency key %.64q has %d bytes, expected at least %d",
			key, len(value), RecordOverheadBytes)
	}
	createdAt := binary.LittleEndian.Uint64(value[sha256.Size:])
	record := Record{Hash: [sha256.Size]byte(value), HasEarlierHash: createdAt&currentHashFlag == 0,
		HasEncodedZeros: createdAt&encodedZerosFlag == 0,
		CreatedAt:       time.UnixMilli(int64(createdAt &^ (errorFlag | currentHashFlag | encodedZerosFlag)))}
	if createdAt&errorFlag == 0 {
		record.Result = value[RecordOverheadBytes:]
		return record, nil
	}
	r := wire.Reader{Data: value[RecordOverheadBytes:]}
	record.Err = protocol.GetError(&r)
	if r.Err != nil || record.Err == nil {
		return Record{}, txerror.New(txerror.Internal, "record of idempotency key %.64q has a malformed error", key)
	}
	return record, nil
}
