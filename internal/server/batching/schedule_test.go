package batching

import (
	"testing"
	"time"
)

func TestAlarmIsSignaledOnceAtItsEarliestDueTime(t *testing.T) {
	var s Schedule
	signalCount, wakeCount := 0, 0
	alarm := s.NewAlarm(func() { signalCount++ })
	checkCounts := func(expectedSignalCount, expectedWakeCount int) {
		t.Helper()
		if signalCount != expectedSignalCount || wakeCount != expectedWakeCount {
			t.Errorf("%d signals and %d wake-ups, expected %d and %d", signalCount, wakeCount, expectedSignalCount, expectedWakeCount)
		}
		signalCount, wakeCount = 0, 0
	}
	alarm.Set(time.Hour)
	checkCounts(1, 0)

	s.Start(func() { wakeCount++ })
	alarm.Set(8 * time.Second)
	alarm.Set(time.Hour)
	if timeout := s.SignalDue(2 * time.Second); timeout != 5*time.Second {
		t.Errorf("timeout is %s, expected 5s", timeout)
	}
	checkCounts(0, 1)
	s.SignalDue(7 * time.Second)
	s.SignalDue(8 * time.Second)
	checkCounts(1, 0)

	alarm.Set(8 * time.Second)
	s.SignalDue(9 * time.Second)
	checkCounts(0, 1)
	alarm.Set(0)
	s.SignalDue(9 * time.Second)
	checkCounts(1, 1)

	alarm.Set(time.Hour)
	s.Stop()
	alarm.Set(time.Hour)
	checkCounts(2, 1)
}
