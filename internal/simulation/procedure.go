package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// procedureName is the only registered procedure. Its arguments select the scope to run.
const procedureName = "run-scope"

var errPlanned = errors.New("planned failure")

// runProcedure is the activity.Procedure of procedureName.
func (w *workload) runProcedure(a *activity.Activity, arguments []byte) ([]byte, error) {
	index, err := strconv.Atoi(string(arguments))
	if err != nil || index >= len(w.scopes) {
		w.cluster.Failf("a procedure received the arguments %q, which no caller sent", arguments)
		return nil, err
	}
	return w.scopes[index].beginRun().runActivity(a)
}

// runActivity runs the body of s as a.
func (s *scope) runActivity(a *activity.Activity) ([]byte, error) {
	defer s.cluster.CatchPanic()
	if s.activity != nil {
		s.cluster.Failf("the activity that started at %d runs twice in %s", s.step.Started, s.transaction)
	}
	s.activity, s.node = a, s.cluster.GetTaskNode()
	if s.parent == nil {
		s.transaction.rootContext = a.GetContext()
		s.setTransactionID(s.transaction, a.GetTransactionID())
	}
	s.step.Description += fmt.Sprintf(" path=%s node=%d", a.GetPath(), s.node.GetID())
	s.tracef("runs as %s on node %d", a.GetPath(), s.node.GetID())
	s.cleanup.addActivity(s)
	defer func() { s.step.Finished = s.newSequence() }()
	err := s.body(s)
	s.tracef("returns %v, fenced=%t", err, s.isFenced())
	if err != nil {
		return nil, fmt.Errorf("%s%w", s.getErrorPrefix(), err)
	}
	s.step.IsSuccess = !s.isFenced()
	return s.token, nil
}

func (s *scope) isFenced() bool { return s.activity.GetContext().Err() != nil }

// executeAccess runs one operation. Like every wait in a procedure, it ignores the activity's context:
// safety must come from the fence, not from the cancellation.
func (s *scope) executeAccess(next access) error {
	wasFenced := s.isFenced()
	step := s.startOperation(next)
	isScan := s.transaction.usesScans && s.drawBool(scanProbability)
	isQuery := !isScan && s.drawsQuery(next)
	if next.record.shard != s.activity.GetShard() || isScan || isQuery {
		remote := s.startBoundedSpan(s.transaction)
		defer func() { remote.end = s.cluster.GetTime() }()
	}
	var value protocol.Value
	var err error
	switch {
	case isScan:
		value, err = s.readByScan(next.record)
	case isQuery:
		value, err = s.readByQuery(next)
	default:
		value, err = s.activity.Access(context.Background(), next.record.shard, next.operation)
	}
	s.recordOperationResult(step, next.record, value, txerror.Convert(err), !wasFenced && s.isFenced())
	if wasFenced && step.IsSuccess {
		s.cluster.Failf("the operation that started at %d succeeded in a fenced activity of %s", step.Started, s.transaction)
	}
	return err
}

// runningChild is a child that its parent has not waited for.
type runningChild struct {
	scope  *scope
	handle *activity.Child
	// decoder may be nil.
	decoder activity.Decoder
}

func (s *scope) startCall(call activity.Call, body func(*scope) error) runningChild {
	child := s.newCall(&call, body)
	return runningChild{scope: child, handle: s.activity.StartCall(call)}
}

func (s *scope) waitForChild(child runningChild) error {
	result, err := child.handle.WaitAndDecode(context.Background(), child.decoder)
	s.recordChildResult(child.scope, result, txerror.Convert(err), s.isFenced())
	return err
}

// runCalls runs one call for each element of bodies in parallel, and returns the last error.
func (s *scope) runCalls(calls []activity.Call, bodies []func(*scope) error, mayRejectOutputs bool) (lastErr error) {
	scopes := make([]*scope, len(calls))
	for index := range calls {
		scopes[index] = s.newCall(&calls[index], bodies[index])
		if mayRejectOutputs {
			calls[index].Decoder = scopes[index].drawDecoder()
		}
	}
	results := make([]activity.Result, len(calls))
	s.activity.RunCalls(context.Background(), calls, results)
	for index, result := range results {
		s.recordChildResult(scopes[index], result.Output, txerror.Convert(result.Err), s.isFenced())
		if result.Err != nil {
			lastErr = result.Err
		}
	}
	return lastErr
}

// runRandomTree is the body of an activity that draws its actions.
func runRandomTree(s *scope) error {
	s.emitRandomEvent()
	var running []runningChild
	actionCount := s.drawInt(1, 5)
	if s.ignoresErrors {
		actionCount += s.IntN(4)
	}
	for index := 0; index < actionCount && (index == 0 || s.transaction.remainingSteps > 0); index++ {
		if err := s.runRandomAction(&running); !s.shouldContinue(err) {
			return err
		}
	}
	// An activity that fails or panics here leaves its running children as orphans.
	switch {
	case s.drawBool(s.config.ErrorProbability):
		return errPlanned
	case s.drawBool(s.config.PanicProbability):
		s.tracef("panics")
		panic(harness.ProcedurePanic(s.getErrorPrefix() + "planned panic"))
	}
	for _, child := range running {
		if s.drawBool(0.15) {
			continue
		}
		finishChild := s.waitForChild
		if s.drawBool(laterCancelFactor * s.config.CancelProbability) {
			finishChild = s.cancelChild
		}
		if err := finishChild(child); !s.shouldContinue(err) {
			return err
		}
	}
	return nil
}

func (s *scope) runRandomAction(running *[]runningChild) error {
	var child runningChild
	switch s.drawAction() {
	case actionAccess:
		if s.drawBool(sequenceProbability) {
			return s.executeSequence(s.drawSequence())
		}
		return s.executeAccess(s.drawAccess(s.transaction, s.activity.GetShard()))
	case actionReadPair:
		return s.executeAccess(s.drawPairRead(s.activity.GetShard()))
	case actionSleep:
		s.cluster.Sleep(s.drawSleepTime(s.transaction))
		return nil
	case actionFanOut:
		if s.drawBool(firstProbability) {
			return s.callFirst()
		}
		var calls []activity.Call
		var bodies []func(*scope) error
		for range s.drawInt(2, 4) {
			calls, bodies = append(calls, s.drawCall()), append(bodies, runRandomTree)
		}
		return s.runCalls(calls, bodies, true)
	case actionCall:
		child = s.startCall(s.drawCall(), runRandomTree)
	case actionLocalChild:
		local := s.newChild("local child")
		local.body, local.sharesMemory = runRandomTree, true
		if s.drawBool(0.5) {
			result, err := s.activity.RunChild(local.runActivity)
			s.recordChildResult(local, result, txerror.Convert(err), s.isFenced())
			return err
		}
		child = runningChild{scope: local, handle: s.activity.StartChild(local.runActivity)}
	}
	child.decoder = child.scope.drawDecoder()
	switch {
	case s.drawBool(s.config.CancelProbability):
		s.cluster.Sleep(s.drawSleepTime(s.transaction))
		return s.cancelChild(child)
	case s.drawBool(s.config.AsyncProbability):
		*running = append(*running, child)
		return nil
	}
	return s.waitForChild(child)
}

// writePair is the body of a root that gives both records of a pair one new value, or fails.
func writePair(s *scope) error {
	first := s.drawRecord(s.records.paired, 0)
	value := s.newRegisterValue()
	if s.drawBool(s.config.TypeChangeProbability) {
		value = protocol.Value{}
	}
	s.transaction.usedRecords = []*record{first, first.partner}
	writes := []access{newPut(first, value), newPut(first.partner, value)}
	switch s.IntN(3) {
	case 0:
		return newSequentialBody(writes...)(s)
	case 1:
		return s.waitForChild(s.startCall(activity.Call{Shard: first.shard}, newSequentialBody(writes...)))
	default:
		return newParallelBody(writes)(s)
	}
}

// newSequentialBody returns a body that executes accesses in order and fails if one does.
func newSequentialBody(accesses ...access) func(*scope) error {
	return func(s *scope) error {
		for _, next := range accesses {
			if s.drawBool(0.2 / float64(len(accesses))) {
				s.cluster.Sleep(s.drawDuration(100*time.Microsecond, 20*time.Millisecond))
			}
			if err := s.executeAccess(next); err != nil {
				return err
			}
		}
		return nil
	}
}

// newParallelBody returns a body that executes accesses in one call for each shard and fails if one does.
func newParallelBody(accesses []access) func(*scope) error {
	return func(s *scope) error {
		var calls []activity.Call
		var bodies []func(*scope) error
		for _, shard := range s.shards {
			local := slices.DeleteFunc(slices.Clone(accesses), func(next access) bool { return next.record.shard != shard })
			if len(local) > 0 {
				calls, bodies = append(calls, activity.Call{Shard: shard}), append(bodies, newSequentialBody(local...))
			}
		}
		return s.runCalls(calls, bodies, false)
	}
}
