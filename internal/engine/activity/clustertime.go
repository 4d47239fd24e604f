package activity

import (
	"cmp"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/walltime"
	"github.com/galloway-freight/fencetx/txerror"
)

// HandleWallClock receives the answer to a query for cluster time.
func (r *Runtime) HandleWallClock(from ident.NodeID, answer *protocol.WallClock) {
	r.clusterTime.HandleAnswer(from, answer)
}

// ReadClusterTime is clustertime.Reader.ReadTime. The caller holds the executor's mutex.
func (r *Runtime) ReadClusterTime(done func(walltime.Interval, *txerror.Error)) {
	r.clusterTime.ReadTime(done)
}

// TimeReading is a reading of cluster time that an activity has started.
type TimeReading struct {
	activity *Activity
	isDone   bool
	interval walltime.Interval
	err      *txerror.Error
	// parker is nil until WaitForInterval has to wait.
	parker Parker
}

// StartTimeReading reads cluster time in parallel with the body of a.
func (a *Activity) StartTimeReading() *TimeReading {
	r, reading := a.tree.runtime, &TimeReading{activity: a}
	r.mutex.Lock()
	defer r.unlockEngine()
	reading.isDone = a.checkFence() != nil
	if !reading.isDone {
		r.clusterTime.ReadTime(reading.setResult)
	}
	return reading
}

func (t *TimeReading) setResult(interval walltime.Interval, err *txerror.Error) {
	t.isDone, t.interval, t.err = true, interval, err
	if t.parker != nil {
		t.parker.Unpark()
	}
}

// WaitForInterval returns the result. Only the body that started the reading may call it, once.
func (t *TimeReading) WaitForInterval() (walltime.Interval, error) {
	r := t.activity.tree.runtime
	r.mutex.Lock()
	defer r.unlockEngine()
	if !t.isDone {
		t.parker = r.scheduler.NewParker()
		r.parkCaller(nil, t.parker, nil) //nolint:staticcheck // The reading has a timeout of its own.
	}
	return t.interval, toError(cmp.Or(t.activity.checkFence(), t.err))
}
