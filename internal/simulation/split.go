package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

const (
	// relocationProbability is the chance that the workload learns of a record's new owner after a split. It addresses
	// the other records as a client with an old shard map does.
	relocationProbability = 0.6
	// topologyDelay lets every node learn of a change in a seed without faults.
	topologyDelay = 500 * time.Millisecond
)

// runSplits adds splitCount groups in turn, beside the goals of another changer.
func (c *changer) runSplits(splitCount int) {
	for range splitCount {
		c.cluster.Sleep(c.drawDuration(10*time.Millisecond, 4*time.Second))
		if c.drawBool(0.15) {
			site := drawElement(c.generator, c.listLiveSites()...)
			c.reachGoal(membership.Goal{Change: topology.Change{Kind: topology.ChangeAddGroup, Site: site.Name, CoordinatorCount: uint32(len(site.Coordinators) + 1)}})
		} else {
			c.splitShard(c.drawSplitSource())
			c.cluster.Sleep(topologyDelay)
			c.learnOwners(relocationProbability)
		}
		c.reachedCount++
	}
}

// listLiveSites returns the sites that have a node.
func (w *workload) listLiveSites() []topology.Site {
	return slices.DeleteFunc(slices.Clone(w.faults.topology.Sites), func(site topology.Site) bool { return len(site.Nodes) == 0 })
}

// drawSplitSource favours the owners of the hot records, so that some shards split again and again.
func (w *workload) drawSplitSource() ident.GroupID {
	return w.locateOwner(w.drawRecord(drawElement(w.generator, w.records.all, w.records.unpaired), 0)).Shard
}

func (c *changer) splitShard(source ident.GroupID) {
	layout := c.faults.topology
	goal := membership.Goal{Change: topology.NewSplitGoal(layout.Changes, layout.GetGroup(source).Name)}
	c.cluster.Tracef("split goal %+v", goal)
	c.reachGoal(goal)
}

// startSplit splits source after a delay of at most maxDelay, in a seed that has splits.
func (s *simulation) startSplit(source ident.GroupID, maxDelay time.Duration) *harness.ClientTask {
	return s.cluster.Spawn(func() {
		if s.config.SplitCount > 0 {
			s.cluster.Sleep(s.cluster.DrawDuration(maxDelay))
			(&changer{workload: s.workload}).splitShard(source)
		}
	})
}

// learnOwners lets the workload call the shards of the finished splits, and address each record at its owner with probability.
func (w *workload) learnOwners(probability float64) {
	layout := w.faults.topology
	for _, shard := range layout.ListServingShards() {
		if source := layout.GetGroup(shard).Source; slices.Contains(w.shards, source) && !slices.Contains(w.shards, shard) {
			w.shards = append(w.shards, shard)
		}
	}
	for _, r := range w.records.all {
		if w.hasSplits && w.drawBool(probability) {
			owner := w.locateOwner(r)
			r.shard, r.epoch = owner.Shard, owner.Epoch
		}
	}
}

// locateOwner returns the owner of r in the newest topology.
func (w *workload) locateOwner(r *record) protocol.Owner {
	layout := w.faults.topology
	return keyspace.GetOwners(layout, keyspace.RelocateKey(layout, r.shard, protocol.Key{Name: r.name}))[0]
}

// listOwners returns shards that cover the workload's records once: those of the newest topology, or with isInitial
// those from before any split.
func (w *workload) listOwners(isInitial bool) (owners []protocol.Owner) {
	layout := w.faults.topology
	for _, shard := range layout.ListServingShards() {
		initial := keyspace.ListFormerOwners(layout, shard)
		switch {
		case !slices.Contains(w.shards, initial[len(initial)-1]):
		case !isInitial:
			owners = append(owners, keyspace.GetOwners(layout, shard)...)
		case len(initial) == 1:
			owners = append(owners, protocol.Owner{Shard: shard})
		}
	}
	return owners
}

// findOwnedName returns a name that starts with prefix, and whose site record shard owns in layout.
func findOwnedName(layout *topology.Topology, shard ident.GroupID, prefix string) string {
	name := prefix
	for suffix := 0; keyspace.RelocateKey(layout, shard, protocol.Key{Name: name}) != shard; suffix++ {
		name = fmt.Sprint(prefix, "/", suffix)
	}
	return name
}
