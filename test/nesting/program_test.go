package nesting

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	siteCount = 3
	// The programs of one seed share sharedRecordCount records. The first counterCount of them receive Adds
	// within [0, counterCeiling], and the others unique values.
	sharedRecordCount, counterCount = 4, 2
	counterCeiling                  = 6
	maxDepth                        = 3
)

type stepKind string

const (
	kindGet stepKind = "Get"
	kindPut stepKind = "Put"
	kindAdd stepKind = "Add"
	// kindPrivatePut writes a record that no other step uses.
	kindPrivatePut stepKind = "PrivatePut"
	kindCall       stepKind = "Call"
	kindChild      stepKind = "Child"
	kindBatch      stepKind = "Batch"
	kindCallAll    stepKind = "CallAll"
	kindCallFirst  stepKind = "CallFirst"
	kindWait       stepKind = "Wait"
	kindCancel     stepKind = "Cancel"
	kindSleep      stepKind = "Sleep"
	// kindGoroutine runs its steps on a goroutine for which the body does not wait.
	kindGoroutine stepKind = "Goroutine"
)

// contextKind is how a step derives its context. The zero value uses that of the body.
type contextKind string

const (
	contextWithValue        contextKind = "with_value"
	contextWithoutCancel    contextKind = "without_cancel"
	contextCanceled         contextKind = "canceled"
	contextCanceledLater    contextKind = "canceled_after_delay"
	contextCanceledOnReturn contextKind = "canceled_on_return"
	contextWithTimeout      contextKind = "with_timeout"
)

// failureKind is how a body ends after its last step. The zero value returns nil.
type failureKind string

const (
	failureError      failureKind = "error"
	failurePanic      failureKind = "panic"
	failureNilPointer failureKind = "nil_pointer"
)

// step is one statement of a program.
type step struct {
	id   int
	kind stepKind
	// record is the index of a shared record. value is the delta of an Add, or what a Put stores in a counter.
	record int
	value  int64
	// site counts from 1. A call with site 0 runs at the zero Key.
	site    int
	context contextKind
	// delay is that of a sleep or of the context. timeout is the argument of WithTimeout, or 0.
	delay, timeout time.Duration
	// steps has the body of a call, child or goroutine, or the elements of a batch.
	steps   []*step
	failure failureKind
	// future is the target of a Wait or Cancel.
	future *step

	isFuture, isUndecodable, isLongRunning bool
	// isUnread marks an element of a batch whose result the body does not read.
	isUnread bool
	// returnsError makes the body return the step's error.
	returnsError bool
}

func (s *step) hasBody() bool { return s.kind == kindCall || s.kind == kindChild }

func (s *step) isSharedAccess() bool {
	return s.kind == kindGet || s.kind == kindPut || s.kind == kindAdd
}

func (s *step) usesSharedRecord() bool {
	return s.isSharedAccess() || slices.ContainsFunc(s.steps, (*step).usesSharedRecord)
}

func (s *step) listPrivatePuts() (puts []*step) {
	if s.kind == kindPrivatePut {
		return []*step{s}
	}
	for _, next := range s.steps {
		puts = append(puts, next.listPrivatePuts()...)
	}
	return puts
}

// String omits the nested steps.
func (s *step) String() string {
	text := fmt.Sprintf("s%d %s", s.id, s.kind)
	appendField := func(isSet bool, format string, arguments ...any) {
		if isSet {
			text += " " + fmt.Sprintf(format, arguments...)
		}
	}
	if s.future != nil {
		text += fmt.Sprintf(" s%d", s.future.id)
	}
	appendField(s.isSharedAccess(), "record=%d", s.record)
	appendField(s.kind == kindAdd || (s.kind == kindPut && s.record < counterCount), "value=%d", s.value)
	appendField(s.site > 0, "site=%d", s.site)
	appendField(s.context != "", "context=%s", s.context)
	appendField(s.delay > 0, "delay=%s", s.delay)
	appendField(s.timeout > 0, "timeout=%s", s.timeout)
	appendField(s.failure != "", "failure=(%s)", s.failure)
	appendField(s.isFuture, "future")
	appendField(s.isUndecodable, "undecodable")
	appendField(s.isLongRunning, "long_running")
	appendField(s.isUnread, "unread")
	appendField(s.returnsError, "returns_error")
	return text
}

func (s *step) formatTree(text *strings.Builder, depth int) {
	fmt.Fprintf(text, "%s%s\n", strings.Repeat("  ", depth), s)
	for _, next := range s.steps {
		next.formatTree(text, depth+1)
	}
}

type runMode string

const (
	modeProcedure runMode = "procedure"
	modeSession   runMode = "session"
	// modeKeyed runs the procedure three times with one idempotency key: twice concurrently, and once afterwards.
	modeKeyed runMode = "keyed"
)

// program is one top-level transaction.
type program struct {
	mode runMode
	root *step
}

// generator draws the programs of one seed. Each seed has its own probabilities, so that some are dense in one feature.
type generator struct {
	*rand.Rand
	lastID, remainingSteps int

	sharedProbability, addProbability, futureProbability, cancelProbability float64
	contextProbability, failureProbability, optionProbability               float64
}

func generatePrograms(seed uint64) []program {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	g.sharedProbability, g.addProbability = drawElement(g, 0, 0.3, 0.6, 0.9), drawElement(g, 0.1, 0.5, 0.95)
	g.futureProbability, g.cancelProbability = drawElement(g, 0.2, 0.5, 0.9), drawElement(g, 0.1, 0.4, 0.8)
	g.contextProbability, g.failureProbability = drawElement(g, 0, 0.1, 0.4), drawElement(g, 0, 0.1, 0.4)
	g.optionProbability = drawElement(g, 0, 0.1, 0.3)
	programs := make([]program, 2+g.IntN(3))
	for index := range programs {
		g.remainingSteps = 4 + g.IntN(20)
		root := g.newStep(kindCall)
		g.drawBody(root, 0, true)
		if g.drawBool(0.75) {
			root.failure = ""
		} else {
			g.drawContext(root)
		}
		mode := drawElement(g, modeProcedure, modeProcedure, modeSession, modeSession, modeKeyed)
		if mode == modeKeyed && root.context == contextCanceled {
			// The oracle would take a commit by one of the other two runs for that of the canceled one.
			root.context = ""
		}
		programs[index] = program{mode: mode, root: root}
	}
	return programs
}

func drawElement[T any](g *generator, elements ...T) T { return elements[g.IntN(len(elements))] }

func (g *generator) drawBool(probability float64) bool { return g.Float64() < probability }

// drawDelay returns 20 µs to 82 ms, which is shorter or longer than a call on both an idle and a busy machine.
func (g *generator) drawDelay() time.Duration {
	return time.Duration(20+g.IntN(20)) * time.Microsecond << g.IntN(12)
}

func (g *generator) newStep(kind stepKind) *step {
	g.lastID++
	return &step{id: g.lastID, kind: kind}
}

func (g *generator) drawSleep() *step {
	s := g.newStep(kindSleep)
	s.delay = g.drawDelay()
	return s
}

func (g *generator) drawContext(s *step) {
	if !g.drawBool(g.contextProbability) {
		return
	}
	s.context = drawElement(g, contextWithValue, contextWithoutCancel, contextCanceled, contextCanceledLater,
		contextCanceledOnReturn, contextWithTimeout)
	if s.context == contextCanceledLater || s.context == contextWithTimeout {
		s.delay = g.drawDelay()
	}
}

// drawBody sets the steps and the failure of parent. mayRunLong reports that it may make long-running calls.
func (g *generator) drawBody(parent *step, depth int, mayRunLong bool) {
	stepCount := 1 + g.IntN(maxDepth+2-depth)
	// futureUses[index] has the Waits and Cancels that follow the step at index.
	futureUses := make([][]*step, stepCount)
	for index := range stepCount {
		if index == 0 || g.remainingSteps > 0 {
			s := g.drawStatement(depth, mayRunLong)
			parent.steps = append(parent.steps, s)
			s.isFuture = s.hasBody() && g.drawBool(g.futureProbability)
			if s.isFuture {
				useIndex := index + g.IntN(stepCount-index)
				futureUses[useIndex] = append(futureUses[useIndex], g.drawFutureUses(s)...)
			}
			for _, element := range s.steps {
				element.isUnread = s.kind == kindBatch && g.drawBool(g.optionProbability)
			}
		}
		parent.steps = append(parent.steps, futureUses[index]...)
	}
	if g.drawBool(g.optionProbability / 2) {
		// The body no longer uses its Tx, which belongs to one goroutine at a time.
		parent.steps = append(parent.steps, g.newGoroutine(g.drawStatement(depth, mayRunLong)), g.drawSleep())
	}
	if g.drawBool(g.failureProbability) {
		parent.failure = drawElement(g, failureError, failureError, failureError, failurePanic, failureNilPointer)
	}
}

func (g *generator) newGoroutine(body *step) *step {
	s := g.newStep(kindGoroutine)
	s.steps = []*step{body}
	return s
}

// drawFutureUses returns a Wait, a Cancel, both in either order, or neither.
func (g *generator) drawFutureUses(future *step) (uses []*step) {
	if g.drawBool(g.cancelProbability) {
		cancel := g.newStep(kindCancel)
		cancel.future = future
		uses = append(uses, g.drawSleep(), cancel)
	}
	if g.drawBool(0.4) {
		return uses
	}
	wait := g.newStep(kindWait)
	wait.future, wait.returnsError = future, g.drawBool(0.1)
	g.drawContext(wait)
	switch {
	case g.drawBool(g.optionProbability):
		return slices.Insert(uses, 0, g.newGoroutine(wait))
	case g.drawBool(0.2):
		return slices.Insert(uses, 0, wait)
	default:
		return append(uses, wait)
	}
}

func (g *generator) drawStatement(depth int, mayRunLong bool) (s *step) {
	switch choice := g.IntN(10); {
	case choice < 3+depth || depth == maxDepth || g.remainingSteps <= 0:
		s = g.drawOperation()
	case choice < 8:
		s = g.drawSubtransaction(depth, mayRunLong)
	case g.drawBool(0.5):
		s = g.drawBatch(depth, mayRunLong)
	default:
		s = g.newStep(drawElement(g, kindCallAll, kindCallFirst))
		s.isUndecodable = g.drawBool(g.optionProbability)
		for range 2 + g.IntN(2) {
			call := g.drawCall(depth, false)
			call.isUndecodable, call.timeout = s.isUndecodable, 0
			s.steps = append(s.steps, call)
		}
	}
	s.returnsError = g.drawBool(0.15)
	g.drawContext(s)
	return s
}

func (g *generator) drawOperation() *step {
	if g.drawBool(g.sharedProbability) {
		return g.drawSharedAccess(drawElement(g, kindGet, kindPut))
	}
	g.remainingSteps--
	s := g.newStep(kindPrivatePut)
	s.site = 1 + g.IntN(siteCount)
	return s
}

// drawSharedAccess returns an Add or a step of otherKind.
func (g *generator) drawSharedAccess(otherKind stepKind) *step {
	g.remainingSteps--
	s := g.newStep(otherKind)
	s.record, s.value = g.IntN(sharedRecordCount), g.Int64N(counterCeiling+1)
	if g.drawBool(g.addProbability) {
		s.kind, s.record, s.value = kindAdd, g.IntN(counterCount), drawElement[int64](g, -4, -2, -1, -1, 1, 1, 2, 4)
	}
	return s
}

func (g *generator) drawSubtransaction(depth int, mayRunLong bool) *step {
	if g.drawBool(0.6) {
		return g.drawCall(depth, mayRunLong)
	}
	s := g.newStep(kindChild)
	g.drawBody(s, depth+1, mayRunLong)
	return s
}

func (g *generator) drawCall(depth int, mayRunLong bool) *step {
	g.remainingSteps--
	s := g.newStep(kindCall)
	s.site, s.isUndecodable, s.isLongRunning = g.IntN(siteCount+1), g.drawBool(g.optionProbability), mayRunLong && g.drawBool(0.3)
	if s.site > 0 && g.drawBool(g.optionProbability) {
		s.timeout = g.drawDelay()
	}
	g.drawBody(s, depth+1, s.isLongRunning)
	return s
}

func (g *generator) drawBatch(depth int, mayRunLong bool) *step {
	s := g.newStep(kindBatch)
	for range 1 + g.IntN(3) {
		if g.drawBool(g.sharedProbability) {
			s.steps = append(s.steps, g.drawSharedAccess(kindGet))
		} else {
			s.steps = append(s.steps, g.drawCall(depth, mayRunLong))
		}
	}
	return s
}
