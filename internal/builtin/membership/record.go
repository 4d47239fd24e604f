// Package membership changes the nodes and sites of a running cluster, and the members of its groups.
//
// Nodes and sites are one record: the list of all changes since the cluster's creation. An ordinary transaction
// appends to it, on the condition that no other change came first. A group's members are its descriptor, in its
// own log. Controller turns an operator's goal into changes and placements, and each group's leader runs a
// Reconciler towards its placement. Neither keeps any state.
package membership

import (
	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
	"slices"
)

const (
	// ProcedureName is that of RunProcedure. No network client may call it, because it does not validate changes.
	ProcedureName = "fencetx.topology"
)

// NewCommitRequest returns the transaction that replaces current with next. If they are equal, it
// only confirms that current is the newest version.
func NewCommitRequest(current, next *topology.Topology) *protocol.Request {
	var w wire.Writer
	w.PutUint(uint64(current.GetVersion()))
	// source is the shard of which next adds a split, or 0.
	var source ident.GroupID
	if len(next.Groups) > len(current.Groups) {
		source = next.Groups[len(current.Groups)].Source
	}
	w.PutUint32(uint32(source))
	return &protocol.Request{Kind: protocol.RequestRun, Procedure: ProcedureName, Arguments: append(w.Data, topologyrecord.EncodeChanges(next.Changes)...)}
}

// RunProcedure executes the transaction that commits a topology.
func RunProcedure(a *activity.Activity, arguments []byte) ([]byte, error) {
	r := wire.Reader{Data: arguments}
	expectedVersion, source := r.GetUint(), ident.GroupID(r.GetUint32())
	stored, err := a.Access(a.GetContext(), topologyrecord.Shard, protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: topologyrecord.Key})
	if err != nil {
		return nil, err
	}
	// The record is older than the cluster file after a cluster was started again with empty disks.
	storedVersion := topologyrecord.DecodeVersion(stored.Bytes)
	if uint64(storedVersion) > expectedVersion {
		return nil, txerror.New(txerror.Conflict, "the topology has version %d, expected %d", storedVersion, expectedVersion)
	}
	if err := checkNoRestore(a, r.Data, int(expectedVersion), source); err != nil {
		return nil, err
	}
	if topologyrecord.DecodeVersion(r.Data) > storedVersion {
		_, err = a.Access(a.GetContext(), topologyrecord.Shard,
			protocol.Operation{Kind: protocol.OperationPut, Key: topologyrecord.Key, Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: r.Data}})
	}
	return nil, err
}

// checkNoRestore refuses the groups that encodedChanges adds after version during a restore, because a new shard would
// have no marker. In turn, the transaction that writes the markers reads the topology.
func checkNoRestore(a *activity.Activity, encodedChanges []byte, version int, source ident.GroupID) error {
	changes, err := topologyrecord.DecodeChanges(encodedChanges)
	if err != nil || !slices.ContainsFunc(changes[min(version, len(changes)):], topology.Change.AddsGroups) {
		return err
	}
	shards := []ident.GroupID{topologyrecord.Shard}
	if source != 0 {
		// A forced recovery can take a split's source back into a restore that the other shards have finished.
		shards = append(shards, source)
	}
	for _, shard := range slices.Compact(shards) {
		stored, err := a.Access(a.GetContext(), shard, protocol.Operation{Kind: protocol.OperationGet, Key: protocol.RestoreKey})
		if err != nil {
			return err
		}
		if marker := protocol.DecodeRestoreMarker(stored); marker.IsUnfinished() {
			return marker.NewRefusal(txerror.Unavailable)
		}
	}
	return nil
}
