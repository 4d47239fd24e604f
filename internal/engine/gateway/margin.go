package gateway

import "time"

const (
	// marginSlack is added to a required margin, so that a slightly later commit causes no repeat.
	marginSlack = 2 * time.Millisecond
	// One repeat raises a margin by at most marginStep, or to initialMarginLimit. A single stall or clock step
	// therefore does not delay the snapshots that follow it.
	marginStep, initialMarginLimit = 5 * time.Millisecond, 50 * time.Millisecond
	maxMargin                      = 400 * time.Millisecond
	// marginsPerDeadline leaves a snapshot most of a short deadline.
	marginsPerDeadline = 6
	// After each roundsPerDecay query rounds, a margin loses 1/decayDivisor of its excess over the highest one that they required.
	roundsPerDecay, decayDivisor = 16, 4
	// Each snapshot has a weight of 1/writerShareDivisor in margin.writerShare.
	writerShareDivisor = 64
)

// margin predicts how far the floor of a procedure's next snapshot will be above the clock (rule N1).
// It affects only latency: a snapshot waits for its margin, and is repeated if that was too small.
type margin struct {
	duration time.Duration
	// peak is the highest margin that the last roundCount rounds required, of which lastRound is the newest.
	peak       time.Duration
	roundCount int
	lastRound  uint64
	// writerShare is a moving average of the share of the answering coordinators that a snapshot names.
	writerShare float32
}

// expectsWriter reports whether the next snapshot probably names any given coordinator.
func (m *margin) expectsWriter() bool { return m.writerShare > 0.5 }

func (m *margin) observeWriters(writerCount, answerCount int) {
	share := float32(min(writerCount, answerCount)) / float32(max(answerCount, 1))
	m.writerShare += (share - m.writerShare) / writerShareDivisor
}

// observeSnapshot accounts for a snapshot of round that had the margin used, and needed required, which may be negative.
func (m *margin) observeSnapshot(round uint64, used, required time.Duration) {
	target := max(required+marginSlack, 0)
	if required > used {
		m.duration = max(m.duration, min(target, max(used+marginStep, initialMarginLimit), maxMargin))
	}
	m.peak = max(m.peak, target)
	if round > m.lastRound {
		m.lastRound = round
		m.roundCount++
	}
	if m.roundCount < roundsPerDecay {
		return
	}
	if m.peak < m.duration/2 {
		// The contention or the overload has ended.
		m.duration = (m.duration / 2).Truncate(marginSlack)
	} else {
		m.duration -= max(m.duration-m.peak, 0) / decayDivisor
	}
	m.peak, m.roundCount = 0, 0
}
