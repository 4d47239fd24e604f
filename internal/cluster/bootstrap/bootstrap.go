// Package bootstrap is the logic of the command that creates a cluster. It is deterministic, and both the node runtime
// and the simulator run it.
//
// Invariant: an instance starts only after every member has reported an empty directory, and only the directories of
// those reports create its groups.
//
// The first member decides between concurrent commands, because its directory accepts one instance. It also stores the
// tokens of all members until each has its plan, so that any later command can complete an interrupted one.
package bootstrap

import (
	"errors"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Report is what a node tells a bootstrap.
type Report struct {
	// Plan is the result of Process.ReadPlan. Its Instance is not valid in an empty directory.
	Plan
	TopologyVersion int
	// KnowsAllPeers is false while a node may run that the topology lacks.
	KnowsAllPeers bool
}

// Nodes is the command's access to the members. Its methods ask nodes in any order, and wait for all of them. Their
// other arguments and results have the indexes of nodes.
type Nodes interface {
	FetchReports(nodes []ident.NodeID) ([]Report, []error)
	// SendPlans calls Process.ApplyPlan at each node.
	SendPlans(nodes []ident.NodeID, plans []Plan) []error
}

// Progress is the result of Advance.
type Progress struct {
	// WaitReason is empty once the cluster exists. Instance is then its ID.
	WaitReason string
	Instance   instance.ID
	// HasAppliedPlan reports that the step has changed a directory.
	HasAppliedPlan bool
}

// Advance creates the cluster of layout as the instance candidate, completes an interrupted creation, or finds that the
// cluster exists. It sends each member at most three requests. The caller repeats it until WaitReason is empty.
func Advance(layout *topology.Topology, nodes Nodes, candidate instance.ID) Progress {
	s := step{layout: layout, nodes: nodes, members: layout.ListMembers()}
	s.fetchReports()
	existingIndex := slices.IndexFunc(s.reports, func(report Report) bool { return report.Instance.IsValid() })
	switch {
	case existingIndex < 0:
		return s.createInstance(candidate)
	case len(s.reports[0].PendingTokens) > 0:
		return s.completePlan(s.reports[0].Plan)
	case s.errors[0] != nil && s.hasMemberWithoutPlan():
		// Only the first member knows whether a plan for that member is pending.
		return Progress{WaitReason: s.describeErrors()}
	default:
		return s.confirmInstance(existingIndex)
	}
}

// confirmInstance returns the instance of the member with the given index, unless another member has another one.
func (s *step) confirmInstance(index int) Progress {
	id := s.reports[index].Instance
	otherIndex := slices.IndexFunc(s.reports, func(report Report) bool { return report.Instance.IsValid() && report.Instance != id })
	if otherIndex < 0 {
		return Progress{Instance: id}
	}
	return Progress{WaitReason: fmt.Sprintf("node %s has instance %s, and node %s has instance %s; stop the nodes of the one that you give up",
		s.members[index].Name, id, s.members[otherIndex].Name, s.reports[otherIndex].Instance)}
}

// step is the state of one call of Advance. Its slices have the same indexes.
type step struct {
	layout  *topology.Topology
	nodes   Nodes
	members []topology.Node
	reports []Report
	errors  []error
}

// fetchReports asks the first member last, so that its report has the plan of any instance that another report names.
func (s *step) fetchReports() {
	ids := container.ConvertSlice(s.members, func(member topology.Node) ident.NodeID { return member.ID })
	otherReports, otherErrors := s.nodes.FetchReports(ids[1:])
	s.reports, s.errors = s.nodes.FetchReports(ids[:1])
	s.reports, s.errors = append(s.reports, otherReports...), append(s.errors, otherErrors...)
}

func (s *step) hasMemberWithoutPlan() bool {
	return slices.ContainsFunc(s.reports, func(report Report) bool { return report.Token != 0 && report.GroupCount == 0 })
}

// createInstance requires that no report names an instance.
func (s *step) createInstance(id instance.ID) Progress {
	plan := Plan{Instance: id, Token: s.reports[0].Token, GroupCount: len(s.layout.Groups),
		PendingTokens: make([]generation.Token, len(s.layout.Nodes)),
		Process:       s.reports[0].Process, PendingProcesses: make([]ProcessID, len(s.layout.Nodes))}
	for index, report := range s.reports {
		plan.PendingTokens[s.members[index].ID-1] = report.Token
		plan.PendingProcesses[s.members[index].ID-1] = report.Process
		if s.errors[index] == nil {
			s.errors[index] = s.checkTopology(report)
		}
	}
	if s.describeErrors() == "" {
		s.errors[0] = s.nodes.SendPlans([]ident.NodeID{s.members[0].ID}, []Plan{plan})[0]
	}
	if reason := s.describeErrors(); reason != "" {
		return Progress{WaitReason: reason}
	}
	return s.completePlan(plan)
}

// checkTopology returns an error if the cluster may have a member that the command has not asked.
func (s *step) checkTopology(report Report) error {
	const remedy = "; every node needs the deployment's current cluster.toml"
	if expected := s.layout.GetVersion(); report.TopologyVersion != expected {
		return fmt.Errorf("its topology version is %d, expected %d"+remedy, report.TopologyVersion, expected)
	}
	if !report.KnowsAllPeers {
		return errors.New("it has just started, or a node that it does not know is running" + remedy)
	}
	return nil
}

// completePlan takes the plan of the first member. A member whose directory has been replaced since gets none.
func (s *step) completePlan(pending Plan) Progress {
	var indexes []int
	for index := 1; index < len(s.members); index++ {
		report, id := s.reports[index], int(s.members[index].ID)
		if id <= len(pending.PendingTokens) && report.Token == pending.PendingTokens[id-1] && report.GroupCount == 0 {
			indexes = append(indexes, index)
		}
	}
	s.sendPlans(pending, indexes...)
	if s.describeErrors() == "" {
		s.sendPlans(pending, 0)
	}
	return Progress{WaitReason: s.describeErrors(), Instance: pending.Instance, HasAppliedPlan: true}
}

// sendPlans gives the members with the given indexes their parts of pending.
func (s *step) sendPlans(pending Plan, indexes ...int) {
	var ids []ident.NodeID
	var plans []Plan
	for _, index := range indexes {
		id, plan := s.members[index].ID, Plan{Instance: pending.Instance, Token: s.reports[index].Token, GroupCount: pending.GroupCount}
		if int(id) <= len(pending.PendingProcesses) {
			plan.Process = pending.PendingProcesses[id-1]
		}
		ids, plans = append(ids, id), append(plans, plan)
	}
	for offset, err := range s.nodes.SendPlans(ids, plans) {
		s.errors[indexes[offset]] = err
	}
}

// describeErrors names the first member with an error and counts the others. It returns "" if there is none.
func (s *step) describeErrors() (description string) {
	errorCount := 0
	for index, err := range s.errors {
		if err == nil {
			continue
		}
		if errorCount == 0 {
			description = fmt.Sprintf("node %s: %v", s.members[index].Name, err)
		}
		errorCount++
	}
	if errorCount > 1 {
		description += fmt.Sprintf(" (%d of %d nodes are not ready)", errorCount, len(s.members))
	}
	return description
}
