package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// Z reaches no other node until A returns with an empty disk.
func TestLastSiteServesOneCopy(t *testing.T) {
	others := append([]ident.NodeID{nodeX, nodeY}, lossWitnesses...)
	for name, isolateZ := range map[string]func(*scenario){
		"crashes":   crashNodes(others...),
		"partition": func(s *scenario) { s.partitionNode(nodeZ, others...) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newLossScenario(t)
			isolateZ(s)
			s.runFor(stepTimeout)
			node := s.cluster.GetNode(nodeZ)
			if _, err := node.Recover(node.NewAcceptingRequest(others)); err == nil {
				t.Fatal("the cluster is recovered on one node")
			}
			crashNodes(others...)(s)
			s.restoreLinks()
			s.wipeDisks(nodeA)
			s.recoverAt(nodeZ)
			s.waitUntilServing(nodeZ)
			s.crashNode(nodeA)
			s.runFor(time.Second)
			if s.runUntil(progressTimeout, func() bool { return s.isServing(nodeZ) }) {
				t.Fatal("Z serves with the only copy of the shard")
			}
		})
	}
}

// newLastSiteScenario stops all nodes but Q, which has a replica of shard X, and the spare node of its site.
func newLastSiteScenario(t *testing.T) *scenario {
	s := newScenario(t, func(config *harness.Config) { config.Topology = buildTopology(t, "spare") },
		withFixedPlacement, withReplicas(shardX, nodeX, nodeY, nodeQ))
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	for node := nodeA; node < nodeQ; node++ {
		s.crashNode(node)
	}
	s.runFor(stepTimeout)
	return s
}

func recoverOnLastSite(t *testing.T) *scenario {
	s := newLastSiteScenario(t)
	s.recoverAt(nodeQ)
	s.requireSetup(s.runUntil(2*progressTimeout, func() bool { return s.isServing(nodeQ) }), "Q does not serve")
	return s
}

// The operator first takes the spare node for lost, although Q reaches it.
func TestLastSiteIgnoresSecondNode(t *testing.T) {
	s := newLastSiteScenario(t)
	node := s.cluster.GetNode(nodeQ)
	if _, err := node.Recover(node.NewAcceptingRequest(append(node.ListSilentNodes(), nodeSpare))); err == nil {
		t.Fatal("the cluster is recovered without the spare node")
	}
	s.recoverAt(nodeQ)
	s.requireSecondVoter()
}

// The spare node answers the operator, and Q then cannot reach it.
func TestLastSiteWaivesPartitionedNode(t *testing.T) {
	s := newLastSiteScenario(t)
	s.recoverAt(nodeQ)
	s.partitionNode(nodeQ, nodeQ+1)
	if s.runUntil(2*progressTimeout, func() bool { return s.isServing(nodeQ) }) {
		t.Fatal("Q serves with the only copy of the shard")
	}
	s.restoreLinks()
	s.requireSecondVoter()
}

func (s *scenario) requireSecondVoter() {
	s.t.Helper()
	s.requireSetup(s.runUntil(2*progressTimeout, func() bool { return s.isServing(nodeQ) }), "Q does not serve")
	if voters := s.getStatus(nodeQ).Topology.GetGroup(shardX).Replicas; len(voters) != 2 {
		s.t.Fatalf("the shard serves with the voters %v, expected both nodes of the site", voters)
	}
}

// The nodes of the last site hear no other site, and still have a quorum.
func TestLastSiteCountsAsIsolated(t *testing.T) {
	s := recoverOnLastSite(t)
	s.runFor(2 * time.Second)
	call := activity.Call{Shard: shardX, Procedure: scriptProcedure, Arguments: s.registerBody(func(*activity.Activity) error {
		s.cluster.Sleep(500 * time.Millisecond)
		return nil
	})}
	for _, node := range []ident.NodeID{nodeQ, nodeSpare} {
		response := s.waitForResponse(s.submitBody(node, protocol.Request{Kind: protocol.RequestRunSnapshot}, func(a *activity.Activity) error {
			_, err := a.RunCall(a.GetContext(), call)
			return err
		}))
		if response.Err != nil {
			t.Errorf("a snapshot through node %d failed: %v", node, response.Err)
		}
	}
}

func TestLastSiteKeepsQuorum(t *testing.T) {
	s := recoverOnLastSite(t)
	s.wipeDisks(nodeX)
	s.runFor(progressTimeout)
	if voters := s.getStatus(nodeQ).Topology.GetGroup(shardX).Replicas; !slices.Equal(voters, []ident.NodeID{nodeX, nodeQ}) {
		t.Fatalf("the voters are %v, expected one on each of two sites", voters)
	}
	s.wipeDisks(nodeA, nodeB, nodeY, nodeZ, nodeP)
	s.waitUntilSettled()
	s.requireCommittedValue(1, x)
}

// The fixed witnesses of the shard are spare nodes, which miss the commit. The nodes with evidence are silent.
func TestLargeClusterWaivesWitness(t *testing.T) {
	var names []string
	var spareNodes []ident.NodeID
	for node := nodeQ + 1; node <= 130; node++ {
		names, spareNodes = append(names, fmt.Sprint("spare-", node)), append(spareNodes, node)
	}
	s := newScenario(t, func(config *harness.Config) { config.Topology = buildTopology(t, names...) },
		withFixedPlacement, withReplicas(shardX, lossMembers...))
	s.runFor(time.Second)
	rollBack := s.cloneDisks(lossMembers...)
	s.partitionNode(nodeX, spareNodes...)
	s.commitWriter(x)
	rollBack()
	s.restoreLinks()
	s.isolateLossMembers()
	if s.runUntil(2*stepTimeout, func() bool { return slices.ContainsFunc(lossMembers, s.isServing) }) {
		t.Fatal("the shard serves from old disks while the nodes with evidence are silent")
	}
	s.restoreLinks()
	s.requireLossReported(shardX)
}

// Only X has the commit and its evidence. The others return to old disks, recover beside an old disk of X, and replace X.
func TestRemovalDeletesLastCopy(t *testing.T) {
	s := newReplacedLastCopyScenario(t)
	s.restartNode(nodeX)
	s.runFor(progressTimeout)
	if !s.hasReplicaOfShardX(nodeX) && len(s.cluster.GetNode(nodeX).GetDisk().ListSetAside()) == 0 {
		t.Fatal("X has deleted the only replica with the commit")
	}
	if plan := s.planRecovery(nodeX); !slices.Contains(slices.Concat(plan.Kept, plan.SetAside), nodeX) {
		t.Fatalf("the plan is %+v, expected one that names the replica of X", plan)
	}
}

// newReplacedLastCopyScenario leaves X down with the only copy of a commit, after shardX has replaced it.
func newReplacedLastCopyScenario(t *testing.T) *scenario {
	s := newScenario(t, withReplicas(shardX, lossMembers...), func(config *harness.Config) { config.Settings.ReplacementDelay = 3 * time.Second })
	s.runFor(time.Second)
	rollBack := s.cloneDisks(slices.Concat(lossMembers, lossWitnesses)...)
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	s.rollBackBriefly(rollBack, stepTimeout, nodeX)
	s.runFor(progressTimeout)
	s.requireSetup(!s.getStatus(nodeY).Topology.GetGroup(shardX).Descriptor.HasMember(nodeX), "X is still a member")
	return s
}

// As in TestRemovalDeletesLastCopy, but X is also removed from the topology before it returns.
func TestRemovedNodeDeletesLastCopy(t *testing.T) {
	s := newReplacedLastCopyScenario(t)
	s.removeAndRestartNodeX()
	if !s.hasReplicaOfShardX(nodeX) {
		t.Fatal("node X has deleted the only replica with the commit")
	}
}

// X misses the election of its successor, so only that leader can tell that the group has X's commits.
func TestRemovedNodeDeletesContainedReplica(t *testing.T) {
	s := newScenario(t, withReplicas(shardX, lossMembers...), func(config *harness.Config) { config.Settings.ReplacementDelay = 3 * time.Second })
	s.commitWriter(x)
	s.runFor(evidenceDelay)
	s.crashNode(nodeX)
	s.runFor(progressTimeout)
	s.requireSetup(!s.getStatus(nodeY).Topology.GetGroup(shardX).Descriptor.HasMember(nodeX), "X is still a member")
	s.removeAndRestartNodeX()
	if s.hasReplicaOfShardX(nodeX) {
		t.Fatal("node X keeps a replica whose commits the group has")
	}
}

func (s *scenario) hasReplicaOfShardX(node ident.NodeID) bool {
	return slices.ContainsFunc(s.getStatus(node).Groups, func(replica consensus.GroupStatus) bool { return replica.Group == shardX })
}

// removeAndRestartNodeX removes X, which is down and no member of shardX, from the topology, and then starts it.
func (s *scenario) removeAndRestartNodeX() {
	layout := s.getStatus(nodeZ).Topology
	voters := [topology.ReplicaCount]string(layout.GetNodeNames(layout.GetGroup(shardX).Replicas))
	layout, err := layout.GetInitial().ApplyChanges(topology.Change{Kind: topology.ChangeRecordVoters, Group: "X", Voters: voters},
		topology.Change{Kind: topology.ChangeRemoveNode, Node: "X"})
	s.requireSetup(err == nil, "the removal of X is invalid: %v", err)
	s.cluster.GetNode(nodeZ).SetClusterFile(layout)
	s.restartNode(nodeZ)
	s.runFor(progressTimeout)
	s.restartNode(nodeX)
	s.runFor(progressTimeout)
}
