package server

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestGovernorReducesAfterAnIdlePeriodAndRestoresAfterOneBusySample(t *testing.T) {
	const interval, samplesPerPeriod = reductionPeriod / 20, 20
	governor := processorGovernor{threshold: 0.9}
	for index, step := range []struct {
		sampleCount, busyPercent int
		expectedReduction        bool
	}{
		{samplesPerPeriod - 1, 0, false},
		{1, 200, true},
		{3 * samplesPerPeriod, 89, true},
		{1, 91, false},
		{3 * samplesPerPeriod, 91, false},
		{samplesPerPeriod - 1, 89, false},
		{1, 89, true},
	} {
		for range step.sampleCount {
			wasReduced := governor.isReduced
			if hasChanged := governor.recordSample(interval, interval*time.Duration(step.busyPercent)/100); hasChanged != (governor.isReduced != wasReduced) {
				t.Errorf("step %d: recordSample = %t, but isReduced went from %t to %t", index, hasChanged, wasReduced, governor.isReduced)
			}
		}
		if governor.isReduced != step.expectedReduction {
			t.Errorf("step %d: isReduced = %t, expected %t", index, governor.isReduced, step.expectedReduction)
		}
	}
}

// The test changes GOMAXPROCS, so it is not parallel.
func TestBusyOrDelayedEngineGetsItsProcessorsBack(t *testing.T) {
	const processorLimit = 3
	// The process's real processor time cannot reach the threshold in one virtual interval, but workTime does.
	const threshold, workTime = 1e6, 2e6 * utilizationInterval
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorLimit))
	synctest.Test(t, func(t *testing.T) {
		pool, _ := newExecutorPool(1, threshold)
		requireProcessors := func(expected int, state string) {
			t.Helper()
			synctest.Wait()
			if actual, isMultiprocessor := runtime.GOMAXPROCS(0), pool.isMultiprocessor.Load(); actual != expected || isMultiprocessor != (expected > 1) {
				t.Errorf("%s: GOMAXPROCS = %d and isMultiprocessor = %t, expected %d processors", state, actual, isMultiprocessor, expected)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		var adaptation sync.WaitGroup
		adaptation.Go(func() { pool.adaptProcessors(ctx) })
		for state, addWork := range map[string]func(){
			"busy loop":     func() { pool.loop.busyTime.Add(int64(workTime)) },
			"busy executor": func() { pool.runners[0].busyTime.Add(int64(workTime)) },
			"late wake-up":  func() { pool.runTimedWait(func(time.Duration) {}, -workTime) },
		} {
			time.Sleep(reductionPeriod)
			requireProcessors(1, "idle")
			addWork()
			time.Sleep(utilizationInterval)
			requireProcessors(processorLimit, state)
		}
		time.Sleep(reductionPeriod)
		requireProcessors(1, "idle")
		cancel()
		adaptation.Wait()
		if actual := runtime.GOMAXPROCS(0); actual != processorLimit {
			t.Errorf("GOMAXPROCS = %d after the engine has stopped, expected %d", actual, processorLimit)
		}
	})
}
