package admin

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

func TestPlanRecovery(t *testing.T) {
	type replica = adminv1.ReplicaStatus
	loss := &adminv1.LossEvidence{}
	for name, test := range map[string]struct {
		a, b *replica
		// expectedNode is empty if the group needs no recovery.
		expectedNode string
		isEmpty      bool
	}{
		"leader":           {a: &replica{Leader: "a"}, b: &replica{}},
		"follower":         {a: &replica{Leader: "c"}, b: &replica{}},
		"accepted loss":    {a: &replica{Leader: "a"}, b: &replica{Leader: "a", Loss: loss}},
		"later term":       {a: &replica{LastTerm: 1, LastIndex: 9}, b: &replica{LastTerm: 2, LastIndex: 5}, expectedNode: "b"},
		"better than loss": {a: &replica{Leader: "a", Loss: loss, LastIndex: 5}, b: &replica{LastIndex: 9}, expectedNode: "b"},
		"empty disks":      {a: &replica{}, b: &replica{}, expectedNode: "a", isEmpty: true},
	} {
		test.a.Group, test.b.Group = "g", "g"
		nodes := []*adminv1.NodeStatus{{Name: "a", Replicas: []*replica{test.a}}, {Name: "b", Replicas: []*replica{test.b}}}
		step := append(PlanRecovery([]string{"g"}, nodes, ""), nil)[0]
		if step.GetNode() != test.expectedNode || step.GetIsEmpty() != test.isEmpty {
			t.Errorf("%s: the plan is {%v}, expected node %q and is_empty=%t", name, step, test.expectedNode, test.isEmpty)
		}
	}
}

func TestLossIsNotDatedAfterItsEvidence(t *testing.T) {
	evidence := &adminv1.LossEvidence{ReceiveTime: &timestamppb.Timestamp{Seconds: 20}}
	for logSeconds, expected := range map[int64]string{10: "commits after 1970-01-01T00:00:10Z", 30: "commits of any age"} {
		if text := DescribeLoss(&timestamppb.Timestamp{Seconds: logSeconds}, evidence); !strings.HasPrefix(text, expected) {
			t.Errorf("the loss of a log that ends at %d s is %q, expected the prefix %q", logSeconds, text, expected)
		}
	}
}

func TestRecoveryPrefersTheLastGenerationToALongerLog(t *testing.T) {
	const group = "site-01/shard-1"
	nodes := []*adminv1.NodeStatus{
		{Name: "earlier", Replicas: []*adminv1.ReplicaStatus{{Group: group, LastTerm: 9, LastIndex: 90}}},
		{Name: "later", Replicas: []*adminv1.ReplicaStatus{{Group: group, LastTerm: 2, LastIndex: 20}},
			ForcedRecoveries: map[string]*adminv1.ForcedRecovery{group: {Generation: 7}}},
	}
	plan := PlanRecovery([]string{group}, nodes, "")
	if len(plan) != 1 || plan[0].Node != "later" || plan[0].Generation != 7 {
		t.Fatalf("the plan is %v; expected the node later at generation 7", plan)
	}
	for _, source := range nodes {
		if err := CheckRecovery(&adminv1.RecoverGroupRequest{Group: group, Node: source.Name, Generation: 7}, source, nodes); (err == nil) != (source.Name == "later") {
			t.Errorf("a recovery from the node %s has the error %v", source.Name, err)
		}
	}
}

func TestCheckRecoveryRefusesAWorseSource(t *testing.T) {
	type replica = adminv1.ReplicaStatus
	for name, test := range map[string]struct {
		other            *replica
		expected         string
		isAllowedIfNamed bool
	}{
		"leader serves":      {other: &replica{Leader: "b", LastTerm: 2, LastIndex: 5}, expected: "leader that serves"},
		"better replica":     {other: &replica{LastTerm: 3, LastIndex: 4}, expected: "better replica", isAllowedIfNamed: true},
		"different commits":  {other: &replica{LastTerm: 1, LastIndex: 9, IsDivergent: true}, expected: "--from", isAllowedIfNamed: true},
		"other side is down": {other: &replica{LastTerm: 2, LastIndex: 5, IsConflicting: true}, expected: "--from", isAllowedIfNamed: true},
		"unreported term":    {other: &replica{LastIndex: 9}, expected: "--from", isAllowedIfNamed: true},
	} {
		test.other.Group = "g"
		source := &adminv1.NodeStatus{Name: "a", Replicas: []*replica{{Group: "g", LastTerm: 2, LastIndex: 5}}}
		nodes := []*adminv1.NodeStatus{{Name: "b", Replicas: []*replica{test.other}}}
		request := &adminv1.RecoverGroupRequest{Group: "g", Node: "a"}
		if err := CheckRecovery(request, source, nodes); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expected)
		}
		request.IsSourceNamed = true
		if err := CheckRecovery(request, source, nodes); (err == nil) != test.isAllowedIfNamed {
			t.Errorf("%s: the error with a named source is %v", name, err)
		}
	}
}

func TestLearnerResolvesConflict(t *testing.T) {
	type replica = adminv1.ReplicaStatus
	newNode := func(name string, r *replica) *adminv1.NodeStatus {
		r.Group, r.LastTerm, r.LastIndex = "g", 2, 5
		return &adminv1.NodeStatus{Name: name, Replicas: []*replica{r}, ForcedRecoveries: map[string]*adminv1.ForcedRecovery{"g": {Generation: 7}}}
	}
	nodes := []*adminv1.NodeStatus{
		newNode("learner", &replica{Role: "learner"}),
		newNode("majority", &replica{Role: "superseded", SupersededGeneration: new(uint64), IsConflicting: true}),
		newNode("minority", &replica{Role: "follower"}),
	}
	checkSource := func(source *adminv1.NodeStatus, reachable []*adminv1.NodeStatus) error {
		return CheckRecovery(&adminv1.RecoverGroupRequest{Group: "g", Node: source.Name, Generation: 7, IsSourceNamed: true}, source, reachable)
	}
	if offered := strings.Join(PlanRecovery([]string{"g"}, nodes, "")[0].ConflictingNodes, ","); offered != "majority,minority" {
		t.Errorf("the plan offers %s, expected majority,minority", offered)
	}
	for _, source := range nodes {
		if err := checkSource(source, nodes); (err != nil) != (source.Name == "learner") {
			t.Errorf("a recovery from the node %s has the error %v", source.Name, err)
		}
	}
	if err := checkSource(nodes[0], nodes[:2]); err != nil {
		t.Errorf("a recovery from the last copy of a generation has the error %v", err)
	}
}

// A node of cluster version 4 reports no term, and the longer log may be that of a deposed leader.
func TestReplicasWithoutTermsNeedNamedSource(t *testing.T) {
	nodes := []*adminv1.NodeStatus{
		{Name: "deposed", Replicas: []*adminv1.ReplicaStatus{{Group: "g", LastIndex: 90}}},
		{Name: "current", Replicas: []*adminv1.ReplicaStatus{{Group: "g", LastIndex: 20}}},
	}
	if plan := PlanRecovery([]string{"g"}, nodes, "")[0]; len(plan.ConflictingNodes) != 2 {
		t.Errorf("the plan is {%v}, expected a choice of both nodes", plan)
	}
	if plan := PlanRecovery([]string{"g"}, nodes[:1], "")[0]; len(plan.ConflictingNodes) != 0 {
		t.Errorf("the plan for one replica is {%v}, expected no choice", plan)
	}
}

func TestLaggingReplicaResolvesConflict(t *testing.T) {
	type replica = adminv1.ReplicaStatus
	newSuperseded := func(generation, term, entryCount uint64) *replica {
		return &replica{Role: roleSuperseded, SupersededGeneration: &generation, IsConflicting: true, LastTerm: term, LastEntryCount: entryCount}
	}
	damageCheckpoint := func(r *replica) *replica {
		r.IsCheckpointDamaged = true
		return r
	}
	for name, test := range map[string]struct {
		source, other *replica
		isRefused     bool
	}{
		"fewer entries":           {newSuperseded(0, 2, 5), newSuperseded(0, 2, 6), true},
		"earlier term":            {newSuperseded(0, 1, 9), newSuperseded(0, 2, 1), true},
		"source without conflict": {&replica{Role: roleSuperseded, SupersededGeneration: new(uint64), LastTerm: 1}, newSuperseded(0, 2, 1), true},
		"equal logs":              {newSuperseded(0, 2, 5), newSuperseded(0, 2, 5), false},
		"more entries":            {newSuperseded(0, 2, 6), newSuperseded(0, 2, 5), false},
		"other generation":        {newSuperseded(0, 2, 5), newSuperseded(3, 2, 6), false},
		"no term":                 {newSuperseded(0, 0, 0), newSuperseded(0, 2, 6), false},
		"damaged other":           {newSuperseded(0, 1, 5), damageCheckpoint(newSuperseded(0, 2, 0)), false},
		"unknown count":           {damageCheckpoint(newSuperseded(0, 2, 0)), newSuperseded(0, 2, 6), false},
		"other side":              {newSuperseded(0, 2, 5), &replica{LastTerm: 3}, false},
		"lagging source":          {&replica{IsRecoverySource: true, LastTerm: 3}, &replica{LastTerm: 4}, true},
		"divergent source":        {&replica{IsRecoverySource: true, LastTerm: 3, IsDivergent: true}, &replica{LastTerm: 4}, false},
		"divergent other voter":   {&replica{IsRecoverySource: true, LastTerm: 3}, &replica{LastTerm: 4, IsDivergent: true}, false},
	} {
		var nodes []*adminv1.NodeStatus
		for index, r := range []*replica{test.source, test.other, newSuperseded(1, 1, 1)} {
			r.Group, r.LastIndex = "g", 10
			nodes = append(nodes, &adminv1.NodeStatus{Name: []string{"a", "b", "c"}[index], Replicas: []*replica{r},
				ForcedRecoveries: map[string]*adminv1.ForcedRecovery{"g": {Generation: 7}}})
		}
		err := CheckRecovery(&adminv1.RecoverGroupRequest{Group: "g", Node: "a", Generation: 7, IsSourceNamed: true}, nodes[0], nodes)
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "name b with --from") {
			t.Errorf("%s: CheckRecovery returned %v, expected is_refused=%t", name, err, test.isRefused)
		}
		if candidates := PlanRecovery([]string{"g"}, nodes, "")[0].ConflictingNodes; slices.Contains(candidates, "a") == test.isRefused {
			t.Errorf("%s: the plan offers %v, with is_refused=%t for node a", name, candidates, test.isRefused)
		}
	}
}
