package model

import (
	"strings"
	"testing"
)

// A root has read x=0 under a lock, and has sent Y two calls that read y. Each runs a procedure or does not, and
// the root may consider it lost although it still runs and replies. A writer sets x and then y to 1.
// No procedure, and no root that may commit, may receive y=1 (rule F5).

const (
	clauseNoProcedure clause = "only a call that can run no procedure is abandoned"
	clauseAbortedRoot clause = "only an aborted root releases"
	clauseOtherCalls  clause = "the root still waits for its other calls"
)

type lostCall struct {
	isSent, runsProcedure, isLost, isAbandoned bool
	// hasNewValue reports that the call has read y=1.
	hasRead, hasNewValue, isAcknowledged bool
}

type lostCallState struct {
	calls                                              [2]lostCall
	isAborted, isReleased, isOverwritten, hasStaleView bool
}

func (p protocol) listLostCallSteps(index int) []step[lostCallState] {
	newStep := func(name string, apply func(*lostCallState, *lostCall)) step[lostCallState] {
		return step[lostCallState]{[]string{"call 0 ", "call 1 "}[index] + name, func(s *lostCallState) { apply(s, &s.calls[index]) }}
	}
	newSend := func(name string, runsProcedure bool) step[lostCallState] {
		return newStep(name, func(s *lostCallState, c *lostCall) {
			if !c.isSent && !s.isAborted {
				c.isSent, c.runsProcedure = true, runsProcedure
			}
		})
	}
	return []step[lostCallState]{
		newSend("is sent as an operation", false),
		newSend("is sent with a procedure", true),
		newStep("is lost", func(_ *lostCallState, c *lostCall) { c.isLost = c.isSent }),
		newStep("is abandoned", func(s *lostCallState, c *lostCall) {
			if c.isLost && s.isAborted && (!c.runsProcedure || p.omitted == clauseNoProcedure) {
				c.isAbandoned = true
			}
		}),
		newStep("reads y", func(s *lostCallState, c *lostCall) {
			if c.isSent && !c.hasRead {
				c.hasRead, c.hasNewValue = true, s.isOverwritten
				s.hasStaleView = s.hasStaleView || c.runsProcedure && c.hasNewValue
			}
		}),
		newStep("replies", func(s *lostCallState, c *lostCall) {
			c.isAcknowledged = c.hasRead
			s.hasStaleView = s.hasStaleView || c.hasNewValue && !s.isAborted
		}),
	}
}

func (p protocol) listLostCallTransitions() []step[lostCallState] {
	isFinished := func(c lostCall) bool { return !c.isSent || c.isAcknowledged || c.isAbandoned }
	return append(append(p.listLostCallSteps(0), p.listLostCallSteps(1)...), []step[lostCallState]{
		{"the root aborts", func(s *lostCallState) { s.isAborted = true }},
		{"the root releases x", func(s *lostCallState) {
			areFinished := isFinished(s.calls[0]) && isFinished(s.calls[1]) || p.omitted == clauseOtherCalls && s.calls[0].isAbandoned
			s.isReleased = s.isReleased || areFinished && (s.isAborted || p.omitted == clauseAbortedRoot)
		}},
		{"the writer commits", func(s *lostCallState) { s.isOverwritten = s.isReleased }},
	}...)
}

func TestAbandonedOperationIsSafe(t *testing.T) {
	hasStaleView := func(s lostCallState) bool { return s.hasStaleView }
	if trace, _ := findShortestTrace(protocol{}.listLostCallTransitions(), hasStaleView); trace != nil {
		t.Errorf("counterexample: %s", strings.Join(trace, "; "))
	}
	isReleasedEarly := func(s lostCallState) bool { return s.isReleased && s.calls[0].isSent && !s.calls[0].hasRead }
	if trace, _ := findShortestTrace(protocol{}.listLostCallTransitions(), isReleasedEarly); trace == nil {
		t.Error("the root cannot release x before a lost operation has run")
	}
	for _, omitted := range []clause{clauseNoProcedure, clauseAbortedRoot, clauseOtherCalls} {
		if trace, _ := findShortestTrace(protocol{omitted}.listLostCallTransitions(), hasStaleView); trace == nil {
			t.Errorf("no trace reaches an inconsistent view without the clause %q", omitted)
		}
	}
}
