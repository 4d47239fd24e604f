package scan

import (
	"context"
	"slices"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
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

// GetGeneration returns the counter and the nonce of the generation of a snapshot of the whole cluster. Both are 0
// before the first forced recovery, and if the node's release does not report them.
func (s *Snapshot) GetGeneration() (counter, nonce uint64) {
	r := wire.Reader{Data: s.pinResult}
	return r.GetUint(), r.GetFixed()
}

// NewCheckedProcedure returns RunProcedure with a check that the pin of a whole cluster names every shard of getLayout.
// The result of such a pin has the node's generation.
func NewCheckedProcedure(getLayout func() *topology.Topology) func(nodeapi.Activity, []byte) ([]byte, error) {
	return func(a nodeapi.Activity, arguments []byte) ([]byte, error) {
		q, err := decodeRequest(arguments)
		if err != nil {
			return nil, err
		}
		if q.action != actionPin && q.action != actionPinIncomplete || q.prefix != "" || len(q.shards) == 0 {
			return RunProcedure(a, arguments)
		}
		if err := checkShards(getLayout(), q.shards); err != nil {
			return nil, err
		}
		var w wire.Writer
		if counter, nonce := a.GetGeneration(); counter > 0 {
			w.PutUint(counter)
			w.PutFixed(nonce)
		}
		_, err = RunProcedure(a, arguments)
		return w.Data, err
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
