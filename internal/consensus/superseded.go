package consensus

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A replica is superseded once its node knows a later generation. It takes no part in the group, and stays as a source
// for another forced recovery until that generation shows that it has data: by a full set of voters, or by the report
// of another member if the node is one. A conflicting replica stays until a forced recovery names its generation.
// Any other stays until the source of that generation has dated the recovery after the replica's last served entry.

// maxUndatedAnswers is the number of answers after which no voter is expected to know the time of the recovery.
const maxUndatedAnswers = 20

type supersession struct {
	// descriptor is the last one of the replica's generation.
	descriptor topology.Descriptor
	// isConflicting reports that the replica may have commits whose loss no operator has accepted.
	isConflicting bool
	// isGivenUp reports that an operator has accepted the loss of all of them. Neither it nor a later field is stored.
	isGivenUp bool
	// undatedAnswerCount is the number of descriptors from voters while the time of the recovery was unknown.
	undatedAnswerCount int
	// inconclusiveQueryCount is the number of answered calls of queryVoters after which minForcedAt was too early.
	// countedQueryAt is the confirmation.nextQueryAt of the last one.
	inconclusiveQueryCount int
	countedQueryAt         time.Duration
	// source is the node on which the group's generation was forced, or 0 if no descriptor has shown it.
	source ident.NodeID
}

// recordSource relies on a replicated group having a sole voter only from its recovery until its first promotion.
func (e *directoryEntry) recordSource(d *topology.Descriptor) {
	hasOnlySource := len(d.Voters) == 1 && (len(d.Placement) > 1 || d.Epoch == d.Generation)
	if e.superseded != nil && d.Generation == e.descriptor.Generation && hasOnlySource {
		e.superseded.source = d.Voters[0]
	}
}

func (g *group) isSuperseded() bool { return g.directoryEntry.superseded != nil }

func (e *directoryEntry) isConflicting() bool {
	return e.superseded != nil && e.superseded.isConflicting
}

func (e *directoryEntry) mayHaveNeededCommits() bool {
	return e.superseded != nil && !e.superseded.isGivenUp
}

func (e *directoryEntry) getReplicaDescriptor() *topology.Descriptor {
	if e.superseded != nil {
		return &e.superseded.descriptor
	}
	return &e.descriptor
}

func (e *directoryEntry) getReplicaGeneration() uint64 { return e.getReplicaDescriptor().Generation }

// IsConflicting reports whether an operator must choose between the node's replica of a group and a later generation.
func (h *Host) IsConflicting(id ident.GroupID) bool {
	e := h.directory.findEntry(id)
	return e != nil && e.isConflicting()
}

// isReplacedBy reports whether next descends from generation. Before the start of its list only the distance tells:
// two recoveries from one descriptor are less than epochGap apart, and successive ones at least that far.
func isReplacedBy(generation uint64, next *topology.Descriptor) bool {
	oldest := next.Generation
	if len(next.Replaced) > 0 {
		oldest = next.Replaced[0]
	}
	return slices.Contains(next.Replaced, generation) || generation+epochGap <= oldest
}

// classifyReplica precedes the adoption of next, a later descriptor from another node.
func (h *Host) classifyReplica(e *directoryEntry, next *topology.Descriptor) {
	g, isNewGeneration := h.groupsByID[e.id], next.Generation != e.descriptor.Generation
	e.isForcedHere = e.isForcedHere && !isNewGeneration
	switch {
	case !e.hasReplica:
	case e.isGenerationUnknown && next.HasVoter(h.config.Self):
		// A node becomes a voter of a generation only with a replica of it.
		e.superseded = nil
	case !isNewGeneration:
	case g == nil || g.log.getLastIndex() == 0 && g.detached == nil && !g.isCheckpointDamaged():
		// One batch stores next and deletes the empty replica.
		e.descriptor = *next
		h.deleteReplica(e)
	default:
		g.supersedeReplica(next)
	}
}

func (g *group) supersedeReplica(next *topology.Descriptor) {
	own := *g.directoryEntry.getReplicaDescriptor()
	generation := own.Generation
	isConflicting := !isReplacedBy(generation, next) || g.hasServedWithout(next.Voters) || g.hasAppendedAfterRecovery()
	// An operator has probably seen the conflict, and nothing else could resolve it.
	isGivenUp := !isConflicting && g.directoryEntry.isConflicting() && g.directoryEntry.forcedAt == 0
	g.stopNode()
	g.stopTransfers()
	g.resetDigest()
	if !g.isInstallingSnapshot() {
		g.discardInboundSnapshot()
	}
	// The members' reports, and the messages that wait for the disk, belong to the replica's generation.
	g.members, g.deferred, g.recovery, g.sendDigestAt, g.servedAt = nil, nil, recovery{}, 0, distantPast
	g.directoryEntry.superseded = &supersession{descriptor: own, isConflicting: isConflicting, isGivenUp: isGivenUp}
	g.logger.Warn("a forced recovery has superseded the replica", "generation", next.Generation, "is_conflicting", isConflicting)
}

// hasAppendedAfterRecovery reports entries that the operator cannot have given up, because they were later.
func (g *group) hasAppendedAfterRecovery() bool {
	g.host.followClockStep()
	return g.directoryEntry.forcedAt != 0 && g.hasAppendedAfter(g.directoryEntry.forcedAt)
}

func (g *group) hasAppendedAfter(forcedAt time.Duration) bool {
	return g.appendedAt != 0 && forcedAt < g.appendedAt+datingMargin
}

func (g *group) needsRecoveryTime() bool {
	return g.directoryEntry.mayHaveNeededCommits() && !g.directoryEntry.isConflicting()
}

// resolveSupersession requires that a voter has just sent a descriptor of the group's generation.
func (g *group) resolveSupersession() {
	if !g.needsRecoveryTime() {
		return
	}
	e := g.directoryEntry
	state := e.superseded
	switch {
	case e.forcedAt == 0 && g.appendedAt != 0:
		state.undatedAnswerCount++
		state.isConflicting = state.undatedAnswerCount >= maxUndatedAnswers
	case g.hasAppendedAfterRecovery():
		state.isConflicting = true
	case g.hasAppendedAfter(e.minForcedAt):
		if state.countedQueryAt != e.confirmation.nextQueryAt {
			state.countedQueryAt = e.confirmation.nextQueryAt
			state.inconclusiveQueryCount++
		}
		state.isConflicting = state.inconclusiveQueryCount >= maxUndatedAnswers
	default:
		state.isGivenUp = true
	}
	if state.isConflicting {
		g.logger.Warn("the superseded replica may have commits from after the forced recovery", "is_recovery_dated", e.forcedAt != 0)
		g.host.saveEntry(e)
	}
	g.host.markUnsettled(e)
}

// hasServedWithout reports that the group was only cut off from one of nodes, and went on committing. Evidence of the
// other generation may have stopped the leader just before the descriptor arrives. A node that is no member counts
// only if none is, because the other generation may have added it.
func (g *group) hasServedWithout(nodes []ident.NodeID) bool {
	g.host.detectPause()
	timeout := g.host.config.ElectionTimeout
	return g.host.now-g.servedAt < suspicionTimeouts*timeout && slices.ContainsFunc(nodes, func(id ident.NodeID) bool {
		m := g.findMember(uint64(id))
		if m == nil {
			return !slices.ContainsFunc(nodes, g.descriptor.HasMember)
		}
		return g.servedAt-m.heardAt > answeringTimeouts*timeout
	})
}

// handleSupersededMessage deletes the replica once another member has entries to replace it with. Without this node's
// own report, members that are all empty elect no leader.
func (g *group) handleSupersededMessage(kind messageKind, r *wire.Reader) {
	if kind != kindPositionReport || g.directoryEntry.mayHaveNeededCommits() {
		return
	}
	if report := readPositionReport(r); r.Err == nil && report.last.index > 0 && !report.isBarredFromLeading {
		g.host.DiscardReplica(g.id)
	}
}
