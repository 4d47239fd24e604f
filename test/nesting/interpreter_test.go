package nesting

import (
	"context"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx"
)

// The input and the output of each procedure are IDs of events.
var (
	attemptProcedure = fencetx.NewProcedure[int64, int64]("attempt")
	bodyProcedure    = fencetx.NewProcedure[int64, int64]("body")
	// undecodableProcedure is bodyProcedure with the wrong output type.
	undecodableProcedure = fencetx.NewProcedure[int64, []string]("body")
)

func newApplication() fencetx.Application {
	registry := fencetx.NewRegistry()
	for procedure, run := range map[*fencetx.Procedure[int64, int64]]func(*event, context.Context, *fencetx.Tx) (int64, error){
		attemptProcedure: (*event).runAttempt,
		bodyProcedure:    (*event).runBody,
	} {
		procedure.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, id int64) (int64, error) {
			e, exists := eventByID.Load(id)
			if !exists {
				return 0, fmt.Errorf("the trace of event %d has ended", id)
			}
			return run(e.(*event), ctx, tx)
		})
	}
	return fencetx.Application{Registry: registry}
}

type plannedPanic string

// recoverPlannedPanic is deferred where a client's panic continues in the caller.
func recoverPlannedPanic(err *error) {
	switch value := recover().(type) {
	case nil:
	case plannedPanic:
		*err = fmt.Errorf("recovered %s", value)
	default:
		panic(value)
	}
}

// future hides the output type of a fencetx.Future.
type future struct {
	event  *event
	wait   func(context.Context) (int64, error)
	cancel func()
	// hasWaiter and isCanceledBeforeWait are guarded by the trace's mutex.
	hasWaiter, isCanceledBeforeWait bool
}

func newFuture[Out any](e *event, inner *fencetx.Future[Out]) *future {
	wait := func(ctx context.Context) (int64, error) { return convertOutput(inner.Wait(ctx)) }
	return &future{event: e, wait: wait, cancel: inner.Cancel}
}

func convertOutput[Out any](output Out, err error) (int64, error) {
	id, _ := any(output).(int64)
	return id, err
}

// frame is one running body.
type frame struct {
	*event
	tx *fencetx.Tx
	// futures and cancelFunctions are guarded by the trace's mutex.
	futures         map[*step]*future
	cancelFunctions []context.CancelFunc
}

// runAttempt runs the program e once.
func (e *event) runAttempt(ctx context.Context, tx *fencetx.Tx) (int64, error) {
	return e.trace.startEvent(e, e.step).runBody(ctx, tx)
}

func (e *event) runBody(ctx context.Context, tx *fencetx.Tx) (int64, error) {
	t, f := e.trace, &frame{event: e, tx: tx, futures: map[*step]*future{}}
	t.addRunning(1)
	defer t.addRunning(-1)
	defer f.cancelContexts()
	t.runLocked(func() {
		if e.hasStarted {
			t.addViolation("%s has run twice", e)
		}
		e.hasStarted = true
	})
	for _, s := range e.step.steps {
		if err := f.runStep(ctx, s); err != nil && s.returnsError {
			return 0, fmt.Errorf("%s: %w", e.getErrorPrefix(), err)
		}
	}
	switch e.step.failure {
	case failureError:
		return 0, fencetx.NewError("planned", "%s", e.getErrorPrefix())
	case failurePanic:
		panic(plannedPanic(e.getErrorPrefix()))
	case failureNilPointer:
		return 0, (*fencetx.Error)(nil)
	}
	t.runLocked(func() { e.hasReturnedNil = true })
	return e.id, nil
}

type contextKey struct{}

func (f *frame) deriveContext(ctx context.Context, s *step) context.Context {
	switch s.context {
	case "":
		return ctx
	case contextWithValue:
		return context.WithValue(ctx, contextKey{}, s.id)
	case contextWithoutCancel:
		return context.WithoutCancel(ctx)
	case contextWithTimeout:
		ctx, cancel := context.WithTimeout(ctx, s.delay)
		context.AfterFunc(ctx, cancel)
		return ctx
	default:
		ctx, cancel := context.WithCancel(ctx)
		f.scheduleCancel(s, cancel)
		return ctx
	}
}

func (f *frame) scheduleCancel(s *step, cancel context.CancelFunc) {
	switch s.context {
	case contextCanceledLater:
		time.AfterFunc(s.delay, cancel)
	case contextCanceledOnReturn:
		f.trace.runLocked(func() { f.cancelFunctions = append(f.cancelFunctions, cancel) })
	default:
		cancel()
	}
}

func (f *frame) cancelContexts() {
	var cancelFunctions []context.CancelFunc
	f.trace.runLocked(func() { cancelFunctions = f.cancelFunctions })
	for _, cancel := range cancelFunctions {
		cancel()
	}
}

func (f *frame) runStep(ctx context.Context, s *step) error {
	ctx = f.deriveContext(ctx, s)
	switch s.kind {
	case kindGet, kindPut, kindAdd, kindPrivatePut:
		return f.runOperation(ctx, s)
	case kindChild:
		return f.runChild(ctx, s)
	case kindCall, kindCallAll, kindCallFirst:
		if s.isUndecodable {
			return runCalls(ctx, f, undecodableProcedure, s)
		}
		return runCalls(ctx, f, bodyProcedure, s)
	case kindBatch:
		return f.runBatch(ctx, s)
	case kindWait:
		return f.waitForFuture(ctx, s.future)
	case kindCancel:
		f.cancelFuture(s.future)
	case kindSleep:
		time.Sleep(s.delay)
	case kindGoroutine:
		f.trace.addRunning(1)
		go func() {
			defer f.trace.addRunning(-1)
			for _, next := range s.steps {
				// The trace has the error.
				_ = f.runStep(ctx, next)
			}
		}()
	}
	return nil
}

func (f *frame) runOperation(ctx context.Context, s *step) error {
	e, key := f.trace.startEvent(f.event, s), f.trace.getStepKey(s)
	switch s.kind {
	case kindGet:
		return e.recordResult(f.tx.GetCounter(ctx, key))
	case kindAdd:
		return e.recordResult(0, f.tx.Add(ctx, key, s.value, 0, counterCeiling))
	default:
		return e.recordResult(0, f.tx.PutCounter(ctx, key, e.getWrittenValue()))
	}
}

func (f *frame) runChild(ctx context.Context, s *step) error {
	e := f.trace.startEvent(f.event, s)
	body := func(ctx context.Context, tx *fencetx.Tx) error {
		_, err := e.runBody(ctx, tx)
		return err
	}
	if s.isFuture {
		f.addFuture(newFuture(e, f.tx.StartChild(ctx, body)))
		return nil
	}
	runAndRecover := func() (err error) {
		defer recoverPlannedPanic(&err)
		return f.tx.RunChild(ctx, body)
	}
	return e.recordResult(0, runAndRecover())
}

func (s *step) getCallOptions() (options []fencetx.CallOption) {
	if s.timeout > 0 {
		options = append(options, fencetx.WithTimeout(s.timeout))
	}
	if s.isLongRunning {
		options = append(options, fencetx.WithLongRunning())
	}
	return options
}

// runCalls runs a step of kindCall, kindCallAll or kindCallFirst, and returns its last error.
func runCalls[Out any](ctx context.Context, f *frame, procedure *fencetx.Procedure[int64, Out], s *step) (lastErr error) {
	t := f.trace
	if s.kind == kindCall {
		e := t.startEvent(f.event, s)
		if s.isFuture {
			f.addFuture(newFuture(e, procedure.Start(ctx, f.tx, t.getStepKey(s), e.id, s.getCallOptions()...)))
			return nil
		}
		return e.recordResult(convertOutput(procedure.Call(ctx, f.tx, t.getStepKey(s), e.id, s.getCallOptions()...)))
	}
	events, calls := make([]*event, len(s.steps)), make([]fencetx.Call[int64], len(s.steps))
	for index, element := range s.steps {
		events[index] = t.startEvent(f.event, element)
		calls[index] = fencetx.Call[int64]{At: t.getStepKey(element), Input: events[index].id}
	}
	if s.kind == kindCallFirst {
		index, output, err := procedure.CallFirst(ctx, f.tx, calls)
		value, _ := convertOutput(output, err)
		return recordSelection(events, index, value, err)
	}
	for index, result := range procedure.CallAll(ctx, f.tx, calls) {
		if err := events[index].recordResult(convertOutput(result.Output, result.Err)); err != nil {
			lastErr = err
		}
	}
	return lastErr
}

func (f *frame) runBatch(ctx context.Context, s *step) (lastErr error) {
	batch := f.tx.NewBatch()
	var readFunctions []func() error
	for index, element := range s.steps {
		e := f.trace.startEvent(f.event, element)
		getResult := e.queueStep(batch, index)
		if !element.isUnread {
			readFunctions = append(readFunctions, func() error { return e.recordResult(getResult()) })
		}
	}
	batch.Run(ctx)
	for _, readResult := range readFunctions {
		if err := readResult(); err != nil {
			lastErr = err
		}
	}
	return lastErr
}

// queueStep makes e the element of batch at index.
func (e *event) queueStep(batch *fencetx.Batch, index int) (getResult func() (int64, error)) {
	switch s, key := e.step, e.trace.getStepKey(e.step); {
	case s.kind == kindGet:
		batch.QueueGet(key)
		return func() (int64, error) { return batch.GetCounter(index) }
	case s.kind == kindAdd:
		batch.QueueAdd(key, s.value, 0, counterCeiling)
		return func() (int64, error) { return 0, batch.GetError(index) }
	case s.isUndecodable:
		undecodableProcedure.Queue(batch, key, &e.id, s.getCallOptions()...)
		return func() (int64, error) { return convertOutput(undecodableProcedure.GetOutput(batch, index)) }
	default:
		bodyProcedure.Queue(batch, key, &e.id, s.getCallOptions()...)
		return func() (int64, error) { return bodyProcedure.GetOutput(batch, index) }
	}
}

func (f *frame) addFuture(started *future) {
	f.trace.runLocked(func() { f.futures[started.event.step] = started })
}

func (f *frame) cancelFuture(s *step) {
	var target *future
	f.trace.runLocked(func() { target = f.futures[s] })
	target.cancel()
	f.trace.runLocked(func() { target.event.isCanceled, target.isCanceledBeforeWait = true, !target.hasWaiter })
}

func (f *frame) waitForFuture(ctx context.Context, s *step) error {
	var target *future
	f.trace.runLocked(func() {
		target = f.futures[s]
		target.hasWaiter = true
	})
	err := target.event.recordResult(target.wait(ctx))
	f.trace.runLocked(func() {
		if err == nil && target.isCanceledBeforeWait && !s.usesSharedRecord() {
			f.trace.addViolation("%s succeeded after Cancel, although no relative needs its locks", target.event)
		}
	})
	return err
}
