package backup

import (
	"bytes"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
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
	// requestShard is followed by records of the hosting shard.
	requestShard
	// requestLegacyID is followed by a value for legacyIDKey. The result is the stored value.
	requestLegacyID
	// requestAncestors is followed by a backup's ID and the value of ancestorsKey.
	requestAncestors
)

// locateMarker returns the shard whose marker orders the transactions of a restore. The others have copies.
func locateMarker(layout *topology.Topology) ident.GroupID {
	// Metadata stays at its shard when the partition of its name moves.
	return layout.GetInitial().LocateKey("", protocol.RestoreKey.Name)
}

// checkUnfinished returns an error unless m is that of an unfinished restore of backupID.
func checkUnfinished(m protocol.RestoreMarker, backupID string) error {
	switch {
	case m.State == protocol.RestoreAbsent:
		return txerror.New(txerror.InvalidArgument, "the restore of backup %.64s has not started", backupID)
	case !m.IsUnfinished():
		return newTargetNotEmpty("the cluster is not empty: its restore of backup %s has finished, and this is backup %.64s", m.BackupID, backupID)
	case m.BackupID != backupID:
		return newTargetNotEmpty("the cluster is not empty: it has an unfinished restore of backup %s, and this is backup %.64s", m.BackupID, backupID)
	default:
		return nil
	}
}

// selectMarker returns the marker that follows current on a request for next. A delayed request takes no restore back.
func selectMarker(current, next protocol.RestoreMarker) (protocol.RestoreMarker, error) {
	isBeforeStart := next.State == protocol.RestorePrepared || next.State == protocol.RestoreAbsent
	switch {
	case current == next || current.State == protocol.RestoreAbsent && isBeforeStart:
		return next, nil
	case current.State == protocol.RestoreStarted && isBeforeStart:
		return current, checkUnfinished(current, next.BackupID)
	default:
		return next, checkUnfinished(current, next.BackupID)
	}
}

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
		if records := protocol.GetRecords(r); r.Err == nil {
			return nil, writeAtShard(a, records)
		}
	case requestLegacyID:
		if legacyID := r.GetFixed(); legacyID > legacyNonce {
			return putIfAbsent(a, layout, legacyIDKey, encodeIdentities(legacyID))
		}
	case requestAncestors:
		if backupID := r.GetString(); r.Err == nil {
			if err := lockMarker(a, layout, backupID); err != nil {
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

// advanceMarker writes the marker of every shard. Its lock on the topology excludes the addition of a site or a shard.
func advanceMarker(a nodeapi.Activity, layout *topology.Topology, next protocol.RestoreMarker) error {
	if err := topologyrecord.ConfirmShards(a.GetContext(), a.Access, layout); err != nil {
		return err
	}
	operation := protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: protocol.RestoreKey}
	stored, err := a.Access(a.GetContext(), locateMarker(layout), operation)
	if err != nil {
		return err
	}
	next, err = selectMarker(protocol.DecodeRestoreMarker(stored), next)
	if err != nil {
		return err
	}
	var w wire.Writer
	protocol.PutOperation(&w, &protocol.Operation{Kind: protocol.OperationPut, Key: protocol.RestoreKey, Value: next.EncodeValue()})
	_, err = scan.RunCalls(a, container.ConvertSlice(layout.GetShards(""), func(shard ident.GroupID) nodeapi.Call {
		return nodeapi.Call{Shard: shard, IsOperation: true, Arguments: w.Data}
	}))
	return err
}

// writeBatch places records in this cluster's shards. It locks the marker, so that a delayed batch
// cannot overwrite what an application writes after the restore.
func writeBatch(a nodeapi.Activity, layout *topology.Topology, backupID, site string, records []protocol.Record) error {
	var calls []nodeapi.Call
	indexes := map[ident.GroupID]int{}
	for _, record := range records {
		shard := layout.LocateKey(getOwner(site, record.Key), record.Key.GetHashedName())
		if shard == 0 {
			return txerror.New(txerror.InvalidArgument, "site %.64q is unknown", site)
		}
		if _, exists := indexes[shard]; !exists {
			indexes[shard], calls = len(calls), append(calls, nodeapi.Call{Shard: shard, Procedure: ProcedureName, Arguments: []byte{requestShard}})
		}
		call := &calls[indexes[shard]]
		w := wire.Writer{Data: call.Arguments}
		protocol.PutRecord(&w, record)
		call.Arguments = w.Data
	}
	// A child that fails without a wait fails a, so the calls need none.
	a.StartCalls(calls)
	return lockMarker(a, layout, backupID)
}

// lockMarker returns an error unless the restore of backupID is unfinished, which it then stays until a ends.
func lockMarker(a nodeapi.Activity, layout *topology.Topology, backupID string) error {
	stored, err := a.Access(a.GetContext(), locateMarker(layout), protocol.Operation{Kind: protocol.OperationGet, Key: protocol.RestoreKey})
	if err != nil {
		return err
	}
	return checkUnfinished(protocol.DecodeRestoreMarker(stored), backupID)
}

// writeAtShard replaces no record, because release 0.1.0 let applications write during an unfinished restore.
func writeAtShard(a nodeapi.Activity, records []protocol.Record) error {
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
