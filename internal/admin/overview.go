package admin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

const (
	minRefreshInterval = time.Second
	// nodesPerSecond bounds the status requests that all viewers of one node's dashboard cause.
	nodesPerSecond = 300
	// historyLength is the number of refresh intervals for which samples are kept.
	historyLength = 120
	// maxRateIntervals is the number of refresh intervals between two gathers above which no rate is derived.
	maxRateIntervals                      = 10
	maxProblems                           = 50
	maxShardLoads, maxBalancingOperations = 200, 50
	// MaxHotRecords bounds the hot records of a node and of an overview.
	MaxHotRecords = 10
)

// Monitor derives overviews from successive statuses of a cluster. It gathers only on request, and at
// most once in each refresh interval. Its methods are safe for concurrent use.
type Monitor struct {
	getLayout    func() *topology.Topology
	gatherStatus func() *adminv1.ClusterStatus
	interval     time.Duration

	mutex      sync.Mutex
	gatheredAt time.Time
	overview   *adminv1.Overview
	previous   map[string]*adminv1.NodeStatus
}

// NewMonitor returns a monitor that calls gatherStatus, which must bound its own time.
func NewMonitor(getLayout func() *topology.Topology, gatherStatus func() *adminv1.ClusterStatus) *Monitor {
	return &Monitor{getLayout: getLayout, gatherStatus: gatherStatus, interval: max(minRefreshInterval, time.Duration(len(getLayout().Nodes))*time.Second/nodesPerSecond)}
}

// GetOverview returns the current overview, which the caller must not change.
func (m *Monitor) GetOverview() *adminv1.Overview {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.gatheredAt) < m.interval {
		return m.overview
	}
	if time.Since(m.gatheredAt) > maxRateIntervals*m.interval {
		m.previous = nil
	}
	status := m.gatherStatus()
	m.gatheredAt = time.Now()
	overview := &adminv1.Overview{ClusterId: status.ClusterId, OrphanElimination: status.OrphanElimination, IsHealthy: status.IsHealthy,
		CleanupBoundSeconds: (status.Deadline.AsDuration() + status.SkewBound.AsDuration()).Seconds(), RefreshIntervalSeconds: m.interval.Seconds()}
	sample := m.summarizeSites(overview, status)
	sample.UnixSeconds = float64(m.gatheredAt.UnixMilli()) / 1000
	overview.Samples = slices.DeleteFunc(slices.Concat(m.overview.GetSamples(), []*adminv1.Sample{sample}), func(old *adminv1.Sample) bool {
		return math.Abs(sample.UnixSeconds-old.UnixSeconds) > historyLength*m.interval.Seconds()
	})
	overview.ApplicationVersions = ListApplicationVersions(status.Nodes)
	overview.ShardLoads = ListShardLoads(status.Nodes, maxShardLoads)
	overview.BalancingOperations = ListBalancingOperations(status.Nodes, maxBalancingOperations)
	problems := listProblems(status)
	overview.Problems, overview.ProblemCount = problems[:min(len(problems), maxProblems)], uint32(len(problems))
	m.overview, m.previous = overview, make(map[string]*adminv1.NodeStatus, len(status.Nodes))
	for _, node := range status.Nodes {
		overview.HotRecords = append(overview.HotRecords, node.HotRecords...)
		m.previous[node.Name] = node
	}
	truncateList(&overview.HotRecords, MaxHotRecords, func(left, right *adminv1.HotRecord) int {
		return cmp.Compare(inspection.GetScore(right.AccessRate, right.ContentionRate), inspection.GetScore(left.AccessRate, left.ContentionRate))
	})
	return overview
}

// summarizeSites sets overview.Sites and returns the sample of status.
func (m *Monitor) summarizeSites(overview *adminv1.Overview, status *adminv1.ClusterStatus) *adminv1.Sample {
	sites, isLeaderless := map[string]*adminv1.SiteOverview{}, map[string]bool{}
	layout := m.getLayout()
	for _, site := range layout.Sites {
		sites[site.Name] = &adminv1.SiteOverview{Name: site.Name, NodeCount: uint32(len(site.Nodes))}
		overview.Sites = append(overview.Sites, sites[site.Name])
	}
	for _, name := range status.LeaderlessGroups {
		isLeaderless[name] = true
	}
	for _, group := range layout.Groups {
		if isLeaderless[group.Name] {
			overview.Sites[group.Site].LeaderlessGroupCount++
		}
	}
	var total rates
	for _, node := range status.Nodes {
		site := cmp.Or(sites[node.Site], &adminv1.SiteOverview{})
		site.ReachableCount++
		if node.IsReady {
			site.ReadyCount++
		}
		if node.IsClockDoubt {
			site.ClockDoubtCount++
		}
		if skew := node.ClockSkew.AsDuration().Seconds(); math.Abs(skew) > math.Abs(site.ClockSkewSeconds) {
			site.ClockSkewSeconds = skew
		}
		for _, usage := range node.Coordinators {
			site.LockHolderCount += uint32(usage.LockHolders)
			site.InDoubtCount += uint32(usage.InDoubt)
		}
		site.CommitRate += total.addNode(m.previous[node.Name], node)
	}
	sample := &adminv1.Sample{OpenCount: uint32(status.Usage.GetRoots()), InDoubtCount: uint32(status.Usage.GetInDoubt()),
		OrphanActivityCount: uint32(status.OrphanUsage.GetActivities()), OrphanLockHolderCount: uint32(status.OrphanUsage.GetLockHolders())}
	if total.isKnown {
		sample.CommitRate, sample.SnapshotRate, sample.AbortRate, sample.CleanupRate = &total.commits, &total.snapshots, &total.aborts, &total.cleanups
		sample.LatencyP50Seconds, sample.LatencyP99Seconds = total.getLatency(0.5), total.getLatency(0.99)
	}
	return sample
}

// rates sums the rates of nodes. Differences of the cluster's totals would jump whenever a node
// restarts or misses a gather.
type rates struct {
	isKnown                              bool
	commits, snapshots, aborts, cleanups float64
	latencies                            [len(protocol.HistogramBounds) + 1]float64
}

// addNode adds the rates between two statuses of one node, and returns that of its read-write commits.
func (r *rates) addNode(previous, current *adminv1.NodeStatus) (commitRate float64) {
	seconds := (current.Process.GetUptime().AsDuration() - previous.GetProcess().GetUptime().AsDuration()).Seconds()
	if previous == nil || previous.Process.GetPid() != current.Process.GetPid() || seconds <= 0 {
		return 0
	}
	getRate := func(before, after uint64) float64 { return float64(max(after, before)-before) / seconds }
	before, after := previous.Counters, current.Counters
	commitRate = getRate(before.GetCommits()-before.GetSnapshotCommits(), after.GetCommits()-after.GetSnapshotCommits())
	r.isKnown, r.commits = true, r.commits+commitRate
	r.snapshots += getRate(before.GetSnapshotCommits(), after.GetSnapshotCommits())
	r.aborts += getRate(before.GetAborts(), after.GetAborts())
	r.cleanups += getRate(before.GetExpiredLockHolders()+before.GetRevokedLockHolders(), after.GetExpiredLockHolders()+after.GetRevokedLockHolders())
	beforeCounts, afterCounts := previous.OneShotDurations.GetCounts(), current.OneShotDurations.GetCounts()
	for index := range min(len(r.latencies), len(beforeCounts), len(afterCounts)) {
		r.latencies[index] += getRate(beforeCounts[index], afterCounts[index])
	}
	return commitRate
}

// getLatency interpolates a quantile within its bucket, as Prometheus does. It returns nil without a commit.
func (r *rates) getLatency(quantile float64) *float64 {
	var rank, lower float64
	for _, rate := range r.latencies {
		rank += rate * quantile
	}
	if rank == 0 {
		return nil
	}
	for index, bound := range protocol.HistogramBounds {
		rate := r.latencies[index]
		if rank <= rate {
			return new(lower + (bound.Seconds()-lower)*rank/rate)
		}
		rank, lower = rank-rate, bound.Seconds()
	}
	return &lower
}

// listProblems lists causes before their effects.
func listProblems(status *adminv1.ClusterStatus) (problems []*adminv1.Problem) {
	addProblem := func(subject, format string, arguments ...any) {
		problems = append(problems, &adminv1.Problem{Subject: subject, Description: fmt.Sprintf(format, arguments...)})
	}
	for _, node := range status.Nodes {
		for _, fault := range node.InjectedFaults {
			addProblem(node.Name, "injected fault: %s", fault)
		}
	}
	for _, problem := range status.DataProblems {
		addProblem("Data problem", "%s", problem)
	}
	for _, node := range status.UnreachableNodes {
		addProblem(node.Name, "unreachable at %s", node.Url)
	}
	for _, group := range status.LeaderlessGroups {
		addProblem(group, "has no leader")
	}
	for _, replica := range status.RecoveringReplicas {
		if len(replica.WaitingFor) > 0 {
			addProblem(replica.Node, "its replica of %s waits for %s", replica.Group, strings.Join(replica.WaitingFor, ", "))
		}
	}
	for _, node := range status.Nodes {
		if node.IsClockDoubt {
			addProblem(node.Name, "clock doubt: skew %s, rate %.3f", node.ClockSkew.AsDuration().Round(time.Millisecond), node.ClockRate)
		}
		for _, problem := range append(ListDegradations(node), ListCertificateProblems(node)...) {
			addProblem(node.Name, "%s", problem)
		}
		if node.IsDraining {
			addProblem(node.Name, "draining")
		} else if !node.IsReady {
			addProblem(node.Name, "not ready: a replica is recovering or knows no leader")
		}
	}
	return problems
}

// ListCertificateProblems returns the node's certificate error and renewal warnings, without repeats.
func ListCertificateProblems(node *adminv1.NodeStatus) (problems []string) {
	if node.CertificateError != "" {
		problems = append(problems, node.CertificateError)
	}
	for _, certificate := range node.Certificates {
		if certificate.Warning != "" && certificate.Warning != node.CertificateError {
			problems = append(problems, certificate.Warning)
		}
	}
	return problems
}
