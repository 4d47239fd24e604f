package driver

import "time"

const (
	// sheddingLag is the lag above which an overloaded generator drops an event.
	sheddingLag = 100 * time.Millisecond
	// overloadTime is how long the lag must stay above sheddingLag before shedding starts, and below it before that ends.
	overloadTime = time.Second
)

// shedder keeps a generator that lacks processors from collapsing. Without it the lag grows until every request reaches its
// timeout before it is sent. A single stall, such as a garbage collection, drops nothing, because the generator catches up.
type shedder struct {
	isShedding, isLate bool
	// changedAt is when isLate last changed.
	changedAt time.Duration
}

// admitEvent reports whether to send an event that the generator reaches at the time now, lag after its scheduled time.
func (s *shedder) admitEvent(now, lag time.Duration) bool {
	isLate := lag > sheddingLag
	if isLate != s.isLate {
		s.isLate, s.changedAt = isLate, now
	} else if now-s.changedAt >= overloadTime {
		s.isShedding = isLate
	}
	return !isLate || !s.isShedding
}
