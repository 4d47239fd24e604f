package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// orderedAttempt runs a procedure as one attempt of a run without an idempotency key. Every attempt reads the run's
// counter and every repeat writes it, so no attempt follows a committed repeat of itself in the serial order (rule N17).
type orderedAttempt struct {
	protocol.RunAttempt
	shard     ident.GroupID
	key       protocol.Key
	procedure Procedure
	// lookup is nil except in a first attempt whose body has started.
	lookup *Child
}

// orderAttempt returns the body of t for attempt.
func (t *root) orderAttempt(attempt protocol.RunAttempt, procedure Procedure) Procedure {
	key := attempt.GetKey()
	ordered := &orderedAttempt{RunAttempt: attempt, shard: t.runtime.env.Topology.LocateKey("", key.Name), key: key, procedure: procedure}
	if attempt.UnknownCount > 0 {
		return ordered.runRepeat
	}
	t.firstAttempt = ordered
	return ordered.runFirst
}

// runFirst stores nothing, and reads the counter in parallel with the procedure. checkAttemptLookup takes the result:
// a wait here would let the procedure's goroutines work on after its return.
func (o *orderedAttempt) runFirst(a *Activity, arguments []byte) ([]byte, error) {
	var read wire.Writer
	protocol.PutOperation(&read, &protocol.Operation{Kind: protocol.OperationGet, Key: o.key})
	a.startFuture(a.GetContext(), func(c *Child, caller callerContext) {
		o.lookup = c
		a.startProcedure(c, &Call{Shard: o.shard, IsOperation: true, Arguments: read.Data}, &caller)
		c.outcome.MarkReported()
	})
	return o.procedure(a, arguments)
}

// getAttemptLookup returns the child of runFirst, or nil.
func (t *root) getAttemptLookup() *Child {
	if t == nil || t.firstAttempt == nil {
		return nil
	}
	return t.firstAttempt.lookup
}

// checkAttemptLookup returns an error if t must not commit. All children have finished.
func (t *root) checkAttemptLookup() *txerror.Error {
	switch lookup := t.getAttemptLookup(); {
	case lookup == nil:
		return nil
	case lookup.err != nil:
		return lookup.err
	default:
		return txerror.Convert(t.firstAttempt.checkCounter(protocol.DecodeOperationResult(lookup.payload), nil))
	}
}

// runRepeat locks the counter before the procedure starts, so that an earlier attempt that still runs ends first.
func (o *orderedAttempt) runRepeat(a *Activity, arguments []byte) ([]byte, error) {
	if err := o.checkCounter(a.Access(a.GetContext(), o.shard, protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: o.key})); err != nil {
		return nil, err
	}
	value := protocol.Value{Kind: protocol.ValueCounter, Counter: int64(o.UnknownCount)}
	if _, err := a.Access(a.GetContext(), o.shard, protocol.Operation{Kind: protocol.OperationPut, Key: o.key, Value: value}); err != nil {
		return nil, err
	}
	return o.procedure(a, arguments)
}

// checkCounter takes the result of a read of the counter, and fails if this attempt or a later one has committed.
func (o *orderedAttempt) checkCounter(stored protocol.Value, readErr error) error {
	if readErr != nil || stored.Kind == protocol.ValueAbsent || stored.Counter < int64(o.UnknownCount) {
		return readErr
	}
	return txerror.New(txerror.OutcomeUnknown, "this copy of the run does not commit, because its repeat %d has committed", stored.Counter)
}
