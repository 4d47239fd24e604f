package service_test

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

func newAttempt[Message any](message *Message, isRetry bool) *connect.Request[Message] {
	request := connect.NewRequest(message)
	if isRetry {
		request.Header().Set("Grpc-Previous-Rpc-Attempts", "1")
	}
	return request
}

// The retry overtakes its first attempt, which could then overwrite whatever the client has written since.
func TestLateAttemptOverwritesLaterWrite(t *testing.T) {
	client, ctx := rpc.NewTransactionServiceClient(http.DefaultClient, startCluster(t).GetURL(0)), t.Context()
	key := &rpc.Key{Name: "balance"}
	for name, send := range map[string]func(handle string, isRetry bool) error{
		"Put": func(handle string, isRetry bool) error {
			_, err := client.Put(ctx, newAttempt(&rpc.PutRequest{Handle: handle, Key: key, Value: &rpc.Value{Kind: &rpc.Value_Counter{}}}, isRetry))
			return err
		},
		"Delete": func(handle string, isRetry bool) error {
			_, err := client.Delete(ctx, newAttempt(&rpc.DeleteRequest{Handle: handle, Key: key}, isRetry))
			return err
		},
		"Add at a site that only the first attempt's node knows": func(handle string, isRetry bool) error {
			site := map[bool]string{false: "site-02", true: "site-99"}[isRetry]
			_, err := client.Add(ctx, newAttempt(&rpc.AddRequest{Handle: handle, Key: &rpc.Key{Site: site, Name: "balance"}}, isRetry))
			return err
		},
		"Call of a procedure that only the first attempt's node has": func(handle string, isRetry bool) error {
			procedure := map[bool]string{false: "echo", true: "missing"}[isRetry]
			_, err := client.Call(ctx, newAttempt(&rpc.CallRequest{Handle: handle, Procedure: procedure}, isRetry))
			return err
		},
	} {
		opened, err := client.Begin(ctx, connect.NewRequest(&rpc.BeginRequest{}))
		if err != nil {
			t.Fatal(err)
		}
		handle := opened.Msg.Handle
		retryErr, lateErr := send(handle, true), send(handle, false)
		_, commitErr := client.Commit(ctx, connect.NewRequest(&rpc.CommitRequest{Handle: handle}))
		if !errors.Is(connecterror.Decode(retryErr, true), fencetx.ErrAborted) || lateErr == nil || commitErr == nil {
			t.Errorf("%s: the retry returned %v, the first attempt %v and Commit %v; expected an abort", name, retryErr, lateErr, commitErr)
		}
	}
}

func TestUnmarkedRepeatRunsTwice(t *testing.T) {
	cluster := startCluster(t)
	_, fields := postJSON(t, cluster.GetURL(0), "Begin", `{}`)
	for index, step := range []struct{ method, fields string }{
		{"Put", `"key": {"name": "n"}, "value": {"counter": 0}`},
		{"Add", `"key": {"name": "n"}, "delta": 1`},
		{"Delete", `"key": {"name": "n"}`},
		{"Call", `"procedure": "echo", "arguments": "aGk="`},
		{"CallFirst", `"alternatives": [{"procedure": "echo", "arguments": "aGk="}]`},
		{"Emit", `"event": {"topic": "notes"}`},
		{"BeginChild", `"timeoutMs": 0`},
	} {
		body := fmt.Sprintf(`{"handle": %q, "operationId": "%d", %s}`, fields["handle"], math.MaxUint64-uint64(index), step.fields)
		for node, expected := range []string{"", "outcome_unknown"} {
			if headers, _ := postJSON(t, cluster.GetURL(node), step.method, body); headers.Get(connecterror.HeaderCode) != expected {
				t.Errorf("copy %d of %s has the headers %v, expected the code %q", node, step.method, headers, expected)
			}
		}
	}
}

func TestUndeliveredRepeatIsDefinite(t *testing.T) {
	cluster := startCluster(t)
	// waitForText repeats a request until its response contains text, and returns that response's error code.
	waitForText := func(node int, method, body, text string) string {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			headers, fields := postJSON(t, cluster.GetURL(node), method, body)
			if strings.Contains(fmt.Sprint(fields), text) {
				return headers.Get(connecterror.HeaderCode)
			}
			if time.Now().After(deadline) {
				t.Fatalf("%s returned %v, expected %q", method, fields, text)
			}
		}
	}
	const run, noLeader = `{"procedure": "echo", "arguments": "aGk=", "idempotencyKey": "k"}`, "no reachable leader"
	waitForText(0, "Run", run, "result:aGk=")
	_, fields := postJSON(t, cluster.GetURL(0), "Begin", `{}`)
	cluster.StopNode(0)
	cluster.StopNode(1)
	operation := fmt.Sprintf(`{"handle": %q, "operationId": 1, "key": {"name": "n"}}`, fields["handle"])
	if code := waitForText(2, "Delete", operation, noLeader); code != "outcome_unknown" {
		t.Errorf("Delete with an operationId returned %s, expected outcome_unknown", code)
	}
	if code := waitForText(2, "Run", run, noLeader); code != "outcome_unknown" {
		t.Errorf("the repeat of a committed Run returned %s, expected outcome_unknown", code)
	}
	if code := waitForText(2, "Commit", fmt.Sprintf(`{"handle": %q}`, fields["handle"]), noLeader); code != "outcome_unknown" {
		t.Errorf("Commit returned %s, expected outcome_unknown", code)
	}
}

func TestProxiedRepeatIsDefinite(t *testing.T) {
	url := startCluster(t).GetURL(0)
	for _, testCase := range []struct{ method, fields, expectedDirect, expectedProxied string }{
		{"Run", `"procedure": "missing", "idempotencyKey": "k"`, "unimplemented", "outcome_unknown unimplemented"},
		{"Run", `"procedure": "missing"`, "unimplemented", "unimplemented"},
		{"Run", `"procedure": "missing", "snapshot": {}`, "unimplemented", "unimplemented"},
		{"Call", `"handle": "HANDLE", "procedure": "missing", "operationId": 1`, "unimplemented", "outcome_unknown unimplemented"},
		{"Add", `"handle": "HANDLE", "key": {"name": "absent"}, "operationId": 1`, "not_found", "not_found"},
		{"Missing", ``, "", "outcome_unknown unimplemented"},
	} {
		for header, expected := range map[*http.Header]string{
			{}:                                 testCase.expectedDirect,
			{"Via": {"1.1 gateway"}}:           testCase.expectedProxied,
			{"X-Forwarded-For": {"192.0.2.1"}}: testCase.expectedProxied,
			{"Fencetx-May-Repeat": {"true"}}:   testCase.expectedProxied,
			{"Via": {"1.1 gateway"}, "Fencetx-May-Repeat": {"false"}}: testCase.expectedDirect,
			{"Via": {"1.1 gateway"}, "X-Envoy-Attempt-Count": {"1"}}:  testCase.expectedDirect,
		} {
			_, opened := postJSON(t, url, "Begin", `{}`)
			body := "{" + strings.Replace(testCase.fields, "HANDLE", fmt.Sprint(opened["handle"]), 1) + "}"
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
				url+"/"+rpc.TransactionServiceName+"/"+testCase.method, strings.NewReader(body))
			if err != nil {
				t.Fatal(err)
			}
			request.Header = header.Clone()
			request.Header.Set("Content-Type", "application/json")
			request.Header.Set("Connect-Protocol-Version", "1")
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			_ = response.Body.Close() // Only the headers matter.
			if actual := strings.TrimSpace(response.Header.Get(connecterror.HeaderCode) + " " + response.Header.Get("Fencetx-Copy-Code")); actual != expected {
				t.Errorf("%s %s with %v has the codes %q, expected %q", testCase.method, testCase.fields, *header, actual, expected)
			}
			postJSON(t, url, "Abort", fmt.Sprintf(`{"handle": %q}`, opened["handle"]))
		}
	}
}

// A proxy's repeat has the same bytes as these deliberate requests.
func TestEqualRequestsWithoutIDBothRun(t *testing.T) {
	url := startCluster(t).GetURL(0)
	checkRepeat := func(method, body string) {
		for range 2 {
			if headers, _ := postJSON(t, url, method, body); headers.Get(connecterror.HeaderCode) != "" {
				t.Errorf("%s has the headers %v", method, headers)
			}
		}
	}
	checkRepeat("Run", `{"procedure": "echo", "arguments": "aGk="}`)
	_, fields := postJSON(t, url, "Begin", `{}`)
	checkRepeat("Emit", fmt.Sprintf(`{"handle": %q, "event": {"topic": "notes"}}`, fields["handle"]))
}

// A node receives the same bytes in TestEqualRequestsWithoutIDBothRun, so it must run both requests (docs/reference/limits.md).
func TestUnmarkedRepeatWithoutIDRunsTwice(t *testing.T) {
	cluster := startCluster(t)
	_, fields := postJSON(t, cluster.GetURL(0), "Begin", `{}`)
	record := fmt.Sprintf(`"handle": %q, "key": {"name": "n"}`, fields["handle"])
	postJSON(t, cluster.GetURL(0), "Put", `{`+record+`, "value": {"counter": 0}}`)
	// The proxy loses the first response, and sends the client's only Add to the next node.
	for node := range 2 {
		postJSON(t, cluster.GetURL(node), "Add", `{`+record+`, "delta": 1}`)
	}
	_, fields = postJSON(t, cluster.GetURL(0), "Get", `{`+record+`}`)
	value, hasValue := fields["value"].(map[string]any)
	if !hasValue {
		t.Fatalf("Get returned %v, expected a value", fields)
	}
	if value["counter"] != "2" {
		t.Errorf("the counter is %v after two unmarked Adds of 1 without an operationId, expected 2", value["counter"])
	}
}

func TestRepeatOfClaimedRunRunsTwice(t *testing.T) {
	cluster := startCluster(t)
	for firstNode := range 3 {
		_, fields := postJSON(t, cluster.GetURL(0), "Begin", `{}`)
		errs := make([]error, 7)
		sendCopy := func(index int) {
			request := connect.NewRequest(&rpc.RunRequest{Procedure: "echo", Arguments: []byte("hi")})
			request.Header().Set("Fencetx-Claim", fmt.Sprint(fields["handle"]))
			_, errs[index] = rpc.NewTransactionServiceClient(http.DefaultClient, cluster.GetURL((firstNode+index)%3)).Run(t.Context(), request)
		}
		var copies sync.WaitGroup
		for index := range len(errs) - 1 {
			copies.Go(func() { sendCopy(index) })
		}
		copies.Wait()
		sendCopy(len(errs) - 1)
		isUnknown := func(err error) bool {
			return err != nil && errors.Is(connecterror.Decode(err, true), fencetx.ErrOutcomeUnknown)
		}
		if known := slices.DeleteFunc(errs, isUnknown); len(known) != 1 || known[0] != nil {
			t.Errorf("the copies with a known outcome returned %v, expected one success", known)
		}
	}
}
