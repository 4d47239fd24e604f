package protocol

import "github.com/galloway-freight/fencetx/txerror"

// Space separates the records of a shard by their origin.
type Space uint8

// The key spaces. Their values are part of the disk format.
const (
	// SpaceSite has the records that belong to the shard's site.
	SpaceSite Space = iota
	// SpaceGlobal has the records that hash to a global partition.
	SpaceGlobal
	// SpaceSystem has the library's own records, which are placed like global ones.
	SpaceSystem
	// SpaceMetadata has records about the cluster itself. They stay at the shard that they were written to, and no backup has them.
	SpaceMetadata
	// SpaceTimer has the durable timers, which are placed like global records. NewTimerKey returns their keys.
	SpaceTimer
	// SpaceSiteAffinity and SpaceGlobalAffinity have the records that an affinity places. NewApplicationKey returns their keys.
	SpaceSiteAffinity
	SpaceGlobalAffinity
	// SpaceFloor has the floors of request IDs, which are placed like global records. Package idfloor returns their keys.
	SpaceFloor
	// SpaceCount is the number of spaces that have records.
	SpaceCount
	// SpaceRange has no records. A lock on one of its keys locks a range of another space.
	SpaceRange Space = 128
)

// Key names a record within a shard.
type Key struct {
	Space Space
	Name  string
}

// ValueKind is the type of a record.
type ValueKind uint8

// The value kinds. Their values are part of the disk format.
const (
	ValueAbsent ValueKind = iota
	ValueBytes
	ValueCounter
)

// Value is the content of a record. Bytes is immutable.
type Value struct {
	Kind    ValueKind
	Counter int64
	Bytes   []byte
}

// OperationKind selects what an Operation does.
type OperationKind uint8

// The operation kinds.
const (
	// OperationGet reads under a shared lock, or from the snapshot.
	OperationGet OperationKind = iota + 1
	// OperationGetForUpdate reads under an exclusive lock.
	OperationGetForUpdate
	// OperationPut stores Value. An absent Value deletes the record.
	OperationPut
	// OperationAdd adds Delta to a counter, under an escrow lock, if the result is in [Floor, Ceiling].
	OperationAdd
	// OperationInsert is OperationPut if the record is absent, and OperationGet otherwise.
	OperationInsert
)

// ReasonSkipped is the reason of the conflict with which Operation.SkipsLocked fails.
const ReasonSkipped = "skipped"

// ReasonWithdrawn is the reason of the conflict with which a required operation stops waiting.
const ReasonWithdrawn = "withdrawn"

// Operation is one access to a record.
type Operation struct {
	Kind OperationKind
	// NoWait makes the operation fail with a conflict where it would wait for another transaction.
	NoWait bool
	// SkipsLocked makes it fail with ReasonSkipped at an unprepared exclusive lock of an interactive transaction.
	SkipsLocked bool
	// IsRequired marks an Add or an Insert without whose write the transaction cannot commit.
	IsRequired            bool
	Key                   Key
	Value                 Value
	Delta, Floor, Ceiling int64
}

// Validate returns an error if the operation is malformed or past a limit.
func (o *Operation) Validate() *txerror.Error {
	switch name := o.Key.Name; {
	case o.Kind < OperationGet || o.Kind > OperationInsert || o.Key.Space >= SpaceCount || o.Value.Kind > ValueCounter:
		return txerror.New(txerror.InvalidArgument, "operation kind %d, key space %d or value kind %d is unknown", o.Kind, o.Key.Space, o.Value.Kind)
	case len(name) == 0 || len(name) > MaxKeyBytes:
		return txerror.New(txerror.InvalidArgument, "key name has %d bytes, outside the range 1 to %d", len(name), MaxKeyBytes)
	case len(o.Value.Bytes) > MaxValueBytes:
		return txerror.New(txerror.InvalidArgument, "value of record %q has %d bytes, above the limit %d", name, len(o.Value.Bytes), MaxValueBytes)
	case o.Kind == OperationAdd && o.Floor > o.Ceiling:
		return txerror.New(txerror.InvalidArgument, "floor %d is above ceiling %d for counter %q", o.Floor, o.Ceiling, name)
	case o.IsRequired && o.Kind != OperationAdd && o.Kind != OperationInsert:
		return txerror.New(txerror.InvalidArgument, "operation on record %q is required, but is neither an Add nor an Insert", name)
	default:
		return nil
	}
}
