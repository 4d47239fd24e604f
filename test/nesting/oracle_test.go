package nesting

import (
	"errors"
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx"
)

// acceptance is whether the writes of an event belong to its parent. The minimum along a path from a program is
// whether they commit.
type acceptance int

const (
	acceptanceNever acceptance = iota
	acceptancePossible
	acceptanceCertain
)

// getAcceptance states the rule for a child's outcome from the caller's side. A parent that is not accepted
// itself may have been fenced before it learned of an acceptance.
func (e *event) getAcceptance(isParentAccepted bool) acceptance {
	switch {
	case e.isReported && e.err == nil:
		return acceptanceCertain
	case e.isPropagated(e.err) || e.isOutOfBounds():
		return acceptanceNever
	case !isParentAccepted:
		return acceptancePossible
	case e.isReported || e.isCanceled:
		return acceptanceNever
	default:
		return acceptanceCertain
	}
}

func (e *event) isOutOfBounds() bool {
	return e.step.kind == kindAdd && errors.Is(e.err, fencetx.ErrOutOfBounds)
}

// sharesReads reports whether the reads of e reach its parent even if it is not accepted.
func (e *event) sharesReads() bool {
	return e.step.kind == kindChild || e.isPropagated(e.err) || e.isOutOfBounds()
}

// sibling is an event among those that a serial order must arrange.
type sibling struct {
	*event
	acceptance acceptance
}

func (s sibling) hasNoEffect() bool {
	hasFailed := s.step.hasBody() && !s.hasReturnedNil
	return !s.sharesReads() && (s.acceptance == acceptanceNever || (s.acceptance == acceptancePossible && hasFailed))
}

func (e *event) listChildren(isAccepted bool) []sibling {
	siblings := make([]sibling, len(e.children))
	for index, child := range e.children {
		siblings[index] = sibling{child, child.getAcceptance(isAccepted)}
	}
	return siblings
}

// checkReports compares what the callers in the subtree of e were told with the bodies' results and with
// privateValues, the committed private records. commit is whether the writes of e must have committed.
func (e *event) checkReports(commit acceptance, privateValues map[*step]int64) {
	t, s := e.trace, e.step
	isSuccess, hasCommitted := e.isReported && e.err == nil, privateValues[s] == e.id
	switch {
	case s.kind == kindPrivatePut && hasCommitted && commit == acceptanceNever:
		t.addViolation("%s has committed, although it or an ancestor failed or was canceled", e)
	case s.kind == kindPrivatePut && !hasCommitted && commit == acceptanceCertain:
		t.addViolation("%s has not committed, although no caller was told of a failure", e)
	case s.isSharedAccess() && errors.Is(e.err, fencetx.ErrNotFound), !s.hasBody() && errors.Is(e.err, fencetx.ErrApplication):
		t.addViolation("%s received the result of another step", e)
	case !isSuccess && commit != acceptanceCertain:
	case s.hasBody() && !e.hasReturnedNil:
		t.addViolation("%s counts as a success, although its body did not return nil", e)
	case s.context == contextCanceled:
		t.addViolation("%s counts as a success, although its context had ended", e)
	case s.isUndecodable && (isSuccess || !s.isFuture):
		t.addViolation("%s counts as a success, although its output does not decode", e)
	case s.kind == kindCall && isSuccess && e.value != e.id:
		t.addViolation("%s received the output of another call", e)
	}
	for _, child := range e.listChildren(true) {
		child.checkReports(min(commit, child.acceptance), privateValues)
	}
}

// state is the model of a trace's records.
type state struct {
	shared [sharedRecordCount]int64
	// privateChecksum covers the values of the private records.
	privateChecksum int64
}

func (s *state) addPrivateValue(value int64) { s.privateChecksum += value * value }

type stateSet map[state]bool

type replayKey struct {
	event      *event
	isAccepted bool
	before     state
}

// replayer executes events serially on the model, and caches the results. It uses no timestamp of the system.
type replayer map[replayKey]stateSet

// replayEvent returns the states in which e can end if it runs alone from before. The set is empty if it
// cannot reproduce the results that e has observed.
func (r replayer) replayEvent(e *event, isAccepted bool, before state) stateSet {
	if !e.step.hasBody() {
		return replayOperation(e, before)
	}
	if isAccepted && !e.hasReturnedNil {
		return nil
	}
	key := replayKey{e, isAccepted, before}
	if r[key] == nil {
		r[key], _ = r.replaySiblings(e.listChildren(isAccepted), before)
	}
	return r[key]
}

func replayOperation(e *event, current state) stateSet {
	switch value := &current.shared[e.step.record]; e.step.kind {
	case kindGet:
		if e.isReported && e.err == nil && e.value != *value {
			return nil
		}
	case kindAdd:
		*value += e.step.value
		if e.isOutOfBounds() != (*value < 0 || *value > counterCeiling) {
			return nil
		}
	case kindPut:
		*value = e.getWrittenValue()
	default:
		current.addPrivateValue(e.getWrittenValue())
	}
	return stateSet{current: true}
}

// replaySibling returns the states after s, with its writes or without them, as its acceptance allows.
func (r replayer) replaySibling(s sibling, before state) stateSet {
	after := stateSet{}
	if s.acceptance != acceptanceNever {
		maps.Copy(after, r.replayEvent(s.event, true, before))
	}
	if s.acceptance != acceptanceCertain && (!s.sharesReads() || len(r.replayEvent(s.event, false, before)) > 0) {
		after[before] = true
	}
	return after
}

// replaySiblings tries each serial order in which no sibling precedes one that had ended before its start.
// It returns the states after all siblings, and those after any prefix of an order.
func (r replayer) replaySiblings(siblings []sibling, before state) (finalStates, prefixStates stateSet) {
	type position struct {
		// remaining has a bit for each sibling that has not run.
		remaining uint64
		state     state
	}
	// Each sibling without an effect would double the search.
	siblings = slices.DeleteFunc(slices.Clone(siblings), sibling.hasNoEffect)
	finalStates, prefixStates = stateSet{}, stateSet{}
	isVisited := map[position]bool{}
	var visitPosition func(current position)
	visitPosition = func(current position) {
		if isVisited[current] {
			return
		}
		isVisited[current], prefixStates[current.state] = true, true
		if current.remaining == 0 {
			finalStates[current.state] = true
		}
		var indexes []int
		for index := range siblings {
			if current.remaining>>index&1 == 1 {
				indexes = append(indexes, index)
			}
		}
		for _, index := range indexes {
			next := siblings[index]
			if slices.ContainsFunc(indexes, func(other int) bool { return siblings[other].endSequence < next.id }) {
				continue
			}
			for after := range r.replaySibling(next, current.state) {
				visitPosition(position{current.remaining &^ (1 << index), after})
			}
		}
	}
	visitPosition(position{1<<len(siblings) - 1, before})
	return finalStates, prefixStates
}

// checkSerialOrder looks for a serial order of the committed attempts that leads from initial to final, and for
// a prefix of an order that explains the reads of each other attempt.
func (t *trace) checkSerialOrder(attempts []sibling, initial, final state) {
	r := replayer{}
	finalStates, prefixStates := r.replaySiblings(attempts, initial)
	if !finalStates[final] {
		t.addViolation("no serial order reproduces the committed reads and leads from state %v to %v; the possible final states are %v",
			initial, final, slices.Collect(maps.Keys(finalStates)))
		return
	}
	candidates := slices.Collect(maps.Keys(prefixStates))
	for _, attempt := range attempts {
		explainsReads := func(before state) bool { return len(r.replayEvent(attempt.event, false, before)) > 0 }
		if attempt.acceptance != acceptanceCertain && !slices.ContainsFunc(candidates, explainsReads) {
			t.addViolation("the reads of the uncommitted attempt %s fit none of the states %v", attempt.event, candidates)
		}
	}
}
