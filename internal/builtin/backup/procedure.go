package backup

import (
	"bytes"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// ProcedureName is the name of RunProcedure.
const ProcedureName = protocol.RestoreProcedure

// The first byte of the arguments of RunProcedure.
const (
	// requestMarker is followed by the next value of the marker.
	requestMarker byte = iota
	// requestBatch is followed by a backup's ID and the result of putRecords.
	requestBatch
	// requestShard is followed by a backup's ID and records of the hosting shard.
	requestShard
	// requestLegacyID is followed by a value for legacyIDKey. The result is the stored value.
	requestLegacyID
	// requestAncestors is followed by a backup's ID and the value of ancestorsKey.
	requestAncestors
)

// EncodeMarkerRequest returns the arguments of the transaction that advances a restore to next.
func EncodeMarkerRequest(next protocol.RestoreMarker) []byte {
	return append([]byte{requestMarker}, next.EncodeValue().Bytes...)
}

// EncodeBatchRequest returns the arguments of the transaction that restores records from a page of site.
func EncodeBatchRequest(backupID, site string, records []protocol.Record) []byte {
	w := wire.Writer{Data: []byte{requestBatch}}
	w.PutString(backupID)
	putRecords(&w, site, records)
	return w.Data
}

// RunProcedure executes one transaction of a restore.
func RunProcedure(a nodeapi.Activity, layout *topology.Topology, arguments []byte) ([]byte, error) {
	r := &wire.Reader{Data: arguments}
	switch r.GetByte() {
	case requestMarker:
		if r.HasMore() {
			return nil, advanceMarker(a, layout, protocol.DecodeRestoreMarker(protocol.Value{Bytes: r.Data}))
		}
	case requestBatch:
		backupID := r.GetString()
		if site, records := getRecords(r); r.Err == nil {
			return nil, writeBatch(a, layout, backupID, site, records)
		}
	case requestShard:
		backupID := r.GetString()
		if records := protocol.GetRecords(r); r.Err == nil {
			return nil, writeAtShard(a, backupID, records)
		}
	case requestLegacyID:
		if legacyID := r.GetFixed(); legacyID > legacyNonce {
			return putIfAbsent(a, layout, legacyIDKey, encodeIdentities(legacyID))
		}
	case requestAncestors:
		if backupID := r.GetString(); r.Err == nil {
			if err := lockMarker(a, locateMarker(layout), backupID); err != nil {
				return nil, err
			}
			return putIfAbsent(a, layout, ancestorsKey, r.Data)
		}
	}
	return nil, newMalformedRequest()
}

// newMalformedRequest has the message with which every release refuses an unknown kind of request.
func newMalformedRequest() *txerror.Error {
	return txerror.New(txerror.InvalidArgument, "arguments of procedure %q are malformed", ProcedureName)
}

// locateRecord returns the shard of a record in a page of site, or 0 for an unknown site.
func locateRecord(layout *topology.Topology, site string, record protocol.Record) ident.GroupID {
	return layout.LocateKey(getOwner(site, record.Key), record.Key.GetHashedName())
}

// writeBatch places records in this cluster's shards.
func writeBatch(a nodeapi.Activity, layout *topology.Topology, backupID, site string, records []protocol.Record) error {
	var calls []nodeapi.Call
	indexes := map[ident.GroupID]int{}
	for _, record := range records {
		shard := locateRecord(layout, site, record)
		if shard == 0 {
			return txerror.New(txerror.InvalidArgument, "site %.64q is unknown", site)
		}
		if _, exists := indexes[shard]; !exists {
			w := wire.Writer{Data: []byte{requestShard}}
			w.PutString(backupID)
			indexes[shard], calls = len(calls), append(calls, nodeapi.Call{Shard: shard, Procedure: ProcedureName, Arguments: w.Data})
		}
		call := &calls[indexes[shard]]
		w := wire.Writer{Data: call.Arguments}
		protocol.PutRecord(&w, record)
		call.Arguments = w.Data
	}
	_, err := scan.RunCalls(a, calls)
	return err
}

// writeAtShard locks the shard's marker, so that a delayed batch cannot undo what an application writes after the
// restore. It replaces no record, because release 0.1.0 let applications write during an unfinished restore.
func writeAtShard(a nodeapi.Activity, backupID string, records []protocol.Record) error {
	if err := lockMarker(a, a.GetShard(), backupID); err != nil {
		return err
	}
	for _, record := range records {
		// The stored value would otherwise keep the whole frame in memory.
		value := protocol.Value{Kind: record.Value.Kind, Counter: record.Value.Counter, Bytes: bytes.Clone(record.Value.Bytes)}
		_, err := a.Access(a.GetContext(), a.GetShard(), protocol.Operation{Kind: protocol.OperationInsert, Key: record.Key, Value: value})
		if err != nil {
			return err
		}
	}
	return nil
}
