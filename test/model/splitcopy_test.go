package model

import (
	"strings"
	"testing"
)

// The source of a split copies one record to the target while transactions write and delete it (rules S3 and S5). Its
// leader can fail once at any step, and the cut that it has proposed may or may not survive. A page stays in the
// network, so it arrives late, repeatedly or never. At most one shard may serve the record, and with its last value.

const (
	clauseTrackChanges   clause = "the source sends each record that has changed since the start of the attempt"
	clauseRestartAttempt clause = "a leader without the cut starts a new attempt"
	clausePageOrder      clause = "the target applies only the next page"
	clausePageAttempt    clause = "the target ignores the pages of an earlier attempt"
	clauseEraseTarget    clause = "the target erases the records of an earlier attempt"
	clauseFreezeAtCut    clause = "the source stops serving when it proposes the cut"
	clauseCommitCut      clause = "the last page leaves only after the cut has committed"
)

// The pages of an attempt are the stored records, one round of changes, and the remainder that is in the cut.
const (
	storedPage = iota
	changedPage
	lastPage
	splitPageCount
)

const maxSplitAttempts, maxSplitWrites = 2, 3

type splitPage struct {
	isSent, hasRecord bool
	// value is 0 for a deletion.
	value uint8
}

type splitCopyState struct {
	// lastValue is that of the last write at either shard. 0 is an absent record.
	lastValue, writeCount uint8

	sourceValue, attempt, sentCount           uint8
	isChanged, hasFailedOver                  bool
	isCutProposed, isCutCommitted, isFinished bool
	remainder                                 splitPage

	pages [maxSplitAttempts][splitPageCount]splitPage

	targetValue, targetAttempt, receivedCount uint8
	isTargetServing                           bool
}

func (p protocol) isSourceServing(s *splitCopyState) bool {
	return !s.isCutCommitted && (!s.isCutProposed || p.omitted == clauseFreezeAtCut)
}

func (p protocol) newRecordWrite(name string, isDeletion bool) step[splitCopyState] {
	return step[splitCopyState]{name, func(s *splitCopyState) {
		if s.writeCount == maxSplitWrites || !p.isSourceServing(s) && !s.isTargetServing {
			return
		}
		s.writeCount++
		s.lastValue = s.writeCount
		if isDeletion {
			s.lastValue = 0
		}
		if s.isTargetServing {
			s.targetValue = s.lastValue
			return
		}
		s.sourceValue, s.isChanged = s.lastValue, p.omitted != clauseTrackChanges
	}}
}

func (p protocol) sendSplitPage(s *splitCopyState) {
	page := splitPage{isSent: true, hasRecord: s.isChanged, value: s.sourceValue}
	switch {
	case s.sentCount == storedPage:
		page.hasRecord = s.sourceValue != 0
	case s.sentCount == changedPage:
	case s.sentCount == lastPage && (s.isCutCommitted || s.isCutProposed && p.omitted == clauseCommitCut):
		page = s.remainder
	default:
		return
	}
	s.pages[s.attempt][s.sentCount], s.isChanged = page, false
	s.sentCount++
}

func (p protocol) newFailover(name string, keepsCut bool) step[splitCopyState] {
	return step[splitCopyState]{name, func(s *splitCopyState) {
		if s.hasFailedOver {
			return
		}
		s.hasFailedOver, s.isChanged = true, false
		s.isCutCommitted = s.isCutCommitted || s.isCutProposed && keepsCut
		s.isCutProposed = s.isCutCommitted
		if !s.isCutCommitted && p.omitted != clauseRestartAttempt {
			s.attempt, s.sentCount = s.attempt+1, 0
		}
	}}
}

func (p protocol) newPageDelivery(attempt, index uint8) step[splitCopyState] {
	name := "the target receives page " + string('0'+index) + " of attempt " + string('0'+attempt)
	return step[splitCopyState]{name, func(s *splitCopyState) {
		page := s.pages[attempt][index]
		if !page.isSent || s.isTargetServing || attempt < s.targetAttempt && p.omitted != clausePageAttempt {
			return
		}
		if attempt > s.targetAttempt {
			s.targetAttempt, s.receivedCount = attempt, 0
			if p.omitted != clauseEraseTarget {
				s.targetValue = 0
			}
		}
		if index != s.receivedCount && p.omitted != clausePageOrder {
			return
		}
		if page.hasRecord {
			s.targetValue = page.value
		}
		s.receivedCount, s.isTargetServing = index+1, index == lastPage
	}}
}

func (p protocol) listSplitCopyTransitions() []step[splitCopyState] {
	steps := []step[splitCopyState]{
		p.newRecordWrite("a transaction writes the record", false),
		p.newRecordWrite("a transaction deletes the record", true),
		{"the source sends a page", p.sendSplitPage},
		{"the source proposes the cut", func(s *splitCopyState) {
			if !s.isCutProposed && s.sentCount == lastPage && s.targetAttempt == s.attempt && s.receivedCount == lastPage {
				s.isCutProposed, s.remainder = true, splitPage{isSent: true, hasRecord: s.isChanged, value: s.sourceValue}
			}
		}},
		{"the cut commits", func(s *splitCopyState) { s.isCutCommitted = s.isCutProposed }},
		p.newFailover("the source fails over with its whole log", true),
		p.newFailover("the source fails over with its committed log", false),
		{"the source erases its copy", func(s *splitCopyState) {
			if s.isCutCommitted && s.isTargetServing {
				s.sourceValue, s.isFinished = 0, true
			}
		}},
	}
	for attempt := range uint8(maxSplitAttempts) {
		for index := range uint8(splitPageCount) {
			steps = append(steps, p.newPageDelivery(attempt, index))
		}
	}
	return steps
}

func (p protocol) isSplitCopyUnsafe(s splitCopyState) bool {
	return s.isTargetServing && (p.isSourceServing(&s) || s.targetValue != s.lastValue)
}

func TestSplitCopyIsSafe(t *testing.T) {
	trace, stateCount := findShortestTrace(protocol{}.listSplitCopyTransitions(), protocol{}.isSplitCopyUnsafe)
	if trace != nil {
		t.Fatalf("counterexample: %s", strings.Join(trace, "; "))
	}
	t.Logf("%d states", stateCount)
	isFinishedByRepeat := func(s splitCopyState) bool { return s.isFinished && s.attempt > 0 && s.targetValue != 0 }
	if trace, _ := findShortestTrace(protocol{}.listSplitCopyTransitions(), isFinishedByRepeat); trace == nil {
		t.Error("no second attempt finishes")
	}
}

func TestEachSplitCopyClauseIsNecessary(t *testing.T) {
	for _, omitted := range []clause{
		clauseTrackChanges, clauseRestartAttempt, clausePageOrder, clausePageAttempt, clauseEraseTarget, clauseFreezeAtCut, clauseCommitCut,
	} {
		p := protocol{omitted}
		trace, _ := findShortestTrace(p.listSplitCopyTransitions(), p.isSplitCopyUnsafe)
		if trace == nil {
			t.Errorf("no unsafe state is reachable without the clause %q", omitted)
		}
		t.Logf("without %q, %d steps: %s", omitted, len(trace), strings.Join(trace, "; "))
	}
}
