package engine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// executorKind is what an executor hosts.
type executorKind int

const (
	kindShard executorKind = iota
	kindCoordinator
	// kindSnapshot hosts only the roots of snapshot transactions. Without one, the coordinators' executors do.
	kindSnapshot
	kindCount
)

// leaderWeight is the expected work for a group that prefers this node, as a multiple of that for another.
const leaderWeight = 8

// kindPattern gives the kind of the executor at each index, and repeats. Three for shards come early, so that
// a shard that the node takes over from a neighbour does not share a queue with the node's own.
var kindPattern = [...]executorKind{kindShard, kindCoordinator, kindShard, kindShard, kindSnapshot, kindCoordinator}

var kindNames = [kindCount]string{"shard", "coordinator", "snapshot"}

// assignment divides a node's groups, requests and messages among its executors.
//
// Invariant: a group keeps its executor until the process ends, whether or not the node hosts it. So a Quiesce reaches
// the executor that received its call (rule F5).
type assignment struct {
	executors []*Executor
	ports     []*port
	// rootPorts has the ports of coordinators and of snapshots.
	rootPorts   []*port
	portsByKind [kindCount][]*port
	// groupPorts is indexed by group. An element is nil until its first use.
	groupPorts []*port
	rotations  [kindCount]int
	// leaderPorts is the buffer of listShardLeaderPorts.
	leaderPorts []*port
}

func (e *Engine) addExecutors(config *Config) {
	for index, scheduler := range config.Schedulers {
		kind := kindPattern[index%len(kindPattern)]
		p := &port{executor: e.newExecutor(config, index, scheduler), index: index, kind: kind}
		p.executor.name = kindNames[kind]
		if count := len(e.portsByKind[kind]); count > 0 {
			p.executor.name += fmt.Sprint("-", count+1)
		}
		e.executors = append(e.executors, p.executor)
		e.ports = append(e.ports, p)
		e.portsByKind[kind] = append(e.portsByKind[kind], p)
	}
	e.rootPorts = slices.Concat(e.portsByKind[kindCoordinator], e.portsByKind[kindSnapshot])
}

// getGroupPort returns a coordinators' port for a group that does not exist. That executor reports the error.
func (e *Engine) getGroupPort(id ident.GroupID) *port {
	if int(id) < len(e.groupPorts) && e.groupPorts[id] != nil {
		return e.groupPorts[id]
	}
	group, candidates := e.topology.GetGroup(id), e.portsByKind[kindCoordinator]
	if group == nil {
		return candidates[0]
	}
	if group.Role == topology.RoleShard {
		candidates = e.portsByKind[kindShard]
	}
	e.groupPorts = container.Extend(e.groupPorts, int(id)+1)
	e.groupPorts[id] = slices.MinFunc(candidates, func(left, right *port) int { return cmp.Compare(e.getWeight(left), e.getWeight(right)) })
	return e.groupPorts[id]
}

func (e *Engine) getWeight(p *port) (weight int) {
	for _, m := range e.machines {
		switch {
		case m.port != p:
		case e.topology.GetGroup(m.group).Replicas[0] == e.self:
			weight += leaderWeight
		default:
			weight++
		}
	}
	return weight
}

// findExecutor returns the executor of group. It takes the mutex.
func (e *Engine) findExecutor(group ident.GroupID) *Executor {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.getGroupPort(group).executor
}

// resolveAddress returns the ports that get a message.
func (e *Engine) resolveAddress(address protocol.Address) []*port {
	switch address.Receivers {
	case 0:
		group, index := address.GetTarget()
		if group != 0 {
			index = e.getGroupPort(group).index
		}
		if index >= len(e.ports) {
			// The message is for an earlier process, which had more executors.
			return nil
		}
		return e.ports[index : index+1]
	case protocol.ReceiverRoots:
		return e.rootPorts
	case protocol.ReceiverShards:
		return e.listShardLeaderPorts()
	default:
		return e.ports
	}
}

// listShardLeaderPorts returns a slice that is valid until the next call.
func (e *Engine) listShardLeaderPorts() []*port {
	e.leaderPorts = e.leaderPorts[:0]
	for _, m := range e.machines {
		if m.shard != nil && m.isLeading && !slices.Contains(e.leaderPorts, m.port) {
			e.leaderPorts = append(e.leaderPorts, m.port)
		}
	}
	return e.leaderPorts
}

func findLongestBacklog(ports []*port) *port {
	return slices.MaxFunc(ports, func(left, right *port) int { return cmp.Compare(left.backlog, right.backlog) })
}

// selectRequestPort returns the port for a client's request. Any of rootPorts could forward it.
func (e *Engine) selectRequestPort(request *protocol.Request) *port {
	snapshotPorts := e.portsByKind[kindSnapshot]
	switch kind := request.Kind; {
	case len(e.rootPorts) == 1:
		return e.rootPorts[0]
	case kind == protocol.RequestRunSnapshot && len(snapshotPorts) > 0:
		e.rotations[kindSnapshot]++
		return snapshotPorts[e.rotations[kindSnapshot]%len(snapshotPorts)]
	case kind == protocol.RequestRun || kind == protocol.RequestRunSnapshot || kind == protocol.RequestBegin:
		return e.getGroupPort(e.selectCoordinator())
	case len(request.Handles) > 0:
		return e.getGroupPort(request.Handles[0].Transaction.Coordinator)
	default:
		return e.getGroupPort(request.Handle.Transaction.Coordinator)
	}
}

// selectCoordinator rotates among the coordinators of the node's site that it leads. If there is none it returns another that it leads, or 0.
func (e *Engine) selectCoordinator() (selected ident.GroupID) {
	site := e.topology.GetNode(e.self).Site
	for range e.machines {
		e.rotations[kindCoordinator]++
		m := e.machines[e.rotations[kindCoordinator]%len(e.machines)]
		if m.shard != nil || !m.isLeading {
			continue
		}
		selected = m.group
		if e.topology.GetGroup(selected).Site == site {
			break
		}
	}
	return selected
}
