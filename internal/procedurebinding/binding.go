// Package procedurebinding runs the procedures of a fencetx.Registry, and the built-in ones, in the engine of a node.
package procedurebinding

import (
	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/builtin/keyedrun"
	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

var library = nodeapi.RootLibrary.(nodeapi.Library[fencetx.Tx, fencetx.Client, fencetx.Registry])

// NewClient returns a client that passes its requests to dispatcher, and the function that stops its renewals.
func NewClient(dispatcher nodeapi.Dispatcher, getLayout func() *topology.Topology, getInstance func() *rpc.Instance) (client *fencetx.Client, stop func()) {
	return library.NewClient(dispatcher, getLayout, getInstance)
}

// CopyPolicy returns what registry, which may be nil, lets network clients reach.
func CopyPolicy(registry *fencetx.Registry) nodeapi.Policy {
	_, policy := library.CopyRegistry(registry)
	return policy
}

// BindProcedures returns the built-in procedures and those of registry, which may be nil. getLayout returns
// the newest topology that the node knows.
func BindProcedures(registry *fencetx.Registry, getLayout func() *topology.Topology) map[string]activity.Procedure {
	handlers, _ := library.CopyRegistry(registry)
	procedures := map[string]activity.Procedure{
		idempotency.RunProcedure: func(a *activity.Activity, arguments []byte) ([]byte, error) {
			request := protocol.Request{Kind: protocol.RequestRun, Procedure: idempotency.RunProcedure, Arguments: arguments}
			name := request.GetProcedureName()
			wrapped, exists := handlers[name]
			if !exists {
				return nil, protocol.NewUnknownProcedureError(name, "the coordinator's node")
			}
			if byteCount := estimateKeyedMemory(wrapped, arguments); byteCount > 0 {
				return a.RunWithMemory(byteCount, func() ([]byte, error) { return keyedrun.RunProcedure(a, getLayout(), arguments, wrapped.Canonicalize) })
			}
			return keyedrun.RunProcedure(a, getLayout(), arguments, wrapped.Canonicalize)
		},
		idempotency.DeleteProcedure: func(a *activity.Activity, key []byte) ([]byte, error) {
			return nil, keyedrun.DeleteKey(a, getLayout(), string(key))
		},
		membership.ProcedureName:          membership.RunProcedure,
		topologyrecord.SitesProcedureName: activity.AdaptBuiltin(topologyrecord.ListAddedSites),
		scan.ProcedureName:                activity.AdaptBuiltin(scan.NewCheckedProcedure(getLayout)),
		query.ShardProcedureName:          activity.AdaptBuiltin(query.RunAtShard),
		query.ProcedureName: func(a *activity.Activity, arguments []byte) ([]byte, error) {
			return query.RunProcedure(activity.Builtin{Activity: a}, getLayout(), arguments)
		},
		backup.ProcedureName: func(a *activity.Activity, arguments []byte) ([]byte, error) {
			return backup.RunProcedure(activity.Builtin{Activity: a}, getLayout(), arguments)
		},
	}
	for name, procedure := range handlers {
		run := func(a *activity.Activity, arguments []byte) ([]byte, error) {
			if reference := a.NewReference(); reference != nil {
				return procedure.Handle(reference.GetContext(), newActivityTx(reference, getLayout()), arguments)
			}
			return procedure.Handle(a.GetContext(), newActivityTx(a, getLayout()), arguments)
		}
		procedures[name] = func(a *activity.Activity, arguments []byte) ([]byte, error) {
			if byteCount := estimateMemory(procedure, arguments, false); byteCount > 0 {
				return a.RunWithMemory(byteCount, func() ([]byte, error) { return run(a, arguments) })
			}
			return run(a, arguments)
		}
	}
	return procedures
}
