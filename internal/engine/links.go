package engine

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/network/relay"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func (e *Engine) initRouter(config *Config) {
	e.router = relay.NewRouter(relay.Config{
		Self:              config.Self,
		Topology:          config.Topology,
		MaxDirectMachines: e.settings.MaxDirectMachines,
		Process:           uint32(e.incarnation),
		BundleInterval:    e.settings.FrameInterval,
		GetElapsed:        e.clock.GetElapsed,
		Counters:          &e.counters,
		Transmit:          config.Send,
		GetQueuedBytes:    config.GetQueuedBytes,
		Disconnect:        config.Disconnect,
		OnPlan:            config.OnRelayPlan,
		Deliver:           e.deliverFrame,
		IsDenylisted:      e.isDenylisted,
		RevisesPlan:       !e.settings.IsPlacementFixed,
		ReadMachineLoad:   config.ReadMachineLoad,
		Logger:            e.logger,
		AllowsDetours:     !e.settings.IsPlacementFixed,
	})
}

// isAtOwnSite is link.Config.IsAtOwnSite.
func (e *Engine) isAtOwnSite(peer ident.NodeID) bool {
	node := e.topology.GetNode(peer)
	return node != nil && node.Site == e.topology.GetNode(e.self).Site
}

func (e *Engine) initLinks(config *Config, state generation.State) {
	e.rounds.interval = e.settings.ProposalInterval
	e.links = link.NewSet(link.Config{
		Self:               config.Self,
		Incarnation:        e.incarnation,
		NodeCount:          len(config.Topology.Nodes),
		Changes:            config.Topology.Changes,
		OnTopologyConflict: e.logTopologyConflict,
		HasNoRaftPeer:      !hasRemoteRaftPeer(config.Topology, config.Self),
		IsAtOwnSite:        e.isAtOwnSite,
		GetFrameInterval:   e.getFrameInterval,
		GetBundleDelay:     e.router.GetBundleDelay,
		ExpediteFrame:      e.router.ExpediteFrame,
		IsDirect:           e.router.IsDirect,
		ScaleInterval:      e.scaleFrameInterval,
		GetCommitInterval:  func() time.Duration { return e.rounds.interval },
		BulkBytes:          e.settings.BulkMessageBytes,
		GetBaseRoundTrip:   e.health.GetBaseRoundTrip,
		Instance:           state.Instance,
		Generation:         state.Generation,
		OnGeneration:       e.observeGeneration,
		OnInstance:         e.handleInstance,
		Section:            (*frameSections)(e),
		Hops:               e.router,
		Marks:              e.progress,
		Clock:              e.clock,
		Revocations:        e.revocations,
		Counters:           &e.counters,
		Listener:           (*linkListener)(e),
		Transmit:           e.router.Send,
		GetQueuedBytes:     e.router.GetQueuedBytes,
	})
}

// maintainLinks opens the links that the node keeps without traffic, and sends the periodic frames of the overlay.
func (e *Engine) maintainLinks() {
	if e.peers.IsFullMesh() {
		for _, node := range e.topology.Nodes {
			if !node.IsRemoved {
				e.links.Connect(node.ID)
			}
		}
	}
	e.connectShardLeaders()
	// With several nodes a site, heartbeats alone divide an idle cluster into parts that share no clock and no topology.
	if len(e.topology.Nodes) > len(e.topology.Sites) && e.overlayTicker.Fire(e.clock.GetElapsed(), overlayInterval) {
		for _, peer := range e.peers.GetOverlayPeers() {
			e.links.SendHello(peer)
		}
	}
}

// getFrameInterval batches longer for a near peer, because a fan-out waits for the farthest one anyway.
func (e *Engine) getFrameInterval(peer ident.NodeID) time.Duration {
	if !e.router.IsDirect(peer) {
		// The frame waits for its bundle.
		return 0
	}
	cluster, interval := e.topology, e.settings.FrameInterval
	site, farthest := cluster.GetNode(e.self).Site, time.Duration(0)
	for other := range cluster.Sites {
		farthest = max(farthest, cluster.GetRoundTrip(site, other))
	}
	slack := (farthest - cluster.GetRoundTrip(site, cluster.GetNode(peer).Site)) / 2
	// Frames leave at commits, so a part of an interval would often become a whole one.
	return interval + min(slack.Truncate(interval), 2*interval)
}

func (e *Engine) newIncarnation() link.Incarnation {
	return link.Incarnation(e.random.Uint64() | 1)
}
