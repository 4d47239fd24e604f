package scheduler

import "time"

// Driver is the code around a Yield. A step is BeginStep, the Yield and EndStep. Steps do not overlap, but each
// call may come from another goroutine.
type Driver interface {
	// BeginStep returns the timeout of the Yield.
	BeginStep() (timeout time.Duration)
	// EndStep reports whether another step is due.
	EndStep() (hasMore bool)
}

type stepPhase uint8

const (
	phaseIdle stepPhase = iota
	// phaseInDriver is a running call of BeginStep or EndStep.
	phaseInDriver
	phaseYielding
	// phaseYielded waits for a worker to call EndStep.
	phaseYielded
)

// RequestStep makes the workers begin a step of driver, which must be the same in each call. It does not block. It
// also ends the Yield of a step whose task blocks, so the caller repeats it in each ProgressInterval while IsStepping is true.
func (s *Scheduler) RequestStep(driver Driver) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.driver, s.isStepRequested = driver, true
	s.recordCall()
	if s.phase == phaseYielding && time.Since(s.origin)-s.progressTime >= ProgressInterval {
		s.endYield(true)
	}
	if s.isStepDue() {
		s.ensureSpare()
	}
}

// IsStepping reports whether a requested step has not ended.
func (s *Scheduler) IsStepping() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isStepRequested || s.phase != phaseIdle
}

func (s *Scheduler) isStepDue() bool {
	return s.phase == phaseYielded || s.phase == phaseIdle && s.isStepRequested
}

// advanceStep requires isStepDue. It releases the mutex during its call of the driver.
func (s *Scheduler) advanceStep() {
	driver, hasYielded := s.driver, s.phase == phaseYielded
	s.phase = phaseInDriver
	if s.isParallel {
		s.ensureSpare()
	}
	if hasYielded {
		s.mutex.Unlock()
		hasMore := driver.EndStep()
		s.mutex.Lock()
		s.phase, s.isStepRequested = phaseIdle, s.isStepRequested || hasMore
		return
	}
	s.isStepRequested = false
	s.mutex.Unlock()
	timeout := driver.BeginStep()
	s.mutex.Lock()
	s.beginYield(timeout)
	s.phase = phaseYielded
	if s.isYielding {
		s.phase = phaseYielding
	}
}
