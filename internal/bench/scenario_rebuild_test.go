package bench

import "testing"

func TestNodeRebuildKeepsStoredBookings(t *testing.T) {
	result := runScenario(t, "--scenario node-rebuild --stored-bookings 2200 --duration 5s")
	if result.Stored == nil || result.Stored.BookingCount != 2200 {
		t.Errorf("stored = %+v, expected 2200 bookings", result.Stored)
	}
	if events := result.Details.Events; len(events) != 4 {
		t.Errorf("events = %+v, expected two restarts and their ends", events)
	}
}

func TestRollingRestartRestartsEveryNode(t *testing.T) {
	result := runScenario(t, "--scenario rolling-restart --duration 3s")
	if events := result.Details.Events; len(events) != 2*result.NodeCount {
		t.Errorf("events = %+v, expected a drain and its end for each of %d nodes", events, result.NodeCount)
	}
}

func TestDoubleFaultNeedsNoOperator(t *testing.T) {
	result := runScenario(t, "--scenario double-fault --duration 17s")
	if events := result.Details.Events; len(events) != 4 || events[2].Description != "every group serves" {
		t.Errorf("events = %+v, expected that every group serves before the dead node returns", events)
	}
}
