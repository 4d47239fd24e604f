package service_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"go.uber.org/goleak"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var errRejected = fencetx.NewError("rejected", "the input is rejected")

func startCluster(t *testing.T) *fencetxtest.Cluster {
	registry := fencetx.NewRegistry()
	fencetx.NewProcedure[[]byte, []byte]("echo").RegisterPublic(registry, func(_ context.Context, _ *fencetx.Tx, input []byte) ([]byte, error) {
		if len(input) == 0 {
			return nil, errRejected
		}
		return input, nil
	})
	t.Cleanup(http.DefaultClient.CloseIdleConnections)
	return fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{StableLeaders: true})
}

// postJSON calls a method over HTTP/1.1, as curl does, and returns the response's headers and fields.
func postJSON(t *testing.T, url, method, body string) (http.Header, map[string]any) {
	t.Helper()
	response, err := http.Post(url+"/fencetx.v1.TransactionService/"+method, "application/json", strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	var fields map[string]any
	data, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close(), json.Unmarshal(data, &fields)); err != nil {
		t.Fatalf("%s returned %q: %v", method, data, err)
	}
	return response.Header, fields
}

// TestHTTPJSON sends consecutive requests to different nodes. $root and $child stand for handles.
func TestHTTPJSON(t *testing.T) {
	cluster := startCluster(t)
	const slots, note = `"key": {"site": "site-02", "name": "slots"}`, `"key": {"name": "note"}`
	handles := map[string]string{}
	for index, step := range []struct{ method, body, expectedCode, expectedText string }{
		{"DescribeCluster", `{}`, "", `"replicaSites":["site-02"`},
		{"Begin", `{}`, "", `"deadlineMs":3000`},
		{"Put", `{"handle": "$root", ` + slots + `, "value": {"counter": 5}}`, "", `{}`},
		{"Add", `{"handle": "$root", ` + slots + `, "delta": -2}`, "", `{}`},
		{"Add", `{"handle": "$root", ` + slots + `, "delta": -4}`, "out_of_bounds", `"out_of_range"`},
		{"Add", `{"handle": "$root", ` + slots + `, "delta": 1, "ceiling": 3}`, "out_of_bounds", `"out_of_range"`},
		{"BeginChild", `{"handle": "$root"}`, "", `"handle"`},
		{"Delete", `{"handle": "$child", ` + slots + `}`, "", `{}`},
		{"Get", `{"handle": "$child", ` + slots + `}`, "", `{}`},
		{"Emit", `{"handle": "$child", "event": {"topic": "notes", "key": "aborted"}}`, "", `{}`},
		{"Abort", `{"handle": "$child"}`, "", `OUTCOME_ABORTED`},
		{"BeginChild", `{"handle": "$root"}`, "", `"handle"`},
		{"Put", `{"handle": "$child", ` + note + `, "value": {"data": "aGk="}}`, "", `{}`},
		{"Emit", `{"handle": "$child", "event": {"topic": "notes", "key": "k", "value": "aGk="}}`, "", `{}`},
		{"Emit", `{"handle": "$child"}`, "invalid_argument", `expected a topic`},
		{"Commit", `{"handle": "$child"}`, "", `{}`},
		{"Call", `{"handle": "$root", "at": {"site": "site-03"}, "procedure": "echo", "arguments": "aGk="}`, "", `{"result":"aGk="}`},
		{"Call", `{"handle": "$root", "procedure": "echo"}`, "application", `"reason":"rejected"`},
		{"Renew", `{"handles": ["$root"]}`, "", `{"deadlineMs":3000}`},
		{"GetOutcome", `{"handle": "$root"}`, "", `OUTCOME_OPEN`},
		{"Commit", `{"handle": "$root"}`, "", `"timestamp"`},
		{"GetOutcome", `{"handle": "$root"}`, "", `OUTCOME_COMMITTED`},
		{"Renew", `{"handles": ["$root"]}`, "", `OUTCOME_COMMITTED`},
		{"ReadFeed", `{"topics": ["notes"], "waitMs": 60000}`, "", `"events":[{"key":"k","topic":"notes","value":"aGk="}]`},
		{"ReadFeed", `{"cursor": "?"}`, "invalid_argument", `cursor_invalid`},
		{"Begin", `{}`, "", `"handle"`},
		{"Get", `{"handle": "$root", ` + slots + `, "forUpdate": true}`, "", `{"value":{"counter":"3"}}`},
		{"Get", `{"handle": "$root", ` + note + `}`, "", `{"value":{"data":"aGk="}}`},
		{"Get", `{"handle": "$root", "key": {"site": "site-99", "name": "a"}}`, "invalid_argument", `site-99`},
		{"Get", `{"handle": "$root"}`, "invalid_argument", `key name`},
		{"Put", `{"handle": "$root", ` + note + `}`, "invalid_argument", `value has neither`},
		{"Put", `{"handle": "$root", ` + note + `, "value": {"data": "` + strings.Repeat("A", 2<<20) + `"}}`, "invalid_argument", `1572864`},
		{"Add", `{"handle": "$root", ` + slots + `, "floor": 2, "ceiling": 1}`, "invalid_argument", `floor 2`},
		{"Call", `{"handle": "$root", "at": {"site": "site-99"}, "procedure": "echo"}`, "invalid_argument", `site-99`},
		{"Abort", `{"handle": "$root"}`, "", `OUTCOME_ABORTED`},
		{"Commit", `{"handle": "$root"}`, "aborted", `"retryClass":"transaction"`},
		{"Commit", `{"handle": "?"}`, "invalid_argument", `malformed`},
		{"Renew", `{"handles": ["$root", "?"]}`, "", `"handle":"?","outcome":"OUTCOME_UNKNOWN"`},
		{"Renew", `{"handles": ["?"]}`, "", `malformed`},
		{"Run", `{"procedure": "echo", "arguments": "aGk=", "idempotencyKey": "k"}`, "", `"result":"aGk="`},
		{"Run", `{"procedure": "echo", "arguments": "bm8=", "idempotencyKey": "k"}`, "invalid_argument", `idempotency_key_reused`},
		{"Run", `{"procedure": "echo", "arguments": "aGk=", "snapshot": {}}`, "", `"result":"aGk="`},
		{"Run", `{"procedure": "echo"}`, "application", `"retryClass":"never"`},
		{"Run", `{"procedure": "missing"}`, "unimplemented", `missing`},
		{"Run", `{"procedure": "echo", "arguments": "` + strings.Repeat("A", 6<<20) + `"}`, "invalid_argument", `4718592`},
		{"Run", `{"procedure": "` + strings.Repeat("A", exchange.MaxMessageBytes) + `"}`, "", `"resource_exhausted"`},
		{"Run", `{"procedure": 1}`, "", `"invalid_argument"`},
	} {
		body := strings.NewReplacer("$root", handles["Begin"], "$child", handles["BeginChild"]).Replace(step.body)
		headers, fields := postJSON(t, cluster.GetURL(index%cluster.GetNodeCount()), step.method, body)
		if handle, ok := fields["handle"].(string); ok {
			handles[step.method] = handle
		}
		if step.expectedCode == "aborted" && headers.Get("Fencetx-Outcome") != "aborted" {
			t.Errorf("step %d has headers %v, expected the outcome", index, headers)
		}
		if step.expectedCode == "application" && headers.Get("Fencetx-Age") == "" {
			t.Errorf("step %d has headers %v, expected the age", index, headers)
		}
		text, err := json.Marshal(fields)
		isMatch := strings.Contains(string(text), step.expectedText) && (step.expectedText != "{}" || len(fields) == 0)
		if code := headers.Get(connecterror.HeaderCode); err != nil || code != step.expectedCode || !isMatch {
			t.Errorf("step %d, %s %.100s: code %q, response %.400s, %v; expected code %q and %s", index, step.method,
				body, code, text, err, step.expectedCode, step.expectedText)
		}
	}
}

func TestGRPCErrorEqualsGoError(t *testing.T) {
	cluster := startCluster(t)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	client := rpc.NewTransactionServiceClient(&http.Client{Transport: transport}, cluster.GetURL(0), connect.WithGRPC())
	_, grpcErr := client.Run(t.Context(), connect.NewRequest(&rpc.RunRequest{Procedure: "echo"}))
	_, goErr := fencetx.NewProcedure[[]byte, []byte]("echo").Run(t.Context(), cluster.Dial(0), nil)
	for _, err := range []error{connecterror.Decode(grpcErr, true), goErr} {
		if failure, ok := errors.AsType[*fencetx.Error](err); !ok || *failure != *errRejected {
			t.Errorf("error is %#v, expected %#v", err, errRejected)
		}
	}
}

func TestStreamRefusesInvalidRequests(t *testing.T) {
	cluster := startCluster(t)
	pool, err := dispatch.Dial(t.Context(), dispatch.Config{URLs: []string{cluster.GetURL(0)}, FailureTimeout: protocol.DefaultTimeout})
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()
	handle := pool.Dispatch(t.Context(), protocol.Request{Kind: protocol.RequestBegin}).Handle
	newPut := func(shard fencetx.ShardID, space protocol.Space) protocol.Request {
		operation := protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Space: space, Name: "k"}}
		return protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: ident.GroupID(shard), Operation: operation}
	}
	shard, err := cluster.GetClient(0).Locate(fencetx.Key{Name: "k"})
	if err != nil {
		t.Fatal(err)
	}
	if response := pool.Dispatch(t.Context(), newPut(shard, protocol.SpaceGlobal)); response.Err != nil {
		t.Errorf("valid request: %v", response.Err)
	}
	if err := pool.Dispatch(t.Context(), newPut(1000, protocol.SpaceSite)).Err; err == nil || err.Code != fencetx.CodeUnavailable {
		t.Errorf("shard of a later topology: error is %#v, expected a retryable refusal", err)
	}
	for name, request := range map[string]protocol.Request{
		"system space":      newPut(shard, protocol.SpaceSystem),
		"coordinator":       newPut(shard+1, protocol.SpaceSite),
		"impossible shard":  newPut(topology.MaxGroupCount+1, protocol.SpaceGlobal),
		"unknown kind":      {Kind: 99, Handle: handle},
		"oversized renewal": {Kind: protocol.RequestRenew, Handles: make([]protocol.Handle, exchange.MaxRenewalHandles+1)},
	} {
		if response := pool.Dispatch(t.Context(), request); response.Err == nil || response.Err.Code != fencetx.CodeInvalidArgument {
			t.Errorf("%s: error is %#v, expected an invalid argument", name, response.Err)
		}
	}
}

func TestPollingKeepsAbandonedLocks(t *testing.T) {
	url := startCluster(t).GetURL(0)
	_, fields := postJSON(t, url, "Begin", `{}`)
	request := fmt.Sprintf(`{"handle": %q}`, fields["handle"])
	for deadline := time.Now().Add(30 * time.Second); fields["outcome"] != "OUTCOME_ABORTED"; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("GetOutcome returns %v after ten deadlines without another request", fields)
		}
		_, fields = postJSON(t, url, "GetOutcome", request)
	}
}
