package simulation_test

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/testmode"
)

const (
	// siteCount is the number of sites. Sites and nodes are numbered from 1.
	siteCount = 7
	// waitTimeout bounds each wait, in simulated time.
	waitTimeout   = 30 * time.Second
	procedureName = "run-body"
)

// activityBody is the code of an activity.
type activityBody func(a *activity.Activity) error

// scenario is a running cluster with one node, one shard and one coordinator at each of siteCount sites
// on a ring. The groups of site n have their replicas on the nodes n-1, n and n+1. The test function
// runs outside the simulation: it submits work, changes links, clocks and disks, and advances the time.
type scenario struct {
	*harness.Cluster
	t        *testing.T
	topology *topology.Topology
	bodies   []activityBody
}

// startScenario returns a scenario in which every group is led by its home node. The end of the test closes it
// and reports any failure of an engine.
func startScenario(t *testing.T, settings protocol.Settings) *scenario {
	t.Helper()
	var sites []topology.SiteSpec
	for number := 1; number <= siteCount; number++ {
		sites = append(sites, topology.SiteSpec{Name: fmt.Sprintf("site-%d", number), Nodes: []string{fmt.Sprintf("node-%d", number)}})
	}
	return startScenarioWithSites(t, settings, sites)
}

func startScenarioWithSites(t *testing.T, settings protocol.Settings, sites []topology.SiteSpec) *scenario {
	t.Helper()
	getRoundTrip := func(from, to int) time.Duration {
		return topology.GetRingRoundTrip(from, to, len(sites), 4*time.Millisecond, 12*time.Millisecond)
	}
	layout, err := topology.Build(sites, getRoundTrip)
	if err != nil {
		t.Fatal(err)
	}
	s := &scenario{t: t, topology: layout}
	settings.IsPlacementFixed = settings.IsPlacementFixed || !testmode.IsStrict()
	s.Cluster = harness.New(harness.Config{Topology: layout, Settings: settings, Procedures: map[string]activity.Procedure{procedureName: s.runBody, membership.ProcedureName: membership.RunProcedure,
		backup.ProcedureName: func(a *activity.Activity, arguments []byte) ([]byte, error) {
			// This layout lacks the sites that a test adds.
			return backup.RunProcedure(activity.Builtin{Activity: a}, layout, arguments)
		},
		scan.ProcedureName: activity.AdaptBuiltin(scan.RunProcedure)},
		GetRoundTrip: getRoundTrip, DiskLatency: time.Millisecond, TaskLatency: 50 * time.Microsecond, Trace: t.Output()})
	t.Cleanup(func() {
		if err := s.Close(waitTimeout); err != nil {
			t.Error(err)
		}
	})
	for _, node := range s.GetNodes() {
		node.Start()
	}
	for _, node := range s.GetNodes() {
		s.waitUntil("a settled node", func() bool { return node.GetEngine().GetStatus().IsSettled })
	}
	return s
}

func (s *scenario) runBody(a *activity.Activity, arguments []byte) ([]byte, error) {
	defer s.CatchPanic()
	index, err := strconv.Atoi(string(arguments))
	if err != nil {
		return nil, err
	}
	return nil, s.bodies[index](a)
}

func (s *scenario) registerBody(body activityBody) (arguments []byte) {
	s.bodies = append(s.bodies, body)
	return strconv.AppendInt(nil, int64(len(s.bodies)-1), 10)
}

// getShard returns the shard of a site.
func (s *scenario) getShard(site int) ident.GroupID { return s.topology.Sites[site-1].Shards[0] }

// waitUntil advances the time to the first event after which isDone is true, or fails the test.
func (s *scenario) waitUntil(description string, isDone func() bool) {
	s.t.Helper()
	if !s.RunUntil(waitTimeout, isDone) {
		s.t.Fatalf("timed out or failed while waiting for %s", description)
	}
}

// waitForResponse advances the time until call has its response.
func (s *scenario) waitForResponse(call *harness.Call) protocol.Response {
	s.t.Helper()
	s.waitUntil("a response", call.IsDone)
	return call.WaitForResponse()
}

// sleepUntil suspends the calling body until isDone is true or waitTimeout has passed.
func (s *scenario) sleepUntil(isDone func() bool) {
	for deadline := s.GetTime() + waitTimeout; !isDone() && s.GetTime() < deadline; {
		s.Sleep(time.Millisecond)
	}
}

// submitTransaction starts a one-shot transaction through node.
func (s *scenario) submitTransaction(node ident.NodeID, body activityBody) *harness.Call {
	return s.GetNode(node).Submit(&protocol.Request{Kind: protocol.RequestRun, Procedure: procedureName, Arguments: s.registerBody(body)})
}

// commitTransaction repeats a transaction through node until it commits.
func (s *scenario) commitTransaction(node ident.NodeID, body activityBody) {
	s.t.Helper()
	client := s.Spawn(func() {
		for deadline := s.GetTime() + waitTimeout; s.submitTransaction(node, body).WaitForResponse().Err != nil && s.GetTime() <= deadline; {
			s.Sleep(10 * time.Millisecond)
		}
	})
	s.waitUntil("a commit", client.IsDone)
}

// readCounter returns the record name at the shard of site. An absent record is 0.
func (s *scenario) readCounter(a *activity.Activity, site int, name string) (int64, error) {
	value, err := a.Access(context.Background(), s.getShard(site), protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: name}})
	return value.Counter, err
}

// writeCounter sets the record name at the shard of site.
func (s *scenario) writeCounter(a *activity.Activity, site int, name string, value int64) error {
	_, err := a.Access(context.Background(), s.getShard(site), protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: name},
		Value: protocol.Value{Kind: protocol.ValueCounter, Counter: value}})
	return err
}

// cutLinks drops the frames between node and each of peers, in both directions.
func (s *scenario) cutLinks(node ident.NodeID, peers ...ident.NodeID) {
	for _, peer := range peers {
		s.GetLink(node, peer).Cut()
		s.GetLink(peer, node).Cut()
	}
}

// restoreLinks undoes cutLinks.
func (s *scenario) restoreLinks(node ident.NodeID, peers ...ident.NodeID) {
	for _, peer := range peers {
		s.GetLink(node, peer).Restore()
		s.GetLink(peer, node).Restore()
	}
}
