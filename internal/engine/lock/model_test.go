package lock

import (
	"bytes"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// The reference model executes whole transactions one after another, with unbounded integers and
// without locks. It uses neither nesting.Knowledge nor the methods of ident.Path to decide anything.

// modelState is the value of each record, by name.
type modelState map[string]protocol.Value

type modelActivity struct {
	parent   *modelActivity
	path     ident.Path
	children uint32
	hasEnded bool
	status   nesting.Status
	// steps has the activity's operations and children, in the order in which they ended.
	steps []modelStep
}

// modelStep has either an operation or a child.
type modelStep struct {
	operation *modelOperation
	child     *modelActivity
}

// replaySteps runs a on state, one step at a time, and returns the next state. Unlike replayHistory, it
// requires that a single serial order gives every result, and it uses neither visible nor concurrent.
func (a *modelActivity) replaySteps(state modelState) (modelState, error) {
	state = maps.Clone(state)
	for _, step := range a.steps {
		if o := step.operation; o != nil {
			value, code, next := o.executeOperation(state[o.Key.Name])
			if code != o.code || !isEqualValue(value, o.value) {
				return nil, fmt.Errorf("%+v of %s returned (%v, %s), and in the order of completion its result is (%v, %s)",
					o.Operation, a.path, o.value, o.code, value, code)
			}
			state[o.Key.Name] = next
		} else if step.child.status != nesting.Aborted {
			next, err := step.child.replaySteps(state)
			if err != nil {
				return nil, err
			}
			if step.child.status == nesting.Settled {
				state = next
			}
		}
	}
	return state, nil
}

// hasAncestor reports whether a or one of its ancestors satisfies isSelected.
func (a *modelActivity) hasAncestor(isSelected func(*modelActivity) bool) bool {
	return a != nil && (isSelected(a) || a.parent.hasAncestor(isSelected))
}

func (a *modelActivity) isWithin(ancestor *modelActivity) bool {
	return a.hasAncestor(func(other *modelActivity) bool { return other == ancestor })
}

func (a *modelActivity) isAborted() bool {
	return a.hasAncestor(func(other *modelActivity) bool { return other.hasEnded && other.status == nesting.Aborted })
}

func (a *modelActivity) hasFailed() bool {
	return a.hasAncestor(func(other *modelActivity) bool { return other.hasEnded && other.status != nesting.Settled })
}

// isInheritedBy reports whether the work of a has passed to requester or to one of its ancestors.
func (a *modelActivity) isInheritedBy(requester *modelActivity) bool {
	return requester.isWithin(a) || (a.hasEnded && a.parent.isInheritedBy(requester))
}

// modelOperation is an operation and the result that the table gave for it.
type modelOperation struct {
	protocol.Operation
	owner *modelActivity
	value protocol.Value
	code  txerror.Code
	// visible has the earlier operations of the transaction whose effects the result must reflect.
	visible []*modelOperation
	// concurrent has the successful Adds of siblings, earlier or later, which may precede the operation or not.
	concurrent []*modelOperation
}

func (o *modelOperation) isEscrow() bool {
	return o.Kind == protocol.OperationAdd && (o.code == succeeded || o.code == txerror.OutOfBounds)
}

// addsToUndoneWrite reports whether o is an Add whose input comes from a Put that has been undone with it.
func (o *modelOperation) addsToUndoneWrite() bool {
	isUndoneAdd := o.Kind == protocol.OperationAdd && o.owner.hasFailed()
	return isUndoneAdd && slices.ContainsFunc(o.visible, func(earlier *modelOperation) bool {
		return earlier.Kind == protocol.OperationPut && earlier.owner.hasFailed()
	})
}

// listInputs returns the values that o may find in a serial order of its transaction's activities, if the
// operations that certainly precede it leave record. The Adds that another branch holds have one outcome. Each Add
// of an ancestor is a step of its own, so o may come between two of them.
func (o *modelOperation) listInputs(record protocol.Value) (inputs []protocol.Value) {
	var steps []modelStep
	stepBits, holders := map[*modelOperation]int{}, map[*modelOperation]*modelActivity{}
	for _, other := range o.concurrent {
		if owner := other.owner; !owner.hasFailed() {
			for owner.hasEnded && !o.owner.isWithin(owner.parent) {
				owner = owner.parent
			}
			step := modelStep{child: owner}
			if o.owner.isWithin(owner) {
				step = modelStep{operation: other}
			}
			if !slices.Contains(steps, step) {
				steps = append(steps, step)
			}
			stepBits[other], holders[other] = 1<<slices.Index(steps, step), owner
		}
	}
	for subset := range 1 << len(steps) {
		input, isPossible := record, true
		for other, bit := range stepBits {
			if subset&bit == 0 {
				continue
			}
			input = newCounter(input.Counter + other.Delta)
			for required, requiredBit := range stepBits {
				isPossible = isPossible && (subset&requiredBit != 0 || !other.dependsOn(required, holders[required], o.owner))
			}
		}
		if isPossible {
			inputs = append(inputs, input)
		}
	}
	return inputs
}

// dependsOn reports whether o can precede observer only together with other, which holder has made or inherited.
func (o *modelOperation) dependsOn(other *modelOperation, holder, observer *modelActivity) bool {
	return slices.Contains(o.visible, other) || o.owner.isWithin(holder) && !observer.isWithin(holder)
}

// addSuccessor records that successor has used the lock of o. Its whole branch then follows o in the serial order.
func (o *modelOperation) addSuccessor(successor *modelActivity) {
	o.concurrent = slices.DeleteFunc(o.concurrent, func(other *modelOperation) bool {
		return successor.hasAncestor(func(branch *modelActivity) bool { return other.owner.isWithin(branch) && !o.owner.isWithin(branch) })
	})
}

// executeOperation returns the serial result of o on a record, and the record's next value.
func (o *modelOperation) executeOperation(record protocol.Value) (value protocol.Value, code txerror.Code, next protocol.Value) {
	switch {
	case o.Kind == protocol.OperationPut:
		return protocol.Value{}, 0, o.Value
	case o.Kind != protocol.OperationAdd:
		return record, 0, record
	case record.Kind == protocol.ValueAbsent:
		return protocol.Value{}, txerror.NotFound, record
	case record.Kind == protocol.ValueBytes:
		return protocol.Value{}, txerror.InvalidArgument, record
	}
	sum := new(big.Int).Add(big.NewInt(record.Counter), big.NewInt(o.Delta))
	if sum.Cmp(big.NewInt(o.Floor)) < 0 || sum.Cmp(big.NewInt(o.Ceiling)) > 0 {
		return protocol.Value{}, txerror.OutOfBounds, record
	}
	return protocol.Value{}, 0, newCounter(sum.Int64())
}

// applyEffect returns record after o, which has succeeded. It ignores the bounds of an Add: the history need not be in
// a serial order, and replayHistory checks them on the inputs of that Add itself.
func (o *modelOperation) applyEffect(record protocol.Value) protocol.Value {
	if o.Kind == protocol.OperationAdd && record.Kind == protocol.ValueCounter {
		return newCounter(record.Counter + o.Delta)
	}
	_, _, next := o.executeOperation(record)
	return next
}

// replayHistory runs one transaction on state and returns the next state. It fails if a result that
// is in some view differs from the serial one.
func replayHistory(state modelState, history []*modelOperation) (modelState, error) {
	next := maps.Clone(state)
	for index, operation := range history {
		if operation.owner.isAborted() {
			continue
		}
		name := operation.Key.Name
		record := state[name]
		for _, earlier := range operation.visible {
			record = earlier.applyEffect(record)
		}
		for _, input := range operation.listInputs(record) {
			if value, code, _ := operation.executeOperation(input); code != operation.code || !isEqualValue(value, operation.value) {
				return nil, fmt.Errorf("operation %d of %s, %+v, returned (%v, %s), and on %v its serial result is (%v, %s)",
					index, operation.owner.path, operation.Operation, operation.value, operation.code, input, value, code)
			}
		}
		if !operation.owner.hasFailed() && operation.code == 0 {
			next[name] = operation.applyEffect(next[name])
		}
	}
	return next, nil
}

// findSiblingConflict returns an operation of history that Moss's rules order against operation, and
// whose lock its owner has not inherited.
func findSiblingConflict(history []*modelOperation, operation *modelOperation) *modelOperation {
	index := slices.IndexFunc(history, func(earlier *modelOperation) bool {
		if earlier.Key != operation.Key || earlier.owner.isAborted() || earlier.owner.isInheritedBy(operation.owner) {
			return false
		}
		if earlier.isEscrow() && operation.isEscrow() {
			return false
		}
		if earlier.Kind == protocol.OperationPut && earlier.owner.hasFailed() || earlier.addsToUndoneWrite() {
			return false
		}
		return operation.Kind != protocol.OperationGet || (earlier.Kind == protocol.OperationPut && !earlier.owner.hasFailed())
	})
	if index < 0 {
		return nil
	}
	return history[index]
}

func isEqualValue(left, right protocol.Value) bool {
	return left.Kind == right.Kind && left.Counter == right.Counter && bytes.Equal(left.Bytes, right.Bytes)
}
