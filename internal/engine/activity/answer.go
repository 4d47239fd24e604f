package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// errWritesDiscarded cancels the children of a root whose writes will not commit.
var errWritesDiscarded = txerror.New(txerror.Aborted, "the transaction's writes are discarded")

// FinalAnswer makes a one-shot transaction record its answer with its decision (rule N5).
type FinalAnswer struct {
	// Replacement, if not nil, names a record that a successful OperationInsert of the root itself has created.
	// SetFinalAnswer sets its IsOnlyWrite.
	Replacement *protocol.Replacement
	// DiscardsWrites commits no write but Replacement. An Err implies it.
	DiscardsWrites bool
	// Err, if not nil, is the client's response once the decision has committed.
	Err *txerror.Error
}

// IsOneShotRoot reports whether a is the root of a one-shot read-write transaction.
func (a *Activity) IsOneShotRoot() bool {
	t := a.tree.root
	return a.self == nil && t != nil && t.leader != nil && t.session == nil
}

// SetFinalAnswer takes effect if the body of a, a one-shot root, then returns no error and the transaction commits.
func (a *Activity) SetFinalAnswer(final FinalAnswer) error {
	r := a.tree.runtime
	r.mutex.Lock()
	defer r.unlockEngine()
	if err := a.checkFence(); err != nil {
		return err
	}
	invariant.Check(a.IsOneShotRoot(), "only a one-shot root has a final answer")
	final.DiscardsWrites = final.DiscardsWrites || final.Err != nil
	if replacement := final.Replacement; replacement != nil {
		if len(replacement.Value) > protocol.MaxReplacementBytes {
			return txerror.New(txerror.InvalidArgument, "recorded value of record %.64q has %d bytes, above the limit %d",
				replacement.Key.Name, len(replacement.Value), protocol.MaxReplacementBytes)
		}
		replacement.IsOnlyWrite = final.DiscardsWrites
	}
	a.tree.root.final = &final
	if final.DiscardsWrites {
		a.discardChildren(errWritesDiscarded)
	}
	return nil
}

// discardChildren cancels the children of a, whose failures then do not fail it. A final answer needs the lookup of an orderedAttempt.
func (a *Activity) discardChildren(cause *txerror.Error) {
	for _, c := range a.children {
		if c != nil && c != a.tree.root.getAttemptLookup() {
			c.outcome.MarkReported()
			c.cancelChild(cause)
		}
	}
}

// isDiscardingWrites reports whether the transaction commits at most its final answer's record.
func (t *root) isDiscardingWrites() bool { return t.final != nil && t.final.DiscardsWrites }

func (t *root) getReplacement() *protocol.Replacement {
	if t.final == nil {
		return nil
	}
	return t.final.Replacement
}

// demoteWriters turns every participant but the final answer's shard into a reader, which neither votes
// nor receives the commit.
func (t *root) demoteWriters() {
	for index := range t.participants {
		p := &t.participants[index]
		if replacement := t.final.Replacement; replacement == nil || !t.runtime.env.Topology.IsSplitFrom(p.Shard, replacement.Shard) {
			p.Flags &^= protocol.ParticipantHasWrites
		}
	}
}

// releaseReaders releases the participants without writes before the decision is logged. The transaction is
// quiesced and has its timestamp, which the release carries, so every later holder commits above it.
func (t *root) releaseReaders() {
	isReader := func(p participant) bool { return p.Flags&protocol.ParticipantHasWrites == 0 }
	for _, p := range t.participants {
		if isReader(p) {
			t.leader.Release(&t.entry, p.Shard)
		}
	}
	t.participants = slices.DeleteFunc(t.participants, isReader)
}

// newCommitResponse counts a transaction whose decision has committed, and returns its response. A recorded
// error counts as an abort, because its work has not committed.
func (t *root) newCommitResponse() protocol.Response {
	if t.final != nil && t.final.Err != nil {
		t.runtime.env.Counters.Aborts++
		return protocol.Response{Err: t.final.Err, Timestamp: t.timestamp, Outcome: protocol.OutcomeRecorded}
	}
	if !t.isPoll {
		t.runtime.env.Counters.Commits++
	}
	return protocol.Response{Result: t.top.payload, Timestamp: t.timestamp, Outcome: protocol.OutcomeCommitted}
}
