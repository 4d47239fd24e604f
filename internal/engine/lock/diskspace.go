package lock

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxFullDiskGrowthBytes lets a record change its state on a full disk, as a booking does at its cancel.
const maxFullDiskGrowthBytes = 64

var errDiskFull = &txerror.Error{Code: txerror.Overloaded, RetryAfter: time.Second,
	Message: "the shard takes no new data, because the disks of its nodes are full"}

// admitOnFullDisk reports whether access, which sees the value current, adds no data of an application. A transaction
// that frees records may write anything, because its rule may have to record what it frees.
func admitOnFullDisk(access *Access, current protocol.Value) bool {
	operation, t := &access.Operation, access.Transaction
	t.freesRecords = t.freesRecords || operation.Key == protocol.FreedBytesKey
	isAbsent := current.Kind == protocol.ValueAbsent
	switch {
	case t.freesRecords || operation.Key.Space == protocol.SpaceMetadata || operation.Key.Space == protocol.SpaceFloor:
		return true
	case operation.Kind == protocol.OperationPut && operation.Value.Kind != protocol.ValueAbsent:
		return !isAbsent && len(operation.Value.Bytes) <= len(current.Bytes)+maxFullDiskGrowthBytes
	default:
		return !isAbsent || operation.Kind != protocol.OperationInsert && operation.Kind != protocol.OperationAdd
	}
}
