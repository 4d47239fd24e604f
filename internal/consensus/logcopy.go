package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/consensus/liveness"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A learner may hold the most recent log that a restarted voter has heard of. The voter then votes for no other
// log, and the learner cannot campaign. So the voter copies that log (rule N3), in parts and in order. Each
// state in between is a prefix of the learner's log, and the voter acknowledges none of it to anyone.
// The same holds for the log of a voter that damage bars from leading. It sends no snapshot, so the learners
// supply what its log no longer has.

// findLogSource returns the member whose log this replica must copy, or nil.
func (g *group) findLogSource() (source *member) {
	if g.node == nil || g.leader != 0 || !g.isVoter() || g.coversReports(g.log.GetLastID()) {
		return nil
	}
	for _, m := range g.members {
		if !g.hasRecentReport(m) || !g.coversReports(m.Report.Last) {
			continue
		}
		if m.IsVoter && !m.Report.IsBarredFromLeading {
			return nil
		}
		source = m
	}
	return source
}

func (g *group) hasRecentReport(m *member) bool {
	return g.host.now-m.ReportedAt <= liveness.AnsweringTimeouts*g.host.config.ElectionTimeout
}

// coversReports reports that a log that ends at last needs no copy. A recovered replica needs one only to win the
// vote of a member that cannot lead.
func (g *group) coversReports(last entrylog.ID) bool {
	return g.mayVoteFor(last) && !slices.ContainsFunc(g.members, func(m *member) bool {
		return m.IsVoter && m.Report.IsBarredFromLeading && g.hasRecentReport(m) && !last.IsAtLeast(m.Report.Last)
	})
}

// announceLog sends the report of a voter that cannot lead, because a recovered member requests none.
func (g *group) announceLog(m *member, candidate entrylog.ID) {
	if g.isVoter() && g.isCheckpointDamaged() && !candidate.IsAtLeast(g.log.GetLastID()) {
		g.sendPositionReport(m)
	}
}

func (g *group) requestLogCopy() {
	source := g.findLogSource()
	if source == nil {
		return
	}
	g.raiseTerm(source.Report.Term)
	if g.inbound == nil {
		// The transfer IDs of a learner and of the term's leader have no order.
		g.lastTransferID = transferID{}
	}
	committed := g.log.GetID(g.commitIndex)
	if copied := g.recovery.Copied; copied.Index < committed.Index || !g.log.ContainsEntry(copied) {
		g.recovery.Copied = committed
	}
	g.sendLogRequest(source, committed, g.recovery.Copied)
	for _, m := range g.members {
		if isPrefixSource(m, source) {
			g.sendLogRequest(m, committed, g.log.GetLastID())
		}
	}
}

// isPrefixSource reports whether m may have to supply the start of the log of source, which may be nil.
func isPrefixSource(m, source *member) bool {
	return source != nil && source != m && source.Report.IsBarredFromLeading && !m.IsVoter
}

func (g *group) sendLogRequest(m *member, committed, previous entrylog.ID) {
	w := g.beginMessage(m, kindLogRequest)
	w.PutUint(g.term)
	entrylog.PutID(w, committed)
	entrylog.PutID(w, previous)
	g.sendMessage(m, false)
}

func (g *group) raiseTerm(term uint64) {
	if term > g.term {
		g.stopNode()
		g.term = term
		g.writeRecord(nil)
		g.startNode()
	}
}

func (g *group) handleLogRequest(m *member, r *wire.Reader) {
	term, committed, previous := entrylog.ReadOrdinal(r), entrylog.ReadID(r), entrylog.ReadID(r)
	g.processReady()
	if r.Err != nil || g.node == nil || g.isVoter() && !g.isBarredFromLeading() || g.leader != 0 {
		return
	}
	g.raiseTerm(term)
	if !g.log.ContainsEntry(previous) {
		previous = committed
	}
	if previous.Index < g.log.Base.Index && !g.maySendCopySnapshot() {
		// The member may have the entry without knowing that it is committed.
		previous = g.log.Base
	}
	// advanceLogCopies sends a snapshot if the entry after previous is no longer in memory.
	m.isCopyingLog, m.matchIndex, m.nextIndex, m.lastReceivedAt = true, committed.Index, previous.Index+1, g.host.now
	isRepeat := previous == m.copiedAfter && g.host.now-m.sentAt < g.host.config.ElectionTimeout
	if isRepeat || g.getUnsentBytes(m) > 0 || !g.log.ContainsEntry(previous) {
		return
	}
	entries, err := raftStorage{g}.Entries(previous.Index+1, g.log.GetLastIndex()+1, maxAppendBytes)
	if err != nil {
		return
	}
	m.copiedAfter, m.sentAt = previous, g.host.now
	w := g.beginMessage(m, kindLogEntries)
	entrylog.PutID(w, g.log.GetLastID())
	entrylog.PutID(w, previous)
	w.PutUint(g.commitIndex)
	encodeEntries(w, entries)
	g.sendData(m, false, false)
}

// maySendCopySnapshot is false for a voter, whose snapshot would pass for that of a leader.
func (g *group) maySendCopySnapshot() bool { return !g.isVoter() && !g.isCheckpointDamaged() }

// advanceLogCopies runs on a replica that does not lead.
func (g *group) advanceLogCopies() {
	for _, m := range g.members {
		m.isCopyingLog = m.isCopyingLog && g.leader == 0 && g.isReachable(m)
		if m.isCopyingLog && g.maySendCopySnapshot() {
			g.advanceTransfer(m)
		} else {
			g.stopTransfer(m)
		}
	}
}

func (g *group) handleLogEntries(m *member, r *wire.Reader) {
	sourceLast, previous, commitIndex := entrylog.ReadID(r), entrylog.ReadID(r), entrylog.ReadOrdinal(r)
	g.processReady()
	entries := decodeEntries(r, previous, g.term)
	if r.Err != nil || len(entries) == 0 || !g.log.ContainsEntry(previous) {
		return
	}
	source := g.findLogSource()
	if isPrefixSource(m, source) {
		g.extendPrefix(entries, commitIndex)
	}
	// The message may be from before the source's log became the most recent one.
	if source != m || !g.coversReports(sourceLast) {
		return
	}
	last := entries[len(entries)-1]
	entries = g.skipContainedEntries(entries)
	if len(entries) > 0 && entries[0].GetIndex() <= g.commitIndex {
		return
	}
	g.storeCopiedEntries(entries, min(commitIndex, last.GetIndex()))
	g.recovery.Copied = entrylog.ID{Term: last.GetTerm(), Index: last.GetIndex()}
	g.requestLogCopy()
}

// extendPrefix stores entries of a log that need not be the most recent one, so only a committed entry replaces another.
func (g *group) extendPrefix(entries []*raftpb.Entry, commitIndex uint64) {
	entries = g.skipContainedEntries(entries)
	if len(entries) == 0 {
		return
	}
	firstIndex, lastIndex := entries[0].GetIndex(), entries[len(entries)-1].GetIndex()
	if firstIndex > g.log.GetLastIndex() || g.commitIndex < firstIndex && firstIndex <= commitIndex {
		g.storeCopiedEntries(entries, min(commitIndex, lastIndex))
		g.requestLogCopy()
	}
}

func (g *group) skipContainedEntries(entries []*raftpb.Entry) []*raftpb.Entry {
	for len(entries) > 0 && g.log.ContainsEntry(entrylog.ID{Term: entries[0].GetTerm(), Index: entries[0].GetIndex()}) {
		entries = entries[1:]
	}
	return entries
}

// storeCopiedEntries bypasses the library, which accepts entries only from a leader.
func (g *group) storeCopiedEntries(entries []*raftpb.Entry, commitIndex uint64) {
	g.stopNode()
	g.commitIndex = max(g.commitIndex, commitIndex)
	g.writeRecord(entries)
	g.startNode()
}
