package history

import (
	"cmp"
	"iter"
	"slices"
)

// maxOptionalSteps bounds the exponent of the search over the steps that a view may include.
const maxOptionalSteps = 14

// instruction executes the operation of step. Without a step, it undoes the previous undoCount
// instructions.
type instruction struct {
	step      *Step
	undoCount int
}

// program is a serial execution of a transaction or of a view.
type program []instruction

// mismatch is an operation whose recorded result differs from the result on the value actual.
type mismatch struct {
	step   *Step
	actual Value
}

type write struct {
	key              string
	value            Value
	instructionIndex int
}

// executeSteps runs p on the state that getValue returns. It returns the writes in order.
func (p program) executeSteps(getValue func(key string) Value) (writes []write, mismatches []mismatch) {
	for index, next := range p {
		if next.step == nil {
			writes = slices.DeleteFunc(writes, func(w write) bool { return w.instructionIndex >= index-next.undoCount })
			continue
		}
		operation := next.step.Operation
		value := getValue(operation.Key)
		for _, earlier := range writes {
			if earlier.key == operation.Key {
				value = earlier.value
			}
		}
		if !isResultEqual(operation, value) {
			mismatches = append(mismatches, mismatch{step: next.step, actual: value})
		}
		switch {
		case operation.Kind == OperationPut, operation.Kind == OperationInsert && value.Kind == ValueAbsent:
			writes = append(writes, write{operation.Key, operation.Value, index})
		case operation.Kind == OperationAdd && operation.isWrite():
			writes = append(writes, write{operation.Key, Value{ValueCounter, value.Number + operation.Delta}, index})
		}
	}
	return writes, mismatches
}

// isResultEqual reports whether operation has its recorded result on a record that holds value.
func isResultEqual(operation *Operation, value Value) bool {
	switch {
	case operation.Kind == OperationGet:
		return operation.Value == value
	case operation.Kind == OperationPut:
		return true
	case operation.Kind == OperationInsert:
		return operation.Existing == nil || *operation.Existing == value
	case value.Kind == ValueAbsent:
		return operation.AddResult == AddNotFound
	case value.Kind == ValueRegister:
		return operation.AddResult == AddNotCounter
	case value.Number+operation.Delta < operation.Floor || value.Number+operation.Delta > operation.Ceiling:
		return operation.AddResult == AddOutOfBounds
	default:
		return operation.AddResult == AddApplied
	}
}

// fragment is the program of one step. end is the time at which its last operation took effect.
type fragment struct {
	program program
	end     Sequence
}

// compiler turns steps into a program. Bit i of selection includes the i-th optional step.
type compiler struct {
	// horizon is the time of the view's last observation. A step that finished later is not in it.
	horizon       Sequence
	selection     uint
	optionalCount int
	// unfinished is a step that must have been accepted but did not succeed.
	unfinished *Step
}

// compileStep returns the program of a whole step.
func (c *compiler) compileStep(step *Step, isAccepted bool) fragment {
	if isAccepted && !step.IsSuccess {
		c.unfinished = step
	}
	if step.Operation != nil {
		return fragment{program{{step: step}}, step.Finished}
	}
	var fragments []fragment
	for _, child := range step.Children {
		switch {
		case child.hasData():
			fragments = append(fragments, c.compileStep(child, child.Status == StatusAccepted))
		case child.Status == StatusUndetermined && (isAccepted || c.selectOptional(child)),
			child.Status == StatusCanceled && !isAccepted && c.selectOptional(child):
			fragments = append(fragments, c.compileStep(child, true))
		}
	}
	result := joinFragments(fragments)
	if !isAccepted {
		result.program = append(result.program, instruction{undoCount: len(result.program)})
	}
	return result
}

// compileView returns the program of the view of the last activity in chain, which starts at a root.
// Each ancestor contributes what it had received when it started the next activity of chain. Its
// other children are optional: the runtime may have accepted them before the ancestor noticed.
func (c *compiler) compileView(chain []*Step) program {
	var result program
	for depth, ancestor := range chain {
		cutoff, next := c.horizon, (*Step)(nil)
		if depth+1 < len(chain) {
			next = chain[depth+1]
			cutoff = next.Started
		}
		var fragments []fragment
		for _, child := range ancestor.Children {
			switch {
			case child == next:
			case child.hasData() && child.Received <= cutoff:
				fragments = append(fragments, c.compileStep(child, child.Status == StatusAccepted))
			case child.Status != StatusRejected && child.Status != StatusFailed && c.selectOptional(child):
				fragments = append(fragments, c.compileStep(child, true))
			}
		}
		result = append(result, joinFragments(fragments).program...)
	}
	return result
}

func (c *compiler) selectOptional(step *Step) bool {
	if !step.IsSuccess || step.Finished > c.horizon || !step.mayWrite() {
		return false
	}
	c.optionalCount++
	return c.selection>>(c.optionalCount-1)&1 == 1
}

// joinFragments serializes siblings. If two conflict, the second one's conflicting operation follows
// all operations of the first, so the order of their last operations is a valid serial order.
func joinFragments(fragments []fragment) fragment {
	slices.SortStableFunc(fragments, func(left, right fragment) int { return cmp.Compare(left.end, right.end) })
	var result fragment
	for _, next := range fragments {
		result.program = append(result.program, next.program...)
		result.end = next.end
	}
	return result
}

// enumeratePrograms yields the result of compile for each selection of optional steps that includes
// no unfinished step, starting with none and with all of them.
func enumeratePrograms(horizon Sequence, compile func(*compiler) program) iter.Seq[program] {
	return func(yield func(program) bool) {
		optionalCount := 0
		trySelection := func(selection uint) bool {
			c := compiler{horizon: horizon, selection: selection}
			result := compile(&c)
			optionalCount = min(max(optionalCount, c.optionalCount), maxOptionalSteps)
			return c.unfinished != nil || yield(result)
		}
		if !trySelection(0) || optionalCount == 0 || !trySelection(^uint(0)) {
			return
		}
		for selection := uint(1); selection < 1<<optionalCount; selection++ {
			if !trySelection(selection) {
				return
			}
		}
	}
}
