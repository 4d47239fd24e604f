package simulation

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestCheckErrorRejectsOutagesWithoutFaults(t *testing.T) {
	for _, code := range []txerror.Code{txerror.Unavailable, txerror.OutcomeUnknown, txerror.Expired} {
		w := &workload{cluster: &harness.Cluster{}, faults: &injector{}}
		failed := &transaction{Transaction: history.Transaction{Root: &history.Step{}}}
		w.checkError(failed, txerror.New(code, "injected error"))
		if w.cluster.GetFailure() == nil {
			t.Errorf("checkError accepted the code %s", code)
		}
	}
}
