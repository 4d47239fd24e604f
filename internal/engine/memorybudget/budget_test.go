package memorybudget

import "testing"

type fakeMeter struct {
	freeBytes    int64
	requestCount int
}

func (m *fakeMeter) GetFreeBytes() int64 { return m.freeBytes }

func (m *fakeMeter) RequestMeasurement() { m.requestCount++ }

func TestReservationsShareFreeBytes(t *testing.T) {
	meter := &fakeMeter{freeBytes: 100}
	budget := New(meter)
	first, second := Reservation{Budget: budget}, Reservation{Budget: budget}
	if !first.TryResize(60) || second.TryResize(41) || !second.TryResize(40) || meter.requestCount != 1 {
		t.Fatalf("%d of 100 bytes are reserved after %d requests for a measurement, expected 100 and 1", budget.reservedBytes.Load(), meter.requestCount)
	}
	meter.freeBytes = -1
	if !first.TryResize(60) || !first.TryResize(10) || first.TryResize(11) {
		t.Error("above the budget, a reservation cannot stay or shrink, or can grow")
	}
	first.Close()
	second.Close()
	if second.Resize(1000); budget.reservedBytes.Load() != 0 {
		t.Errorf("closed reservations have %d bytes, expected 0", budget.reservedBytes.Load())
	}
}
