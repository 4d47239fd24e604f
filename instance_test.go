package fencetx_test

import (
	"context"
	"io"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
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
	return runRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
		return tx.PutCounter(ctx, fencetx.Key{Name: "marker"}, 1)
	}, fencetx.WithIdempotent())
}

func TestClientAcceptsAnotherInstance(t *testing.T) {
	virtualtest.Run(t, testClientAcceptsAnotherInstance)
}

func testClientAcceptsAnotherInstance(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{FixedPlacement: true})
	checkRefused := func(client *fencetx.Client) {
		t.Helper()
		_, err := client.WriteBackup(ctx, io.Discard, nil)
		checkError(t, err, fencetx.ErrClusterReplaced)
		checkError(t, putMarker(ctx, client), fencetx.ErrClusterReplaced)
		checkCounters(ctx, t, cluster.Dial(), map[fencetx.Key]int64{{Name: "marker"}: absent})
	}
	first, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: []string{cluster.GetURL(0)}, DisableDiscovery: true})
	requireNoError(t, err)
	defer func() { requireNoError(t, first.Close()) }()
	// One emptied node joins the same instance.
	cluster.WipeNode(0)
	cluster.RestartNode(0)
	requireNoError(t, putMarker(ctx, first))

	wipeNodes(cluster)
	cluster.RestartNode(0)
	// The new instance does not exist before all nodes run.
	second := cluster.Dial(0)
	restartNodes(cluster, 1)
	checkRefused(first)
	requireNoError(t, putMarker(ctx, second))

	wipeNodes(cluster)
	restartNodes(cluster, 0)
	checkRefused(second)
}
