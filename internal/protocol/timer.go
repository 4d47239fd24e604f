package protocol

import (
	"fmt"
	"math"
	"strconv"
)

// DueTime is the cluster time of a durable timer, in Unix milliseconds. It is positive.
type DueTime int64

// NeverDue is above the due time of every timer.
const NeverDue DueTime = math.MaxInt64

// The name of a timer's record is TimerNamePrefix, its due time in hexadecimal, and the timer's own name.
const (
	TimerNamePrefix = "t"
	// TimerHeaderBytes is the length of the first two.
	TimerHeaderBytes = len(TimerNamePrefix) + 16
)

// NewTimerKey returns the key of a timer's record. The order of the keys is that of the due times.
func NewTimerKey(due DueTime, name string) Key {
	return Key{Space: SpaceTimer, Name: fmt.Sprintf("%s%016x%s", TimerNamePrefix, int64(due), name)}
}

// ParseDueTime returns the due time in the Name of a result of NewTimerKey, and NeverDue for any other string.
func ParseDueTime(recordName string) DueTime {
	if len(recordName) < TimerHeaderBytes {
		return NeverDue
	}
	due, err := strconv.ParseInt(recordName[len(TimerNamePrefix):TimerHeaderBytes], 16, 64)
	if err != nil || due <= 0 {
		return NeverDue
	}
	return DueTime(due)
}
