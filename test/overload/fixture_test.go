package overload

import (
	"context"
	"flag"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// A client retries as freight.Client does: for up to clientTimeout, and not after a hint above maxRetryAfter.
	clientTimeout, maxRetryAfter = 5 * time.Second, 400 * time.Millisecond
	// headroom is the ratio of a limited resource's capacity to its use by the steady load.
	headroom = 1.3
	// counterCount is the number of records at a site. Their names are numbers.
	counterCount = 200
)

// fixture is a running cluster on a ring with round trips of 10 to 80 ms. Sites are numbered from 0.
type fixture struct {
	*harness.Cluster
	t      *testing.T
	layout *topology.Topology
	bodies map[string]func(*activity.Activity) ([]byte, error)
	// closedNode, unless nil, is one to which the clients have closed their connections.
	closedNode *harness.Node
	// retriesEveryRefusal makes the clients ignore maxRetryAfter, as Procedure.Run does by default.
	retriesEveryRefusal bool
}

// startFixture gives each site a shard and a coordinator, on one node or, with hasRelays, on the first three of six nodes. The
// others are its relays.
func startFixture(t *testing.T, siteCount int, hasRelays bool, options ...func(*harness.Config)) *fixture {
	t.Helper()
	if testing.Short() {
		t.Skip("simulates tens of thousands of transactions")
	}
	t.Parallel()
	sites := make([]topology.SiteSpec, siteCount)
	for index := range sites {
		name := fmt.Sprintf("site-%d", index)
		sites[index] = topology.SiteSpec{Name: name, Nodes: []string{name}, ShardCount: 1, CoordinatorCount: 1}
		if hasRelays {
			sites[index].Nodes = []string{name, name + "-b", name + "-c", name + "-d", name + "-e", name + "-f"}
		}
	}
	getRoundTrip := func(from, to int) time.Duration {
		return topology.GetRingRoundTrip(from, to, siteCount, 10*time.Millisecond, 80*time.Millisecond)
	}
	layout, err := topology.Build(sites, getRoundTrip)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, layout: layout, bodies: map[string]func(*activity.Activity) ([]byte, error){}}
	config := harness.Config{Seed: *seed, Topology: layout, Settings: protocol.NewSettings(), GetRoundTrip: getRoundTrip,
		Procedures: map[string]activity.Procedure{"run": f.runBody}, DiskLatency: time.Millisecond, TaskLatency: 2 * time.Millisecond}
	config.Settings.MaxDirectMachines = 0
	for _, applyOption := range options {
		applyOption(&config)
	}
	f.Cluster = harness.New(config)
	t.Cleanup(func() {
		if err := f.Close(time.Minute); err != nil {
			t.Error(err)
		}
	})
	for _, node := range f.GetNodes() {
		node.Start()
	}
	for _, node := range f.GetNodes() {
		if !f.PollUntil(time.Minute, 10*time.Millisecond, func() bool { return node.GetEngine().GetStatus().IsSettled }) {
			t.Fatalf("node %d did not settle", node.GetID())
		}
	}
	for site := range siteCount {
		f.createCounters(site)
	}
	return f
}

func (f *fixture) createCounters(site int) {
	var calls []activity.Call
	for index := range counterCount {
		calls = append(calls, f.newCall(site, protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: strconv.Itoa(index)},
			Value: protocol.Value{Kind: protocol.ValueCounter}}))
	}
	var err *txerror.Error
	client := f.Spawn(func() { err = f.runFanOut(site, "", calls) })
	if !f.RunUntil(time.Minute, client.IsDone) || err != nil {
		f.t.Fatalf("create the counters of site %d: %v", site, err)
	}
}

var seed = flag.Uint64("seed", 0, "the seed of every cluster")

func (f *fixture) runBody(a *activity.Activity, arguments []byte) ([]byte, error) {
	defer f.CatchPanic()
	return f.bodies[string(arguments)](a)
}

func (f *fixture) registerBody(body func(*activity.Activity) ([]byte, error)) (arguments []byte) {
	name := strconv.Itoa(len(f.bodies))
	f.bodies[name] = body
	return []byte(name)
}

func (f *fixture) getShard(site int) ident.GroupID { return f.layout.Sites[site].Shards[0] }

// getHomeNode returns the node that leads the shard of site while it is healthy.
func (f *fixture) getHomeNode(site int) *harness.Node {
	return f.GetNode(f.layout.GetGroup(f.getShard(site)).Replicas[0])
}

func (f *fixture) newCall(site int, operation protocol.Operation) activity.Call {
	var w wire.Writer
	protocol.PutOperation(&w, &operation)
	return activity.Call{Shard: f.getShard(site), IsOperation: true, Arguments: w.Data}
}

func (f *fixture) newAdd(site int, name string) activity.Call {
	return f.newCall(site, protocol.Operation{Kind: protocol.OperationAdd, Key: protocol.Key{Name: name}, Delta: 1, Ceiling: 1 << 60})
}

// drawCalls returns an Add at each of width random sites from firstSite on.
func (f *fixture) drawCalls(firstSite, width int) (calls []activity.Call) {
	random := f.GetRandom()
	for _, index := range random.Perm(len(f.layout.Sites) - firstSite)[:width] {
		calls = append(calls, f.newAdd(firstSite+index, strconv.Itoa(random.IntN(counterCount))))
	}
	return calls
}

// drawWidth returns from an eighth to three quarters of the number of sites, like the standard workload.
func (f *fixture) drawWidth() int {
	lowest, highest := max(len(f.layout.Sites)/8, 1), len(f.layout.Sites)*3/4
	return lowest + f.GetRandom().IntN(highest-lowest+1)
}

func (f *fixture) drawSite(firstSite int) int {
	return firstSite + f.GetRandom().IntN(len(f.layout.Sites)-firstSite)
}

// runBooking commits a random fan-out that avoids the sites before firstSite.
func (f *fixture) runBooking(firstSite int) *txerror.Error {
	return f.runFanOut(f.drawSite(firstSite), "", f.drawCalls(firstSite, f.drawWidth()))
}

func (f *fixture) runFanOut(site int, principal string, calls []activity.Call) *txerror.Error {
	return f.runTransaction(site, principal, func(a *activity.Activity) ([]byte, error) {
		results := make([]activity.Result, len(calls))
		a.RunCalls(context.Background(), calls, results)
		for _, result := range results {
			if result.Err != nil {
				return nil, result.Err
			}
		}
		return nil, nil
	})
}

func (f *fixture) runTransaction(site int, principal string, body func(*activity.Activity) ([]byte, error)) *txerror.Error {
	if f.getHomeNode(site) == f.closedNode {
		return txerror.New(txerror.Unavailable, "the connection to site %d is closed", site)
	}
	deadline, arguments := f.GetTime()+clientTimeout, f.registerBody(body)
	var response protocol.Response
	for backoff := 10 * time.Millisecond; f.GetTime() < deadline; backoff = min(2*backoff, 320*time.Millisecond) {
		response = f.getHomeNode(site).Submit(&protocol.Request{Kind: protocol.RequestRun, Procedure: "run", Arguments: arguments,
			Principal: principal, Timeout: deadline - f.GetTime(), Age: response.Age}).WaitForResponse()
		if err := response.Err; err == nil || err.GetRetryClass() == txerror.RetryNever || err.RetryAfter > maxRetryAfter && !f.retriesEveryRefusal {
			break
		}
		f.Sleep(response.Err.RetryAfter + f.DrawDuration(backoff))
	}
	return response.Err
}

// startLoad is harness.Cluster.StartLoad until the end of the test.
func (f *fixture) startLoad(rate float64, operate func() *txerror.Error) *harness.Load {
	load := f.StartLoad(rate, operate)
	f.t.Cleanup(func() { load.SetRate(0) })
	return load
}

func (f *fixture) startBookings(rate float64) *harness.Load {
	return f.startLoad(rate, func() *txerror.Error { return f.runBooking(0) })
}

// limitProcessors gives the shards' executors headroom times the speed that the current load needs.
func (f *fixture) limitProcessors() {
	setMessageCost := func(cost time.Duration) {
		f.setProcessors(harness.Processor{MessageCost: cost, CallCost: 3 * cost, TaskCost: 3 * cost})
	}
	setMessageCost(time.Microsecond)
	f.RunFor(time.Second)
	getBusyTime := func() (sum time.Duration) {
		for _, node := range f.GetNodes() {
			_, executors := node.GetBusyTimes()
			sum += executors[0]
		}
		return sum / time.Duration(len(f.layout.Sites))
	}
	before := getBusyTime()
	f.RunFor(time.Second)
	setMessageCost(time.Duration(float64(time.Microsecond) / (getBusyTime() - before).Seconds() / headroom))
}

func (f *fixture) setProcessors(processor harness.Processor) {
	for _, node := range f.GetNodes() {
		node.SetProcessor(processor)
	}
}

// limitInterfaces gives each node headroom times the bandwidth that the current load needs.
func (f *fixture) limitInterfaces() { limitByteRates(f, f.GetNodes()) }

// limitRelayLinks is limitInterfaces for the links between relays, which it returns.
func (f *fixture) limitRelayLinks() (links []*harness.Link) {
	plan := siteplan.New(f.layout, 0)
	for from := range f.layout.Sites {
		for to := range f.layout.Sites {
			for _, path := range plan.ListPaths(from, to) {
				links = append(links, f.GetLink(path.Egress, path.Ingress))
			}
		}
	}
	limitByteRates(f, links)
	return links
}

type sender interface {
	GetSentBytes() int
	SetByteRate(byteRate int)
}

func limitByteRates[S sender](f *fixture, senders []S) {
	f.RunFor(time.Second)
	before := make([]int, len(senders))
	for index, s := range senders {
		before[index] = s.GetSentBytes()
	}
	f.RunFor(time.Second)
	for index, s := range senders {
		s.SetByteRate(int(headroom * float64(s.GetSentBytes()-before[index])))
	}
}

// measureLoads runs for duration and returns the summary of each of loads.
func (f *fixture) measureLoads(phase string, duration time.Duration, loads ...*harness.Load) (summaries []harness.LoadSummary) {
	f.t.Helper()
	start := f.GetTime()
	f.RunFor(duration)
	for index, load := range loads {
		summaries = append(summaries, load.Summarize(start, start+duration))
		f.t.Logf("%s, load %d: %s", phase, index, summaries[index])
	}
	return summaries
}

func (f *fixture) requireGoodput(summary harness.LoadSummary, minGoodput float64) {
	f.t.Helper()
	if err := checkGoodput(summary, minGoodput); err != nil {
		f.t.Error(err)
	}
}

func checkGoodput(summary harness.LoadSummary, minGoodput float64) error {
	if summary.Goodput < minGoodput {
		return fmt.Errorf("goodput is %.0f/s, expected at least %.0f/s", summary.Goodput, minGoodput)
	}
	return nil
}

func (f *fixture) requireLatency(summary harness.LoadSummary, maxP99 time.Duration) {
	f.t.Helper()
	if err := checkLatency(summary, maxP99); err != nil {
		f.t.Error(err)
	}
}

func checkLatency(summary harness.LoadSummary, maxP99 time.Duration) error {
	if summary.P99 > maxP99 {
		return fmt.Errorf("p99 is %s, expected at most %s", summary.P99, maxP99)
	}
	return nil
}

func (f *fixture) requireServiceLevel(summary harness.LoadSummary) {
	f.t.Helper()
	f.requireLatency(summary, 250*time.Millisecond)
	if summary.ErrorRatio >= 0.01 || summary.Goodput == 0 {
		f.t.Errorf("%s, expected under 1%% errors", summary)
	}
}
