package lossdetection

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// The stored table is evidenceVersion, a list with the Evidence of each group, the lost nodes that have returned,
	// and the absent nodes. Version 2 lacks the last, and version 1 has unused fields after the list.
	evidenceVersion = 3
	// The table is written at most once per minStoreInterval, and a large one at most once per byte and storeDelayPerByte.
	minStoreInterval  = 500 * time.Millisecond
	storeDelayPerByte = 50 * time.Microsecond
	// maxPendingCount bounds groupEvidence.pending. Above it the node forgets the mark with the lowest term.
	maxPendingCount = 8
)

// groupEvidence has one mark for each leadership of a group that no later leader has checked.
type groupEvidence struct {
	// Evidence is the first one, which the node record has.
	Evidence
	// pending has the others. Those that an entry depends on are durable in that entry's group.
	pending []Evidence
}

type evidenceTable struct {
	// evidence is indexed by group.
	evidence    []groupEvidence
	isDirty     bool
	nextStoreAt time.Duration
}

func (t *Tracker) loadEvidence() error {
	r := &wire.Reader{Data: t.host.GetNodeRecord()}
	if !r.HasMore() {
		return nil
	}
	version := r.GetByte()
	if version == 0 || version > evidenceVersion {
		return fmt.Errorf("format version is %d, expected %d", version, evidenceVersion)
	}
	// The replicas have already added the marks in their logs.
	for index, stored := range wire.GetList(r, readEvidence) {
		group := ident.GroupID(index)
		logged := t.listEvidence(group)
		*t.getEvidence(group) = groupEvidence{Evidence: stored}
		for _, evidence := range logged {
			t.addEvidence(group, evidence)
		}
	}
	if version >= 2 {
		t.readReturns(r)
	}
	if version >= 3 {
		t.absentNodes = topology.GetNodes(r)
	}
	return r.Err
}

func (t *Tracker) storeDueEvidence() {
	now := t.config.Clock.GetElapsed()
	if !t.isDirty || now < t.nextStoreAt {
		return
	}
	w := &wire.Writer{Data: []byte{evidenceVersion}}
	wire.PutList(w, t.evidence, func(w *wire.Writer, e groupEvidence) { putEvidence(w, e.Evidence) })
	t.putReturns(w)
	topology.PutNodes(w, t.absentNodes)
	t.host.WriteNodeRecord(w.Data)
	t.isDirty, t.nextStoreAt = false, now+max(minStoreInterval, time.Duration(len(w.Data))*storeDelayPerByte)
}

func (t *Tracker) getEvidence(group ident.GroupID) *groupEvidence {
	if int(group) >= len(t.evidence) {
		t.evidence = container.Extend(t.evidence, int(group)+1)
	}
	return &t.evidence[group]
}

// listEvidence returns a copy of the marks of group that the node holds.
func (t *Tracker) listEvidence(group ident.GroupID) []Evidence {
	held := t.getEvidence(group)
	if held.Mark == (Mark{}) {
		return nil
	}
	return append([]Evidence{held.Evidence}, held.pending...)
}

// addEvidence replaces only an earlier mark of the same leadership.
func (t *Tracker) addEvidence(group ident.GroupID, evidence Evidence) {
	held := t.getEvidence(group)
	if evidence.Mark == (Mark{}) || held.implies(evidence.Mark) {
		return
	}
	if held.Mark == (Mark{}) || held.IsSameLeadership(evidence.Mark) {
		held.Evidence, t.isDirty = Evidence{Mark: evidence.Mark, ReceivedAt: max(held.ReceivedAt, evidence.ReceivedAt)}, true
		return
	}
	switch index := slices.IndexFunc(held.pending, func(e Evidence) bool { return e.IsSameLeadership(evidence.Mark) }); {
	case index < 0:
		held.pending = append(held.pending, evidence)
		slices.SortStableFunc(held.pending, func(left, right Evidence) int { return CompareMarks(left.Mark, right.Mark) })
		held.pending = held.pending[max(len(held.pending)-maxPendingCount, 0):]
	case evidence.isAfter(held.pending[index].Mark):
		held.pending[index] = evidence
	}
}

// setEvidence replaces the first mark of group by that of a leader which has checked it.
func (t *Tracker) setEvidence(group ident.GroupID, m Mark) {
	held := t.getEvidence(group)
	if held.implies(m) {
		return
	}
	pending := held.pending
	*held, t.isDirty = groupEvidence{Evidence: Evidence{Mark: m, ReceivedAt: t.getWallSeconds()}}, true
	for _, evidence := range pending {
		t.addEvidence(group, evidence)
	}
}

// handleDependency handles any mark in a frame.
func (t *Tracker) handleDependency(group ident.GroupID, m Mark) {
	t.recordDependency(group, m)
	if !t.getEvidence(group).implies(m) {
		t.addEvidence(group, Evidence{Mark: m, ReceivedAt: t.getWallSeconds()})
	}
}

// handleMark handles the mark of a leader that serves.
func (t *Tracker) handleMark(leader ident.NodeID, group ident.GroupID, current Mark) {
	t.handleDependency(group, current)
	t.recordMarkReceipt(group)
	t.sendPendingEvidence(leader, group, current.Nonce)
	held := t.getEvidence(group)
	if !held.IsSameLeadership(current) {
		t.sendEvidence(leader, group, current.Nonce, held.Evidence)
		return
	}
	if len(held.pending) > 0 {
		return
	}
	// A leader reports no loss on the evidence of a removed node, so its mark does not show that it has that node's commits.
	g := t.findGuard(group)
	if !t.config.Topology.GetNode(t.config.Self).IsRemoved {
		t.host.ConfirmDescriptor(group, leader)
	} else if g != nil && g.needsHistoryCheck() {
		t.sendEvidence(leader, group, current.Nonce, g.history.getLastEvidence())
	}
	if g != nil {
		g.needsEvidence = false
		g.sendIncarnations(leader)
		g.recordServingMark(current)
	}
}

// needsHistoryCheck reports that a removed node keeps the replica until a leader has found its last mark.
func (g *Guard) needsHistoryCheck() bool {
	t := g.tracker
	return t.config.Topology.GetNode(t.config.Self).IsRemoved && !g.isHistoryContained && !t.host.GetDescriptor(g.group).HasMember(t.config.Self)
}

// handleReplacement handles a leader's statement that its history has checked and ends at current.
func (t *Tracker) handleReplacement(group ident.GroupID, checked, current Mark) {
	if held := t.getEvidence(group); held.Mark == checked {
		t.setEvidence(group, current)
	} else {
		held.pending = slices.DeleteFunc(held.pending, func(e Evidence) bool { return e.Mark == checked })
		t.addEvidence(group, Evidence{Mark: current, ReceivedAt: t.getWallSeconds()})
	}
	if g := t.findGuard(group); g != nil && g.needsHistoryCheck() {
		g.isHistoryContained = g.history.getLastMark() == checked && t.getEvidence(group).IsSameLeadership(current)
	}
	term := t.host.GetDivergentTerm(group)
	if term != 0 && term == current.Term && t.findGuard(group).history.getLastMark() == checked {
		t.host.DiscardReplica(group)
	}
}
