package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// controlledScenario implements membership.Cluster at node 1.
type controlledScenario struct {
	*engine.Engine
	s *scenario
}

func (c controlledScenario) FetchState(id ident.NodeID) *membership.NodeState {
	if c.s.GetLink(1, id).IsBlocked() {
		return nil
	}
	return simulation.GetNodeState(c.s.GetNode(id))
}

func (c controlledScenario) RunTransaction(request *protocol.Request) *txerror.Error {
	return c.s.waitForResponse(c.s.GetNode(1).Submit(request)).Err
}

// reachGoal runs the controller of a topology command.
func (s *scenario) reachGoal(change topology.Change) {
	s.t.Helper()
	cluster := controlledScenario{s.GetNode(1).GetEngine(), s}
	for deadline := s.GetTime() + waitTimeout; ; s.RunFor(100 * time.Millisecond) {
		s.topology = cluster.GetTopology()
		progress, err := membership.Controller{Self: 1, Topology: s.topology, Cluster: cluster}.Advance(membership.Goal{Change: change})
		if err != nil || s.GetTime() > deadline {
			s.t.Fatalf("%s: progress = %+v, error = %v", change, progress, err)
		}
		if progress.IsDone {
			return
		}
	}
}

func (s *scenario) writeAddedCounter(value int64) {
	s.t.Helper()
	s.commitTransaction(1, func(root *activity.Activity) error { return s.writeCounter(root, siteCount+1, "x", value) })
}

// The first node of a site is cut off at each stage of its start, and removed during the partition.
func TestRemovedInitialVoterKeepsReplica(t *testing.T) {
	t.Parallel()
	for _, delayMilliseconds := range []time.Duration{0, 150, 300, 600, 1000, 3000} {
		t.Run(fmt.Sprint(delayMilliseconds*time.Millisecond), func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, protocol.NewSettings())
			s.reachGoal(siteAddition)
			s.writeAddedCounter(1)
			source := s.AddNode(s.topology)
			source.Start()
			s.RunFor(delayMilliseconds * time.Millisecond)
			s.applyToLinks((*harness.Link).Cut, source.GetID(), 1, 2, 3, 4, 5, 6, 7)
			s.reachGoal(topology.Change{Kind: topology.ChangeRemoveSite, Site: siteAddition.Site})
			s.applyToLinks((*harness.Link).Restore, source.GetID(), 1, 2, 3, 4, 5, 6, 7)
			s.waitUntil("the deletion of the replicas", func() bool {
				status := source.GetEngine().GetStatus()
				return status.Topology.GetNode(source.GetID()).IsRemoved && len(status.Groups) == 0
			})
			s.requireCounter(1, siteCount+1, "x", 1)
		})
	}
}

// A leader without a continuous voter would wait for the evidence of the site's own node.
func TestNewSiteWaitsForItsNode(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	s.reachGoal(siteAddition)
	s.writeAddedCounter(1)
}

// As in a large cluster, the creators first connect after the creation.
func TestFirstConnectionOfCreatorCountsAsRestart(t *testing.T) {
	t.Parallel()
	s, creators := startScenario(t, protocol.NewSettings()), []ident.NodeID{3, 4, 5}
	change := siteAddition
	change.ReplicaSites = [...]string{"site-3", "site-4"}
	for index, id := range creators {
		s.applyToLinks((*harness.Link).Cut, id, creators[:index]...)
	}
	for index, id := range creators {
		s.GetNode(id).Crash(true)
		s.GetNode(id).Start()
		change.Creators[index] = s.GetNode(id).GetEngine().GetStatus().Creator
	}
	s.commitChange(change)
	s.RunFor(time.Second)
	for index, id := range creators {
		s.applyToLinks((*harness.Link).Restore, id, creators[:index]...)
	}
	s.writeAddedCounter(1)
}

// splitAcrossRecovery names the nodes 4, 5 and 7 as the creators of a split of the shard of site 4, recovers without lostNode, and only then
// commits the change, as if the nodes had learned of it late. It returns the target if the split does not finish.
func (s *scenario) splitAcrossRecovery(lostNode ident.NodeID) (unfinished ident.GroupID, recoverAgain func() *recovery.Plan) {
	gateway, source := s.GetNode(1), s.getShard(4)
	s.commitTransaction(1, func(root *activity.Activity) error { return s.writeCounter(root, 4, "x", 1) })
	change := topology.NewSplitGoal(nil, s.topology.GetGroup(source).Name)
	change.Creators = s.selectCreators([...]string{"site-4", "site-5"})
	recoverAgain = func() *recovery.Plan {
		result, err := gateway.Recover(gateway.NewAcceptingRequest([]ident.NodeID{lostNode}))
		if err != nil || !result.IsApplied {
			s.t.Fatalf("setup: the recovery has the result %+v and the error %v", result, err)
		}
		s.requireCounter(1, 1, "absent", 0)
		return result.Plan
	}
	s.GetNode(lostNode).Crash(true)
	recoverAgain()
	if err := s.proposeChange(s.topology, change); err != nil {
		s.t.Fatal("setup:", err)
	}
	s.RunFor(10 * time.Second)
	return gateway.GetEngine().GetTopology().FindUnfinishedSplit(source), recoverAgain
}

func TestRecoveryReplacesTokensOfCreators(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	if target, _ := s.splitAcrossRecovery(siteCount - 1); target != 0 {
		t.Fatalf("the split to group %d is unfinished", target)
	}
	s.requireCounter(1, 4, "x", 1)
}

// The lost creator and one with an old disk may have had commits, which only a plan can give up.
func TestGroupOfLostCreatorWaitsForRecovery(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	target, recoverAgain := s.splitAcrossRecovery(siteCount)
	var violation error
	if target != 0 {
		violation = fmt.Errorf("the split to group %d is unfinished", target)
	}
	knownbug.ExpectFailure(t, "recovery-misses-new-group", violation)
	if groups := recoverAgain().ListEmptyGroups(); !slices.Equal(groups, []ident.GroupID{target}) {
		t.Fatalf("the second recovery starts the groups %v without data, expected the target %d", groups, target)
	}
	s.waitUntil("the end of the split", func() bool { return !s.GetNode(1).GetEngine().GetTopology().IsSplitUnfinished(target) })
	s.requireCounter(1, 4, "x", 1)
}
