package environment

import (
	"sync"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// maxRetryCount bounds a RetrySet. A running retry that it drops returns in its next period.
const maxRetryCount = 1 << 14

// RetrySet has a release time for the age of each retry that has run at the node for a cohort period. The attempts of
// one transaction rotate among the node's executors, so it is safe for concurrent use.
type RetrySet struct {
	mutex sync.Mutex
	byAge container.RecentMap[clock.Timestamp, clock.Timestamp]
}

// SetRelease records that the claims of age may last until release.
func (s *RetrySet) SetRelease(age, release clock.Timestamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.byAge.Put(age, release, maxRetryCount)
}

// GetRelease returns the last release time of age, or 0.
func (s *RetrySet) GetRelease(age clock.Timestamp) clock.Timestamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byAge.Get(age)
}
