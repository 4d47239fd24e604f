package clock

import (
	"testing"
	"time"
)

// An executor merges the zero State when its mailbox is empty.
func TestCopyKeepsWallClock(t *testing.T) {
	original := Clock{wallOffset: time.Hour, elapsed: time.Second}
	var executorCopy Clock
	executorCopy.MergeState(original.GetState())
	executorCopy.MergeState(State{})
	if actual := executorCopy.EstimateWall(); actual != original.EstimateWall() {
		t.Errorf("the copy's wall clock is %s, expected %s", actual, original.EstimateWall())
	}
}
