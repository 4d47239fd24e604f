package main

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
)

// startCluster returns a cluster whose three sites have 64 CPUs each, and 0, 4 and 8 GPUs.
func startCluster(t *testing.T, options fencetxtest.Options) (*fencetxtest.Cluster, *fencetx.Client) {
	t.Helper()
	cluster := fencetxtest.Start(t, newApplication(), options)
	client := cluster.Dial()
	if err := createSamplePools(t.Context(), client, cluster.GetSites()); err != nil {
		t.Fatal(err)
	}
	return cluster, client
}

func checkPool(t *testing.T, client *fencetx.Client, site string, expected Resources) {
	t.Helper()
	if pool, err := getPool.Run(t.Context(), client, site, fencetx.WithSnapshot()); err != nil || pool.Resources != expected {
		t.Errorf("pool of %s = %+v, %v; expected %+v", site, pool.Resources, err, expected)
	}
}

func TestAbortedChildReturnsItsCPUs(t *testing.T) { synctest.Test(t, testAbortedChildReturnsItsCPUs) }

func testAbortedChildReturnsItsCPUs(t *testing.T) {
	cluster, client := startCluster(t, fencetxtest.Options{})
	job := Job{"job-1", cluster.GetSites(), Resources{8, 2}}
	for range 2 {
		if allocation, err := submitJob.Run(t.Context(), client, job); err != nil || allocation.Site != "site-02" {
			t.Fatalf("allocation = %+v, %v; expected site-02", allocation, err)
		}
	}
	checkPool(t, client, "site-01", Resources{64, 0})
	checkPool(t, client, "site-02", Resources{56, 2})

	cluster.StopNode(1)
	for range 2 {
		if _, err := finishJob.Run(t.Context(), client, job.ID, fencetx.WithIdempotent()); err != nil {
			t.Fatal(err)
		}
	}
	checkPool(t, client, "site-02", Resources{64, 4})
}

func TestConcurrentJobsTakeEachGPUOnce(t *testing.T) {
	synctest.Test(t, testConcurrentJobsTakeEachGPUOnce)
}

func testConcurrentJobsTakeEachGPUOnce(t *testing.T) {
	cluster, client := startCluster(t, fencetxtest.Options{StableLeaders: true})
	var runningCount atomic.Int64
	var submissions sync.WaitGroup
	for index := range 20 {
		submissions.Go(func() {
			_, err := submitJob.Run(t.Context(), client, Job{fmt.Sprint("job-", index), cluster.GetSites(), Resources{2, 1}}, fencetx.WithIdempotent())
			if err == nil {
				runningCount.Add(1)
			} else if !errors.Is(err, errNoCapacity) {
				t.Error(err)
			}
		})
	}
	submissions.Wait()
	if count := runningCount.Load(); count != 12 {
		t.Errorf("running job count = %d; expected 12", count)
	}
	checkPool(t, client, "site-01", Resources{64, 0})
	checkPool(t, client, "site-02", Resources{56, 0})
	checkPool(t, client, "site-03", Resources{48, 0})
}

func TestClientCannotCreateResources(t *testing.T) {
	synctest.Test(t, testClientCannotCreateResources)
}

func testClientCannotCreateResources(t *testing.T) {
	_, client := startCluster(t, fencetxtest.Options{StableLeaders: true})
	if _, err := submitJob.Run(t.Context(), client, Job{"job-1", []string{"site-01"}, Resources{1, -1}}); !errors.Is(err, errInvalidResources) {
		t.Errorf("negative gpuCount: error = %v; expected %v", err, errInvalidResources)
	}
	if _, err := changePool.Run(t.Context(), client, Pool{"site-01", Resources{1, 1}}); !errors.Is(err, fencetx.ErrPermissionDenied) {
		t.Errorf("internal procedure: error = %v; expected permission_denied", err)
	}
	checkPool(t, client, "site-01", Resources{64, 0})
}
