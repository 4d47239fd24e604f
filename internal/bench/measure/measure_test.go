package measure

import (
	"math"
	"testing"
	"time"
)

func TestSummaryOmitsWarmUpAndSeparatesResults(t *testing.T) {
	recorder := NewRecorder(time.Second)
	recorder.Record(Sample{Operation: Book, Finished: time.Minute, Failure: "expired"})
	for index := range 1000 {
		sample := Sample{Operation: Book, Scheduled: time.Second, Finished: 1100 * time.Millisecond, IsLarge: index < 100}
		switch {
		case index < 5:
			sample.Failure = "conflict"
		case index < 25:
			sample.IsRejected = true
		default:
			sample.BerthCount, sample.FallbackCount = 2, 1
		}
		recorder.Record(sample)
	}
	summary := recorder.GetSummary(Book)
	if summary.SuccessCount != 975 || summary.SystemAbortRatio != 0.005 || summary.RejectionRatio != 0.02 ||
		summary.FallbackRatio != 0.5 || math.Abs(summary.P99-100) > 0.2 || summary.Failures["expired"] != 0 {
		t.Errorf("summary = %+v", summary)
	}
	if summary.LargeSystemAbortRatio != 0.05 || summary.MeetsServiceLevel {
		t.Errorf("5%% of the large bookings failed, but the summary is %+v", summary)
	}
}

func TestCancelsHaveTheirOwnLatencyLimit(t *testing.T) {
	recorder := NewRecorder(0)
	for operation, expected := range map[Operation]bool{Quote: false, Cancel: true} {
		recorder.Record(Sample{Operation: operation, Finished: 300 * time.Millisecond})
		if actual := recorder.GetSummary(operation).MeetsServiceLevel; actual != expected {
			t.Errorf("MeetsServiceLevel of a %v of 300 ms = %v, expected %v", operation, actual, expected)
		}
	}
}

func TestRecoveryIgnoresBurstOfDelayedCommits(t *testing.T) {
	recorder := NewRecorder(0)
	for at := time.Duration(0); at < 10*time.Second; at += time.Millisecond {
		sample := Sample{Operation: Book, Scheduled: at, Finished: at + 50*time.Millisecond}
		if at >= 2*time.Second && at < 3*time.Second {
			sample.Finished = 3500 * time.Millisecond
		} else if at >= 4*time.Second && at < 5*time.Second {
			sample.Failure = "unavailable"
		}
		recorder.Record(sample)
	}
	timeline := recorder.GetTimelines().Bookings
	if delay, isRecovered := timeline.FindRecovery(2*time.Second, 10*time.Second, 0.9); !isRecovered || delay != 3250*time.Millisecond {
		t.Errorf("FindRecovery = %v, %v, expected 3.25s, true", delay, isRecovered)
	}
	if delay, isRecovered := timeline.FindRecovery(4*time.Second, 5*time.Second, 0.9); isRecovered {
		t.Errorf("FindRecovery within the outage = %v, true, expected false", delay)
	}
	if goodput := timeline.GetGoodput(6*time.Second, 9*time.Second); goodput != 1000 {
		t.Errorf("GetGoodput = %v, expected 1000", goodput)
	}
}

func TestRecoveryFollowsALateCollapse(t *testing.T) {
	recorder := NewRecorder(0)
	for at := time.Duration(0); at < 20*time.Second; at += 10 * time.Millisecond {
		sample := Sample{Operation: Book, Scheduled: at, Finished: at + 50*time.Millisecond}
		if at >= 5*time.Second && at < 10*time.Second {
			sample.Failure = "unavailable"
		}
		recorder.Record(sample)
	}
	timeline := recorder.GetTimelines().Bookings
	if delay, isRecovered := timeline.FindRecovery(0, 20*time.Second, 0.9); !isRecovered || delay != 10250*time.Millisecond {
		t.Errorf("FindRecovery = %v, %v, expected 10.25s, true", delay, isRecovered)
	}
	if delay, isRecovered := timeline.FindRecovery(0, 10*time.Second, 0.9); isRecovered {
		t.Errorf("FindRecovery up to the end of the collapse = %v, true, expected false", delay)
	}
}

func TestRecoveryNeedsATimelyArrival(t *testing.T) {
	recorder := NewRecorder(0)
	recorder.Record(Sample{Operation: Probe, Failure: "conflict"})
	recorder.Record(Sample{Operation: Probe, Scheduled: 3 * time.Second, Finished: 3100 * time.Millisecond})
	if delay, isRecovered := recorder.GetTimelines().Probes.FindRecovery(0, 5*time.Second, 0.9); !isRecovered || delay != 3250*time.Millisecond {
		t.Errorf("FindRecovery = %v, %v, expected 3.25s, true", delay, isRecovered)
	}
}
