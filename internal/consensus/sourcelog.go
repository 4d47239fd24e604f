package consensus

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// maxSourceTerms bounds sourceLog.termEnds.
const maxSourceTerms = 4

// sourceLog describes the log from which an operator has forced generation. It depends on no clock, so any node may
// pass it on. The zero value describes none.
type sourceLog struct {
	generation, replicaGeneration uint64
	// termEnds has the last entry of each of the latest terms.
	termEnds []entryID
}

// recordSourceLog precedes the adoption of generation, which an operator has forced from this replica.
func (g *group) recordSourceLog(generation uint64) {
	e := g.directoryEntry
	if !g.hasComparableLog() {
		return
	}
	termEnds := []entryID{g.log.getLastID()}
	for index := g.log.getLastIndex(); index > g.log.base.index && len(termEnds) < maxSourceTerms; index-- {
		if id := g.log.getID(index - 1); id.term != termEnds[len(termEnds)-1].term {
			termEnds = append(termEnds, id)
		}
	}
	e.sourceLog = sourceLog{generation: generation, replicaGeneration: e.getReplicaGeneration(), termEnds: termEnds}
	g.host.hasChangedSourceLogs = true
}

// hasComparableLog reports that the log ends where the replica's data ends, and that its generation is known.
func (g *group) hasComparableLog() bool {
	e := g.directoryEntry
	return !e.isGenerationUnknown && e.damage.getReason() == "" && g.detached == nil && !g.isInstallingSnapshot() && g.divergentTerm == 0
}

// isContainedInSource reports that the source of the group's generation had every served entry of this superseded replica.
func (g *group) isContainedInSource() bool {
	e, source := g.directoryEntry, &g.directoryEntry.sourceLog
	if source.generation != e.descriptor.Generation || source.replicaGeneration != e.getReplicaGeneration() || !g.hasComparableLog() {
		return false
	}
	index := g.log.getLastIndex()
	for index > g.log.base.index && !g.host.isServedEntry(g.log.getEntry(index).Data) {
		index--
	}
	last := g.log.getID(index)
	return slices.ContainsFunc(source.termEnds, func(end entryID) bool { return end.term == last.term && end.index >= last.index })
}

// releaseContainedReplica overrides every conflict that a date has caused.
func (h *Host) releaseContainedReplica(e *directoryEntry) {
	if g := h.groupsByID[e.id]; g == nil || !e.mayHaveNeededCommits() || h.isRecoveryPending(e) || !g.isContainedInSource() {
		return
	}
	e.superseded.isConflicting, e.superseded.isGivenUp = false, true
	h.saveEntry(e)
	h.markUnsettled(e)
}

// sendSourceLogs precedes the descriptors of entries, so that their receiver reports no conflict in between.
func (h *Host) sendSourceLogs(to ident.NodeID, entries []*directoryEntry) {
	if !slices.ContainsFunc(entries, (*directoryEntry).hasSourceLog) {
		return
	}
	w := h.beginPayload(kindSourceLogs)
	for _, e := range entries {
		e.putSourceLog(w)
	}
	h.config.Send(to, w.Data, false)
}

func (e *directoryEntry) hasSourceLog() bool { return e.sourceLog.generation != 0 }

func (e *directoryEntry) putSourceLog(w *wire.Writer) {
	if e.hasSourceLog() {
		w.PutUint32(uint32(e.id))
		w.PutUint(e.sourceLog.generation)
		w.PutUint(e.sourceLog.replicaGeneration)
		wire.PutList(w, e.sourceLog.termEnds, putEntryID)
	}
}

// HasChangedSourceLogs reports whether the caller's node record needs a PutSourceLogs.
func (h *Host) HasChangedSourceLogs() bool { return h.hasChangedSourceLogs }

// PutSourceLogs encodes, for the end of the caller's node record, the log positions from which hosted groups were recovered.
func (h *Host) PutSourceLogs(w *wire.Writer) {
	for _, g := range h.groups {
		g.directoryEntry.putSourceLog(w)
	}
	h.hasChangedSourceLogs = false
}

// ReadSourceLogs reads the result of PutSourceLogs, or a kindSourceLogs, to the end of r.
func (h *Host) ReadSourceLogs(r *wire.Reader) {
	for r.HasMore() {
		e := h.directory.findEntry(ident.GroupID(r.GetUint32()))
		source := sourceLog{generation: r.GetUint(), replicaGeneration: r.GetUint(), termEnds: wire.GetList(r, getEntryID)}
		if r.Err == nil && e != nil && source.generation > e.sourceLog.generation {
			e.sourceLog, h.hasChangedSourceLogs = source, true
		}
	}
}
