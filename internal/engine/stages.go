package engine

import (
	"github.com/galloway-freight/fencetx/internal/engine/stage"
)

// VisitStages calls visit for each procedure of each executor, under that executor's mutex.
func (e *Engine) VisitStages(visit func(name string, procedure *stage.Procedure)) {
	for _, p := range e.ports {
		p.executor.mutex.Lock()
		p.executor.env.Stages.VisitProcedures(visit)
		p.executor.mutex.Unlock()
	}
}

// GetName identifies the executor among those of its node.
func (e *Executor) GetName() string { return e.name }
