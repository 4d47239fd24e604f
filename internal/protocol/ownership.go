package protocol

import (
	"math"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// OwnershipKey names the record, in each shard, that a move of records writes (rule S2). A shard that no move has named has none.
var OwnershipKey = Key{Space: SpaceMetadata, Name: "ownership"}

// ErrWrongShard matches the error of a read whose shard has another ownership than its caller expected. The read has had no effect.
var ErrWrongShard = &txerror.Error{Code: txerror.Unavailable, Reason: "wrong_shard", Message: "wrong shard"}

// NewWrongShardError returns an error that matches ErrWrongShard.
func NewWrongShardError(format string, arguments ...any) *txerror.Error {
	err := txerror.New(ErrWrongShard.Code, format, arguments...)
	err.Reason = ErrWrongShard.Reason
	return err
}

// AnyEpoch, in place of an expected epoch, selects whatever a shard owns.
const AnyEpoch = math.MaxUint32

// Owner is a shard, with the epoch of the ownership that a read of many records expects. A read covers each record
// exactly once if it has the owners of one version of the topology.
type Owner struct {
	Shard ident.GroupID
	Epoch uint64
}

// IsMovable reports whether a hash selects the shard of the records of s. Any other record belongs to the shard that has it.
func (s Space) IsMovable() bool { return s < SpaceCount && s != SpaceMetadata }

// OwnsKey reports whether a shard with ownership serves key.
func OwnsKey(ownership *shardmap.Ownership, key Key) bool {
	return !key.Space.IsMovable() || ownership.Contains(!key.Space.BelongsToSite(), key.GetHashedName())
}

// EncodeOwnership returns the value of the record OwnershipKey.
func EncodeOwnership(ownership shardmap.Ownership) Value {
	var w wire.Writer
	w.PutUint(ownership.Epoch)
	w.PutUint(ownership.Range.Lower)
	w.PutUint(ownership.Range.Upper)
	w.PutBytes(ownership.Partitions)
	return Value{Kind: ValueBytes, Bytes: w.Data}
}

// DecodeOwnership is the inverse of EncodeOwnership. The result aliases value. An absent value gives the zero Ownership.
func DecodeOwnership(value Value) shardmap.Ownership {
	r := wire.Reader{Data: value.Bytes}
	return shardmap.Ownership{Epoch: r.GetUint(), Range: shardmap.HashRange{Lower: r.GetUint(), Upper: r.GetUint()}, Partitions: r.GetBytes()}
}
