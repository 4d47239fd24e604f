// Package lossdetection detects that a group has lost committed entries, which takes more than one old or
// empty disk, and keeps such a group from serving until an operator forces its recovery.
//
// Each group replicates a history of its own leaderships. A leader publishes its position in that
// history, a Mark, and other nodes store the last one as evidence. Raft keeps every committed entry
// before each later proposal. So a mark that the history lacks, at the point where an entry that quotes
// the mark commits, proves a loss. A deposed leader cannot commit that entry, and raises no alarm.
//
// Invariants: a node replaces its evidence only by a later mark of the same leadership, or after a
// leader has found the evidence in its history. A replica that has an entry also has evidence of the
// entries of other groups on which that entry depends.
package lossdetection

import (
	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// formatTag starts the entries of this package, and the state of a checkpoint that has a history.
	formatTag = 0xFE
	// markStateTag starts the state of a checkpoint from cluster version 9. The history follows its marks.
	markStateTag = 0xFC
	// maxLeaderships bounds a history. Evidence that is older than all of them counts as present.
	maxLeaderships = 256
	// TermMargin is added to the highest known term when a loss is accepted. It covers lost terms of which
	// no reachable node has evidence, because a term is part of each transaction's ID.
	TermMargin = 1024
)

// The kinds of entries. Each follows formatTag.
const (
	// entryLeadership is the nonce of a leader that starts to serve, and its wall clock.
	entryLeadership byte = iota + 1
	// entryTime is the leader's wall clock.
	entryTime
	// entryEvidence is a node and its Evidence.
	entryEvidence
	// entryAcceptance is the generation of a forced recovery below cluster version 8.
	entryAcceptance
	// entryRecovery is the Generation and the MinTerm of a descriptor that a plan has started.
	entryRecovery
	// entryMarks is marks of other groups (markTable), followed by an entry of the machine.
	entryMarks
)

// Mark identifies a committed prefix of a group's log. The zero value is the empty prefix.
type Mark struct {
	Term uint64
	// Nonce is random and not 0. A group that has lost entries may repeat a term, but not a nonce.
	Nonce uint32
	// EntryCount is the number of the state machine's entries in Term.
	EntryCount uint64
}

// IsSameLeadership reports whether one leader has published both marks.
func (m Mark) IsSameLeadership(other Mark) bool {
	return m.Term == other.Term && m.Nonce == other.Nonce
}

// implies reports that every log that has m also has other.
func (m Mark) implies(other Mark) bool {
	return m.IsSameLeadership(other) && m.EntryCount >= other.EntryCount
}

func (m Mark) isAfter(other Mark) bool { return CompareMarks(m, other) > 0 }

// CompareMarks orders marks by their position in a log.
func CompareMarks(left, right Mark) int {
	return cmp.Or(cmp.Compare(left.Term, right.Term), cmp.Compare(left.EntryCount, right.EntryCount))
}

func putMark(w *wire.Writer, m Mark) {
	w.PutUint(m.Term)
	w.PutUint32(m.Nonce)
	w.PutUint(m.EntryCount)
}

func readMark(r *wire.Reader) Mark {
	return Mark{Term: r.GetUint(), Nonce: r.GetUint32(), EntryCount: r.GetUint()}
}

// Evidence is what one node knows of a group's progress.
type Evidence struct {
	Mark
	// ReceivedAt is the node's wall clock when it received Mark, in Unix seconds.
	ReceivedAt int64
}

func putEvidence(w *wire.Writer, e Evidence) {
	putMark(w, e.Mark)
	w.PutInt(e.ReceivedAt)
}

func readEvidence(r *wire.Reader) Evidence {
	return Evidence{Mark: readMark(r), ReceivedAt: r.GetInt()}
}

// Loss is the latest evidence that a group's log lacks. The zero value is no loss.
type Loss struct {
	Witness ident.NodeID
	Evidence
	// MinEntryCount is the number of missing entries in the leadership of the evidence.
	MinEntryCount uint64
}

func putLoss(w *wire.Writer, l Loss) {
	w.PutUint32(uint32(l.Witness))
	putEvidence(w, l.Evidence)
	w.PutUint(l.MinEntryCount)
}

func readLoss(r *wire.Reader) Loss {
	return Loss{Witness: ident.NodeID(r.GetUint32()), Evidence: readEvidence(r), MinEntryCount: r.GetUint()}
}

// history is the replicated state of one group.
type history struct {
	// leaderships has the last mark of each leader that served, in the order of the log.
	leaderships []Mark
	// minTerm is the lowest term that the history describes, and in which a leader may serve.
	minTerm uint64
	// loggedAt is the last wall clock reading in the log, in Unix seconds, or 0.
	loggedAt int64
	// generation is that of the last forced recovery, which accepted acceptedLoss.
	generation         uint64
	loss, acceptedLoss Loss
}

func (h *history) hasLoss() bool { return h.loss.Witness != 0 }

func (h *history) getLastMark() Mark {
	if len(h.leaderships) == 0 {
		return Mark{}
	}
	return h.leaderships[len(h.leaderships)-1]
}

func (h *history) getLastEvidence() Evidence {
	return Evidence{Mark: h.getLastMark(), ReceivedAt: h.loggedAt}
}

// countMissing returns the number of entries of the leadership of m, up to m, that the history lacks.
func (h *history) countMissing(m Mark) uint64 {
	if m == (Mark{}) || m.Term < h.minTerm {
		return 0
	}
	index := slices.IndexFunc(h.leaderships, m.IsSameLeadership)
	if index < 0 {
		return m.EntryCount + 1
	}
	return m.EntryCount - min(m.EntryCount, h.leaderships[index].EntryCount)
}

// countEntry ignores the entries of a log that was written before the first history.
func (h *history) countEntry() {
	if len(h.leaderships) > 0 {
		h.leaderships[len(h.leaderships)-1].EntryCount++
	}
}

// applyEntry applies an entry without its formatTag.
func (h *history) applyEntry(term uint64, data []byte) error {
	r := &wire.Reader{Data: data}
	switch r.GetByte() {
	case entryLeadership:
		h.addLeadership(Mark{Term: term, Nonce: r.GetUint32()})
		h.loggedAt = r.GetInt()
	case entryTime:
		h.loggedAt = r.GetInt()
	case entryEvidence:
		quoted := readLoss(r)
		quoted.MinEntryCount = h.countMissing(quoted.Mark)
		if quoted.MinEntryCount > 0 && quoted.isAfter(h.loss.Mark) {
			h.loss = quoted
		}
	case entryAcceptance:
		*h = history{minTerm: max(term, h.loss.Term, h.minTerm) + TermMargin, loggedAt: h.loggedAt,
			generation: r.GetUint(), acceptedLoss: h.loss}
	case entryRecovery:
		h.startGeneration(r.GetUint(), r.GetUint())
	default:
		r.Fail()
	}
	return r.Err
}

// startGeneration accepts only a loss that precedes the plan.
func (h *history) startGeneration(generation, minTerm uint64) {
	h.leaderships, h.generation, h.minTerm = nil, generation, minTerm
	if h.loss.Term < minTerm {
		h.acceptedLoss, h.loss = h.loss, Loss{}
	}
}

func (h *history) addLeadership(first Mark) {
	h.leaderships = append(h.leaderships, first)
	if len(h.leaderships) > maxLeaderships {
		h.leaderships = slices.Delete(h.leaderships, 0, 1)
		h.minTerm = h.leaderships[0].Term
	}
}

// encodeCheckpoint returns the history, which the state of the machine follows.
func (h *history) encodeCheckpoint() []byte {
	w := &wire.Writer{Data: []byte{formatTag}}
	wire.PutList(w, h.leaderships, putMark)
	w.PutUint(h.minTerm)
	w.PutInt(h.loggedAt)
	w.PutUint(h.generation)
	putLoss(w, h.loss)
	putLoss(w, h.acceptedLoss)
	return w.Data
}

// decodeCheckpoint is the inverse of encodeCheckpoint. A state without formatTag has an empty history.
func decodeCheckpoint(state []byte) (h history, machineState []byte, err error) {
	if len(state) == 0 || state[0] != formatTag {
		return history{}, state, nil
	}
	r := &wire.Reader{Data: state[1:]}
	h = history{leaderships: wire.GetList(r, readMark), minTerm: r.GetUint(), loggedAt: r.GetInt(),
		generation: r.GetUint(), loss: readLoss(r), acceptedLoss: readLoss(r)}
	return h, r.Data, r.Err
}
