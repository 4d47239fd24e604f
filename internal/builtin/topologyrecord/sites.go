package topologyrecord

import (
	"context"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// Invariant: a site is reported as unknown only after ConfirmSites or ConfirmSitesBySnapshot has succeeded, because
// the topology of a node or a client may be stale.

const (
	// SitesProcedureName is that of ListAddedSites.
	SitesProcedureName  = "fencetx.sites"
	confirmationTimeout = 5 * time.Second
)

// AccessFunc runs an operation in a transaction.
type AccessFunc func(ctx context.Context, shard ident.GroupID, operation protocol.Operation) (protocol.Value, error)

// ConfirmSites is CheckSites for the record that the transaction of access reads.
func ConfirmSites(ctx context.Context, access AccessFunc, layout *topology.Topology) error {
	stored, err := access(ctx, Shard, protocol.Operation{Kind: protocol.OperationGet, Key: Key})
	if err != nil {
		return err
	}
	return CheckSites(stored.Bytes, layout)
}

// ConfirmShards is ConfirmSites, and also requires that layout has every shard and that no split is unfinished.
func ConfirmShards(ctx context.Context, access AccessFunc, layout *topology.Topology) error {
	stored, err := access(ctx, Shard, protocol.Operation{Kind: protocol.OperationGet, Key: Key})
	if err == nil {
		err = CheckSites(stored.Bytes, layout)
	}
	if err != nil {
		return err
	}
	changes, _ := DecodeChanges(stored.Bytes) // CheckSites has reported the error.
	for _, change := range changes[min(layout.GetVersion(), len(changes)):] {
		if change.Kind == topology.ChangeAddGroup {
			return txerror.New(txerror.Unavailable, "the node has not learned of the topology change %q yet", change)
		}
	}
	shards := layout.GetShards("")
	if index := slices.IndexFunc(shards, layout.IsSplitUnfinished); index >= 0 {
		return txerror.New(txerror.Unavailable, "the split that creates shard %s is unfinished", layout.GetGroup(shards[index]).Name)
	}
	return nil
}

// ListAddedSites returns the record Key with only the names of the added sites, because any client may call it.
func ListAddedSites(a nodeapi.Activity, _ []byte) ([]byte, error) {
	stored, err := a.Access(a.GetContext(), Shard, protocol.Operation{Kind: protocol.OperationGet, Key: Key})
	if err != nil {
		return nil, err
	}
	changes, err := DecodeChanges(stored.Bytes)
	var additions []topology.Change
	for _, change := range changes {
		if change.Kind == topology.ChangeAddSite {
			additions = append(additions, topology.Change{Kind: change.Kind, Site: change.Site})
		}
	}
	return EncodeChanges(additions), err
}

// ConfirmSitesBySnapshot is ConfirmSites in a fresh snapshot of its own.
func ConfirmSitesBySnapshot(ctx context.Context, dispatcher nodeapi.Dispatcher, layout *topology.Topology) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	response := dispatcher.Dispatch(ctx, protocol.Request{Kind: protocol.RequestRunSnapshot, Procedure: SitesProcedureName, Timeout: confirmationTimeout})
	if response.Err != nil {
		return txerror.New(txerror.Unavailable,
			"the request names a site that may have joined the cluster, and the read of the topology failed: %v", response.Err)
	}
	return CheckSites(response.Result, layout)
}
