// Package upgrade stores the cluster version: in one committed record, and in a file of each data directory.
//
// Invariant: neither version falls, and the record reaches a version only after every node's file requires it.
package upgrade

import (
	"encoding/binary"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// ProcedureName is that of RunProcedure. No network client may call it, because it does not ask the nodes.
const ProcedureName = "fencetx.cluster_version"

var recordKey = protocol.Key{Space: protocol.SpaceMetadata, Name: "version"}

func encodeNumber(number version.Number) []byte { return binary.AppendUvarint(nil, uint64(number)) }

// DecodeResult returns the committed version from the result of RunProcedure, or 0 if none was ever committed.
func DecodeResult(result []byte) version.Number {
	number, _ := binary.Uvarint(result)
	return version.Number(number)
}

// NewRequest returns the transaction that raises the record to at least minVersion. With 0 it only reads.
func NewRequest(minVersion version.Number) *protocol.Request {
	return &protocol.Request{Kind: protocol.RequestRun, Procedure: ProcedureName, Arguments: encodeNumber(minVersion)}
}

// RunProcedure executes the transaction of NewRequest.
func RunProcedure(a *activity.Activity, arguments []byte) ([]byte, error) {
	operation := protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: recordKey}
	if DecodeResult(arguments) == 0 {
		operation.Kind = protocol.OperationGet
	}
	stored, err := a.Access(a.GetContext(), topologyrecord.Shard, operation)
	if err != nil || DecodeResult(stored.Bytes) >= DecodeResult(arguments) {
		return stored.Bytes, err
	}
	operation.Kind, operation.Value = protocol.OperationPut, protocol.Value{Kind: protocol.ValueBytes, Bytes: arguments}
	_, err = a.Access(a.GetContext(), topologyrecord.Shard, operation)
	return arguments, err
}
