package nesting

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx"
)

const (
	// seedTimeout turns a lost wake-up into a failure.
	seedTimeout = time.Minute
	// maxAttempts ends a program whose own timeouts fail each attempt.
	maxAttempts = 4
)

var initialState = state{shared: [sharedRecordCount]int64{1, counterCeiling - 2}}

// answer is the result of one Run or RunTransaction.
type answer struct {
	attemptID int64
	err       error
}

// execution is one program with its attempts and answers.
type execution struct {
	program
	*event
	answers []answer
}

func (x *execution) runProgram(ctx context.Context, client *fencetx.Client) {
	caller := &frame{event: x.event}
	defer caller.cancelContexts()
	runContext := caller.deriveContext(ctx, x.root)
	switch x.mode {
	case modeProcedure:
		x.runProcedure(runContext, client)
	case modeSession:
		x.addAnswer(x.runSession(runContext, client))
	case modeKeyed:
		key := fencetx.WithIdempotencyKey(fmt.Sprintf("e%d", x.id))
		var repeat sync.WaitGroup
		repeat.Go(func() { x.runProcedure(ctx, client, key) })
		x.runProcedure(runContext, client, key)
		repeat.Wait()
		x.runProcedure(ctx, client, key)
	}
}

func (x *execution) runProcedure(ctx context.Context, client *fencetx.Client, options ...fencetx.RunOption) {
	x.addAnswer(attemptProcedure.Run(ctx, client, x.id, append(options, fencetx.WithMaxAttempts(maxAttempts))...))
}

func (x *execution) runSession(ctx context.Context, client *fencetx.Client) (attemptID int64, err error) {
	defer recoverPlannedPanic(&err)
	err = client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
		attemptID, err = x.runAttempt(ctx, tx)
		return err
	}, fencetx.WithMaxAttempts(maxAttempts))
	return attemptID, err
}

func (x *execution) addAnswer(attemptID int64, err error) {
	x.trace.runLocked(func() {
		x.answers = append(x.answers, answer{attemptID, err})
		if err == nil {
			x.endSequence = min(x.endSequence, lastSequence.Add(1))
		}
	})
}

// findFinalAnswer returns the success or application error of x, or nil. An idempotency key allows only one.
func (x *execution) findFinalAnswer() (final *answer) {
	for _, next := range x.answers {
		if next.err != nil && !errors.Is(next.err, fencetx.ErrApplication) {
			continue
		}
		if final != nil && (final.attemptID != next.attemptID || getMessage(final.err) != getMessage(next.err)) {
			x.trace.addViolation("the idempotency key of program s%d has two different answers", x.root.id)
		}
		final = &next
	}
	return final
}

func getMessage(err error) string {
	if failure, exists := errors.AsType[*fencetx.Error](err); exists {
		return failure.Message
	}
	return ""
}

// listAttempts returns the attempts of x, with whether its answers say that they have committed.
func (x *execution) listAttempts() (attempts []sibling) {
	final, otherAcceptance := x.findFinalAnswer(), acceptanceNever
	for _, next := range x.answers {
		if final == nil && errors.Is(next.err, fencetx.ErrOutcomeUnknown) {
			otherAcceptance = acceptancePossible
		}
	}
	for _, e := range x.children {
		attempt := sibling{e, otherAcceptance}
		if final != nil && final.err == nil && final.attemptID == e.id {
			attempt.acceptance, e.endSequence = acceptanceCertain, x.endSequence
		}
		attempts = append(attempts, attempt)
	}
	return attempts
}

func (t *trace) writeInitialState(ctx context.Context, client *fencetx.Client) error {
	return client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		for record, value := range initialState.shared {
			if err := tx.PutCounter(ctx, t.getSharedKey(record), value); err != nil {
				return err
			}
		}
		return nil
	}, fencetx.WithIdempotent())
}

// readFinalState also returns the value of each private record, which is 0 if it is absent.
func (t *trace) readFinalState(ctx context.Context, client *fencetx.Client, programs []program) (final state, privateValues map[*step]int64, err error) {
	var reads []*step
	for record := range sharedRecordCount {
		reads = append(reads, &step{kind: kindGet, record: record})
	}
	for _, p := range programs {
		reads = append(reads, p.root.listPrivatePuts()...)
	}
	err = client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		batch := tx.NewBatch()
		for _, s := range reads {
			batch.QueueGet(t.getStepKey(s))
		}
		batch.Run(ctx)
		final, privateValues = state{}, map[*step]int64{}
		for index, s := range reads {
			switch value, err := batch.GetCounter(index); {
			case s.kind == kindPrivatePut && (err == nil || errors.Is(err, fencetx.ErrNotFound)):
				privateValues[s] = value
				final.addPrivateValue(value)
			case err != nil:
				return err
			default:
				final.shared[s.record] = value
			}
		}
		return nil
	}, fencetx.WithIdempotent())
	return final, privateValues, err
}

// checkPrograms runs programs concurrently on new records, each through the next of clients. It returns their
// attempts, and an error with the programs and their trace if the oracle finds a violation.
func checkPrograms(ctx context.Context, clients []*fencetx.Client, programs []program) (attempts []sibling, err error) {
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	t := newTrace()
	defer t.unregisterEvents()
	if err := t.writeInitialState(ctx, clients[0]); err != nil {
		return nil, fmt.Errorf("setup: write the initial state: %w", err)
	}
	executions := make([]*execution, len(programs))
	t.addRunning(len(programs))
	for index, p := range programs {
		executions[index] = &execution{program: p, event: t.startEvent(nil, p.root)}
		go func() {
			defer t.addRunning(-1)
			executions[index].runProgram(ctx, clients[index%len(clients)])
		}()
	}
	idle := make(chan struct{})
	go func() {
		t.waitUntilIdle()
		close(idle)
	}()
	select {
	case <-idle:
	case <-ctx.Done():
	}
	final, privateValues, err := t.readFinalState(ctx, clients[0], programs)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		return nil, fmt.Errorf("the programs and the final read did not finish within %s: %w\n%s", seedTimeout, err, formatExecutions(executions))
	}
	for _, x := range executions {
		attempts = append(attempts, x.listAttempts()...)
	}
	for _, attempt := range attempts {
		attempt.checkReports(attempt.acceptance, privateValues)
	}
	t.checkSerialOrder(attempts, initialState, final)
	if len(t.violations) > 0 {
		return nil, fmt.Errorf("%s\n%s", strings.Join(t.violations, "\n"), formatExecutions(executions))
	}
	return attempts, nil
}

func formatExecutions(executions []*execution) string {
	var text strings.Builder
	for _, x := range executions {
		fmt.Fprintf(&text, "program, mode=%s:\n", x.mode)
		x.root.formatTree(&text, 1)
		for _, attempt := range x.children {
			text.WriteString(" attempt:\n")
			attempt.formatTree(&text, 1)
		}
		for _, next := range x.answers {
			fmt.Fprintf(&text, " answer: attempt=e%d error=%v\n", next.attemptID, next.err)
		}
	}
	return text.String()
}
