package heap

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// interruptInterval is the resolution of timers during a collection.
const interruptInterval = time.Millisecond

// startMarkInterrupts makes timers fire on time during a collection, until stop is called.
//
// An idle processor marks the heap until it sees a runnable goroutine or a network event. It does not look
// at timers, so each sleep of the node's loop would last until the marking is preempted, after 10 to 20 ms.
// A kernel timer is a network event, after which the scheduler runs the due timers (journal/garbage-collection.md).
func startMarkInterrupts() (stop func()) {
	// A failure in this function changes only the latency.
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return func() {}
	}
	interval := unix.NsecToTimespec(int64(interruptInterval))
	_ = unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Interval: interval, Value: interval}, nil)
	file := os.NewFile(uintptr(descriptor), "timerfd")
	go func() {
		var expirationCount [8]byte
		for {
			if _, err := file.Read(expirationCount[:]); err != nil {
				return
			}
		}
	}()
	return func() { _ = file.Close() }
}
