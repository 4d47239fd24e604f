package probe

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/bench/history"
)

const (
	// slowReadCount is the number of reads at the end of a chain.
	slowReadCount = 4
	// fencePollInterval is the resolution with which an idle activity notes that it is not cancelled.
	fencePollInterval = 200 * time.Millisecond
	// maxIdleDeadlines ends an activity that is never cancelled. It is far beyond the cleanup bound.
	maxIdleDeadlines = 6
)

func (a *activity) drawDuration(limit time.Duration) time.Duration {
	// The square favours short times, which race with an abort, and still reaches the deadline.
	fraction := a.random.Float64()
	return time.Duration(fraction * fraction * float64(limit))
}

// readChain reads, calls the next activity of the chain, and may abandon it.
func (a *activity) readChain() error {
	// Mostly only the root reads early: a lock that it does not know would keep the writer from committing.
	if isEarlyRead := a.random.IntN(5) == 0; isEarlyRead != a.isRoot {
		a.readNextRecord()
	}
	if a.CallCount <= 0 {
		return a.readSlowly()
	}
	child := a.newChild(actionReadChain, a.random.IntN(recordCount))
	child.CallCount--
	var options []fencetx.CallOption
	if child.MayRunLong = a.MayRunLong && a.random.IntN(2) == 0; child.MayRunLong {
		options = append(options, fencetx.WithLongRunning())
	} else if a.random.IntN(2) == 0 {
		options = append(options, fencetx.WithTimeout(time.Millisecond+a.drawDuration(a.Deadline)))
	}
	if a.random.IntN(5) == 0 {
		if err := a.callFirst(child, options...); err != nil {
			a.readNextRecord()
		}
		return nil
	}
	future := runTask.Start(a.uncancelled, a.tx, a.getKey(child.Record), child, options...)
	switch a.random.IntN(5) {
	case 0, 1:
		time.Sleep(a.drawDuration(a.Deadline))
		return errPlanned
	case 2:
		time.Sleep(a.drawDuration(a.Deadline))
		future.Cancel()
	}
	steps, err := future.Wait(a.uncancelled)
	if a.acceptResult(len(a.Steps), steps, err) != nil {
		a.readNextRecord()
	}
	return nil
}

// readSlowly continues after every error, and may then wait to be cancelled.
func (a *activity) readSlowly() error {
	// The first read is late, so that the writer can commit if the view's locks go too early.
	time.Sleep(time.Duration(a.random.Int64N(int64(a.Deadline))))
	for range slowReadCount {
		a.readNextRecord()
		time.Sleep(a.drawDuration(a.Deadline / 4))
	}
	if a.random.IntN(2) == 0 {
		return nil
	}
	for a.startOperation(); a.fence.Err() == nil && a.operationStart < maxIdleDeadlines*a.Deadline; a.startOperation() {
		a.recordSteps()
		time.Sleep(fencePollInterval)
	}
	return errPlanned
}

// readNextRecord reads a record that the view has not locked: directly, or in a child that succeeds or fails.
func (a *activity) readNextRecord() {
	// The order alternates between lists and counters.
	a.Record = [recordCount]int{0, 1, 5, 2, 6, 3, 4}[len(a.Steps)%recordCount]
	isCancelled := a.fence.Err() != nil
	var err error
	if action := [...]string{"", "", actionRead, actionReadAndFail}[a.random.IntN(4)]; action != "" {
		err = a.callAtRecord(action, a.Record)
	} else {
		err = a.readRecord()
	}
	if isCancelled && err != nil {
		a.RefusalCount++
	}
}

// readRecord observes a counter through escrow, unless it runs in a snapshot.
func (a *activity) readRecord() error {
	if a.Record < listCount || a.Role == history.RoleSnapshot || len(a.Steps) == 0 {
		_, err := a.getRecord(a.Record)
		return err
	}
	step := history.Step{Kind: history.StepEqual, Record: a.Record, Count: int64(len(a.Steps[0].List) + a.random.IntN(2))}
	a.startOperation()
	switch err := a.tx.Add(a.uncancelled, a.getKey(a.Record), 0, step.Count, step.Count); {
	case errors.Is(err, fencetx.ErrOutOfBounds):
		step.Kind = history.StepUnequal
	case errors.Is(err, fencetx.ErrNotFound):
		step.Kind, step.Count = history.StepReadCounter, 0
	case err != nil:
		return err
	}
	a.recordSteps(step)
	return nil
}

func (a *activity) readAndFail() error {
	if err := a.readRecord(); err != nil {
		return err
	}
	message, err := json.Marshal(a.Steps[len(a.Steps)-1])
	if err != nil {
		return err
	}
	return fencetx.NewError(errWithData.Reason, "%s", message)
}
