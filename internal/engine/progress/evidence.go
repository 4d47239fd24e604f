package progress

import (
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// The stored table is evidenceVersion, a list with the Evidence of each group, and the lost nodes that have returned.
	// Version 1 has unused fields after the list.
	evidenceVersion = 2
	// The table is written at most once per minStoreInterval, and a large one at most once per byte and storeDelayPerByte.
	minStoreInterval  = 500 * time.Millisecond
	storeDelayPerByte = 50 * time.Microsecond
)

type evidenceTable struct {
	// evidence is indexed by group.
	evidence    []Evidence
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
	t.evidence = wire.GetList(r, readEvidence)
	if version == evidenceVersion {
		t.readReturns(r)
	}
	return r.Err
}

func (t *Tracker) storeDueEvidence() {
	now := t.config.Clock.GetElapsed()
	if !t.isDirty || now < t.nextStoreAt {
		return
	}
	w := &wire.Writer{Data: []byte{evidenceVersion}}
	wire.PutList(w, t.evidence, putEvidence)
	t.putReturns(w)
	t.host.WriteNodeRecord(w.Data)
	t.isDirty, t.nextStoreAt = false, now+max(minStoreInterval, time.Duration(len(w.Data))*storeDelayPerByte)
}

func (t *Tracker) getEvidence(group ident.GroupID) *Evidence {
	if int(group) >= len(t.evidence) {
		t.evidence = container.Extend(t.evidence, int(group)+1)
	}
	return &t.evidence[group]
}

func (t *Tracker) setEvidence(group ident.GroupID, m Mark) {
	if held := t.getEvidence(group); held.Mark != m {
		*held = Evidence{Mark: m, ReceivedAt: t.getWallSeconds()}
		t.isDirty = true
	}
}

// handleMark handles the mark of a leader that serves.
func (t *Tracker) handleMark(leader ident.NodeID, group ident.GroupID, current Mark) {
	switch held := t.getEvidence(group).Mark; {
	case held != (Mark{}) && !held.isSameLeadership(current):
		t.sendEvidence(leader, group, current.Nonce, *t.getEvidence(group))
		return
	case current.isAfter(held):
		t.setEvidence(group, current)
	}
	// A leader reports no loss on the evidence of a removed node, so its mark does not show that it has that node's commits.
	g := t.findGuard(group)
	if !t.config.Topology.GetNode(t.config.Self).IsRemoved {
		t.host.ConfirmDescriptor(group, leader)
	} else if g != nil && g.needsHistoryCheck() {
		t.sendEvidence(leader, group, current.Nonce, Evidence{Mark: g.history.getLastMark(), ReceivedAt: g.history.loggedAt})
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
	if t.getEvidence(group).Mark == checked {
		t.setEvidence(group, current)
	}
	if g := t.findGuard(group); g != nil && g.needsHistoryCheck() {
		g.isHistoryContained = g.history.getLastMark() == checked && t.getEvidence(group).isSameLeadership(current)
	}
	term := t.host.GetDivergentTerm(group)
	if term != 0 && term == current.Term && t.findGuard(group).history.getLastMark() == checked {
		t.host.DiscardReplica(group)
	}
}
