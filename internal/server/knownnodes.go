package server

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/durablefile"
)

// Emptied nodes cannot ask a node that their cluster file lacks, although it may have the cluster's data. So a node
// records outside its data directory that nodes were added, and then creates no cluster from a file without them.

const knownNodesInterval = 100 * time.Millisecond

type knownNodes struct {
	Cluster   string `json:"cluster"`
	NodeCount int    `json:"node_count"`
}

// listKnownNodesPaths has two paths, because the first may be read-only and the second on the disk that is lost.
func (s *Server) listKnownNodesPaths() []string {
	name := s.config.Name + ".known-nodes.json"
	return slices.Compact([]string{filepath.Join(filepath.Dir(s.config.ClusterPath), name), filepath.Join(s.config.DataDirectory, "..", name)})
}

// readKnownNodeCount returns at least the count of the cluster file.
func (s *Server) readKnownNodeCount() int {
	nodeCount := len(s.config.Cluster.GetTopology().Nodes)
	for _, path := range s.listKnownNodesPaths() {
		var known knownNodes
		content, err := os.ReadFile(path)
		if err == nil && json.Unmarshal(content, &known) == nil && known.Cluster == s.config.Cluster.GetStorageIdentity() {
			nodeCount = max(nodeCount, known.NodeCount)
		}
	}
	return nodeCount
}

// isTopologyOutdated reports that an earlier run of the node knew a node that this one does not.
func (s *Server) isTopologyOutdated() bool { return len(s.GetTopology().Nodes) < s.knownNodeCount }

// knowsAllPeers is engine.Config.KnowsAllPeers.
func (s *Server) knowsAllPeers() bool { return !s.isTopologyOutdated() && s.transport.KnowsAllPeers() }

func (s *Server) recordKnownNodes(ctx context.Context) {
	ticker := time.NewTicker(knownNodesInterval)
	defer ticker.Stop()
	for recordedCount := s.knownNodeCount; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
		if nodeCount := len(s.GetTopology().Nodes); nodeCount > recordedCount {
			recordedCount = nodeCount
			s.writeKnownNodes(nodeCount)
		}
	}
}

func (s *Server) writeKnownNodes(nodeCount int) {
	known, paths := knownNodes{Cluster: s.config.Cluster.GetStorageIdentity(), NodeCount: nodeCount}, s.listKnownNodesPaths()
	var failures []error
	for _, path := range paths {
		if err := durablefile.Replace(path, 0o600, func(output io.Writer) error { return json.NewEncoder(output).Encode(known) }); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) == len(paths) {
		s.logger.Warn("the added nodes cannot be recorded; give this node the current cluster.toml", "error", errors.Join(failures...))
	}
}
