package model

import (
	"strings"
	"testing"
)

// A transaction writes the shards X and Y. Its root calls a procedure at Y, which calls X. Each shard logs its vote and
// later the write, and the coordinator logs the decision and then X's acknowledgement. Finally every node loses its
// memory, and old disks remove any suffix of each log. If the transaction stays partial, a remaining entry must have
// the mark of a removed one.

const (
	clauseDecisionMarks clause = "the coordinator's entries have the marks that its node has received"
	clauseWriteMarks    clause = "a shard's entries have the marks that its node has received"
	clauseNestedMarks   clause = "the frame with a reply has the marks of the nested calls' shards"
	clauseFollowerMark  clause = "the frame with a follower's outcomes has its applied mark"
	clauseUnapplied     clause = "the marks of unapplied entries are evidence"
)

const (
	groupX = iota
	groupY
	groupCoordinator
	dependentGroupCount
)

// The length of a log after each of its entries.
const (
	voteLength, writeLength   = 1, 2
	decisionLength, ackLength = 1, 2
)

// markVector has a length of each group's log.
type markVector [dependentGroupCount]uint8

type dependencyState struct {
	lengths markVector
	// received has the marks at each group's leader, and logged those of each entry.
	received [dependentGroupCount]markVector
	logged   [dependentGroupCount][2]markVector
	// hasVoteOfX is that of the procedure at Y, and hasVotes that of the root.
	hasVoteOfX, hasVotes, hasRestarted bool
	// isUnapplied reports that a group does not know that its last entry has committed.
	isUnapplied [dependentGroupCount]bool
}

func (s *dependencyState) appendEntry(group int, hasMarks bool) {
	if hasMarks {
		s.logged[group][s.lengths[group]] = s.received[group]
	}
	s.lengths[group]++
}

func (s *dependencyState) receiveMark(receiver, group int) {
	s.received[receiver][group] = s.lengths[group]
}

func (p protocol) listDependencyTransitions() (steps []step[dependencyState]) {
	addStep := func(name string, isEnabled func(*dependencyState) bool, apply func(*dependencyState)) {
		steps = append(steps, step[dependencyState]{name, func(s *dependencyState) {
			if !s.hasRestarted && isEnabled(s) {
				apply(s)
			}
		}})
	}
	hasShardMarks, hasCoordinatorMarks := p.omitted != clauseWriteMarks, p.omitted != clauseDecisionMarks
	for shard, name := range []string{"X", "Y"} {
		addStep(name+" logs its vote", func(s *dependencyState) bool { return s.lengths[shard] == 0 },
			func(s *dependencyState) { s.appendEntry(shard, hasShardMarks) })
		for _, sender := range []string{"leader", "follower"} {
			addStep(name+" installs the commit from the coordinator's "+sender,
				func(s *dependencyState) bool {
					return s.lengths[shard] == voteLength && s.lengths[groupCoordinator] > 0
				},
				func(s *dependencyState) {
					if sender == "leader" || p.omitted != clauseFollowerMark {
						s.receiveMark(shard, groupCoordinator)
					}
					s.appendEntry(shard, hasShardMarks)
				})
		}
		steps = append(steps, listRollbackTransitions(shard, name)...)
	}
	addStep("X replies to Y", func(s *dependencyState) bool { return s.lengths[groupX] == voteLength },
		func(s *dependencyState) { s.receiveMark(groupY, groupX); s.hasVoteOfX = true })
	addStep("Y replies to the root", func(s *dependencyState) bool { return s.hasVoteOfX && s.lengths[groupY] == voteLength },
		func(s *dependencyState) {
			if p.omitted != clauseNestedMarks {
				s.received[groupCoordinator][groupX] = max(s.received[groupCoordinator][groupX], s.received[groupY][groupX])
			}
			s.receiveMark(groupCoordinator, groupY)
			s.hasVotes = true
		})
	addStep("the coordinator decides", func(s *dependencyState) bool { return s.hasVotes && s.lengths[groupCoordinator] == 0 },
		func(s *dependencyState) { s.appendEntry(groupCoordinator, hasCoordinatorMarks) })
	addStep("the coordinator logs X's acknowledgement",
		func(s *dependencyState) bool {
			return s.lengths[groupX] == writeLength && s.lengths[groupCoordinator] == decisionLength
		},
		func(s *dependencyState) {
			s.receiveMark(groupCoordinator, groupX)
			s.appendEntry(groupCoordinator, hasCoordinatorMarks)
		})
	return append(steps, listRollbackTransitions(groupCoordinator, "the coordinator")...)
}

func listRollbackTransitions(group int, name string) []step[dependencyState] {
	return []step[dependencyState]{
		{name + " loses its last entry", func(s *dependencyState) {
			if s.lengths[group] > 0 {
				s.lengths[group]--
				s.logged[group][s.lengths[group]], s.hasRestarted = markVector{}, true
			}
		}},
		{name + " forgets its commit index", func(s *dependencyState) { s.isUnapplied[group], s.hasRestarted = true, true }},
	}
}

// hasWrite reports that shard has installed the write, or will do so.
func (s *dependencyState) hasWrite(shard int) bool {
	isDelivered := s.lengths[groupCoordinator] == decisionLength || s.lengths[groupCoordinator] == ackLength && shard != groupX
	return s.lengths[shard] == writeLength || s.lengths[shard] == voteLength && isDelivered
}

// hasProof reports that a group's leader would find evidence which its log lacks.
func (p protocol) hasProof(s *dependencyState) bool {
	for holder, entries := range s.logged {
		for index, marks := range entries {
			if p.omitted == clauseUnapplied && s.isUnapplied[holder] && index+1 == int(s.lengths[holder]) {
				continue
			}
			for group, length := range marks {
				if length > s.lengths[group] {
					return true
				}
			}
		}
	}
	return false
}

func (p protocol) findUnreportedPartialCommit() []string {
	trace, _ := findShortestTrace(p.listDependencyTransitions(), func(s dependencyState) bool {
		return s.hasWrite(groupX) != s.hasWrite(groupY) && !p.hasProof(&s)
	})
	return trace
}

func TestPartialCommitLeavesEvidence(t *testing.T) {
	if trace := (protocol{}).findUnreportedPartialCommit(); trace != nil {
		t.Errorf("counterexample: %s", strings.Join(trace, "; "))
	}
	for _, omitted := range []clause{clauseDecisionMarks, clauseWriteMarks, clauseNestedMarks, clauseFollowerMark, clauseUnapplied} {
		if trace := (protocol{omitted}).findUnreportedPartialCommit(); trace == nil {
			t.Errorf("no partial commit stays unreported without the clause %q", omitted)
		}
	}
	// Without a loss, no mark may exceed its log.
	if trace, _ := findShortestTrace(protocol{}.listDependencyTransitions(), func(s dependencyState) bool {
		return !s.hasRestarted && protocol{}.hasProof(&s)
	}); trace != nil {
		t.Errorf("false alarm: %s", strings.Join(trace, "; "))
	}
}
