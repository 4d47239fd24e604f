package fencetx

import (
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

func init() {
	hosting.RootLibrary = hosting.Library[Tx, Client, Registry]{
		NewTx: func(executor hosting.Executor[Tx], layout *topology.Topology) Tx {
			return Tx{executor: executor, layout: layout}
		},
		NewClient: func(dispatcher hosting.Dispatcher, getLayout func() *topology.Topology, getInstance func() *rpc.Instance) (*Client, func()) {
			client := &Client{dispatcher: dispatcher, getLayout: getLayout, getInstance: getInstance}
			return client, client.renewer.stopRenewals
		},
		CopyRegistry:       copyRegistry,
		AddFaultProcedures: addFaultProcedures,
	}
}

func addFaultProcedures(registry *Registry, register func()) {
	previous := maps.Clone(registry.handlers)
	register()
	for name := range registry.handlers {
		if _, exists := previous[name]; !exists {
			registry.policy.FaultProcedures = append(registry.policy.FaultProcedures, name)
		}
	}
}

func copyRegistry(registry *Registry) (map[string]hosting.Procedure[Tx], hosting.Policy) {
	if registry == nil {
		registry = NewRegistry()
	}
	policy := registry.policy
	policy.IsPublic, policy.Topics = maps.Clone(policy.IsPublic), maps.Clone(policy.Topics)
	policy.Indexes = slices.Clone(policy.Indexes)
	var all Registry
	for name, rule := range registry.retentionRules.registerProcedures(&all) {
		if !rule.IsArchived && !rule.AtSites {
			policy.ExpirableRules = append(policy.ExpirableRules, name)
		}
	}
	slices.Sort(policy.ExpirableRules)
	maps.Copy(all.handlers, registry.handlers)
	return all.handlers, policy
}
