package ledger

import (
	"sync/atomic"

	"github.com/galloway-freight/fencetx/freight"
)

// ExpectChanges makes Verify require one RecordChange for each commit and each cancel.
func (l *Ledger) ExpectChanges() { l.feedStatuses = make([]atomic.Uint32, len(l.entries)) }

// RecordChange records an element of the change feed. It ignores a booking outside the workload.
func (l *Ledger) RecordChange(change *freight.Change) {
	indexes := l.source.FindBookings(change.Booking.ID)
	if len(indexes) == 0 {
		return
	}
	previous, expected := freight.Status(l.feedStatuses[indexes[0]].Swap(uint32(change.Status))), freight.StatusAbsent
	if change.Status == freight.StatusCancelled {
		expected = freight.StatusCommitted
	}
	if previous != expected {
		l.reportDiscrepancy("the change feed has booking %q as %v after %v", change.Booking.ID, change.Status, previous)
	}
}

func (l *Ledger) checkChanges(id string, stored freight.Status) {
	if l.feedStatuses == nil {
		return
	}
	if last := freight.Status(l.feedStatuses[l.source.FindBookings(id)[0]].Load()); last != stored {
		l.reportDiscrepancy("booking %q is %v, but the change feed has it as %v", id, stored, last)
	}
}
