package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	renewalInterval = 400 * time.Millisecond
	// maxOutcomeLookups bounds the attempts to resolve an unknown outcome.
	maxOutcomeLookups = 4
)

// session is an interactive activity. Each of its requests goes through a random node.
type session struct {
	*scope
	handle protocol.Handle
	// hasTimeout reports that the session, or an ancestor other than the root, may end while a response is on its way.
	hasTimeout bool
	// attempt is shared by all sessions of the transaction.
	attempt *attempt
	// receivedIDs is the Request.ReceivedIDs of the next operation or call.
	receivedIDs []uint64
}

// isIndefinite reports whether a request that returned err may still execute or have executed.
func isIndefinite(err *txerror.Error) bool {
	return err != nil && err.Code == txerror.OutcomeUnknown
}

// runSession runs one interactive transaction, and returns the result of finishAttempt.
func (w *workload) runSession(previous attempt) attempt {
	s := &session{scope: w.newTransaction(false)}
	t := s.transaction
	t.usesQueries = true
	s.attempt = &attempt{transaction: t, node: w.drawRetryNode(previous)}
	begin := protocol.Request{Kind: protocol.RequestBegin, Age: previous.age, Timeout: w.drawTimeout(t, w.config.TimeoutProbability/4)}
	response := s.waitForResponse(s.attempt.node.Submit(&begin))
	if response.Err != nil {
		w.checkError(t, response.Err)
		return attempt{}
	}
	s.handle, s.attempt.age = response.Handle, response.Age
	w.setTransactionID(t, s.handle.Transaction)
	s.tracef("begins a session")
	isRenewed := !w.drawBool(w.config.AbandonProbability)
	t.mayExpire = t.mayExpire || !isRenewed
	renewer := w.cluster.Spawn(func() {
		for w.cluster.Sleep(renewalInterval); isRenewed && s.renewHandle(); {
			w.cluster.Sleep(renewalInterval)
		}
	})
	err := s.runRandomActions()
	switch {
	case w.drawBool(w.config.AbandonProbability):
		s.tracef("is abandoned")
		t.mayExpire = true
	case err != nil || t.mustAbort:
		s.recordResponseOutcome(s.sendRequest(protocol.Request{Kind: protocol.RequestAbort}))
		if w.drawBool(0.5) {
			s.awaitRelease()
		}
	default:
		s.commitTransaction()
	}
	isRenewed = false
	renewer.Wait()
	w.cleanup.endSession(t)
	if t.Outcome != history.OutcomeUnknown && w.drawBool(0.1) {
		s.recordResponseOutcome(s.sendRequest(protocol.Request{Kind: protocol.RequestGetOutcome}))
	}
	return w.finishAttempt(previous, *s.attempt)
}

func (s *session) submitRequest(request protocol.Request) *harness.Call {
	request.Handle = s.handle
	if request.Kind == protocol.RequestAccess || request.Kind == protocol.RequestCall {
		request.ReceivedIDs, s.receivedIDs = s.receivedIDs, nil
	}
	// Siblings are ordered by the responses to their last operations. A forwarded one could arrive after
	// the timeout has passed the session's locks on, and after a sibling has used them.
	if s.hasTimeout && (request.Kind == protocol.RequestAccess || request.Procedure == query.ShardProcedureName) {
		if index := slices.IndexFunc(s.cluster.GetNodes(), s.isRootNode); index >= 0 {
			return s.cluster.GetNodes()[index].Submit(&request)
		}
	}
	return s.drawNode().Submit(&request)
}

func (s *session) isRootNode(node *harness.Node) bool {
	id := s.handle.Transaction
	return !node.IsStopped() && slices.ContainsFunc(node.GetEngine().GetStatus().Groups, func(group consensus.GroupStatus) bool {
		return group.Group == id.Coordinator && group.Term == uint64(id.Term) && group.Role == consensus.RoleLeader
	})
}

// waitForResponse returns the response of call, and records when the transaction may last have been renewed.
func (s *session) waitForResponse(call *harness.Call) protocol.Response {
	response := call.WaitForResponse()
	s.attempt.recordError(response.Err)
	s.transaction.lastRenewal = max(s.transaction.lastRenewal, s.cluster.GetTime())
	if isIndefinite(response.Err) {
		// The forwarded request may still be in the network.
		s.transaction.lastRenewal = s.cluster.GetTime() + maxFaultDuration
	}
	return response
}

func (s *session) sendRequest(request protocol.Request) protocol.Response {
	response := s.waitForResponse(s.submitRequest(request))
	s.tracef("request kind=%d: outcome=%d %v", request.Kind, response.Outcome, response.Err)
	return response
}

// renewHandle renews the transaction and reports whether it may still be open.
func (s *session) renewHandle() bool {
	response := s.sendRequest(protocol.Request{Kind: protocol.RequestRenew, Handles: []protocol.Handle{s.handle}})
	if len(response.Ended) == 0 {
		return true
	}
	outcome := response.Ended[0].Outcome
	if outcome == protocol.OutcomeOpen {
		s.transaction.lastRenewal = s.cluster.GetTime() + maxFaultDuration
	}
	s.recordResponseOutcome(protocol.Response{Outcome: outcome})
	return outcome == protocol.OutcomeOpen
}

func (s *session) recordResponseOutcome(response protocol.Response) {
	switch response.Outcome {
	case protocol.OutcomeCommitted:
		s.recordOutcome(s.transaction, history.OutcomeCommitted, response.Timestamp)
	case protocol.OutcomeAborted:
		s.recordOutcome(s.transaction, history.OutcomeAborted, 0)
	}
}

// commitTransaction commits, and resolves an unknown outcome by a lookup, a repeated commit or an abort.
func (s *session) commitTransaction() {
	t := s.transaction
	s.step.Finished, s.step.IsSuccess = s.newSequence(), true
	kind := protocol.RequestCommit
	for range maxOutcomeLookups {
		response := s.sendRequest(protocol.Request{Kind: kind})
		if response.Err != nil {
			s.checkError(t, response.Err)
		}
		if s.recordResponseOutcome(response); t.Outcome != history.OutcomeUnknown {
			return
		}
		s.cluster.Sleep(s.drawDuration(10*time.Millisecond, time.Second))
		kind = drawElement(s.generator, protocol.RequestGetOutcome, protocol.RequestGetOutcome, protocol.RequestCommit, protocol.RequestAbort)
	}
}

// runRandomActions runs the work of s and waits for all of its children.
func (s *session) runRandomActions() (err error) {
	// waitFunctions has one function for each running child, which returns the child's error.
	var waitFunctions []func() error
	err = s.sendRandomEvent()
	for remaining := s.drawInt(1, 6); remaining > 0 && s.transaction.remainingSteps > 0 && !s.transaction.mustAbort && s.shouldContinue(err); remaining-- {
		var wait func() error
		switch action := s.drawAction(); {
		case action == actionSleep:
			s.cluster.Sleep(s.drawSleepTime(s.transaction))
			continue
		case action == actionLocalChild:
			wait = s.startChildSession()
		case action == actionFanOut:
			wait = s.startCallFirst()
		// A response does not tell when its operation took effect, so the order of an operation and
		// a concurrent child would be unknown. Such an operation runs in a call instead.
		case action == actionCall || len(waitFunctions) > 0:
			wait = s.startRemoteCall()
		case action == actionAccess:
			err = s.sendAccess(s.drawAccess(s.transaction, 0))
			continue
		default:
			err = s.sendAccess(s.drawPairRead(0))
			continue
		}
		if s.drawBool(s.config.AsyncProbability) {
			waitFunctions = append(waitFunctions, wait)
		} else {
			err = wait()
		}
	}
	for _, wait := range waitFunctions {
		if childErr := wait(); childErr != nil {
			err = childErr
		}
	}
	if s.drawBool(s.config.ErrorProbability) {
		return errPlanned
	}
	if s.shouldContinue(err) {
		return nil
	}
	return err
}

// convertError returns err as an interface value that is nil if err is, and aborts the transaction if
// the request's effect is unknown.
func (s *session) convertError(err *txerror.Error) error {
	if err == nil {
		return nil
	}
	s.transaction.mustAbort = s.transaction.mustAbort || isIndefinite(err)
	return err
}

func (s *session) sendAccess(next access) error {
	step := s.startOperation(next)
	remote := s.startBoundedSpan(s.transaction)
	id := s.drawChildID()
	var response protocol.Response
	if s.drawsQuery(next) {
		response = s.sendQuery(next, id)
	} else {
		response = s.sendRequest(protocol.Request{Kind: protocol.RequestAccess, Shard: next.record.shard, Operation: next.operation, ChildID: id})
	}
	s.addReceivedID(id)
	remote.end = s.cluster.GetTime()
	s.recordOperationResult(step, next.record, response.Value, response.Err, isIndefinite(response.Err))
	return s.convertError(response.Err)
}

func (s *session) startRemoteCall() (wait func() error) {
	call := s.drawCall()
	if s.drawBool(0.15) {
		call.Shard = 0
	}
	child, id := s.newCall(&call, runRandomTree), s.drawChildID()
	pending := s.submitRequest(protocol.Request{Kind: protocol.RequestCall, Shard: call.Shard, Procedure: call.Procedure,
		Arguments: call.Arguments, Timeout: call.Timeout, IsLongRunning: call.IsLongRunning, ChildID: id})
	if s.drawBool(s.config.CancelProbability) {
		s.cluster.Schedule(s.drawSleepTime(s.transaction), func() {
			child.step.IsCanceled = true
			pending.Cancel()
		})
	}
	return func() error {
		return s.finishChild(child, id, func() protocol.Response { return s.waitForResponse(pending) })
	}
}

func (s *session) startChildSession() (wait func() error) {
	child := &session{scope: s.newChild("child session"), handle: s.handle, hasTimeout: s.hasTimeout, attempt: s.attempt}
	child.sharesMemory = true
	var err *txerror.Error
	id := s.drawChildID()
	task := s.cluster.Spawn(func() { err = child.runChildSession(id) })
	return func() error {
		return s.finishChild(child.scope, id, func() protocol.Response {
			task.Wait()
			return protocol.Response{Result: child.token, Err: err}
		})
	}
}

// runChildSession opens s under the handle of its parent, runs it, and commits or aborts it.
func (s *session) runChildSession(id uint64) *txerror.Error {
	timeout := s.drawTimeout(s.transaction, s.config.TimeoutProbability)
	s.hasTimeout = s.hasTimeout || timeout > 0
	response := s.sendRequest(protocol.Request{Kind: protocol.RequestBeginChild, Timeout: timeout, ChildID: id})
	if response.Err != nil {
		return response.Err
	}
	s.handle = response.Handle
	kind := protocol.RequestAbort
	if s.runRandomActions() == nil && !s.transaction.mustAbort {
		kind, s.step.Finished, s.step.IsSuccess = protocol.RequestCommit, s.newSequence(), true
	}
	switch response = s.sendRequest(protocol.Request{Kind: kind}); response.Outcome {
	case protocol.OutcomeCommitted:
		return nil
	case protocol.OutcomeAborted:
		return cmp.Or(response.Err, txerror.New(txerror.Canceled, "the client aborted the child"))
	default:
		return txerror.New(txerror.OutcomeUnknown, "the child may still be open: %v", response.Err)
	}
}
