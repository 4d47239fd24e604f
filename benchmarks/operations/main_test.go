package operations

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
)

// operation is a request whose size is a number of items: slots, records, children or transactions.
type operation struct {
	name  string
	sizes []int
	// prepare is not timed. It returns the timed request, which checks its own result.
	prepare func(f *fixture, size int) (execute func() error)
}

// fixture is a cluster of three sites without emulated delay, and a network client of its first node.
type fixture struct {
	testing.TB
	ctx       context.Context
	url       string
	sites     []string
	client    *fencetx.Client
	freight   *freight.Client
	nameCount int
}

func startFixture(t testing.TB) *fixture {
	application := freightservice.NewApplication()
	registerProcedures(application.Registry)
	registerFirstProcedures(application.Registry)
	cluster := fencetxtest.Start(t, application, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial(0)
	return &fixture{TB: t, ctx: t.Context(), url: cluster.GetURL(0), sites: cluster.GetSites(), client: client, freight: freight.NewClient(client)}
}

// generateName returns a name that no record of the cluster has.
func (f *fixture) generateName() string {
	f.nameCount++
	return fmt.Sprintf("n%d", f.nameCount)
}

func (f *fixture) getSite(index int) string { return f.sites[index%len(f.sites)] }

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	f.requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func listOperations() []operation {
	return slices.Concat(freightOperations, listLifecycleOperations(), listQueryOperations(), transactionOperations, firstOperations)
}

// BenchmarkOperations reports, beside the latency, the CPU time of the client and all nodes for each item.
func BenchmarkOperations(b *testing.B) {
	for _, op := range listOperations() {
		for _, size := range op.sizes {
			b.Run(fmt.Sprintf("%s/size=%d", op.name, size), func(b *testing.B) {
				f := startFixture(b)
				// The first request opens connections and grows buffers.
				f.requireSuccess(op.prepare(f, size)())
				var cpuTime time.Duration
				for b.Loop() {
					b.StopTimer()
					execute := op.prepare(f, size)
					b.StartTimer()
					start := f.getProcessCPUTime()
					f.requireSuccess(execute())
					cpuTime += f.getProcessCPUTime() - start
				}
				b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N*size), "cpu-µs/item")
			})
		}
	}
}

func TestEveryOperationSucceedsAtItsSmallestSize(t *testing.T) {
	f := startFixture(t)
	for _, op := range listOperations() {
		if err := op.prepare(f, op.sizes[0])(); err != nil {
			t.Errorf("%s of size %d: %v", op.name, op.sizes[0], err)
		}
	}
}
