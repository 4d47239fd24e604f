package engine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/network/peers"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// topologyKey is the store key of the node's topology. Package consensus owns the keys that start with 'd', 'g', 'l' and 'p'.
const topologyKey = "t"

// loadTopology returns the version on the disk, and the later of it and configured.
func loadTopology(store storage.Store, configured *topology.Topology) (durable, newest *topology.Topology, err error) {
	value, err := store.Get([]byte(topologyKey))
	// The peers send the changes that damage has removed.
	if storage.IsFatal(err) {
		return nil, nil, err
	}
	changes, err := topologyrecord.DecodeChanges(value)
	if err != nil {
		return nil, nil, err
	}
	if newest, err = configured.MergeChanges(changes); err != nil {
		return nil, nil, fmt.Errorf("the data directory conflicts with cluster.toml: %w; if a forced recovery has declared this "+
			"node lost, start it with its previous cluster.toml, run `fencetx discard`, and restart it with the current file", err)
	}
	if newest.GetVersion() == len(changes) {
		return newest, newest, nil
	}
	durable, err = configured.GetInitial().ApplyChanges(changes...)
	return durable, newest, err
}

// adoptTopology requires that next is committed and follows the current version.
func (e *Engine) adoptTopology(next *topology.Topology) {
	// The host may have descriptors that the previous version could not use, because it lacked one of their nodes.
	e.setTopology(next.MergeDescriptors(e.host.GetDescriptor))
	e.setGossipPeers()
	e.storeTopology()
}

func (e *Engine) setGossipPeers() {
	e.host.SetGossipPeers(e.peers.GetOverlayPeers(), e.peers.ListPullPeers())
}

// storeTopology writes the version after the descriptors that it implies, from which a restart takes the node's replicas.
func (e *Engine) storeTopology() {
	for index := range e.topology.Groups {
		group := &e.topology.Groups[index]
		e.host.SetDescriptor(group.ID, group.Initial)
	}
	e.store.Commit(storage.Batch{Writes: e.listNodeWrites()})
}

// isUnloggedMove is consensus.Config.IsUnloggedMove.
func (e *Engine) isUnloggedMove(origin uint64) bool {
	changes := e.topology.Changes
	return origin > 0 && origin <= uint64(len(changes)) && changes[origin-1].Kind == topology.ChangeMoveReplica
}

// listNodeWrites is consensus.Config.ListNodeWrites.
func (e *Engine) listNodeWrites() []storage.Write {
	return []storage.Write{{Key: []byte(topologyKey), Value: topologyrecord.EncodeChanges(e.topology.Changes)}}
}

// mergeDirectory routes by the descriptors that the host has learned.
func (e *Engine) mergeDirectory() {
	e.directoryRevision = e.host.GetDirectoryRevision()
	e.setTopology(e.topology.MergeDescriptors(e.host.GetDescriptor))
}

// setTopology routes by next, which must be committed and not precede the current version.
func (e *Engine) setTopology(next *topology.Topology) {
	if next == e.topology {
		return
	}
	for index, change := range next.Changes[e.topology.GetVersion():] {
		e.logger.Info("topology changed", "version", e.topology.GetVersion()+index+1, "change", change.String())
	}
	if next.GetNode(e.self).IsRemoved && !e.topology.GetNode(e.self).IsRemoved {
		e.logger.Warn("this node is removed from the cluster and can be stopped")
	}
	e.topology, e.followerEnv.Topology = next, next
	e.revocations.SetGroupCount(len(next.Groups))
	e.router.SetTopology(next)
	for _, p := range e.ports {
		e.lockExecutor(p).setTopology(next)
		p.executor.setHasRelays(e.router.HasRelays())
		p.executor.mutex.Unlock()
	}
	e.progress.SetTopology(next)
	e.health.SetTopology(next)
	e.peers = peers.NewSelection(next, e.self)
	e.links.SetTopology(len(next.Nodes), next.Changes, !hasRemoteRaftPeer(next, e.self))
	e.scheduleDenylisting(denylistDelay)
	if e.onTopology != nil {
		e.onTopology(next)
	}
}

// hasRaftPeer is false for a node without replicas, and for one that forced recoveries have left alone in its groups.
func hasRaftPeer(layout *topology.Topology, node ident.NodeID) bool {
	return slices.ContainsFunc(layout.ListHostedGroups(node), func(group *topology.Group) bool { return len(group.Replicas) > 1 })
}

// hasRemoteRaftPeer reports a Raft peer at another site. A forced recovery on the last site leaves none.
func hasRemoteRaftPeer(layout *topology.Topology, node ident.NodeID) bool {
	isRemote := func(peer ident.NodeID) bool { return layout.GetNode(peer).Site != layout.GetNode(node).Site }
	return slices.ContainsFunc(layout.ListHostedGroups(node), func(group *topology.Group) bool { return slices.ContainsFunc(group.Replicas, isRemote) })
}

func (e *Executor) setHasRelays(hasRelays bool) {
	e.env.HasRelays = hasRelays
	e.env.Routes.SetHasRelays(hasRelays)
}

func (e *Executor) setTopology(next *topology.Topology) {
	groupCount := len(next.Groups)
	e.env.Topology = next
	e.env.Revocations.SetGroupCount(groupCount)
	e.env.Gate.SetNodeCount(next.CountCallerNodes())
	e.runtime.SetGroupCount(groupCount)
	for _, replica := range e.shards {
		replica.SetGroupCount(groupCount)
	}
	for _, replica := range e.coordinators {
		replica.SetGroupCount(groupCount)
	}
	e.env.Routes.SetTopology(next)
}

// readCommittedTopology adopts the version that a local replica of the topology's shard has applied.
// Links take it to the other nodes.
func (e *Engine) readCommittedTopology() {
	index := slices.IndexFunc(e.machines, func(m *machine) bool { return m.group == topologyrecord.Shard && m.shard != nil })
	if index < 0 {
		return
	}
	executor := e.machines[index].port.executor
	executor.mutex.Lock()
	value, err := e.machines[index].shard.GetCommitted(topologyrecord.Key)
	executor.mutex.Unlock()
	if storage.IsFatal(err) {
		e.reportFailure(fmt.Errorf("read the committed topology: %w", err))
	}
	if err != nil || topologyrecord.DecodeVersion(value.Bytes) <= e.topology.GetVersion() {
		return
	}
	changes, decodeErr := topologyrecord.DecodeChanges(value.Bytes)
	next, err := e.topology.MergeChanges(changes)
	if err = cmp.Or(decodeErr, err); err != nil {
		e.logger.Error("the committed topology is invalid", "error", err)
		return
	}
	e.adoptTopology(next)
}

// openMachine is consensus.Config.OpenMachine.
func (e *Engine) openMachine(id ident.GroupID) (consensus.Machine, func() error) {
	group := e.topology.GetGroup(id)
	m := &machine{engine: e, port: e.getGroupPort(id), group: id}
	executor := e.lockExecutor(m.port)
	defer executor.mutex.Unlock()
	if group.Role == topology.RoleShard {
		m.shard = shard.NewReplica(&e.followerEnv, group.ID)
		m.replica, executor.shards = m.shard, append(executor.shards, m.shard)
	} else {
		replica, index := coordinator.NewReplica(&executor.env, group.ID), len(executor.coordinators)
		if group.Site == e.topology.GetNode(e.self).Site {
			index = 0
		}
		m.replica, replica.OnCommit = replica, e.onCommit
		executor.coordinators = slices.Insert(executor.coordinators, index, replica)
		executor.gateway.SetCoordinators(executor.coordinators)
	}
	e.machines, executor.machines[group.ID] = append(e.machines, m), m
	return e.progress.AddGuard(group.ID, m), m.waitForApply
}

// isMachineLeading is consensus.Config.IsMachineLeading.
func (e *Engine) isMachineLeading(group ident.GroupID) bool {
	return slices.ContainsFunc(e.machines, func(m *machine) bool { return m.group == group && m.isLeading })
}

// closeMachine is consensus.Config.CloseMachine.
func (e *Engine) closeMachine(group ident.GroupID) {
	index := slices.IndexFunc(e.machines, func(m *machine) bool { return m.group == group })
	executor := e.lockExecutor(e.machines[index].port)
	defer executor.mutex.Unlock()
	e.machines = slices.Delete(e.machines, index, index+1)
	e.progress.RemoveGuard(group)
	delete(executor.machines, group)
	if replica := executor.findCoordinator(group); replica != nil {
		replica.EndSuspension()
	}
	executor.shards = slices.DeleteFunc(executor.shards, func(replica *shard.Replica) bool { return replica.GetGroup() == group })
	executor.coordinators = slices.DeleteFunc(executor.coordinators, func(replica *coordinator.Replica) bool { return replica.GetGroup() == group })
	executor.gateway.SetCoordinators(executor.coordinators)
}

// HandleChanges implements link.Listener.
func (l *linkListener) HandleChanges(changes []topology.Change) error {
	next, err := l.topology.ApplyChanges(changes...)
	if err != nil {
		l.logger.Error("a peer sent an invalid topology", "error", err)
		return err
	}
	(*Engine)(l).adoptTopology(next)
	return nil
}

// logTopologyConflict is link.Config.OnTopologyConflict.
func (e *Engine) logTopologyConflict(peer ident.NodeID) {
	e.logger.Error("a peer has other topology changes, so it is ignored; a node whose cluster.toml has a change that "+
		"a forced recovery lost needs the cluster's file and an empty data directory", "peer", e.topology.GetNode(peer).Name)
}

// GetTopology returns the newest version that the node knows.
func (e *Engine) GetTopology() *topology.Topology {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.topology
}

// YieldLeadership makes the node hand over its leadership of group, and not take it for a few seconds.
func (e *Engine) YieldLeadership(group ident.GroupID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.host.YieldLeadership(group)
}

// maintainTopology adopts committed changes and learned descriptors, and repeats the changes to the peers.
func (e *Engine) maintainTopology() {
	e.readCommittedTopology()
	e.links.RepeatChanges()
	if e.directoryRevision != e.host.GetDirectoryRevision() {
		e.mergeDirectory()
	}
}
