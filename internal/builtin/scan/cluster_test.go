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
	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

func TestClusterSnapshotOmitsShard(t *testing.T) {
	cluster := fencetxtest.Start(t, fencetx.Application{Registry: fencetx.NewRegistry()}, fencetxtest.Options{SiteCount: 4, StableLeaders: true})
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
	snapshot, err := scan.OpenCluster(t.Context(), run, staleLayout)
	if err == nil {
		snapshot.Close()
	}
	if !errors.Is(err, fencetx.ErrUnavailable) || !strings.Contains(err.Error(), "omit shard site-04/") {
		t.Errorf("error is %v, expected a refusal that names the shard of site-04", err)
	}
}
