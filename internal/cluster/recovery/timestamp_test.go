package recovery

import (
	"math"
	"testing"
	"time"
)

func TestWallTimestamp(t *testing.T) {
	const now = wallOrigin + time.Hour
	for name, test := range map[string]struct {
		readings []time.Duration
		counter  uint64
		expected time.Duration
	}{
		"right clocks":         {[]time.Duration{now, now}, 2, 2*timestampStep + 2*time.Hour},
		"two wrong clocks":     {[]time.Duration{math.MaxInt64, 0, now}, 1, timestampStep + 2*time.Hour},
		"clocks at 1970":       {[]time.Duration{0, 0, now}, 1, 0},
		"clocks far ahead":     {[]time.Duration{math.MaxInt64, math.MaxInt64, now}, 1, 0},
		"counter beyond range": {[]time.Duration{now, now}, 1000, 0},
	} {
		var reports []Report
		for _, reading := range test.readings {
			reports = append(reports, Report{WallTime: reading})
		}
		if timestamp := time.Duration(computeWallTimestamp(reports, test.counter)); timestamp != test.expected {
			t.Errorf("%s: the timestamp is %v, expected %v", name, timestamp, test.expected)
		}
	}
}
