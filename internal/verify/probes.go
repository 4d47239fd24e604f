package verify

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// inDoubtText distinguishes the conflict with an in-doubt intent, which the cleanup bound does not cover.
const inDoubtText = "in-doubt intent"

// probe is the transactions and the views of one set of records.
type probe struct {
	// transactions is indexed by Attempt.
	transactions map[int]*probeEntry
	views        []*probeEntry
	final        *probeEntry
	// rootEnds has the Elapsed at which each root failed or was cancelled.
	rootEnds map[rootKey]time.Duration
}

type rootKey struct {
	attempt int
	id      uint32
}

type probeEntry struct {
	*history.Probe
	interval
	line int
	err  *history.Error
}

var stepKinds = []string{history.StepReadList, history.StepAppend, history.StepReadCounter, history.StepIncrement, history.StepEqual, history.StepUnequal}

func (c *checker) addProbeEntry(line int, entry *history.Entry) error {
	if entry.Probe == nil {
		return fmt.Errorf("op %q lacks its probe", entry.Operation)
	}
	for _, step := range entry.Probe.Steps {
		if !slices.Contains(stepKinds, step.Kind) {
			return fmt.Errorf("a step has the kind %q, expected one of %q", step.Kind, stepKinds)
		}
	}
	added, target := &probeEntry{entry.Probe, interval{entry.Start, entry.End}, line, entry.Error}, c.probes[entry.Probe.Number]
	if target == nil {
		target = &probe{transactions: map[int]*probeEntry{}, rootEnds: map[rootKey]time.Duration{}}
		c.probes[added.Number] = target
	}
	if added.IsRootEnd {
		target.rootEnds[rootKey{added.Attempt, added.RootID}] = added.Elapsed
		return nil
	} else if entry.Operation == history.OperationView {
		target.views = append(target.views, added)
		return nil
	} else if target.transactions[added.Attempt] != nil {
		return fmt.Errorf("probe %d has attempt %d twice", added.Number, added.Attempt)
	}
	if target.transactions[added.Attempt] = added; added.Role == history.RoleFinal && added.err == nil {
		if target.final = added; len(added.Steps) == 0 {
			return errors.New("the final read of a probe has no steps")
		}
	}
	return nil
}

// executeSteps runs the steps of attempt on the state after the writers in order. It returns the index
// of the first step whose result differs, or len(steps).
func executeSteps(steps []history.Step, attempt int, order []int) int {
	ownWrites := map[int]int{}
	for index, step := range steps {
		writeCount := ownWrites[step.Record]
		isCountEqual := step.Count == int64(len(order)+writeCount)
		isReproduced := true
		switch step.Kind {
		case history.StepAppend, history.StepIncrement:
			ownWrites[step.Record]++
		case history.StepReadList:
			isReproduced = slices.Equal(step.List, slices.Concat(order, slices.Repeat([]int{attempt}, writeCount)))
		case history.StepReadCounter, history.StepEqual:
			isReproduced = isCountEqual
		case history.StepUnequal:
			isReproduced = !isCountEqual
		}
		if !isReproduced {
			return index
		}
	}
	return len(steps)
}

// checkView requires that a view fits a prefix of order with minLength to maxLength writers. Every writer
// changes every record of the probe, so order is the only serial order.
func (c *checker) checkView(kind Kind, view *probeEntry, order []int, minLength, maxLength int) bool {
	firstMismatch := 0
	for length := minLength; length <= maxLength; length++ {
		if firstMismatch = max(firstMismatch, executeSteps(view.Steps, view.Attempt, order[:length])); firstMismatch == len(view.Steps) {
			return true
		}
	}
	var descriptions []string
	for _, step := range view.Steps[:min(firstMismatch+1, len(view.Steps))] {
		switch text := fmt.Sprintf("%s(record %d)", step.Kind, step.Record); step.Kind {
		case history.StepAppend, history.StepIncrement:
			descriptions = append(descriptions, text)
		case history.StepReadList:
			descriptions = append(descriptions, fmt.Sprintf("%s=%v", text, step.List))
		default:
			descriptions = append(descriptions, fmt.Sprintf("%s=%d", text, step.Count))
		}
	}
	c.addViolation(kind, view.line, "attempt %d (%s) of probe %d received %s, but the committed writers are %v, of which it may see the first %d to %d",
		view.Attempt, view.Role, view.Number, strings.Join(descriptions, ", "), order, minLength, maxLength)
	return false
}

func (c *checker) checkProbes() {
	slices.SortFunc(c.clockFaults, func(left, right interval) int { return cmp.Compare(left.start, right.start) })
	for _, number := range slices.Sorted(maps.Keys(c.probes)) {
		target := c.probes[number]
		if target.final == nil {
			continue
		}
		order := target.final.Steps[0].List
		if !c.checkView(KindSerializability, target.final, order, len(order), len(order)) || !c.checkWriters(target, order) {
			continue
		}
		for _, attempt := range slices.Sorted(maps.Keys(target.transactions)) {
			c.report.ProbeTransactionCount++
			c.checkProbeTransaction(target, target.transactions[attempt], order)
		}
		for _, view := range target.views {
			c.checkActivity(target, view, order)
		}
	}
}

func (e *probeEntry) isOutcomeUnknown() bool { return e.err != nil && e.err.Code == codeOutcomeUnknown }

// checkWriters requires that order has only writers that may have committed, once each.
func (c *checker) checkWriters(target *probe, order []int) bool {
	for index, attempt := range order {
		writer := target.transactions[attempt]
		if writer == nil || writer.Role != history.RoleWriter || writer.err != nil && !writer.isOutcomeUnknown() || slices.Contains(order[:index], attempt) {
			c.addViolation(KindAtMostOnce, target.final.line, "probe %d ends with the writers %v, but %d is an aborted transaction, an aborted child or a repeat",
				target.final.Number, order, attempt)
			return false
		}
	}
	return true
}

func (c *checker) checkProbeTransaction(target *probe, next *probeEntry, order []int) {
	if next.Role == history.RoleLockTest {
		c.checkLockTest(target, next)
	}
	if next.err != nil {
		return
	}
	minLength, maxLength := 0, len(order)
	if next.Role == history.RoleWriter {
		if minLength = slices.Index(order, next.Attempt); minLength < 0 {
			c.addViolation(KindDurability, next.line, "writer %d of probe %d was acknowledged, but the probe ends with the writers %v", next.Attempt, next.Number, order)
			return
		}
		maxLength = minLength
	}
	if !c.checkView(KindSerializability, next, order, minLength, maxLength) || len(next.Steps) == 0 {
		return
	}
	for index, attempt := range order {
		if writer := target.transactions[attempt]; writer.start > next.end {
			maxLength = min(maxLength, index)
		} else if writer.err == nil && writer.end < next.start {
			minLength = max(minLength, index+1)
		}
	}
	c.checkView(KindRealTime, next, order, minLength, maxLength)
}

func (e *probeEntry) getAbortTime() time.Duration {
	return e.GetAbortTime(e.start, e.end, e.isOutcomeUnknown())
}

// getCleanupStart returns the time from which the cleanup bound counts after an abort at abortTime: the
// end of the last clock fault that starts within the bound. isPromised is false for lazy elimination.
func (c *checker) getCleanupStart(abortTime time.Duration) (start time.Duration, isPromised bool) {
	start = abortTime
	for _, fault := range c.clockFaults {
		if fault.start <= start+c.getCleanupBound() {
			start = max(start, fault.end)
		}
	}
	return start, c.header.Elimination != "lazy"
}

func (c *checker) getCleanupBound() time.Duration { return c.header.Deadline + c.header.SkewBound }

// checkActivity checks a view that a node recorded, and how long its activity ran.
func (c *checker) checkActivity(target *probe, view *probeEntry, order []int) {
	transaction := target.transactions[view.Attempt]
	if transaction == nil {
		c.addViolation(KindView, view.line, "an activity belongs to attempt %d of probe %d, which no client sent", view.Attempt, view.Number)
		return
	}
	c.report.ViewCount++
	c.report.RefusalCount += view.RefusalCount
	maxLength := len(order)
	// A repeat under an idempotency key may run after the commit, and has a root of its own. So has each run of a snapshot.
	hasOneRoot := transaction.Mode != history.ModeIdempotent && transaction.Role != history.RoleSnapshot
	if index := slices.Index(order, view.Attempt); index >= 0 && hasOneRoot {
		maxLength = index
	}
	c.checkView(KindView, view, order, 0, maxLength)
	if transaction.err != nil {
		c.report.AbortedViewCount++
	}
	runningTime, abortTime := transaction.start+view.Elapsed, transaction.getAbortTime()
	rootEnd, isKnown := target.rootEnds[rootKey{view.Attempt, view.RootID}]
	// One of several roots may have started at any time of the request, so any clock fault until the bound may concern it.
	mayConcernRoot := func(fault interval) bool {
		return fault.start <= abortTime+c.getCleanupBound() && fault.end >= transaction.start
	}
	if isKnown && (hasOneRoot || view.RootID != 0 && !slices.ContainsFunc(c.clockFaults, mayConcernRoot)) {
		// Both durations count from the root's start, so the request's delay does not affect their difference.
		abortTime = min(abortTime, transaction.start+rootEnd)
	}
	if runningTime > min(abortTime, transaction.end) {
		c.report.OrphanViewCount++
	}
	cleanupStart, isPromised := c.getCleanupStart(abortTime)
	c.report.MaxOrphanLifetime = max(c.report.MaxOrphanLifetime, (runningTime - cleanupStart).Seconds())
	if isPromised && runningTime > cleanupStart+c.getCleanupBound() {
		c.addViolation(KindCleanup, view.line, "an activity was not cancelled %v after the end of its transaction at line %d; the bound is %v",
			(runningTime - abortTime).Round(time.Millisecond), transaction.line, c.getCleanupBound())
	}
}

func (c *checker) checkLockTest(target *probe, test *probeEntry) {
	var lastAbortTime time.Duration
	for _, next := range target.transactions {
		if next != test && next.Role != history.RoleSnapshot && next.start < test.end {
			lastAbortTime = max(lastAbortTime, next.getAbortTime())
		}
	}
	cleanupStart, isPromised := c.getCleanupStart(lastAbortTime)
	if !isPromised || test.start < cleanupStart+c.getCleanupBound() || test.err != nil && test.err.Code != codeConflict {
		return
	}
	if c.report.LockTestCount++; test.err == nil {
		return
	} else if strings.Contains(test.err.Message, inDoubtText) {
		c.report.InDoubtCount++
		return
	}
	c.addViolation(KindCleanup, test.line, "%v after the end of the last transaction of probe %d, with a bound of %v: %s",
		(test.start - lastAbortTime).Round(time.Millisecond), test.Number, c.getCleanupBound(), test.err.Message)
}
