// Package membership changes the nodes and sites of a running cluster, and the members of its groups.
//
// Nodes and sites are one record: the list of all changes since the cluster's creation. An ordinary transaction
// appends to it, on the condition that no other change came first. A group's members are its descriptor, in its
// own log. Controller turns an operator's goal into changes and placements, and each group's leader runs a
// Reconciler towards its placement. Neither keeps any state.
package membership

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// Shard stores the record Key. It is the first shard of the first site.
	Shard ident.GroupID = 1
	// ProcedureName is that of RunProcedure. No network client may call it, because it does not validate changes.
	ProcedureName = "fencetx.topology"

	formatVersion = 1
)

// Key names the record of the committed topology. A backup omits its space.
var Key = protocol.Key{Space: protocol.SpaceMetadata, Name: "topology"}

// EncodeChanges returns the value of the record Key, which is also the form in which a node stores its topology.
func EncodeChanges(changes []topology.Change) []byte {
	w := wire.Writer{Data: []byte{formatVersion}}
	topology.PutChanges(&w, changes)
	return w.Data
}

// DecodeChanges is the inverse of EncodeChanges. An empty value has no changes.
func DecodeChanges(value []byte) ([]topology.Change, error) {
	if len(value) == 0 {
		return nil, nil
	}
	if value[0] != formatVersion {
		return nil, fmt.Errorf("the topology has format version %d, expected %d", value[0], formatVersion)
	}
	r := wire.Reader{Data: value[1:]}
	changes := topology.GetChanges(&r)
	return changes, r.Err
}

// DecodeVersion returns the number of changes in value without decoding them.
func DecodeVersion(value []byte) int {
	r := wire.Reader{Data: value}
	r.GetByte()
	return r.GetCount()
}

// newCommitRequest returns the transaction that replaces current with next. If they are equal, it
// only confirms that current is the newest version.
func newCommitRequest(current, next *topology.Topology) *protocol.Request {
	var w wire.Writer
	w.PutUint(uint64(current.GetVersion()))
	return &protocol.Request{Kind: protocol.RequestRun, Procedure: ProcedureName, Arguments: append(w.Data, EncodeChanges(next.Changes)...)}
}

// RunProcedure executes the transaction that commits a topology.
func RunProcedure(a *activity.Activity, arguments []byte) ([]byte, error) {
	r := wire.Reader{Data: arguments}
	expectedVersion := r.GetUint()
	stored, err := a.Access(a.GetContext(), Shard, protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: Key})
	if err != nil {
		return nil, err
	}
	// The record is older than the cluster file after a cluster was started again with empty disks.
	storedVersion := DecodeVersion(stored.Bytes)
	if uint64(storedVersion) > expectedVersion {
		return nil, txerror.New(txerror.Conflict, "the topology has version %d, expected %d", storedVersion, expectedVersion)
	}
	if DecodeVersion(r.Data) > storedVersion {
		_, err = a.Access(a.GetContext(), Shard, protocol.Operation{Kind: protocol.OperationPut, Key: Key, Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: r.Data}})
	}
	return nil, err
}
