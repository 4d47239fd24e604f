package bench

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

func TestUnevenScenariosVerify(t *testing.T) {
	for name := range workload.Shapes {
		t.Run(name, func(t *testing.T) {
			result := runScenario(t, "--scenario "+name)
			if name == "sell-out" && result.RejectionRatio < 0.05 {
				t.Errorf("rejection ratio = %v, expected at least 0.05 after the voyage sold out", result.RejectionRatio)
			}
		})
	}
}

func TestIdleSubtractsTheLargestRoundTrip(t *testing.T) {
	result := runScenario(t, "--scenario idle --rtt 40ms")
	if result.Idle == nil {
		t.Fatal("the report has no idle figures")
	}
	if named := result.Idle.NamedSites; named.Min <= 0 || named.Max > result.Operations[0].Max-30 {
		t.Errorf("overhead = %+v, expected it to be positive and 40 ms below the latencies %+v", named, result.Operations[0])
	}
}

func TestFaultHitsTheBusiestSiteOfUneven(t *testing.T) {
	stdout, _, _ := runCommand(t, "--print-ranks", "--sites", "3", "--rank-seed", "2", "--json")
	var ranks struct{ Sites []workload.SiteLoad }
	if err := json.Unmarshal([]byte(stdout), &ranks); err != nil || ranks.Sites[0].Site == "site-01" {
		t.Fatalf("--print-ranks gave %q and the error %v, expected a busiest site other than the first", stdout, err)
	}
	result := runScenario(t, "--scenario site-outage --workload uneven --rank-seed 2 --duration 3s")
	details := result.Details
	if !strings.Contains(details.Events[0].Description, ranks.Sites[0].Site) {
		t.Errorf("events = %v, expected a fault at %s", details.Events, ranks.Sites[0].Site)
	}
	if result.Exhausted == nil || result.Lag.Max == 0 || len(details.Slowest) == 0 || details.Entering.BaselineGoodput == 0 {
		t.Errorf("the report lacks exhausted records, lag, slow requests or entering bookings: %+v, %+v", result, details)
	}
}
