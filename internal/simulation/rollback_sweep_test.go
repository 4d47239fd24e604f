package simulation_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
	"github.com/galloway-freight/fencetx/txerror"
)

var (
	firstRollbackSeed = flag.Uint64("first-rollback-seed", 1, "the first seed of TestRollbackLeavesNoUnreportedPartialTransaction")
	rollbackSeedCount = flag.Uint64("rollback-seeds", 8, "the number of its seeds")
	tracesRollback    = flag.Bool("trace-rollback", false, "print the logs of its nodes")
)

// sweepWrite is a transaction that sets a counter of its own to 1 at each of sites.
type sweepWrite struct {
	// id may repeat after a rollback, and name does not.
	id    ident.TransactionID
	name  string
	sites []int
	call  *harness.Call
}

// rollbackSweep rolls back the disks of nodes that have reached few others during their last commits.
type rollbackSweep struct {
	*scenario
	random          *rand.Rand
	timestamps      map[ident.TransactionID]clock.Timestamp
	writes          []sweepWrite
	submissionCount int
	// victims lose their disks. drained, unless nil, restarts with them.
	victims       []ident.NodeID
	drained       *harness.Node
	lastReadError *txerror.Error
}

func TestRollbackLeavesNoUnreportedPartialTransaction(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes some seconds")
	}
	t.Parallel()
	for seed := *firstRollbackSeed; seed < *firstRollbackSeed+*rollbackSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startRollbackSweep(t, seed)
			recoveryCount := 0
			for range 1 + s.random.IntN(2) {
				s.rollBackUnderLoad()
				if s.recoverIfRefusing() {
					recoveryCount++
				}
			}
			partialCount := s.checkPartialWrites()
			// A mark in an old entry must raise no further alarm.
			s.restartNodes(s.GetNodes())
			s.RunFor(5 * time.Second)
			if groups := s.listLossyGroups(); len(groups) > 0 {
				t.Errorf("the groups %v report a loss after a restart", groups)
			}
			t.Logf("result: splits %d, recoveries %d, partial %t", len(s.GetNode(1).GetEngine().GetTopology().GetShards(""))-len(s.topology.Sites), recoveryCount, partialCount > 0)
		})
	}
}

func startRollbackSweep(t *testing.T, seed uint64) *rollbackSweep {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &rollbackSweep{scenario: &scenario{t: t}, random: random, timestamps: map[ident.TransactionID]clock.Timestamp{}}
	settings, sites := protocol.NewSettings(), make([]topology.SiteSpec, 5+random.IntN(3))
	settings.IsPlacementFixed = random.IntN(3) > 0
	settings.CheckpointBytes = []int{settings.CheckpointBytes, 1, 2000}[random.IntN(3)]
	nodeCount := 1
	if random.IntN(5) == 0 {
		nodeCount, settings.MaxDirectMachines = 2, 0
	}
	for index := range sites {
		sites[index] = topology.SiteSpec{Name: fmt.Sprint("site-", index+1), ShardCount: 1, CoordinatorCount: 1}
		for number := range nodeCount {
			sites[index].Nodes = append(sites[index].Nodes, fmt.Sprintf("node-%d-%d", index+1, number))
		}
	}
	farthest := time.Duration(4+random.IntN(40)) * time.Millisecond
	getRoundTrip := func(from, to int) time.Duration {
		return topology.GetRingRoundTrip(from, to, len(sites), 2*time.Millisecond, farthest)
	}
	var err error
	if s.topology, err = topology.Build(sites, getRoundTrip); err != nil {
		t.Fatal(err)
	}
	config := harness.Config{Seed: seed, Topology: s.topology, Settings: settings, GetRoundTrip: getRoundTrip,
		Procedures: map[string]activity.Procedure{procedureName: s.runBody, membership.ProcedureName: membership.RunProcedure}, TaskLatency: 200 * time.Microsecond,
		DiskLatency:       time.Duration(1+random.IntN(5)) * time.Millisecond,
		DrawExecutorCount: func(random *rand.Rand) int { return 2 + random.IntN(5) },
		OnCommit:          func(id ident.TransactionID, timestamp clock.Timestamp) { s.timestamps[id] = timestamp }}
	if *tracesRollback {
		config.Trace = t.Output()
	}
	s.Cluster = harness.New(config)
	t.Cleanup(func() {
		if err := s.Close(waitTimeout); err != nil {
			t.Error(err)
		}
	})
	for _, node := range s.GetNodes() {
		node.Start()
	}
	for _, node := range s.GetNodes() {
		s.pollUntil("a settled node", func() bool { return node.GetEngine().GetStatus().IsSettled })
	}
	return s
}

func (s *rollbackSweep) pollUntil(description string, isDone func() bool) {
	s.t.Helper()
	if !s.PollUntil(waitTimeout, 50*time.Millisecond, isDone) {
		s.t.Fatalf("timed out or failed while waiting for %s; cluster failure: %v; last read error: %v", description, s.GetFailure(), s.lastReadError)
	}
}

func (s *rollbackSweep) drawNode() *harness.Node {
	if s.random.IntN(2) == 0 {
		return s.GetNode(s.victims[s.random.IntN(len(s.victims))])
	}
	return s.GetNodes()[s.random.IntN(len(s.GetNodes()))]
}

// submitWrite uses parallel operations, or a procedure at the first shard that writes to all of them.
func (s *rollbackSweep) submitWrite(node *harness.Node) {
	var sites []int
	for count := 2 + s.random.IntN(2); len(sites) < count; {
		if site := s.topology.GetNode(s.drawNode().GetID()).Site + 1; !slices.Contains(sites, site) {
			sites = append(sites, site)
		}
	}
	s.submissionCount++
	name := fmt.Sprint("write-", s.submissionCount)
	writeAll := func(a *activity.Activity) error {
		var calls []activity.Call
		for _, site := range sites {
			calls = append(calls, s.newOperationCall(site, protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: name},
				Value: protocol.Value{Kind: protocol.ValueCounter, Counter: 1}}))
		}
		return runSweepCalls(a, calls...)
	}
	isNested := s.random.IntN(3) == 0
	var call *harness.Call
	call = s.submitTransaction(node.GetID(), func(root *activity.Activity) error {
		s.writes = append(s.writes, sweepWrite{id: root.GetTransactionID(), name: name, sites: sites, call: call})
		if isNested {
			return runSweepCalls(root, activity.Call{Shard: s.getShard(sites[0]), Procedure: procedureName, Arguments: s.registerBody(writeAll)})
		}
		return writeAll(root)
	})
}

func (s *rollbackSweep) newOperationCall(site int, operation protocol.Operation) activity.Call {
	var w wire.Writer
	protocol.PutOperation(&w, &operation)
	return activity.Call{Shard: s.getShard(site), IsOperation: true, Arguments: w.Data}
}

func runSweepCalls(a *activity.Activity, calls ...activity.Call) error {
	results := make([]activity.Result, len(calls))
	a.RunCalls(context.Background(), calls, results)
	for _, result := range results {
		if result.Err != nil {
			return result.Err
		}
	}
	return nil
}

func (s *rollbackSweep) runLoad(maxDuration time.Duration) {
	for end := s.GetTime() + s.DrawDuration(maxDuration); s.GetTime() < end; s.RunFor(s.DrawDuration(16 * time.Millisecond)) {
		if node := s.drawNode(); node.IsRunning() {
			s.submitWrite(node)
		}
	}
}

func (s *rollbackSweep) restartNodes(nodes []*harness.Node) {
	for _, node := range nodes {
		node.Crash(s.random.IntN(2) == 0)
	}
	for _, node := range nodes {
		node.Start()
	}
}

// cutVictims cuts most links between the victims and the other nodes, some in one direction.
func (s *rollbackSweep) cutVictims() (links []*harness.Link) {
	for _, victim := range s.victims {
		cutRatio := []float64{1, 0.8, 0.5, 0.2, 0}[s.random.IntN(5)]
		for _, node := range s.GetNodes() {
			if peer := node.GetID(); !slices.Contains(s.victims, peer) && s.random.Float64() < cutRatio {
				links = append(links, s.GetLink(victim, peer))
				if s.random.IntN(3) > 0 {
					links = append(links, s.GetLink(peer, victim))
				}
			}
		}
	}
	for _, link := range links {
		link.Cut()
	}
	return links
}

// changeLeaders may start handovers or elections shortly before the rollback.
func (s *rollbackSweep) changeLeaders() {
	node := s.GetNodes()[s.random.IntN(len(s.GetNodes()))]
	switch s.random.IntN(4) {
	case 0:
		s.drained = s.drawNode()
		s.drained.GetEngine().Drain()
	case 1:
		node.Pause()
		s.runLoad(time.Second)
		node.Resume()
	}
}

// startSplit returns once the topology has a new shard. The victims are often replicas of that shard or of its source.
func (s *rollbackSweep) startSplit() {
	current := s.GetNode(1).GetEngine().GetTopology()
	source := current.GetGroup(s.getShard(current.GetNode(s.drawNode().GetID()).Site + 1))
	var creators []*harness.Node
	for len(creators) < topology.ReplicaCount {
		node := s.drawNode()
		if !slices.ContainsFunc(creators, func(other *harness.Node) bool {
			return current.GetNode(other.GetID()).Site == current.GetNode(node.GetID()).Site
		}) {
			creators = append(creators, node)
		}
	}
	change := topology.NewSplitGoal(current.Changes, source.Name)
	for index, node := range creators {
		change.Creators[index] = node.GetEngine().GetStatus().Creator
	}
	// An earlier split of the source may be unfinished.
	if next, err := current.ApplyChanges(change); err == nil {
		call := s.GetNode(1).Submit(membership.NewCommitRequest(current, next))
		for !call.IsDone() && s.GetFailure() == nil {
			s.runLoad(10 * time.Millisecond)
		}
		s.runLoad(50 * time.Millisecond)
	}
}

func (s *rollbackSweep) rollBackUnderLoad() {
	s.topology = s.GetNode(1).GetEngine().GetTopology()
	s.victims = slices.Clone(s.topology.Groups[s.random.IntN(len(s.topology.Groups))].Descriptor.Voters)
	s.random.Shuffle(len(s.victims), func(left, right int) { s.victims[left], s.victims[right] = s.victims[right], s.victims[left] })
	s.victims = s.victims[:[]int{1, 2, 2, 2, 2, 2, 2, 3}[s.random.IntN(8)]]
	s.runLoad(time.Second)
	if s.random.IntN(4) == 0 {
		s.restartNodes([]*harness.Node{s.drawNode()})
		s.runLoad(2 * time.Second)
	}
	splitPhase := s.random.IntN(4)
	if splitPhase == 0 {
		s.startSplit()
	}
	disks := map[ident.NodeID]*memdisk.Disk{}
	for _, victim := range s.victims {
		if disks[victim] = s.GetNode(victim).CloneDisk(); s.random.IntN(8) == 0 {
			disks[victim] = memdisk.New()
		}
	}
	s.runLoad(200 * time.Millisecond)
	s.changeLeaders()
	if splitPhase == 1 || splitPhase == 2 {
		s.startSplit()
	}
	links := s.cutVictims()
	s.runLoad([]time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second}[s.random.IntN(3)])

	isPowerLoss := s.random.IntN(2) == 0
	var stopped []*harness.Node
	for _, node := range s.GetNodes() {
		if disk := disks[node.GetID()]; disk != nil || isPowerLoss || node == s.drained {
			stopped = append(stopped, node)
			if node.Crash(s.random.IntN(2) == 0); disk != nil {
				node.ReplaceDisk(disk)
			}
		}
	}
	s.RunFor(s.DrawDuration(200 * time.Millisecond))
	for _, link := range links {
		link.Restore()
	}
	s.random.Shuffle(len(stopped), func(left, right int) { stopped[left], stopped[right] = stopped[right], stopped[left] })
	for _, node := range stopped {
		if s.random.IntN(8) == 0 {
			s.runLoad(5 * time.Second)
		}
		node.Start()
	}
	if s.runLoad(2 * time.Second); s.random.IntN(3) == 0 {
		s.restartNodes(s.GetNodes())
	}
	s.RunFor(10 * time.Second)
}

func (s *rollbackSweep) listLossyGroups() (groups []ident.GroupID) {
	for _, node := range s.GetNodes() {
		status := node.GetEngine().GetStatus()
		for _, replica := range status.Groups {
			if status.Progress[replica.Group].Loss.Witness != 0 {
				groups = append(groups, replica.Group)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(groups)))
}

func (s *rollbackSweep) recoverIfRefusing() (isRecovered bool) {
	groups, node := s.listLossyGroups(), s.drawNode()
	for _, group := range groups {
		descriptor := s.GetNode(1).GetEngine().GetTopology().GetGroup(group).Descriptor
		if lost := slices.DeleteFunc(slices.Clone(s.victims), func(id ident.NodeID) bool { return !descriptor.HasVoter(id) }); len(lost) < 2 {
			s.t.Errorf("false alarm: group %d has lost only the disks of the nodes %v", group, lost)
		}
	}
	// A group with two empty disks has no leader that could report its loss.
	if preview, err := node.Recover(recovery.Request{}); err == nil && preview.Plan == nil && len(groups) == 0 {
		return false
	}
	if len(s.victims) == 1 {
		s.t.Errorf("false alarm: the loss of the disk of node %d needs a recovery", s.victims[0])
	}
	if _, err := node.Recover(node.NewAcceptingRequest(nil)); err != nil {
		s.t.Fatalf("recover the groups %v: %v", groups, err)
	}
	s.RunFor(5 * time.Second)
	return true
}

func (s *rollbackSweep) countInstalledWrites() map[string]int {
	counts := map[string]int{}
	for site := 1; site <= len(s.topology.Sites); site++ {
		writes := slices.DeleteFunc(slices.Clone(s.writes), func(write sweepWrite) bool { return !slices.Contains(write.sites, site) })
		var installed []string
		for chunk := range slices.Chunk(writes, 200) {
			calls, results := make([]activity.Call, len(chunk)), make([]activity.Result, len(chunk))
			for index, write := range chunk {
				calls[index] = s.newOperationCall(site, protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: write.name}})
			}
			var chunkNames []string
			s.pollUntil(fmt.Sprint("the counters of site ", site), func() bool {
				s.lastReadError = s.waitForResponse(s.submitTransaction(s.drawNode().GetID(), func(root *activity.Activity) error {
					root.RunCalls(context.Background(), calls, results)
					chunkNames = nil
					for index, result := range results {
						if result.Err != nil {
							return result.Err
						}
						if protocol.GetValue(&wire.Reader{Data: result.Output}).Counter == 1 {
							chunkNames = append(chunkNames, chunk[index].name)
						}
					}
					return nil
				})).Err
				return s.lastReadError == nil
			})
			installed = append(installed, chunkNames...)
		}
		for _, name := range installed {
			counts[name]++
		}
	}
	return counts
}

func (s *rollbackSweep) waitForGapReports() (reports map[ident.GroupID]gap.Report) {
	s.pollUntil("the gap reports", func() bool {
		reports = s.GetGapReports()
		return len(reports) == len(s.GetNode(1).GetEngine().GetTopology().GetShards(""))
	})
	return reports
}

func (s *rollbackSweep) isInGap(write sweepWrite, reports map[ident.GroupID]gap.Report) bool {
	layout := s.GetNode(1).GetEngine().GetTopology()
	containsWrite := func(g gap.Gap) bool { return g.Contains(write.id.Coordinator, s.timestamps[write.id]) }
	return slices.ContainsFunc(write.sites, func(site int) bool {
		return slices.ContainsFunc(layout.GetShards(layout.Sites[site-1].Name), func(shard ident.GroupID) bool { return slices.ContainsFunc(reports[shard].Gaps, containsWrite) })
	})
}

func (s *rollbackSweep) checkPartialWrites() (partialCount int) {
	counts := s.countInstalledWrites()
	reports := s.waitForGapReports()
	for _, write := range s.writes {
		if count := counts[write.name]; count == 0 || count == len(write.sites) {
			continue
		}
		partialCount++
		if !s.isInGap(write, reports) {
			s.t.Errorf("unreported: transaction %s at %d is installed at %d of the sites %v after a rollback of the nodes %v; the gaps are %+v",
				write.id, s.timestamps[write.id], counts[write.name], write.sites, s.victims, reports)
		}
	}
	return partialCount
}
