package history

import "slices"

// checkFreshness verifies that the root's view of a snapshot has the values of a state in which each of its records
// has every write that was acknowledged before the request. It does not use the snapshot's timestamp.
func (c *checker) checkFreshness(transaction *Transaction, horizon Sequence) error {
	c.report.FreshViewCount++
	var violation error
	for view := range enumeratePrograms(horizon, func(c *compiler) program { return c.compileView([]*Step{transaction.Root}) }) {
		shortest := 0
		for _, access := range view {
			if access.step != nil {
				shortest = max(shortest, c.findAcknowledgedPrefix(access.step.Operation.Key, transaction.FreshFrom))
			}
		}
		for prefixLength := shortest; prefixLength <= len(c.commits); prefixLength++ {
			_, mismatches := view.executeSteps(c.newPrefixReader(prefixLength))
			if len(mismatches) == 0 {
				return nil
			}
		}
		_, mismatches := view.executeSteps(c.newPrefixReader(shortest))
		violation = newViolation(ViolationFreshness, transaction, "the snapshot omits a commit that was acknowledged before its request at %d: %s",
			transaction.FreshFrom, c.describeMismatch(mismatches[0], shortest))
	}
	return violation
}

// findAcknowledgedPrefix returns the length of the shortest prefix with every write of key that was acknowledged before limit.
func (c *checker) findAcknowledgedPrefix(key string, limit Sequence) int {
	for _, written := range slices.Backward(c.versions[key]) {
		if writer := c.commits[written.prefixLength-1].transaction; writer.Outcome == OutcomeCommitted && writer.Acknowledged < limit {
			return written.prefixLength
		}
	}
	return 0
}
