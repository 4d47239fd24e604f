package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
)

// ViolationKind names the promise that a history breaks.
type ViolationKind string

// The violation kinds.
const (
	// ViolationOutcome is a client's outcome that contradicts the log or the transaction's own steps.
	ViolationOutcome ViolationKind = "outcome"
	// ViolationSerializability is a committed result that the serial order does not reproduce.
	ViolationSerializability ViolationKind = "serializability"
	// ViolationRealTime is a transaction that is ordered before a conflicting, earlier acknowledged commit.
	ViolationRealTime ViolationKind = "real_time"
	// ViolationView is a view that no serial order explains.
	ViolationView ViolationKind = "view"
	// ViolationFreshness is a snapshot that omits a commit which was acknowledged before its request.
	ViolationFreshness ViolationKind = "freshness"
	// ViolationFeed is a change that a consumer missed, or received twice, out of order or without a commit.
	ViolationFeed ViolationKind = "feed"
)

// Violation is the error that Check returns.
type Violation struct {
	Kind        ViolationKind
	Message     string
	Transaction *Transaction
}

// Error returns the counterexample.
func (v *Violation) Error() string {
	return fmt.Sprintf("%s violation: %s\n%s", v.Kind, v.Message, v.Transaction)
}

func newViolation(kind ViolationKind, transaction *Transaction, format string, arguments ...any) error {
	return &Violation{Kind: kind, Message: fmt.Sprintf(format, arguments...), Transaction: transaction}
}

// Report counts what Check verified.
type Report struct {
	// CommitCount counts the transactions in the serial order.
	CommitCount int
	// ViewCount counts the views of snapshot transactions and of activities that did not commit.
	ViewCount int
	// ReorderedViewCount counts the views that need another serial order than that of the timestamps.
	ReorderedViewCount int
	// FreshViewCount counts the views that had to be fresh.
	FreshViewCount int
	// RequiredFailureCount counts the required Adds that were out of bounds.
	RequiredFailureCount int
}

// commit is a transaction in the serial order.
type commit struct {
	transaction *Transaction
	timestamp   int64
	program     program
}

// version is the value of a record in the prefixes of at least prefixLength commits.
type version struct {
	prefixLength int
	value        Value
}

type checker struct {
	commits  []commit
	versions map[string][]version
	report   Report
}

// Check verifies transactions, which ran on initially absent records. The error is a *Violation. To
// verify the final state, end the history with a committed transaction that reads every record.
func Check(transactions []*Transaction) (Report, error) {
	c := checker{versions: map[string][]version{}}
	for _, transaction := range transactions {
		if err := c.checkOutcome(transaction); err != nil {
			return c.report, err
		}
	}
	slices.SortStableFunc(c.commits, func(left, right commit) int { return cmp.Compare(left.timestamp, right.timestamp) })
	c.report.CommitCount = len(c.commits)
	indexes := map[*Transaction]int{}
	for index := range c.commits {
		indexes[c.commits[index].transaction] = index
		if err := c.replayCommit(index); err != nil {
			return c.report, err
		}
	}
	if err := c.checkRealTime(); err != nil {
		return c.report, err
	}
	for _, transaction := range transactions {
		index, isCommitted := indexes[transaction]
		if !isCommitted {
			index = len(c.commits)
		}
		if err := c.checkRequiredFailures(transaction, transaction.Root, isCommitted); err != nil {
			return c.report, err
		}
		if err := c.checkViews(transaction, []*Step{transaction.Root}, index, isCommitted); err != nil {
			return c.report, err
		}
	}
	return c.report, nil
}

// checkOutcome appends transaction to c.commits if it committed with a timestamp.
func (c *checker) checkOutcome(transaction *Transaction) error {
	reported, logged := transaction.Timestamp, transaction.LoggedTimestamp
	switch {
	case transaction.IsSnapshot:
		return nil
	case logged != 0 && transaction.Outcome == OutcomeAborted:
		return newViolation(ViolationOutcome, transaction, "the client received an abort, but the commit is logged")
	case logged != 0 && reported != 0 && logged != reported:
		return newViolation(ViolationOutcome, transaction, "the client's timestamp %d differs from the logged timestamp %d", reported, logged)
	case logged == 0 && transaction.Outcome != OutcomeCommitted:
		return nil
	case logged == 0 && reported == 0:
		if transaction.Root.mayWrite() {
			return newViolation(ViolationOutcome, transaction, "the client received a commit that has writes and no timestamp")
		}
		return nil
	}
	var compiler compiler
	result := compiler.compileStep(transaction.Root, true)
	if compiler.unfinished != nil {
		return newViolation(ViolationOutcome, transaction, "the commit includes the step that started at %d, which did not succeed", compiler.unfinished.Started)
	}
	c.commits = append(c.commits, commit{transaction, cmp.Or(logged, reported), result.program})
	return nil
}

// replayCommit executes the commit at index on the state after its predecessors and stores its writes.
func (c *checker) replayCommit(index int) error {
	transaction := c.commits[index].transaction
	writes, mismatches, isReproduced := []write(nil), []mismatch(nil), false
	// Optional steps occur only inside rejected children, so every selection has the same writes.
	for candidate := range enumeratePrograms(math.MaxUint64, func(c *compiler) program { return c.compileStep(transaction.Root, true).program }) {
		writes, mismatches = candidate.executeSteps(c.newPrefixReader(index))
		if isReproduced = len(mismatches) == 0; isReproduced {
			c.commits[index].program = candidate
			break
		}
	}
	if !isReproduced {
		return newViolation(ViolationSerializability, transaction, "%s", c.describeMismatch(mismatches[0], index))
	}
	for _, next := range writes {
		c.versions[next.key] = append(c.versions[next.key], version{index + 1, next.value})
	}
	return nil
}

// findVersion returns the version of key after prefixLength commits.
func (c *checker) findVersion(key string, prefixLength int) version {
	versions := c.versions[key]
	count := sort.Search(len(versions), func(index int) bool { return versions[index].prefixLength > prefixLength })
	if count == 0 {
		return version{}
	}
	return versions[count-1]
}

func (c *checker) newPrefixReader(prefixLength int) func(key string) Value {
	return func(key string) Value { return c.findVersion(key, prefixLength).value }
}

func (c *checker) describeMismatch(m mismatch, prefixLength int) string {
	text := fmt.Sprintf("%q, which started at %d, finds %s after %d commits", m.step.Operation, m.step.Started, m.actual, prefixLength)
	if last := c.findVersion(m.step.Operation.Key, prefixLength); last.prefixLength > 0 {
		text += fmt.Sprintf("; the last committed writer is %s", c.commits[last.prefixLength-1].transaction)
	}
	return text
}

// checkRealTime verifies that no committed operation is ordered before a conflicting write that was
// acknowledged before the operation started. Two Adds do not conflict.
func (c *checker) checkRealTime() error {
	type writerKey struct {
		key  string
		kind OperationKind
	}
	firstAcknowledged := map[writerKey]*Transaction{}
	for index, next := range slices.Backward(c.commits) {
		for _, access := range next.program {
			if access.step == nil {
				continue
			}
			operation := access.step.Operation
			for _, kind := range []OperationKind{OperationPut, OperationAdd, OperationInsert} {
				writer := firstAcknowledged[writerKey{operation.Key, kind}]
				if writer != nil && writer.Acknowledged < access.step.Started && (kind != OperationAdd || operation.Kind != OperationAdd) {
					return newViolation(ViolationRealTime, next.transaction, "%q started at %d but precedes a write that was acknowledged at %d: %s",
						operation, access.step.Started, writer.Acknowledged, writer)
				}
			}
		}
		if next.transaction.Outcome != OutcomeCommitted {
			continue
		}
		writes, _ := next.program.executeSteps(c.newPrefixReader(index))
		for _, written := range writes {
			key := writerKey{written.key, next.program[written.instructionIndex].step.Operation.Kind}
			if writer := firstAcknowledged[key]; writer == nil || next.transaction.Acknowledged < writer.Acknowledged {
				firstAcknowledged[key] = next.transaction
			}
		}
	}
	return nil
}
