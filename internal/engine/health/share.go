package health

import (
	"cmp"
	"time"
)

const (
	// Each window in which a neighbour is more overloaded than this node multiplies its share limit by shareLimitDecay.
	// The limit takes shareRecoveryTime from 0 to 1, and less while this node is busy.
	shareLimitDecay, shareRecoveryTime = 0.8, 30 * time.Second
	// minShareLimit keeps the weights of the targets defined.
	minShareLimit = 0.001
)

// shareLimiter bounds the fraction of this node's requests that one neighbour gets. Without it, the share of a busy target
// would move to the remaining ones, and all nodes would overload the last idle one in turn (journal/bug-offloading-feeds-overload.md).
type shareLimiter struct {
	// share is the fraction in the last plan. The limit is 1 minus shareCut.
	share, shareCut float64
}

func (l *shareLimiter) getShareLimit() float64 { return max(1-l.shareCut, minShareLimit) }

// isMoreOverloaded ignores a single long wait, which raises Delays for several windows, but hardly the smoothed StepDelay.
func (m *Monitor) isMoreOverloaded(report *Report) bool {
	return report != nil && report.Delays[CauseOverload] >= busyDelay && report.StepDelay >= max(busyDelay, m.report.StepDelay)
}

func (m *Monitor) updateShareLimits() {
	recovery := float64(m.window.length) / float64(shareRecoveryTime)
	if m.excessCount >= minExcessCount {
		recovery = minRatioStep / minTargetCount
	}
	for _, n := range m.neighbours {
		p := m.peers[n.id]
		if m.isMoreOverloaded(m.FindReport(n.id)) {
			p.shareCut = 1 - shareLimitDecay*min(p.getShareLimit(), cmp.Or(p.share, 1.0/minTargetCount))
		} else {
			p.shareCut = max(p.shareCut-recovery, 0)
		}
		p.share = 0
	}
}

// divideRatio sets the weights of the targets. Unless the node has a fault, it lowers the ratio to the sum of their limits.
func (m *Monitor) divideRatio(plan *Offload) {
	var limitSum float64
	for _, target := range plan.Targets {
		limitSum += m.peers[target.Node].getShareLimit()
	}
	if len(plan.Targets) == 0 {
		if !m.report.IsLate {
			return
		}
		// The clients that avoid this node may go to any neighbour.
		for _, n := range m.neighbours {
			limitSum += m.peers[n.id].getShareLimit() * minTargetCount / float64(len(m.neighbours))
		}
	}
	if !m.report.SlowCause.isFault() {
		plan.Ratio = min(plan.Ratio, limitSum)
		m.report.OffloadRatio = plan.Ratio
	}
	for index := range plan.Targets {
		target := &plan.Targets[index]
		p := m.peers[target.Node]
		target.Weight = p.getShareLimit() / limitSum
		p.share = plan.Ratio * target.Weight
	}
}
