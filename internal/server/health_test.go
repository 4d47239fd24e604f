package server

import (
	"net/http"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting for %s", description)
		}
	}
}

func TestLivenessFailsWhileAnExecutorIsBlocked(t *testing.T) {
	layout := newLayout(t, false)
	server := startServer(t, layout, 0)
	startServer(t, layout, 1)
	startServer(t, layout, 2)
	checkNoError(t, layout.Bootstrap(t.Context()))
	waitUntil(t, "readiness", func() bool { return server.hasEnoughReplicas(true) })
	release := make(chan struct{})
	defer close(release)
	go server.Submit(&protocol.Request{Kind: protocol.RequestRun, Procedure: "absent"}, func(protocol.Response) { <-release })
	waitUntil(t, "the stall", func() bool { return server.getExecutors().isStalled() && server.loopStall.isStalled() })
	checkResponse(t, http.DefaultClient, newRequest(t, "GET", layout.Nodes[0].URL+"/livez"),
		http.StatusServiceUnavailable, "engine: failed\nexecutors: failed")
}

func TestReadinessSurvivesTheOutageOfAFewGroups(t *testing.T) {
	const siteCount = 6
	options := devcluster.Options{DataDirectory: t.TempDir(), SiteCount: siteCount}
	checkNoError(t, options.RoundTrips.UnmarshalText([]byte("1ms-3ms")))
	layout, err := devcluster.NewLayout(options)
	checkNoError(t, err)
	t.Cleanup(func() { checkNoError(t, layout.Close()) })
	var servers []*Server
	for index := range siteCount {
		servers = append(servers, startServer(t, layout, index))
	}
	checkNoError(t, layout.Bootstrap(t.Context()))
	for _, server := range servers {
		waitUntil(t, "readiness", func() bool { return server.hasEnoughReplicas(true) })
	}
	// The groups of the second site lose two replicas. Those of the first and the last keep a quorum.
	for _, server := range servers[1:3] {
		server.isDraining.Store(true)
		checkNoError(t, server.Shutdown(t.Context()))
	}
	waitUntil(t, "a confined outage", func() bool { return !servers[0].hasEnoughReplicas(true) && servers[0].hasEnoughReplicas(false) })
	url := layout.Nodes[0].URL + "/readyz"
	checkResponse(t, http.DefaultClient, newRequest(t, "GET", url), http.StatusOK, "replicas: ok")
	checkResponse(t, http.DefaultClient, newRequest(t, "GET", url+"?strict"), http.StatusServiceUnavailable, "replicas: failed")
}
