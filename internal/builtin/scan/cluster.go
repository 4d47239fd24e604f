package scan

import (
	"context"
	"slices"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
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
	snapshot, err := pinViews(ctx, run, Range{Shards: keyspace.GetOwners(layout, layout.ListServingShards()...)}, pin)
	if err != nil {
		return nil, err
	}
	if err := snapshot.checkSites(ctx, layout); err != nil {
		snapshot.Close()
		return nil, err
	}
	return snapshot, nil
}

func (s *Snapshot) checkSites(ctx context.Context, layout *topology.Topology) error {
	for record, err := range s.Iterate(ctx, Range{Shards: keyspace.GetOwners(layout, topologyrecord.Shard), Prefix: protocol.NewPrefix(topologyrecord.Key.Space, topologyrecord.Key.Name)}) {
		if err != nil {
			return err
		}
		if err := topologyrecord.CheckSites(record.Value.Bytes, layout); err != nil {
			return err
		}
	}
	return nil
}

// NewCheckedProcedure returns RunProcedure with a check that the pin of a whole cluster names every shard of getLayout.
func NewCheckedProcedure(getLayout func() *topology.Topology) func(nodeapi.Activity, []byte) ([]byte, error) {
	return func(a nodeapi.Activity, arguments []byte) ([]byte, error) {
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

func checkShards(layout *topology.Topology, owners []protocol.Owner) error {
	shards := keyspace.GetShardIDs(owners)
	slices.Sort(shards)
	for _, shard := range layout.ListServingShards() {
		if _, isListed := slices.BinarySearch(shards, shard); !isListed {
			return newStaleMapError("the snapshot would omit shard " + layout.GetGroup(shard).Name + ", which the client has not learned of")
		}
	}
	return nil
}
