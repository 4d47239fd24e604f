package model

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

// One group runs Raft with one change of its voters, and any node may adopt a committed descriptor from any other.
// In each state, any one or two nodes are lost, any others have their first disks, and a plan continues the group.
// No node has evidence from outside the group. Sets of nodes are bit sets.

const (
	planNodeCount = 4
	maxPlanTerm   = 2
	maxPlanLength = 3
)

const (
	clauseRaftOrder         clause = "Raft's order chooses the source"
	clauseStartTerm         clause = "a plan without loss also raises the term"
	clauseLoggedDescriptors clause = "a descriptor in a log needs a quorum too"
	clauseMajority          clause = "half of the voters do not suffice"
	clauseMajorityWithEntry clause = "half of the voters do not suffice even with the descriptor's entry"
	clauseNameRestarted     clause = "a group without a lost voter names its restarted ones"
	clauseGapFromCommit     clause = "a gap starts at the source's commit index"
	clauseInheritGap        clause = "a later plan inherits the gap"
)

type planEntryKind uint8

const (
	planEntryEmpty planEntryKind = iota + 1
	planEntryWrite
	planEntryDescriptor
)

type planEntry struct {
	term uint8
	kind planEntryKind
}

type planLog struct {
	entries [maxPlanLength]planEntry
	length  uint8
}

func (l planLog) getLastTerm() uint8 { return l.entries[max(l.length, 1)-1].term }

func (l planLog) getPrefix(length uint8) (prefix planLog) {
	prefix.length = uint8(copy(prefix.entries[:], l.entries[:length]))
	return prefix
}

func (l planLog) countCommonEntries(other planLog) (count uint8) {
	for count < min(l.length, other.length) && l.entries[count] == other.entries[count] {
		count++
	}
	return count
}

func (l planLog) hasDescriptor() bool {
	return slices.ContainsFunc(l.entries[:], func(e planEntry) bool { return e.kind == planEntryDescriptor })
}

// trimEmptyEntries returns the part of the log that a mark describes.
func (l planLog) trimEmptyEntries() planLog {
	for l.length > 0 && l.entries[l.length-1].kind == planEntryEmpty {
		l = l.getPrefix(l.length - 1)
	}
	return l
}

func comparePlanLogs(left, right planLog) int {
	return cmp.Or(cmp.Compare(left.getLastTerm(), right.getLastTerm()), cmp.Compare(left.length, right.length))
}

type planNode struct {
	log planLog
	// epoch is an index of planModel.voters.
	term, commitIndex, epoch uint8
}

// planState starts with node 0 as the leader of term 0.
type planState struct {
	nodes     [planNodeCount]planNode
	leaders   [maxPlanTerm + 1]uint8
	lastTerm  uint8
	committed planLog
}

type planModel struct {
	// voters has the descriptors before and after the change.
	voters  [2]uint
	omitted clause
}

func hasMajority(voters, nodes uint) bool {
	return 2*bits.OnesCount(voters&nodes) > bits.OnesCount(voters)
}

func (s *planState) selectNodes(matches func(index int, n planNode) bool) (nodes uint) {
	for index, n := range s.nodes {
		if matches(index, n) {
			nodes |= 1 << index
		}
	}
	return nodes
}

func (s *planState) isLeader(index int) bool { return int(s.leaders[s.nodes[index].term]) == index }

func (s *planState) appendEntry(index int, kind planEntryKind) {
	n := &s.nodes[index]
	mayChangeVoters := n.epoch == 0 && !n.log.hasDescriptor() && n.log.getPrefix(n.commitIndex).getLastTerm() == n.term
	if s.isLeader(index) && n.log.length < maxPlanLength && (kind != planEntryDescriptor || mayChangeVoters) {
		n.log.entries[n.log.length] = planEntry{term: n.term, kind: kind}
		n.log.length++
	}
}

func (m planModel) electLeader(s *planState, index int, supporters uint) {
	candidate := s.nodes[index]
	willing := s.selectNodes(func(_ int, n planNode) bool {
		return n.epoch == candidate.epoch && comparePlanLogs(n.log, candidate.log) <= 0
	})
	voters := m.voters[candidate.epoch]
	if supporters&^(willing&voters) != 0 || !hasMajority(voters, supporters) || s.lastTerm == maxPlanTerm || candidate.log.length == maxPlanLength {
		return
	}
	s.lastTerm++
	s.leaders[s.lastTerm] = uint8(index)
	for other := range s.nodes {
		if supporters>>other&1 != 0 {
			s.nodes[other].term = s.lastTerm
		}
	}
	s.appendEntry(index, planEntryEmpty)
}

func (n *planNode) advanceCommitIndex(commitIndex uint8) {
	n.commitIndex = max(n.commitIndex, commitIndex)
	if n.log.getPrefix(n.commitIndex).hasDescriptor() {
		n.epoch = 1
	}
}

// replicateEntry sends the first entry that the follower lacks, and the commit index.
func (s *planState) replicateEntry(from, to int) {
	leader, follower := s.nodes[from], &s.nodes[to]
	if !s.isLeader(from) || follower.term > leader.term || follower.epoch != leader.epoch {
		return
	}
	matchCount := leader.log.countCommonEntries(follower.log)
	if matchCount < leader.log.length {
		matchCount++
		follower.log = leader.log.getPrefix(matchCount)
	}
	follower.term = leader.term
	follower.advanceCommitIndex(min(leader.commitIndex, matchCount))
}

func (m planModel) commitEntries(s *planState, index int) {
	leader := &s.nodes[index]
	for length := leader.commitIndex + 1; s.isLeader(index) && length <= leader.log.length; length++ {
		holders := s.selectNodes(func(_ int, n planNode) bool {
			return n.term == leader.term && n.log.countCommonEntries(leader.log) >= length
		})
		if leader.log.entries[length-1].term == leader.term && hasMajority(m.voters[leader.epoch], holders) {
			leader.advanceCommitIndex(length)
			if length > s.committed.length {
				s.committed = leader.log.getPrefix(length)
			}
		}
	}
}

func (m planModel) listSteps() (steps []step[planState]) {
	addStep := func(apply func(*planState), format string, arguments ...any) {
		steps = append(steps, step[planState]{fmt.Sprintf(format, arguments...), apply})
	}
	for index := range planNodeCount {
		addStep(func(s *planState) { s.appendEntry(index, planEntryWrite) }, "%d logs a write", index)
		addStep(func(s *planState) { s.appendEntry(index, planEntryDescriptor) }, "%d logs the descriptor", index)
		addStep(func(s *planState) { m.commitEntries(s, index) }, "%d commits", index)
		addStep(func(s *planState) {
			if s.committed.hasDescriptor() {
				s.nodes[index].epoch = 1
			}
		}, "%d adopts the descriptor", index)
		for other := range planNodeCount {
			if other != index {
				addStep(func(s *planState) { s.replicateEntry(index, other) }, "%d replicates to %d", index, other)
			}
		}
		for supporters := range uint(1 << planNodeCount) {
			if supporters>>index&1 != 0 && supporters != 1<<index {
				addStep(func(s *planState) { m.electLeader(s, index, supporters) }, "%04b elect %d", supporters, index)
			}
		}
	}
	return steps
}

type modelPlan struct {
	source                    planNode
	startTerm, gapFrom        uint8
	mayLoseCommits, namesDisk bool
}

// hasQuorums reports that the nodes of trusted took part in every commit.
func (m planModel) hasQuorums(reports []planNode, trusted uint) bool {
	isAdopted := slices.ContainsFunc(reports, func(n planNode) bool { return n.epoch == 1 })
	isLogged := slices.ContainsFunc(reports, func(n planNode) bool { return n.log.hasDescriptor() })
	hasHalf := 2*bits.OnesCount(m.voters[1]&trusted) == bits.OnesCount(m.voters[1])
	hasNext := hasMajority(m.voters[1], trusted) ||
		hasHalf && (m.omitted == clauseMajority || isLogged && m.omitted == clauseMajorityWithEntry)
	if isAdopted {
		return hasNext
	}
	// A plan has set a first descriptor with two voters.
	hasFirst := hasMajority(m.voters[0], trusted) || bits.OnesCount(m.voters[0]) == 2 && m.voters[0]&trusted != 0
	return hasFirst && (hasNext || !isLogged || m.omitted == clauseLoggedDescriptors)
}

func (m planModel) computePlan(s *planState, remaining, restarted uint) (plan modelPlan) {
	reports := make([]planNode, 0, planNodeCount)
	for index, n := range s.nodes {
		if restarted>>index&1 != 0 {
			n = planNode{}
		}
		if remaining>>index&1 != 0 {
			reports, plan.startTerm = append(reports, n), max(plan.startTerm, n.term+1)
		}
	}
	plan.source = slices.MaxFunc(reports, func(left, right planNode) int {
		if m.omitted == clauseRaftOrder {
			return cmp.Or(comparePlanLogs(left.log.trimEmptyEntries(), right.log.trimEmptyEntries()), comparePlanLogs(left.log, right.log))
		}
		return comparePlanLogs(left.log, right.log)
	})
	hasLostVoter := m.voters[plan.source.epoch]&^remaining != 0
	plan.mayLoseCommits = !m.hasQuorums(reports, remaining)
	plan.namesDisk = !m.hasQuorums(reports, remaining&^restarted) && (hasLostVoter || m.omitted != clauseNameRestarted)
	if plan.mayLoseCommits || m.omitted != clauseStartTerm {
		plan.startTerm += maxPlanTerm
	}
	if plan.gapFrom = plan.source.commitIndex; m.omitted == clauseGapFromCommit {
		plan.gapFrom = plan.source.log.length
	}
	return plan
}

// findPlanViolation returns the first property that the plan violates, or "".
func (m planModel) findPlanViolation(s *planState, plan modelPlan) string {
	keptCount := plan.source.log.countCommonEntries(s.committed)
	// The group commits the source's whole log. It then loses a voter before a leader has logged the gap.
	laterGapFrom := plan.source.log.length
	if m.omitted != clauseInheritGap {
		laterGapFrom = min(laterGapFrom, plan.gapFrom)
	}
	switch {
	case plan.startTerm <= s.lastTerm:
		return "the group repeats a term"
	case keptCount == s.committed.length:
		return ""
	case !plan.mayLoseCommits && !plan.namesDisk:
		return "a plan without loss or assumption lacks or replaces a committed entry"
	case plan.mayLoseCommits && plan.gapFrom > keptCount:
		return "a lost entry precedes the gap"
	case plan.mayLoseCommits && laterGapFrom > keptCount:
		return "a lost entry precedes the gap of the next plan"
	default:
		return ""
	}
}

// findViolation tries every failure of one or two nodes.
func (m planModel) findViolation(s *planState) string {
	for remaining := range uint(1<<planNodeCount - 1) {
		for restarted := uint(0); restarted <= remaining && bits.OnesCount(remaining) >= 2; restarted++ {
			if restarted&^remaining != 0 {
				continue
			}
			if violation := m.findPlanViolation(s, m.computePlan(s, remaining, restarted)); violation != "" {
				return fmt.Sprintf("%s, with the nodes %04b and the old disks %04b,", violation, remaining, restarted)
			}
		}
	}
	return ""
}

func (m planModel) findCounterexample() (trace []string, violation string, stateCount int) {
	trace, stateCount = findShortestTrace(m.listSteps(), func(s planState) bool {
		violation = m.findViolation(&s)
		return violation != ""
	})
	return trace, violation, stateCount
}

var (
	promotionVoters = [2]uint{0b0111, 0b1111}
	recoveredVoters = [2]uint{0b0011, 0b0111}
	removalVoters   = [2]uint{0b1111, 0b1011}
)

func TestPlanKeepsOrReportsEveryCommit(t *testing.T) {
	if testing.Short() {
		t.Skip("the search is exhaustive")
	}
	t.Parallel()
	for _, voters := range [][2]uint{promotionVoters, recoveredVoters, removalVoters} {
		trace, violation, stateCount := planModel{voters: voters}.findCounterexample()
		if violation != "" {
			t.Errorf("voters %04b: %s after %q", voters, violation, trace)
		}
		t.Logf("voters %04b: %d states", voters, stateCount)
	}
}

func TestEachPlanClauseIsNecessary(t *testing.T) {
	t.Parallel()
	for _, m := range []planModel{
		{promotionVoters, clauseRaftOrder}, {promotionVoters, clauseStartTerm}, {recoveredVoters, clauseLoggedDescriptors},
		{promotionVoters, clauseMajority}, {promotionVoters, clauseMajorityWithEntry}, {promotionVoters, clauseNameRestarted},
		{promotionVoters, clauseGapFromCommit}, {promotionVoters, clauseInheritGap},
	} {
		trace, violation, _ := m.findCounterexample()
		if violation == "" {
			t.Errorf("every property holds without the clause %q", m.omitted)
		}
		t.Logf("without %q, %s after %q", m.omitted, violation, trace)
	}
}
