package overload

import (
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// splitShard gives half of source to a new shard on the node with nodeIndex of each of its sites.
func (f *fixture) splitShard(source ident.GroupID, nodeIndex int) (target ident.GroupID) {
	f.t.Helper()
	node, start := f.getHomeNode(1), f.GetTime()
	current := node.GetEngine().GetTopology()
	change := topology.NewSplitGoal(current.Changes, current.GetGroup(source).Name)
	for index, voter := range current.GetGroup(source).Replicas {
		change.Creators[index] = f.GetNode(current.Sites[current.GetNode(voter).Site].Nodes[nodeIndex]).GetEngine().GetStatus().Creator
	}
	next, err := current.ApplyChanges(change)
	if err != nil {
		f.t.Fatal(err)
	}
	target = ident.GroupID(len(next.Groups))
	isFinished := func() bool { return node.GetEngine().GetTopology().GetOwnershipEpoch(target) > 0 }
	f.Spawn(func() {
		for node.GetEngine().GetTopology().GetVersion() == current.GetVersion() {
			node.Submit(membership.NewCommitRequest(current, next)).WaitForResponse()
			f.Sleep(200 * time.Millisecond)
		}
	})
	if !f.PollUntil(15*time.Second, 10*time.Millisecond, isFinished) {
		f.t.Fatalf("the split of shard %d has not finished: %v", source, f.GetFailure())
	}
	f.t.Logf("shard %d was split in %s", source, f.GetTime()-start)
	return target
}

// The saturated shard also has the topology's record.
func TestSaturatedShardSplits(t *testing.T) {
	const siteCount, capacity = 4, 250
	f := startFixture(t, siteCount, true, func(config *harness.Config) {
		config.Procedures[membership.ProcedureName] = membership.RunProcedure
		config.Settings.MaxDirectMachines, config.Settings.IsPlacementFixed = 100, true
	})
	for _, id := range f.layout.Sites[0].Nodes {
		f.GetNode(id).SetProcessor(harness.Processor{MessageCost: time.Microsecond, CallCost: time.Second / capacity})
	}
	load := f.startLoad(3.2*capacity, func() *txerror.Error {
		site, name := f.drawSite(1), strconv.Itoa(f.GetRandom().IntN(counterCount))
		if f.getHomeNode(site).IsStopped() {
			return txerror.New(txerror.Unavailable, "the test has closed the cluster")
		}
		call := f.newAdd(0, name)
		call.Shard = f.getHomeNode(site).GetEngine().GetTopology().LocateKey(f.layout.Sites[0].Name, name)
		return f.runFanOut(site, "", []activity.Call{call})
	})
	f.RunFor(3 * time.Second)
	before := f.measureLoads("one shard", 3*time.Second, load)[0]
	second := f.splitShard(f.getShard(0), 3)
	f.RunFor(3 * time.Second)
	f.splitShard(f.getShard(0), 4)
	f.splitShard(second, 5)
	f.RunFor(3 * time.Second)
	f.requireGoodput(f.measureLoads("four shards", 3*time.Second, load)[0], 2.5*before.Goodput)
}
