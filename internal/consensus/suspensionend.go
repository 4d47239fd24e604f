package consensus

import (
	"github.com/galloway-freight/fencetx/internal/consensus/incarnation"
	"github.com/galloway-freight/fencetx/internal/consensus/suspension"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// One exchange stores the end of a suspension at another node, and asks whether that node has one. The query and the
// answer each have the sender's process, its incarnation IDs and its State.Ended. The receiver of a query stores the
// IDs first, so an answer that shows no end also bars every earlier process of the asking node from storing one there.

func (h *Host) sendSuspensionEnd(to ident.NodeID, kind messageKind, id ident.GroupID) {
	w := h.beginPayload(kind)
	w.PutUint32(uint32(id))
	w.PutFixed(h.incarnation)
	incarnation.PutVector(w, h.incarnations.table[id])
	suspension.PutID(w, h.incarnations.suspensions[id].Ended)
	h.config.Send(to, w.Data, true)
}

// queryWitnesses requires that the replica's state is durable.
func (g *group) queryWitnesses(s *suspension.Suspension) {
	for _, witness := range s.Witnesses {
		g.host.sendSuspensionEnd(witness, kindEndQuery, g.id)
	}
}

// repairWitnesses repeats ended to the witnesses of the open suspension s, whose disks may have been replaced. The node
// of s may have missed that end, and would then report the earlier suspension as effective.
func (g *group) repairWitnesses(s *suspension.Suspension, ended suspension.ID) {
	if h := g.host; ended != (suspension.ID{}) && h.now >= g.suspension.nextRepairAt {
		g.suspension.nextRepairAt = h.now + suspensionTimeouts*h.config.ElectionTimeout
		g.queryWitnesses(s)
	}
}

// confirmSuspensionEnd requires that the end of s is durable. Before the replica joins Raft, no member may know its
// incarnation ID, and a witness that stored it would stop a successor with an old disk.
func (g *group) confirmSuspensionEnd(s *suspension.Suspension) {
	if !g.recovery.HasJoined() {
		return
	}
	hasEnd := func(ended suspension.ID) bool { return !s.ID.IsAbove(ended) }
	if hasEnd(g.suspension.storedEnds[s.Partner]) || g.hasWitnessMajority(s, hasEnd) {
		g.logger.Info("the suspension of a voter has ended", "voter", s.Node)
		g.storeSuspensionState(suspension.State{Ended: g.getSuspensionState().Ended})
		return
	}
	g.host.sendSuspensionEnd(s.Partner, kindEndQuery, g.id)
	g.queryWitnesses(s)
}

// hasWitnessMajority reports that the answers of most witnesses of s match.
func (g *group) hasWitnessMajority(s *suspension.Suspension, matches func(ended suspension.ID) bool) bool {
	count := 0
	for _, witness := range s.Witnesses {
		if ended, hasAnswered := g.suspension.storedEnds[witness]; hasAnswered && matches(ended) {
			count++
		}
	}
	return 2*count > len(s.Witnesses)
}

// endMessage is a kindEndQuery or a kindEndAnswer.
type endMessage struct {
	group   ident.GroupID
	process uint64
	vector  incarnation.Vector
	ended   suspension.ID
}

func (h *Host) handleEndMessage(from ident.NodeID, kind messageKind, r *wire.Reader) {
	message := endMessage{group: ident.GroupID(r.GetUint32()), process: r.GetFixed(), vector: incarnation.ReadVector(r), ended: suspension.ReadID(r)}
	if r.Err != nil || h.directory.FindEntry(message.group) == nil {
		return
	}
	g := h.groupsByID[message.group]
	if g != nil {
		g.ensureIncarnation()
		g.mergeVector(message.vector)
	}
	if kind == kindEndQuery {
		h.handleEndQuery(from, g, message)
	} else if g != nil {
		g.handleEndAnswer(from, message)
	}
}

// handleEndQuery answers only once the node's state is durable, so the sender repeats its query. g may be nil.
func (h *Host) handleEndQuery(from ident.NodeID, g *group, query endMessage) {
	log := &h.incarnations
	if g != nil {
		g.storeSuspensionEnd(query.ended)
	} else {
		state, raised := log.suspensions[query.group], log.table.GetOrCreateVector(query.group).MergeVector(query.vector)
		hasNewEnd := query.ended.IsAbove(state.Ended)
		if hasNewEnd {
			log.suspensions[query.group] = suspension.State{Current: state.Current, Ended: query.ended}
		}
		if hasNewEnd || len(raised) > 0 {
			log.appendVector(&h.wal, query.group)
		}
	}
	if log.changePosition <= h.wal.durablePosition {
		h.sendSuspensionEnd(from, kindEndAnswer, query.group)
	}
}

func (g *group) handleEndAnswer(from ident.NodeID, answer endMessage) {
	isReplacedMember := g.findMember(uint64(from)) != nil && g.admission.vector[from].Nonce != answer.process
	if answer.vector[g.host.config.Self] != g.admission.ownID || isReplacedMember {
		return
	}
	if known, hasAnswered := g.suspension.storedEnds[from]; !hasAnswered || answer.ended.IsAbove(known) {
		g.suspension.storedEnds[from], g.suspension.nextSendAt = answer.ended, 0
	}
}
