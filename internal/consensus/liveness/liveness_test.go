package liveness

import (
	"testing"
	"time"
)

const timeout = time.Second

func checkWatch(t *testing.T, watches Watches, answeredAt, now time.Duration, expected Status, expectsProbe bool) {
	t.Helper()
	if status, isProbeDue := watches.WatchNode(2, answeredAt, now, timeout); status != expected || isProbeDue != expectsProbe {
		t.Errorf("at %s, status is %+v and isProbeDue is %t, expected %+v and %t", now, status, isProbeDue, expected, expectsProbe)
	}
}

func TestSilentNodeIsSuspectedUntilItAnswers(t *testing.T) {
	watches := Watches{}
	for now := time.Duration(0); now <= 10*timeout; now += timeout / 2 {
		checkWatch(t, watches, DistantPast, now, Status{Silence: now, IsSuspected: now == 10*timeout}, now%timeout == 0)
	}
	watches.RecordAnswer(2, 10*timeout)
	checkWatch(t, watches, DistantPast, 10*timeout, Status{IsAnswering: true}, false)
}

func TestOtherAnswersReplaceProbes(t *testing.T) {
	watches := Watches{}
	for now := time.Duration(0); now <= 20*timeout; now += timeout {
		checkWatch(t, watches, now, now, Status{IsAnswering: true}, false)
	}
}

func TestOnlyTimeWithAnOutstandingProbeIsSilence(t *testing.T) {
	answered, unanswered := Watches{}, Watches{}
	checkWatch(t, answered, 0, 0, Status{IsAnswering: true}, false)
	checkWatch(t, answered, 0, 9*timeout, Status{}, true)

	checkWatch(t, unanswered, DistantPast, 0, Status{}, true)
	checkWatch(t, unanswered, DistantPast, 9*timeout, Status{Silence: 9 * timeout}, true)
	// After a longer pause, the watch starts anew.
	checkWatch(t, unanswered, DistantPast, 20*timeout, Status{}, true)
}
