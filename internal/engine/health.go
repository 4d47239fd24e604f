package engine

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// frameSections implements link.Section.
type frameSections Engine

func (s *frameSections) EncodeSection(w *wire.Writer, to ident.NodeID) {
	s.progress.EncodeSection(w, to)
	s.health.EncodeSection(w, to)
}

func (s *frameSections) MergeSection(r *wire.Reader, from ident.NodeID) {
	s.progress.MergeSection(r, from)
	s.health.MergeSection(r, from)
}

// monitorHealth accounts for one iteration, at which the oldest input of an executor had waited for backlog.
func (e *Engine) monitorHealth(backlog time.Duration) {
	isWindowFull := e.health.RecordIteration(backlog)
	if !isWindowFull {
		return
	}
	e.health.EndWindow(health.Load{SyncDuration: e.host.GetSyncDuration()})
	if !e.settings.IsPlacementFixed {
		e.offload = e.health.PlanOffload()
		e.isSlow.Store(e.health.IsSlow(e.self))
	}
}

// IsSlow reports that clients should prefer another node. It takes no mutex.
func (e *Engine) IsSlow() bool { return e.isSlow.Load() }
