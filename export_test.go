package fencetx

import (
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
)

// BindProcedures returns the procedures of registry for an engine that has no Node.
func BindProcedures(registry *Registry, layout *topology.Topology) map[string]activity.Procedure {
	return newHost(registry, func() *topology.Topology { return layout }).getProcedures()
}

// NewDispatcherClient returns a Client that passes its requests to target.
func NewDispatcherClient(target dispatcher, layout *topology.Topology) *Client {
	return &Client{dispatcher: target, getLayout: func() *topology.Topology { return layout }}
}
