package bootstrap

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

var firstID, secondID = instance.NewID(1, 8), instance.NewID(2, 16)

// testNodes implements Nodes. A request fails if isFailing, which runs before it, returns true.
type testNodes struct {
	layout       topology.Topology
	lifecycles   []*generation.Lifecycle
	requestCount int
	isFailing    func(ident.NodeID) bool
}

func newTestNodes(count int) *testNodes {
	n := &testNodes{layout: topology.Topology{Groups: make([]topology.Group, 2)}}
	for index := range count {
		n.layout.Nodes = append(n.layout.Nodes, topology.Node{ID: ident.NodeID(index + 1)})
		n.lifecycles = append(n.lifecycles, memdisk.New().OpenLifecycle(rand.Uint64))
	}
	return n
}

func (n *testNodes) beginRequest(node ident.NodeID) error {
	n.requestCount++
	if n.isFailing != nil && n.isFailing(node) {
		return errors.New("no answer")
	}
	return nil
}

func (n *testNodes) FetchReports(nodes []ident.NodeID) ([]Report, []error) {
	reports, failures := make([]Report, len(nodes)), make([]error, len(nodes))
	for index, node := range nodes {
		if failures[index] = n.beginRequest(node); failures[index] == nil {
			reports[index] = Report{Plan: ReadPlan(n.lifecycles[node-1].GetState()), KnowsAllPeers: true}
		}
	}
	return reports, failures
}

func (n *testNodes) SendPlans(nodes []ident.NodeID, plans []Plan) []error {
	failures := make([]error, len(nodes))
	for index, node := range nodes {
		if failures[index] = n.beginRequest(node); failures[index] == nil {
			failures[index] = ApplyPlan(n.lifecycles[node-1], plans[index])
		}
	}
	return failures
}

func (n *testNodes) requireCreation(t *testing.T) {
	t.Helper()
	progress := Advance(&n.layout, n, secondID)
	for index, lifecycle := range n.lifecycles {
		plan := ReadPlan(lifecycle.GetState())
		if progress.WaitReason != "" || plan.Instance != progress.Instance || plan.GroupCount != 2 || len(plan.PendingTokens) > 0 {
			t.Fatalf("node %d has plan %+v after %+v, expected a complete creation", index+1, plan, progress)
		}
	}
}

func TestBootstrapWaitsForEveryNode(t *testing.T) {
	n := newTestNodes(4)
	n.isFailing = func(node ident.NodeID) bool { return node == 3 }
	if progress := Advance(&n.layout, n, firstID); progress.WaitReason == "" || !n.lifecycles[0].GetState().IsEmpty() {
		t.Errorf("progress = %+v, expected a wait without a change", progress)
	}
}

func TestInterruptedOrConcurrentBootstrap(t *testing.T) {
	for limit := range 9 {
		n := newTestNodes(4)
		n.isFailing = func(ident.NodeID) bool { return n.requestCount > limit }
		Advance(&n.layout, n, firstID)
		if first := n.lifecycles[0].GetState(); !first.IsEmpty() {
			_ = n.lifecycles[3].Join(first.Instance, first.Generation) // A node that has its plan refuses.
		}
		n.isFailing = nil
		n.requireCreation(t)

		n = newTestNodes(4)
		n.isFailing = func(ident.NodeID) bool {
			if n.requestCount == limit+1 {
				n.requireCreation(t)
			}
			return false
		}
		Advance(&n.layout, n, firstID)
		n.requireCreation(t)
	}
}

func TestBootstrapChangesNoExistingCluster(t *testing.T) {
	for keptIndex := range 4 {
		created, n := newTestNodes(4), newTestNodes(4)
		created.requireCreation(t)
		n.lifecycles[keptIndex] = created.lifecycles[keptIndex]
		if progress := Advance(&n.layout, n, firstID); progress != (Progress{Instance: secondID}) || n.requestCount != 4 {
			t.Errorf("progress = %+v after %d requests, expected the existing instance after 4", progress, n.requestCount)
		}
	}
}

func TestBootstrapNamesNoInstanceBesideAnother(t *testing.T) {
	n, other := newTestNodes(4), newTestNodes(4)
	n.requireCreation(t)
	Advance(&other.layout, other, firstID)
	n.lifecycles[0] = other.lifecycles[0]
	if progress := Advance(&n.layout, n, firstID); !strings.Contains(progress.WaitReason, secondID.String()) {
		t.Errorf("progress = %+v, expected a wait that names instance %s", progress, secondID)
	}
}

func TestRequestCountIsLinear(t *testing.T) {
	n := newTestNodes(3000)
	n.requireCreation(t)
	if n.requestCount != 6001 {
		t.Errorf("requestCount = %d, expected 6001", n.requestCount)
	}
}

func TestBootstrapAcceptsOutdatedFile(t *testing.T) {
	n := newTestNodes(4)
	n.layout.Changes = make([]topology.Change, 1)
	if progress := Advance(&n.layout, n, firstID); progress.WaitReason == "" || !n.lifecycles[0].GetState().IsEmpty() {
		t.Errorf("progress = %+v, expected a wait for nodes of topology version 1", progress)
	}
}

// Node 4 may have voted before its directory was replaced.
func TestReplacedDirectoryCreatesGroups(t *testing.T) {
	n := newTestNodes(4)
	n.isFailing = func(node ident.NodeID) bool { return node == 3 && !n.lifecycles[0].GetState().IsEmpty() }
	Advance(&n.layout, n, firstID)
	n.isFailing, n.lifecycles[3] = nil, memdisk.New().OpenLifecycle(rand.Uint64)
	progress := Advance(&n.layout, n, secondID)
	createsGroup := func(index int) bool { return ReadPlan(n.lifecycles[index].GetState()).CreatesGroup(1) }
	if progress.WaitReason != "" || !createsGroup(2) || createsGroup(3) {
		t.Errorf("progress = %+v, expected a complete creation with a plan for node 3 and none for node 4", progress)
	}
}
