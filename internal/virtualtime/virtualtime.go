// Package virtualtime tells the code of a node whether it runs in a bubble of testing/synctest.
//
// A bubble's clock advances only while all of its goroutines wait for each other. A wait for the kernel stops that
// clock, so in a bubble a node uses the network of package memnet and synchronous disk writes.
package virtualtime

import (
	"runtime"
	"sync/atomic"
	"time"
)

var isEnabled atomic.Bool

// EnableDetection makes IsActive examine the clock. Only test fixtures call it, so IsActive is false in production.
func EnableDetection() { isEnabled.Store(true) }

// IsActive reports whether the calling goroutine belongs to a bubble.
func IsActive() bool { return isEnabled.Load() && !hasMonotonicClock() }

// hasMonotonicClock uses the fact that time.Now omits the monotonic reading in a bubble. Round(0) strips that reading.
func hasMonotonicClock() bool {
	now := time.Now()
	return now != now.Round(0) //nolint:staticcheck // Time.Equal would ignore the monotonic reading.
}

// EmptyPools empties every sync.Pool, which takes two garbage collections. Pebble pools channels, and the use of a
// channel outside its bubble is fatal. So a fixture calls EmptyPools before and after a bubble's nodes run, and no
// other node of the process may run meanwhile.
func EmptyPools() {
	runtime.GC()
	runtime.GC()
}
