package simulation

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestCheckErrorAcceptsOnlyUnavailableDuringQuarantine(t *testing.T) {
	for _, test := range []struct {
		code                     txerror.Code
		startTime, quarantineEnd time.Duration
		isAccepted               bool
	}{
		{code: txerror.Unavailable, startTime: quarantinePeriod - 1, quarantineEnd: quarantinePeriod, isAccepted: true},
		{code: txerror.Unavailable, startTime: quarantinePeriod, quarantineEnd: quarantinePeriod},
		{code: txerror.Unavailable},
		{code: txerror.OutcomeUnknown, quarantineEnd: quarantinePeriod},
		{code: txerror.Expired, quarantineEnd: quarantinePeriod},
	} {
		w := &workload{cluster: &harness.Cluster{}, faults: &injector{}, quarantineEnd: test.quarantineEnd}
		failed := &transaction{Transaction: history.Transaction{Root: &history.Step{}}, startTime: test.startTime}
		w.checkError(failed, txerror.New(test.code, "injected error"))
		if failure := w.cluster.GetFailure(); (failure == nil) != test.isAccepted {
			t.Errorf("checkError reported %v for %+v", failure, test)
		}
	}
}
