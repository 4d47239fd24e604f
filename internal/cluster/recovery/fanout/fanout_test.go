package fanout

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// modelCluster has no engines. It runs the command, the tree and the encoding on generated reports, in which each node
// has evidence of every group and has restarted, so that the plan includes all groups.
type modelCluster struct {
	layout *topology.Topology
	states []generation.State
	// isReachable, unless nil, says whether a request arrives. The command runs at node 0.
	isReachable func(from, to ident.NodeID) bool
	// byteCounts has the bytes that each node has sent and received.
	byteCounts []atomic.Int64
	// processor bounds the number of whole reports in memory.
	processor sync.Mutex
	// stepTime is the part of the command's time in which it has waited for steps.
	stepTime time.Duration
}

func newModelCluster(t testing.TB, siteCount, nodesPerSite int) *modelCluster {
	specs := make([]topology.SiteSpec, siteCount)
	for index := range specs {
		specs[index].Name = fmt.Sprint("site-", index)
		for node := range nodesPerSite {
			specs[index].Nodes = append(specs[index].Nodes, fmt.Sprintf("node-%d-%d", index, node))
		}
		specs[index].ShardCount, specs[index].CoordinatorCount = nodesPerSite, nodesPerSite
	}
	layout, err := topology.Build(specs, func(int, int) time.Duration { return time.Millisecond })
	if err != nil {
		t.Fatal(err)
	}
	c := &modelCluster{layout: layout, byteCounts: make([]atomic.Int64, len(layout.Nodes)+1)}
	cluster, random := instance.NewID(1, 7), rand.New(rand.NewPCG(1, 1))
	for range c.byteCounts {
		c.states = append(c.states, generation.State{Instance: cluster, Generation: generation.GetInitialID(cluster), Token: generation.Token(random.Uint64())})
	}
	return c
}

func (c *modelCluster) buildReport(node ident.NodeID) recovery.Report {
	report, random := recovery.Report{Node: node, State: c.states[node]}, rand.New(rand.NewPCG(2, uint64(node)))
	for _, group := range c.layout.Groups {
		last := lossdetection.Mark{Term: 2 + uint64(group.ID%7), Nonce: uint32(group.ID) * 2654435761, EntryCount: 1e6 + uint64(group.ID)*7919%1e5}
		known := lossdetection.Evidence{Mark: last, ReceivedAt: 1.8e9 - random.Int64N(3600)}
		known.EntryCount -= random.Uint64N(1000)
		stored := recovery.GroupReport{ID: group.ID, Descriptor: group.Initial, Evidence: []lossdetection.Evidence{known}}
		stored.Descriptor.Epoch = 3
		if group.Initial.HasVoter(node) {
			stored.Replica = &recovery.Replica{Term: last.Term, Last: topology.LogPosition{Term: last.Term, Index: last.EntryCount}, Settled: clock.Timestamp(last.Nonce),
				LogSummary: lossdetection.LogSummary{HasData: true, HasMarks: true, Leaderships: []lossdetection.Mark{last}, Applied: known}}
		}
		report.Groups = append(report.Groups, stored)
	}
	return report
}

func (c *modelCluster) runStep(node ident.NodeID, encoded []byte) ([]byte, error) {
	c.processor.Lock()
	defer c.processor.Unlock()
	step, err := DecodeStep(encoded)
	state := &c.states[node]
	answers := []recovery.Answer{{Report: recovery.Report{Node: node}}}
	if step.Plan != nil {
		*state = generation.State{Instance: state.Instance, Generation: step.Plan.Generation}
		return EncodeAnswers(answers), err
	}
	if step.Freezes {
		state.Phase, state.Reservation = generation.PhaseFrozen, step.Reservation
	}
	answers[0].Report = c.buildReport(node)
	recovery.MergeReports(answers)
	return EncodeAnswers(answers), err
}

func (c *modelCluster) forwardStep(from ident.NodeID, nodes []ident.NodeID, step []byte) []recovery.Answer {
	return Broadcast(nodes, func(branch []ident.NodeID) (_ []recovery.Answer, err error) {
		to := branch[0]
		if c.isReachable != nil && !c.isReachable(from, to) {
			return nil, errors.New("the node does not answer")
		}
		var response []byte
		if len(branch) > 1 {
			response = EncodeAnswers(c.forwardStep(to, branch, step))
		} else if response, err = c.runStep(to, step); err != nil {
			return nil, err
		}
		c.byteCounts[from].Add(int64(len(step) + len(response)))
		c.byteCounts[to].Add(int64(len(step) + len(response)))
		return DecodeAnswers(response, len(branch))
	})
}

// recoverWithout returns the applied plan, and the highest number of bytes at one node.
func (c *modelCluster) recoverWithout(t testing.TB, lost ident.NodeID) (plan *recovery.Plan, maxByteCount int64) {
	c.isReachable = func(_, to ident.NodeID) bool { return to != lost }
	result, err := recovery.Run(c.layout, recovery.Request{Lost: []ident.NodeID{lost}, AllowsApply: true},
		func(nodes []ident.NodeID, step recovery.Step) []recovery.Answer {
			defer func(startedAt time.Time) { c.stepTime += time.Since(startedAt) }(time.Now())
			return c.forwardStep(0, nodes, EncodeStep(step))
		})
	if err != nil || !result.IsApplied || len(result.Plan.Groups) != len(c.layout.Groups) {
		t.Fatalf("the command has applied no plan for all groups: %v", err)
	}
	for index := range c.byteCounts {
		maxByteCount = max(maxByteCount, c.byteCounts[index].Load())
	}
	return result.Plan, maxByteCount
}

func TestNodeExchangesStepWithEveryNode(t *testing.T) {
	c := newModelCluster(t, 32, 3)
	_, maxByteCount := c.recoverWithout(t, 1)
	// The last node is a leaf, and the first delegate is lost.
	leafByteCount := c.byteCounts[len(c.byteCounts)-1].Load()
	if limit := 3 * branchCount * leafByteCount; maxByteCount > limit {
		t.Errorf("a node has exchanged %d bytes, and a leaf %d; expected at most %d", maxByteCount, leafByteCount, limit)
	}
}

func TestDelegateHidesAnsweringNodes(t *testing.T) {
	c := newModelCluster(t, 100, 3)
	c.layout.Groups = c.layout.Groups[:3]
	// The first delegates of both levels are down. Only the command reaches node 40, and only delegates reach node 50.
	silent := []ident.NodeID{1, 2, 3, 20, 300}
	c.isReachable = func(from, to ident.NodeID) bool {
		return !slices.Contains(silent, to) && (to != 40 || from == 0) && (to != 50 || from != 0)
	}
	var nodes []ident.NodeID
	for _, member := range c.layout.ListMembers() {
		nodes = append(nodes, member.ID)
	}
	for index, answer := range c.forwardStep(0, nodes, EncodeStep(recovery.Step{})) {
		if node := nodes[index]; slices.Contains(silent, node) != (answer.Err != nil) || answer.Err == nil && answer.Report.Node != node {
			t.Errorf("node %d has the report of node %d and the error %v", node, answer.Report.Node, answer.Err)
		}
	}
}

// BenchmarkRecover runs all nodes in one process, so its ns/op has the work of all.
func BenchmarkRecover(b *testing.B) {
	for _, nodesPerSite := range []int{3, 12, 25, 75} {
		b.Run(fmt.Sprintf("nodes=%d", 40*nodesPerSite), func(b *testing.B) {
			for b.Loop() {
				c, startedAt := newModelCluster(b, 40, nodesPerSite), time.Now()
				plan, maxByteCount := c.recoverWithout(b, 1)
				b.ReportMetric((time.Since(startedAt) - c.stepTime).Seconds(), "planner-seconds")
				b.ReportMetric(float64(len(EncodeStep(recovery.Step{Plan: plan}))), "plan-bytes")
				b.ReportMetric(float64(maxByteCount), "max-node-bytes")
			}
		})
	}
}
