package lossdetection

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A leader without a continuous voter waits for every node, so one dead machine would stop each group after a power
// failure. A node therefore stores that a silent node without replicas is absent, and sends it no mark until it hears
// from it. Its disk then has everything that it has told the absent node, because the node record follows those entries
// in the write-ahead log. A leader does not wait for a node that it and all the others have stored as absent.
//
// Old disks can have an absence that has ended since. So a node that has heard the return stores the next absence only
// with later marks of the groups whose fixed witness it is.
//
// An added node needs no silence to be absent before its first frame. Any mark since this process started is later than
// what an earlier process may have heard from it.

const (
	// A node without replicas is absent after a silence of Config.ReplacementDelay, within these bounds, so that the absence
	// follows its last replacement. A node probes it from half that time.
	minAbsenceDelay, maxAbsenceDelay = 3 * time.Second, 10 * time.Second
	// absenceTickCount is the number of calls of Tracker.RunTimers between two searches for absent nodes.
	absenceTickCount = 10
)

// recordAbsences starts and ends absences. It starts none while a replica may have an old disk, which may have forgotten
// what it told a silent node.
func (t *Tracker) recordAbsences() {
	if t.tickCount%absenceTickCount != 0 && !t.hasAddedNode {
		return
	}
	t.hasAddedNode = false
	hasReplica := make([]bool, len(t.peers))
	for index := range t.config.Topology.Groups {
		for _, node := range t.config.Topology.Groups[index].Descriptor.ListMembers() {
			if int(node) < len(hasReplica) {
				hasReplica[node] = true
				// Its entries may depend on this node's messages, so it needs their marks.
				t.endAbsence(node)
			}
		}
	}
	isUnverified := func(g *Guard) bool {
		return t.host.GetDescriptor(g.group).HasVoter(t.config.Self) && !g.isContinuous()
	}
	if slices.ContainsFunc(t.guards, isUnverified) {
		return
	}
	now, absenceDelay := t.config.Clock.GetElapsed(), min(max(t.config.ReplacementDelay, minAbsenceDelay), maxAbsenceDelay)
	for _, node := range t.members {
		switch lastReceivedAt := t.peers[node].lastReceivedAt; {
		case hasReplica[node] || t.isAbsent(node) || t.isExcludedWitness(node):
		case t.peers[node].isUnstarted && t.hasMarksSince(t.startedAt):
			t.absentNodes, t.isDirty, t.nextStoreAt = append(t.absentNodes, node), true, 0
		case now-lastReceivedAt >= absenceDelay && t.hasMarksSince(lastReceivedAt+absenceDelay/2):
			t.absentNodes, t.isDirty = append(t.absentNodes, node), true
		case now-lastReceivedAt >= absenceDelay/2 && t.isLinked(node):
			t.host.ProbeNode(node)
		}
	}
}

// hasMarksSince reports that each group with this node as a fixed witness has sent a mark since the local time start.
// Such a mark covers all that a node which failed before start has heard of the group.
func (t *Tracker) hasMarksSince(start time.Duration) bool {
	for _, group := range t.config.Topology.Groups {
		if int(group.ID) < len(t.markReceivedAt) && t.markReceivedAt[group.ID] > start {
			continue
		}
		for index := range fixedWitnessCount {
			if t.getFixedWitness(group.ID, index) == t.config.Self {
				return false
			}
		}
	}
	return true
}

// recordMarkReceipt follows each mark of a leader that serves.
func (t *Tracker) recordMarkReceipt(group ident.GroupID) {
	t.markReceivedAt = container.Extend(t.markReceivedAt, int(group)+1)
	t.markReceivedAt[group] = t.config.Clock.GetElapsed()
}

func (t *Tracker) isAbsent(node ident.NodeID) bool { return slices.Contains(t.absentNodes, node) }

// recordPresence follows each frame of node.
func (t *Tracker) recordPresence(node ident.NodeID) {
	t.peers[node].lastReceivedAt, t.peers[node].isUnstarted = t.config.Clock.GetElapsed(), false
	t.endAbsence(node)
}

// endAbsence logs the end before any entry that node could hear of.
func (t *Tracker) endAbsence(node ident.NodeID) {
	if index := slices.Index(t.absentNodes, node); index >= 0 {
		t.absentNodes, t.isDirty, t.nextStoreAt = slices.Delete(t.absentNodes, index, index+1), true, 0
		t.storeDueEvidence()
	}
}

// intersectAbsences precedes the answer of a witness that has stored absentNodes.
func (g *Guard) intersectAbsences(absentNodes []ident.NodeID) {
	g.absentNodes = slices.DeleteFunc(g.absentNodes, func(node ident.NodeID) bool { return !slices.Contains(absentNodes, node) })
}

// listRequiredWitnesses returns the nodes that have not answered, without those that every answer has named as absent.
// The slice is shared.
func (g *Guard) listRequiredWitnesses() []ident.NodeID {
	g.intersectAbsences(g.tracker.absentNodes)
	if len(g.absentNodes) == 0 {
		return g.unanswered
	}
	return slices.DeleteFunc(slices.Clone(g.unanswered), func(node ident.NodeID) bool { return slices.Contains(g.absentNodes, node) })
}
