package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
)

// A proxy resets each connection until its node runs.
func TestBootstrapRetriesAfterConnectionReset(t *testing.T) {
	var requestCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) > 2 {
			w.Header().Set("Content-Type", "application/proto")
			return
		}
		connection, _, err := http.NewResponseController(w).Hijack()
		if err == nil {
			err = errors.Join(connection.(*net.TCPConn).SetLinger(0), connection.Close())
		}
		if err != nil {
			t.Error(err)
		}
	}))
	defer proxy.Close()
	if _, err := NewClient(proxy.URL).Bootstrap(t.Context(), func(string) {}); err != nil {
		t.Errorf("Bootstrap fails with %v after %d requests, expected success at the third", err, requestCount.Load())
	}
}

func TestErrorBlamesOnlyNodeThatHasNotAnswered(t *testing.T) {
	timeout := connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
	cause := errors.New("cause")
	for _, test := range []struct {
		earlierErr, err error
		expected        string
	}{
		{cause, timeout, "no answer from a node at http://node"},
		{nil, timeout, "the timeout ended before"},
		{nil, connect.NewError(connect.CodeUnavailable, cause), "no answer from a node at http://node: cause"},
		{cause, connect.NewWireError(connect.CodeUnavailable, cause), "the node at http://node reports: cause"},
	} {
		client := NewClient("http://node")
		var err error
		for _, result := range []error{test.earlierErr, test.err} {
			_, err = callMethod(t.Context(), client, func(context.Context, *connect.Request[int]) (*connect.Response[int], error) {
				return connect.NewResponse(new(int)), result
			}, new(int))
		}
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%v after %v gives %v, expected %q", test.err, test.earlierErr, err, test.expected)
		}
	}
}
