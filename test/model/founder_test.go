package model

import (
	"fmt"
	"strings"
	"testing"
)

// A bootstrap creates one group on three voters, and may be repeated at any time. The group commits at most one entry.
// Any number of voters restart on a copy of their empty directory. A leader that serves on the answers of founders,
// without the evidence of the other nodes, must have that entry.

const (
	clauseNamedProcess      clause = "a founder is the process that reported before the instance existed"
	clauseFounderQuorum     clause = "a quorum of the voters are founders"
	clauseInitialDescriptor clause = "a founder knows only the initial descriptor"
)

type founderVoter struct {
	hasPlan, hasEntry bool
	// isNamed reports that the process has reported to the command that created the instance.
	isNamed bool
	// hasOpenedEmpty is false for a process that has started on a directory with a plan.
	hasOpenedEmpty, isRestarted bool
	// wasRemoved reports that a move has deleted the replica, and that the node knows the descriptor of that move.
	wasRemoved bool
}

type founderState struct {
	voters                   [3]founderVoter
	hasInstance, isCommitted bool
	// leader is 1 plus the index of a leader that waits, or 0. hasAnswered has the founders that have answered it.
	leader             uint8
	hasAnswered        [3]bool
	hasServed, isStale bool
}

func (p protocol) isFounder(v founderVoter) bool {
	isOlder := v.isNamed || p.omitted == clauseNamedProcess && v.hasOpenedEmpty
	return v.hasPlan && isOlder && (!v.wasRemoved || p.omitted == clauseInitialDescriptor)
}

// mayVote is Raft's rule, and F10 for a voter that has restarted or joined.
func (s *founderState) mayVote(voter, candidate int) bool {
	v, isKnown := s.voters[voter], s.voters[0].hasEntry || s.voters[1].hasEntry || s.voters[2].hasEntry
	needsEntry := v.hasEntry || (v.isRestarted || v.wasRemoved) && isKnown
	return v.hasPlan && (s.voters[candidate].hasEntry || !needsEntry)
}

func (p protocol) listFounderTransitions() (steps []step[founderState]) {
	addStep := func(name string, isEnabled func(*founderState) bool, apply func(*founderState)) {
		steps = append(steps, step[founderState]{name, func(s *founderState) {
			if !s.isStale && isEnabled(s) {
				apply(s)
			}
		}})
	}
	hasInstance := func(s *founderState) bool { return s.hasInstance }
	addStep("the command creates the instance", func(s *founderState) bool { return !s.hasInstance }, func(s *founderState) {
		s.hasInstance = true
		for index := range s.voters {
			s.voters[index].isNamed, s.voters[index].hasOpenedEmpty = true, true
		}
	})
	for index := range 3 {
		next, leader := (index+1)%3, uint8(index+1)
		replaceVoter := func(s *founderState, v founderVoter) {
			if s.voters[index] = v; s.leader == leader {
				s.leader, s.hasAnswered = 0, [3]bool{}
			}
		}
		addStep(fmt.Sprint(index, " gets its plan"), hasInstance, func(s *founderState) { s.voters[index].hasPlan = true })
		addStep(fmt.Sprint(index, " restarts"), hasInstance, func(s *founderState) {
			v := s.voters[index]
			v.isNamed, v.hasOpenedEmpty, v.isRestarted = false, !v.hasPlan, true
			replaceVoter(s, v)
		})
		addStep(fmt.Sprint(index, " restarts on a copy of its empty directory"), hasInstance,
			func(s *founderState) { replaceVoter(s, founderVoter{hasOpenedEmpty: true, isRestarted: true}) })
		addStep(fmt.Sprint("a move deletes the replica of ", index), func(s *founderState) bool { return s.isCommitted }, func(s *founderState) {
			v := s.voters[index]
			v.hasEntry, v.wasRemoved = false, true
			replaceVoter(s, v)
		})
		addStep(fmt.Sprint(index, " and ", next, " commit"),
			func(s *founderState) bool {
				return !s.isCommitted && s.leader == 0 && s.voters[index].hasPlan && s.voters[next].hasPlan
			},
			func(s *founderState) {
				s.isCommitted, s.voters[index].hasEntry, s.voters[next].hasEntry = true, true, true
			})
		addStep(fmt.Sprint(index, " is elected"),
			func(s *founderState) bool {
				return s.mayVote(index, index) && (s.mayVote(next, index) || s.mayVote((index+2)%3, index))
			},
			func(s *founderState) { s.leader, s.hasAnswered = leader, [3]bool{} })
		addStep(fmt.Sprint(index, " answers as a founder"), func(s *founderState) bool { return s.leader != 0 && p.isFounder(s.voters[index]) },
			func(s *founderState) { s.hasAnswered[index] = true })
		addStep(fmt.Sprint("the leader serves on the answers of ", index, " and ", next),
			func(s *founderState) bool {
				return s.hasAnswered[index] && (s.hasAnswered[next] || p.omitted == clauseFounderQuorum)
			},
			func(s *founderState) {
				s.hasServed, s.isStale = true, s.isCommitted && !s.voters[s.leader-1].hasEntry
				s.leader, s.hasAnswered = 0, [3]bool{}
			})
	}
	return steps
}

func TestFoundersHideNoLoss(t *testing.T) {
	isStale := func(s founderState) bool { return s.isStale }
	steps := protocol{}.listFounderTransitions()
	trace, stateCount := findShortestTrace(steps, isStale)
	if t.Log("states:", stateCount); trace != nil {
		t.Errorf("counterexample: %s", strings.Join(trace, "; "))
	}
	if trace, _ := findShortestTrace(steps, func(s founderState) bool { return s.hasServed && !s.voters[2].isNamed }); trace == nil {
		t.Error("no leader serves with two founders")
	}
	for _, omitted := range []clause{clauseNamedProcess, clauseFounderQuorum, clauseInitialDescriptor} {
		trace, _ := findShortestTrace(protocol{omitted}.listFounderTransitions(), isStale)
		if t.Logf("without %q: %s", omitted, strings.Join(trace, "; ")); trace == nil {
			t.Errorf("no trace hides a loss without the clause %q", omitted)
		}
	}
}
