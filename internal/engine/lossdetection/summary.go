package lossdetection

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// LogSummary describes the whole log of a replica, with the entries that are not applied.
type LogSummary struct {
	// HasData reports that the log or the checkpoint has an entry of a leader that served.
	HasData bool
	// HasMarks reports an entry with marks of other groups. Every later entry of any group has the marks that it depends on.
	HasMarks bool `json:",omitzero"`
	// Leaderships has the last mark of each leader that served from MinTerm on.
	Leaderships []Mark
	MinTerm     uint64
	// Applied is the last mark that is known to be committed, with the last wall clock reading before it.
	Applied Evidence
	// Loss is the loss that the applied log records, or zero.
	Loss Loss
}

// GetLastMark ignores the entries of leaders that did not serve, which make a log longer and add no commit.
func (s *LogSummary) GetLastMark() Mark { return (&history{leaderships: s.Leaderships}).getLastMark() }

// CountMissing returns the number of entries of the leadership of m, up to m, that the log lacks.
func (s *LogSummary) CountMissing(m Mark) uint64 {
	return (&history{leaderships: s.Leaderships, minTerm: s.MinTerm}).countMissing(m)
}

// SummarizeLog describes the replica of a hosted group.
func (t *Tracker) SummarizeLog(group ident.GroupID) LogSummary {
	g := t.findGuard(group)
	logged, hasData, hasMarks := g.history, g.hasMachineData, g.appliedMarks.term != 0
	logged.leaderships = slices.Clone(logged.leaderships)
	for term, data := range t.host.IterateUnapplied(group) {
		if isMachineEntry(data) {
			logged.countEntry()
			_, isMarked := cutMarks(data)
			hasData, hasMarks = true, hasMarks || isMarked
		} else {
			// Apply reports a malformed entry.
			_ = logged.applyEntry(term, data[1:])
		}
	}
	return LogSummary{
		HasData: hasData || logged.loggedAt != 0, HasMarks: hasMarks, Leaderships: logged.leaderships, Loss: g.history.loss,
		MinTerm: max(logged.minTerm, t.host.GetDescriptor(group).MinTerm),
		Applied: g.history.getLastEvidence(),
	}
}

// HasVerifiedLog reports that the replica of a hosted group has had all entries of a serving leader since its start.
func (t *Tracker) HasVerifiedLog(group ident.GroupID) bool {
	g := t.findGuard(group)
	g.advanceContinuity()
	return g.continuity.isEstablished
}

// ListAllEvidence returns what the node knows of the progress of each group, in the order of the topology.
func (t *Tracker) ListAllEvidence() (evidence [][]Evidence) {
	t.collectUnappliedMarks()
	for _, group := range t.config.Topology.Groups {
		evidence = append(evidence, t.listEvidence(group.ID))
	}
	return evidence
}
