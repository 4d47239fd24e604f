package scan

import (
	"context"
	"errors"
	"slices"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// OpenCluster pins every record of the cluster. It fails if layout lacks a site that exists at the
// snapshot's timestamp, because the snapshot would omit that site's records.
func OpenCluster(ctx context.Context, run Runner, layout *topology.Topology) (*Snapshot, error) {
	return pinCluster(ctx, run, layout, actionPin)
}

// OpenIncompleteCluster is OpenCluster for a cluster that may have an unfinished restore.
func OpenIncompleteCluster(ctx context.Context, run Runner, layout *topology.Topology) (*Snapshot, error) {
	return pinCluster(ctx, run, layout, actionPinIncomplete)
}

func pinCluster(ctx context.Context, run Runner, layout *topology.Topology, pin action) (*Snapshot, error) {
	snapshot, err := pinViews(ctx, run, Range{Shards: layout.GetShards("")}, pin)
	if errors.Is(err, errShardOmitted) {
		// The client learns of an added site soon.
		return nil, txerror.New(txerror.Unavailable, "%v", err)
	} else if err != nil {
		return nil, err
	}
	if err := snapshot.checkSites(ctx, layout); err != nil {
		snapshot.Close()
		return nil, err
	}
	return snapshot, nil
}

func (s *Snapshot) checkSites(ctx context.Context, layout *topology.Topology) error {
	for record, err := range s.Iterate(ctx, Range{Shards: []ident.GroupID{topologyrecord.Shard}, Prefix: protocol.NewPrefix(topologyrecord.Key.Space, topologyrecord.Key.Name)}) {
		if err != nil {
			return err
		}
		if err := topologyrecord.CheckSites(record.Value.Bytes, layout); err != nil {
			return err
		}
	}
	return nil
}

// errShardOmitted is not retryable, because a repeat of the request has the same shards.
var errShardOmitted = &txerror.Error{Code: txerror.InvalidArgument, Reason: "shard_omitted", Message: "shard omitted"}

// NewCheckedProcedure returns RunProcedure with a check that the pin of a whole cluster names every shard of getLayout.
func NewCheckedProcedure(getLayout func() *topology.Topology) func(hosting.Activity, []byte) ([]byte, error) {
	return func(a hosting.Activity, arguments []byte) ([]byte, error) {
		q, err := decodeRequest(arguments)
		if err == nil && (q.action == actionPin || q.action == actionPinIncomplete) && q.prefix == "" && len(q.shards) > 0 {
			err = checkShards(getLayout(), q.shards)
		}
		if err != nil {
			return nil, err
		}
		return RunProcedure(a, arguments)
	}
}

func checkShards(layout *topology.Topology, shards []ident.GroupID) error {
	slices.Sort(shards)
	for _, shard := range layout.GetShards("") {
		if _, isListed := slices.BinarySearch(shards, shard); !isListed {
			err := *errShardOmitted
			err.Message = "the snapshot would omit shard " + layout.GetGroup(shard).Name + ", which the client has not learned of"
			return &err
		}
	}
	return nil
}
