package overload

import (
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/balancing"
	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// shardCapacity is the number of calls a second that saturate a node of site 0.
const shardCapacity = 80

// balancingFixture has three sites that start with one node. Each node runs what a server runs of package balancing.
type balancingFixture struct {
	*fixture
	reports    map[ident.NodeID]*balancing.Report
	services   []*balancing.Service
	isStopping bool
}

func startBalancingFixture(t *testing.T) *balancingFixture {
	f := &balancingFixture{reports: map[ident.NodeID]*balancing.Report{}}
	f.fixture = startFixture(t, 3, false, func(config *harness.Config) {
		config.Procedures[membership.ProcedureName], config.Settings.MaxDirectMachines = membership.RunProcedure, 100
	})
	t.Cleanup(func() { f.isStopping = true })
	for _, node := range f.GetNodes() {
		f.startBalancing(node)
	}
	return f
}

func (f *balancingFixture) startBalancing(node *harness.Node) {
	// Simulated work is never preempted, so a saturated executor would stop the loop on a single core.
	node.SetProcessor(harness.Processor{MessageCost: time.Microsecond, CallCost: time.Second / shardCapacity, Cores: harness.NewCores(2)})
	var meter balancing.Meter
	service := &balancing.Service{Logger: slog.New(slog.DiscardHandler)}
	f.services = append(f.services, service)
	repeatStep := func(step func() time.Duration) {
		f.Spawn(func() {
			for !f.isStopping {
				if node.IsRunning() {
					f.Sleep(step())
				} else {
					meter = balancing.Meter{}
					delete(f.reports, node.GetID())
					f.Sleep(time.Second)
				}
			}
		})
	}
	repeatStep(func() time.Duration {
		node.GetEngine().ProbePeers()
		return engine.PeerProbeInterval
	})
	repeatStep(func() time.Duration {
		f.reports[node.GetID()] = meter.AddReading(node.GetEngine().ReadLoad())
		return balancing.SurveyInterval
	})
	repeatStep(func() time.Duration {
		controller := membership.Controller{Self: node.GetID(), Topology: node.GetEngine().GetTopology()}
		return service.Advance(f.GetTime(), controller, balancedCluster{f, node.GetEngine(), node})
	})
}

// balancedCluster implements balancing.Cluster at node.
type balancedCluster struct {
	f *balancingFixture
	*engine.Engine
	node *harness.Node
}

func (c balancedCluster) FetchState(id ident.NodeID) *membership.NodeState {
	if node := c.f.GetNode(id); node.IsRunning() {
		return simulation.GetNodeState(node)
	}
	return nil
}

func (c balancedCluster) RunTransaction(request *protocol.Request) *txerror.Error {
	return c.node.Submit(request).WaitForResponse().Err
}

func (c balancedCluster) FetchReports(nodes []ident.NodeID) map[ident.NodeID]*balancing.Report {
	reports := map[ident.NodeID]*balancing.Report{}
	for _, id := range nodes {
		if report := c.f.reports[id]; report != nil {
			reports[id] = report
		}
	}
	return reports
}

// getTopology returns the initial one once the cluster is closing.
func (f *balancingFixture) getTopology() *topology.Topology {
	if node := f.getHomeNode(1); node.IsRunning() {
		return node.GetEngine().GetTopology()
	}
	return f.layout
}

// addNodes adds nodeCount nodes to site 0, and starts them.
func (f *balancingFixture) addNodes(nodeCount int) {
	f.t.Helper()
	for range nodeCount {
		current := f.getTopology()
		next, err := current.ApplyChanges(topology.Change{Kind: topology.ChangeAddNode, Site: f.layout.Sites[0].Name, Node: fmt.Sprint("added-", len(current.Nodes))})
		if err != nil {
			f.t.Fatal(err)
		}
		operator := f.Spawn(func() {
			for ; !f.isStopping && f.getTopology().GetVersion() == current.GetVersion(); f.Sleep(time.Second) {
				f.getHomeNode(1).Submit(membership.NewCommitRequest(current, next)).WaitForResponse()
			}
		})
		if !f.RunUntil(time.Minute, operator.IsDone) {
			f.t.Fatal("the addition of a node has not committed")
		}
		node := f.AddNode(next)
		node.Start()
		f.startBalancing(node)
	}
}

func (f *balancingFixture) newSiteAdd(name string) activity.Call {
	call := f.newAdd(0, name)
	call.Shard = f.getTopology().LocateKey(f.layout.Sites[0].Name, name)
	return call
}

// runSiteAdd adds to a random counter of site 0, from the given site.
func (f *balancingFixture) runSiteAdd(site int) *txerror.Error {
	return f.runFanOut(site, "", []activity.Call{f.newSiteAdd(strconv.Itoa(f.GetRandom().IntN(counterCount)))})
}

func (f *balancingFixture) startSiteLoad(rate float64) *harness.Load {
	return f.startLoad(rate, func() *txerror.Error { return f.runSiteAdd(1) })
}

// runHold renews a transaction with a lock on the counter name for duration, and commits it.
func (f *balancingFixture) runHold(name string, duration time.Duration) *txerror.Error {
	node := f.getHomeNode(1)
	begun := node.Submit(&protocol.Request{Kind: protocol.RequestBegin}).WaitForResponse()
	operation := protocol.Operation{Kind: protocol.OperationAdd, Key: protocol.Key{Name: name}, Delta: 1, Ceiling: 1 << 60}
	access := &protocol.Request{Kind: protocol.RequestAccess, Handle: begun.Handle, Shard: f.getShard(0), Operation: operation}
	if err := node.Submit(access).WaitForResponse().Err; err != nil {
		return err
	}
	for end := f.GetTime() + duration; f.GetTime() < end; f.Sleep(500 * time.Millisecond) {
		node.Submit(&protocol.Request{Kind: protocol.RequestRenew, Handles: []protocol.Handle{begun.Handle}}).WaitForResponse()
	}
	return node.Submit(&protocol.Request{Kind: protocol.RequestCommit, Handle: begun.Handle}).WaitForResponse().Err
}

// startHolds calls runHold for several counters. requireCommits waits for the results.
func (f *balancingFixture) startHolds(duration time.Duration) (requireCommits func()) {
	var holds []*harness.ClientTask
	for index := range 8 {
		holds = append(holds, f.Spawn(func() {
			if err := f.runHold(strconv.Itoa(index), duration); err != nil {
				f.t.Errorf("hold %d has failed at %s: %v", index, f.GetTime(), err)
			}
		}))
	}
	f.RunFor(time.Second)
	return func() {
		if !f.RunUntil(2*duration, func() bool {
			return !slices.ContainsFunc(holds, func(hold *harness.ClientTask) bool { return !hold.IsDone() })
		}) {
			f.t.Error("a hold has not ended")
		}
	}
}

func (f *balancingFixture) listRecords() (records []balancing.Record) {
	for _, service := range f.services {
		if status := service.GetStatus(); status != nil {
			records = append(records, status.Records...)
		}
	}
	return records
}

// requireOperations compares the start of the description of each operation so far, which must be finished.
func (f *balancingFixture) requireOperations(expectedPrefixes ...string) {
	f.t.Helper()
	records := f.listRecords()
	for _, record := range records {
		f.t.Logf("%s: %s, because %s (%s)", record.SelectedAt, record.String(), record.Reason, record.State)
	}
	if !slices.EqualFunc(records, expectedPrefixes, func(record balancing.Record, prefix string) bool {
		return strings.HasPrefix(record.String(), prefix) && record.State == balancing.StateFinished
	}) {
		f.t.Fatalf("the planners have %d operations, expected these finished ones: %q", len(records), expectedPrefixes)
	}
}

// The clients wait for each result, so their rate is the site's peak rate.
func TestSaturatedSiteGrowsUnaided(t *testing.T) {
	const clientCount, window = 30, 10 * time.Second
	f := startBalancingFixture(t)
	f.retriesEveryRefusal = true
	requireCommits := f.startHolds(200 * time.Second)
	commitCount := 0
	for range clientCount {
		f.Spawn(func() {
			for !f.isStopping {
				if err := f.runSiteAdd(f.drawSite(1)); err != nil && !f.isStopping {
					t.Errorf("a transaction has failed at %s: %v", f.GetTime(), err)
				}
				commitCount++
			}
		})
	}
	countCommits := func() int {
		before := commitCount
		f.RunFor(window)
		return commitCount - before
	}
	firstCount := max(countCommits(), countCommits())
	f.addNodes(3)
	requireCommits()
	lastCount := countCommits()
	f.requireOperations("split site-0/shard-", "split site-0/shard-", "split site-0/shard-")
	if t.Logf("%d and then %d commits in %s", firstCount, lastCount, window); 2*lastCount < 5*firstCount {
		t.Error("the rate has not grown 2.5 times")
	}
}

func TestUnaidedSplitAwaitsEndOfOutageAndFailsNothing(t *testing.T) {
	f := startBalancingFixture(t)
	f.addNodes(1)
	f.getHomeNode(2).Crash(true)
	load := f.startSiteLoad(0.6 * shardCapacity)
	f.RunFor(80 * time.Second)
	f.getHomeNode(2).Start()
	f.RunFor(55 * time.Second)
	f.requireOperations()
	if summary := f.measureLoads("split", time.Minute, load)[0]; summary.ErrorRatio > 0 {
		t.Errorf("%s, expected no error", summary)
	}
	f.requireOperations("split site-0/shard-1 onto added-3")
}

func TestShardLeavesLateMachineBesideHolds(t *testing.T) {
	f := startBalancingFixture(t)
	f.addNodes(1)
	requireCommits := f.startHolds(200 * time.Second)
	load := f.startSiteLoad(0.1 * shardCapacity)
	f.Spawn(func() {
		for ; !f.isStopping; f.Sleep(100 * time.Millisecond) {
			f.getHomeNode(0).StallProcessor(40 * time.Millisecond)
		}
	})
	if summary := f.measureLoads("late machine", 3*time.Minute, load)[0]; summary.ErrorRatio > 0 {
		t.Errorf("%s, expected no error", summary)
	}
	requireCommits()
	records := f.listRecords()
	if len(records) == 0 || records[0].String() != "move site-0/shard-1 from site-0 to added-3" || !strings.Contains(records[0].Reason, "stays late") {
		t.Fatalf("the operations are %+v, expected the move of the shard first", records)
	}
	if loads := f.GetNode(4).GetEngine().ListShardLoads(); len(loads) != 1 || loads[0].Shard != f.getShard(0) {
		t.Errorf("the added node leads %+v, expected the shard of its site", loads)
	}
}
