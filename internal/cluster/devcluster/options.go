// Package devcluster runs a cluster on loopback, with one process for each node.
//
// Invariant: one directory belongs to at most one Layout at a time, and no process of a Cluster
// outlives Stop. On Linux, none outlives the calling process either. The caller must call Stop.
package devcluster

import (
	"log/slog"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
)

const (
	// DefaultSiteCount is the site count of a new cluster whose Options give none.
	DefaultSiteCount = 40
	// MaxNodeCount bounds the nodes of one cluster.
	MaxNodeCount = 3000
)

// StableLeaderTuning prevents the elections, handovers and lapsed leases that a node's stall of up to 10 s would cause.
var StableLeaderTuning = config.Tuning{
	FixedPlacement:  true,
	ElectionTimeout: config.Duration{Duration: 10 * time.Second},
	Lease:           config.Duration{Duration: 20 * time.Second},
}

// Options describe a cluster.
type Options struct {
	// DataDirectory holds the configuration, certificates, data and logs. Existing data is reused.
	DataDirectory string

	// The following fields are fixed when DataDirectory is created. A zero field selects the stored
	// value, or the default in a new directory; a field that contradicts the stored value is an error.
	SiteCount, NodesPerSite            int
	ShardsPerSite, CoordinatorsPerSite int
	Elimination                        string

	// HasSeparateMachines gives each node a peer address with its own loopback host, so that it counts as a machine.
	// Only Linux has such hosts. The value must be the same at every start of one DataDirectory.
	HasSeparateMachines bool
	// BasePort is the client port of the first node. The other client ports and then the peer ports
	// follow it. 0 selects free ports.
	BasePort int
	// RoundTrips is emulated between the sites.
	RoundTrips config.RoundTripRange
	// Deadline replaces the stored or default deadline unless it is 0.
	Deadline     config.Duration
	EnableFaults bool
	LogLevel     slog.Level
	Tuning       config.Tuning
	Tracing      config.Tracing

	// Executable has the `node` command. The default is the running binary.
	Executable string
	// Environment adds KEY=VALUE entries to the environment that the nodes inherit.
	Environment []string
	// HasLowPriority makes the nodes yield their processors to the calling process, on Linux.
	HasLowPriority bool
	// LargeSiteProcessorCount, unless 0, is the minimum default GOMAXPROCS of the nodes of the site with the index LargeSite.
	LargeSite, LargeSiteProcessorCount int
	// OnExit, if set, is called from any goroutine when a node's process ends, except through Kill, Drain or Stop.
	OnExit func(node Node, err error)
}

// Node is one node, as cluster.json lists it.
type Node struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// PID is the node's most recent process.
	PID           int    `json:"pid"`
	URL           string `json:"url"`
	GRPCURL       string `json:"grpc_url"`
	DataDirectory string `json:"data_dir"`
	ConfigPath    string `json:"config"`
	LogPath       string `json:"log"`
}

// Manifest is the content of cluster.json.
type Manifest struct {
	Nodes []Node `json:"nodes"`
}
