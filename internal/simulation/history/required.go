package history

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
	for length := shortest; !isResultEqual(operation, c.findVersion(operation.Key, length).value); length++ {
		if length == len(c.commits) || c.findVersion(operation.Key, length+1).prefixLength > length &&
			c.commits[length].transaction.Root.Finished > step.Received {
			return newViolation(ViolationRealTime, transaction, "no state during a required Add explains its failure: %s",
				c.describeMismatch(mismatch{step: step, actual: c.findVersion(operation.Key, shortest).value}, shortest))
		}
	}
	return nil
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
