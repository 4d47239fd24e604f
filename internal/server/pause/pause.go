// Package pause stops and continues the calling process on a schedule, to emulate a slow or stalled machine.
//
// Invariant: the kernel continues the process after every stop, also if scheduling fails halfway.
package pause

import (
	"fmt"
	"time"
)

const (
	// MaxCount bounds the pauses of a schedule. Each takes two kernel timers.
	MaxCount = 3000
	// minTime keeps a stop and its continuation apart.
	minTime, maxTime = time.Millisecond, time.Minute
)

// SetSchedule replaces the schedule with count pauses, each after runTime and for pauseTime.
func SetSchedule(runTime, pauseTime time.Duration, count int) error {
	if count > MaxCount {
		return fmt.Errorf("pause count %d exceeds the limit %d", count, MaxCount)
	}
	if count > 0 && (min(runTime, pauseTime) < minTime || max(runTime, pauseTime) > maxTime) {
		return fmt.Errorf("run time %s or pause time %s is outside the range %s to %s", runTime, pauseTime, minTime, maxTime)
	}
	return replaceTimers(runTime, pauseTime, count)
}
