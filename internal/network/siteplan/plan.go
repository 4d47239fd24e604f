// Package siteplan selects the relays of each site, and the paths between two sites (journal/source-selected-paths.md).
//
// The first plan depends only on the topology, and each site's planners revise its relays. The standbys never change, so
// nodes whose plans differ still reach each other.
package siteplan

import (
	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A site starts with RelaysPerSite relays if it has as many machines. Load can raise that to MaxRelaysPerSite.
const RelaysPerSite, MaxRelaysPerSite = 3, 8

// StandbysPerSite lets a site lose all relays while another site has lost a standby.
const StandbysPerSite = 2

// Path is the two relays between a source and a destination. Egress is at the source's site.
type Path struct{ Egress, Ingress ident.NodeID }

// Plan has the relays of all sites.
type Plan struct {
	// relays is indexed by site. An element is empty or has at least two nodes.
	relays [][]ident.NodeID
	// candidates is indexed by site, and has the result of selectCandidates.
	candidates [][]ident.NodeID
	// standbys is indexed by site. An element is empty if the site has no relays, or no other nodes.
	standbys [][]ident.NodeID
	// machineIndexes is indexed by node ID, and has the index of the node's machine within its site.
	machineIndexes []int
}

// duties counts the replicas of a node or a machine. A leader is a group's preferred one.
type duties struct {
	// additionNumber is 0 for an initial node, and otherwise rises with each addition. A machine has that of its first node.
	// An added node comes last, because it may not have started.
	additionNumber                        int
	coordinatorLeaders, leaders, replicas int
}

func compareDuties(left, right duties) int {
	return cmp.Or(left.additionNumber-right.additionNumber, left.coordinatorLeaders-right.coordinatorLeaders, left.leaders-right.leaders, left.replicas-right.replicas)
}

// New returns the plan of layout. A cluster of at most maxDirectMachines machines has no relay, and neither has a site
// with one machine.
func New(layout *topology.Topology, maxDirectMachines int) Plan {
	newLists := func() [][]ident.NodeID { return make([][]ident.NodeID, len(layout.Sites)) }
	plan := Plan{relays: newLists(), candidates: newLists(), standbys: newLists()}
	machines, machineCount := make([][][]ident.NodeID, len(layout.Sites)), 0
	for site := range layout.Sites {
		machines[site] = layout.ListMachines(site)
		machineCount += len(machines[site])
	}
	if machineCount <= maxDirectMachines {
		return plan
	}
	nodeDuties := countDuties(layout)
	plan.machineIndexes = make([]int, len(layout.Nodes)+1)
	for site := range layout.Sites {
		for index, machine := range machines[site] {
			for _, id := range machine {
				plan.machineIndexes[id] = index
			}
		}
		if len(machines[site]) > 1 {
			plan.candidates[site] = selectCandidates(machines[site], nodeDuties)
			plan.relays[site] = slices.Clip(plan.candidates[site][:min(len(machines[site]), RelaysPerSite)])
			plan.standbys[site] = selectStandbys(machines[site], plan.relays[site], nodeDuties)
		}
	}
	return plan
}

// countDuties is indexed by node ID. It reads the initial voters, because all nodes with one version agree on them.
func countDuties(layout *topology.Topology) []duties {
	counts := make([]duties, len(layout.Nodes)+1)
	for index := range counts {
		counts[index].additionNumber = max(index-len(layout.GetInitial().Nodes), 0)
	}
	for index := range layout.Groups {
		group := &layout.Groups[index]
		for _, voter := range group.Initial.Voters {
			counts[voter].replicas++
		}
		leader := &counts[group.Initial.Voters[0]]
		leader.leaders++
		if group.Role == topology.RoleCoordinator {
			leader.coordinatorLeaders++
		}
	}
	return counts
}

// selectCandidates returns the node with the fewest duties on each machine. The machines with the fewest duties come first.
func selectCandidates(machines [][]ident.NodeID, nodeDuties []duties) (candidates []ident.NodeID) {
	sumDuties := func(machine []ident.NodeID) (sum duties) {
		// In a smaller site every machine has a relay.
		if len(machines) > RelaysPerSite {
			sum.additionNumber = nodeDuties[slices.Min(machine)].additionNumber
		}
		for _, id := range machine {
			sum.coordinatorLeaders += nodeDuties[id].coordinatorLeaders
			sum.leaders += nodeDuties[id].leaders
			sum.replicas += nodeDuties[id].replicas
		}
		return sum
	}
	slices.SortStableFunc(machines, func(left, right []ident.NodeID) int {
		return compareDuties(sumDuties(left), sumDuties(right))
	})
	for _, machine := range machines {
		candidates = append(candidates, selectLeastLoaded(machine, nodeDuties))
	}
	return candidates
}

// selectStandbys takes the machines in the order of selectCandidates, so that those of relays come first. It prefers the
// other machines, and takes a second node of one machine last.
func selectStandbys(machines [][]ident.NodeID, relays []ident.NodeID, nodeDuties []duties) (standbys []ident.NodeID) {
	for index := range StandbysPerSite * len(machines) {
		spareNodes := slices.DeleteFunc(slices.Clone(machines[(len(relays)+index)%len(machines)]), func(id ident.NodeID) bool {
			return slices.Contains(relays, id) || slices.Contains(standbys, id)
		})
		if len(spareNodes) > 0 && len(standbys) < StandbysPerSite {
			standbys = append(standbys, selectLeastLoaded(spareNodes, nodeDuties))
		}
	}
	return standbys
}

func selectLeastLoaded(nodes []ident.NodeID, nodeDuties []duties) ident.NodeID {
	return slices.MinFunc(nodes, func(left, right ident.NodeID) int { return compareDuties(nodeDuties[left], nodeDuties[right]) })
}

// ListCandidates returns the nodes that could become relays of site: one on each machine that has none.
func (p Plan) ListCandidates(layout *topology.Topology, site int) []ident.NodeID {
	return slices.DeleteFunc(slices.Clone(p.candidates[site]), func(id ident.NodeID) bool {
		return slices.ContainsFunc(p.relays[site], func(relay ident.NodeID) bool { return layout.SharesMachine(relay, id) })
	})
}

// GetRelays returns the relays of site. The slice is shared.
func (p Plan) GetRelays(site int) []ident.NodeID { return p.relays[site] }

// GetStandbys returns the standbys of site. The slice is shared.
func (p Plan) GetStandbys(site int) []ident.NodeID { return p.standbys[site] }

// ListPaths returns the paths from one site to another, in order of preference, or none if their nodes connect directly.
// The opposite direction has the same relays, and the first paths to all sites spread over a site's relays.
func (p Plan) ListPaths(from, to int) []Path {
	if !p.HasPaths(from, to) {
		return nil
	}
	return pairNodes(p.relays[from], p.relays[to], from+to)
}

// HasPaths is false if the nodes of two sites connect directly.
func (p Plan) HasPaths(from, to int) bool {
	return from != to && len(p.relays[from]) > 0 && len(p.relays[to]) > 0
}

// IsForwarder reports whether id is a relay or a standby of site.
func (p Plan) IsForwarder(site int, id ident.NodeID) bool {
	return slices.Contains(p.relays[site], id) || slices.Contains(p.standbys[site], id)
}

// ListStandbyPaths returns the paths that frames take after those of ListPaths have failed. The opposite direction has the
// same nodes. No two dead machines interrupt all paths of both kinds, unless they are a whole site.
func (p Plan) ListStandbyPaths(from, to int) []Path {
	if !p.HasPaths(from, to) {
		return nil
	}
	if from > to {
		paths := p.ListStandbyPaths(to, from)
		for index, path := range paths {
			paths[index] = Path{Egress: path.Ingress, Ingress: path.Egress}
		}
		return paths
	}
	paths := p.ListPaths(from, to)
	regularCount := len(paths)
	for _, path := range p.pairStandbys(from, to) {
		if !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	return p.addRedundantPaths(paths, from, to)[regularCount:]
}

// pairStandbys requires from < to. A site without standbys uses its relays, and two such sites use all their pairs.
func (p Plan) pairStandbys(from, to int) (paths []Path) {
	egresses, ingresses := p.standbys[from], p.standbys[to]
	switch {
	case len(egresses) == 0 && len(ingresses) == 0:
		for _, egress := range p.relays[from] {
			paths = append(paths, pairNodes([]ident.NodeID{egress}, p.relays[to], from+to)...)
		}
		return paths
	case len(egresses) == 0:
		egresses = p.relays[from]
	case len(ingresses) == 0:
		ingresses = p.relays[to]
	}
	if len(p.candidates[from]) == 2 && len(p.candidates[to]) == 2 {
		// The standbys share the machines of the relays. The rotation selects the two pairs of machines without a regular path.
		ingresses = slices.Concat(ingresses[1:], ingresses[:1])
	}
	return pairNodes(egresses, ingresses, from+to)
}

// addRedundantPaths appends a path for each pair of machines, one at each site, whose failure would interrupt all of paths.
// Only a site with two relays has such a pair.
func (p Plan) addRedundantPaths(paths []Path, from, to int) []Path {
	egresses, ingresses := slices.Concat(p.standbys[from], p.relays[from]), slices.Concat(p.standbys[to], p.relays[to])
	for _, deadEgress := range p.relays[from] {
		for _, deadIngress := range p.relays[to] {
			isLiveEgress := func(id ident.NodeID) bool { return p.machineIndexes[id] != p.machineIndexes[deadEgress] }
			isLiveIngress := func(id ident.NodeID) bool { return p.machineIndexes[id] != p.machineIndexes[deadIngress] }
			if slices.ContainsFunc(paths, func(path Path) bool { return isLiveEgress(path.Egress) && isLiveIngress(path.Ingress) }) {
				continue
			}
			egressIndex, ingressIndex := slices.IndexFunc(egresses, isLiveEgress), slices.IndexFunc(ingresses, isLiveIngress)
			if egressIndex >= 0 && ingressIndex >= 0 {
				paths = append(paths, Path{Egress: egresses[egressIndex], Ingress: ingresses[ingressIndex]})
			}
		}
	}
	return paths
}

// pairNodes returns paths that use every node, from the nodes at offset on.
func pairNodes(egresses, ingresses []ident.NodeID, offset int) (paths []Path) {
	for index := range max(len(egresses), len(ingresses)) {
		paths = append(paths, Path{Egress: egresses[(offset+index)%len(egresses)], Ingress: ingresses[(offset+index)%len(ingresses)]})
	}
	return paths
}
