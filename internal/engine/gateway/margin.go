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
	// marginDecayRounds is the time constant, in query rounds, with which a margin approaches the required one.
	marginDecayRounds = 512
)

// margin predicts how far the floor of a procedure's next snapshot will be above the clock (rule N1).
// It affects only latency: a snapshot waits for its margin, and is repeated if that was too small.
type margin struct {
	duration time.Duration
	// decayedRound is the last round that lowered duration. The snapshots of one round have the same answers.
	decayedRound uint64
}

// observeSnapshot accounts for a snapshot of round that had the margin used, and needed required, which may be negative.
func (m *margin) observeSnapshot(round uint64, used, required time.Duration) {
	target := max(required+marginSlack, 0)
	switch {
	case required > used:
		m.duration = max(m.duration, min(target, max(used+marginStep, initialMarginLimit), maxMargin))
	case round > m.decayedRound && target < m.duration:
		m.decayedRound = round
		m.duration -= (m.duration - target + marginDecayRounds - 1) / marginDecayRounds
		if m.duration < marginSlack {
			m.duration = 0
		}
	}
}
