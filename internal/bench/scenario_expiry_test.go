package bench

import "testing"

func TestMassExpiryReturnsAllSlots(t *testing.T) {
	events := runScenario(t, "--scenario mass-expiry --scale 0.0001 --duration 3s").Details.Events
	if len(events) != 2 || events[1].Description != "the last reservation has expired" {
		t.Errorf("events = %+v, expected the start and the end of the expiry", events)
	}
}
