package loadbench

import (
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// The cost of a byte makes the relays the bottleneck, at about 500 bookings a second.
func TestOverloadedRelaysCollapse(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates tens of thousands of transactions")
	}
	t.Parallel()
	const cluster = "-sites 4 -machines 6 -max-direct-machines 0 -cores 1 -kibibyte-cost 1ms -proposal-interval 20ms -timeout 3s -records-per-site 1000 "
	const capacity, minRatio = 500, 0.8
	for _, factor := range []int{4, 8} {
		t.Run(fmt.Sprint(factor, " times the capacity"), func(t *testing.T) {
			t.Parallel()
			report := runBenchmark(t, fmt.Sprint(cluster, "-warm-up 3s -duration 3s -rate ", factor*capacity))
			if report.Goodput < minRatio*capacity {
				t.Errorf("goodput is %.0f/s, expected at least %.0f/s", report.Goodput, minRatio*capacity)
			}
			// An overload must be refused, and not time out in the relays.
			if limit := findBookings(report).Count / 5; report.OutageAborts > limit {
				t.Errorf("%d attempts have ended unavailable or expired, expected at most %d", report.OutageAborts, limit)
			}
		})
	}
}

// The load needs 95% of each machine's processor, so the queue of some node is always twice its neighbours'.
func TestOffloadingCausesNoOverloadNearCapacity(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates over ten thousand transactions")
	}
	t.Parallel()
	report := runBenchmark(t, "-sites 6 -cores 1 -call-cost 150us -message-cost 75us -procedure-cost 1875us -kibibyte-cost 125us "+
		"-records-per-site 1000 -rate 545 -warm-up 6s -duration 6s")
	if bookings := findBookings(report); bookings.SystemAbortRatio >= 0.01 || bookings.RetryRatio >= 0.05 {
		t.Errorf("the bookings have %+v, expected under 1%% failures and 5%% retries", bookings)
	}
}

func TestClosedTimestampsDoNotGrowWithTheShards(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 60 nodes")
	}
	t.Parallel()
	countElements := func(machineCount int) float64 {
		report := runBenchmark(t, fmt.Sprint("-max-direct-machines 0 -warm-up 1s -duration 1s -machines ", machineCount))
		return report.PerBooking.findKind(protocol.MessageOutcomes).Elements
	}
	if few, many := countElements(4), countElements(8); many > 1.2*few {
		t.Errorf("a booking needs %.0f outcomes with 4 shards a site and %.0f with 8, expected at most a fifth more", few, many)
	}
}
