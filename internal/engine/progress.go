package engine

import (
	"math/rand/v2"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/engine/peers"
	"github.com/galloway-freight/fencetx/internal/engine/progress"
)

func (e *Engine) initProgress(config *Config, state generation.State, plan *recovery.Plan) {
	e.progress = progress.NewTracker(progress.Config{
		Self:            config.Self,
		Incarnation:     e.incarnation,
		Topology:        config.Topology,
		MaxWitnessCount: peers.MaxFullMeshNodes,
		Clock:           e.clock,
		Random:          rand.New(e.random),
		Logger:          e.logger,
		KnowsAllPeers:   config.KnowsAllPeers,
		GenerationNonce: state.Generation.Nonce,
		LostNodes:       plan.Lost,
	})
}
