package steal

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestPausesFollowMeasuredDistribution(t *testing.T) {
	var ratios []float64
	for _, schedule := range NewSchedules(7, 40, 1) {
		var pausedTime, totalTime time.Duration
		for range 5000 {
			runTime, pauseTime := schedule.DrawPause()
			if runTime < 0 || pauseTime < MinPause || pauseTime > MaxPause {
				t.Fatalf("run time %v or pause time %v is out of range", runTime, pauseTime)
			}
			pausedTime += pauseTime
			totalTime += runTime + pauseTime
		}
		ratios = append(ratios, pausedTime.Seconds()/totalTime.Seconds())
	}
	if slices.IsSorted(ratios) {
		t.Error("the ratios follow the order of the machines")
	}
	slices.Sort(ratios)
	for index, expectedCores := range map[int]float64{9: 0.5, 19: 1.1, 39: 3.85} {
		if cores := 8 * ratios[index]; math.Abs(cores/expectedCores-1) > 0.05 {
			t.Errorf("machine %d of 40 loses %.2f of 8 cores, expected %.2f", index+1, cores, expectedCores)
		}
	}
}
