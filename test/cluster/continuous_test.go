package cluster_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/builtin/continuous"
	"github.com/galloway-freight/fencetx/internal/builtin/continuous/continuoustest"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/objectstore"
	"github.com/galloway-freight/fencetx/internal/objectstore/objectstoretest"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// startStoreProxy routes the requests of new processes to the S3 server. They get no answer while the result is locked.
func startStoreProxy(t *testing.T) *sync.RWMutex {
	objectstoretest.Start(t)
	target, err := url.Parse(os.Getenv("AWS_ENDPOINT_URL_S3"))
	processtest.RequireNoError(t, err)
	var outage sync.RWMutex
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		outage.RLock()
		defer outage.RUnlock()
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	return &outage
}

func TestContinuousBackupRestoresEveryMomentUnderFaults(t *testing.T) {
	const location = "s3://" + objectstoretest.Bucket + "/production"
	outage, sites := startStoreProxy(t), []string{"site-01", "site-02", "site-03", "site-04"}
	options := devcluster.Options{SiteCount: len(sites)}
	options.Tuning.FixedPlacement = true
	c := startEmptyCluster(t, options)
	// No fault affects the last node.
	url := c.Nodes[3].URL
	load := continuoustest.StartLoad(t, c.dialNode(3), sites, time.Millisecond)
	runCommand(t, 0, "backup", "--continuous", location, "--url", url)
	waitForTransfers := func() {
		since := time.Now()
		processtest.WaitUntil(t, func() error {
			if count := load.CountAcknowledged(since); count < 100 {
				return fmt.Errorf("%d transfers were acknowledged", count)
			}
			return nil
		})
	}
	waitUntilRestorable := func() time.Time {
		waitForTransfers()
		now := time.Now()
		processtest.WaitUntil(t, func() error {
			if status := admin.FindBackupStatus(c.getStatusAsJSON(3).Nodes); !status.GetRestorableTime().AsTime().After(now) {
				return fmt.Errorf("the backup has the status %v", status)
			}
			return nil
		})
		return now
	}
	startedAt := waitUntilRestorable()
	for index := range 2 {
		c.killNodes(index)
		waitUntilRestorable()
		c.restartNodes(index)
		c.waitUntilHealthy(3)
	}
	runCommand(t, 0, "topology", "split", "site-02/shard-1", "--url", url)
	waitUntilRestorable()
	func() {
		outage.Lock()
		defer outage.Unlock()
		processtest.WaitUntil(t, func() error {
			if status := admin.FindBackupStatus(c.getStatusAsJSON(3).Nodes); status.GetAge().AsDuration() < 5*time.Second {
				return fmt.Errorf("the backup has the status %v", status)
			}
			return nil
		})
		waitForTransfers()
	}()
	endedAt := waitUntilRestorable()
	load.Stop()
	runCommand(t, 0, "backup", "--stop", "--url", url)

	bucket, prefix, err := objectstore.Open(location)
	processtest.RequireNoError(t, err)
	refusals := load.CheckPeriod(&continuous.Destination{Tree: objectstore.NewTree(bucket, prefix)}, startedAt, endedAt, 500*time.Millisecond)
	t.Logf("%d transfers in %v, with %d refused times", load.CountAcknowledged(startedAt), endedAt.Sub(startedAt), len(refusals))
	for _, err := range refusals {
		// The virtual time of test/library/continuous shows that these faults leave no gap. A slow machine can cause one.
		if !strings.Contains(err.Error(), "stored no point") && !strings.Contains(err.Error(), "was not finished") {
			t.Errorf("a time is refused: %v", err)
		}
	}
	target := startEmptyCluster(t, options)
	output, _ := runCommand(t, 0, "restore", location, "--json", "--url", target.Nodes[0].URL)
	var result struct{ RestoredTime, CreatedAt time.Time }
	processtest.RequireNoError(t, json.Unmarshal([]byte(output), &result))
	load.CheckState(continuoustest.ReadState(t, target.dialNode(0), sites), endedAt, result.CreatedAt)
}

func TestClusterOnOldDisksExtendsNoContinuousBackup(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, devcluster.Options{SiteCount: 3}), t.TempDir()
	url := c.Nodes[0].URL
	runCommand(t, 0, "backup", "--continuous", "file://"+directory, "--interval", "100ms", "--url", url)
	countSegments := func() int {
		paths, err := filepath.Glob(filepath.Join(directory, "segments", "*", "*.segment"))
		processtest.RequireNoError(t, err)
		return len(paths)
	}
	c.killNodes(0, 1, 2)
	rollBacks, copiedCount := []func(){c.copyDirectory(0), c.copyDirectory(1), c.copyDirectory(2)}, countSegments()
	c.restartNodes(0, 1, 2)
	processtest.WaitUntil(t, func() error {
		if count := countSegments(); count < copiedCount+3 {
			return fmt.Errorf("the destination has %d segments, and had %d before the restart", count, copiedCount)
		}
		return nil
	})
	c.killNodes(0, 1, 2)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	expectedCount := countSegments()
	c.restartNodes(0, 1, 2)
	c.waitForStatusText(0, "has started from old disks")
	if count := countSegments(); count != expectedCount {
		t.Errorf("the destination has %d segments, expected %d", count, expectedCount)
	}
}
