package simulation

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

func (i *injector) getSite(target faultTarget) *topology.Site {
	return &i.topology.Sites[i.topology.GetNode(target.GetID()).Site]
}

// drawSide returns the links that leave and enter a random set of nodes that contains target. The set
// is the node, the replicas of one of its groups, or a random subset.
func (i *injector) drawSide(target faultTarget) (outbound, inbound []*harness.Link) {
	side := []ident.NodeID{target.GetID()}
	switch i.IntN(4) {
	case 0:
		side = append(side, i.topology.GetGroup(drawElement(i.generator, i.getSite(target).Coordinators...)).Replicas...)
	case 1:
		for _, node := range i.cluster.GetNodes() {
			if i.drawBool(0.4) {
				side = append(side, node.GetID())
			}
		}
	}
	i.cluster.Tracef("partition side %v", side)
	return i.getBoundaryLinks(side)
}

func (i *injector) getBoundaryLinks(side []ident.NodeID) (outbound, inbound []*harness.Link) {
	for _, inside := range side {
		for _, outside := range i.cluster.GetNodes() {
			if !slices.Contains(side, outside.GetID()) {
				outbound = append(outbound, i.cluster.GetLink(inside, outside.GetID()))
				inbound = append(inbound, i.cluster.GetLink(outside.GetID(), inside))
			}
		}
	}
	return outbound, inbound
}

// drawLinks returns some of the links between target and its peer, the other replicas of one of its
// site's shards, or all nodes.
func (i *injector) drawLinks(target faultTarget) (links []*harness.Link) {
	peers, probability := []ident.NodeID{target.peer}, drawElement(i.generator, 0.6, 1)
	switch i.IntN(3) {
	case 0:
		peers = i.topology.GetGroup(drawElement(i.generator, i.getSite(target).Shards...)).Replicas
	case 1:
		peers, probability = nil, drawElement(i.generator, 0.3, 0.6, 1)
		for _, node := range i.cluster.GetNodes() {
			peers = append(peers, node.GetID())
		}
	}
	for _, peer := range peers {
		for _, ends := range [][2]ident.NodeID{{target.GetID(), peer}, {peer, target.GetID()}} {
			if peer != target.GetID() && i.drawBool(probability) {
				i.cluster.Tracef("affected link %d to %d", ends[0], ends[1])
				links = append(links, i.cluster.GetLink(ends[0], ends[1]))
			}
		}
	}
	return links
}

// disturbLinks calls apply for each link and returns a function that calls undo for each.
func disturbLinks(links []*harness.Link, apply, undo func(*harness.Link)) func() {
	for _, link := range links {
		apply(link)
	}
	return func() {
		for _, link := range links {
			undo(link)
		}
	}
}

// blockLinks either drops the frames of links or, as TCP does, delivers them after the fault.
func (i *injector) blockLinks(links []*harness.Link) func() {
	if i.drawBool(0.3) {
		i.cluster.Tracef("the blocked links hold their frames")
		return disturbLinks(links, (*harness.Link).Hold, (*harness.Link).Release)
	}
	return disturbLinks(links, (*harness.Link).Cut, (*harness.Link).Restore)
}

func (i *injector) partitionBothWays(target faultTarget) func() {
	return i.blockLinks(slices.Concat(i.drawSide(target)))
}

func (i *injector) partitionOneWay(target faultTarget) func() {
	outbound, inbound := i.drawSide(target)
	return i.blockLinks(drawElement(i.generator, outbound, inbound))
}

func (i *injector) cutLinks(target faultTarget) func() { return i.blockLinks(i.drawLinks(target)) }

// getLinksTo returns both directions of the links between target and each other node for which isSelected is true.
func (i *injector) getLinksTo(target faultTarget, isSelected func(peer ident.NodeID) bool) (links []*harness.Link) {
	for _, peer := range i.cluster.GetNodes() {
		if peer != target.Node && isSelected(peer.GetID()) {
			links = append(links, i.cluster.GetLink(target.GetID(), peer.GetID()), i.cluster.GetLink(peer.GetID(), target.GetID()))
		}
	}
	return links
}

// drawFollowers returns the followers of one of the shards of the site of target.
func (i *injector) drawFollowers(target faultTarget) []ident.NodeID {
	return i.topology.GetGroup(drawElement(i.generator, i.getSite(target).Shards...)).Replicas[1:]
}

// isolatePartially leaves target one follower. It then keeps its leadership, its lease and its activities,
// but misses the extension rounds and loses its callers and callees.
func (i *injector) isolatePartially(target faultTarget) func() {
	follower := drawElement(i.generator, i.drawFollowers(target)...)
	i.cluster.Tracef("node %d keeps its links to node %d", target.GetID(), follower)
	return i.blockLinks(i.getLinksTo(target, func(peer ident.NodeID) bool { return peer != follower }))
}

// deposeLeader cuts target off from its followers and some other nodes, which then find a successor. Its slow
// clock delays its resignation.
func (i *injector) deposeLeader(target faultTarget) func() {
	followers := i.drawFollowers(target)
	restoreLinks := i.blockLinks(i.getLinksTo(target, func(peer ident.NodeID) bool { return slices.Contains(followers, peer) || i.drawBool(0.4) }))
	target.GetClock().SetRate(drawElement(i.generator, 0.05, 0.25))
	return func() {
		restoreLinks()
		target.GetClock().SetRate(1)
	}
}

func (i *injector) resetLinks(target faultTarget) func() {
	return disturbLinks(i.drawLinks(target), (*harness.Link).Reset, (*harness.Link).Reset)
}

func (i *injector) setLinkFault(target faultTarget, fault harness.LinkFault) func() {
	i.cluster.Tracef("link fault %+v", fault)
	return disturbLinks(i.drawLinks(target),
		func(link *harness.Link) { link.Fault = fault },
		func(link *harness.Link) { link.Fault = harness.LinkFault{} })
}

func (i *injector) drawFrameProbability() float64 { return drawElement(i.generator, 0.02, 0.1, 0.5) }

func (i *injector) drawFrameDelay() time.Duration {
	return i.drawDuration(5*time.Millisecond, maxFrameDelay)
}

func (i *injector) loseFrames(target faultTarget) func() {
	return i.setLinkFault(target, harness.LinkFault{LossProbability: i.drawFrameProbability()})
}

func (i *injector) delayFrames(target faultTarget) func() {
	return i.setLinkFault(target, harness.LinkFault{ExtraDelay: i.drawFrameDelay()})
}

func (i *injector) duplicateFrames(target faultTarget) func() {
	return i.setLinkFault(target, harness.LinkFault{DuplicationProbability: i.drawFrameProbability(), ReorderDelay: i.drawFrameDelay()})
}

func (i *injector) reorderFrames(target faultTarget) func() {
	return i.setLinkFault(target, harness.LinkFault{ReorderProbability: i.drawFrameProbability(), ReorderDelay: i.drawFrameDelay()})
}
