package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

// The kinds of transaction that a client draws.
const (
	kindTree = iota
	kindPairWrite
	kindSnapshot
	kindSession
	kindProbe
	kindFinalAnswer
	kindRush
	kindUndoProbe
	kindExtensionProbe
	kindCount
)

// The actions that an activity draws.
const (
	actionAccess = iota
	actionReadPair
	actionCall
	actionFanOut
	actionLocalChild
	actionSleep
	actionCount
)

type workloadConfig struct {
	ClientCount, ParallelProbeCount        int
	ThinkTime                              time.Duration
	PairCount, RegisterCount, CounterCount int
	RequestIDCount                         int
	KindWeights                            [kindCount]int
	ActionWeights                          [actionCount]int
	// MaxSteps bounds the operations and children of one transaction.
	MaxSteps, MaxDepth int
	// Probabilities for each transaction. A slow transaction sleeps for up to several deadlines.
	SlowProbability, AbandonProbability, OperatorAbortProbability float64
	// Probabilities for each activity.
	ErrorProbability, PanicProbability, IgnoreErrorsProbability float64
	// Probabilities for each child.
	AsyncProbability, CancelProbability, TimeoutProbability, LongRunningProbability float64
	// Probabilities for each operation. Reuse selects a record that the transaction has already used.
	NoWaitProbability, TypeChangeProbability, ReuseProbability, QueryProbability, InsertProbability float64
}

func drawWorkloadConfig(g generator) workloadConfig {
	return workloadConfig{
		ClientCount:   g.drawInt(3, 14),
		ThinkTime:     g.drawDuration(30*time.Millisecond, 300*time.Millisecond),
		PairCount:     drawElement(g, 1, 3, 8, 20),
		RegisterCount: drawElement(g, 1, 1, 4, 12, 40),
		CounterCount:  drawElement(g, 0, 2, 4, 8, 20),
		KindWeights: [kindCount]int{kindTree: g.drawInt(1, 10), kindPairWrite: g.drawInt(1, 6), kindFinalAnswer: g.drawWeight(8),
			kindSnapshot: g.drawWeight(4), kindSession: g.drawWeight(6), kindProbe: drawElement(g, 0, 1, 4, 20),
			kindRush: drawElement(g, 0, 0, 1), kindUndoProbe: drawElement(g, 0, 1), kindExtensionProbe: drawElement(g, 0, 0, 0, 2)},
		ActionWeights: [actionCount]int{actionAccess: g.drawInt(1, 10), actionReadPair: g.drawWeight(8), actionCall: g.drawInt(1, 6),
			actionFanOut: g.drawWeight(3), actionLocalChild: g.drawWeight(4), actionSleep: g.drawWeight(4)},
		ParallelProbeCount:       drawElement(g, 1, 4, 12),
		RequestIDCount:           drawElement(g, 1, 4, 16),
		MaxSteps:                 drawElement(g, 4, 10, 24),
		MaxDepth:                 g.drawInt(1, 4),
		SlowProbability:          g.drawProbability(0.2),
		AbandonProbability:       g.drawProbability(0.2),
		OperatorAbortProbability: g.drawProbability(0.2),
		ErrorProbability:         g.drawProbability(0.25),
		PanicProbability:         g.drawProbability(0.04),
		IgnoreErrorsProbability:  g.drawProbability(0.7),
		AsyncProbability:         g.drawProbability(0.6),
		CancelProbability:        g.drawProbability(0.2),
		TimeoutProbability:       g.drawProbability(0.5),
		LongRunningProbability:   g.drawProbability(0.7),
		NoWaitProbability:        g.drawProbability(0.4),
		ReuseProbability:         g.drawProbability(0.9),
		TypeChangeProbability:    g.drawProbability(0.05),
		QueryProbability:         g.drawProbability(0.6),
		InsertProbability:        g.drawProbability(0.5),
	}
}

// workload runs clients and procedures and records their history.
type workload struct {
	atomicWriters atomicWriters
	generator
	scripts  []script
	config   *workloadConfig
	settings *protocol.Settings
	cluster  *harness.Cluster
	faults   *injector
	cleanup  *cleanupChecker
	shards   []ident.GroupID
	records  recordSet

	transactions    []*transaction
	transactionByID map[ident.TransactionID]*transaction
	// scopes is indexed by the arguments of a call.
	scopes                    []*scope
	lastValue                 int64
	rushCount, undoProbeCount int
	isStopping                bool
	hasSplits                 bool
	// hasCopies reports that the seed has replicated counters.
	hasCopies bool
	// disasterLayout is the topology at the start of the disaster, which places its counters.
	disasterLayout *topology.Topology
	// hasExtensionProbe reports that one is running.
	hasExtensionProbe bool
	// lastCommit is the timestamp of the last commit that any client received.
	lastCommit clock.Timestamp
	// lastAcknowledged has the highest timestamp of the one-shot commits that each process has acknowledged.
	lastAcknowledged map[*engine.Engine]clock.Timestamp
	statistics       *Statistics
	feedReads        []*history.FeedRead
}

// transaction is one attempt of a top-level transaction.
type transaction struct {
	history.Transaction
	id ident.TransactionID
	// remainingSteps is the number of operations and children that the transaction may still start.
	remainingSteps int
	isSlow         bool
	startTime      time.Duration
	// mayExpire reports that the workload gave the transaction a reason to expire without any fault.
	mayExpire bool
	// boundedSpans are the lifetimes of the work that is limited to one deadline.
	boundedSpans []*span
	// mustAbort reports that the client lost the response to a request that may have changed the transaction.
	mustAbort bool
	// lastRenewal is the latest simulated time at which a request of the client can reach the coordinator.
	lastRenewal time.Duration
	shards      []ident.GroupID
	usedRecords []*record
	// rootContext is the context of a one-shot transaction's root, once that has started.
	rootContext context.Context
	// endTime is the simulated time from which the cleanup bound runs, or 0.
	endTime time.Duration
	// recordedErr is the error of the root's final answer, or nil.
	recordedErr *txerror.Error
	// usesScans lets a snapshot read through prefix scans, which take more round trips.
	usesScans bool
	// usesQueries lets the transaction read through ranges and, in a snapshot, through the index.
	usesQueries bool
	// hasAlternatives reports a CallFirst, whose alternatives run concurrently in a serial retry too.
	hasAlternatives bool
}

// span is an interval of simulated time. end is 0 while it lasts.
type span struct{ start, end time.Duration }

func (w *workload) newTransaction(isSnapshot bool) *scope {
	t := &transaction{remainingSteps: w.config.MaxSteps, isSlow: w.drawBool(w.config.SlowProbability), startTime: w.cluster.GetTime()}
	t.IsSnapshot = isSnapshot
	w.transactions = append(w.transactions, t)
	root := w.newScope(t, "root")
	t.Root, root.mayRunLong = root.step, !isSnapshot
	if isSnapshot {
		root.span = w.startBoundedSpan(t)
	}
	return root
}

// setTransactionID registers the ID that the engine assigned to t.
func (w *workload) setTransactionID(t *transaction, id ident.TransactionID) {
	if w.transactionByID[id] != nil {
		w.cluster.Failf("two transactions have the ID %s", id)
	}
	t.id, t.Name = id, id.String()
	w.transactionByID[id] = t
	w.cleanup.addTransaction(t)
}

// recordLoggedCommit is the engines' OnCommit.
func (w *workload) recordLoggedCommit(id ident.TransactionID, timestamp clock.Timestamp) {
	if w.cleanup.topologyTransactions[id] {
		return
	}
	switch t := w.transactionByID[id]; {
	case t == nil:
		w.cluster.Failf("transaction %s committed without having started", id)
	case t.LoggedTimestamp == 0:
		w.cluster.Tracef("%s is logged as committed at %d", id, timestamp)
		t.LoggedTimestamp, t.Logged = int64(timestamp), w.newSequence()
		w.faults.triggerFault(w.getHomeNode(id.Coordinator))
	case t.LoggedTimestamp != int64(timestamp):
		w.cluster.Failf("transaction %s is logged with the timestamps %d and %d", id, t.LoggedTimestamp, timestamp)
	}
}

// recordOutcome records what a client learned about t. A definite outcome never changes.
func (w *workload) recordOutcome(t *transaction, outcome history.Outcome, timestamp clock.Timestamp) {
	w.cluster.Tracef("%s has outcome %d at timestamp %d", t.Name, outcome, timestamp)
	switch {
	case outcome == history.OutcomeUnknown:
	case t.Outcome == history.OutcomeUnknown:
		t.Outcome, t.Acknowledged = outcome, w.newSequence()
		if outcome == history.OutcomeCommitted {
			t.Timestamp = int64(timestamp)
			if !t.IsSnapshot {
				w.statistics.AcknowledgedCommits++
				w.lastCommit = timestamp
			}
		}
	case t.Outcome != outcome:
		w.cluster.Failf("the client received outcome %d after outcome %d for %s", outcome, t.Outcome, t)
	}
}

// checkError fails on an error that the engine must not return to t in this seed.
func (w *workload) checkError(t *transaction, err *txerror.Error) {
	switch err.Code {
	case txerror.Unavailable, txerror.OutcomeUnknown:
		if t.IsSnapshot && w.hasSplits {
			// The target of a split has no versions from before it.
			return
		}
	case txerror.Expired:
		if t.mayExpire || w.cluster.GetTime()-t.startTime >= protocol.DefaultTimeout || slices.ContainsFunc(t.boundedSpans, w.isSpanLong) {
			return
		}
	default:
		return
	}
	if w.faults.config.Weights == nil {
		w.cluster.Failf("a seed without faults returned %s error %q to %s", err.Code, err, t)
	}
}

// isSpanLong reports whether s may have reached the quiesce time that it inherited, which is at least
// a third of the deadline away.
func (w *workload) isSpanLong(s *span) bool {
	end := s.end
	if end == 0 {
		end = w.cluster.GetTime()
	}
	return end-s.start >= w.settings.Deadline/3
}

func (w *workload) startBoundedSpan(t *transaction) *span {
	s := &span{start: w.cluster.GetTime()}
	t.boundedSpans = append(t.boundedSpans, s)
	return s
}

func (w *workload) newSequence() history.Sequence { return history.Sequence(w.cluster.NewSequence()) }

func (w *workload) getHomeNode(group ident.GroupID) ident.NodeID {
	return w.faults.topology.GetGroup(group).Replicas[0]
}

// drawTimeout returns 0 or a timeout that t may reach.
func (w *workload) drawTimeout(t *transaction, probability float64) time.Duration {
	if !w.drawBool(probability) {
		return 0
	}
	t.mayExpire = true
	return w.drawDuration(5*time.Millisecond, 4*time.Second)
}

func (w *workload) drawSleepTime(t *transaction) time.Duration {
	if t.isSlow && w.drawBool(0.7) {
		return w.drawDuration(250*time.Millisecond, 2*w.settings.Deadline)
	}
	return w.drawDuration(100*time.Microsecond, 100*time.Millisecond)
}

// getHistory returns the recorded transactions and counts the observations that did not commit.
func (w *workload) getHistory() []*history.Transaction {
	var result []*history.Transaction
	for _, t := range w.transactions {
		if t.Name == "" {
			continue
		}
		result = append(result, &t.Transaction)
		w.statistics.Transactions++
		if t.Outcome == history.OutcomeUnknown && !t.IsSnapshot {
			w.statistics.UnknownOutcomes++
		}
		w.countObservations(t.Root, t.Outcome != history.OutcomeCommitted && t.LoggedTimestamp == 0)
	}
	return result
}

func (w *workload) countObservations(step *history.Step, isAborted bool) {
	if step.Operation != nil && step.Operation.Kind != history.OperationPut && step.Status == history.StatusAccepted {
		w.statistics.Reads++
		if isAborted {
			w.statistics.AbortedReads++
		}
	}
	for _, child := range step.Children {
		w.countObservations(child, isAborted || child.Status == history.StatusFailed && child.Operation == nil)
	}
}
