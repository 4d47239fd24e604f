package pause

import (
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// startDelay lets all timers be armed, and the caller answer its request, before the first one fires.
const startDelay = 50 * time.Millisecond

var (
	mutex sync.Mutex
	// timerIDs has the timers that continue the process, and then those that stop it.
	timerIDs []int32
)

// signalEvent is the kernel's struct sigevent, whose zero notification type is SIGEV_SIGNAL.
type signalEvent struct {
	_      uintptr
	signal int32
	_      [14]int32
}

// replaceTimers uses one-shot timers, because SIGSTOP and SIGCONT discard each other while they are pending, and a
// periodic timer is armed again only when its signal is delivered.
func replaceTimers(runTime, pauseTime time.Duration, count int) error {
	mutex.Lock()
	defer mutex.Unlock()
	deleteTimers()
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil || count == 0 {
		return err
	}
	start, period := time.Duration(now.Nano())+startDelay, runTime+pauseTime
	var err error
	for index := 1; index <= count && err == nil; index++ {
		err = addTimer(unix.SIGCONT, start+time.Duration(index)*period)
	}
	// This one follows a stop that was armed late because the machine itself stalled.
	if err == nil {
		err = addTimer(unix.SIGCONT, start+time.Duration(count)*period+maxTime)
	}
	for index := 0; index < count && err == nil; index++ {
		err = addTimer(unix.SIGSTOP, start+time.Duration(index)*period+runTime)
	}
	if err != nil {
		deleteTimers()
	}
	return err
}

func addTimer(signal unix.Signal, at time.Duration) error {
	var id int32
	event, schedule := signalEvent{signal: int32(signal)}, unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}
	_, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&id)))
	if errno == 0 {
		timerIDs = append(timerIDs, id)
		_, _, errno = unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(id), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&schedule)), 0, 0, 0)
	}
	if errno != 0 {
		return fmt.Errorf("set a timer for %s: %w", unix.SignalName(signal), errno)
	}
	return nil
}

func deleteTimers() {
	for _, id := range slices.Backward(timerIDs) {
		_, _, _ = unix.Syscall(unix.SYS_TIMER_DELETE, uintptr(id), 0, 0) // It fails only for an unknown ID.
	}
	timerIDs = nil
}
