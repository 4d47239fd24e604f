//go:build unix

package service_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/server/batching"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/server/limit"
	"github.com/galloway-freight/fencetx/internal/server/service"
)

const (
	benchmarkClientCount = 40
	benchmarkLatency     = 100 * time.Millisecond
)

// delayedSubmitter stands in for an engine. It answers each request after benchmarkLatency.
type delayedSubmitter struct{}

func (delayedSubmitter) Submit(_ *protocol.Request, done func(protocol.Response)) engine.Ticket {
	time.AfterFunc(benchmarkLatency, func() { done(protocol.Response{Result: make([]byte, 24), Timestamp: 1}) })
	return engine.Ticket{}
}

func (delayedSubmitter) Cancel(engine.Ticket) {}

func loadNodeConfig(b testing.TB) *config.Node {
	layout, err := devcluster.NewLayout(devcluster.Options{DataDirectory: b.TempDir(), SiteCount: 3})
	if err != nil {
		b.Fatal(err)
	}
	if err := layout.Close(); err != nil {
		b.Fatal(err)
	}
	node, err := config.LoadNode(layout.Nodes[0].ConfigPath)
	if err != nil {
		b.Fatal(err)
	}
	return node
}

// startService returns the URL of a Service. isSlow may be nil.
func startService(b testing.TB, node *config.Node, submitter dispatch.Submitter[engine.Ticket], isSlow func() bool) string {
	mux, policy := http.NewServeMux(), nodeapi.Policy{IsPublic: map[string]bool{"benchmark": true}}
	s := service.New(submitter, node, policy, limit.NewBudget(node.Tuning.MaxPendingBytes), &batching.Schedule{})
	s.IsSlow = isSlow
	s.Mount(mux)
	server := httptest.NewServer(mux)
	b.Cleanup(server.Close)
	return server.URL
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRun reports the CPU time of client and service together for one Procedure.Run with a
// 300-byte input, at a fixed arrival rate over 40 clients.
func BenchmarkRun(b *testing.B) {
	for _, rate := range []int{30_000, 120_000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) { runAtRate(b, rate) })
	}
}

func runAtRate(b *testing.B, rate int) {
	url := startService(b, loadNodeConfig(b), delayedSubmitter{}, nil)
	clients := make([]*fencetx.Client, benchmarkClientCount)
	for index := range clients {
		client, err := fencetx.Dial(b.Context(), fencetx.ClientConfig{URLs: []string{url}, DisableDiscovery: true})
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = client.Close() })
		clients[index] = client
	}
	procedure, input := fencetx.NewProcedure[[]byte, []byte]("benchmark"), make([]byte, 300)
	var runs sync.WaitGroup
	var totalLatency atomic.Int64
	startTime, startCPUTime := time.Now(), getCPUTime(b)
	for index := range b.N {
		arrival := startTime.Add(time.Duration(index) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(arrival))
		runs.Go(func() {
			if _, err := procedure.Run(context.Background(), clients[index%len(clients)], input); err != nil {
				b.Error(err)
			}
			totalLatency.Add(int64(time.Since(arrival) - benchmarkLatency))
		})
	}
	runs.Wait()
	b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(totalLatency.Load())/float64(b.N)/1e6, "added-ms/op")
}
