package model

import (
	"fmt"
	"testing"
)

// Any nodes of one generation may be recovered into a new one, and any node may send a frame to any other. A frame
// may be delayed or relayed, so it can carry every generation that has existed. The model has no log.

const (
	sideNodeCount    = 3
	maxRecoveryCount = 3
)

const (
	clauseIgnoreOtherGeneration clause = "a node takes no data of another generation"
	clauseEqualCounterStops     clause = "an equal counter stops a node"
	clauseLowerCounterContinues clause = "a lower counter does not stop a node"
	clauseStoppedNodeAnnounces  clause = "a stopped node tells its generation"
	clauseDurableStop           clause = "a stop outlasts a restart"
	clauseCounterAboveHeard     clause = "a recovery exceeds every counter that its nodes have heard of"
	clauseDiscardNeedsHigher    clause = "a discard needs a higher counter"
)

type sideNode struct {
	// generation is an index of sideState.counters.
	generation, highestCounter uint8
	isEmpty, isStopped         bool
	// wasStopped and hasForeignData serve only the properties. A recovery or a discard clears wasStopped.
	wasStopped, hasForeignData bool
}

type sideState struct {
	nodes         [sideNodeCount]sideNode
	counters      [maxRecoveryCount + 1]uint8
	recoveryCount uint8
	// isChoiceInformed reports that the nodes of the last recovery had heard of the highest counter.
	isChoiceInformed bool
}

func (s *sideState) getMaxCounter() (counter uint8) {
	for _, other := range s.counters {
		counter = max(counter, other)
	}
	return counter
}

func (s *sideState) isSuperseded(own, other uint8) bool {
	return own != other && s.counters[other] >= s.counters[own]
}

type sideModel struct{ omitted clause }

func (m sideModel) receiveFrame(s *sideState, index int, generation uint8) {
	n, counter := &s.nodes[index], s.counters[generation]
	if n.isEmpty {
		*n = sideNode{generation: generation}
		return
	}
	if generation == n.generation {
		return
	}
	ownCounter := s.counters[n.generation]
	switch {
	case counter > ownCounter, counter == ownCounter && m.omitted != clauseEqualCounterStops,
		counter < ownCounter && m.omitted == clauseLowerCounterContinues:
		n.isStopped, n.wasStopped, n.highestCounter = true, true, max(n.highestCounter, counter)
	case m.omitted == clauseIgnoreOtherGeneration:
		n.hasForeignData = true
	}
}

func (m sideModel) sendFrame(s *sideState, sender, receiver int) {
	if n := s.nodes[sender]; !n.isEmpty && (!n.isStopped || m.omitted != clauseStoppedNodeAnnounces) {
		m.receiveFrame(s, receiver, n.generation)
	}
}

// recoverNodes takes a bit set of nodes that has first.
func (m sideModel) recoverNodes(s *sideState, first, nodes int) {
	generation := s.nodes[first].generation
	ownCounter := s.counters[generation]
	heardCounter := ownCounter
	for index, n := range s.nodes {
		if nodes>>index&1 == 0 {
			continue
		}
		if n.isEmpty || n.generation != generation || s.recoveryCount == maxRecoveryCount {
			return
		}
		heardCounter = max(heardCounter, n.highestCounter)
	}
	s.isChoiceInformed = heardCounter == s.getMaxCounter()
	s.recoveryCount++
	s.counters[s.recoveryCount] = heardCounter + 1
	if m.omitted == clauseCounterAboveHeard {
		s.counters[s.recoveryCount] = ownCounter + 1
	}
	for index := range s.nodes {
		if nodes>>index&1 != 0 {
			s.nodes[index] = sideNode{generation: s.recoveryCount}
		}
	}
}

func (m sideModel) discardNode(s *sideState, index int) {
	n := &s.nodes[index]
	if n.isStopped && (n.highestCounter > s.counters[n.generation] || m.omitted == clauseDiscardNeedsHigher) {
		*n = sideNode{isEmpty: true}
	}
}

func (m sideModel) listSteps() (steps []step[sideState]) {
	addStep := func(apply func(*sideState), format string, arguments ...any) {
		steps = append(steps, step[sideState]{fmt.Sprintf(format, arguments...), apply})
	}
	for index := range sideNodeCount {
		addStep(func(s *sideState) { m.discardNode(s, index) }, "node %d discards", index)
		if m.omitted == clauseDurableStop {
			addStep(func(s *sideState) { s.nodes[index].isStopped = false }, "node %d restarts", index)
		}
		for generation := range uint8(maxRecoveryCount + 1) {
			addStep(func(s *sideState) {
				if generation <= s.recoveryCount {
					m.receiveFrame(s, index, generation)
				}
			}, "node %d receives a frame of generation %d", index, generation)
		}
		for others := range 1 << index {
			nodes := others | 1<<index
			addStep(func(s *sideState) { m.recoverNodes(s, index, nodes) }, "the nodes %03b are recovered", nodes)
		}
	}
	return steps
}

// hasMet reports that no frame between two nodes would change anything.
func (m sideModel) hasMet(s sideState) bool {
	next := s
	for pair := range sideNodeCount * sideNodeCount {
		m.sendFrame(&next, pair/sideNodeCount, pair%sideNodeCount)
	}
	return next == s
}

// findViolation returns the first property that s violates, or "".
func (m sideModel) findViolation(s sideState) string {
	hasHighestGeneration := false
	for _, n := range s.nodes {
		switch {
		case n.isEmpty:
			continue
		case n.hasForeignData:
			return "a node has data of another generation"
		case n.wasStopped && !n.isStopped:
			return "a stopped node serves again"
		case n.isStopped && n.generation == s.recoveryCount && s.isChoiceInformed:
			return "the side that an informed operator has chosen stops"
		}
		hasHighestGeneration = hasHighestGeneration || s.counters[n.generation] == s.getMaxCounter()
		for _, other := range s.nodes {
			if !n.isStopped && !other.isEmpty && s.isSuperseded(n.generation, other.generation) && m.hasMet(s) {
				return "a superseded node serves after the sides have met"
			}
		}
	}
	if !hasHighestGeneration {
		return "every side with the highest counter is discarded"
	}
	return ""
}

func (m sideModel) findCounterexample() (trace []string, violation string, stateCount int) {
	trace, stateCount = findShortestTrace(m.listSteps(), func(s sideState) bool {
		violation = m.findViolation(s)
		return violation != ""
	})
	return trace, violation, stateCount
}

func TestOneGenerationServesAfterSidesMeet(t *testing.T) {
	m := sideModel{}
	trace, violation, stateCount := m.findCounterexample()
	if violation != "" {
		t.Errorf("%s after %q", violation, trace)
	}
	t.Logf("%d states", stateCount)
	isReunited := func(s sideState) bool {
		expected := sideNode{generation: maxRecoveryCount}
		return s.counters[1] == s.counters[2] && s.nodes == [sideNodeCount]sideNode{expected, expected, expected}
	}
	if trace, _ := findShortestTrace(m.listSteps(), isReunited); trace == nil {
		t.Error("after two recoveries with the same counter, a third cannot make every node serve")
	}
}

func TestEachGenerationClauseIsNecessary(t *testing.T) {
	for _, omitted := range []clause{
		clauseIgnoreOtherGeneration, clauseEqualCounterStops, clauseLowerCounterContinues, clauseStoppedNodeAnnounces,
		clauseDurableStop, clauseCounterAboveHeard, clauseDiscardNeedsHigher,
	} {
		trace, violation, _ := sideModel{omitted}.findCounterexample()
		if violation == "" {
			t.Errorf("every property holds without the clause %q", omitted)
		}
		t.Logf("without %q, %s after %q", omitted, violation, trace)
	}
}
