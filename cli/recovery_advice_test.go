package cli

import (
	"context"
	"errors"
	"testing"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

type fixedPlanner struct {
	t    *testing.T
	plan *adminv1.RecoverResponse
}

func (p fixedPlanner) Recover(_ context.Context, request *adminv1.RecoverRequest) (*adminv1.RecoverResponse, error) {
	if request.Apply || request.AcceptLoss {
		p.t.Errorf("the request %v may change the cluster, expected a preview", request)
	}
	if p.plan == nil {
		return nil, errors.New("no plan")
	}
	return p.plan, nil
}

func TestRecoveryAdviceNamesOneCommand(t *testing.T) {
	newNode := func(name, phase string, counter uint64, replicas ...*adminv1.ReplicaStatus) *adminv1.NodeStatus {
		directory := &adminv1.DirectoryStatus{Phase: phase, GenerationCounter: counter}
		return &adminv1.NodeStatus{Name: name, Instance: "1", Directory: directory, Replicas: replicas}
	}
	serving := newNode("a", "", 1, &adminv1.ReplicaStatus{Group: "g", Leader: "a"})
	refusing := newNode("a", "", 1, &adminv1.ReplicaStatus{Group: "g", Leader: "a", IsRefusing: true})
	disputed := newNode("b", "", 1, &adminv1.ReplicaStatus{Group: "g", Role: "disputed"})
	lossless := &adminv1.RecoverResponse{Generation: "2"}
	lossy := &adminv1.RecoverResponse{Generation: "2", MayLoseCommits: true,
		Groups: []*adminv1.GroupRecovery{{Group: "g", IsEmpty: true}}}
	type nodes = []*adminv1.NodeStatus
	for _, test := range []struct {
		nodes       nodes
		unreachable []*adminv1.UnreachableNode
		plan        *adminv1.RecoverResponse
		expected    string
	}{
		{nodes: nodes{serving}, unreachable: []*adminv1.UnreachableNode{{Name: "b"}}, plan: lossless},
		{nodes: nodes{refusing}, plan: &adminv1.RecoverResponse{}},
		{nodes: nodes{refusing}, expected: "`fencetx recover` needs a further step: no plan"},
		{nodes: nodes{refusing}, unreachable: []*adminv1.UnreachableNode{{Name: "b"}}, plan: lossless,
			expected: "first start b, which loses nothing; if you cannot, " +
				"`fencetx recover --lost b --apply` continues the waiting groups, and loses no commit"},
		{nodes: nodes{refusing, newNode("b", "stopped", 0), newNode("c", "stopped", 1), newNode("d", "frozen", 0)},
			plan: lossy, expected: "`fencetx recover --lost b --accept-loss --accept-empty g` " +
				"continues the waiting groups, and may lose commits"},
		{nodes: nodes{refusing, newNode("c", "frozen", 0)}, unreachable: []*adminv1.UnreachableNode{{Name: "b"}},
			plan: lossless, expected: "repeat the interrupted recovery, and omit from --lost each node that you can start " +
				"first: `fencetx recover --lost b --apply` continues the waiting groups, and loses no commit"},
		{nodes: nodes{refusing}, unreachable: []*adminv1.UnreachableNode{{Name: "b"}, {Name: "c", IsLate: true}}, plan: lossy,
			expected: "c has answered its peers within the last seconds, so repeat this command"},
		{nodes: nodes{newNode("a", "", 0, &adminv1.ReplicaStatus{Group: "g", IsEmpty: true})}, plan: lossy},
		{nodes: nodes{newNode("a", "", 0, &adminv1.ReplicaStatus{Group: "g", IsEmpty: true, HasBlankQuorum: true})}, plan: lossy,
			expected: "`fencetx recover --accept-loss --accept-empty g` continues the waiting groups, and may lose commits"},
		{nodes: nodes{serving, disputed}, expected: "`fencetx recover --from NODE,... --accept-loss` " +
			"continues the waiting groups, and may lose commits: no plan"},
	} {
		status := &adminv1.ClusterStatus{Nodes: test.nodes, UnreachableNodes: test.unreachable}
		if advice := fetchRecoveryAdvice(t.Context(), fixedPlanner{t, test.plan}, status); advice != test.expected {
			t.Errorf("the advice for %v is %q, expected %q", status, advice, test.expected)
		}
	}
}
