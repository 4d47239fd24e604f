package pairtimer

import "time"

// minBackoff covers a relayed round trip.
const minBackoff, maxBackoff = 200 * time.Millisecond, 800 * time.Millisecond

// Backoff spaces the probes to a destination that does not answer. The zero value has sent none.
type Backoff struct{ sentAt, interval time.Duration }

// TryProbe reports whether a probe may leave at now, and records it if so. lastHeard is the time of the destination's
// last frame. A frame after the last probe permits the next at once; otherwise the interval doubles up to maxBackoff.
func (b *Backoff) TryProbe(now, lastHeard time.Duration) bool {
	if lastHeard > b.sentAt {
		b.interval = 0
	}
	if now-b.sentAt < b.interval {
		return false
	}
	b.sentAt, b.interval = now, min(max(2*b.interval, minBackoff), maxBackoff)
	return true
}
