package cluster_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	tracev1 "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// longDeadline keeps a hold open without renewals.
var longDeadline = config.Duration{Duration: 5 * time.Minute}

// runOperatorCommand runs a command against the first node.
func (c *testCluster) runOperatorCommand(expectedCode int, arguments ...string) string {
	c.t.Helper()
	stdout, stderr := runCommand(c.t, expectedCode, append(arguments, "--url", c.Nodes[0].URL)...)
	return stdout + stderr
}

// holdBerth holds window 480 at site-02 through the node at index, and returns the transaction's ID.
func (c *testCluster) holdBerth(index int) string {
	c.t.Helper()
	hold := booking{id: "night-1", voyage: "ample", sites: []string{"site-02", "site-01"}, window: 480}
	if status := callUntilAnswered(c.t, c.Nodes[index].URL, "Hold", hold.newRequest()).Status; status != statusHeld {
		c.t.Fatalf("status is %s; expected %s", status, statusHeld)
	}
	var locks adminv1.GetLocksResponse
	processtest.RequireNoError(c.t, protojson.Unmarshal([]byte(c.runOperatorCommand(0, "locks", "--berth", "site-02:B1:480", "--json")), &locks))
	if len(locks.Records) != 1 {
		c.t.Fatalf("locks are %v; expected one record", &locks)
	}
	return locks.Records[0].Locks[0].Holder.TransactionId
}

func readPage(t *testing.T, url string) string {
	t.Helper()
	reply, err := httpClient.Get(url)
	processtest.RequireNoError(t, err)
	defer func() { _ = reply.Body.Close() }()
	body, err := io.ReadAll(reply.Body)
	processtest.RequireNoError(t, err)
	return string(body)
}

func TestOperatorFindsAndAbortsTheHolderOfABerth(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{SiteCount: 3, Deadline: longDeadline, Tuning: devcluster.StableLeaderTuning})
	id := c.holdBerth(2)
	processtest.CheckContains(t, c.runOperatorCommand(0, "locks", "--berth", "site-02:B1"), "w/B1/480 at site-02",
		id, "exclusive", `set to "night-1"`, "transactions abort "+id)
	processtest.CheckContains(t, c.runOperatorCommand(0, "locks", "--voyage", "site-01:ample"), id, "escrow", "add -1")
	processtest.CheckContains(t, c.runOperatorCommand(0, "locks", "--account", "site-02:C1"), id, "add -7")
	processtest.CheckContains(t, c.runOperatorCommand(0, "locks", "--booking", "night-1"), "k/night-1 (global)", id)
	processtest.CheckContains(t, c.runOperatorCommand(0, "locks", "--prefix", "site-02", ""), "w/B1/480", "v/ample", "a/C1")
	processtest.CheckContains(t, c.runOperatorCommand(0, "locks", "site-02", "w/B1/481"), "is not locked")
	processtest.CheckContains(t, c.runOperatorCommand(0, "transactions"), id, "interactive", "site-03/coordinator-1")
	processtest.CheckContains(t, c.runOperatorCommand(0, "transactions", "--orphans"), "No transactions")
	processtest.CheckContains(t, c.runOperatorCommand(0, "transactions", "show", id), "Renewal due",
		"running on site-03-node-1, quiesce in", "└─ /0", "holds exclusive lock on w/B1/480", "site-01/shard-1")
	processtest.CheckContains(t, readPage(t, c.Nodes[2].URL+"/metrics"), "\nfencetx_transaction_open 1\n")

	processtest.CheckContains(t, c.runOperatorCommand(0, "transactions", "abort", id), "Aborted transaction "+id)
	successor := booking{id: "night-2", voyage: "ample", sites: []string{"site-02"}, window: 480}
	if status := callUntilAnswered(t, c.Nodes[0].URL, "Book", successor.newRequest()).Status; status != statusCommitted {
		t.Errorf("status of the next booking is %s; expected %s", status, statusCommitted)
	}
	processtest.WaitUntil(t, func() error {
		left, err := admin.NewClient(c.Nodes[0].URL).GetTransaction(t.Context(), &adminv1.GetTransactionRequest{Id: id})
		if err == nil && (left.Root != nil || len(left.Holders) > 0) {
			err = fmt.Errorf("the aborted transaction still has %v", left)
		}
		return err
	})
	processtest.CheckContains(t, c.runOperatorCommand(1, "transactions", "abort", id), "is not open")
	processtest.CheckContains(t, c.runOperatorCommand(1, "transactions", "show", id), "no activity and no lock")
	processtest.CheckContains(t, readPage(t, c.Nodes[2].URL+"/metrics"), `fencetx_transaction_aborts_total{code="aborted"} 1`)
	processtest.CheckContains(t, processtest.ReadFile(t, c.Nodes[2].LogPath), `msg="an operator aborted a transaction"`, id)

	for expected, arguments := range map[string][]string{
		"COORDINATOR.TERM.SEQUENCE":   {"transactions", "show", "night-1"},
		"not the ID of a coordinator": {"transactions", "abort", "4000000.1.1"},
		"is a snapshot":               {"transactions", "show", "0.1.1"},
		"above the maximum 1000":      {"transactions", "--limit", "1001"},
		`site "rome" is unknown`:      {"locks", "--berth", "rome:B1"},
		"SITE:ID:NUMBER":              {"locks", "--berth", "site-02:B1:noon"},
		"exactly one record":          {"locks", "--voyage", "site-01:V1", "site-01", "a/C1"},
	} {
		processtest.CheckContains(t, c.runOperatorCommand(2, arguments...), expected)
	}
	_, err := admin.NewClient(c.Nodes[0].URL).AbortTransaction(t.Context(),
		&adminv1.AbortTransactionRequest{Id: id, Target: &adminv1.Target{ClusterId: "other", Node: c.Nodes[0].Name}})
	processtest.CheckContains(t, fmt.Sprint(err), `of cluster "other"`)
}

func TestOrphanOfAnUnreachableCoordinatorIsShownWithoutItsRoot(t *testing.T) {
	t.Parallel()
	// The coordinator of site-05 loses its majority, and the shards of site-01 and site-02 keep theirs.
	c := startCluster(t, devcluster.Options{SiteCount: 5, Deadline: longDeadline, Tuning: devcluster.StableLeaderTuning})
	id := c.holdBerth(4)
	c.killNodes(3, 4)
	processtest.CheckContains(t, c.runOperatorCommand(0, "transactions", "--orphans"), id, "orphaned", "no answer from site-04-node-1, site-05-node-1")
	processtest.CheckContains(t, c.runOperatorCommand(0, "transactions", "show", id), "no reachable node hosts its root", "holds exclusive lock on w/B1/480")
	processtest.CheckContains(t, c.runOperatorCommand(3, "transactions", "abort", id), "on the nodes that answered")
	processtest.CheckContains(t, c.runOperatorCommand(3, "locks", "--voyage", "site-05:ample"), "no leader of site-05/shard-1")
}

// traceCollector is an OTLP/HTTP endpoint.
type traceCollector struct {
	server *httptest.Server
	mutex  sync.Mutex
	spans  []*tracev1.Span
	// resources has the description of the node of each span.
	resources map[*tracev1.Span]string
}

func (c *traceCollector) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// TracesData has the encoding of an export request.
	var data tracev1.TracesData
	if body, err := io.ReadAll(request.Body); err != nil || request.URL.Path != "/v1/traces" || proto.Unmarshal(body, &data) != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, resource := range data.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			for _, span := range scope.Spans {
				c.spans, c.resources[span] = append(c.spans, span), resource.Resource.String()
			}
		}
	}
}

// findBookingTrace returns nil if a committed booking has one tree of spans that covers nodeCount nodes and a sequence.
func (c *traceCollector) findBookingTrace(nodeCount int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rootIndex := slices.IndexFunc(c.spans, func(span *tracev1.Span) bool {
		return len(span.ParentSpanId) == 0 && strings.HasSuffix(span.Name, "book") && span.Status.GetCode() != tracev1.Status_STATUS_CODE_ERROR
	})
	if rootIndex < 0 {
		return fmt.Errorf("no root of a booking is among the spans %v", c.spans)
	}
	tree, nodes, hasSequence := []*tracev1.Span{c.spans[rootIndex]}, map[string]bool{}, false
	for index := 0; index < len(tree); index++ {
		parent := tree[index]
		nodes[c.resources[parent]], hasSequence = true, hasSequence || parent.Name == "fencetx.sequence"
		for _, span := range c.spans {
			if slices.Equal(span.TraceId, parent.TraceId) && slices.Equal(span.ParentSpanId, parent.SpanId) {
				tree = append(tree, span)
			}
		}
	}
	if len(nodes) != nodeCount || !hasSequence {
		return fmt.Errorf("the booking's spans are %v, on %d nodes", tree, len(nodes))
	}
	return nil
}

func startTracedCluster(t *testing.T, sampleRatio float64) (*testCluster, *traceCollector) {
	t.Helper()
	collector := &traceCollector{resources: map[*tracev1.Span]string{}}
	collector.server = httptest.NewServer(collector)
	t.Cleanup(collector.server.Close)
	return startCluster(t, devcluster.Options{SiteCount: 3, Deadline: longDeadline, EnableFaults: true, Tuning: devcluster.StableLeaderTuning,
		Tracing: config.Tracing{Endpoint: collector.server.URL, SampleRatio: &sampleRatio}}), collector
}

func TestBookingIsOneTraceAcrossNodes(t *testing.T) {
	t.Parallel()
	c, collector := startTracedCluster(t, 1)
	callUntilAnswered(t, c.Nodes[0].URL, "Book", booking{id: "traced", voyage: "ample", sites: c.GetSites(), window: 1}.newRequest())
	processtest.WaitUntil(t, func() error { return collector.findBookingTrace(len(c.Nodes)) })

	collector.server.Close()
	if status := callUntilAnswered(t, c.Nodes[0].URL, "Book",
		booking{id: "untraced", voyage: "ample", sites: c.GetSites()}.newRequest()).Status; status != statusCommitted {
		t.Errorf("status without a collector is %s; expected %s", status, statusCommitted)
	}
}
