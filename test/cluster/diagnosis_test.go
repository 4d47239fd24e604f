package cluster_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	tracev1 "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/test/processtest"
)

const clientSpanID = "00f067aa0ba902b7"

func formatTraceParent(traceID string) string { return "00-" + traceID + "-" + clientSpanID + "-01" }

// waitForSpan returns the span that is reached from the client's span through children with the given names.
func (c *traceCollector) waitForSpan(t *testing.T, traceID string, names ...string) (found *tracev1.Span) {
	t.Helper()
	processtest.WaitUntil(t, func() error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		parentIDs := []string{clientSpanID}
		for _, name := range names {
			var childIDs []string
			for _, span := range c.spans {
				isChild := slices.Contains(parentIDs, hex.EncodeToString(span.ParentSpanId))
				if isChild && span.Name == name && hex.EncodeToString(span.TraceId) == traceID {
					found, childIDs = span, append(childIDs, hex.EncodeToString(span.SpanId))
				}
			}
			if len(childIDs) == 0 {
				return fmt.Errorf("trace %s has no span %s under %q; the spans are %v", traceID, name, parentIDs, c.spans)
			}
			parentIDs = childIDs
		}
		return nil
	})
	return found
}

func (c *testCluster) dialNode(index int) *fencetx.Client {
	c.t.Helper()
	client, err := fencetx.Dial(processtest.NewWaitContext(c.t), fencetx.ClientConfig{URLs: []string{c.Nodes[index].URL}})
	processtest.RequireNoError(c.t, err)
	c.t.Cleanup(func() { processtest.RequireNoError(c.t, client.Close()) })
	return client
}

// waitForLogLine waits until one line of a node's log has all parts.
func (c *testCluster) waitForLogLine(parts ...string) {
	c.t.Helper()
	processtest.WaitUntil(c.t, func() error {
		for _, node := range c.Nodes {
			for line := range strings.Lines(processtest.ReadFile(c.t, node.LogPath)) {
				if !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(line, part) }) {
					return nil
				}
			}
		}
		return fmt.Errorf("no log has a line with %q", parts)
	})
}

// waitForWaiter returns the ID of the transaction that holds key.
func (c *testCluster) waitForWaiter(key fencetx.Key) (holderID string) {
	c.t.Helper()
	request := &adminv1.GetLocksRequest{Key: &adminv1.RecordKey{Site: key.Site, Name: key.Name}}
	processtest.WaitUntil(c.t, func() error {
		response, err := admin.NewClient(c.Nodes[0].URL).GetLocks(c.t.Context(), request)
		if len(response.GetRecords()) == 0 || response.Records[0].WaiterCount == 0 {
			return fmt.Errorf("record %s has no waiter: %v, error %v", key.Name, response, err)
		}
		holderID = response.Records[0].Locks[0].Holder.TransactionId
		return nil
	})
	return holderID
}

func TestLockWaitIsNamedInTheErrorTheLogAndTheTrace(t *testing.T) {
	t.Parallel()
	c, collector := startTracedCluster(t, 0)
	const traceID = "4bf92f3577b34da6a3ce929d0e0e4736"
	client, key := c.dialNode(0), fencetx.Key{Site: "site-02", Name: "example/crane"}
	holder, err := client.Begin(processtest.NewWaitContext(t))
	processtest.RequireNoError(t, err)
	processtest.RequireNoError(t, holder.Delete(processtest.NewWaitContext(t), key))

	ctx := fencetx.ContextWithTraceParent(processtest.NewWaitContext(t), formatTraceParent(traceID))
	ctx = fencetx.ContextWithTraceState(ctx, "vendor=1")
	result := make(chan error, 1)
	go func() {
		result <- client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			return tx.RunChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error { return tx.Delete(ctx, key) })
		})
	}()
	holderID := c.waitForWaiter(key)

	// A starved node may let the timeout pass before the operation arrives.
	const expectedWait = `while waiting for record "example/crane" at shard site-02/shard-1`
	processtest.WaitUntil(t, func() error {
		err := client.RunTransaction(processtest.NewWaitContext(t), func(ctx context.Context, tx *fencetx.Tx) error { return tx.Delete(ctx, key) },
			fencetx.WithTransactionTimeout(time.Second), fencetx.WithMaxAttempts(1))
		if !strings.Contains(fmt.Sprint(err), expectedWait) {
			return fmt.Errorf("the error is %v; expected %s", err, expectedWait)
		}
		return nil
	})
	c.waitForLogLine("a transaction aborted", "code=expired", "example/crane")

	processtest.RequireNoError(t, holder.Abort(processtest.NewWaitContext(t)))
	processtest.RequireNoError(t, <-result)
	span := collector.waitForSpan(t, traceID, "fencetx.interactive", "fencetx.subtransaction", "fencetx.access")
	processtest.CheckContains(t, span.String(), "wait began", "example/crane", "held by transaction "+holderID, "wait ended", "vendor=1", "SPAN_KIND_SERVER")
	span = collector.waitForSpan(t, traceID, "fencetx.interactive", "fencetx.subtransaction")
	processtest.CheckContains(t, span.String(), "vendor=1", "SPAN_KIND_INTERNAL")
}

func TestBookingContinuesItsTraceAndAConflictNamesTheHolder(t *testing.T) {
	t.Parallel()
	c, collector := startTracedCluster(t, 0)
	const traceID = "0af7651916cd43dd8448eb211c80319c"
	body := `{"booking": {"id": "traced", "slots": [{"site": "site-02", "voyage": "ample", "count": 1}]}}`
	processtest.WaitUntil(t, func() error {
		request, err := http.NewRequest(http.MethodPost, c.Nodes[0].URL+"/fencetx.freight.v1.FreightService/Book", strings.NewReader(body))
		processtest.RequireNoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Traceparent": {formatTraceParent(traceID)},
			"Tracestate": {"first=1", "second=2"}}
		reply, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		processtest.RequireNoError(t, reply.Body.Close())
		if reply.StatusCode != http.StatusOK {
			return fmt.Errorf("the booking has HTTP status %d; expected 200", reply.StatusCode)
		}
		return nil
	})
	processtest.CheckContains(t, collector.waitForSpan(t, traceID, "freight.book", "fencetx.access").TraceState, "first=1,second=2")

	holderID := c.holdBerth(2)
	rival := booking{id: "rival", voyage: "ample", sites: []string{"site-02"}, window: 480}
	processtest.WaitUntil(t, func() error {
		_, err := callMethod(c.Nodes[0].URL, "Book", rival.newRequest())
		if text := fmt.Sprint(err); !strings.Contains(text, "at shard site-02/shard-1") || !strings.Contains(text, "held by transaction "+holderID) {
			return fmt.Errorf("the error is %v; expected the shard and the holder %s", err, holderID)
		}
		return nil
	})
	processtest.CheckContains(t, readPage(t, c.Nodes[0].URL+"/metrics"), `fencetx_procedure_duration_seconds_count{procedure="freight.book"}`,
		`fencetx_procedure_aborts_total{code="conflict",procedure="freight.book"}`,
		`fencetx_procedure_stage_seconds_total{procedure="freight.book",stage="decision"}`)

	delay := &adminv1.InjectLinkFaultRequest{Delay: durationpb.New(300 * time.Millisecond)}
	processtest.RequireNoError(t, admin.NewClient(c.Nodes[0].URL).InjectLinkFault(t.Context(), delay))
	callUntilAnswered(t, c.Nodes[0].URL, "Book", booking{id: "slow", voyage: "ample", sites: []string{"site-03"}}.newRequest())
	c.waitForLogLine("a transaction was slow", "procedure=freight.book", "call_overhead=", "decision=", "callee_node=")
}
