package engine

import (
	"errors"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// ErrRestartRequired is the result of Flush once the node's phase or generation has changed. The driver then closes the
// engine and its connections, reopens the log and the store, and calls New.
var ErrRestartRequired = errors.New("the node's phase or generation has changed")

// generationState binds an engine to one phase of one generation.
type generationState struct {
	phase      generation.Phase
	generation generation.ID
	announcer  generation.Announcer
}

// New restores a node from its disk. The engine of a frozen or stopped node is a standby: it has no replica, leaves the
// disk unchanged, refuses every request, and answers each frame only with its generation.
func New(config Config) (*Engine, error) {
	state := config.Lifecycle.GetState()
	if state.Phase == generation.PhaseActive {
		return restoreEngine(config, state)
	}
	_, newest, err := loadTopology(config.Store, config.Topology)
	if err != nil {
		return nil, err
	}
	emptyDisk := memdisk.New()
	config.Topology, config.Log, config.Store = newest, emptyDisk.GetLog(), emptyDisk.GetStore()
	e, err := restoreEngine(config, state)
	if err == nil {
		e.Close()
	}
	return e, err
}

// IsStandby reports that the engine was created for a frozen or stopped node.
func (e *Engine) IsStandby() bool { return e.phase != generation.PhaseActive }

// checkGeneration stops an engine whose phase or generation is outdated.
func (e *Engine) checkGeneration() {
	if state := e.lifecycle.GetState(); state.Phase != e.phase || state.Generation != e.generation {
		e.reportFailure(ErrRestartRequired)
	}
}

// handleAnnouncement ignores a removed node, whose certificate stays valid and which must not stop the cluster.
func (e *Engine) handleAnnouncement(from ident.NodeID, announcement []byte) {
	if e.topology.GetNode(from) != nil && !e.isDenylisted(from) {
		e.reportFailure(e.announcer.Receive(announcement))
		e.checkGeneration()
	}
}

// observeGeneration is link.Config.OnGeneration.
func (e *Engine) observeGeneration(cluster instance.ID, id generation.ID) {
	e.reportFailure(e.announcer.Observe(cluster, id))
	e.checkGeneration()
}

// joinGeneration makes a node with an empty directory a member of cluster.
func (e *Engine) joinGeneration(cluster instance.ID) error {
	id, err := e.announcer.Join(cluster)
	if errors.Is(err, generation.ErrRefused) {
		return ErrRestartRequired
	}
	if err == nil {
		e.generation = id
		e.links.SetGeneration(id)
		if id.Counter > 0 {
			e.progress.HandleJoin()
		}
	}
	return err
}

func (e *Engine) initGeneration(config *Config, state generation.State) {
	e.instance.Own, e.lifecycle = state.Instance, config.Lifecycle
	e.phase, e.generation = state.Phase, state.Generation
	e.announcer = generation.Announcer{Lifecycle: config.Lifecycle, Transmit: config.Send}
}
