package backup

import (
	"bytes"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// ProcedureName is the name of RunProcedure.
const ProcedureName = protocol.OperatorPrefix + "restore"

// The first byte of the arguments of RunProcedure.
const (
	// requestMarker is followed by the next value of the marker.
	requestMarker byte = iota
	// requestBatch is followed by a backup's ID and the result of putRecords.
	requestBatch
	// requestShard is followed by records of the hosting shard.
	requestShard
)

// markerKey names the record that says which backup a cluster was restored from.
var markerKey = protocol.Key{Space: protocol.SpaceMetadata, Name: "restore"}

// restoreState is part of the disk format.
type restoreState uint8

const (
	restoreAbsent restoreState = iota
	restoreStarted
	restoreFinished
)

// marker is stored as its state and then the ID.
type marker struct {
	state    restoreState
	backupID string
}

func locateMarker(layout *topology.Topology) ident.GroupID {
	return layout.LocateKey("", markerKey.Name)
}

func decodeMarker(value protocol.Value) marker {
	if len(value.Bytes) == 0 {
		return marker{}
	}
	return marker{restoreState(value.Bytes[0]), string(value.Bytes[1:])}
}

// checkStarted returns an error unless the restore of backupID has started and has not finished.
func (m marker) checkStarted(backupID string) error {
	switch m.state {
	case restoreAbsent:
		return txerror.New(txerror.InvalidArgument, "the restore of backup %.64s has not started", backupID)
	case restoreStarted:
		if m.backupID == backupID {
			return nil
		}
		return newTargetNotEmpty("the cluster is not empty: it has an unfinished restore of backup %s, and this is backup %.64s", m.backupID, backupID)
	default:
		return newTargetNotEmpty("the cluster is not empty: its restore of backup %s has finished, and this is backup %.64s", m.backupID, backupID)
	}
}

func encodeMarkerRequest(next marker) []byte {
	return append([]byte{requestMarker, byte(next.state)}, next.backupID...)
}

func encodeBatchRequest(backupID, site string, records []protocol.Record) []byte {
	w := wire.Writer{Data: []byte{requestBatch}}
	w.PutString(backupID)
	putRecords(&w, site, records)
	return w.Data
}

// RunProcedure executes one transaction of a restore.
func RunProcedure(a hosting.Activity, layout *topology.Topology, arguments []byte) error {
	r := &wire.Reader{Data: arguments}
	switch r.GetByte() {
	case requestMarker:
		if r.HasMore() {
			return advanceMarker(a, layout, protocol.Value{Kind: protocol.ValueBytes, Bytes: bytes.Clone(r.Data)})
		}
	case requestBatch:
		backupID := r.GetString()
		if site, records := getRecords(r); r.Err == nil {
			return writeBatch(a, layout, backupID, site, records)
		}
	case requestShard:
		if records := protocol.GetRecords(r); r.Err == nil {
			return writeAtShard(a, records)
		}
	}
	return txerror.New(txerror.InvalidArgument, "arguments of procedure %q are malformed", ProcedureName)
}

// advanceMarker starts or finishes a restore. A repeat changes nothing.
func advanceMarker(a hosting.Activity, layout *topology.Topology, next protocol.Value) error {
	stored, err := a.Access(a.GetContext(), locateMarker(layout), protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: markerKey})
	if err != nil || bytes.Equal(stored.Bytes, next.Bytes) {
		return err
	}
	if current := decodeMarker(stored); current.state != restoreAbsent {
		if err := current.checkStarted(decodeMarker(next).backupID); err != nil {
			return err
		}
	}
	_, err = a.Access(a.GetContext(), locateMarker(layout), protocol.Operation{Kind: protocol.OperationPut, Key: markerKey, Value: next})
	return err
}

// writeBatch places records in this cluster's shards. It locks the marker, so that a delayed batch
// cannot overwrite what an application writes after the restore.
func writeBatch(a hosting.Activity, layout *topology.Topology, backupID, site string, records []protocol.Record) error {
	var calls []hosting.Call
	indexes := map[ident.GroupID]int{}
	for _, record := range records {
		shard := layout.LocateKey(getOwner(site, record.Key), record.Key.Name)
		if shard == 0 {
			return txerror.New(txerror.InvalidArgument, "site %.64q is unknown", site)
		}
		if _, exists := indexes[shard]; !exists {
			indexes[shard], calls = len(calls), append(calls, hosting.Call{Shard: shard, Procedure: ProcedureName, Arguments: []byte{requestShard}})
		}
		call := &calls[indexes[shard]]
		w := wire.Writer{Data: call.Arguments}
		protocol.PutRecord(&w, record)
		call.Arguments = w.Data
	}
	// A child that fails without a wait fails a, so the calls need none.
	a.StartCalls(calls)
	stored, err := a.Access(a.GetContext(), locateMarker(layout), protocol.Operation{Kind: protocol.OperationGet, Key: markerKey})
	if err != nil {
		return err
	}
	return decodeMarker(stored).checkStarted(backupID)
}

func writeAtShard(a hosting.Activity, records []protocol.Record) error {
	for _, record := range records {
		// The stored value would otherwise keep the whole frame in memory.
		record.Value.Bytes = bytes.Clone(record.Value.Bytes)
		if _, err := a.Access(a.GetContext(), a.GetShard(), protocol.Operation{Kind: protocol.OperationPut, Key: record.Key, Value: record.Value}); err != nil {
			return err
		}
	}
	return nil
}
