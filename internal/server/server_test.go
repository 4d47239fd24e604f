package server

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newLayout(t *testing.T, enableFaults bool) *devcluster.Layout {
	layout, err := devcluster.NewLayout(devcluster.Options{DataDirectory: t.TempDir(), SiteCount: 3, EnableFaults: enableFaults,
		Tuning: config.Tuning{FixedPlacement: true}})
	checkNoError(t, err)
	t.Cleanup(func() { checkNoError(t, layout.Close()) })
	return layout
}

func loadConfig(t *testing.T, layout *devcluster.Layout, index int) *config.Node {
	cfg, err := config.LoadNode(layout.Nodes[index].ConfigPath)
	checkNoError(t, err)
	return cfg
}

// startServer starts a node whose application handler answers with the request's protocol.
func startServer(t *testing.T, layout *devcluster.Layout, index int) *Server {
	server, err := Start(loadConfig(t, layout, index), nil, nodeapi.Policy{})
	checkNoError(t, err)
	// t.Context has ended when the cleanup runs, which skips the drain.
	t.Cleanup(func() { checkNoError(t, server.Shutdown(t.Context())) })
	checkNoError(t, server.Serve(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.Proto)
	})))
	return server
}

func checkResponse(t *testing.T, client *http.Client, request *http.Request, expectedCode int, expectedText string) {
	t.Helper()
	response, err := client.Do(request)
	checkNoError(t, err)
	body, err := io.ReadAll(response.Body)
	checkNoError(t, errors.Join(err, response.Body.Close()))
	if response.StatusCode != expectedCode || !strings.Contains(string(body), expectedText) {
		t.Errorf("%s %s: status %d, body %q; expected %d and %q", request.Method, request.URL, response.StatusCode, body, expectedCode, expectedText)
	}
}

func newRequest(t *testing.T, method, url string) *http.Request {
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	checkNoError(t, err)
	return request
}

func TestClientPortServesBothProtocolsAndRefusesOtherOrigins(t *testing.T) {
	layout := newLayout(t, false)
	startServer(t, layout, 0)
	url := layout.Nodes[0].URL
	checkResponse(t, http.DefaultClient, newRequest(t, "POST", url+"/application"), http.StatusOK, "HTTP/1.1")
	http2Transport := &http.Transport{Protocols: &http.Protocols{}}
	http2Transport.Protocols.SetUnencryptedHTTP2(true)
	checkResponse(t, &http.Client{Transport: http2Transport}, newRequest(t, "POST", url+"/application"), http.StatusOK, "HTTP/2.0")
	checkResponse(t, http.DefaultClient, newRequest(t, "GET", url+"/debug/pprof/goroutine?debug=1"), http.StatusOK, "runLoop")
	checkResponse(t, http.DefaultClient, newRequest(t, "GET", url+"/debug/pprof/profile?seconds=0"), http.StatusBadRequest, `seconds "0"`)

	crossOrigin := newRequest(t, "POST", url+"/application")
	crossOrigin.Header.Set("Origin", "https://other.example")
	checkResponse(t, http.DefaultClient, crossOrigin, http.StatusForbidden, "cross-origin")
	otherHost := newRequest(t, "GET", url+"/livez")
	otherHost.Host = "other.example:7400"
	checkResponse(t, http.DefaultClient, otherHost, http.StatusForbidden, "neither loopback")
}

func TestProfilesRequireALoopbackClient(t *testing.T) {
	recorder := httptest.NewRecorder()
	// The recorded request has a documentation address as its RemoteAddr.
	serveProfile(recorder, httptest.NewRequest("GET", "/debug/pprof/heap", nil))
	if recorder.Code != http.StatusForbidden {
		t.Errorf("status = %d; expected %d", recorder.Code, http.StatusForbidden)
	}
}

func TestReadinessFollowsRecoveryAndShutdownHandsOver(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	layout := newLayout(t, false)
	first := startServer(t, layout, 0)
	url := layout.Nodes[0].URL
	checkResponse(t, http.DefaultClient, newRequest(t, "GET", url+"/livez"), http.StatusOK, "engine: ok")
	checkResponse(t, http.DefaultClient, newRequest(t, "GET", url+"/readyz"), http.StatusServiceUnavailable, "replicas: failed")
	if status := first.GetClusterStatus(ctx); status.IsHealthy || len(status.UnreachableNodes) != 2 || len(status.RecoveringReplicas) != 6 {
		t.Errorf("status of a single node = %v; expected 2 unreachable nodes and 6 recovering replicas", status)
	}

	startServer(t, layout, 1)
	startServer(t, layout, 2)
	checkNoError(t, layout.Bootstrap(ctx))
	checkNoError(t, layout.WaitNodesReady(ctx, []int{0, 1, 2}))
	checkResponse(t, http.DefaultClient, newRequest(t, "GET", url+"/readyz"), http.StatusOK, "replicas: ok")

	first.config.Tuning.DrainTimeout.Duration = time.Minute
	first.isDraining.Store(true)
	first.drainEngine(ctx)
	checkResponse(t, http.DefaultClient, newRequest(t, "GET", url+"/readyz"), http.StatusServiceUnavailable, "shutdown: failed")
	for _, replica := range first.getNodeStatus().Replicas {
		if replica.Leader == layout.Nodes[0].Name {
			t.Errorf("the drained node still leads %s", replica.Group)
		}
	}
}

func TestFailedStartReleasesItsResources(t *testing.T) {
	layout := newLayout(t, false)
	cfg := loadConfig(t, layout, 0)
	listener, err := net.Listen("tcp", cfg.ClientListenAddress)
	checkNoError(t, err)
	if _, err := Start(cfg, nil, nodeapi.Policy{}); err == nil || !strings.Contains(err.Error(), cfg.ClientListenAddress) {
		t.Errorf("error = %v; expected it to name %s", err, cfg.ClientListenAddress)
	}
	checkNoError(t, listener.Close())
	startServer(t, layout, 0)
}

func TestFaultsAreRefusedUnlessEnabled(t *testing.T) {
	layout := newLayout(t, false)
	startServer(t, layout, 0)
	client := admin.NewClient(layout.Nodes[0].URL)
	for index, err := range []error{
		client.InjectClockFault(t.Context(), &adminv1.InjectClockFaultRequest{}),
		client.InjectLinkFault(t.Context(), &adminv1.InjectLinkFaultRequest{}),
		client.InjectDiskFault(t.Context(), &adminv1.InjectDiskFaultRequest{}),
	} {
		if !errors.Is(err, &txerror.Error{Code: txerror.PermissionDenied}) {
			t.Errorf("fault %d: error = %v; expected permission_denied", index, err)
		}
	}
}

func TestInvalidAdminRequestsNameTheValue(t *testing.T) {
	layout := newLayout(t, true)
	startServer(t, layout, 0)
	client, negative := admin.NewClient(layout.Nodes[0].URL), durationpb.New(-time.Second)
	for expected, err := range map[string]error{
		"drift_ppm -2000000": client.InjectClockFault(t.Context(), &adminv1.InjectClockFaultRequest{DriftPpm: new(int64(-2_000_000))}),
		`peer "site-09"`:     client.InjectLinkFault(t.Context(), &adminv1.InjectLinkFaultRequest{Peers: []string{"site-02", "site-09"}}),
		"delay -1s":          client.InjectLinkFault(t.Context(), &adminv1.InjectLinkFaultRequest{Delay: negative}),
		"stall -1s":          client.InjectDiskFault(t.Context(), &adminv1.InjectDiskFaultRequest{Stall: negative}),
	} {
		if !errors.Is(err, &txerror.Error{Code: txerror.InvalidArgument}) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v; expected invalid_argument with %q", err, expected)
		}
	}
}
