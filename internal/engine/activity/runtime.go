// Package activity runs nested transactions: root activities at a coordinator's leader, called
// activities at a shard's leader, and the local children of both.
//
// Invariants: data reaches an activity only through a fence check (rule F3); an activity's quiesce
// time is at most the release time of every lock in its view (rule F2); and an activity settles only
// after all its children have, so a settled subtree is quiesced or revoked (rules F5, F7 and N12).
//
// User code calls the exported methods of Activity and Child, which take an executor's mutex. The
// engine calls those of Runtime, holds it, and ends each step with FinishStep.
package activity

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/clustertime"
	"github.com/galloway-freight/fencetx/internal/engine/countercopy"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// Procedure is user code. It runs on a Scheduler task and must not change arguments.
type Procedure func(a *Activity, arguments []byte) ([]byte, error)

// Config configures a Runtime.
type Config struct {
	Environment   *environment.Environment
	ExecutorIndex int
	Mutex         *sync.Mutex
	// Wake reports that user code has left work for the engine.
	Wake       func()
	Scheduler  Scheduler
	Procedures map[string]Procedure
	// Tracer may be nil.
	Tracer Tracer
	// ReportRefusal may be nil.
	ReportRefusal protocol.RefusalReporter
}

// Runtime has the activities of one executor.
type Runtime struct {
	env        *environment.Environment
	mutex      taskMutex
	wake       func()
	scheduler  Scheduler
	procedures map[string]Procedure
	tracer     Tracer
	callers    callerCache
	// logTimes has, for each error code, the earliest time of the next logged abort. Index 0 is for slow commits.
	logTimes [len(protocol.Counters{}.AbortsByCode)]time.Duration

	clusterTime *clustertime.Reader
	poller      counterPoller
	// readIndexSentAt is the latest local time at which a call was sent whose reply observeReadIndex has recorded.
	readIndexSentAt time.Duration

	effectQueue
	activities activityIndex
	capacity
	largeResult sharedResult
	renewals    container.List[*renewalBatch]
	// bodyCounts is indexed by coordinator. It counts the running bodies of each term that has had any.
	bodyCounts       [][]termCount
	oneShotCount     int
	snapshotSequence uint64
	abortCauses      abortCauseSet
	// serialPlans has a plan for the age of each transaction whose retries are serial.
	serialPlans container.RecentMap[clock.Timestamp, serialPlan]
	// refusedFanOuts is indexed by age.
	refusedFanOuts  container.RecentMap[clock.Timestamp, refusedFanOut]
	pendingReleases map[ident.TransactionID]*pendingRelease

	// These messages and lists are reused, because each is encoded as soon as it is filled.
	call       protocol.Call
	retainer   wire.Retainer
	reply      protocol.Reply
	writers    []ident.GroupID
	stepOutput [64]byte
	// access serves the operations that need no wait.
	access lock.Access

	childPool      container.Pool[Child]
	treePool       container.Pool[tree]
	waitPool       container.Pool[accessWait]
	rootMemoryPool container.Pool[rootMemory]
	creditWaitPool container.Pool[creditWait]

	scarceCounters []*scarceCounter
	unsentProbes   map[probeTarget]*probe
	remoteCount    int
}

// NewRuntime returns a runtime with no activity.
func NewRuntime(config Config) *Runtime {
	r := &Runtime{env: config.Environment, mutex: taskMutex{executor: config.Mutex, scheduler: config.Scheduler}, wake: config.Wake,
		scheduler: config.Scheduler, tracer: config.Tracer,
		callers:    callerCache{reportRefusal: config.ReportRefusal},
		activities: activityIndex{indexed: map[protocol.ActivityID]*Activity{}}, bodyCounts: make([][]termCount, len(config.Environment.Topology.Groups)+1)}
	r.poller.runtime = r
	r.procedures = map[string]Procedure{countercopy.ProcedureName: answerPoll}
	maps.Copy(r.procedures, config.Procedures)
	r.unsentProbes = map[probeTarget]*probe{}
	r.clusterTime = clustertime.NewReader(r.env, config.ExecutorIndex)
	r.snapshotSequence = ident.NewSnapshotSequence(config.ExecutorIndex, r.env.Random.Uint64())
	return r
}

// unlockEngine ends a step of user code.
func (r *Runtime) unlockEngine() {
	r.FinishStep()
	r.wake()
	r.mutex.Unlock()
}

func (r *Runtime) findProcedure(name string) (Procedure, *txerror.Error) {
	if procedure := r.procedures[name]; procedure != nil {
		return procedure, nil
	}
	return nil, protocol.NewUnknownProcedureError(name, r.env.Topology.GetNode(r.env.Self).Name)
}

type termCount struct {
	term  uint32
	count int32
}

// countBody counts all snapshot transactions under term 0.
func (r *Runtime) countBody(id ident.TransactionID, change int32) {
	if id.Coordinator == 0 {
		id.Term = 0
	}
	counts := r.bodyCounts[id.Coordinator]
	for index := range counts {
		if counts[index].term == id.Term {
			counts[index].count += change
			return
		}
	}
	counts = slices.DeleteFunc(counts, func(old termCount) bool { return old.count == 0 })
	r.bodyCounts[id.Coordinator] = append(counts, termCount{term: id.Term, count: change})
}

// VisitBodyCounts calls visit for each coordinator and term that has running user code.
func (r *Runtime) VisitBodyCounts(visit func(coordinator ident.GroupID, term uint32, count int)) {
	for coordinator, counts := range r.bodyCounts {
		for _, running := range counts {
			if running.count > 0 {
				visit(ident.GroupID(coordinator), running.term, int(running.count))
			}
		}
	}
}

// Reset fences and forgets every activity, as a restart would. The node must lead no group, and
// must acknowledge no earlier call afterwards.
func (r *Runtime) Reset(cause *txerror.Error) {
	r.FinishStep()
	r.env.Gate.RefuseRequests()
	for _, a := range r.activities.listAll() {
		if t := a.tree.root; t != nil && a == &t.top && t.getStepDownCause() != nil {
			t.HandleStepDown(t.getStepDownCause())
		}
		a.tree.fenceTree(cause)
		a.tree.top.visitCalls(func(c *Child) { c.abandonCall(cause) })
	}
	r.clusterTime.FailReads(cause)
	r.FinishStep()
	r.poller.dropCopies()
	r.failReleaseWaiters(cause)
	r.failRenewals(cause)
}

// toError converts err without making a non-nil interface of a nil pointer.
func toError(err *txerror.Error) error {
	if err == nil {
		return nil
	}
	return err
}

// SetGroupCount makes room for the groups of a later topology.
func (r *Runtime) SetGroupCount(groupCount int) {
	r.bodyCounts = container.Extend(r.bodyCounts, groupCount+1)
}
