package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A learner may hold the most recent log that a restarted voter has heard of. The voter then votes for no other
// log, and the learner cannot campaign. So the voter copies that log (rule N3), in parts and in order. Each
// state in between is a prefix of the learner's log, and the voter acknowledges none of it to anyone.
// The same holds for the log of a voter that damage bars from leading. It sends no snapshot, so the learners
// supply what its log no longer has.

// findLogSource returns the member whose log this replica must copy, or nil.
func (g *group) findLogSource() (source *member) {
	if g.node == nil || g.leader != 0 || !g.isVoter() || g.coversReports(g.log.getLastID()) {
		return nil
	}
	for _, m := range g.members {
		if !g.hasRecentReport(m) || !g.coversReports(m.report.last) {
			continue
		}
		if m.isVoter && !m.report.isBarredFromLeading {
			return nil
		}
		source = m
	}
	return source
}

func (g *group) hasRecentReport(m *member) bool {
	return g.host.now-m.reportedAt <= answeringTimeouts*g.host.config.ElectionTimeout
}

// coversReports reports that a log that ends at last needs no copy. A recovered replica needs one only to win the
// vote of a member that cannot lead.
func (g *group) coversReports(last entryID) bool {
	return g.mayVoteFor(last) && !slices.ContainsFunc(g.members, func(m *member) bool {
		return m.isVoter && m.report.isBarredFromLeading && g.hasRecentReport(m) && !last.isAtLeast(m.report.last)
	})
}

// announceLog sends the report of a voter that cannot lead, because a recovered member requests none.
func (g *group) announceLog(m *member, candidate entryID) {
	if g.isVoter() && g.isCheckpointDamaged() && !candidate.isAtLeast(g.log.getLastID()) {
		g.sendPositionReport(m)
	}
}

func (g *group) requestLogCopy() {
	source := g.findLogSource()
	if source == nil {
		return
	}
	g.raiseTerm(source.report.term)
	if g.inbound == nil {
		// The transfer IDs of a learner and of the term's leader have no order.
		g.lastTransferID = transferID{}
	}
	committed := g.log.getID(g.commitIndex)
	if copied := g.recovery.copied; copied.index < committed.index || !g.log.containsEntry(copied) {
		g.recovery.copied = committed
	}
	g.sendLogRequest(source, committed, g.recovery.copied)
	for _, m := range g.members {
		if isPrefixSource(m, source) {
			g.sendLogRequest(m, committed, g.log.getLastID())
		}
	}
}

// isPrefixSource reports whether m may have to supply the start of the log of source, which may be nil.
func isPrefixSource(m, source *member) bool {
	return source != nil && source != m && source.report.isBarredFromLeading && !m.isVoter
}

func (g *group) sendLogRequest(m *member, committed, previous entryID) {
	w := g.beginMessage(m, kindLogRequest)
	w.PutUint(g.term)
	putEntryID(w, committed)
	putEntryID(w, previous)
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
	term, committed, previous := getOrdinal(r), getEntryID(r), getEntryID(r)
	g.processReady()
	if r.Err != nil || g.node == nil || g.isVoter() && !g.isBarredFromLeading() || g.leader != 0 {
		return
	}
	g.raiseTerm(term)
	if !g.log.containsEntry(previous) {
		previous = committed
	}
	if previous.index < g.log.base.index && !g.maySendCopySnapshot() {
		// The member may have the entry without knowing that it is committed.
		previous = g.log.base
	}
	// advanceLogCopies sends a snapshot if the entry after previous is no longer in memory.
	m.isCopyingLog, m.matchIndex, m.nextIndex, m.heardAt = true, committed.index, previous.index+1, g.host.now
	isRepeat := previous == m.copiedAfter && g.host.now-m.sentAt < g.host.config.ElectionTimeout
	if isRepeat || g.getUnsentBytes(m) > 0 || !g.log.containsEntry(previous) {
		return
	}
	entries, err := raftStorage{g}.Entries(previous.index+1, g.log.getLastIndex()+1, maxAppendBytes)
	if err != nil {
		return
	}
	m.copiedAfter, m.sentAt = previous, g.host.now
	w := g.beginMessage(m, kindLogEntries)
	putEntryID(w, g.log.getLastID())
	putEntryID(w, previous)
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
	sourceLast, previous, commitIndex := getEntryID(r), getEntryID(r), getOrdinal(r)
	g.processReady()
	entries := decodeEntries(r, previous, g.term)
	if r.Err != nil || len(entries) == 0 || !g.log.containsEntry(previous) {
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
	g.recovery.copied = entryID{term: last.GetTerm(), index: last.GetIndex()}
	g.requestLogCopy()
}

// extendPrefix stores entries of a log that need not be the most recent one, so only a committed entry replaces another.
func (g *group) extendPrefix(entries []*raftpb.Entry, commitIndex uint64) {
	entries = g.skipContainedEntries(entries)
	if len(entries) == 0 {
		return
	}
	firstIndex, lastIndex := entries[0].GetIndex(), entries[len(entries)-1].GetIndex()
	if firstIndex > g.log.getLastIndex() || g.commitIndex < firstIndex && firstIndex <= commitIndex {
		g.storeCopiedEntries(entries, min(commitIndex, lastIndex))
		g.requestLogCopy()
	}
}

func (g *group) skipContainedEntries(entries []*raftpb.Entry) []*raftpb.Entry {
	for len(entries) > 0 && g.log.containsEntry(entryID{term: entries[0].GetTerm(), index: entries[0].GetIndex()}) {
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
