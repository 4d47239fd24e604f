package admin

import (
	"testing"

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
		step := append(PlanRecovery([]string{"g"}, nodes), nil)[0]
		if step.GetNode() != test.expectedNode || step.GetIsEmpty() != test.isEmpty {
			t.Errorf("%s: the plan is {%v}, expected node %q and is_empty=%t", name, step, test.expectedNode, test.isEmpty)
		}
	}
}
