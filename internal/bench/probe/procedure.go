// Package probe is a workload that records what procedures receive, orphans included.
//
// Each probe has a few lists and counters at several sites. Every writer changes all of them, so a
// serial order shows the same writers in each. A reader locks the first record, which blocks a
// writer, and reads the others slowly in nested calls while their ancestors abort. Its procedures
// ignore their context, so only the fence keeps them from reading the writer's commit.
//
// Invariant: an activity appends its view to a file of its node before it acts on the view. The
// procedures hold locks and write files for any client, so only a node that enables fault injection
// should register them.
package probe

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// A probe's first listCount records are lists, and the others are counters.
const listCount, recordCount = 5, 7

// task is the input of an activity. Its Steps are the view of the parent.
type task struct {
	history.Probe
	RunID uint64
	// Sites has the site of each record.
	Sites    [recordCount]string
	Deadline time.Duration
	Seed     uint64
	// Action is a key of actions. Record is the record that it accesses, if it accesses only one.
	Action string
	Record int
	// CallCount is the length of the chain of calls below a reader.
	CallCount  int
	MayRunLong bool
}

// The values of task.Action.
const (
	actionWriteAll     = "write_all"
	actionWrite        = "write"
	actionLockAll      = "lock_all"
	actionReadChain    = "read_chain"
	actionRead         = "read"
	actionReadAndFail  = "read_and_fail"
	actionWriteAndFail = "write_and_fail"
)

var (
	// runTask returns the view of its activity.
	runTask = fencetx.NewProcedure[task, []history.Step]("bench.RunProbeTask")

	errPlanned = fencetx.NewError("probe_planned_failure", "planned failure")
	// errWithData has the failed activity's last step as its message: an application error is data.
	errWithData = fencetx.NewError("probe_data", "failure with data")

	actions = map[string]func(*activity) error{
		actionWriteAll: (*activity).writeAll, actionWrite: (*activity).writeRecord, actionLockAll: (*activity).lockAll,
		actionReadChain: (*activity).readChain, actionRead: (*activity).readRecord,
		actionReadAndFail: (*activity).readAndFail, actionWriteAndFail: (*activity).writeAndFail,
	}
)

// Register adds the procedures to registry. They keep their views in directory, which a fault must not remove.
func Register(registry *fencetx.Registry, directory string) {
	views := viewLog{directory}
	listIndex.Register(registry, namePrefix, extractProbeName)
	readViews.RegisterPublic(registry, views.readPage)
	runTask.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, input task) ([]history.Step, error) {
		run, isKnown := actions[input.Action]
		if !isKnown || input.Record < 0 || input.Record >= recordCount || input.Deadline < time.Millisecond {
			return nil, fmt.Errorf("action %q, record %d or deadline %v is invalid", input.Action, input.Record, input.Deadline)
		}
		if input.Elapsed == 0 {
			input.RootID = 1 + rand.Uint32N(math.MaxUint32)
		}
		a := &activity{task: input, views: views, tx: tx, fence: ctx, uncancelled: context.WithoutCancel(ctx),
			origin: time.Now().Add(-input.Elapsed), random: rand.New(rand.NewPCG(input.Seed, 0)), isRoot: input.Elapsed == 0}
		a.RefusalCount = 0
		a.recordSteps()
		// A root's context may end later than its failure, once its calls are quiesced.
		recordRootEnd := sync.OnceFunc(func() {
			if a.isRoot {
				views.appendView(input.RunID, history.Probe{Number: input.Number, Attempt: input.Attempt, RootID: input.RootID,
					Elapsed: time.Since(a.origin), IsRootEnd: true})
			}
		})
		context.AfterFunc(ctx, recordRootEnd)
		err := run(a)
		if err != nil {
			recordRootEnd()
		}
		if a.RefusalCount > 0 {
			views.appendView(a.RunID, a.Probe)
		}
		return a.Steps, err
	})
}

// activity is one running task.
type activity struct {
	task
	views viewLog
	tx    *fencetx.Tx
	// fence is the activity's context. Operations use uncancelled instead.
	fence, uncancelled context.Context
	// origin is the time at which Elapsed was 0.
	origin time.Time
	// operationStart precedes the fence check of the latest operation.
	operationStart time.Duration
	random         *rand.Rand
	// isRoot reports that the activity started with an Elapsed of 0.
	isRoot bool
}

func (a *activity) getKey(record int) fencetx.Key {
	return fencetx.Key{Site: a.Sites[record], Name: fmt.Sprint(a.getPrefix(), record)}
}

// recordSteps adds steps to the view and makes it outlive the process.
func (a *activity) recordSteps(steps ...history.Step) {
	a.Steps, a.Elapsed = append(a.Steps, steps...), max(a.Elapsed, a.operationStart)
	a.views.appendView(a.RunID, a.Probe)
}

func (a *activity) startOperation() { a.operationStart = time.Since(a.origin) }

// newChild returns the input of a child that inherits the view.
func (a *activity) newChild(action string, record int) task {
	a.startOperation()
	child := a.task
	child.Action, child.Record, child.Seed, child.Elapsed = action, record, a.random.Uint64(), max(a.operationStart, 1)
	return child
}

// acceptResult adds to the view what a child received beyond the inheritedCount steps of its input.
func (a *activity) acceptResult(inheritedCount int, steps []history.Step, err error) error {
	if failure, isTyped := errors.AsType[*fencetx.Error](err); isTyped && errors.Is(err, errWithData) {
		var step history.Step
		if err = json.Unmarshal([]byte(failure.Message), &step); err == nil {
			a.recordSteps(step)
		}
	} else if err == nil {
		a.recordSteps(steps[inheritedCount:]...)
	}
	return err
}

func (a *activity) callAtRecord(action string, record int) error {
	steps, err := runTask.Call(a.uncancelled, a.tx, a.getKey(record), a.newChild(action, record))
	return a.acceptResult(len(a.Steps), steps, err)
}

// getRecord reads a list or a counter and returns the step.
func (a *activity) getRecord(record int, options ...fencetx.LockOption) (step history.Step, err error) {
	a.startOperation()
	step.Record = record
	var found fencetx.Record
	switch {
	case len(options) == 0 && a.random.IntN(2) == 0:
		found, err = a.findInPage(record)
	case record >= listCount:
		found.Counter, err = a.tx.GetCounter(a.uncancelled, a.getKey(record), options...)
	default:
		found.Value, err = a.tx.Get(a.uncancelled, a.getKey(record), options...)
	}
	step.Kind, step.Count = history.StepReadCounter, found.Counter
	if record < listCount {
		step.Kind = history.StepReadList
	}
	if len(found.Value) > 0 {
		err = json.Unmarshal(found.Value, &step.List)
	}
	if err != nil && !errors.Is(err, fencetx.ErrNotFound) {
		return step, err
	}
	a.recordSteps(step)
	return step, nil
}

func (a *activity) putList(record int, list []int) error {
	value, err := json.Marshal(list)
	if err != nil {
		return err
	}
	return a.tx.Put(a.uncancelled, a.getKey(record), value)
}

// writeAll locks the first record before the others, so that a blocked writer blocks no read.
func (a *activity) writeAll() error {
	if err := a.callAtRecord(actionWrite, 0); err != nil {
		return err
	}
	if a.random.IntN(3) == 0 {
		if err := a.callAtRecord(actionWriteAndFail, a.random.IntN(listCount)); err != nil && !errors.Is(err, errPlanned) {
			return err
		}
	}
	// Alternatives that all create one counter would deadlock, so the first writer hedges only a list.
	hedgedRecord := a.random.IntN(recordCount)
	if len(a.Steps[0].List) == 0 {
		hedgedRecord %= listCount
	}
	if hedgedRecord > 0 {
		if err := a.callFirst(a.newChild(actionWrite, hedgedRecord)); err != nil {
			return err
		}
	}
	var calls []fencetx.Call[task]
	for record := 1; record < recordCount; record++ {
		if record != hedgedRecord {
			calls = append(calls, fencetx.Call[task]{At: a.getKey(record), Input: a.newChild(actionWrite, record)})
		}
	}
	inheritedCount := len(a.Steps)
	for _, result := range runTask.CallAll(a.uncancelled, a.tx, calls) {
		if err := a.acceptResult(inheritedCount, result.Output, result.Err); err != nil {
			return err
		}
	}
	if _, err := a.getRecord(a.random.IntN(recordCount)); err != nil || a.random.IntN(5) > 0 {
		return err
	}
	return errPlanned
}

func (a *activity) writeRecord() (err error) {
	step := history.Step{Kind: history.StepAppend, Record: a.Record}
	if a.Record < listCount {
		var read history.Step
		if read, err = a.getRecord(a.Record, fencetx.ForUpdate()); err == nil {
			err = a.putList(a.Record, append(slices.Clone(read.List), a.Attempt))
		}
	} else {
		step.Kind = history.StepIncrement
		if err = a.tx.Add(a.uncancelled, a.getKey(a.Record), 1, 0, math.MaxInt64); errors.Is(err, fencetx.ErrNotFound) {
			a.recordSteps(history.Step{Kind: history.StepReadCounter, Record: a.Record})
			err = a.tx.PutCounter(a.uncancelled, a.getKey(a.Record), 1)
		}
	}
	if err == nil {
		a.recordSteps(step)
	}
	return err
}

// writeAndFail writes a list that no other activity may ever receive.
func (a *activity) writeAndFail() error {
	if err := a.putList(a.Record, []int{-a.Attempt}); err != nil {
		return err
	}
	return errPlanned
}

func (a *activity) lockAll() error {
	options := []fencetx.LockOption{fencetx.ForUpdate()}
	if a.Role == history.RoleLockTest {
		options = append(options, fencetx.NoWait())
	}
	for record := range recordCount {
		if _, err := a.getRecord(record, options...); err != nil {
			return err
		}
	}
	return nil
}
