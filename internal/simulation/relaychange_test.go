package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// relayedMachineCount is the size of the cluster of checkCallsSurvive. Each machine has a replica, except the last.
const relayedMachineCount = 19

// checkCallsSurvive runs applyChange while every coordinator calls every shard, in single attempts.
func checkCallsSurvive(t *testing.T, maxDirectMachines int, applyChange func(s *scenario)) {
	t.Parallel()
	var sites []topology.SiteSpec
	for index, machineCount := range []int{6, 6, 7} {
		site := topology.SiteSpec{Name: fmt.Sprint("site-", index+1), ShardCount: 2, CoordinatorCount: 1}
		for number := range machineCount {
			site.Nodes, site.Machines = append(site.Nodes, fmt.Sprint("node-", index+1, "-", number)), append(site.Machines, fmt.Sprint(index, "-", number))
		}
		sites = append(sites, site)
	}
	settings := protocol.NewSettings()
	settings.MaxDirectMachines = maxDirectMachines
	s := startScenarioWithSites(t, settings, sites)
	var calls []*harness.Call
	var submitCalls func()
	isLoaded, shards := true, s.topology.GetShards("")
	submitCalls = func() {
		for _, site := range s.topology.Sites {
			key := protocol.Key{Name: fmt.Sprint(len(calls))}
			shard := shards[len(calls)/len(sites)%len(shards)]
			calls = append(calls, s.submitTransaction(s.topology.GetGroup(site.Coordinators[0]).Replicas[0], func(root *activity.Activity) error {
				_, err := root.Access(root.GetContext(), shard, protocol.Operation{Kind: protocol.OperationPut, Key: key, Value: protocol.Value{Kind: protocol.ValueCounter}})
				return err
			}))
		}
		if isLoaded {
			s.Schedule(5*time.Millisecond, submitCalls)
		}
	}
	s.RunFor(2 * time.Second)
	submitCalls()
	s.RunFor(500 * time.Millisecond)
	applyChange(s)
	s.RunFor(time.Second)
	isLoaded = false
	s.RunFor(time.Second)
	for _, call := range calls {
		if !call.IsDone() {
			t.Fatal("a transaction has no response a second after the end of the load")
		}
		if err := call.WaitForResponse().Err; err != nil {
			t.Fatalf("a transaction has failed: %v", err)
		}
	}
}

func (s *scenario) addUnstartedMachine(number int) {
	s.t.Helper()
	s.commitChange(topology.Change{Kind: topology.ChangeAddNode, Site: "site-2", Node: fmt.Sprint("added-", number), PeerAddress: fmt.Sprint("added-", number, ":1")})
}

func TestUnstartedNodesBecomeRelays(t *testing.T) {
	checkCallsSurvive(t, 0, func(s *scenario) {
		for number := range siteplan.RelaysPerSite + siteplan.StandbysPerSite {
			s.addUnstartedMachine(number)
		}
	})
}

func TestFirstRelaysAbortCalls(t *testing.T) {
	checkCallsSurvive(t, relayedMachineCount, func(s *scenario) { s.addUnstartedMachine(0) })
}

func TestEndOfRelaysAbortsCalls(t *testing.T) {
	checkCallsSurvive(t, relayedMachineCount-1, func(s *scenario) {
		s.commitChange(topology.Change{Kind: topology.ChangeRemoveNode, Node: s.topology.GetNode(relayedMachineCount).Name})
	})
}

func TestRemovalOfRelayAbortsCalls(t *testing.T) {
	checkCallsSurvive(t, 0, func(s *scenario) {
		s.commitChange(topology.Change{Kind: topology.ChangeRemoveNode, Node: s.topology.GetNode(relayedMachineCount).Name})
	})
}

// A follower of each shard moves to a coordinator's leader, which then reaches the shard's leader directly.
func TestMoveToCallerAbortsCalls(t *testing.T) {
	checkCallsSurvive(t, 0, func(s *scenario) {
		for _, id := range s.topology.GetShards("") {
			previous := s.topology.GetGroup(id).Replicas
			caller := s.topology.GetGroup(s.topology.Sites[s.topology.GetNode(previous[2]).Site].Coordinators[0]).Replicas[0]
			s.GetNode(1).GetEngine().RequestPlacement(consensus.PlacementRequest{Group: id, Previous: previous, Next: []ident.NodeID{previous[0], previous[1], caller}})
		}
		s.RunFor(time.Second)
	})
}
