package history

import "slices"

// checkRequiredFailures verifies the required Adds under step that were out of bounds. Each must be so in a state that
// has every write acknowledged before it, and no commit decided after it. Its transaction must not commit.
func (c *checker) checkRequiredFailures(transaction *Transaction, step *Step, isCommitted bool) error {
	for _, child := range step.Children {
		if err := c.checkRequiredFailures(transaction, child, isCommitted); err != nil {
			return err
		}
	}
	operation := step.Operation
	if operation == nil || !operation.IsRequired || operation.AddResult != AddOutOfBounds {
		return nil
	}
	c.report.RequiredFailureCount++
	if isCommitted && transaction.Root.hasReceived(step) {
		return newViolation(ViolationOutcome, transaction, "the transaction committed after the required %q", operation)
	}
	shortest := c.findAcknowledgedPrefix(operation.Key, step.Started)
	if !c.isFailureExplained(step, shortest) {
		return newViolation(ViolationRealTime, transaction, "no state during a required Add explains its failure: %s",
			c.describeMismatch(mismatch{step: step, actual: c.findVersion(operation.Key, shortest).value}, shortest))
	}
	return nil
}

// isFailureExplained applies the commits after prefixLength until the operation of step has its result. It omits those that
// were decided after step: their Adds commute, so they may have lower timestamps than commits that step has seen.
func (c *checker) isFailureExplained(step *Step, prefixLength int) bool {
	key, omittedDelta := step.Operation.Key, int64(0)
	for ; ; prefixLength++ {
		value := c.findVersion(key, prefixLength).value
		if isResultEqual(step.Operation, Value{value.Kind, value.Number - omittedDelta}) {
			return true
		}
		if prefixLength == len(c.commits) {
			return false
		}
		next := c.commits[prefixLength]
		isLater := next.transaction.Root.Finished > step.Received
		if (isLater || omittedDelta != 0) && next.program.replacesValue(key) {
			return false
		}
		if isLater {
			omittedDelta += c.findVersion(key, prefixLength+1).value.Number - value.Number
		}
	}
}

// replacesValue reports whether p has a write of key that is no Add.
func (p program) replacesValue(key string) bool {
	return slices.ContainsFunc(p, func(next instruction) bool {
		return next.step != nil && next.step.Operation.Key == key && next.step.Operation.Kind != OperationAdd && next.step.Operation.isWrite()
	})
}

// hasReceived reports whether the result of operation passed to s.
func (s *Step) hasReceived(operation *Step) bool {
	for _, child := range s.Children {
		if child == operation || child.hasData() && child.hasReceived(operation) {
			return true
		}
	}
	return false
}
