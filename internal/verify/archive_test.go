package verify

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// newArchiveHistory archives the booking of newLifecycleHistory, and repeats its request.
func newArchiveHistory() *fixture {
	f := newLifecycleHistory()
	document, repeat := *f.named["final"], *f.named["reserve"]
	document.Operation, document.Response = history.OperationArchived, new(*document.Response)
	repeat.IsLate, repeat.Response = true, &history.Response{Status: history.StatusIDExpired}
	f.addEntry("document", 32, 33, document)
	f.addEntry("late", 34, 35, repeat)
	return f
}

func TestArchiveAnomalies(t *testing.T) {
	answerLate := func(response history.Response) func(*fixture) {
		return func(f *fixture) { f.named["late"].Response = &response }
	}
	checkAnomalies(t, newArchiveHistory, []anomaly{
		{"correct", func(*fixture) {}, "", ""},
		{"tombstone", answerLate(history.Response{Status: history.StatusExpired, IsRepeat: true}), "", ""},
		{"wrong tombstone", answerLate(history.Response{Status: history.StatusCancelled, IsRepeat: true}), KindSerializability, "the reserve has"},
		{"second effect", answerLate(history.Response{Status: history.StatusReserved}), KindSerializability, "the reserve has"},
		{"obsolete document", func(f *fixture) { f.named["document"].Response.Revision = 0 }, KindSerializability, "the archived has"},
		{"missing document", func(f *fixture) { f.named["document"].Operation = history.OperationGetBooking }, KindDurability, "nor in the archive"},
		{"duplicate document", func(f *fixture) { f.addEntry("copy", 36, 37, *f.named["document"]) }, KindAtMostOnce, "twice"},
	})
}
