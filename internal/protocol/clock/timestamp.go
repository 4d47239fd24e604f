package clock

import (
	"math"
	"time"
)

// Timestamp is a reading of the fence clock, in nanoseconds. Its origin has no meaning.
type Timestamp int64

// Never is later than every reading.
const Never Timestamp = math.MaxInt64

// Add returns t plus duration.
func (t Timestamp) Add(duration time.Duration) Timestamp { return t + Timestamp(duration) }

// Sub returns t minus other.
func (t Timestamp) Sub(other Timestamp) time.Duration { return time.Duration(t - other) }

// Source supplies a node's physical clocks. Either may jump in both directions or run at any rate.
type Source interface {
	// GetMonotonic returns the time since an arbitrary origin.
	GetMonotonic() time.Duration
	// GetWall returns the time since the Unix epoch.
	GetWall() time.Duration
}
