package bench

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/bench/application"
)

func TestPublicProtocolsVerifyThroughAnOutage(t *testing.T) {
	for _, protocol := range []string{protocolGRPC, protocolJSON} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			result := runScenario(t, "--scenario site-outage --workload uneven --duration 3s --protocol "+protocol)
			if getSuccessCount(result, "quote") == 0 || getSuccessCount(result, "cancel") == 0 || result.Exhausted.RejectionRatio == 0 {
				t.Errorf("operations = %+v, expected quotes, cancels and rejections", result.Operations)
			}
		})
	}
}

func TestApplicationRunsItsOwnProcedures(t *testing.T) {
	t.Parallel()
	result := runScenario(t, "--scenario application --seed 1")
	if result.Stages[application.BookProcedureName] == nil || result.Stages["freight.book"] != nil {
		t.Errorf("stages = %v, expected only the application's bookings", result.Stages)
	}
	if result.RejectionRatio == 0 || result.FallbackRatio == 0 {
		t.Errorf("the rejection ratio is %v and the fallback ratio %v, expected both to be positive", result.RejectionRatio, result.FallbackRatio)
	}
}
