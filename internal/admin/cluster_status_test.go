package admin

import (
	"context"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

// fakeNode answers with a fixed status, or as unavailable if that is nil.
type fakeNode struct {
	adminv1.UnimplementedAdminServiceHandler
	status *adminv1.NodeStatus
}

func (n fakeNode) GetNodeStatus(context.Context, *connect.Request[adminv1.GetNodeStatusRequest]) (*connect.Response[adminv1.GetNodeStatusResponse], error) {
	if n.status == nil {
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	}
	return connect.NewResponse(&adminv1.GetNodeStatusResponse{Status: n.status}), nil
}

// startFakeNode returns the member n and number, which answers with status.
func startFakeNode(t *testing.T, number int, status *adminv1.NodeStatus) config.Member {
	_, handler := adminv1.NewAdminServiceHandler(fakeNode{status: status})
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return config.Member{
		Name: fmt.Sprint("n", number), PeerAddress: fmt.Sprint("127.0.0.1:", number), ClientAddress: server.Listener.Addr().String(),
	}
}

// gatherFromFakes gathers from sites s1 and up, with one node each, n1 and up. Site i has shard 2i-1 and coordinator 2i.
func gatherFromFakes(t *testing.T, statuses ...*adminv1.NodeStatus) *adminv1.ClusterStatus {
	return gatherAfterChanges(t, nil, statuses...)
}

func gatherAfterChanges(t *testing.T, changes []topology.Change, statuses ...*adminv1.NodeStatus) *adminv1.ClusterStatus {
	cluster := &config.Cluster{ID: "test", Changes: changes}
	for index, status := range statuses {
		member := startFakeNode(t, index+1, status)
		cluster.Sites = append(cluster.Sites, config.Site{Name: fmt.Sprint("s", index+1), Nodes: []config.Member{member}})
	}
	if err := cluster.Validate(); err != nil {
		t.Fatal(err)
	}
	return GatherClusterStatus(t.Context(), Cluster{Cluster: cluster, HTTPClient: plainHTTPClient})
}

func newLeaderStatus(number uint32) *adminv1.NodeStatus {
	name := fmt.Sprint("n", number)
	return &adminv1.NodeStatus{Name: name, ClusterId: "test", Instance: "1", IsReady: true,
		Counters: &adminv1.Counters{Commits: 10}, Replicas: []*adminv1.ReplicaStatus{
			{GroupId: 2*number - 1, Leader: name, Term: 5, IsRecovered: true},
			{GroupId: 2 * number, Leader: name, Term: 5, IsRecovered: true},
		}}
}

func TestGatherSumsAHealthyCluster(t *testing.T) {
	status := gatherFromFakes(t, newLeaderStatus(1), newLeaderStatus(2), newLeaderStatus(3))
	if !status.IsHealthy || len(status.Nodes) != 3 || status.Counters.Commits != 30 || !slices.Equal(status.Sites, []string{"s1", "s2", "s3"}) {
		t.Errorf("unexpected status %v", status)
	}
}

func TestGatherListsEveryProblemWithoutAQuorum(t *testing.T) {
	survivor, foreign := newLeaderStatus(1), newLeaderStatus(3)
	foreign.ClusterId = "other"
	survivor.IsClockDoubt, survivor.ClockSkew = true, durationpb.New(-4*time.Second)
	survivor.Replicas = append(survivor.Replicas, &adminv1.ReplicaStatus{Group: "s2/shard-1", GroupId: 3, WaitingFor: []string{"n2"}})
	survivor.Coordinators = []*adminv1.Usage{
		{CoordinatorId: 0, Activities: 1},
		{CoordinatorId: 2, Term: 5, LockHolders: 1, OldestAge: durationpb.New(time.Hour)},
		{CoordinatorId: 2, Term: 4, LockHolders: 10, OldestAge: durationpb.New(time.Second)},
		{CoordinatorId: 4, Term: 5, LockHolders: 100, InDoubt: 7},
	}
	actual := gatherFromFakes(t, survivor, nil, foreign)
	if len(actual.UnreachableNodes) != 2 || !strings.Contains(actual.UnreachableNodes[1].Error, `of cluster "other"`) {
		t.Errorf("unreachable nodes = %v; expected n2, and n3 as a node of another cluster", actual.UnreachableNodes)
	}
	expected := &adminv1.ClusterStatus{
		ClusterId: "test", OrphanElimination: "hybrid", Deadline: durationpb.New(3 * time.Second), SkewBound: durationpb.New(2 * time.Second),
		Sites:              []string{"s1", "s2", "s3"},
		UnreachableNodes:   actual.UnreachableNodes,
		UnreachableSites:   []string{"s2", "s3"},
		LeaderlessGroups:   []string{"s2/shard-1", "s2/coordinator-1", "s3/shard-1", "s3/coordinator-1"},
		RecoveringReplicas: []*adminv1.RecoveringReplica{{Node: "n1", Group: "s2/shard-1", WaitingFor: []string{"n2"}}},
		ClockDoubtNodes:    []string{"n1"},
		MaxClockSkew:       durationpb.New(4 * time.Second),
		Usage:              &adminv1.Usage{Activities: 1, LockHolders: 111, InDoubt: 7, OldestAge: durationpb.New(time.Hour)},
		OrphanUsage:        &adminv1.Usage{LockHolders: 110, InDoubt: 7, OldestAge: durationpb.New(time.Second)},
		Counters:           survivor.Counters,
		Nodes:              []*adminv1.NodeStatus{survivor},
	}
	if !proto.Equal(actual, expected) {
		t.Errorf("status:\n%v\nexpected:\n%v", actual, expected)
	}
}

func TestEveryCounterIsAUint64(t *testing.T) {
	fields := (&adminv1.Counters{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Kind() != protoreflect.Uint64Kind || field.IsList() {
			t.Errorf("addCounters cannot add %s", field.FullName())
		}
	}
}

func TestClockDoubtMakesTheClusterDegraded(t *testing.T) {
	faulty := newLeaderStatus(2)
	faulty.IsClockDoubt = true
	if status := gatherFromFakes(t, newLeaderStatus(1), faulty, newLeaderStatus(3)); status.IsHealthy {
		t.Errorf("a cluster with clock doubt is healthy: %v", status)
	}
}

func TestSlowNodeOrCutLinkMakesTheClusterDegraded(t *testing.T) {
	for _, test := range []struct {
		cause, expected string
		peers           []string
		isHealthy       bool
	}{
		{cause: "disk", expected: "slow: disk, current delay 250ms"},
		{cause: "overload", expected: "slow: overload, current delay 250ms", isHealthy: true},
		{peers: []string{"n1", "n3"}, expected: "cut link to n1, n3"},
	} {
		node := newLeaderStatus(2)
		node.SlowCause, node.SlowDelay, node.DetouredPeers = test.cause, durationpb.New(250*time.Millisecond), test.peers
		isHealthy := gatherFromFakes(t, newLeaderStatus(1), node, newLeaderStatus(3)).IsHealthy
		if actual := ListDegradations(node); isHealthy != test.isHealthy || !slices.Equal(actual, []string{test.expected}) {
			t.Errorf("healthy = %t with %q; expected %t with %q", isHealthy, actual, test.isHealthy, test.expected)
		}
	}
}

// Node n4 leads no group and follows n1. Node n5 has the replicas of the test case.
func TestSlowProcessorDegradesTheClusterOnlyWhileRequestsWaitForIt(t *testing.T) {
	const delay = 100 * time.Millisecond
	newSlowStatus := func(name, cause string, delay time.Duration, replicas ...*adminv1.ReplicaStatus) *adminv1.NodeStatus {
		return &adminv1.NodeStatus{Name: name, Instance: "1", IsReady: true, SlowCause: cause, SlowDelay: durationpb.New(delay), Replicas: replicas}
	}
	newReplica := func(group uint32, role, leader string) *adminv1.ReplicaStatus {
		return &adminv1.ReplicaStatus{GroupId: group, Role: role, Leader: leader, IsRecovered: true}
	}
	for name, test := range map[string]struct {
		node      *adminv1.NodeStatus
		isHealthy bool
	}{
		"follower of another group":  {newSlowStatus("n5", "processor", delay, newReplica(2, "follower", "n1")), true},
		"second follower of a group": {newSlowStatus("n5", "processor", delay, newReplica(1, "follower", "n1")), false},
		"learner of that group":      {newSlowStatus("n5", "processor", delay, newReplica(1, "learner", "n1")), true},
		"leader":                     {newSlowStatus("n5", "processor", delay, newReplica(2, "leader", "n5")), false},
		"leader after the delay":     {newSlowStatus("n5", "processor", 0, newReplica(2, "leader", "n5")), true},
		"follower with a slow disk":  {newSlowStatus("n5", "disk", delay, newReplica(2, "follower", "n1")), false},
		"follower with a slow link":  {newSlowStatus("n5", "network", delay, newReplica(2, "follower", "n1")), false},
		"disk after the delay":       {newSlowStatus("n5", "disk", time.Millisecond, newReplica(2, "follower", "n1")), true},
	} {
		status := &adminv1.ClusterStatus{Nodes: []*adminv1.NodeStatus{newLeaderStatus(1),
			newSlowStatus("n4", "processor", delay, newReplica(1, "follower", "n1")), test.node}}
		summarizeNodes(status, &topology.Topology{})
		if status.IsHealthy != test.isHealthy || len(ListDegradations(test.node)) != 1 {
			t.Errorf("%s: healthy = %t with %q, expected %t with one description", name, status.IsHealthy, ListDegradations(test.node), test.isHealthy)
		}
	}
}

func TestSilentPeerMakesTheClusterDegraded(t *testing.T) {
	node, peer := newLeaderStatus(2), newLeaderStatus(3)
	node.SilentPeers = []string{peer.Name, "stopped"}
	status := gatherFromFakes(t, newLeaderStatus(1), node, peer)
	if actual := ListDegradations(status.Nodes[1]); status.IsHealthy || !slices.Equal(actual, []string{"cut off from " + peer.Name}) {
		t.Errorf("healthy = %t with %q; expected a cut to %s", status.IsHealthy, actual, peer.Name)
	}
}

func TestUnreachableNodeIsLateUntilAPeerFindsItSilent(t *testing.T) {
	frozen := &adminv1.NodeStatus{Instance: "1", Directory: &adminv1.DirectoryStatus{Phase: "frozen"}}
	for _, test := range []struct {
		first  *adminv1.NodeStatus
		isLate bool
	}{
		{&adminv1.NodeStatus{Instance: "1"}, true}, {&adminv1.NodeStatus{Instance: "1", SilentPeers: []string{"n2"}}, false}, {frozen, false},
	} {
		test.first.Name, test.first.ClusterId = "n1", "test"
		if status := gatherFromFakes(t, test.first, nil, nil); status.UnreachableNodes[0].IsLate != test.isLate {
			t.Errorf("beside %v, the status has %v, expected IsLate=%t", test.first, status.UnreachableNodes[0], test.isLate)
		}
	}
}

func TestUnextendedHoldersOfCurrentTermAreOrphans(t *testing.T) {
	for _, isUnextended := range []bool{false, true} {
		node := newLeaderStatus(2)
		node.Coordinators = []*adminv1.Usage{{CoordinatorId: node.Replicas[0].GroupId, Term: 99, LockHolders: 5, IsUnextended: isUnextended}}
		if count := gatherFromFakes(t, newLeaderStatus(1), node, newLeaderStatus(3)).OrphanUsage.LockHolders; (count == 5) != isUnextended {
			t.Errorf("with IsUnextended %t, the orphaned lock holders are %d of 5", isUnextended, count)
		}
	}
}
