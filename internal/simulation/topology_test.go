package simulation_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
	"github.com/galloway-freight/fencetx/txerror"
)

// proposeChange bypasses the controller's checks, and returns the error of the transaction.
func (s *scenario) proposeChange(previous *topology.Topology, change topology.Change) *txerror.Error {
	return s.proposeChangeAt(1, previous, change)
}

func (s *scenario) proposeChangeAt(node ident.NodeID, previous *topology.Topology, change topology.Change) *txerror.Error {
	if change.Kind == topology.ChangeAddSite && !change.HasCreators() {
		change.Creators = s.selectCreators(change.ReplicaSites)
	}
	arguments := append([]byte{byte(previous.GetVersion()), 0}, topologyrecord.EncodeChanges(append(slices.Clip(previous.Changes), change))...)
	return s.waitForResponse(s.GetNode(node).Submit(&protocol.Request{Kind: protocol.RequestRun, Procedure: membership.ProcedureName, Arguments: arguments})).Err
}

// selectCreators returns the first nodes of replicaSites, and the last node of the initial sites.
func (s *scenario) selectCreators(replicaSites [2]string) (creators topology.Creators) {
	for index, name := range append(replicaSites[:], s.topology.Sites[siteCount-1].Name) {
		creators[index] = s.GetNode(s.topology.FindSite(name).Nodes[0]).GetEngine().GetStatus().Creator
	}
	return creators
}

// commitChange returns once every node routes by the new version.
func (s *scenario) commitChange(change topology.Change) {
	s.t.Helper()
	if err := s.proposeChange(s.topology, change); err != nil {
		s.t.Fatal(err)
	}
	for _, node := range s.GetNodes() {
		s.waitUntil("the new version", func() bool { return node.GetEngine().GetTopology().GetVersion() > s.topology.GetVersion() })
	}
	s.topology = s.GetNode(1).GetEngine().GetTopology()
}

func (s *scenario) addNode(change topology.Change) *harness.Node {
	s.t.Helper()
	s.commitChange(change)
	node := s.AddNode(s.topology)
	node.Start()
	s.waitUntilPlaced(node)
	return node
}

// waitUntilPlaced waits until the groups of a new node have moved to it.
func (s *scenario) waitUntilPlaced(node *harness.Node) {
	s.t.Helper()
	isMoving := func(group topology.Group) bool {
		return slices.Contains(group.Initial.Placement, node.GetID()) && !group.Descriptor.IsPlaced()
	}
	s.waitUntil("a settled node", func() bool {
		status := node.GetEngine().GetStatus()
		return status.IsSettled && !slices.ContainsFunc(status.Topology.Groups, isMoving)
	})
	s.topology = node.GetEngine().GetTopology()
}

// addSiteOnItsNode makes the new node an initial voter, as add-site did below cluster version 8.
func (s *scenario) addSiteOnItsNode(change topology.Change) *harness.Node {
	s.t.Helper()
	disk, followers := memdisk.New(), s.selectCreators(change.ReplicaSites)
	token := topology.Nonce(disk.OpenLifecycle(s.GetRandom().Uint64).GetState().Token)
	change.Creators = topology.Creators{{Node: change.Node, Token: token}, followers[0], followers[1]}
	s.commitChange(change)
	node := s.AddNode(s.topology)
	node.ReplaceDisk(disk)
	node.Start()
	s.waitUntilPlaced(node)
	return node
}

func TestChangeOfAnOutdatedVersion(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.addNode(topology.Change{Kind: topology.ChangeAddNode, Site: "site-4", Node: "first"})
	err := s.proposeChange(s.topology.GetInitial(), topology.Change{Kind: topology.ChangeAddNode, Site: "site-4", Node: "second"})
	if err == nil || err.Code != txerror.Conflict {
		t.Errorf("error = %v, expected a conflict", err)
	}
}

// A list of changes from before descriptors can have a move that a node has not stored. A restart would return
// node 2 to the membership that has node 4, so the new holder must not rely on its report.
func TestMoveBeforeItIsDurable(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	added := s.addNode(topology.Change{Kind: topology.ChangeAddNode, Site: "site-4", Node: "added"})
	s.RunFor(time.Second)
	s.GetNode(2).StallStore(5 * time.Second)
	s.commitChange(topology.Change{Kind: topology.ChangeMoveReplica, Group: "site-3/shard-1", Node: "added"})
	s.RunFor(3 * time.Second)
	if status := added.GetEngine().GetStatus().Groups[0]; !slices.Equal(status.WaitingFor, []ident.NodeID{2}) {
		t.Errorf("the new replica is %+v, expected it to wait for node 2", status)
	}
	s.waitUntil("the recovery", func() bool { return added.GetEngine().GetStatus().IsReady })
}

// loseAddedSite makes the replicas of site 4 log entries that name the groups of a new site, and then lose the version
// that added it. They are cut off until the call of restoreLinks.
func loseAddedSite(s *scenario) (restoreLinks func()) {
	const addedSite = siteCount + 1
	t, replicas := s.t, []ident.NodeID{3, 4, 5}
	for _, id := range replicas {
		s.GetNode(id).StallStore(time.Hour)
	}
	added := s.addNode(topology.Change{Kind: topology.ChangeAddSite, Site: "added", Node: "added", ShardCount: 1, CoordinatorCount: 1, ReplicaSites: [...]string{"site-1", "site-2"}})
	s.commitTransaction(4, func(root *activity.Activity) error { return s.writeCounter(root, addedSite, "x", 1) })
	var hasWritten, hasRestarted bool
	s.submitTransaction(added.GetID(), func(root *activity.Activity) error {
		hasWritten = s.writeCounter(root, 4, "y", 1) == nil
		s.sleepUntil(func() bool { return hasRestarted })
		return txerror.New(txerror.Aborted, "the test aborts")
	})
	s.waitUntil("the write of y", func() bool { return hasWritten })
	s.RunFor(100 * time.Millisecond)

	var links []*harness.Link
	for _, id := range replicas {
		node := s.GetNode(id)
		disk := node.CloneDisk()
		node.Crash(true)
		node.ReplaceDisk(disk)
		node.StallStore(0)
		node.Start()
		for _, other := range s.GetNodes() {
			if !slices.Contains(replicas, other.GetID()) {
				links = append(links, s.GetLink(other.GetID(), id))
				links[len(links)-1].Cut()
			}
		}
	}
	s.RunFor(4 * time.Second)
	isApplied := func(g consensus.GroupStatus) bool {
		return g.Group == s.getShard(4) && g.Leader != 0 && g.AppliedIndex == g.LastIndex
	}
	if status := s.GetNode(4).GetEngine().GetStatus(); status.Topology.GetVersion() != 0 || !slices.ContainsFunc(status.Groups, isApplied) {
		t.Fatalf("node 4 has version %d and the replicas %+v, expected version 0 and an applied log", status.Topology.GetVersion(), status.Groups)
	}
	return func() {
		for _, link := range links {
			link.Restore()
		}
		hasRestarted = true
	}
}

// After a forced recovery, a leader has a lock holder of a coordinator that its topology lacks. It waits until a node
// starts with the deployment's cluster file, and the intent until that coordinator is recovered too.
func TestRecoveredLogNamesAGroupThatTheTopologyLacks(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	loseAddedSite(s)
	gateway := s.GetNode(4)
	recoverWithout := func(lost ...ident.NodeID) {
		if result, err := gateway.Recover(gateway.NewAcceptingRequest(lost)); err != nil || !result.IsApplied {
			t.Fatalf("the recovery without nodes %v has the result %+v and the error %v", lost, result, err)
		}
	}
	recoverWithout(1, 2, 6, 7)
	s.waitUntil("a lock holder", func() bool { return len(gateway.GetEngine().GetStatus().Coordinators) > 0 })
	s.RunFor(10 * time.Second)
	if status := gateway.GetEngine().GetStatus(); status.IsReady || !slices.Contains(status.ShardsAwaitingTopology, s.getShard(4)) {
		t.Errorf("node 4 has IsReady=%t and ShardsAwaitingTopology=%v, expected that its shard waits", status.IsReady, status.ShardsAwaitingTopology)
	}
	restarted := s.GetNode(5)
	restarted.SetClusterFile(s.topology)
	restarted.Crash(false)
	restarted.Start()
	s.commitTransaction(4, func(root *activity.Activity) error { return s.writeCounter(root, 4, "z", 1) })
	recoverWithout(1, 2, 6, 7, siteCount+1)
	s.requireCounter(4, 4, "y", 0)
}

func TestLogNamesAGroupThatTheStoredTopologyLacks(t *testing.T) {
	t.Parallel()
	const addedSite = siteCount + 1
	s := startScenario(t, protocol.NewSettings())
	loseAddedSite(s)()
	var x, y int64
	s.commitTransaction(4, func(root *activity.Activity) (err error) {
		if x, err = s.readCounter(root, addedSite, "x"); err == nil {
			y, err = s.readCounter(root, 4, "y")
		}
		return err
	})
	if x != 1 || y != 0 {
		t.Errorf("x = %d and y = %d, expected 1 and 0", x, y)
	}
}

func TestSnapshotThatOmitsASite(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.addNode(topology.Change{Kind: topology.ChangeAddSite, Site: "added", Node: "added", ShardCount: 1, CoordinatorCount: 1, ReplicaSites: [...]string{"site-1", "site-2"}})
	run := func(_ context.Context, kind protocol.RequestKind, procedure string, arguments []byte) ([]byte, clock.Timestamp, error) {
		response := s.waitForResponse(s.GetNode(1).Submit(&protocol.Request{Kind: kind, Procedure: procedure, Arguments: arguments}))
		if response.Err != nil {
			return nil, 0, response.Err
		}
		return response.Result, response.Timestamp, nil
	}
	if _, err := scan.OpenCluster(t.Context(), run, s.topology.GetInitial()); err == nil || !strings.Contains(err.Error(), "site added has joined") {
		t.Errorf("error = %v, expected it to name the added site", err)
	}
}

// The removed node hears nothing, and so acts like one that ignores its removal.
func TestRemovedNodeIsTrusted(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	removed := s.addNode(topology.Change{Kind: topology.ChangeAddNode, Site: "site-4", Node: "removed"})
	writeValue := func(value int64) activityBody {
		return func(root *activity.Activity) error { return s.writeCounter(root, 3, "x", value) }
	}
	s.commitTransaction(removed.GetID(), writeValue(1))
	for id := ident.NodeID(1); id <= siteCount; id++ {
		s.GetLink(id, removed.GetID()).Hold()
	}
	if err := s.proposeChange(s.topology, topology.Change{Kind: topology.ChangeRemoveNode, Node: "removed"}); err != nil {
		t.Fatal(err)
	}
	s.RunFor(2 * time.Second)
	call := s.submitTransaction(removed.GetID(), writeValue(2))
	group := s.topology.FindGroup("site-3/shard-1")
	removed.GetEngine().RequestPlacement(consensus.PlacementRequest{Group: group.ID, Previous: group.Replicas, Next: []ident.NodeID{3, 6, 7}})
	s.RunFor(time.Second)
	s.requireCounter(1, 3, "x", 1)
	if d := s.GetNode(3).GetEngine().GetTopology().FindDescriptor(group.ID); d.Epoch != 0 {
		t.Errorf("the removed node has changed a descriptor to %+v", *d)
	}

	for id := ident.NodeID(1); id <= siteCount; id++ {
		s.GetLink(id, removed.GetID()).Release()
	}
	s.waitForResponse(call)
	s.waitUntil("the node learns of its removal", func() bool { return removed.GetEngine().GetTopology().FindNode("removed").IsRemoved })
	if err := s.waitForResponse(s.submitTransaction(removed.GetID(), writeValue(3))).Err; err == nil || err.Code != txerror.Unavailable {
		t.Errorf("error = %v at the removed node, expected unavailable", err)
	}
}

func (s *scenario) applyToLinks(action func(*harness.Link), id ident.NodeID, peers ...ident.NodeID) {
	for _, peer := range peers {
		action(s.GetLink(id, peer))
		action(s.GetLink(peer, id))
	}
}

// Below cluster version 8, the topology could replace the leader of a new site's groups. No logged descriptor follows.
func TestReplacedInitialVoterDeletesReplicas(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	source := s.addSiteOnItsNode(siteAddition)
	s.RunFor(time.Second)
	s.applyToLinks((*harness.Link).Cut, source.GetID(), 1, 2, 3, 4, 5, 6, 7)
	for _, group := range []string{"added/shard-1", "added/coordinator-1"} {
		change := topology.Change{Kind: topology.ChangeRecordVoters, Group: group, Voters: [...]string{"node-3", "node-1", "node-2"}}
		if err := s.proposeChange(s.GetNode(1).GetEngine().GetTopology(), change); err != nil {
			t.Fatal(err)
		}
		s.RunFor(2 * time.Second)
	}
	s.applyToLinks((*harness.Link).Restore, source.GetID(), 1, 2, 3, 4, 5, 6, 7)
	s.waitUntil("the deletion of the replicas", func() bool { return len(source.GetEngine().GetStatus().Groups) == 0 })
	if d := s.GetNode(1).GetEngine().GetTopology().FindGroup("added/shard-1").Descriptor; d.Epoch != 0 {
		t.Errorf("the shard has descriptor %+v, expected epoch 0", d)
	}
}

// A follower that has committed in a new site's shard restarts on a disk from before that site, and becomes current
// beside nodes that lack the site too. It must not take the change for the creation of the shard.
func TestOldDiskSeesCreationAgain(t *testing.T) {
	t.Parallel()
	checkOldDiskSeesNoCreation(startScenario(t, protocol.NewSettings()), []ident.NodeID{6, 7}, func() {})
}

// The node that lacks the site is the deposed leader of shard 1, which resumes beside the follower, or pauses again.
func TestOldDiskSeesCreationBesideDeposedLeader(t *testing.T) {
	t.Parallel()
	for name, hasSecondPause := range map[string]bool{"one pause": false, "two pauses": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, protocol.NewSettings())
			leader := s.GetNode(1)
			leader.Pause()
			checkOldDiskSeesNoCreation(s, []ident.NodeID{1}, func() {
				s.RunFor(3 * time.Second)
				leader.Resume()
				if hasSecondPause {
					s.RunFor(150 * time.Millisecond)
					leader.Pause()
					s.RunFor(2 * time.Second)
					leader.Resume()
				}
			})
		})
	}
}

// checkOldDiskSeesNoCreation adds a site without staleNodes. afterRestart runs while the follower reaches only those.
func checkOldDiskSeesNoCreation(s *scenario, staleNodes []ident.NodeID, afterRestart func()) {
	t, follower := s.t, s.GetNode(5)
	isStale := func(id ident.NodeID) bool { return slices.Contains(staleNodes, id) }
	currentNodes := slices.DeleteFunc([]ident.NodeID{1, 2, 4, 6, 7}, isStale)
	s.RunFor(time.Second)
	oldDisk := follower.CloneDisk()
	for _, id := range staleNodes {
		s.applyToLinks((*harness.Link).Cut, id, append([]ident.NodeID{3, 5}, currentNodes...)...)
	}
	s.RunFor(4 * time.Second)
	change := topology.Change{Kind: topology.ChangeAddSite, Site: "added", Node: "source", ShardCount: 1, CoordinatorCount: 1, ReplicaSites: [...]string{"site-5", "site-3"}}
	change.Creators = s.selectCreators(change.ReplicaSites)
	change.Creators[2] = s.GetNode(4).GetEngine().GetStatus().Creator
	// The gateway may still route to a deposed leader, so a transaction with retries goes first.
	s.commitTransaction(currentNodes[0], func(root *activity.Activity) error { return s.writeCounter(root, 1, "x", 1) })
	if err := s.proposeChangeAt(currentNodes[0], s.topology, change); err != nil {
		t.Fatal(err)
	}
	s.waitUntil("the new version", func() bool { return follower.GetEngine().GetTopology().GetVersion() > 0 })
	s.topology = follower.GetEngine().GetTopology()
	source, shard := s.AddNode(s.topology), s.topology.FindGroup("added/shard-1").ID
	s.applyToLinks((*harness.Link).Cut, source.GetID(), staleNodes...)
	source.Start()
	s.RunFor(10 * time.Second)
	s.applyToLinks((*harness.Link).Cut, 3, source.GetID(), follower.GetID())
	s.commitTransaction(source.GetID(), func(root *activity.Activity) error { return s.writeCounter(root, siteCount+1, "x", 1) })

	source.Crash(true)
	follower.Crash(true)
	follower.ReplaceDisk(oldDisk)
	s.applyToLinks((*harness.Link).Cut, follower.GetID(), currentNodes...)
	s.applyToLinks((*harness.Link).Restore, follower.GetID(), staleNodes...)
	follower.Start()
	afterRestart()
	s.RunFor(12 * time.Second)
	if version := follower.GetEngine().GetTopology().GetVersion(); version != 0 {
		t.Fatalf("the follower has topology version %d, expected 0", version)
	}
	s.applyToLinks((*harness.Link).Restore, follower.GetID(), currentNodes...)
	s.RunFor(10 * time.Second)

	status := follower.GetEngine().GetStatus()
	index := slices.IndexFunc(status.Groups, func(replica consensus.GroupStatus) bool { return replica.Group == shard })
	if index < 0 {
		t.Fatal("the follower has no replica of the added shard")
	}
	if status.Groups[index].Term != 0 || !status.Progress[shard].NeedsEvidence {
		t.Errorf("node %d has joined or needs no evidence in group %d, whose commit it has lost", follower.GetID(), shard)
	}
}

func TestWipedVotersStopAddedShard(t *testing.T) {
	t.Parallel()
	s, shard := loseCommitOfAddedSite(t, false)
	for _, id := range []ident.NodeID{5, siteCount + 1} {
		if !slices.ContainsFunc(s.GetNode(id).GetEngine().GetStatus().Groups, func(replica consensus.GroupStatus) bool {
			return replica.Group == shard && replica.HasBlankQuorum && replica.Leader == 0
		}) {
			t.Errorf("node %d has not stopped its replica of group %d", id, shard)
		}
	}
}

// The follower's disk has the token that the change names, but its process is another one.
func TestEarlierFollowerSeesCreationAgain(t *testing.T) {
	t.Parallel()
	s, shard := loseCommitOfAddedSite(t, true)
	if !slices.ContainsFunc(s.GetNodes(), func(node *harness.Node) bool {
		return node.IsRunning() && slices.Contains(node.GetEngine().GetStatus().Progress[shard].AwaitedWitnesses, 6)
	}) {
		t.Errorf("no leader of group %d waits for node 6, which has the only evidence of a lost commit", shard)
	}
}

// loseCommitOfAddedSite replaces the disks of the two nodes with a commit of an added site, and stops the only witness.
// The follower starts with a topology from before that site, on an old disk or an empty one, and receives a mark of
// shard 1's leader before the missing change.
func loseCommitOfAddedSite(t *testing.T, hasOldDisk bool) (*scenario, ident.GroupID) {
	t.Helper()
	s := startScenario(t, protocol.NewSettings())
	followerDisk := memdisk.New()
	if hasOldDisk {
		followerDisk = s.GetNode(5).CloneDisk()
	}
	source := s.addSiteOnItsNode(topology.Change{Kind: topology.ChangeAddSite, Site: "added", Node: "source", ShardCount: 1, CoordinatorCount: 1,
		ReplicaSites: [...]string{"site-5", "site-3"}})
	shard := s.topology.FindGroup("added/shard-1").ID
	follower, witness := s.GetNode(5), s.GetNode(6)
	minority, majority := []*harness.Node{source, follower, witness}, []ident.NodeID{1, 2, 3, 4, 7}
	s.RunFor(2 * time.Second)
	for _, node := range minority {
		for _, id := range majority {
			s.GetLink(id, node.GetID()).Cut()
			s.GetLink(node.GetID(), id).Cut()
		}
	}
	s.RunFor(3 * time.Second)
	s.commitTransaction(source.GetID(), func(root *activity.Activity) error { return s.writeCounter(root, siteCount+1, "x", 1) })
	s.RunFor(2 * time.Second)

	for _, node := range minority {
		node.Crash(true)
	}
	source.ReplaceDisk(memdisk.New())
	follower.ReplaceDisk(followerDisk)
	for _, node := range minority {
		for _, id := range majority {
			s.GetLink(id, node.GetID()).Restore()
			s.GetLink(node.GetID(), id).Restore()
		}
	}
	for _, id := range majority {
		s.GetLink(follower.GetID(), id).Hold()
	}
	follower.Start()
	s.RunFor(time.Second)
	for _, id := range majority {
		s.GetLink(follower.GetID(), id).Release()
	}
	s.RunFor(time.Second)
	source.Start()
	s.RunFor(10 * time.Second)
	return s, shard
}
