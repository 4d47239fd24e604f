package health

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// A node offloads more while its input waits for over busyDelay, and for busyFactor times as long as its neighbours'.
	busyDelay, busyFactor = 15 * time.Millisecond, 2
	// So does one whose step delay is busyFactor times its neighbours', and minStepExcess above it.
	minStepExcess = 10 * time.Millisecond
	// Such a delay must last for minExcessCount windows. The queue after a pause has ended before offloading could reduce it,
	// and the ratio would still be high at the next pause, on every node.
	minExcessCount = 3
	// Each such window raises the ratio by minRatioStep, and by 1 for each fullStepDelay of the excess.
	minRatioStep, fullStepDelay = 0.05, 200 * time.Millisecond
	// offloadDecayTime is how long the ratio takes from 1 to 0.
	offloadDecayTime = 10 * time.Second
	// minAvoidedRatio is the ratio from which clients and peers avoid a slow node.
	minAvoidedRatio = 0.9
	// targetSilence is how long a node may be silent before it gets no more work. It covers two heartbeats.
	targetSilence = 150 * time.Millisecond
	// nearRoundTrip bounds the latency that offloading adds to a request while a near node has capacity.
	nearRoundTrip = 25 * time.Millisecond
	// MaxShardUtilization is the Report.ShardUtilization above which a node has no capacity.
	MaxShardUtilization = 0.8
	// Fewer than minTargetCount targets would become busy in turn.
	minTargetCount, maxTargetCount = 3, 6
)

// Target is a neighbour with spare capacity, and the coordinator that it should lead.
type Target struct {
	Node        ident.NodeID
	Coordinator ident.GroupID
	// Weight is the target's fraction of the offloaded requests. The weights of an Offload add up to 1.
	Weight float64
}

// Offload says where a node starts new transactions. Its slices are immutable.
type Offload struct {
	// Ratio is Report.OffloadRatio.
	Ratio float64
	// SlowNodes has those for which Monitor.IsAvoided holds.
	SlowNodes []ident.NodeID
	// Targets is empty if no transaction needs one.
	Targets []Target
}

func (m *Monitor) updateOffloadRatio(queueing time.Duration, typical *Delays) {
	report := &m.report
	typicalStep := m.computeTypicalDelay(func(r *Report) time.Duration { return r.StepDelay })
	excess := max(queueing-max(busyDelay, busyFactor*typical.getQueueing()),
		report.StepDelay-max(typicalStep+minStepExcess, busyFactor*typicalStep))
	if m.excessCount++; excess <= 0 {
		m.excessCount = 0
	}
	switch {
	case report.SlowCause.isFault() || report.IsLate:
		report.OffloadRatio = 1
	case m.excessCount >= minExcessCount:
		report.OffloadRatio = min(report.OffloadRatio+minRatioStep+float64(excess)/float64(fullStepDelay), 1)
	default:
		report.OffloadRatio = max(report.OffloadRatio-float64(m.window.length)/float64(offloadDecayTime), 0)
	}
	m.peakQueueing = max(m.peakQueueing, queueing)
	if report.OffloadRatio == 0 {
		m.peakQueueing = 0
	}
}

// IsResponsive reports that node is neither silent nor delayed.
func (m *Monitor) IsResponsive(node ident.NodeID) bool {
	report := m.findReport(node, targetSilence)
	return report != nil && report.SlowCause == CauseNone && findOutlier(&report.Delays, &Delays{}) == CauseNone
}

// isPreferredTarget reports a near node that has capacity without offloading much itself.
func (m *Monitor) isPreferredTarget(p *peer) bool {
	return p.report.hasCapacity() && m.isNearAndLessBusy(p)
}

// isFasterNeighbour reports a near node whose smoothed step delay is far below this node's, whatever its last window had.
func (m *Monitor) isFasterNeighbour(p *peer) bool {
	return m.isNearAndLessBusy(p) && p.report.StepDelay < busyDelay && busyFactor*p.report.StepDelay < m.report.StepDelay
}

func (m *Monitor) isNearAndLessBusy(p *peer) bool {
	return p.baseRoundTrip <= nearRoundTrip && p.report.OffloadRatio <= m.report.OffloadRatio/2
}

// isUsefulTarget reports a node at which a request would probably end sooner than here.
func (m *Monitor) isUsefulTarget(p *peer) bool {
	return m.report.SlowCause.isFault() || m.hasShorterQueue(p) ||
		p.report.hasCapacity() && p.report.OffloadRatio < minAvoidedRatio && p.baseRoundTrip < m.peakQueueing
}

// hasShorterQueue lets the bottleneck of a busy cluster offload although no neighbour is idle.
func (m *Monitor) hasShorterQueue(p *peer) bool {
	return busyFactor*p.report.Delays.getQueueing()+p.baseRoundTrip < m.report.Delays.getQueueing() && p.report.StepDelay < m.report.StepDelay
}

func (r *Report) hasCapacity() bool {
	return r.Delays.getQueueing() < busyDelay && r.ShardUtilization <= MaxShardUtilization
}

func (m *Monitor) listTargets(isTarget func(*peer) bool) (targets []Target) {
	for _, n := range m.neighbours {
		if len(targets) < maxTargetCount && n.coordinator != 0 && m.IsResponsive(n.id) && isTarget(m.peers[n.id]) {
			targets = append(targets, Target{Node: n.id, Coordinator: n.coordinator})
		}
	}
	return targets
}

// PlanOffload follows EndWindow. It allocates nothing while no node is slow or busy.
func (m *Monitor) PlanOffload() Offload {
	plan := Offload{Ratio: m.report.OffloadRatio}
	for index, p := range m.peers {
		if node := ident.NodeID(index); p != nil && node != m.config.Self && m.IsAvoided(node) {
			plan.SlowNodes = append(plan.SlowNodes, node)
		}
	}
	if plan.Ratio == 0 && len(plan.SlowNodes) == 0 {
		return plan
	}
	plan.Targets = m.listTargets(m.isPreferredTarget)
	if len(plan.Targets) < minTargetCount {
		plan.Targets = m.listTargets(func(p *peer) bool { return m.isPreferredTarget(p) || m.isUsefulTarget(p) })
	}
	if len(plan.Targets) == 0 {
		plan.Targets = m.listTargets(m.isFasterNeighbour)
	}
	if m.divideRatio(&plan); m.IsAvoided(m.config.Self) {
		plan.SlowNodes = append(plan.SlowNodes, m.config.Self)
	}
	return plan
}
