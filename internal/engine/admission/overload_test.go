package admission

import (
	"testing"
	"time"
)

func TestOnlyContinuingRefusalsJustifyDrain(t *testing.T) {
	for _, test := range []struct {
		refusalTime, now time.Duration
		expected         bool
	}{
		{900 * time.Millisecond, 1200 * time.Millisecond, false},
		{1500 * time.Millisecond, 1600 * time.Millisecond, true},
		{1500 * time.Millisecond, 2200 * time.Millisecond, false},
	} {
		var o overload
		for now := time.Duration(0); now <= test.refusalTime; now += 100 * time.Millisecond {
			o.recordRefusal(now, &Waiter{}, false)
		}
		if actual := o.isLasting(test.now); actual != test.expected {
			t.Errorf("isLasting = %t for %+v", actual, test)
		}
	}
}
