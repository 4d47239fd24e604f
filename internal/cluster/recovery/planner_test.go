package recovery

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

type nodeList = []ident.NodeID

var testInstance = instance.NewID(1, 7)

// buildLayout returns the nodes a to e, of which c and d share a site, and one group with the voters a, b and c.
func buildLayout(t *testing.T) *topology.Topology {
	t.Helper()
	layout, err := topology.Build([]topology.SiteSpec{
		{Name: "a", Nodes: []string{"a"}}, {Name: "b", Nodes: []string{"b"}},
		{Name: "c", Nodes: []string{"c", "d"}}, {Name: "e", Nodes: []string{"e"}},
	}, func(int, int) time.Duration { return time.Millisecond })
	if err != nil {
		t.Fatal(err)
	}
	layout.Groups = layout.Groups[:1]
	layout.Groups[0].SetInitial(nodeList{1, 2, 3}, 0)
	return layout
}

func newMark(term, entryCount uint64) lossdetection.Mark {
	return lossdetection.Mark{Term: term, Nonce: 2, EntryCount: entryCount}
}

type replicaOption func(*Replica)

// newReplica returns a log whose last leader has served entryCount entries in term.
func newReplica(term, entryCount uint64, options ...replicaOption) *Replica {
	r := &Replica{IsRecovered: true, Term: term, Last: topology.LogPosition{Term: term, Index: entryCount}}
	r.HasData, r.Leaderships = true, []lossdetection.Mark{newMark(term, entryCount)}
	for _, apply := range options {
		apply(r)
	}
	return r
}

func withDamagedLog(r *Replica) { r.MayLackEntries = true }

func withDamagedCheckpoint(r *Replica) { r.IsCheckpointDamaged = true }

func withoutData(r *Replica) { r.LogSummary, r.MayLackEntries = lossdetection.LogSummary{}, true }

func withLast(term, index uint64) replicaOption {
	return func(r *Replica) { r.Term, r.Last = term, topology.LogPosition{Term: term, Index: index} }
}

func withGeneration(value uint64) replicaOption { return func(r *Replica) { r.Generation = value } }

func withLoggedLoss(mark lossdetection.Mark) replicaOption {
	return func(r *Replica) {
		r.Loss = lossdetection.Loss{Witness: 5, Evidence: lossdetection.Evidence{Mark: mark}}
	}
}

func withLoggedVoters(voters ...ident.NodeID) replicaOption {
	return func(r *Replica) {
		r.LoggedDescriptors = []topology.Descriptor{{Epoch: 1, Voters: voters, Placement: voters}}
	}
}

type replicaMap = map[ident.NodeID]*Replica

// groupState is what the nodes of buildLayout store. The first node that is not lost has descriptor, and e has evidence.
type groupState struct {
	lost       nodeList
	replicas   replicaMap
	descriptor topology.Descriptor
	evidence   lossdetection.Mark
	preferred  nodeList
}

func (g groupState) buildReports() (reports []Report) {
	for node := ident.NodeID(1); node <= 5; node++ {
		if !slices.Contains(g.lost, node) {
			state := generation.State{Instance: testInstance, Generation: generation.GetInitialID(testInstance)}
			state.Token = generation.Token(node)
			reports = append(reports, Report{Node: node, State: state, Groups: []GroupReport{{ID: 1, Replica: g.replicas[node]}}})
		}
	}
	reports[0].Groups[0].Descriptor = g.descriptor
	reports[len(reports)-1].Groups[0].Evidence = []lossdetection.Evidence{{Mark: g.evidence}}
	return reports
}

func computeTestPlan(t *testing.T, reports []Report, request Request) *Plan {
	t.Helper()
	plan, err := ComputePlan(buildLayout(t), reports, request)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func (g groupState) computePlan(t *testing.T) *Plan {
	t.Helper()
	return computeTestPlan(t, g.buildReports(), Request{Lost: g.lost, Preferred: g.preferred})
}

// groupOutcome is the zero value for a group that needs no recovery.
type groupOutcome struct {
	voters, kept, setAside nodeList
	mayLose                bool
}

type groupCase struct {
	state    groupState
	expected groupOutcome
}

func runGroupCases(t *testing.T, cases map[string]groupCase) {
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			var actual groupOutcome
			for _, group := range test.state.computePlan(t).Groups {
				actual = groupOutcome{group.Descriptor.Voters, group.Kept, group.SetAside, group.MayLoseCommits}
			}
			if !reflect.DeepEqual(actual, test.expected) {
				t.Errorf("the plan is %+v, expected %+v", actual, test.expected)
			}
		})
	}
}

func newDescriptor(epoch uint64, voters, learners nodeList) topology.Descriptor {
	return topology.Descriptor{Epoch: epoch, Voters: voters, Learners: learners, Placement: nodeList{1, 2, 3}}
}

func TestPlanSelectsGroups(t *testing.T) {
	current := newReplica(2, 5)
	all := replicaMap{1: current, 2: current, 3: current}
	runGroupCases(t, map[string]groupCase{
		"no fault":        {state: groupState{replicas: all, evidence: newMark(2, 5)}},
		"lost non-member": {state: groupState{lost: nodeList{4}, replicas: all}},
		"one empty disk":  {state: groupState{replicas: replicaMap{1: current, 2: current}}},
		"lost voter": {
			groupState{lost: nodeList{1}, replicas: all},
			groupOutcome{voters: nodeList{2, 3}, kept: nodeList{2, 3}},
		},
		"lost learner": {
			groupState{lost: nodeList{4}, replicas: all, descriptor: newDescriptor(1, nodeList{1, 2, 3}, nodeList{4})},
			groupOutcome{voters: nodeList{1, 2}, kept: nodeList{1, 2}, setAside: nodeList{3}},
		},
		"sole voter": {
			groupState{replicas: replicaMap{1: current}, descriptor: newDescriptor(1, nodeList{1}, nil)},
			groupOutcome{voters: nodeList{1, 2}, kept: nodeList{1}},
		},
	})
}

func TestPlanReportsLoss(t *testing.T) {
	current := newReplica(2, 5)
	runGroupCases(t, map[string]groupCase{
		"two lost voters": {
			groupState{lost: nodeList{1, 2}, replicas: replicaMap{3: current}},
			groupOutcome{voters: nodeList{3, 5}, kept: nodeList{3}, mayLose: true},
		},
		"a learner is no voter": {
			groupState{lost: nodeList{1, 2}, replicas: replicaMap{3: current, 5: current},
				descriptor: newDescriptor(1, nodeList{1, 2, 3}, nodeList{5})},
			groupOutcome{voters: nodeList{3, 5}, kept: nodeList{3, 5}, mayLose: true},
		},
		"lost voter and damaged log": {
			groupState{lost: nodeList{1}, replicas: replicaMap{2: newReplica(2, 5, withDamagedLog), 3: current}},
			groupOutcome{voters: nodeList{3, 2}, kept: nodeList{3}, setAside: nodeList{2}, mayLose: true},
		},
		"lost quorum of a logged descriptor": {
			groupState{lost: nodeList{1, 4}, replicas: replicaMap{2: newReplica(2, 5, withLoggedVoters(1, 2, 4)), 3: current}},
			groupOutcome{voters: nodeList{2, 3}, kept: nodeList{2, 3}, mayLose: true},
		},
		"half of the voters": {
			groupState{lost: nodeList{1, 2}, replicas: replicaMap{3: current, 5: current}, descriptor: newDescriptor(1, nodeList{1, 2, 3, 5}, nil)},
			groupOutcome{voters: nodeList{3, 5}, kept: nodeList{3, 5}, mayLose: true},
		},
		"evidence of later entries": {
			groupState{replicas: replicaMap{1: current, 2: current, 3: current}, evidence: newMark(2, 6)},
			groupOutcome{voters: nodeList{1, 2}, kept: nodeList{1}, setAside: nodeList{2, 3}, mayLose: true},
		},
		"logged loss that the source has": {
			groupState{replicas: replicaMap{1: newReplica(2, 4, withLoggedLoss(newMark(2, 5))), 2: newReplica(2, 4), 3: current}},
			groupOutcome{voters: nodeList{3, 1}, kept: nodeList{3}, setAside: nodeList{1, 2}, mayLose: true},
		},
		"applied entries of another leader": {
			groupState{lost: nodeList{1}, replicas: replicaMap{
				2: newReplica(1, 9, func(r *Replica) { r.Applied.Mark = newMark(1, 9) }), 3: current}},
			groupOutcome{voters: nodeList{3, 2}, kept: nodeList{3}, setAside: nodeList{2}, mayLose: true},
		},
		"only a former member has the evidence": {
			groupState{replicas: replicaMap{1: current, 2: current, 3: current, 5: newReplica(2, 6)}, evidence: newMark(2, 6)},
			groupOutcome{voters: nodeList{5, 1}, kept: nodeList{5, 1}, setAside: nodeList{2, 3}, mayLose: true},
		},
		"old disks have elected a leader": {
			groupState{replicas: replicaMap{1: newReplica(2, 5, withLast(3, 6)), 2: current, 3: newReplica(2, 6)}, evidence: newMark(2, 6)},
			groupOutcome{voters: nodeList{3, 2}, kept: nodeList{3, 2}, setAside: nodeList{1}, mayLose: true},
		},
		"every checkpoint is damaged": {
			groupState{replicas: replicaMap{1: newReplica(2, 5, withDamagedCheckpoint), 2: newReplica(2, 6, withDamagedCheckpoint)}},
			groupOutcome{voters: nodeList{2, 1}, kept: nodeList{2}, setAside: nodeList{1}, mayLose: true},
		},
		"the later log has a damaged checkpoint": {
			groupState{lost: nodeList{1}, replicas: replicaMap{2: newReplica(2, 6, withDamagedCheckpoint), 3: current}},
			groupOutcome{voters: nodeList{3, 2}, kept: nodeList{3}, setAside: nodeList{2}, mayLose: true},
		},
		"no data": {
			groupState{lost: nodeList{1}, replicas: replicaMap{2: newReplica(2, 5, withoutData)}},
			groupOutcome{voters: nodeList{2, 3}, mayLose: true},
		},
	})
}

func TestPlanSelectsSource(t *testing.T) {
	lost, unfinished := nodeList{1}, newDescriptor(7, nodeList{3, 2}, nodeList{1})
	unfinished.MinLog = topology.LogPosition{Term: 2, Index: 6}
	recovered := newDescriptor(7, nodeList{2, 3}, nil)
	recovered.Generation = 7
	sides := replicaMap{2: newReplica(9, 90), 3: newReplica(2, 5, withGeneration(7))}
	runGroupCases(t, map[string]groupCase{
		"more entries": {
			groupState{lost: lost, replicas: replicaMap{2: newReplica(2, 5), 3: newReplica(2, 6)}},
			groupOutcome{voters: nodeList{3, 2}, kept: nodeList{3, 2}},
		},
		"later term": {
			groupState{lost: lost, replicas: replicaMap{2: newReplica(1, 9), 3: newReplica(2, 5)}},
			groupOutcome{voters: nodeList{3, 2}, kept: nodeList{3, 2}},
		},
		"empty entry of a later leader": {
			groupState{lost: lost, replicas: replicaMap{2: newReplica(2, 5, withLast(3, 6)), 3: newReplica(2, 7)}},
			groupOutcome{voters: nodeList{2, 3}, kept: nodeList{2, 3}},
		},
		"later leader without a committed entry": {
			groupState{lost: lost, replicas: replicaMap{2: newReplica(2, 5, withLast(3, 7)), 3: newReplica(2, 6)}, evidence: newMark(2, 6)},
			groupOutcome{voters: nodeList{3, 2}, kept: nodeList{3}, setAside: nodeList{2}, mayLose: true},
		},
		"history that has started again": {
			groupState{lost: lost, descriptor: unfinished, replicas: replicaMap{
				2: newReplica(2, 5), 3: newReplica(3, 8, func(r *Replica) { r.Leaderships = nil })}},
			groupOutcome{voters: nodeList{3, 2}, kept: nodeList{3, 2}},
		},
		"equal marks": {
			groupState{lost: lost, replicas: replicaMap{2: newReplica(2, 5), 3: newReplica(2, 5, withLast(3, 6))}},
			groupOutcome{voters: nodeList{3, 2}, kept: nodeList{3, 2}},
		},
		"damaged data before none": {
			groupState{lost: lost, replicas: replicaMap{2: newReplica(3, 9, withoutData), 3: newReplica(2, 5, withDamagedCheckpoint)}},
			groupOutcome{voters: nodeList{3, 2}, kept: nodeList{3}, mayLose: true},
		},
		"later generation": {
			groupState{replicas: sides, descriptor: recovered, preferred: nodeList{3}},
			groupOutcome{voters: nodeList{3, 1}, kept: nodeList{3}, setAside: nodeList{2}, mayLose: true},
		},
		"earlier generation": {
			groupState{replicas: sides, descriptor: recovered, preferred: nodeList{2}},
			groupOutcome{voters: nodeList{2, 1}, kept: nodeList{2}, setAside: nodeList{3}, mayLose: true},
		},
		"preferred node that lags": {
			groupState{lost: lost, replicas: replicaMap{2: newReplica(2, 5), 3: newReplica(2, 6)}, preferred: nodeList{2}},
			groupOutcome{voters: nodeList{3, 2}, kept: nodeList{3, 2}},
		},
	})
}

// The voters have elected a leader without the last three entries of term 3. Node e is a former voter in that term.
func TestPlanPrefersStaleFormerVoter(t *testing.T) {
	for formerEntryCount, expected := range map[uint64]ident.NodeID{2: 1, 5: 5, 7: 5} {
		replicas := replicaMap{5: newReplica(3, formerEntryCount)}
		for voter := range ident.NodeID(3) {
			replicas[voter+1] = newReplica(3, 5, withLast(4, 6), withLoggedLoss(newMark(3, 8)))
		}
		plan := groupState{replicas: replicas, evidence: newMark(3, 8)}.computePlan(t)
		if source := plan.Groups[0].Descriptor.Voters[0]; source != expected {
			t.Errorf("with %d entries at the former voter, the source is node %d, expected %d", formerEntryCount, source, expected)
		}
	}
}

func TestPlanSetsMinimums(t *testing.T) {
	state := groupState{lost: nodeList{1}, replicas: replicaMap{2: newReplica(2, 5), 3: newReplica(2, 6)}}
	state.descriptor = newDescriptor(4, nodeList{1, 2, 3}, nodeList{5})
	expected := newDescriptor(4+topology.RecoveryEpochGap, nodeList{3, 2}, nil)
	expected.MinLog = topology.LogPosition{Term: 2, Index: 6}
	if actual := state.computePlan(t).Groups[0].Descriptor; !reflect.DeepEqual(actual, expected) {
		t.Errorf("without a loss the descriptor is %+v, expected %+v", actual, expected)
	}
	state.evidence = newMark(30, 1)
	expected.Generation, expected.MinTerm = expected.Epoch, 30+lossdetection.TermMargin
	if actual := state.computePlan(t).Groups[0].Descriptor; !reflect.DeepEqual(actual, expected) {
		t.Errorf("with a loss the descriptor is %+v, expected %+v", actual, expected)
	}
}

func TestPlanRecordsGap(t *testing.T) {
	newSource := func(options ...replicaOption) replicaMap {
		source := newReplica(3, 5, options...)
		source.Settled, source.Applied.Mark = 70, newMark(3, 4)
		return replicaMap{3: source}
	}
	for name, test := range map[string]struct {
		state  groupState
		causes gap.Causes
		from   clock.Timestamp
	}{
		"lost quorum":        {groupState{replicas: newSource()}, gap.AcceptedLoss, 70},
		"another history":    {groupState{replicas: newSource(), evidence: newMark(2, 9)}, gap.AcceptedLoss, 0},
		"damaged checkpoint": {groupState{replicas: newSource(withDamagedCheckpoint)}, gap.AcceptedLoss | gap.LostRecords, 0},
	} {
		test.state.lost = nodeList{1, 2}
		if causes, from := test.state.computePlan(t).GetLosses()[1].FindGap(0, 1); causes != test.causes || from != test.from {
			t.Errorf("%s: the gap has the causes %v from %d, expected %v from %d", name, causes, from, test.causes, test.from)
		}
	}
}

func TestPlanAssignsNodeParts(t *testing.T) {
	damaged := newReplica(2, 5, withDamagedLog)
	plan := groupState{lost: nodeList{1, 2}, replicas: replicaMap{3: damaged}}.computePlan(t)
	source, second := plan.GetNodeGroups(3)[1], plan.GetNodeGroups(5)[1]
	if !source.KeepsReplica || !source.IsCreator || !reflect.DeepEqual(source.SalvagedLog, &damaged.Last) {
		t.Errorf("the damaged source has the part %+v", source)
	}
	if second.KeepsReplica || second.IsCreator || second.SalvagedLog != nil {
		t.Errorf("the blank voter has the part %+v", second)
	}
	plan = groupState{lost: nodeList{1, 2}}.computePlan(t)
	if !plan.GetNodeGroups(3)[1].IsCreator || plan.GetNodeGroups(5)[1].IsCreator {
		t.Errorf("an empty group has the plan %+v, expected node 3 as its only creator", plan.Groups)
	}
}

func newHealthyState() groupState {
	return groupState{replicas: replicaMap{1: newReplica(2, 5), 2: newReplica(2, 5), 3: newReplica(2, 5)}}
}

func TestPlanSupersedesKnownGenerations(t *testing.T) {
	reports, other := newHealthyState().buildReports(), generation.ID{Counter: 3, Nonce: 9}
	reports[1].State.Highest = other
	plan := computeTestPlan(t, reports, Request{})
	if plan.Generation.Counter != 4 || plan.Abandoned != other || !plan.MayLoseCommits() {
		t.Errorf("the plan is %+v, expected counter 4 and the loss of generation %s", plan, other)
	}
}

func TestPlanHasNonceOfItsContents(t *testing.T) {
	reports := newHealthyState().buildReports()
	first, repeated := computeTestPlan(t, reports, Request{}), computeTestPlan(t, reports, Request{})
	reports[0].State.Token += 2
	if other := computeTestPlan(t, reports, Request{}); first.Generation != repeated.Generation || first.Generation == other.Generation {
		t.Errorf("the generations are %s, %s and %s; expected only the last to differ",
			first.Generation, repeated.Generation, other.Generation)
	}
}

func TestPlanInheritsEarlierGroups(t *testing.T) {
	state := newHealthyState()
	state.lost = nodeList{1}
	previous := state.computePlan(t)
	state.descriptor = previous.Groups[0].Descriptor
	for range 2 {
		reports := state.buildReports()
		for index := range reports {
			reports[index].State.Generation, reports[index].State.Plan = previous.Generation, previous.encodeJSON()
		}
		previous = computeTestPlan(t, reports, Request{Lost: state.lost})
		if planned := previous.GetNodeGroups(2)[1]; len(previous.Groups) > 0 || !reflect.DeepEqual(planned.Descriptor, state.descriptor) {
			t.Fatalf("the plan is %+v, expected one that only inherits the descriptor %+v", previous, state.descriptor)
		}
	}
}

// The second voter of a plan is lost, after the given number of further descriptors.
func TestPlanTrustsPlannedPair(t *testing.T) {
	state := newHealthyState()
	state.lost = nodeList{1}
	previous := state.computePlan(t)
	for epochCount, mayLose := range []bool{false, false, false, true} {
		state.lost, state.descriptor = nodeList{1, 3}, previous.Groups[0].Descriptor
		state.descriptor.Epoch += uint64(epochCount)
		reports := state.buildReports()
		for index := range reports {
			reports[index].State.Generation, reports[index].State.Plan = previous.Generation, previous.encodeJSON()
		}
		if plan := computeTestPlan(t, reports, Request{Lost: state.lost}); plan.MayLoseCommits() != mayLose {
			t.Errorf("after %d descriptors the plan is %+v, expected MayLoseCommits=%t", epochCount, plan.Groups, mayLose)
		}
	}
}

func TestPlanRefusesReports(t *testing.T) {
	for expected, change := range map[string]func([]Report) []Report{
		"needs two nodes":                    func(reports []Report) []Report { return reports[:1] },
		"an empty data directory; bootstrap": func([]Report) []Report { return []Report{{Node: 1}, {Node: 2}} },
		"node c has generation 1-": func(reports []Report) []Report {
			reports[2].State.Generation.Counter++
			return reports
		},
		"node d has generation 0-": func(reports []Report) []Report {
			reports[3].State.Instance = instance.NewID(2, 7)
			return reports
		},
		"node b has topology version 1": func(reports []Report) []Report {
			reports[1].TopologyVersion++
			return reports
		},
	} {
		_, err := ComputePlan(buildLayout(t), change(newHealthyState().buildReports()), Request{})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
