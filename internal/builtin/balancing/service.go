package balancing

import (
	"log/slog"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxCandidateCount is the number of a site's first nodes that may run its planner.
const maxCandidateCount = 3

// Service runs the planner of a node's site while no earlier node of that site answers. It does not follow a group's
// leader, because an overload moves leaders just when the planner is needed. It is not safe for concurrent use.
type Service struct {
	Logger *slog.Logger

	planner *Planner
}

// Advance takes one step at the local time now, and returns the time until the next. A site with one node has no
// planner, because no operation would have a target.
func (s *Service) Advance(now time.Duration, controller membership.Controller, cluster Cluster) time.Duration {
	var nodes []ident.NodeID
	self := controller.Topology.GetNode(controller.Self)
	if self != nil {
		nodes = controller.Topology.Sites[self.Site].Nodes
	}
	rank := slices.Index(nodes, controller.Self)
	if len(nodes) < 2 || rank < 0 || rank >= maxCandidateCount || len(cluster.FetchReports(nodes[:rank])) > 0 {
		s.planner = nil
		return SurveyInterval
	}
	if s.planner == nil {
		s.planner = NewPlanner(self.Site, now, s.Logger)
	}
	return s.planner.Advance(now, controller, cluster)
}

// GetStatus returns a copy, or nil unless the node runs the planner.
func (s *Service) GetStatus() *Status {
	if s.planner == nil {
		return nil
	}
	return &Status{WaitReason: s.planner.status.WaitReason, Records: slices.Clone(s.planner.status.Records)}
}
