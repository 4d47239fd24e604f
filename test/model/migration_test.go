package model

import (
	"fmt"
	"math/bits"
	"testing"
)

// An earlier release has recovered two groups on side 0, which has the nodes 0 and 1. Side 1 has the nodes 2 and 3, and
// has continued each group or has recovered it too. Each side has committed one transaction in both groups. The model
// starts with each such set of directories, after the full stop of an upgrade. Raft is abstract: a log is a set of
// commits, and a leader with a quorum appends to all its voters at once.

const (
	migrationNodeCount  = 4
	migrationGroupCount = 2
	// plannedGeneration is above every generation that the earlier release has drawn.
	plannedGeneration = 3

	// commitsOfSides has a bit for the transaction of each side, and laterCommit is one from after the upgrade.
	commitsOfSides, laterCommit uint8 = 0b011, 0b100
)

const (
	clauseKeepDisputed    clause = "a replica stays when its node learns another generation"
	clauseDetachDisputed  clause = "a disputed replica exchanges no data"
	clauseCompareVersions clause = "a message of another descriptor is ignored"
	clauseSoleVoterWaits  clause = "a stored sole voter does not lead"
	clauseSetAside        clause = "a plan sets aside each replica that it omits"
	clauseChooseSide      clause = "the operator names the side that a plan keeps"
)

type migrationDescriptor struct {
	generation uint8
	// voters is a bit set of nodes.
	voters uint8
}

type migrationReplica struct {
	// descriptor is the newest that the node knows.
	descriptor migrationDescriptor
	// generation is that of the data. log and setAside are bit sets of commits.
	generation, log, setAside uint8
}

func (r *migrationReplica) isDisputed() bool {
	return r.log != 0 && r.generation != r.descriptor.generation
}

type migrationGroup struct {
	replicas [migrationNodeCount]migrationReplica
	// acknowledged is a bit set of commits.
	acknowledged uint8
}

type migrationState struct {
	groups                       [migrationGroupCount]migrationGroup
	isRecovered, hasSingleCommit bool
}

func (s *migrationState) isUpgraded() bool { return s.groups[migrationGroupCount-1].acknowledged != 0 }

type migrationModel struct{ omitted clause }

// storeGroup sets the directories of the earlier release. Every node has heard of its own side alone; learnDescriptor
// adds the replicas that were stored as superseded or conflicting.
func storeGroup(g *migrationGroup, sides [2]migrationDescriptor) {
	g.acknowledged = commitsOfSides
	for node := range g.replicas {
		d := sides[node/2]
		g.replicas[node].descriptor = d
		if d.voters&(1<<node) != 0 {
			g.replicas[node].generation, g.replicas[node].log = d.generation, 1<<(node/2)
		}
	}
}

func (m migrationModel) learnDescriptor(r *migrationReplica, d migrationDescriptor) {
	if d.generation <= r.descriptor.generation {
		return
	}
	r.descriptor = d
	if m.omitted == clauseKeepDisputed {
		r.log = 0
	}
}

func (m migrationModel) acceptsMessage(r *migrationReplica, d migrationDescriptor) bool {
	return (r.descriptor == d || m.omitted == clauseCompareVersions) &&
		(!r.isDisputed() || m.omitted == clauseDetachDisputed)
}

func (m migrationModel) isLeading(g *migrationGroup, leader int) bool {
	r := &g.replicas[leader]
	d := r.descriptor
	if d.voters&(1<<leader) == 0 || r.log == 0 {
		return false
	}
	for node := range g.replicas {
		if d.voters&(1<<node) != 0 && !m.acceptsMessage(&g.replicas[node], d) {
			return false
		}
	}
	return bits.OnesCount8(d.voters) > 1 || m.omitted == clauseSoleVoterWaits
}

// appendEntries sends the leader's log to a voter, or to a learner that the leader has added.
func (m migrationModel) appendEntries(g *migrationGroup, leader, follower int) {
	source, target := &g.replicas[leader], &g.replicas[follower]
	if m.isLeading(g, leader) && m.acceptsMessage(target, source.descriptor) {
		target.generation, target.log = source.generation, target.log|source.log
	}
}

func (m migrationModel) commitEntry(s *migrationState, g *migrationGroup, leader int) {
	if !m.isLeading(g, leader) {
		return
	}
	voters := g.replicas[leader].descriptor.voters
	g.replicas[leader].log |= laterCommit
	for node := range g.replicas {
		if voters&(1<<node) != 0 {
			m.appendEntries(g, leader, node)
		}
	}
	g.acknowledged |= laterCommit
	s.hasSingleCommit = s.hasSingleCommit || bits.OnesCount8(voters) == 1
}

// applyPlan continues the group on the node from, and on its blank neighbour.
func (m migrationModel) applyPlan(g *migrationGroup, from int) {
	source := from
	for node, r := range g.replicas {
		if m.omitted == clauseChooseSide && r.log != 0 && r.generation > g.replicas[source].generation {
			source = node
		}
	}
	for node := range g.replicas {
		r := &g.replicas[node]
		r.descriptor = migrationDescriptor{plannedGeneration, 1<<source | 1<<(source^1)}
		r.generation = plannedGeneration
		if node == source {
			continue
		}
		if m.omitted != clauseSetAside {
			r.setAside = r.log
		}
		r.log = 0
	}
}

func listStoredSides() (stored [][2]migrationDescriptor) {
	for _, generations := range [][2]uint8{{1, 0}, {1, 2}, {2, 1}} {
		for _, voters := range [][2]uint8{{0b0001, 0b1100}, {0b0011, 0b1100}, {0b0011, 0b0100}} {
			stored = append(stored, [2]migrationDescriptor{{generations[0], voters[0]}, {generations[1], voters[1]}})
		}
	}
	return stored
}

func (m migrationModel) listSteps() (steps []step[migrationState]) {
	// The groups are independent until the plan, so only the first takes steps before it.
	addStep := func(apply func(*migrationState, *migrationGroup), format string, arguments ...any) {
		steps = append(steps, step[migrationState]{fmt.Sprintf(format, arguments...), func(s *migrationState) {
			if s.isUpgraded() {
				apply(s, &s.groups[0])
			}
		}})
	}
	for index := range migrationGroupCount {
		for _, sides := range listStoredSides() {
			steps = append(steps, step[migrationState]{fmt.Sprintf("group %d has the sides %v", index, sides), func(s *migrationState) {
				if s.groups[index].acknowledged == 0 && (index == 0 || s.groups[index-1].acknowledged != 0) {
					storeGroup(&s.groups[index], sides)
				}
			}})
		}
	}
	for node := range migrationNodeCount {
		addStep(func(s *migrationState, g *migrationGroup) { m.commitEntry(s, g, node) }, "%d commits", node)
		for peer := range migrationNodeCount {
			addStep(func(_ *migrationState, g *migrationGroup) { m.appendEntries(g, node, peer) }, "%d appends to %d", node, peer)
			addStep(func(_ *migrationState, g *migrationGroup) {
				m.learnDescriptor(&g.replicas[peer], g.replicas[node].descriptor)
			}, "%d tells %d its descriptor", node, peer)
		}
	}
	for _, from := range []int{0, 2} {
		addStep(func(s *migrationState, _ *migrationGroup) {
			for index := 0; index < migrationGroupCount && !s.isRecovered; index++ {
				m.applyPlan(&s.groups[index], from)
			}
			s.isRecovered = true
		}, "recover --from %d", from)
	}
	return steps
}

// findMigrationViolation returns "" if s has every property.
func findMigrationViolation(s migrationState) string {
	var served uint8
	for _, g := range s.groups {
		var stored uint8
		for _, r := range g.replicas {
			stored, served = stored|r.log|r.setAside, served|r.log
			if r.log&commitsOfSides == commitsOfSides {
				return "a log has commits of both sides"
			}
		}
		if g.acknowledged&^stored != 0 {
			return "the last copy of a commit is deleted"
		}
	}
	switch {
	case s.hasSingleCommit:
		return "a commit has one copy"
	case s.isRecovered && served&commitsOfSides == commitsOfSides:
		return "the groups continue different sides"
	default:
		return ""
	}
}

func TestMigrationKeepsEveryCommit(t *testing.T) {
	steps := migrationModel{}.listSteps()
	trace, stateCount := findShortestTrace(steps, func(s migrationState) bool { return findMigrationViolation(s) != "" })
	if trace != nil {
		t.Errorf("counterexample: %q", trace)
	}
	t.Logf("%d states", stateCount)
	for _, side := range []uint8{0b01, 0b10} {
		isContinued := func(s migrationState) bool {
			replicas := s.groups[0].replicas
			return s.isRecovered && replicas[0].log&replicas[3].log == side|laterCommit
		}
		if trace, _ := findShortestTrace(steps, isContinued); trace == nil {
			t.Errorf("the cluster cannot continue with the commits %b", side)
		}
	}
}

func TestEachMigrationClauseIsNecessary(t *testing.T) {
	for omitted, expected := range map[clause]string{
		clauseKeepDisputed:    "the last copy of a commit is deleted",
		clauseDetachDisputed:  "a log has commits of both sides",
		clauseCompareVersions: "a log has commits of both sides",
		clauseSoleVoterWaits:  "a commit has one copy",
		clauseSetAside:        "the last copy of a commit is deleted",
		clauseChooseSide:      "the groups continue different sides",
	} {
		isViolation := func(s migrationState) bool { return findMigrationViolation(s) == expected }
		if trace, _ := findShortestTrace(migrationModel{omitted}.listSteps(), isViolation); trace == nil {
			t.Errorf("without the clause %q, no trace shows that %s", omitted, expected)
		}
	}
}
