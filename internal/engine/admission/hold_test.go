package admission_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// shardCapacity is the number of calls a second that saturate the shard of the hold.
const shardCapacity = 80

// handoverInterval separates the forced handovers of that shard.
const handoverInterval = 3 * time.Second

func TestRenewedHoldSurvivesLoadBelowCapacity(t *testing.T) {
	if err := checkRenewedHolds(t, 0.5*shardCapacity, 0); err != nil {
		t.Error(err)
	}
}

func TestRenewedHoldSurvivesOverloadOfSlowShard(t *testing.T) {
	if err := checkRenewedHolds(t, 3*shardCapacity, 0); err != nil {
		t.Error(err)
	}
}

// Each new leader gets the calls that have waited for it, and one of them also leads the coordinator of the hold.
func TestRenewedHoldSurvivesHandoversOfOverloadedShard(t *testing.T) {
	if err := checkRenewedHolds(t, 3*shardCapacity, 3); err != nil {
		t.Error(err)
	}
}

func TestRenewedHoldSurvivesHandoversWithLongBacklog(t *testing.T) {
	if err := checkRenewedHolds(t, 12*shardCapacity, 3); err != nil {
		t.Error(err)
	}
}

// checkRenewedHolds runs checkRenewedHold for several seeds, because the result of an overload depends on its first arrivals.
func checkRenewedHolds(t *testing.T, rate float64, handoverCount int) (violation error) {
	t.Helper()
	for seed := range uint64(8) {
		if err := checkRenewedHold(t, seed, rate, handoverCount); err != nil {
			violation = errors.Join(violation, fmt.Errorf("seed %d, %.0f calls a second: %w", seed, rate, err))
		}
	}
	return violation
}

func newPut(name string) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: name}, Value: protocol.Value{Kind: protocol.ValueCounter}}
}

// startCluster starts three sites with one node each. The procedure "put" writes the record that its arguments name at the first site.
func startCluster(t *testing.T, seed uint64) (*harness.Cluster, *topology.Topology) {
	t.Helper()
	var sites []topology.SiteSpec
	for _, name := range []string{"a", "b", "c"} {
		sites = append(sites, topology.SiteSpec{Name: name, Nodes: []string{name}, ShardCount: 1, CoordinatorCount: 1})
	}
	getRoundTrip := func(_, _ int) time.Duration { return 80 * time.Millisecond }
	layout, err := topology.Build(sites, getRoundTrip)
	if err != nil {
		t.Fatal(err)
	}
	putRecord := func(a *activity.Activity, name []byte) ([]byte, error) {
		var w wire.Writer
		operation := newPut(string(name))
		protocol.PutOperation(&w, &operation)
		return a.RunCall(context.Background(), activity.Call{Shard: layout.Sites[0].Shards[0], IsOperation: true, Arguments: w.Data})
	}
	cluster := harness.New(harness.Config{Seed: seed, Topology: layout, Settings: protocol.NewSettings(), GetRoundTrip: getRoundTrip,
		Procedures: map[string]activity.Procedure{"put": putRecord}, DiskLatency: time.Millisecond})
	t.Cleanup(func() {
		if err := cluster.Close(time.Minute); err != nil {
			t.Error(err)
		}
	})
	for _, node := range cluster.GetNodes() {
		node.Start()
	}
	for _, node := range cluster.GetNodes() {
		if !cluster.PollUntil(time.Minute, 10*time.Millisecond, func() bool { return node.GetEngine().GetStatus().IsSettled }) {
			t.Fatalf("node %d did not settle", node.GetID())
		}
		node.SetProcessor(harness.Processor{MessageCost: time.Microsecond, CallCost: time.Second / shardCapacity})
	}
	return cluster, layout
}

func getShardTerm(node *harness.Node, shard ident.GroupID) uint64 {
	groups := node.GetEngine().GetStatus().Groups
	return groups[slices.IndexFunc(groups, func(group consensus.GroupStatus) bool { return group.Group == shard })].Term
}

// yieldShard makes the current leader of shard hand over.
func yieldShard(cluster *harness.Cluster, shard ident.GroupID) {
	for _, node := range cluster.GetNodes() {
		for _, group := range node.GetEngine().GetStatus().Groups {
			if group.Group == shard && group.Leader == node.GetID() {
				node.GetEngine().YieldLeadership(shard)
			}
		}
	}
}

// checkRenewedHold renews a hold for 10 s while its shard gets rate calls a second for other records, and hands over
// handoverCount times. It returns an error if the hold does not commit.
func checkRenewedHold(t *testing.T, seed uint64, rate float64, handoverCount int) (violation error) {
	t.Helper()
	cluster, layout := startCluster(t, seed)
	node := cluster.GetNode(layout.GetGroup(layout.Sites[1].Shards[0]).Replicas[0])
	runRequest := func(request protocol.Request) protocol.Response { return node.Submit(&request).WaitForResponse() }
	client := cluster.Spawn(func() {
		handle := runRequest(protocol.Request{Kind: protocol.RequestBegin}).Handle
		if err := runRequest(protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: layout.Sites[0].Shards[0], Operation: newPut("held")}).Err; err != nil {
			t.Errorf("lock the record: %v", err)
			return
		}
		requestCount, initialTerm := 0, getShardTerm(node, layout.Sites[0].Shards[0])
		load := cluster.StartLoad(rate, func() *txerror.Error {
			requestCount++
			return runRequest(protocol.Request{Kind: protocol.RequestRun, Procedure: "put", Arguments: []byte(strconv.Itoa(requestCount))}).Err
		})
		defer load.SetRate(0)
		for index := range handoverCount {
			cluster.Schedule(time.Second+time.Duration(index)*handoverInterval, func() { yieldShard(cluster, layout.Sites[0].Shards[0]) })
		}
		for end := cluster.GetTime() + 10*time.Second; cluster.GetTime() < end; cluster.Sleep(500 * time.Millisecond) {
			for _, ended := range runRequest(protocol.Request{Kind: protocol.RequestRenew, Handles: []protocol.Handle{handle}}).Ended {
				t.Logf("seed %d: the renewal at %s has failed: %v", seed, cluster.GetTime(), ended.Cause)
			}
		}
		if err := runRequest(protocol.Request{Kind: protocol.RequestCommit, Handle: handle}).Err; err != nil {
			violation = fmt.Errorf("commit the renewed hold: %w", err)
		}
		// The machines are equal, so no other leader would be faster.
		if count := getShardTerm(node, layout.Sites[0].Shards[0]) - initialTerm; (count > 0) != (handoverCount > 0) {
			t.Errorf("seed %d: the shard's leader changed %d times, with %d forced handovers", seed, count, handoverCount)
		}
	})
	if !cluster.RunUntil(time.Minute, client.IsDone) {
		t.Fatal("a request has no response")
	}
	return violation
}
