package topology

import (
	"net"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxDefaultCoordinators bounds the coordinators of a new site, because each exchanges messages with every shard.
const maxDefaultCoordinators = 3

// GetDefaultCoordinatorCount returns the number of coordinators of a new site with machineCount machines.
func GetDefaultCoordinatorCount(machineCount int) int {
	return min(machineCount, maxDefaultCoordinators)
}

// CountCallerNodes returns the number of nodes that start transactions at once: those that lead a coordinator.
func (t *Topology) CountCallerNodes() (count int) {
	for _, site := range t.Sites {
		count += min(len(site.Nodes), len(site.Coordinators))
	}
	return count
}

// GetMachine returns the Node.Machine of a node with the given peer address. It is empty for an invalid address.
func GetMachine(peerAddress string) string {
	host, _, _ := net.SplitHostPort(peerAddress)
	return host
}

// ListMachines returns the nodes of each machine of site, in the order of their first nodes.
func (t *Topology) ListMachines(site int) (machines [][]ident.NodeID) {
	indexes := map[string]int{}
	for _, id := range t.Sites[site].Nodes {
		name := t.GetNode(id).Machine
		index, exists := indexes[name]
		if !exists || name == "" {
			index, machines = len(machines), append(machines, nil)
			indexes[name] = index
		}
		machines[index] = append(machines[index], id)
	}
	return machines
}

// PrefersLastVoter holds for every second shard of a site that spreads its shards over several nodes. An outage of the site
// then divides their leaders between both neighbouring sites.
func (t *Topology) PrefersLastVoter(id ident.GroupID) bool {
	group := t.GetGroup(id)
	if group == nil {
		return false
	}
	shards := t.Sites[group.Site].Shards
	return slices.Index(shards, id)%2 == 1 && group.Initial.Voters[0] != t.GetGroup(shards[0]).Initial.Voters[0]
}

// SharesMachine reports whether two nodes run on one machine.
func (t *Topology) SharesMachine(left, right ident.NodeID) bool {
	machine := t.GetNode(left).Machine
	return left == right || machine != "" && machine == t.GetNode(right).Machine
}
