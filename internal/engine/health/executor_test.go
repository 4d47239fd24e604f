package health

import (
	"testing"
	"time"
)

func TestLongStepsCountAsOverload(t *testing.T) {
	const windowsPerStep, wait = 3, 100 * time.Millisecond
	m := &Monitor{config: Config{HasSpareProcessors: true}}
	for range 10 {
		busyTime := windowsPerStep * windowLength
		for range windowsPerStep {
			var measured Delays
			m.shardMeter.addWindow(busyTime, windowLength)
			if m.attributeWait(&measured, wait, &m.shardMeter); measured != (Delays{CauseOverload: wait}) {
				t.Fatalf("the delays of an executor that is never idle are %v, expected an overload of %v", measured, wait)
			}
			busyTime = 0
		}
	}
}
