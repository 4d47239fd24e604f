package engine

import (
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// handleInstance is link.Config.OnInstance.
func (e *Engine) handleInstance(peer ident.NodeID, id instance.ID) {
	isNewConflict := e.instance.RecordAnnouncement(peer, id, e.clock.GetElapsed())
	if isNewConflict {
		e.logger.Warn("a peer's data directory belongs to another instance of the cluster, so the peer is ignored",
			"peer", e.topology.GetNode(peer).Name, "peer_instance", id.String(), "instance", e.instance.Own.String())
		e.reportFailure(e.instance.CheckCurrent())
	}
}

// resolveInstance requires that the node has no instance ID. It joins an instance that a bootstrap has created.
func (e *Engine) resolveInstance() {
	peers := e.peers.ListInstancePeers()
	for _, peer := range peers {
		e.links.Connect(peer)
	}
	id := e.instance.SelectExisting(peers, e.clock.GetElapsed())
	if !id.IsValid() {
		return
	}
	if err := e.joinGeneration(id); err != nil {
		e.reportFailure(err)
		return
	}
	e.logger.Info("joined the cluster", "instance", id.String())
	e.instance.Own = id
	e.links.SetInstance(id)
	e.publishInstance()
}

// publishInstance sets Environment.Instance of the executors.
func (e *Engine) publishInstance() {
	for _, executor := range e.lockExecutors() {
		if id := e.instance.Own; id.IsValid() {
			executor.env.Instance, executor.env.Generation, executor.env.GenerationCounter = id.Nonce, e.generation.Nonce, e.generation.Counter
		}
	}
	e.unlockExecutors()
}
