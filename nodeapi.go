package fencetx

import (
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

func init() {
	nodeapi.RootLibrary = nodeapi.Library[Tx, Client, Registry]{
		NewTx: func(executor nodeapi.Executor[Tx], layout *topology.Topology) Tx {
			return Tx{executor: executor, layout: layout}
		},
		NewClient: func(dispatcher nodeapi.Dispatcher, getLayout func() *topology.Topology, getInstance func() *rpc.Instance) (*Client, func()) {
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

func copyRegistry(registry *Registry) (map[string]nodeapi.Procedure[Tx], nodeapi.Policy) {
	if registry == nil {
		registry = NewRegistry()
	}
	policy := registry.policy
	policy.IsPublic, policy.Topics = maps.Clone(policy.IsPublic), maps.Clone(policy.Topics)
	policy.EventFilters, policy.AttributeChecks = maps.Clone(policy.EventFilters), maps.Clone(policy.AttributeChecks)
	policy.Indexes, policy.ReplicatedPrefixes = slices.Clone(policy.Indexes), slices.Clone(policy.ReplicatedPrefixes)
	var all Registry
	rules := registry.retentionRules.CloneWithBuiltIn()
	registerRetentionProcedures(&all, rules)
	for name, rule := range rules {
		if !rule.IsArchived && !rule.AtSites {
			policy.ExpirableRules = append(policy.ExpirableRules, name)
		}
	}
	slices.Sort(policy.ExpirableRules)
	maps.Copy(all.handlers, registry.handlers)
	return all.handlers, policy
}
