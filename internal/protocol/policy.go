package protocol

import "time"

const (
	// minExtendedPeriods keeps a client that renews on time in its cohorts, however small the skew bound is.
	minExtendedPeriods = 3
	// minCleanupMargin is the least part of the cleanup bound that is left for timers and the release.
	minCleanupMargin = 100 * time.Millisecond
)

// Policy is all that differs between the orphan elimination variants.
type Policy struct {
	// UsesWallClock makes the fence clock follow the wall clock, in place of the monotonic clock.
	UsesWallClock bool
	// ExpiresLocks lets a shard release locks on a timer. Only then must release times be extended.
	ExpiresLocks bool
	// Deadline is how far ahead of the clock quiesce and release times are set.
	Deadline time.Duration
	// ReleaseDelay is how long a shard keeps locks after the release time in their calls and rounds.
	ReleaseDelay time.Duration
	// RoundDeadline, at most Deadline, is how far ahead of the clock an extension round sets the release time.
	RoundDeadline time.Duration
	// ExtensionTime is how long rounds extend an interactive transaction after its last renewal.
	ExtensionTime time.Duration
}

// GetPolicy returns the policy of s.Elimination.
func (s *Settings) GetPolicy() Policy {
	switch s.Elimination {
	case EliminationEager:
		// The skew bound is spent in full, so the deadline leaves the time that timers and the release take.
		deadline := s.Deadline - s.Deadline/20
		return Policy{UsesWallClock: true, ExpiresLocks: true, Deadline: deadline, ReleaseDelay: s.SkewBound, RoundDeadline: deadline,
			ExtensionTime: max(s.SkewBound*4/5, minExtendedPeriods*s.CohortPeriod)}
	case EliminationLazy:
		return Policy{Deadline: s.Deadline, RoundDeadline: s.Deadline}
	default:
		return s.getHybridPolicy()
	}
}

// getHybridPolicy divides the cleanup bound between ExtensionTime and RoundDeadline, so that it holds from a client's last
// renewal, also if the coordinator is lost before the abort. A tenth of the skew bound is left for timers and the release,
// and a tenth for a shard whose clock lags because its routes are asymmetric.
func (s *Settings) getHybridPolicy() Policy {
	maxLockTime := s.Deadline + s.SkewBound - max(s.SkewBound/5, min(minCleanupMargin, s.Deadline/20))
	extensionTime := max(maxLockTime-s.Deadline, min(minExtendedPeriods*s.CohortPeriod, maxLockTime/3))
	return Policy{ExpiresLocks: true, Deadline: min(s.Deadline, maxLockTime), RoundDeadline: maxLockTime - extensionTime, ExtensionTime: extensionTime}
}
