package simulation

import (
	"bytes"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/countercopy"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

// runClient runs random transactions, one at a time, until the workload stops.
func (w *workload) runClient() {
	var previous attempt
	for !w.isStopping {
		w.cluster.Sleep(w.cluster.DrawDuration(w.config.ThinkTime))
		kind := w.drawIndex(w.config.KindWeights[:])
		switch kind {
		case kindSession:
			previous = w.runSession(previous)
			continue
		case kindRush:
			w.runCounterContention()
			continue
		case kindUndoProbe:
			w.runUndoProbe()
			continue
		case kindExtensionProbe:
			w.runExtensionProbe()
			continue
		case kindProbe:
			w.runProbes()
			continue
		}
		root := w.newTransaction(kind == kindSnapshot)
		root.transaction.usesScans, root.transaction.usesQueries = kind == kindSnapshot, true
		if root.body = runRandomTree; kind == kindPairWrite {
			root.body = writePair
		} else if kind == kindFinalAnswer {
			root.body = answerRequest
		}
		request := protocol.Request{Age: previous.age, Timeout: w.drawTimeout(root.transaction, w.config.TimeoutProbability/4)}
		if kind == kindSnapshot {
			request.MinTimestamp = drawElement(w.generator, 0, w.lastCommit)
			request.MaxStaleness = drawElement(w.generator, 0, 0, w.drawDuration(time.Millisecond, time.Second))
		}
		node := w.drawRetryNode(previous)
		response := w.runOneShot(node, root, request, w.drawBool(w.config.CancelProbability/2))
		if response.Err == nil && kind != kindSnapshot {
			w.readBackCommit(root.transaction, response.Timestamp)
		}
		current := attempt{transaction: root.transaction, node: node, age: response.Age}
		current.recordError(response.Err)
		previous = w.finishAttempt(previous, current)
	}
}

// runOperator inspects open transactions and aborts some, as an operator does, until the workload stops.
func (w *workload) runOperator() {
	const limit = 8
	for !w.isStopping {
		w.cluster.Sleep(w.cluster.DrawDuration(200 * time.Millisecond))
		node := w.drawNode()
		if !node.IsRunning() {
			continue
		}
		target := node.GetEngine()
		target.ListOrphans(func(ident.GroupID, uint32) bool { return true }, limit)
		for _, root := range target.ListRoots(limit) {
			target.DescribeTransaction(root.ID, limit)
			if t := w.transactionByID[root.ID]; t != nil && w.drawBool(w.config.OperatorAbortProbability) && target.AbortTransaction(root.ID) == nil {
				w.recordOutcome(t, history.OutcomeAborted, 0)
			}
		}
	}
}

// drawNode returns a random node, and makes a few attempts to find one that is running.
func (w *workload) drawNode() *harness.Node {
	node := w.faults.drawNode()
	for attempt := 0; attempt < 3 && !node.IsRunning(); attempt++ {
		node = w.faults.drawNode()
	}
	return node
}

// runOneShot runs root through node and records the outcome. If shouldCancel, the client abandons the
// request at a random time.
func (w *workload) runOneShot(node *harness.Node, root *scope, request protocol.Request, shouldCancel bool) protocol.Response {
	t := root.transaction
	request.Kind, request.Procedure, request.Arguments = protocol.RequestRun, procedureName, root.token
	if t.IsSnapshot {
		request.Kind = protocol.RequestRunSnapshot
	}
	isFresh, requestedAt := t.IsSnapshot && request.MaxStaleness == 0, w.newSequence()
	var source *engine.Engine
	if !node.IsStopped() {
		source = node.GetEngine()
	}
	minTimestamp := request.MinTimestamp
	if isFresh {
		minTimestamp = max(minTimestamp, w.lastAcknowledged[source])
	}
	// After a pause, a node runs a snapshot that accepts its copies as a fresh one.
	mayRepeat := isFresh || t.IsSnapshot && w.hasCopies && request.MaxStaleness >= countercopy.MaxAge
	if mayRepeat {
		root.lastRun = root
	}
	call := node.Submit(&request)
	if shouldCancel {
		w.cluster.Schedule(w.drawSleepTime(t), call.Cancel)
	}
	response := call.WaitForResponse()
	if mayRepeat {
		root, t = root.lastRun, root.lastRun.transaction
	}
	if isFresh && root.isAnswer(response.Err) {
		t.FreshFrom = requestedAt
	}
	root.tracef("node %d responds %v", node.GetID(), response.Err)
	w.acceptRecordedError(root, &response)
	if response.Err != nil {
		w.checkError(t, response.Err)
		if response.Err.Code != txerror.OutcomeUnknown {
			w.recordOutcome(t, history.OutcomeAborted, 0)
		}
		return response
	}
	w.recordOutcome(t, history.OutcomeCommitted, response.Timestamp)
	switch {
	case !bytes.Equal(response.Result, root.token) || !root.step.IsSuccess:
		w.cluster.Failf("the root did not return the result %q in %s", response.Result, t)
	case !t.IsSnapshot:
		w.lastAcknowledged[source] = max(w.lastAcknowledged[source], response.Timestamp)
	case response.Timestamp < minTimestamp:
		w.cluster.Failf("snapshot timestamp %d is below the requested or acknowledged timestamp %d in %s", response.Timestamp, minTimestamp, t)
	}
	return response
}

// runUntilCommitted repeats a transaction through node until the client receives its commit.
func (w *workload) runUntilCommitted(node *harness.Node, isSnapshot bool, body func(*scope) error) {
	var response protocol.Response
	for {
		root := w.newTransaction(isSnapshot)
		root.body = body
		if response = w.runOneShot(node, root, protocol.Request{Age: response.Age}, false); response.Err == nil {
			return
		}
		w.cluster.Sleep(w.drawDuration(20*time.Millisecond, 500*time.Millisecond))
	}
}

// initializeRecords creates most of the records. The others start absent.
func (w *workload) initializeRecords() {
	var writes []access
	for _, target := range w.records.unpaired {
		switch {
		case target.ceiling > 0:
			writes = append(writes, newPut(target, w.drawCounterValue(target)))
		case w.drawBool(0.7):
			writes = append(writes, newPut(target, w.newRegisterValue()))
		}
	}
	w.runUntilCommitted(w.drawNode(), false, newParallelBody(writes))
}

// readAllRecords reads records through node, under exclusive locks or from a snapshot.
func (w *workload) readAllRecords(node *harness.Node, records []*record, isSnapshot bool) {
	operation := protocol.Operation{Kind: protocol.OperationGetForUpdate}
	if isSnapshot {
		operation.Kind = protocol.OperationGet
	}
	var reads []access
	for _, target := range records {
		reads = append(reads, newAccess(target, operation))
	}
	w.runUntilCommitted(node, isSnapshot, newParallelBody(reads))
}
