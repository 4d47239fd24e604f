package backup

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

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

// One transaction writes the markers of all shards, but a forced recovery may take some shards back to an earlier one.

const maxParallelMarkerReads = 16

// clusterMarker is the state of a restore, as the markers of all shards show it.
type clusterMarker struct {
	protocol.RestoreMarker
	// reopenedShards is empty unless the restore had finished. It then has the shards that have lost its end. The
	// others serve applications, so the restore must neither close nor change them.
	reopenedShards []ident.GroupID
}

// combineMarkers takes the marker of each of shards.
func combineMarkers(shards []ident.GroupID, markers []protocol.RestoreMarker) clusterMarker {
	combined := clusterMarker{RestoreMarker: protocol.SelectLatestMarker(markers)}
	if combined.State != protocol.RestoreFinished {
		return combined
	}
	for index, marker := range markers {
		if marker.IsUnfinished() {
			combined.State, combined.reopenedShards = protocol.RestoreStarted, append(combined.reopenedShards, shards[index])
		}
	}
	return combined
}

// includesShard reports whether the restore writes shard.
func (m clusterMarker) includesShard(shard ident.GroupID) bool {
	return len(m.reopenedShards) == 0 || slices.Contains(m.reopenedShards, shard)
}

func readShardMarker(ctx context.Context, snapshot *scan.Snapshot, shard ident.GroupID) (protocol.RestoreMarker, error) {
	data, err := readValue(ctx, snapshot, shard, protocol.RestoreKey)
	return protocol.DecodeRestoreMarker(protocol.Value{Bytes: data}), err
}

func readClusterMarker(ctx context.Context, snapshot *scan.Snapshot) (clusterMarker, error) {
	shards := snapshot.ListShards()
	markers := make([]protocol.RestoreMarker, len(shards))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelMarkerReads)
	for index, shard := range shards {
		group.Go(func() (err error) {
			markers[index], err = readShardMarker(ctx, snapshot, shard)
			return err
		})
	}
	err := group.Wait()
	return combineMarkers(shards, markers), err
}

// locateMarker returns the shard whose marker orders the changes of all markers.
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

// advanceMarker writes the markers of the shards. Its lock on the topology excludes the addition of a site or a shard.
func advanceMarker(a nodeapi.Activity, layout *topology.Topology, next protocol.RestoreMarker) error {
	if err := topologyrecord.ConfirmShards(a.GetContext(), a.Access, layout); err != nil {
		return err
	}
	read := protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: protocol.RestoreKey}
	if _, err := a.Access(a.GetContext(), locateMarker(layout), read); err != nil {
		return err
	}
	shards := layout.GetShards("")
	results, err := runAtShards(a, shards, read)
	if err != nil {
		return err
	}
	current := combineMarkers(shards, container.ConvertSlice(results, func(result []byte) protocol.RestoreMarker {
		return protocol.DecodeRestoreMarker(protocol.DecodeOperationResult(result))
	}))
	if next, err = selectMarker(current.RestoreMarker, next); err != nil {
		return err
	}
	if len(current.reopenedShards) > 0 {
		shards = current.reopenedShards
	}
	_, err = runAtShards(a, shards, protocol.Operation{Kind: protocol.OperationPut, Key: protocol.RestoreKey, Value: next.EncodeValue()})
	return err
}

func runAtShards(a nodeapi.Activity, shards []ident.GroupID, operation protocol.Operation) (results [][]byte, _ error) {
	var w wire.Writer
	protocol.PutOperation(&w, &operation)
	return scan.RunCalls(a, container.ConvertSlice(shards, func(shard ident.GroupID) nodeapi.Call {
		return nodeapi.Call{Shard: shard, IsOperation: true, Arguments: w.Data}
	}))
}

// lockMarker returns an error unless shard has an unfinished restore of backupID, which it then keeps until a ends.
func lockMarker(a nodeapi.Activity, shard ident.GroupID, backupID string) error {
	stored, err := a.Access(a.GetContext(), shard, protocol.Operation{Kind: protocol.OperationGet, Key: protocol.RestoreKey})
	if err != nil {
		return err
	}
	return checkUnfinished(protocol.DecodeRestoreMarker(stored), backupID)
}
