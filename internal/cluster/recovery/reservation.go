package recovery

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
)

// selectReservation returns the counter of a plan for the nodes of reports. A repeat with the same nodes keeps its
// counter. An emptied node counts as another one, because its earlier directory may have a plan.
func selectReservation(reports []Report) generation.Reservation {
	digest := sha256.New()
	for _, report := range reports {
		_, _ = fmt.Fprintln(digest, report.Node, report.State.IsEmpty()) // A hash returns no error.
	}
	next := generation.Reservation{Participants: binary.BigEndian.Uint64(digest.Sum(nil))}
	for _, report := range reports {
		next.Counter = max(next.Counter, report.State.GetNextCounter(), report.State.Reservation.GetNextCounter(next.Participants))
	}
	return next
}

// isReserved reports that each node of reports has reserved the counter of their plan.
func isReserved(reports []Report) bool {
	expected := selectReservation(reports)
	return !slices.ContainsFunc(reports, func(report Report) bool { return report.State.Reservation != expected })
}
