package nesting

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/galloway-freight/fencetx"
)

var (
	// lastSequence orders all events in real time.
	lastSequence atomic.Int64
	// eventByID resolves the input of a procedure, which runs in the test's process.
	eventByID sync.Map
)

// trace has what the programs of one seed have observed.
type trace struct {
	// keyPrefix starts the names of the trace's records.
	keyPrefix string
	// mutex guards the remaining fields and all events.
	mutex  sync.Mutex
	events []*event
	// runningCount counts the bodies and goroutines, and idle signals that it is 0. Unlike a WaitGroup, it lets an
	// orphan start at any time.
	runningCount int
	idle         sync.Cond
	violations   []string
}

// event is one execution of an operation, call or child. That of a program has its attempts as children.
type event struct {
	trace    *trace
	step     *step
	children []*event
	// id is the sequence number of the start, and endSequence that at which the caller knew of the end.
	id, endSequence int64
	// isReported means that the caller has received value and err.
	isReported bool
	value      int64
	err        error
	isCanceled bool
	// hasStarted and hasReturnedNil describe the body.
	hasStarted, hasReturnedNil bool
}

func newTrace() *trace {
	t := &trace{keyPrefix: fmt.Sprintf("trace-%d/", lastSequence.Add(1))}
	t.idle.L = &t.mutex
	return t
}

func (t *trace) runLocked(function func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	function()
}

// addViolation needs t.mutex.
func (t *trace) addViolation(format string, arguments ...any) {
	t.violations = append(t.violations, fmt.Sprintf(format, arguments...))
}

func (t *trace) addRunning(delta int) {
	t.runLocked(func() { t.runningCount += delta })
	t.idle.Broadcast()
}

func (t *trace) waitUntilIdle() {
	t.runLocked(func() {
		for t.runningCount > 0 {
			t.idle.Wait()
		}
	})
}

// startEvent records the start of s. parent is nil for a program.
func (t *trace) startEvent(parent *event, s *step) *event {
	e := &event{trace: t, step: s, id: lastSequence.Add(1), endSequence: math.MaxInt64}
	eventByID.Store(e.id, e)
	t.runLocked(func() {
		t.events = append(t.events, e)
		if parent != nil {
			parent.children = append(parent.children, e)
		}
	})
	return e
}

func (t *trace) unregisterEvents() {
	t.runLocked(func() {
		for _, e := range t.events {
			eventByID.Delete(e.id)
		}
	})
}

func (t *trace) getKey(site int, name string) fencetx.Key {
	if site == 0 {
		return fencetx.Key{}
	}
	return fencetx.Key{Site: fmt.Sprintf("site-%02d", site), Name: t.keyPrefix + name}
}

func (t *trace) getSharedKey(record int) fencetx.Key {
	return t.getKey(1+record%siteCount, fmt.Sprintf("shared-%d", record))
}

// getStepKey returns the record of an operation or the target of a call.
func (t *trace) getStepKey(s *step) fencetx.Key {
	if s.isSharedAccess() {
		return t.getSharedKey(s.record)
	}
	return t.getKey(s.site, fmt.Sprintf("s%d", s.id))
}

// recordResult records what the caller of e was told, and returns err. An unknown outcome tells it nothing.
func (e *event) recordResult(value int64, err error) error {
	if !errors.Is(err, fencetx.ErrOutcomeUnknown) || e.isPropagated(err) {
		e.trace.runLocked(func() { e.isReported, e.value, e.err, e.endSequence = true, value, err, lastSequence.Add(1) })
	}
	return err
}

// recordSelection records the result of CallFirst for each of alternatives, and returns err.
func recordSelection(alternatives []*event, winnerIndex int, value int64, err error) error {
	for index, e := range alternatives {
		if err != nil || index == winnerIndex {
			_ = e.recordResult(value, err)
		} else {
			_ = e.recordResult(0, fencetx.ErrCanceled)
		}
	}
	return err
}

// getErrorPrefix marks the errors and panics of the body of e.
func (e *event) getErrorPrefix() string { return fmt.Sprintf("e%d failed", e.id) }

// isPropagated reports whether err comes from the body of e, and so may depend on its reads.
func (e *event) isPropagated(err error) bool {
	return err != nil && strings.Contains(err.Error(), e.getErrorPrefix())
}

// getWrittenValue returns what a Put stores.
func (e *event) getWrittenValue() int64 {
	if e.step.kind == kindPut && e.step.record < counterCount {
		return e.step.value
	}
	return e.id
}

// String omits the children.
func (e *event) String() string {
	text := fmt.Sprintf("e%d (%s)", e.id, e.step)
	if e.hasReturnedNil {
		text += " returned_nil"
	}
	if e.isCanceled {
		text += " canceled"
	}
	if e.isReported {
		text += fmt.Sprintf(" reported_at=%d value=%d error=%v", e.endSequence, e.value, e.err)
	}
	return text
}

func (e *event) formatTree(text *strings.Builder, depth int) {
	fmt.Fprintf(text, "%s%s\n", strings.Repeat("  ", depth), e)
	for _, child := range e.children {
		child.formatTree(text, depth+1)
	}
}
