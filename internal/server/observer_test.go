package server

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

func countGoroutines(functions ...string) (count int) {
	stacks := make([]byte, 8<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		hasAll := true
		for _, function := range functions {
			hasAll = hasAll && strings.Contains(stack, function)
		}
		if hasAll {
			count++
		}
	}
	return count
}

// checkOneObserverWaits blocks the engine, and calls each of observations many times. Each waits in waitFunction.
func checkOneObserverWaits(t *testing.T, waitFunction string, observations ...func(*Server)) {
	const callCount, callerFunction = 20, ".checkOneObserverWaits.func"
	layout := newLayout(t, false)
	server := startServer(t, layout, 0)
	startServer(t, layout, 1)
	startServer(t, layout, 2)
	checkNoError(t, layout.Bootstrap(t.Context()))
	waitUntil(t, "readiness", func() bool { return server.hasEnoughReplicas(true) })
	var observers sync.WaitGroup
	defer observers.Wait()
	isBlocked, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	go server.Submit(&protocol.Request{Kind: protocol.RequestRun, Procedure: "absent"}, func(protocol.Response) {
		close(isBlocked)
		<-release
	})
	<-isBlocked
	for range callCount {
		for _, observe := range observations {
			observers.Go(func() { observe(server) })
		}
	}
	waitUntil(t, "the observers", func() bool { return countGoroutines(callerFunction, waitFunction) == callCount*len(observations) })
	if count := countGoroutines(callerFunction, "(*Engine).", waitFunction); count > 1 {
		t.Errorf("%d observers wait for the mutexes of the engine, expected at most 1", count)
	}
}

func TestReadinessProbesShareOneWaitForTheEngine(t *testing.T) {
	checkOneObserverWaits(t, ".observeEngine", func(server *Server) {
		server.serveReadiness(httptest.NewRecorder(), httptest.NewRequest("GET", "/readyz", nil))
	})
}

func TestInspectionsShareOneWaitForTheEngine(t *testing.T) {
	checkOneObserverWaits(t, "server.adminService.", func(server *Server) {
		_, _ = adminService{server}.GetLoad(t.Context(), connect.NewRequest(&adminv1.GetLoadRequest{}))
	}, func(server *Server) {
		target := &adminv1.Target{ClusterId: server.config.Cluster.ID, Node: server.config.Name}
		_, _ = adminService{server}.ListTransactions(t.Context(), connect.NewRequest(&adminv1.ListTransactionsRequest{Target: target}))
	})
}

func TestHealthCheckDecompressesOnlyItsLimit(t *testing.T) {
	layout := newLayout(t, false)
	startServer(t, layout, 0)
	for paddingBytes, expected := range map[int]string{1: "NOT_SERVING", 1 << 20: fmt.Sprintf("size %d ", maxServiceQueryBytes+1)} {
		var body bytes.Buffer
		compressor := gzip.NewWriter(&body)
		_, err := io.WriteString(compressor, "{}"+strings.Repeat(" ", paddingBytes))
		checkNoError(t, errors.Join(err, compressor.Close()))
		request := newRequest(t, "POST", layout.Nodes[0].URL+strings.TrimPrefix(healthCheckPattern, "POST "))
		request.Body, request.Header = io.NopCloser(&body), http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {"gzip"}}
		expectedCode := http.StatusOK
		if paddingBytes > maxServiceQueryBytes {
			expectedCode = http.StatusTooManyRequests
		}
		checkResponse(t, http.DefaultClient, request, expectedCode, expected)
	}
}
