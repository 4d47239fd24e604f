package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
)

func TestOutageVerdictCoversFailuresLatencyAndLag(t *testing.T) {
	const bookingCount = 20_000
	failure := measure.Sample{Operation: measure.Book, Failure: "unavailable"}
	for name, test := range map[string]struct {
		samples                          []measure.Sample
		isVoid, meetsRequired, meetsGoal bool
	}{
		"no delay":       {meetsRequired: true, meetsGoal: true},
		"void run":       {isVoid: true},
		"one failure":    {samples: []measure.Sample{failure}, meetsRequired: true},
		"three failures": {samples: slices.Repeat([]measure.Sample{failure}, 3)},
		"booking of 2 s": {samples: []measure.Sample{{Operation: measure.Book, Finished: 2 * time.Second}}, meetsRequired: true},
		"quote of 2.1 s": {samples: []measure.Sample{{Operation: measure.Quote, Finished: 2100 * time.Millisecond}}},
	} {
		recorder := measure.NewRecorder(0)
		for _, sample := range append(slices.Repeat([]measure.Sample{{Operation: measure.Book, Finished: time.Millisecond}}, bookingCount), test.samples...) {
			recorder.Record(sample)
		}
		result := report{Details: &scenarioDetails{}, IsVerified: true, IsVoid: test.isVoid}
		result.Details.addOutageLimits(recorder.GetTimelines(), 0, time.Second)
		result.finishCriteria()
		if d := result.Details; d.MeetsRequired != test.meetsRequired || d.MeetsGoal != test.meetsGoal {
			t.Errorf("%s: criteria = %+v, expected the required column %t and the goal column %t", name, d.Criteria, test.meetsRequired, test.meetsGoal)
		}
	}
}

func TestCleanupTargetsAreMetOnlyWithOrphans(t *testing.T) {
	for _, hasOrphans := range []bool{false, true} {
		details := scenarioDetails{Fault: faultKill, Cleanup: &testbed.Cleanup{LastLockRelease: new(0.1), LastActivityStop: new(0.1)}}
		details.addCleanupCriteria(hasOrphans, goalCleanupTime)
		if len(details.Criteria) != 3 || slices.ContainsFunc(details.Criteria, func(c criterion) bool { return c.IsMet != hasOrphans }) {
			t.Errorf("criteria = %+v, expected three with IsMet %t", details.Criteria, hasOrphans)
		}
	}
}
