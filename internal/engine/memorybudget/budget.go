// Package memorybudget admits the large consumers of a node's memory before they allocate.
//
// Invariant: a reservation grows only while the live data and all reservations fit the meter's maximum. Reserved memory
// counts twice once it is also live, so the large consumers stop before memory pressure refuses small transactions.
// A nil Budget admits everything.
package memorybudget

import "sync/atomic"

// Meter reports the memory of the process. It is safe for concurrent use.
type Meter interface {
	// GetFreeBytes returns by how much the live data of the last measurement may grow. It can be negative.
	GetFreeBytes() int64
	// RequestMeasurement follows a refusal, because an idle process would keep an outdated measurement.
	RequestMeasurement()
}

// Budget is shared by all executors of a node. It is safe for concurrent use.
type Budget struct {
	meter         Meter
	reservedBytes atomic.Int64
	// commitBytes is the part of reservedBytes with Reservation.IsForCommits.
	commitBytes atomic.Int64
}

// New returns nil if meter is nil.
func New(meter Meter) *Budget {
	if meter == nil {
		return nil
	}
	return &Budget{meter: meter}
}

// IsOvercommitted reports that the reservations for commits alone exceed the budget. A transaction's first write at a
// shard is not refused by its reservation, so the node must then refuse new interactive transactions.
func (b *Budget) IsOvercommitted() bool {
	if b == nil {
		return false
	}
	commitBytes := b.commitBytes.Load()
	if commitBytes == 0 || commitBytes <= b.meter.GetFreeBytes() {
		return false
	}
	b.meter.RequestMeasurement()
	return true
}

// Reservation is one consumer's part of a Budget. Its owner must call Close at its end.
type Reservation struct {
	Budget       *Budget
	IsForCommits bool
	byteCount    int64
}

// TryResize is Resize, unless the reservation would grow beyond the budget.
func (r *Reservation) TryResize(byteCount int64) (isResized bool) {
	b, growth := r.Budget, byteCount-r.byteCount
	if b == nil || growth == 0 {
		return true
	}
	if b.reservedBytes.Add(growth) > b.meter.GetFreeBytes() && growth > 0 {
		b.reservedBytes.Add(-growth)
		b.meter.RequestMeasurement()
		return false
	}
	r.setSize(byteCount)
	return true
}

// Resize sets the size of the reservation, also above the budget.
func (r *Reservation) Resize(byteCount int64) {
	if r.Budget != nil && byteCount != r.byteCount {
		r.Budget.reservedBytes.Add(byteCount - r.byteCount)
		r.setSize(byteCount)
	}
}

func (r *Reservation) setSize(byteCount int64) {
	if r.IsForCommits {
		r.Budget.commitBytes.Add(byteCount - r.byteCount)
	}
	r.byteCount = byteCount
}

// Close releases the reservation. Later calls reserve nothing.
func (r *Reservation) Close() {
	r.Resize(0)
	r.Budget = nil
}
