package benchmark_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/application"
	"github.com/galloway-freight/fencetx/internal/bench/request"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/procedurebinding"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/server/heap"
	"github.com/galloway-freight/fencetx/internal/server/scheduler"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
	"github.com/galloway-freight/fencetx/txerror"
)

// engineTick is the simulated time between two iterations of a node's loop.
const engineTick = 2 * time.Millisecond

// engineCluster runs the engines of a cluster in turn, on a simulated clock, network and disk. Unlike the
// simulator, it uses a node's real scheduler. Each engine finds the processor's cache filled by the others.
type engineCluster struct {
	layout                *topology.Topology
	nodes                 []*engineNode
	tickCount, frameCount int
}

type engineNode struct {
	*scheduler.Scheduler
	engine *engine.Engine
	disk   *memdisk.Disk
	// arrivals is indexed by the tick of arrival, modulo its length.
	arrivals [64][]peerFrame
}

type peerFrame struct {
	from ident.NodeID
	data []byte
}

func (c *engineCluster) GetMonotonic() time.Duration { return time.Duration(c.tickCount) * engineTick }

func (c *engineCluster) GetWall() time.Duration { return c.GetMonotonic() }

func startEngineCluster(b testing.TB, sites []string) *engineCluster {
	specs := make([]topology.SiteSpec, len(sites))
	for index, site := range sites {
		specs[index] = topology.SiteSpec{Name: site, Nodes: []string{site}}
	}
	layout, err := topology.Build(specs, func(from, to int) time.Duration {
		return topology.GetRingRoundTrip(from, to, len(sites), 10*time.Millisecond, 80*time.Millisecond)
	})
	if err != nil {
		b.Fatal(err)
	}
	c, registry := &engineCluster{layout: layout}, fencetx.NewRegistry()
	freight.Register(registry)
	application.Register(registry)
	for _, self := range layout.Nodes {
		node := &engineNode{Scheduler: scheduler.New(), disk: memdisk.New()}
		sendFrame := func(peer ident.NodeID, data []byte) {
			c.frameCount++
			arrivals := &c.nodes[peer-1].arrivals
			index := (c.tickCount + int(layout.GetRoundTrip(self.Site, layout.GetNode(peer).Site)/2/engineTick)) % len(arrivals)
			arrivals[index] = append(arrivals[index], peerFrame{from: self.ID, data: bytes.Clone(data)})
		}
		environmenttest.BootstrapDisk(b, node.disk, layout)
		node.engine, err = engine.New(engine.Config{Topology: layout, Self: self.ID, Settings: protocol.NewSettings(), Clock: c, Log: node.disk.GetLog(),
			Lifecycle: node.disk.OpenLifecycle(rand.Uint64),
			Store:     node.disk.GetStore(), Send: sendFrame, Wake: func() {}, Schedulers: []activity.Scheduler{node, node},
			Procedures: procedurebinding.BindProcedures(registry, func() *topology.Topology { return layout }), Seed: [32]byte{byte(self.ID)}})
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() {
			node.engine.Close()
			node.Close()
		})
		for _, peer := range layout.Nodes {
			node.engine.HandleLinkUp(peer.ID)
		}
		c.nodes = append(c.nodes, node)
	}
	c.runUntil(b, func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *engineNode) bool { return !node.engine.GetStatus().IsSettled })
	})
	return c
}

// runUntil runs ticks until isDone, which it calls before each, returns true.
func (c *engineCluster) runUntil(b testing.TB, isDone func() bool) {
	for ; !isDone(); c.tickCount++ {
		for _, node := range c.nodes {
			frames := &node.arrivals[c.tickCount%len(node.arrivals)]
			for _, frame := range *frames {
				node.engine.HandleFrame(frame.from, frame.data)
			}
			*frames = (*frames)[:0]
			node.engine.Distribute()
			for _, executor := range node.engine.GetExecutors() {
				executor.Receive(math.MaxInt)
				node.Yield(time.Second)
				executor.Advance()
			}
			if _, err := node.engine.Flush(); err != nil {
				b.Fatal(err)
			}
			node.disk.CompleteLog()
			node.disk.CompleteStore()
		}
	}
}

type scheduledRequest struct {
	event   workload.Event
	request protocol.Request
	// onResponse may be nil.
	onResponse func()
}

// runRequests submits each request at the time of its event, waits for all, and returns the number of errors.
func (c *engineCluster) runRequests(b *testing.B, requests []scheduledRequest) (errorCount int) {
	start, pendingCount := c.GetMonotonic(), len(requests)
	countResponse := func(response protocol.Response) {
		if pendingCount--; response.Err != nil {
			errorCount++
		}
	}
	c.runUntil(b, func() bool {
		for ; len(requests) > 0 && start+requests[0].event.At <= c.GetMonotonic(); requests = requests[1:] {
			done := countResponse
			if onResponse := requests[0].onResponse; onResponse != nil {
				done = func(response protocol.Response) {
					onResponse()
					countResponse(response)
				}
			}
			c.nodes[requests[0].event.Home].engine.Submit(&requests[0].request, done)
		}
		return pendingCount == 0
	})
	return errorCount
}

func (c *engineCluster) loadInventory(b *testing.B, source workload.Workload) {
	items := make([]freight.Item, source.GetRecordCount())
	for id := range items {
		items[id] = request.BuildItem(source, workload.RecordID(id))
	}
	result := make(chan error, 1)
	go func() {
		_, err := freight.NewClient(newDispatcherClient(dispatch.Local[engine.Ticket]{Submitter: c.nodes[0].engine}, c.layout)).Load(b.Context(), items, nil)
		result <- err
	}()
	c.runUntil(b, func() bool {
		runtime.Gosched()
		return len(result) > 0
	})
	if err := <-result; err != nil {
		b.Fatal(err)
	}
}

// requestRecorder keeps the last request of a Client, and fails it without a retry.
type requestRecorder struct{ request protocol.Request }

func (r *requestRecorder) Dispatch(_ context.Context, request protocol.Request) protocol.Response {
	r.request = request
	return protocol.Response{Err: &txerror.Error{Code: txerror.InvalidArgument}}
}

func encodeRequests(ctx context.Context, layout *topology.Topology, source workload.Workload, scenario string) (requests []scheduledRequest) {
	recorder, builder := &requestRecorder{}, request.NewBuilder(source)
	client := application.NewClient(newDispatcherClient(recorder, layout))
	book := client.Client.Book
	if scenario == "application" {
		book = client.Book
	}
	for event := range source.GetEvents() {
		switch event.Operation {
		case workload.OperationQuote:
			_, _ = client.Quote(ctx, builder.BuildEventQuery(event))
		case workload.OperationCancel:
			_, _ = client.Cancel(ctx, source.GetBookingID(event.Index))
		default:
			_, _ = book(ctx, builder.BuildBooking(event.Index))
		}
		requests = append(requests, scheduledRequest{event: event, request: recorder.request})
	}
	return requests
}

// prepareScenario starts 40 sites, and returns the requests of b.N bookings of scenario at rate per simulated second.
func prepareScenario(b *testing.B, scenario string, rate int) (*engineCluster, []scheduledRequest) {
	const recordsPerSite = 10_000
	heap.Tune(b.Context())
	sites := make([]string, workload.StandardSiteCount)
	for index := range sites {
		sites[index] = fmt.Sprintf("site-%02d", index+1)
	}
	source, err := workload.NewStandard(workload.Spec{Seed: 1, Sites: sites, RecordsPerSite: min(max(b.N, workload.MinRecordsPerSite), recordsPerSite),
		IsMix: scenario == "mix", Phases: []workload.Phase{{Rate: float64(rate), Duration: time.Duration(b.N) * time.Second / time.Duration(rate)}}})
	if err != nil {
		b.Fatal(err)
	}
	cluster := startEngineCluster(b, sites)
	cluster.loadInventory(b, source)
	return cluster, encodeRequests(b.Context(), cluster.layout, source, scenario)
}

// BenchmarkSimulatedLatency measures the part of the latency of `mix` that delays and batching cause: processors and
// disks take no simulated time. It omits the first half of the requests. Run it with -benchtime 30000x.
func BenchmarkSimulatedLatency(b *testing.B) {
	cluster, requests := prepareScenario(b, "mix", 8000)
	start, firstFrame, latencies := cluster.GetMonotonic(), cluster.frameCount, map[workload.Operation][]time.Duration{}
	for index := len(requests) / 2; index < len(requests); index++ {
		event := requests[index].event
		requests[index].onResponse = func() {
			latencies[event.Operation] = append(latencies[event.Operation], cluster.GetMonotonic()-start-event.At)
		}
	}
	b.ResetTimer()
	cluster.runRequests(b, requests)
	b.ReportMetric(float64(cluster.frameCount-firstFrame)/float64(b.N), "frames/op")
	for name, operation := range map[string]workload.Operation{"book": workload.OperationBook,
		"quote": workload.OperationQuote, "cancel": workload.OperationCancel} {
		samples := latencies[operation]
		if len(samples) == 0 {
			continue
		}
		slices.Sort(samples)
		for _, percentile := range []int{50, 99} {
			b.ReportMetric(samples[len(samples)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
		}
	}
}

// BenchmarkEngines measures the serial work of one booking: the engines and procedures of 40 nodes at
// 60,000 bookings per simulated second, without sockets, disks or clients. Run it with -cpu 1 -benchtime 50000x.
// In a CPU profile, -tagfocus phase=load selects the measured part.
func BenchmarkEngines(b *testing.B) {
	for _, scenario := range []string{"mix", "plain", "application"} {
		b.Run(scenario, func(b *testing.B) { measureEngines(b, scenario) })
	}
}

func measureEngines(b *testing.B, scenario string) {
	cluster, requests := prepareScenario(b, scenario, 60_000)
	// Only new workers inherit the profiler's label.
	for _, node := range cluster.nodes {
		node.Close()
		node.Scheduler = scheduler.New()
	}
	// The first touch of a page is slow on a virtual machine, and a node in a steady state makes none.
	runtime.KeepAlive(bytes.Repeat([]byte{1}, min(b.N<<16, 3<<30)))
	runtime.GC()
	b.ReportAllocs()
	b.ResetTimer()
	pprof.Do(b.Context(), pprof.Labels("phase", "load"), func(context.Context) {
		// Rejections and repeats end in errors too.
		b.ReportMetric(float64(cluster.runRequests(b, requests))/float64(b.N), "errors/op")
	})
	b.StopTimer()
}

func newDispatcherClient(dispatcher nodeapi.Dispatcher, layout *topology.Topology) *fencetx.Client {
	client, _ := procedurebinding.NewClient(dispatcher, func() *topology.Topology { return layout }, nil)
	return client
}
