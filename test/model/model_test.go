package model

import (
	"strings"
	"testing"
)

func TestRevocationIsSafe(t *testing.T) {
	if testing.Short() {
		t.Skip("the search visits 1.7 million states")
	}
	t.Parallel()
	trace, stateCount := findShortestTrace(protocol{}.listTransitions(), func(s state) bool { return s.violation != violationNone })
	if trace != nil {
		t.Fatalf("counterexample: %s", strings.Join(trace, "; "))
	}
	t.Logf("%d states", stateCount)
}

func TestCommitNeedsNoStepOfLoser(t *testing.T) {
	if trace, _ := findShortestTrace(protocol{}.listCallerTransitions(), func(s state) bool { return s.isCommitted }); trace == nil {
		t.Fatal("the root cannot commit without a step of X, Y or a clock")
	}
}

func TestEachClauseIsNecessary(t *testing.T) {
	t.Parallel()
	for omitted, expected := range map[clause]violation{
		clauseRevokeFirst:   violationInconsistentView,
		clauseMessage:       violationInconsistentView,
		clauseLog:           violationInconsistentView,
		clauseDescendants:   violationInconsistentView,
		clauseExpiry:        violationInconsistentView,
		clauseCommit:        violationLoserCommitted,
		clauseWait:          violationAbortedRead,
		clauseCanceledReply: violationTwoWinners,
	} {
		trace, _ := findShortestTrace(protocol{omitted}.listTransitions(), func(s state) bool { return s.violation == expected })
		if trace == nil {
			t.Errorf("no trace reaches violation %d without the clause %q", expected, omitted)
		}
		t.Logf("without %q, %d steps: %s", omitted, len(trace), strings.Join(trace, "; "))
	}
}
