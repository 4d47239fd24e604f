package freightcli_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight/freightcli"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/internal/server/limit"
	"github.com/galloway-freight/fencetx/txerror"
)

// The proxy adds no header. It discards the answer of the first copy, and an overloaded node refuses the second.
func TestRefusedCopyOfABookingHasAnUnknownOutcome(t *testing.T) {
	application := freightservice.NewApplication()
	nodeURL := fencetxtest.Start(t, application, fencetxtest.Options{StableLeaders: true}).GetURL(0)
	target, err := url.Parse(nodeURL)
	if err != nil {
		t.Fatal(err)
	}
	forwarder := httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) }}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			forwarder.ServeHTTP(httptest.NewRecorder(), request)
			limit.WriteError(writer, request, txerror.New(txerror.Overloaded, "the node has reached max-pending-bytes"))
		}
	}))
	defer proxy.Close()
	plainProxy := httptest.NewServer(&forwarder)
	defer plainProxy.Close()
	for _, step := range []struct {
		arguments, url string
		expectedCode   int
	}{
		{"load -", nodeURL, 0},
		{"book --id bk-1 --slot site-02:V1:1", proxy.URL, cli.ExitOutcomeUnknown},
		{"get-booking bk-1", nodeURL, 0},
		{"cancel absent", nodeURL, cli.ExitFailure},
		{"cancel absent", plainProxy.URL, cli.ExitFailure},
		{"book --id bk-2 --slot site-02:absent:1", plainProxy.URL, cli.ExitUsage},
	} {
		root := cli.NewCommand("fencetx", application, cli.Options{})
		root.AddCommand(freightcli.NewCommands()...)
		var output bytes.Buffer
		root.SetIn(strings.NewReader("kind,site,id,quantity\nvoyage,site-02,V1,5\n"))
		root.SetOut(io.Discard)
		root.SetErr(&output)
		root.SetArgs(append(strings.Fields(step.arguments), "--url", step.url))
		if code := cli.Execute(root); code != step.expectedCode {
			t.Errorf("%s: exit code %d with output %q, expected %d", step.arguments, code, &output, step.expectedCode)
		}
	}
}

// The server loses the second request, as a node that restarts does, and refuses the third for its token.
func TestFollowedChangesSurviveRestart(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		case 2:
			panic(http.ErrAbortHandler)
		default:
			limit.WriteError(writer, request, txerror.New(txerror.Unauthenticated, "the token is revoked"))
		}
	}))
	defer server.Close()
	root := cli.NewCommand("fencetx", freightservice.NewApplication(), cli.Options{})
	root.AddCommand(freightcli.NewCommands()...)
	root.SetErr(io.Discard)
	root.SetArgs([]string{"changes", "--follow", "--url", server.URL})
	if code := cli.Execute(root); code == 0 || requestCount.Load() != 3 {
		t.Errorf("exit code %d after %d requests, expected a failure after 3", code, requestCount.Load())
	}
}
