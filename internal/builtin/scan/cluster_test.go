package scan_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

// startCluster returns a cluster of siteCount sites, a runner for it, and the initial topology of its first three sites.
func startCluster(t *testing.T, siteCount int) (*fencetxtest.Cluster, scan.Runner, *topology.Topology) {
	cluster := fencetxtest.Start(t, fencetx.Application{Registry: fencetx.NewRegistry()}, fencetxtest.Options{SiteCount: siteCount, StableLeaders: true})
	var sites []topology.SiteSpec
	for _, site := range cluster.GetSites()[:3] {
		sites = append(sites, topology.SiteSpec{Name: site, Nodes: []string{site}, ShardCount: 1, CoordinatorCount: 1})
	}
	staleLayout, err := topology.Build(sites, func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	service := rpc.NewTransactionServiceClient(http.DefaultClient, cluster.GetURL(0))
	run := func(ctx context.Context, _ protocol.RequestKind, procedure string, arguments []byte) ([]byte, clock.Timestamp, error) {
		for {
			response, err := service.Run(ctx, connect.NewRequest(&rpc.RunRequest{Procedure: procedure, Arguments: arguments, Snapshot: &rpc.Snapshot{}}))
			if err == nil {
				return response.Msg.Result, clock.Timestamp(response.Msg.Timestamp), nil
			}
			if err = connecterror.Decode(err, false); fencetx.GetRetryClass(err) == fencetx.RetryNever {
				return nil, 0, err
			}
		}
	}
	return cluster, run, staleLayout
}

func TestClusterSnapshotOmitsShard(t *testing.T) {
	_, run, staleLayout := startCluster(t, 4)
	snapshot, err := scan.OpenCluster(t.Context(), run, staleLayout)
	if err == nil {
		snapshot.Close()
	}
	if !errors.Is(err, fencetx.ErrUnavailable) || !strings.Contains(err.Error(), "omit shard site-04/") {
		t.Errorf("error is %v, expected a refusal that names the shard of site-04", err)
	}
}

func TestScanWithOldShardMapFails(t *testing.T) {
	cluster, run, staleLayout := startCluster(t, 3)
	operator := admin.NewClient(cluster.GetURL(0))
	if err := operator.SplitShard(t.Context(), "site-02/shard-1", ""); err != nil {
		t.Fatal("setup:", err)
	}
	response, err := operator.GetTopology(t.Context())
	changes, decodeErr := admin.DecodeChanges(response)
	// The nodes of staleLayout have other names.
	changes[0].Creators = topology.Creators{}
	newLayout, applyErr := staleLayout.ApplyChanges(changes...)
	if err := errors.Join(err, decodeErr, applyErr); err != nil {
		t.Fatal("setup:", err)
	}
	layout := staleLayout
	snapshot, pinned, err := scan.OpenWithNewestMap(t.Context(), func() *topology.Topology { return layout }, func(used *topology.Topology) (*scan.Snapshot, error) {
		layout = newLayout
		return scan.Open(t.Context(), run, scan.Range{Shards: keyspace.GetOwners(used, used.ListOwners("site-02")...), Prefix: protocol.NewPrefix(protocol.SpaceSite, "")})
	})
	if err != nil {
		t.Fatalf("the scan was not repeated with the new map: %v", err)
	}
	defer snapshot.Close()
	if pinned != newLayout {
		t.Errorf("the snapshot has only the shards %v of the old map", snapshot.ListShards())
	}
}
