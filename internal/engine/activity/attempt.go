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
}

// orderAttempt returns the body of t for attempt.
func (t *root) orderAttempt(attempt protocol.RunAttempt, procedure Procedure) Procedure {
	key := attempt.GetKey()
	ordered := &orderedAttempt{RunAttempt: attempt, shard: t.runtime.env.Topology.LocateKey("", key.Name), key: key, procedure: procedure}
	if attempt.UnknownCount > 0 {
		return ordered.runRepeat
	}
	t.hasAttemptLookup = true
	return ordered.runFirst
}

// runFirst stores nothing, and reads the counter in parallel with the procedure.
func (o *orderedAttempt) runFirst(a *Activity, arguments []byte) ([]byte, error) {
	read := protocol.Operation{Kind: protocol.OperationGet, Key: o.key}
	var encodedRead wire.Writer
	protocol.PutOperation(&encodedRead, &read)
	lookup := a.StartCall(Call{Shard: o.shard, IsOperation: true, Arguments: encodedRead.Data})
	output, err := o.procedure(a, arguments)
	if err != nil {
		return nil, err
	}
	if a.hasDiscardedChildren() {
		// The final answer has cancelled lookup, and still commits one record.
		return output, o.checkCounter(a.Access(a.GetContext(), o.shard, read))
	}
	result, err := lookup.Wait(a.GetContext())
	if err != nil {
		return nil, err
	}
	return output, o.checkCounter(protocol.DecodeOperationResult(result), nil)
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

func (a *Activity) hasDiscardedChildren() bool {
	r := a.tree.runtime
	r.mutex.Lock()
	defer r.unlockEngine()
	return a.tree.root.isDiscardingWrites()
}

// isAttemptLookupRunning reports whether the first child of a is the unfinished lookup of runFirst.
func (a *Activity) isAttemptLookupRunning() bool {
	root := a.tree.root
	return root != nil && a == &root.top && root.hasAttemptLookup && len(a.children) > 0 && a.children[0].isRunning()
}
