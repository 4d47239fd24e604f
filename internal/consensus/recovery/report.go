package recovery

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/consensus/liveness"
	"github.com/galloway-freight/fencetx/internal/consensus/suspension"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Report is a member's answer to a recovering replica.
type Report struct {
	Term uint64
	// Last is the end of the member's log.
	Last entrylog.ID
	// IsLogDamaged and IsBlank each mean that the member may lack entries which it has acknowledged.
	IsLogDamaged, IsBlank bool
	IsBarredFromLeading   bool
	// SuspensionID is not encoded. The receiver derives it from the suspension.State that follows the report.
	SuspensionID suspension.ID
}

// PutReport encodes report.
func PutReport(w *wire.Writer, report Report) {
	w.PutUint(report.Term)
	entrylog.PutID(w, report.Last)
	w.PutBool(report.IsLogDamaged)
	w.PutBool(report.IsBarredFromLeading)
	w.PutBool(report.IsBlank)
}

// ReadReport decodes the output of PutReport, or fails r.
func ReadReport(r *wire.Reader) Report {
	return Report{Term: entrylog.ReadOrdinal(r), Last: entrylog.ReadID(r),
		IsLogDamaged: r.GetBool(), IsBarredFromLeading: r.GetBool(), IsBlank: r.GetBool()}
}

// Member is what a replica knows of the log of another one. A new Member needs a call of DiscardReport.
type Member struct {
	IsVoter bool
	// Report is the member's last one, received at ReportedAt.
	Report     Report
	ReportedAt time.Duration
}

// HasReported reports that the member has answered, or is exempt.
func (m *Member) HasReported() bool { return m.ReportedAt != liveness.DistantPast }

// DiscardReport makes the replica wait for a report of the member.
func (m *Member) DiscardReport() { m.Report, m.ReportedAt = Report{}, liveness.DistantPast }

func (m *Member) getMember() *Member { return m }

// AnyMember is a pointer to a Member, or to a struct that embeds one.
type AnyMember interface{ getMember() *Member }

// HasRequiredReports reports that all members have reported, apart from one voter if mayOmitVoter is set.
func HasRequiredReports[M AnyMember](members []M, mayOmitVoter bool) bool {
	for _, member := range members {
		if m := member.getMember(); !m.HasReported() {
			if !m.IsVoter || !mayOmitVoter {
				return false
			}
			mayOmitVoter = false
		}
	}
	return true
}

// CoversReports reports that a log that ends at last is at least as recent as each reported one.
func CoversReports[M AnyMember](members []M, last entrylog.ID) bool {
	for _, member := range members {
		if !last.IsAtLeast(member.getMember().Report.Last) {
			return false
		}
	}
	return true
}

// CountVoters returns the number of voters whose last report matches.
func CountVoters[M AnyMember](members []M, matches func(Report) bool) (count int) {
	for _, member := range members {
		if m := member.getMember(); m.IsVoter && matches(m.Report) {
			count++
		}
	}
	return count
}
