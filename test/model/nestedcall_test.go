package model

import (
	"strings"
	"testing"
)

// An activity at X reads x=0, and calls Y while that lock may be uncommitted. A successor of X that lacks the lock lets a
// writer set x and y to 1, but only after the lease. Each message from then on has a clock reading above the lease.
// The activity's operations read y, or write a copy of x. No activity may receive both x=0, or its copy, and y=1 (rule F4).

const (
	clauseProcedureWaits clause = "a call of a procedure waits for its caller's locks"
	clauseFactsWait      clause = "after such a call, an operation with facts waits too"
	clauseAnswerWaits    clause = "the answer to a shard's question waits too"
	clauseLeaseCheck     clause = "the result of an operation passes the lease check"
	clauseReplyWaits     clause = "the reply waits for the locks"
)

// nestedView is what one activity has received.
type nestedView struct{ hasOldX, hasNewY bool }

type nestedCallState struct {
	root, caller, procedure                     nestedView
	isLockCommitted, isDeposed, isOverwritten   bool
	hasCalledProcedure, isReadSent, isReadDone  bool
	hasReadNewY, isCopyWritten, isCopyInherited bool
}

func (s *nestedCallState) maySend(isWaitOmitted bool) bool {
	return !s.caller.hasOldX || s.isLockCommitted || isWaitOmitted
}

func (p protocol) listNestedCallTransitions() []step[nestedCallState] {
	return []step[nestedCallState]{
		{"the caller reads x", func(s *nestedCallState) { s.caller.hasOldX = s.caller.hasOldX || !s.isOverwritten }},
		{"the lock commits", func(s *nestedCallState) { s.isLockCommitted = s.isLockCommitted || s.caller.hasOldX && !s.isDeposed }},
		{"a successor is elected", func(s *nestedCallState) { s.isDeposed = true }},
		{"the writer commits", func(s *nestedCallState) { s.isOverwritten = s.isDeposed && !s.isLockCommitted }},
		{"the caller calls a procedure", func(s *nestedCallState) {
			if !s.hasCalledProcedure && s.maySend(p.omitted == clauseProcedureWaits) {
				s.hasCalledProcedure, s.procedure = true, s.caller
			}
		}},
		{"the caller sends a read of y", func(s *nestedCallState) { s.isReadSent = true }},
		{"Y executes the read", func(s *nestedCallState) {
			if s.isReadSent && !s.isReadDone {
				s.isReadDone, s.hasReadNewY = true, s.isOverwritten
			}
		}},
		{"the caller gets the result", func(s *nestedCallState) {
			isLeaseOver := s.hasReadNewY
			if s.isReadDone && (!isLeaseOver || p.omitted == clauseLeaseCheck) {
				s.caller.hasNewY = s.hasReadNewY
			}
		}},
		{"the caller writes the copy", func(s *nestedCallState) { s.isCopyWritten = s.caller.hasOldX }},
		{"an operation tells Y that the write has settled", func(s *nestedCallState) {
			if s.isCopyWritten && s.maySend(!s.hasCalledProcedure || p.omitted == clauseFactsWait) {
				s.isCopyInherited = true
			}
		}},
		{"an answer tells Y that the write has settled", func(s *nestedCallState) {
			if s.isCopyWritten && s.maySend(p.omitted == clauseAnswerWaits) {
				s.isCopyInherited = true
			}
		}},
		{"the procedure reads the copy", func(s *nestedCallState) {
			s.procedure.hasOldX = s.procedure.hasOldX || s.hasCalledProcedure && s.isCopyInherited
		}},
		{"the procedure reads y", func(s *nestedCallState) { s.procedure.hasNewY = s.hasCalledProcedure && s.isOverwritten }},
		{"the caller replies", func(s *nestedCallState) {
			s.root.hasOldX = s.root.hasOldX || s.caller.hasOldX && s.maySend(p.omitted == clauseReplyWaits)
		}},
		{"the root reads y", func(s *nestedCallState) { s.root.hasNewY = s.isOverwritten }},
	}
}

func TestOperationBeforeCommittedLocksIsSafe(t *testing.T) {
	hasInconsistentView := func(s nestedCallState) bool {
		inconsistent := nestedView{hasOldX: true, hasNewY: true}
		return s.root == inconsistent || s.caller == inconsistent || s.procedure == inconsistent
	}
	if trace, _ := findShortestTrace(protocol{}.listNestedCallTransitions(), hasInconsistentView); trace != nil {
		t.Errorf("counterexample: %s", strings.Join(trace, "; "))
	}
	isSentEarly := func(s nestedCallState) bool { return s.isCopyInherited && !s.isLockCommitted }
	if trace, _ := findShortestTrace(protocol{}.listNestedCallTransitions(), isSentEarly); trace == nil {
		t.Error("no operation precedes the commit of its caller's lock")
	}
	for _, omitted := range []clause{clauseProcedureWaits, clauseFactsWait, clauseAnswerWaits, clauseLeaseCheck, clauseReplyWaits} {
		if trace, _ := findShortestTrace(protocol{omitted}.listNestedCallTransitions(), hasInconsistentView); trace == nil {
			t.Errorf("no trace reaches an inconsistent view without the clause %q", omitted)
		}
	}
}
