package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

// scope records one activity, in a procedure or in a client. The arguments of its call and its result
// are its token, and stand for its whole view.
type scope struct {
	*workload
	transaction *transaction
	parent      *scope
	step        *history.Step
	token       []byte
	depth       int
	// pairReads is the part of the view that concerns pairs.
	pairReads []pairRead
	// ignoresErrors makes the activity continue after it is fenced, as a careless orphan does.
	ignoresErrors bool
	// sharesMemory reports that the activity's reads reach its parent even if it fails.
	sharesMemory bool
	// isOutputRejected reports that the parent has seen the activity's result and refused it.
	isOutputRejected bool
	// mayRunLong reports that the activity may make long-running calls.
	mayRunLong bool
	// span is the lifetime of a call that is limited to one deadline, or nil.
	span *span
	// lastRun is nil except in the first root of a snapshot that may run as a fresh one.
	lastRun *scope

	// body, activity and node are set for a procedure.
	body     func(*scope) error
	activity *activity.Activity
	node     *harness.Node
}

type pairRead struct {
	record *record
	value  history.Value
}

func (w *workload) newScope(t *transaction, description string) *scope {
	s := &scope{workload: w, transaction: t, token: strconv.AppendInt(nil, int64(len(w.scopes)), 10),
		step:          &history.Step{Description: description, Started: w.newSequence()},
		ignoresErrors: w.drawBool(w.config.IgnoreErrorsProbability)}
	w.scopes = append(w.scopes, s)
	return s
}

func (s *scope) tracef(format string, arguments ...any) {
	s.cluster.Tracef("%s #%d: "+format, append([]any{s.transaction.Name, s.step.Started}, arguments...)...)
}

// newChild records the start of a child, which inherits the view of s.
func (s *scope) newChild(description string) *scope {
	child := s.newScope(s.transaction, description)
	child.parent, child.depth, child.pairReads = s, s.depth+1, slices.Clone(s.pairReads)
	child.mayRunLong = s.mayRunLong
	s.step.Children = append(s.step.Children, child.step)
	s.transaction.remainingSteps--
	s.tracef("starts #%d, %s", child.step.Started, description)
	return child
}

// newCall records the start of a child that runs body as a procedure at call.Shard, and completes call.
func (s *scope) newCall(call *activity.Call, body func(*scope) error) *scope {
	child := s.newChild(fmt.Sprintf("call shard=%d timeout=%s long_running=%t", call.Shard, call.Timeout, call.IsLongRunning))
	child.body, child.sharesMemory = body, call.Shard == 0
	call.Procedure, call.Arguments = procedureName, child.token
	s.touchShard(call.Shard)
	if !call.IsLongRunning && call.Shard != 0 {
		child.span, child.mayRunLong = s.startBoundedSpan(s.transaction), false
	}
	return child
}

// drawCall returns the options of a random call. It prefers a shard that holds the unread half of a pair.
func (s *scope) drawCall() activity.Call {
	call := activity.Call{Shard: drawElement(s.generator, s.shards...), Timeout: s.drawTimeout(s.transaction, s.config.TimeoutProbability)}
	if unread := s.getUnreadPartners(); len(unread) > 0 && s.drawBool(0.6) {
		call.Shard = drawElement(s.generator, unread...).shard
	}
	call.IsLongRunning = s.mayRunLong && s.drawBool(s.config.LongRunningProbability)
	return call
}

func (s *scope) touchShard(shard ident.GroupID) {
	if shard != 0 && !slices.Contains(s.transaction.shards, shard) {
		s.transaction.shards = append(s.transaction.shards, shard)
	}
}

// recordChildResult records what s learned about child. isUndetermined reports that err may concern s
// or the connection, and not the child.
func (s *scope) recordChildResult(child *scope, result []byte, err *txerror.Error, isUndetermined bool) {
	s.tracef("receives #%d: %v", child.step.Started, err)
	step := child.step
	step.Received = s.newSequence()
	if child.span != nil {
		child.span.end = s.cluster.GetTime()
	}
	if err != nil {
		step.Description += fmt.Sprintf(" error=%s(%s)", err.Code, err)
		s.checkError(s.transaction, err)
	}
	switch {
	case err == nil:
		step.Status = history.StatusAccepted
		if !bytes.Equal(result, child.token) || !step.IsSuccess {
			s.cluster.Failf("the child that started at %d did not return the result %q in %s", step.Started, result, s.transaction)
		}
	case strings.Contains(err.Message, child.getErrorPrefix()):
		step.Status = history.StatusRejected
	case isUndetermined:
		return
	case child.sharesMemory || child.isOutputRejected:
		step.Status = history.StatusRejected
	default:
		step.Status = history.StatusFailed
		return
	}
	s.recordData()
	for _, read := range child.pairReads {
		s.addPairRead(read)
	}
}

// getErrorPrefix returns the text that marks the errors and the panics of s, which are data.
func (s *scope) getErrorPrefix() string { return "scope " + string(s.token) + ": " }

// startOperation records the start of an operation.
func (s *scope) startOperation(next access) *history.Step {
	step := &history.Step{Operation: convertOperation(next.operation), Started: s.newSequence()}
	s.step.Children = append(s.step.Children, step)
	s.transaction.remainingSteps--
	s.touchShard(next.record.shard)
	s.tracef("starts kind=%d no_wait=%t %s", next.operation.Kind, next.operation.NoWait, step.Operation)
	return step
}

// recordOperationResult records the end of an operation. isUndetermined reports that a write may
// have taken effect in spite of err.
func (s *scope) recordOperationResult(step *history.Step, target *record, value protocol.Value, err *txerror.Error, isUndetermined bool) {
	operation := step.Operation
	step.Received = s.newSequence()
	step.Finished = max(step.Started, history.Sequence(s.cluster.GetUnparkSequence()))
	if err != nil {
		result, isResult := addResults[err.Code]
		if !isResult || operation.Kind != history.OperationAdd || !strings.Contains(err.Message, operation.Key) {
			s.tracef("fails %s: %v", operation.Key, err)
			step.Description = fmt.Sprintf("error=%s(%s)", err.Code, err)
			s.checkError(s.transaction, err)
			if step.IsSuccess = isUndetermined && operation.Kind != history.OperationGet; !step.IsSuccess {
				step.Status = history.StatusFailed
			}
			return
		}
		operation.AddResult = result
	}
	step.Status, step.IsSuccess = history.StatusAccepted, true
	isRead := operation.Kind == history.OperationGet || operation.Kind == history.OperationInsert
	if operation.Kind == history.OperationGet {
		operation.Value = convertValue(value)
	} else if isRead {
		operation.Existing = new(convertValue(value))
	}
	s.tracef("%s", operation)
	s.recordData()
	if isRead && target.partner != nil {
		s.addPairRead(pairRead{target, convertValue(value)})
	}
	if coordinator := s.transaction.id.Coordinator; coordinator != 0 {
		s.faults.triggerFault(s.getHomeNode(target.shard), s.getHomeNode(coordinator))
	}
}

// recordData is called whenever s receives data.
func (s *scope) recordData() {
	if s.isOrphan() {
		s.statistics.OrphanReads++
	}
	if s.node != nil && s.cleanup.isOverdue(s.transaction) {
		s.cluster.Failf("the activity that started at %d received data after the cleanup bound in %s", s.step.Started, s.transaction)
	}
}

// isOrphan reports whether an ancestor of s is a procedure that has been fenced or has failed.
func (s *scope) isOrphan() bool {
	for ancestor := s.parent; ancestor != nil; ancestor = ancestor.parent {
		if ancestor.activity != nil && ancestor.isFenced() {
			return true
		}
	}
	return false
}

// addPairRead adds read to the view, and fails if the view then shows a pair with two values.
func (s *scope) addPairRead(read pairRead) {
	for _, earlier := range s.pairReads {
		if (earlier.record == read.record || earlier.record == read.record.partner) && earlier.value != read.value {
			s.cluster.Failf("the activity that started at %d sees %s = %s and %s = %s in %s",
				s.step.Started, earlier.record.name, earlier.value, read.record.name, read.value, s.transaction)
		}
	}
	if !slices.Contains(s.pairReads, read) {
		s.pairReads = append(s.pairReads, read)
	}
}

// getUnreadPartners returns the records that are not in the view although their partners are.
func (s *scope) getUnreadPartners() (unread []*record) {
	for _, read := range s.pairReads {
		if !slices.ContainsFunc(s.pairReads, func(other pairRead) bool { return other.record == read.record.partner }) {
			unread = append(unread, read.record.partner)
		}
	}
	return unread
}

// drawPairRead returns a read of a paired record. It prefers to complete a pair.
func (s *scope) drawPairRead(shard ident.GroupID) access {
	if unread := s.getUnreadPartners(); len(unread) > 0 && s.drawBool(0.7) {
		return newGet(s.drawRecord(unread, shard))
	}
	return newGet(s.drawRecord(s.records.paired, shard))
}

// drawAction returns the next action of s.
func (s *scope) drawAction() int {
	action := s.drawIndex(s.config.ActionWeights[:])
	switch {
	case s.transaction.isSlow && s.drawBool(0.25):
		return actionSleep
	case s.depth >= s.config.MaxDepth && (action == actionCall || action == actionFanOut || action == actionLocalChild):
		return actionAccess
	default:
		return action
	}
}

// shouldContinue decides whether s goes on after an action that returned err.
func (s *scope) shouldContinue(err error) bool {
	return err == nil || s.ignoresErrors || s.drawBool(0.4)
}
