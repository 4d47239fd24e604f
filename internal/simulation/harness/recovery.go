package harness

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const maxRecoveryStepDelay = 20 * time.Millisecond

// Recover runs the recover command with this running node at --url. No simulated time passes.
func (n *Node) Recover(request recovery.Request) (recovery.Result, error) {
	return recovery.Run(n.GetEngine().GetTopology(), request, func(nodes []ident.NodeID, step recovery.Step) []recovery.Answer {
		answers := n.BroadcastRecoveryStep(nodes, step)
		recovery.MergeReports(answers)
		return answers
	})
}

// NewAcceptingRequest previews the recovery without lost at this running node, and returns a request that accepts it.
func (n *Node) NewAcceptingRequest(lost []ident.NodeID) recovery.Request {
	request := recovery.Request{Lost: lost, AcceptsLoss: true}
	// The request itself fails with any error of its preview.
	if preview, _ := n.Recover(recovery.Request{Lost: lost}); preview.Plan != nil {
		request.EmptyGroups = preview.Plan.ListEmptyGroups()
	}
	return request
}

// ListSilentNodes returns the members that do not answer this running node.
func (n *Node) ListSilentNodes() (silent []ident.NodeID) {
	for _, member := range n.GetEngine().GetTopology().ListMembers() {
		if !n.reachesNode(member.ID) {
			silent = append(silent, member.ID)
		}
	}
	return silent
}

func (n *Node) reachesNode(id ident.NodeID) bool {
	c := n.cluster
	return c.GetNode(id).IsRunning() && (id == n.id || !c.GetLink(n.id, id).IsBlocked() && !c.GetLink(id, n.id).IsBlocked())
}

// BroadcastRecoveryStep is the recovery.Broadcast of this node.
func (n *Node) BroadcastRecoveryStep(nodes []ident.NodeID, step recovery.Step) []recovery.Answer {
	return container.ConvertSlice(nodes, func(id ident.NodeID) recovery.Answer {
		if !n.reachesNode(id) {
			return recovery.Answer{Err: fmt.Errorf("node %d is unreachable", id)}
		}
		return n.cluster.GetNode(id).runRecoveryStep(step)
	})
}

// BroadcastWithFaults is BroadcastRecoveryStep with simulated time before each step, so the caller must be outside the
// event loop. Some nodes lose their power once they are frozen, before their engines have flushed the disks.
func (n *Node) BroadcastWithFaults(nodes []ident.NodeID, step recovery.Step) (answers []recovery.Answer) {
	c := n.cluster
	for _, id := range nodes {
		c.RunFor(c.DrawDuration(maxRecoveryStepDelay))
		c.Schedule(0, func() {
			if node := c.GetNode(id); step.Freezes && n.reachesNode(id) && c.random.IntN(8) == 0 && node.GetLifecycle().Freeze() == nil {
				node.Crash(true)
				node.Start()
			}
			answers = append(answers, n.BroadcastRecoveryStep([]ident.NodeID{id}, step)...)
		})
		c.RunFor(0)
	}
	recovery.MergeReports(answers)
	// No event runs after a failure.
	return append(answers, slices.Repeat([]recovery.Answer{{Err: c.GetFailure()}}, len(nodes)-len(answers))...)
}

func (n *Node) runRecoveryStep(step recovery.Step) recovery.Answer {
	p, previous := n.process, n.disk.GetState().Generation
	config := engine.Config{
		Topology: n.topology, Self: n.id, Settings: n.cluster.config.Settings, Clock: &n.clock, Lifecycle: p.lifecycle, Wake: p.wakeLoop,
	}
	report, err := engine.RecoveryNode{
		Config: config, Engine: p.engine, Freeze: n.Freeze, WithStorage: n.WithStorage, Cache: &p.reportCache,
	}.RunStep(step)
	if n.disk.GetState().Generation != previous {
		n.restartEngine()
	}
	return recovery.Answer{Report: report, Err: err}
}
