// Package simulation tests the whole protocol with random workloads and faults on package harness.
//
// A seed draws a cluster, its settings, a workload mix and a fault mix, and determines the execution
// completely. Run checks safety while faults occur, and then progress and the absence of leaks after
// they stop. docs/internals/testing.md lists the checks.
package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
)

const (
	// phaseTimeout bounds each wait for progress, in simulated time.
	phaseTimeout = 90 * time.Second
	pollInterval = 100 * time.Millisecond
	// minCommitCount is the number of random transactions that must commit after the faults stop.
	minCommitCount = 20
)

// Result describes one simulation.
type Result struct {
	Statistics Statistics
	// Hash covers the time of every event and the content of every frame.
	Hash uint64
	// Err is the first violation, with the seed and the command that replays it, or nil.
	Err error
}

// Run simulates seed. It writes every fault, operation and engine log line to trace, unless that is nil.
func Run(seed uint64, trace io.Writer) Result {
	var result Result
	s, err := newSimulation(seed, trace, &result.Statistics)
	if err == nil {
		err = s.runPhases()
		result.Hash = s.cluster.GetHash()
	}
	if err != nil {
		result.Err = fmt.Errorf("seed %d: %w\nreplay: %s", seed, err, formatReplayCommand(seed))
	}
	return result
}

// formatReplayCommand repeats the build tag of this binary, because the tag changes the execution.
func formatReplayCommand(seed uint64) string {
	tags := ""
	if invariant.IsExhaustive {
		tags = "-tags invariants "
	}
	return fmt.Sprintf("go run %s./internal/simulation/cmd/simulate -first-seed %d -count 1 -trace", tags, seed)
}

type simulation struct {
	config     config
	cluster    *harness.Cluster
	faults     *injector
	workload   *workload
	statistics *Statistics
	// quoter is nil unless the seed has replicated counters.
	quoter *quoter
	// plannedGroupCount is the number of groups that the last recovery after a disaster has known, or 0.
	plannedGroupCount int
}

func newSimulation(seed uint64, trace io.Writer, statistics *Statistics) (*simulation, error) {
	s := &simulation{config: drawConfig(seed), statistics: statistics}
	c := &s.config
	layout, err := topology.Build(c.Sites, c.getRoundTrip)
	if err != nil {
		return nil, err
	}
	w := &workload{config: &c.Workload, settings: &c.Settings, statistics: statistics,
		transactionByID: map[ident.TransactionID]*transaction{}, lastAcknowledged: map[*engine.Engine]clock.Timestamp{}}
	s.cluster = harness.New(harness.Config{
		Seed: seed, Topology: layout, Settings: c.Settings, Procedures: map[string]activity.Procedure{procedureName: w.runProcedure, scan.ProcedureName: activity.AdaptBuiltin(scan.RunProcedure),
			membership.ProcedureName: w.runTopologyProcedure, protocol.RestoreProcedure: w.runRestoreProcedure,
			scriptProcedureName: w.runScriptProcedure, query.ShardProcedureName: activity.AdaptBuiltin(query.RunAtShard)},
		Indexes: []protocol.IndexDefinition{parityIndex}, ReplicatedPrefixes: c.ReplicatedPrefixes,
		GetRoundTrip: c.getRoundTrip, DiskLatency: c.DiskLatency, TaskLatency: c.TaskLatency, OnCommit: w.recordLoggedCommit, Trace: trace,
		DrawExecutorCount: func(random *rand.Rand) int { return max(random.IntN(10), ident.MinExecutorCount) },
		OnTopology:        func(node ident.NodeID, adopted *topology.Topology) { s.faults.mergeTopology(node, adopted) },
	})
	s.cluster.Tracef("config %+v\ngroups %+v", *c, layout.Groups)
	s.faults, s.workload = newInjector(c.Faults, s.cluster, layout), w
	w.generator, w.cluster, w.faults = s.faults.generator, s.cluster, s.faults
	w.cleanup = &cleanupChecker{cluster: s.cluster, faults: s.faults, deadline: c.Settings.Deadline, topologyTransactions: map[ident.TransactionID]bool{},
		bound: c.Settings.Deadline + c.Settings.SkewBound, isEnabled: !c.Faults.HasClockFaults && c.Settings.Elimination != protocol.EliminationLazy,
		isHybrid: c.Settings.Elimination == protocol.EliminationHybrid}
	for _, site := range layout.Sites {
		w.shards = append(w.shards, site.Shards...)
	}
	w.records = drawRecords(w.generator, w.config, w.shards, func() *topology.Topology { return s.faults.topology })
	w.hasSplits = c.SplitCount > 0
	if c.ReplicatedPrefixes != nil {
		s.quoter = newQuoter(w)
	}
	return s, nil
}

// runPhases executes the phases in order. After a failure, the remaining ones return at once.
func (s *simulation) runPhases() error {
	cluster, w := s.cluster, s.workload
	s.faults.offsetClocks(s.config.Settings.SkewBound)
	s.startCluster()
	// A leader has no versions from before its term, so a stale snapshot could be refused until then.
	cluster.RunFor(shard.MaxStaleness)
	s.runTask("the initial records", w.initializeRecords)

	clients := []*harness.ClientTask{cluster.Spawn(w.runOperator)}
	for range w.config.ClientCount {
		clients = append(clients, cluster.Spawn(w.runClient))
	}
	for range consumerCount {
		clients = append(clients, cluster.Spawn(w.runConsumer))
	}
	if q := s.quoter; q != nil {
		clients = append(clients, cluster.Spawn(q.runWriter), cluster.Spawn(q.runReader), cluster.Spawn(q.runReader))
	}
	cluster.Schedule(0, w.cleanup.checkPeriodically)
	s.faults.startFaults()
	changes := &changer{workload: w}
	cluster.Spawn(func() { changes.runGoals(s.config.TopologyGoalCount) })
	splits := &changer{workload: w}
	cluster.Spawn(func() { splits.runSplits(s.config.SplitCount) })
	cluster.RunFor(s.config.Duration)
	s.runEvent(s.faults.stopFaults)
	cluster.Tracef("faults stop")
	cluster.RunFor(maxPowerLossDelay)
	// One goal can take many moves, each with a snapshot transfer, so each goal has a timeout of its own.
	for count := range s.config.TopologyGoalCount {
		s.waitUntil("a topology goal", func() bool { return changes.reachedCount > count })
	}
	for count := range s.config.SplitCount {
		s.waitUntil("a split", func() bool { return splits.reachedCount > count })
	}

	s.waitUntilSettled()
	nodes, endOutage := cluster.GetNodes(), func() {}
	if s.config.HasOutage {
		absent := s.faults.drawNode()
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *harness.Node) bool { return node == absent })
		s.runEvent(func() { endOutage = s.faults.startOutage(absent) })
		if s.workload.drawBool(0.5) {
			s.recoverUnderLoad(absent)
		}
		s.restartAfterReplacement(absent, drawElement(s.faults.generator, nodes...))
	}
	expectedCount := s.statistics.AcknowledgedCommits + minCommitCount
	s.waitUntil("the minimum commit count", func() bool { return s.statistics.AcknowledgedCommits >= expectedCount })
	w.isStopping = true
	s.waitUntil("the clients' last responses", func() bool {
		return !slices.ContainsFunc(clients, func(client *harness.ClientTask) bool { return !client.IsDone() })
	})
	unstarted := w.listUnstartedTransactions()
	s.checkFinalState(nodes)

	s.runEvent(endOutage)
	s.rejoinLostNodes(nil)
	if s.config.HasFinalCrash {
		s.runEvent(func() { s.faults.crashCluster(faultTarget{}) })
		cluster.RunFor(maxPowerLossDelay)
	}
	if s.config.HasOutage || s.config.HasFinalCrash {
		s.startCluster()
		s.checkFinalState(cluster.GetNodes())
	}
	s.readFinalFeed(unstarted)
	s.runRestore()
	// Evidence must survive on a node outside the group.
	if len(s.faults.topology.ListMembers()) > topology.ReplicaCount {
		s.injectQuorumLoss()
	}
	return s.checkHistory()
}

// listUnstartedTransactions returns the transactions to which no engine has assigned an ID yet.
func (w *workload) listUnstartedTransactions() []*transaction {
	return slices.DeleteFunc(slices.Clone(w.transactions), func(t *transaction) bool { return t.Name != "" })
}

// readFinalFeed reads the feed, which must have every commit. A link that held its frames during the outage can deliver
// the request of a transaction in unstarted after the last cleanup, so such a transaction has to end first.
func (s *simulation) readFinalFeed(unstarted []*transaction) {
	if slices.ContainsFunc(unstarted, func(t *transaction) bool { return t.Name != "" }) {
		s.waitUntilAbsent(func() string { return findLeak(s.cluster.GetNodes()) })
	}
	s.runTask("the whole change feed", s.workload.readWholeFeed)
}

// restartAfterReplacement waits until no group needs absent, if the seed lets the groups replace it. It then restarts neighbour.
func (s *simulation) restartAfterReplacement(absent, neighbour *harness.Node) {
	if s.config.Settings.ReplacementDelay != shortReplacementDelay || !isReplaceable(s.faults.topology, absent.GetID()) {
		return
	}
	s.waitUntilAbsent(func() string { return s.faults.findUnreplacedGroup(absent.GetID()) })
	s.faults.counts["restart_after_replacement"]++
	s.runEvent(s.faults.newRestart(faultTarget{Node: neighbour}))
}

// runEvent runs action inside the event loop, which reports a panic as a failure.
func (s *simulation) runEvent(action func()) {
	s.cluster.Schedule(0, action)
	s.cluster.RunFor(0)
}

func (s *simulation) runTask(description string, body func()) {
	s.waitUntil(description, s.cluster.Spawn(body).IsDone)
}

func (s *simulation) waitUntil(description string, isDone func() bool) {
	s.cluster.Tracef("waiting for %s", description)
	if !s.cluster.PollUntil(phaseTimeout, pollInterval, isDone) {
		s.cluster.Failf("timed out after %s while waiting for %s", phaseTimeout, description)
	}
}

// waitUntilAbsent waits until findProblem returns "", and otherwise fails with its last result.
func (s *simulation) waitUntilAbsent(findProblem func() string) {
	var problem string
	if !s.cluster.PollUntil(phaseTimeout, pollInterval, func() bool {
		problem = findProblem()
		return problem == ""
	}) {
		s.cluster.Failf("after %s without faults, %s", phaseTimeout, problem)
	}
}

func (s *simulation) startCluster() {
	s.runEvent(s.startNodes)
	s.waitUntilSettled()
}

func (s *simulation) startNodes() {
	for _, node := range s.cluster.GetNodes() {
		node.Start()
	}
}

// waitUntilSettled waits until every replica has recovered and every group is led by its home site.
func (s *simulation) waitUntilSettled() {
	s.waitUntilAbsent(func() string {
		s.checkNoAlarm()
		for _, node := range s.cluster.GetNodes() {
			if node.IsStopped() {
				return fmt.Sprintf("node %d is stopped", node.GetID())
			}
			status := node.GetEngine().GetStatus()
			isSettled := status.IsSettled && status.Health.SlowCause == health.CauseNone
			if !isSettled && !status.Topology.GetNode(node.GetID()).IsRemoved {
				return fmt.Sprintf("node %d is not settled: %+v", node.GetID(), status)
			}
		}
		return s.faults.findStaleNode()
	})
}

// checkFinalState verifies that nodes drop all transaction state without any further traffic, and then
// appends transactions that read every record to the history.
func (s *simulation) checkFinalState(nodes []*harness.Node) {
	s.checkFinalRecords(nodes, s.workload.records.all)
}

// checkFinalRecords is checkFinalState for a subset of the records.
func (s *simulation) checkFinalRecords(nodes []*harness.Node, records []*record) {
	s.cluster.Tracef("waiting for the cleanup")
	s.waitUntilAbsent(func() string { return findLeak(nodes) })
	s.faults.checkIntegrity()
	// One call cannot forward hundreds of reads in turn within its deadline.
	s.workload.learnOwners(1)
	s.runTask("the final state", func() {
		isRemoved := func(node *harness.Node) bool { return s.faults.topology.GetNode(node.GetID()).IsRemoved }
		node := drawElement(s.faults.generator, slices.DeleteFunc(slices.Clone(nodes), isRemoved)...)
		s.workload.readAllRecords(node, records, false)
		s.workload.readAllRecords(node, records, true)
	})
}

// checkHistory ends the simulation. It returns the first failure or the result of the history check.
func (s *simulation) checkHistory() error {
	s.workload.cleanup.isEnabled = false
	statistics := s.statistics
	statistics.Seeds, statistics.SimulatedTime = 1, s.cluster.GetTime()
	statistics.Events, statistics.Frames = s.cluster.GetEventCount(), s.cluster.GetFrameCounts().Sent
	for _, node := range s.cluster.GetNodes() {
		if !node.IsStopped() {
			statistics.RelayedFrames += node.GetEngine().GetStatus().Counters.RelayedFrames
		}
	}
	statistics.Variants, statistics.Faults = map[string]uint64{variantNames[s.config.Settings.Elimination]: 1}, s.faults.counts
	statistics.TopologyChanges = map[string]uint64{}
	for _, change := range s.faults.topology.Changes {
		statistics.TopologyChanges[string(change.Kind)]++
	}
	if s.faults.descriptorCount > 0 {
		statistics.TopologyChanges["descriptor"] = s.faults.descriptorCount
	}
	for _, site := range s.faults.topology.Sites {
		if len(site.Nodes) == 0 {
			statistics.TopologyChanges[string(topology.ChangeRemoveSite)]++
		}
	}
	if err := s.cluster.Close(phaseTimeout); err != nil {
		return err
	}
	transactions := s.workload.getHistory()
	report, err := history.Check(transactions)
	if err == nil {
		err = s.workload.checkFeedReads(transactions)
	}
	statistics.Commits, statistics.Views, statistics.ReorderedViews = uint64(report.CommitCount), uint64(report.ViewCount), uint64(report.ReorderedViewCount)
	statistics.FreshViews = uint64(report.FreshViewCount)
	statistics.RequiredFailures += uint64(report.RequiredFailureCount)
	return err
}
