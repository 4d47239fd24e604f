package backup_test

import (
	"context"
	"io"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func wipeNodes(cluster *fencetxtest.Cluster) {
	for index := range cluster.GetNodeCount() {
		cluster.WipeNode(index)
	}
}

// restartNodes starts the nodes from firstIndex on, and waits for the cluster.
func restartNodes(cluster *fencetxtest.Cluster, firstIndex int) {
	for index := firstIndex; index < cluster.GetNodeCount(); index++ {
		cluster.RestartNode(index)
	}
	cluster.WaitReady()
}

// putMarker writes one record, and repeats that after an unknown outcome.
func putMarker(ctx context.Context, client *fencetx.Client) error {
	return fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
		return tx.PutCounter(ctx, fencetx.Key{Name: "marker"}, 1)
	}, fencetx.WithIdempotent())
}

func TestClientAcceptsAnotherInstance(t *testing.T) {
	virtualtest.Run(t, testClientAcceptsAnotherInstance)
}

func testClientAcceptsAnotherInstance(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{FixedPlacement: true})
	checkRefused := func(client *fencetx.Client) {
		t.Helper()
		_, err := client.WriteBackup(ctx, io.Discard, nil)
		fixture.CheckError(t, err, fencetx.ErrClusterReplaced)
		fixture.CheckError(t, putMarker(ctx, client), fencetx.ErrClusterReplaced)
		fixture.CheckCounters(ctx, t, cluster.Dial(), map[fencetx.Key]int64{{Name: "marker"}: fixture.Absent})
	}
	first, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: []string{cluster.GetURL(0)}, DisableDiscovery: true})
	fixture.RequireNoError(t, err)
	defer func() { fixture.RequireNoError(t, first.Close()) }()
	// One emptied node joins the same instance.
	cluster.WipeNode(0)
	cluster.RestartNode(0)
	fixture.RequireNoError(t, putMarker(ctx, first))

	wipeNodes(cluster)
	cluster.RestartNode(0)
	// The new instance does not exist before all nodes run.
	second := cluster.Dial(0)
	restartNodes(cluster, 1)
	checkRefused(first)
	fixture.RequireNoError(t, putMarker(ctx, second))

	wipeNodes(cluster)
	restartNodes(cluster, 0)
	checkRefused(second)
}
