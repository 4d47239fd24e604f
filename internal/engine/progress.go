package engine

import (
	"math/rand/v2"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/network/peers"
)

func (e *Engine) initProgress(config *Config, state generation.State, plan *recovery.Plan) {
	e.progress = lossdetection.NewTracker(lossdetection.Config{
		Self:                config.Self,
		Incarnation:         e.incarnation,
		Topology:            config.Topology,
		MaxWitnessCount:     peers.MaxFullMeshNodes,
		ReplacementDelay:    e.settings.ReplacementDelay,
		Clock:               e.clock,
		Random:              rand.New(e.random),
		Logger:              e.logger,
		HasAllIntroductions: config.HasAllIntroductions,
		PrecedesGroup:       config.PrecedesGroup,
		GenerationNonce:     state.Generation.Nonce,
		LostNodes:           plan.Lost,
		LacksPlan:           state.Generation.Counter > 0 && len(state.Plan) == 0,
	})
}
