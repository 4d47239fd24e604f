package fencetx

import (
	"maps"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/builtin/keyedrun"
	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
)

// host binds a Registry to a cluster's topology and adds the built-in procedures.
type host struct {
	handlers map[string]handler
	// getLayout returns the newest topology that the node knows.
	getLayout func() *topology.Topology
}

func newHost(registry *Registry, getLayout func() *topology.Topology) *host {
	h := &host{getLayout: getLayout}
	if registry != nil {
		h.handlers = maps.Clone(registry.handlers)
	}
	return h
}

func (h *host) getProcedures() map[string]activity.Procedure {
	procedures := map[string]activity.Procedure{
		idempotency.RunProcedure: func(a *activity.Activity, arguments []byte) ([]byte, error) {
			return keyedrun.RunProcedure(a, h.getLayout(), arguments)
		},
		idempotency.DeleteProcedure: func(a *activity.Activity, key []byte) ([]byte, error) {
			return nil, keyedrun.DeleteKey(a, h.getLayout(), string(key))
		},
		idempotency.PruneProcedure: func(a *activity.Activity, arguments []byte) ([]byte, error) {
			return idempotency.RunPrune(a, h.getLayout(), arguments)
		},
		membership.ProcedureName: membership.RunProcedure,
		scan.ProcedureName:       scan.RunProcedure,
		backup.ProcedureName: func(a *activity.Activity, arguments []byte) ([]byte, error) {
			return nil, backup.RunProcedure(a, h.getLayout(), arguments)
		},
	}
	for name, handle := range h.handlers {
		procedures[name] = func(a *activity.Activity, arguments []byte) ([]byte, error) {
			return handle(a.GetContext(), newActivityTx(a, h.getLayout()), arguments)
		}
	}
	return procedures
}
