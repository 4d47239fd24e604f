package engine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// topologyKey is the store key of the node's topology. Package consensus owns the keys that start with 'g'.
const topologyKey = "t"

// placement moves the node's replicas to the newest topology. Routing uses a version at once, in
// Environment.Topology. Replicas use it only when it is on the disk, because a restart must not
// return a replica to a membership that it has left.
type placement struct {
	// durable is the version that the replicas use.
	durable *topology.Topology
	// pending is the version that the batch ticket writes, or nil.
	pending *topology.Topology
	ticket  storage.Ticket
}

// loadTopology returns the version on the disk, and the later of it and configured.
func loadTopology(store storage.Store, configured *topology.Topology) (durable, newest *topology.Topology, err error) {
	value, err := store.Get([]byte(topologyKey))
	if err != nil {
		return nil, nil, err
	}
	changes, err := membership.DecodeChanges(value)
	if err != nil {
		return nil, nil, err
	}
	if newest, err = configured.MergeChanges(changes); err != nil {
		return nil, nil, err
	}
	if newest.GetVersion() == len(changes) {
		return newest, newest, nil
	}
	durable, err = configured.GetInitial().ApplyChanges(changes...)
	return durable, newest, err
}

// setTopology routes by next, which must be committed and not precede the current version.
func (e *Engine) setTopology(next *topology.Topology) {
	if next == e.topology {
		return
	}
	for index, change := range next.Changes[e.topology.GetVersion():] {
		e.logger.Info("topology changed", "version", e.topology.GetVersion()+index+1, "change", change.String())
	}
	e.topology = next
	e.revocations.SetGroupCount(len(next.Groups))
	for _, p := range e.ports {
		e.lockExecutor(p).setTopology(next)
		p.executor.mutex.Unlock()
	}
	e.router.SetTopology(next)
	e.overlayPeers = next.ListOverlayPeers(e.self)
	e.links.SetTopology(len(next.Nodes), next.Changes, len(next.ListHostedGroups(e.self)) == 0)
	if e.topology.GetNode(e.self).IsRemoved {
		e.logger.Warn("this node is removed from the cluster and can be stopped")
	}
	if e.onTopology != nil {
		e.onTopology(next)
	}
}

func (e *Executor) setTopology(next *topology.Topology) {
	groupCount := len(next.Groups)
	e.env.Topology = next
	e.env.Revocations.SetGroupCount(groupCount)
	e.env.Gate.SetGroupCount(groupCount)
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
	// The engine's mutex suffices to read the list of replicas.
	executor := e.ports[shardIndex].executor
	index := slices.IndexFunc(executor.shards, func(replica *shard.Replica) bool { return replica.GetGroup() == membership.Shard })
	if index < 0 {
		return
	}
	executor.mutex.Lock()
	value, err := executor.shards[index].GetCommitted(membership.Key)
	executor.mutex.Unlock()
	if err != nil {
		e.reportFailure(fmt.Errorf("read the committed topology: %w", err))
		return
	}
	if membership.DecodeVersion(value.Bytes) <= e.topology.GetVersion() {
		return
	}
	changes, decodeErr := membership.DecodeChanges(value.Bytes)
	next, err := e.topology.MergeChanges(changes)
	if err = cmp.Or(decodeErr, err); err != nil {
		e.logger.Error("the committed topology is invalid", "error", err)
		return
	}
	e.setTopology(next)
}

// advancePlacement requires that placement.durable precedes the newest version.
func (e *Engine) advancePlacement() {
	p := &e.placement
	if p.pending == nil {
		p.pending = e.topology
		// One batch records the version and deletes the data that it takes away.
		p.ticket = e.store.Commit(storage.Batch{DeleteRanges: e.removeReplicas(p.durable, p.pending),
			Writes: []storage.Write{{Key: []byte(topologyKey), Value: membership.EncodeChanges(p.pending.Changes)}}})
	}
	// The host reports an error of the store.
	if ticket, err := e.store.GetDurable(); err != nil || ticket < p.ticket {
		return
	}
	for _, group := range p.pending.ListHostedGroups(e.self) {
		if e.isSameReplica(p.durable.GetGroup(group.ID), group) {
			e.host.UpdateMembers(newGroupConfig(group))
		} else {
			e.host.AddReplica(e.addReplica(group))
		}
	}
	*p = placement{durable: p.pending}
}

// isSameReplica reports that this node holds a slot in both versions of a group, and has not lost it in between.
func (e *Engine) isSameReplica(previous, next *topology.Group) bool {
	slot := slices.Index(next.Replicas, e.self)
	return slot >= 0 && previous != nil && previous.SlotVersions[slot] == next.SlotVersions[slot]
}

// removeReplicas stops the replicas that next takes from this node, and returns their keys in the store.
func (e *Engine) removeReplicas(previous, next *topology.Topology) (keyRanges []storage.KeyRange) {
	for _, group := range previous.ListHostedGroups(e.self) {
		if !e.isSameReplica(group, next.GetGroup(group.ID)) {
			e.host.RemoveReplica(group.ID)
			keyRanges = append(keyRanges, consensus.GetKeyRange(group.ID))
			e.removeMachine(group.ID)
		}
	}
	return keyRanges
}

// addReplica creates the state machine of group.
func (e *Engine) addReplica(group *topology.Group) consensus.GroupConfig {
	m := &machine{engine: e, port: e.ports[coordinatorIndex], group: group.ID}
	if group.Role == topology.RoleShard {
		m.port = e.ports[shardIndex]
	}
	executor := e.lockExecutor(m.port)
	defer executor.mutex.Unlock()
	if group.Role == topology.RoleShard {
		replica := shard.NewReplica(&executor.env, group.ID)
		m.replica, executor.shards = replica, append(executor.shards, replica)
	} else {
		replica, index := coordinator.NewReplica(&executor.env, group.ID), len(executor.coordinators)
		if group.Replicas[0] == e.self {
			index = 0
		}
		m.replica, replica.OnCommit = replica, e.onCommit
		executor.coordinators = slices.Insert(executor.coordinators, index, replica)
		executor.gateway.SetCoordinators(executor.coordinators)
	}
	e.machines, executor.machines[group.ID] = append(e.machines, m), m
	config := newGroupConfig(group)
	config.Machine, config.WaitForApply = m, m.waitForApply
	return config
}

func (e *Engine) removeMachine(group ident.GroupID) {
	index := slices.IndexFunc(e.machines, func(m *machine) bool { return m.group == group })
	executor := e.lockExecutor(e.machines[index].port)
	defer executor.mutex.Unlock()
	e.machines = slices.Delete(e.machines, index, index+1)
	delete(executor.machines, group)
	executor.shards = slices.DeleteFunc(executor.shards, func(replica *shard.Replica) bool { return replica.GetGroup() == group })
	executor.coordinators = slices.DeleteFunc(executor.coordinators, func(replica *coordinator.Replica) bool { return replica.GetGroup() == group })
	executor.gateway.SetCoordinators(executor.coordinators)
}

func newGroupConfig(group *topology.Group) consensus.GroupConfig {
	return consensus.GroupConfig{ID: group.ID, Replicas: group.Replicas, SlotVersions: group.SlotVersions[:]}
}

// HandleChanges implements link.Listener.
func (l *linkListener) HandleChanges(changes []topology.Change) error {
	next, err := l.topology.ApplyChanges(changes...)
	if err != nil {
		l.logger.Error("a peer sent an invalid topology", "error", err)
		return err
	}
	(*Engine)(l).setTopology(next)
	return nil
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
