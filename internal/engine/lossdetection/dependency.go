package lossdetection

import (
	"bytes"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// An entry may depend on committed entries of other groups: a decision on the shards' votes, and an installed write on
// the decision. If only the leader's node had evidence of those, the entry could outlast all that evidence. So:
//
//  1. A frame has a mark for each committed entry that its messages depend on.
//  2. An entry has every mark that its leader's node has received since the previous entry.
//  3. A replica takes the marks in its log as evidence, also those of entries that it has not applied.
//
// A mark that a node only reads in a log is not logged again, so the marks do not spread beyond their dependents.

// recordDependency takes a mark from a frame or from a replica of this node.
func (t *Tracker) recordDependency(group ident.GroupID, m Mark) {
	if m == (Mark{}) {
		return
	}
	t.dependencies = container.Extend(t.dependencies, int(group)+1)
	held := &t.dependencies[group]
	if held.IsSameLeadership(m) {
		held.EntryCount = max(held.EntryCount, m.EntryCount)
		return
	}
	// No leader has checked that m implies held.
	for _, g := range t.guards {
		if g.state == stateServing && g.group != group && *held != (Mark{}) {
			g.proposedMarks.addDisplaced(groupMark{group: group, Mark: *held})
		}
	}
	*held = m
}

// recordOwnDependencies stands in for the frames of the messages that the node sends to itself.
func (t *Tracker) recordOwnDependencies() {
	for _, g := range t.guards {
		if g.state == stateServing {
			t.recordDependency(g.group, g.history.getLastMark())
		}
	}
	for _, group := range t.links.TakeLoopbackAttachments() {
		t.visitAttachedMarks(group, t.recordDependency)
	}
}

// visitAttachedMarks visits marks that cover all entries of group from which the node may have derived a message.
func (t *Tracker) visitAttachedMarks(group ident.GroupID, visit func(ident.GroupID, Mark)) {
	// A coordinator's follower sends outcomes from its applied log.
	if g := t.findGuard(group); g != nil && t.config.Topology.GetGroup(group).Role == topology.RoleCoordinator {
		t.addEvidence(group, g.history.getLastEvidence())
	}
	for _, evidence := range t.listEvidence(group) {
		visit(group, evidence.Mark)
	}
}

// Propose proposes an entry of the machine of group, with the marks that it may depend on.
func (t *Tracker) Propose(group ident.GroupID, data []byte) {
	g := t.findGuard(group)
	if g == nil || g.state != stateServing {
		return
	}
	t.recordOwnDependencies()
	w := &t.entryWriter
	w.Data = append(w.Data[:0], formatTag, entryMarks)
	if hasChanges := g.proposedMarks.encodeChanges(w, t.dependencies, group); hasChanges {
		w.Data = append(w.Data, data...)
		data = w.Data
	}
	if cap(w.Data) > maxIdleEntryBytes {
		w.Data = nil
	}
	g.proposeChangedTime()
	t.host.Propose(group, data)
}

// maxIdleEntryBytes bounds the memory that Tracker.entryWriter keeps between proposals.
const maxIdleEntryBytes = 1 << 20

// cutMarks returns a reader for the marks of an entryMarks, which the machine's entry follows.
func cutMarks(entry []byte) (r wire.Reader, hasMarks bool) {
	r.Data, hasMarks = bytes.CutPrefix(entry, []byte{formatTag, entryMarks})
	return r, hasMarks
}

// isMachineEntry reports whether entry has data of the guarded machine.
func isMachineEntry(entry []byte) bool {
	_, hasMarks := cutMarks(entry)
	return hasMarks || entry[0] != formatTag
}

// addLoggedMark takes a mark in the replica's log or checkpoint as evidence. loggedAt is the last clock reading before it.
func (g *Guard) addLoggedMark(group ident.GroupID, m Mark, loggedAt int64) {
	g.tracker.addEvidence(group, Evidence{Mark: m, ReceivedAt: loggedAt})
}

func (g *Guard) addAppliedMark(group ident.GroupID, m Mark) {
	g.addLoggedMark(group, m, g.history.loggedAt)
}

// collectUnappliedMarks precedes each use of the node's evidence as complete. After a restart, a replica does not know
// that its last entries have committed. A mark proves a commit even if the entry that quotes it never commits.
func (t *Tracker) collectUnappliedMarks() {
	for _, g := range t.guards {
		var table *markTable
		unapplied := history{loggedAt: g.history.loggedAt}
		addMark := func(group ident.GroupID, m Mark) { g.addLoggedMark(group, m, unapplied.loggedAt) }
		// Apply reports a malformed entry.
		for term, entry := range t.host.IterateUnapplied(g.group) {
			if !isMachineEntry(entry) {
				_ = unapplied.applyEntry(term, entry[1:])
			}
			r, hasMarks := cutMarks(entry)
			if !hasMarks {
				continue
			}
			if table == nil {
				table = new(g.appliedMarks)
				table.marks = slices.Clone(table.marks)
			}
			table.applyChanges(term, &r, addMark)
		}
	}
}

// encodeMarkState returns the start of a checkpoint. It has the node's evidence too, because the entries that have
// supplied it may be truncated before the node record is durable.
func (g *Guard) encodeMarkState() []byte {
	w := &wire.Writer{Data: []byte{markStateTag}}
	g.appliedMarks.putTable(w)
	var uncovered []groupMark
	for index := range g.tracker.evidence {
		group := ident.GroupID(index)
		for _, evidence := range g.tracker.listEvidence(group) {
			if group != g.group && !g.appliedMarks.getMark(group).implies(evidence.Mark) {
				uncovered = append(uncovered, groupMark{group: group, Mark: evidence.Mark})
			}
		}
	}
	wire.PutList(w, uncovered, putGroupMark)
	return w.Data
}

// decodeMarkState is the inverse of encodeMarkState. A state below cluster version 9 has no markStateTag.
func decodeMarkState(state []byte) (table markTable, evidence []groupMark, remainder []byte, err error) {
	if len(state) == 0 || state[0] != markStateTag {
		return table, nil, state, nil
	}
	r := &wire.Reader{Data: state[1:]}
	table = readTable(r)
	evidence = append(table.listMarks(), wire.GetList(r, readGroupMark)...)
	return table, evidence, r.Data, r.Err
}
