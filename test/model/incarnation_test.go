package model

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

// A group changes its members, and one node has a clone with a higher ID. The model has no log: it requires that
// the original and the clone never each have a voter of their own in one descriptor of three voters.

const (
	moveNodeCount = 4
	// cloneIndex is the process of the clone. Every other process has the index of its node.
	cloneIndex = moveNodeCount
)

// moveDescriptor has bit sets of nodes.
type moveDescriptor struct{ voters, members uint8 }

// moveHistories has the descriptors of each epoch. In the first, node 3 replaces node 2. In the second it does so
// after a demotion.
var moveHistories = [...][]moveDescriptor{
	{{0b0111, 0b0111}, {0b0111, 0b1111}, {0b1111, 0b1111}, {0b1011, 0b1111}, {0b1011, 0b1011}},
	{{0b1111, 0b1111}, {0b0111, 0b1111}, {0b1111, 0b1111}, {0b1011, 0b1111}, {0b1011, 0b1011}},
}

const (
	clauseStoreID          clause = "a member stores an ID before its report"
	clauseIgnoreLowerID    clause = "a member ignores a lower ID"
	clauseReportIDs        clause = "a report has the IDs that its sender knows"
	clauseEveryReport      clause = "a voter needs the report of every member"
	clauseNewestDescriptor clause = "a report has the descriptor of its sender"
	clauseDiscardReports   clause = "a promotion discards the earlier reports"
	clauseConfirmPromotion clause = "the voters confirm a promoted learner"
	clauseCountEpochs      clause = "a voter that may have missed its demotion counts as promoted"
)

type moveProcess struct {
	epoch uint8
	// reporters is the bit set of the nodes that have answered since the start or the promotion.
	reporters                         uint8
	hasJoined, isPromoted, knowsClone bool
}

type moveState struct {
	isStarted bool
	epoch     uint8
	processes [moveNodeCount + 1]moveProcess
}

type moveModel struct {
	descriptors []moveDescriptor
	clonedNode  int
	omitted     clause
}

func (m moveModel) getNodeBit(index int) uint8 {
	if index == cloneIndex {
		return 1 << m.clonedNode
	}
	return 1 << index
}

func (m moveModel) isVoter(s *moveState, index int) bool {
	return m.descriptors[s.processes[index].epoch].voters&m.getNodeBit(index) != 0
}

func (m moveModel) isActiveVoter(s *moveState, index int, epoch uint8) bool {
	p := s.processes[index]
	return p.epoch == epoch && p.hasJoined && !p.isPromoted && m.isVoter(s, index)
}

func (m moveModel) admitsSender(s *moveState, receiver, sender int) bool {
	return sender != m.clonedNode || !s.processes[receiver].knowsClone || m.omitted == clauseIgnoreLowerID
}

func (m moveModel) adoptEpoch(s *moveState, index int, epoch uint8) {
	p, wasVoter := &s.processes[index], m.isVoter(s, index)
	if epoch <= p.epoch {
		return
	}
	previous, next := m.descriptors[p.epoch], m.descriptors[epoch]
	stepCount := bits.OnesCount8(previous.voters^next.voters) + bits.OnesCount8(previous.members^next.members)
	if int(epoch-p.epoch) >= stepCount+2 && m.omitted != clauseCountEpochs {
		wasVoter = false
	}
	p.epoch = epoch
	if (p.hasJoined || m.omitted != clauseDiscardReports) &&
		!wasVoter && m.isVoter(s, index) && m.omitted != clauseConfirmPromotion {
		p.isPromoted, p.reporters = p.hasJoined, 0
	}
}

func (m moveModel) receiveReport(s *moveState, index, reporterIndex int) {
	p, reporter := &s.processes[index], &s.processes[reporterIndex]
	nodes := m.getNodeBit(index) | m.getNodeBit(reporterIndex)
	isAdmitted := m.admitsSender(s, index, reporterIndex) && m.admitsSender(s, reporterIndex, index)
	isCurrent := p.epoch == reporter.epoch || p.epoch < reporter.epoch && m.omitted == clauseNewestDescriptor
	if p.hasJoined && !p.isPromoted || !isAdmitted || !isCurrent || m.descriptors[p.epoch].members&nodes != nodes {
		return
	}
	reporter.knowsClone = reporter.knowsClone || index == cloneIndex
	p.knowsClone = p.knowsClone || reporterIndex == cloneIndex || reporter.knowsClone && m.omitted != clauseReportIDs
	p.reporters |= m.getNodeBit(reporterIndex)
}

func (m moveModel) joinGroup(s *moveState, index int) {
	p := &s.processes[index]
	descriptor := m.descriptors[p.epoch]
	missing := descriptor.members &^ p.reporters &^ m.getNodeBit(index)
	missingVoterCount := bits.OnesCount8(missing & descriptor.voters)
	mayOmitVoter := !m.isVoter(s, index) || m.omitted == clauseEveryReport
	hasReports := missing == 0 || mayOmitVoter && missingVoterCount == 1 && missing&^descriptor.voters == 0
	if hasReports || p.isPromoted && missingVoterCount < bits.OnesCount8(descriptor.voters)/2 {
		p.hasJoined, p.isPromoted, p.reporters = true, false, 0
	}
}

func (m moveModel) commitDescriptor(s *moveState) {
	var activeNodes uint8
	for index := range s.processes {
		if m.isActiveVoter(s, index, s.epoch) {
			activeNodes |= m.getNodeBit(index)
		}
	}
	isQuorum := 2*bits.OnesCount8(activeNodes) > bits.OnesCount8(m.descriptors[s.epoch].voters)
	if isQuorum && int(s.epoch)+1 < len(m.descriptors) {
		s.epoch++
	}
}

func (m moveModel) listSteps() []step[moveState] {
	steps := []step[moveState]{{"the group starts", func(s *moveState) {
		for index := 0; index < moveNodeCount && !s.isStarted; index++ {
			s.processes[index].hasJoined = m.isVoter(s, index)
		}
		s.isStarted = true
	}}}
	addStep := func(apply func(*moveState), format string, arguments ...any) {
		steps = append(steps, step[moveState]{fmt.Sprintf(format, arguments...), func(s *moveState) {
			if s.isStarted {
				apply(s)
			}
		}})
	}
	addStep(m.commitDescriptor, "the next descriptor commits")
	for index := range cloneIndex + 1 {
		addStep(func(s *moveState) { m.adoptEpoch(s, index, s.epoch) }, "process %d learns the descriptor", index)
		addStep(func(s *moveState) { m.joinGroup(s, index) }, "process %d joins", index)
		if m.omitted == clauseStoreID {
			addStep(func(s *moveState) { s.processes[index].knowsClone = false }, "process %d forgets the IDs", index)
		}
		for reporter := range cloneIndex + 1 {
			if m.getNodeBit(reporter) != m.getNodeBit(index) {
				addStep(func(s *moveState) { m.receiveReport(s, index, reporter) }, "%d reports to %d", reporter, index)
			}
		}
	}
	return steps
}

func (m moveModel) hasTwoQuorums(s moveState) bool {
	epoch := s.processes[cloneIndex].epoch
	if bits.OnesCount8(m.descriptors[epoch].voters) != 3 {
		return false
	}
	activeCount, admitsOriginal := 0, false
	for index := range s.processes {
		if m.isActiveVoter(&s, index, epoch) {
			activeCount++
			isOtherNode := index != cloneIndex && index != m.clonedNode
			admitsOriginal = admitsOriginal || isOtherNode && m.admitsSender(&s, index, m.clonedNode)
		}
	}
	return activeCount == 4 && admitsOriginal
}

func listMoveModels(omitted clause) (models []moveModel) {
	for _, descriptors := range moveHistories {
		for clonedNode := range moveNodeCount {
			models = append(models, moveModel{descriptors: descriptors, clonedNode: clonedNode, omitted: omitted})
		}
	}
	return models
}

func TestCloneFormsNoSecondQuorumDuringMove(t *testing.T) {
	for _, m := range listMoveModels("") {
		clonedNode := m.clonedNode
		trace, stateCount := findShortestTrace(m.listSteps(), m.hasTwoQuorums)
		if trace != nil {
			t.Errorf("a clone of node %d forms a second quorum after %q", clonedNode, trace)
		}
		t.Logf("clonedNode=%d: %d states", clonedNode, stateCount)
		isMoved := func(s moveState) bool { return s.epoch == 4 && s.processes[2].epoch == 0 }
		if trace, _ := findShortestTrace(m.listSteps(), isMoved); trace == nil {
			t.Errorf("with a clone of node %d, the move cannot end without node 2", clonedNode)
		}
	}
}

func TestEachIncarnationClauseIsNecessary(t *testing.T) {
	for _, omitted := range []clause{
		clauseStoreID, clauseIgnoreLowerID, clauseReportIDs, clauseEveryReport, clauseNewestDescriptor,
		clauseDiscardReports, clauseConfirmPromotion, clauseCountEpochs,
	} {
		isViolated := func(m moveModel) bool {
			trace, _ := findShortestTrace(m.listSteps(), m.hasTwoQuorums)
			return trace != nil
		}
		if !slices.ContainsFunc(listMoveModels(omitted), isViolated) {
			t.Errorf("no second quorum forms without the clause %q", omitted)
		}
	}
}
