package recovery

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// MergeReports removes from each report what another of the same generation supplies to a plan. The size of all reports
// then grows with the sum of the nodes and the groups, and not with their product. It changes no slice of a report.
func MergeReports(answers []Answer) {
	byGeneration := map[generation.ID][]*Report{}
	for index := range answers {
		if report := &answers[index].Report; answers[index].Err == nil {
			byGeneration[report.State.Generation] = append(byGeneration[report.State.Generation], report)
		}
	}
	for _, reports := range byGeneration {
		mergeGeneration(reports)
	}
}

func mergeGeneration(reports []*Report) {
	summaries := map[ident.GroupID]*groupSummary{}
	for _, report := range reports {
		for index := range report.Groups {
			group := &report.Groups[index]
			if summaries[group.ID] == nil {
				summaries[group.ID] = &groupSummary{}
			}
			summaries[group.ID].addEvidence(group.Evidence)
		}
	}
	hasPlan, isAwaited := false, map[ident.NodeID]bool{}
	for _, report := range reports {
		if hasPlan {
			report.State.Plan = nil
		}
		hasPlan = hasPlan || len(report.State.Plan) > 0
		report.AwaitedNodes = slices.DeleteFunc(slices.Clone(report.AwaitedNodes), func(node ident.NodeID) bool {
			isRepeat := isAwaited[node]
			isAwaited[node] = true
			return isRepeat
		})
		var groups []GroupReport
		for _, group := range report.Groups {
			if summaries[group.ID].reduceReport(&group) {
				groups = append(groups, group)
			}
		}
		report.Groups = groups
	}
}

// groupSummary selects what the reports of one generation keep of one group.
type groupSummary struct {
	// version and minTerm are the highest of the descriptors that are kept so far.
	version, minTerm uint64
	leaderships      []leadershipEvidence
}

// leadershipEvidence has all that a plan needs of the evidence of one leadership. A log that lacks any of its marks lacks
// highest. The time of a mark matters only if a log lacks the whole leadership (groupView.findGap).
type leadershipEvidence struct {
	highest, earliest lossdetection.Evidence
	// hasHighest and hasEarliest report that a report has kept them.
	hasHighest, hasEarliest bool
}

func (s *groupSummary) findLeadership(mark lossdetection.Mark) int {
	return slices.IndexFunc(s.leaderships, func(known leadershipEvidence) bool { return known.highest.IsSameLeadership(mark) })
}

func (s *groupSummary) addEvidence(added []lossdetection.Evidence) {
	for _, evidence := range added {
		index := s.findLeadership(evidence.Mark)
		if index < 0 {
			s.leaderships = append(s.leaderships, leadershipEvidence{highest: evidence, earliest: evidence})
			continue
		}
		known := &s.leaderships[index]
		if evidence.EntryCount > known.highest.EntryCount {
			known.highest = evidence
		}
		if evidence.ReceivedAt < known.earliest.ReceivedAt {
			known.earliest = evidence
		}
	}
}

// reduceReport follows every addEvidence, and reports whether anything remains of group.
func (s *groupSummary) reduceReport(group *GroupReport) (isNeeded bool) {
	version, minTerm := group.Descriptor.GetVersion(), group.Descriptor.MinTerm
	isNewest := version > s.version || minTerm > s.minTerm
	if !isNewest {
		group.Descriptor = topology.Descriptor{}
	}
	s.version, s.minTerm = max(s.version, version), max(s.minTerm, minTerm)
	var kept []lossdetection.Evidence
	for _, evidence := range group.Evidence {
		known := &s.leaderships[s.findLeadership(evidence.Mark)]
		isHighest, isEarliest := evidence == known.highest, evidence == known.earliest
		if isHighest && !known.hasHighest || isEarliest && !known.hasEarliest {
			kept = append(kept, evidence)
		}
		known.hasHighest, known.hasEarliest = known.hasHighest || isHighest, known.hasEarliest || isEarliest
	}
	group.Evidence = kept
	return isNewest || len(kept) > 0 || group.Replica != nil
}
