package lock

import "math"

// interval has the integers from low to high. Its arithmetic applies to each end separately.
type interval struct{ low, high wide }

// unbounded contains every sum of a transaction's 64-bit numbers.
var unbounded = interval{wide{high: math.MinInt32}, wide{high: math.MaxInt32}}

func newInterval(low, high int64) interval { return interval{newWide(low), newWide(high)} }

func (i interval) addInterval(other interval) interval {
	return interval{i.low.addWide(other.low), i.high.addWide(other.high)}
}

func (i interval) subtractInterval(other interval) interval {
	return interval{i.low.subtractWide(other.low), i.high.subtractWide(other.high)}
}

func (i interval) addOffset(offset wide) interval { return i.addInterval(interval{offset, offset}) }

func (i interval) intersectInterval(other interval) interval {
	if i.low.isBelow(other.low) {
		i.low = other.low
	}
	if other.high.isBelow(i.high) {
		i.high = other.high
	}
	return i
}

// includeZero returns the possible effects of work that has an effect in i or is undone.
func (i interval) includeZero() interval {
	if i.low.high >= 0 {
		i.low = wide{}
	}
	if i.high.high < 0 {
		i.high = wide{}
	}
	return i
}

func (i interval) containsInterval(other interval) bool {
	return !other.low.isBelow(i.low) && !i.high.isBelow(other.high)
}

func (i interval) isNarrow() bool { return i.low.isNarrow() && i.high.isNarrow() }

func (i interval) clampToInt64() (low, high int64) {
	return i.low.clampToInt64(), i.high.clampToInt64()
}
