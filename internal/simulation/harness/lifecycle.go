package harness

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// GetLifecycle returns the lifecycle of a node that has a process. The node's loop follows its changes.
func (n *Node) GetLifecycle() *generation.Lifecycle { return n.process.lifecycle }

// GetPhase returns the phase on the node's disk.
func (n *Node) GetPhase() generation.Phase { return n.disk.GetState().Phase }

// Freeze is server.Server.Freeze for a running node.
func (n *Node) Freeze() error {
	err := n.process.lifecycle.Freeze()
	if !n.process.engine.IsStandby() {
		n.restartEngine()
	}
	return err
}

// WithStorage is server.Server.WithStorage for a running node.
func (n *Node) WithStorage(use func(storage.Log, storage.Store) error) error {
	if n.GetPhase() == generation.PhaseActive {
		return fmt.Errorf("node %d is neither frozen nor stopped", n.id)
	}
	if !n.process.engine.IsStandby() {
		n.restartEngine()
	}
	defer n.disk.Reopen(n.cluster.random)
	return use(n.disk.GetLog(), n.disk.GetStore())
}

// Discard runs the discard command with --accept-loss on a running node. It deletes the set-aside replicas, and
// empties the disk of a frozen or stopped node, which then starts again. It fails as recovery.CheckDiscard does.
func (n *Node) Discard() error {
	n.cluster.Tracef("node %d discards its data in phase %q", n.id, n.GetPhase())
	if n.GetPhase() == generation.PhaseActive {
		n.disk.DeleteSetAside()
		return nil
	}
	if err := recovery.CheckDiscard(n.GetEngine().GetTopology(), n.id, n.disk.GetState(), n.BroadcastRecoveryStep); err != nil {
		return err
	}
	if err := n.process.lifecycle.Discard(n.disk.Erase); err != nil {
		return err
	}
	n.restartEngine()
	return nil
}

// restartEngine handles engine.ErrRestartRequired.
func (n *Node) restartEngine() {
	n.cluster.Tracef("node %d restarts its engine in phase %q", n.id, n.GetPhase())
	n.disk.CompleteLog()
	n.disk.CompleteStore()
	previous := n.process
	n.Crash(false)
	n.startEngine(previous.lifecycle, previous.bootstrap)
}
