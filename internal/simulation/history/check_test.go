package history

import (
	"errors"
	"testing"
)

// builder assigns increasing sequence numbers to steps in the order of their construction.
type builder struct{ sequence Sequence }

func (b *builder) newSequence() Sequence {
	b.sequence++
	return b.sequence
}

func (b *builder) newOperation(operation Operation) *Step {
	return &Step{Operation: &operation, Started: b.newSequence(), Finished: b.newSequence(), Received: b.newSequence(), IsSuccess: true, Status: StatusAccepted}
}

// newGet reads value from a register; 0 means absent.
func (b *builder) newGet(key string, value int64) *Step {
	if value == 0 {
		return b.newOperation(Operation{Key: key})
	}
	return b.newOperation(Operation{Key: key, Value: Value{ValueRegister, value}})
}

func (b *builder) newPut(key string, value int64) *Step {
	return b.newOperation(Operation{Kind: OperationPut, Key: key, Value: Value{ValueRegister, value}})
}

// newInsert inserts value into an absent register.
func (b *builder) newInsert(key string, value int64) *Step {
	return b.newOperation(Operation{Kind: OperationInsert, Key: key, Value: Value{ValueRegister, value}, Existing: &Value{}})
}

func (b *builder) newCounterPut(value int64) *Step {
	return b.newOperation(Operation{Kind: OperationPut, Key: "c", Value: Value{ValueCounter, value}})
}

func (b *builder) newAdd(delta int64, result AddResult) *Step {
	return b.newOperation(Operation{Kind: OperationAdd, Key: "c", Delta: delta, Ceiling: 5, AddResult: result})
}

// newActivity returns an activity that started with its first child.
func (b *builder) newActivity(status Status, children ...*Step) *Step {
	return &Step{Children: children, Started: children[0].Started, Finished: b.newSequence(), Received: b.newSequence(),
		IsSuccess: status == StatusAccepted || status == StatusUndetermined, Status: status}
}

func (b *builder) newCommit(timestamp int64, children ...*Step) *Transaction {
	return &Transaction{Root: b.newActivity(StatusAccepted, children...), Outcome: OutcomeCommitted, Timestamp: timestamp, Acknowledged: b.newSequence()}
}

// newLoggedCommit returns a commit whose client did not learn the outcome.
func (b *builder) newLoggedCommit(timestamp int64, children ...*Step) *Transaction {
	return &Transaction{Root: b.newActivity(StatusAccepted, children...), LoggedTimestamp: timestamp}
}

func (b *builder) newAbort(children ...*Step) *Transaction {
	return &Transaction{Root: b.newActivity(StatusFailed, children...), Outcome: OutcomeAborted, Acknowledged: b.newSequence()}
}

func (b *builder) newSnapshot(timestamp int64, children ...*Step) *Transaction {
	transaction := b.newCommit(timestamp, children...)
	transaction.IsSnapshot = true
	return transaction
}

func (b *builder) newFreshSnapshot(timestamp int64, children ...*Step) *Transaction {
	transaction := b.newSnapshot(timestamp, children...)
	transaction.FreshFrom = transaction.Root.Started
	return transaction
}

type transactions = []*Transaction

func TestCheckAcceptsValidHistories(t *testing.T) {
	for name, build := range map[string]func(b *builder) transactions{
		"read of a commit with an unknown outcome": func(b *builder) transactions {
			return transactions{b.newLoggedCommit(1, b.newPut("x", 1)), b.newCommit(2, b.newGet("x", 1))}
		},
		"orphan with an old view": func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newPut("x", 1), b.newPut("y", 1)), b.newAbort(b.newGet("x", 0), b.newGet("y", 0))}
		},
		"rejected child is undone": func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newPut("x", 1), b.newActivity(StatusRejected, b.newPut("x", 2), b.newGet("x", 2)), b.newGet("x", 1)),
				b.newCommit(2, b.newGet("x", 1))}
		},
		"failed child's read is not part of the commit": func(b *builder) transactions {
			child := b.newActivity(StatusFailed, b.newGet("x", 0))
			return transactions{b.newCommit(1, b.newPut("x", 1)), b.newCommit(2, child, b.newGet("x", 1))}
		},
		"siblings are ordered by their last operation": func(b *builder) transactions {
			early := b.newGet("y", 0)
			second := b.newActivity(StatusAccepted, b.newPut("x", 1))
			first := b.newActivity(StatusAccepted, early, b.newGet("x", 1), b.newPut("x", 2))
			return transactions{b.newCommit(1, first, second), b.newCommit(2, b.newGet("x", 2))}
		},
		"child inherits from a sibling that the parent never waited for": func(b *builder) transactions {
			return transactions{b.newAbort(b.newActivity(StatusUndetermined, b.newPut("x", 1)), b.newActivity(StatusFailed, b.newGet("x", 1)))}
		},
		"insert after an undone insert": func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newActivity(StatusRejected, b.newInsert("x", 1)), b.newInsert("x", 2)), b.newCommit(2, b.newGet("x", 2))}
		},
		"escrow results": func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newAdd(1, AddNotFound), b.newCounterPut(1)), b.newCommit(2, b.newAdd(-1, AddApplied)),
				b.newCommit(3, b.newAdd(-1, AddOutOfBounds), b.newAdd(6, AddOutOfBounds), b.newPut("c", 9), b.newAdd(1, AddNotCounter))}
		},
		"fresh snapshot below a commit to another record": func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newPut("x", 1)), b.newCommit(3, b.newPut("y", 2)), b.newFreshSnapshot(2, b.newGet("x", 1))}
		},
		"snapshot at a commit's timestamp": func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newPut("x", 1)), b.newCommit(3, b.newPut("x", 2)), b.newSnapshot(1, b.newGet("x", 1))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := Check(build(&builder{})); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestCheckVerifiesOrphanThatOutlivesCommit(t *testing.T) {
	for name, test := range map[string]struct {
		inheritedKey        string
		isCanceled, isValid bool
	}{"independent of the later commit": {"z", true, true}, "overwritten by the later commit": {"x", true, false}, "not cancelled": {"z", false, false}} {
		t.Run(name, func(t *testing.T) {
			b := &builder{}
			inherited := b.newGet(test.inheritedKey, 0)
			orphan := &Step{Started: b.newSequence(), Received: b.newSequence(), Status: StatusFailed, IsCanceled: test.isCanceled}
			own, later := b.newCommit(1, inherited, orphan), b.newCommit(2, b.newPut("x", 2), b.newPut("y", 2))
			orphan.Children, orphan.Finished = []*Step{b.newGet("y", 2)}, b.newSequence()
			if _, err := Check(transactions{own, later}); (err == nil) != test.isValid {
				t.Errorf("Check returned %v, expected isValid=%t", err, test.isValid)
			}
		})
	}
}

func TestCheckCountsUndoneInsertAsRead(t *testing.T) {
	b := &builder{}
	child := b.newActivity(StatusRejected, b.newInsert("x", 1))
	_, err := Check(transactions{b.newCommit(1, b.newPut("x", 2)), b.newCommit(2, child, b.newPut("y", 3))})
	if violation, isViolation := errors.AsType[*Violation](err); !isViolation || violation.Kind != ViolationSerializability {
		t.Errorf("Check returned %v, expected a violation of serializability", err)
	}
}

func TestCheckExplainsRequiredFailureOnlyByEarlierDecisions(t *testing.T) {
	for earlierDelta, isValid := range map[int64]bool{-3: true, -2: false} {
		b := &builder{}
		initial, earlier := b.newCommit(1, b.newCounterPut(4)), b.newLoggedCommit(3, b.newAdd(earlierDelta, AddApplied))
		failure := b.newAdd(-2, AddOutOfBounds)
		failure.Operation.IsRequired, failure.Status = true, StatusFailed
		aborted, later := b.newAbort(failure), b.newCommit(2, b.newAdd(-1, AddApplied))
		if _, err := Check(transactions{initial, earlier, aborted, later}); (err == nil) != isValid {
			t.Errorf("after the delta %d, Check returned %v, expected isValid=%t", earlierDelta, err, isValid)
		}
	}
}

func TestCheckCountsInheritedAddOnceAfterCommit(t *testing.T) {
	for observed, isValid := range map[int64]bool{1: false, 2: true, 3: false} {
		b := &builder{}
		initial, inherited := b.newCommit(1, b.newCounterPut(1)), b.newAdd(1, AddApplied)
		orphan := &Step{Started: b.newSequence(), Received: b.newSequence(), Status: StatusFailed, IsCanceled: true}
		own := b.newCommit(2, inherited, orphan)
		read := b.newOperation(Operation{Key: "c", Value: Value{ValueCounter, observed}})
		orphan.Children, orphan.Finished = []*Step{read}, b.newSequence()
		if _, err := Check(transactions{initial, own}); (err == nil) != isValid {
			t.Errorf("Check returned %v for counter value %d, expected isValid=%t", err, observed, isValid)
		}
	}
}

func TestCheckReordersIndependentCommits(t *testing.T) {
	b := &builder{}
	early := b.newGet("x", 0)
	report, err := Check(transactions{b.newCommit(1, b.newPut("x", 1)), b.newCommit(2, b.newPut("y", 2)), b.newAbort(early, b.newGet("y", 2))})
	if expected := (Report{CommitCount: 2, ViewCount: 1, ReorderedViewCount: 1}); err != nil || report != expected {
		t.Fatalf("Check returned %+v and error %v, expected %+v", report, err, expected)
	}
}

func TestCheckFindsPlantedAnomalies(t *testing.T) {
	for name, test := range map[string]struct {
		expected ViolationKind
		build    func(b *builder) transactions
	}{
		"lost update": {ViolationSerializability, func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newGet("x", 0), b.newPut("x", 1)), b.newCommit(2, b.newGet("x", 0), b.newPut("x", 2))}
		}},
		"stale snapshot": {ViolationFreshness, func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newPut("x", 1)), b.newCommit(3, b.newPut("x", 2)), b.newFreshSnapshot(2, b.newGet("x", 1))}
		}},
		"stale error of a snapshot's child": {ViolationFreshness, func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newPut("x", 1)), b.newFreshSnapshot(0, b.newActivity(StatusRejected, b.newGet("x", 0)))}
		}},
		"write skew": {ViolationSerializability, func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newGet("x", 0), b.newPut("y", 1)), b.newCommit(2, b.newGet("y", 0), b.newPut("x", 2))}
		}},
		"acknowledged commit is lost": {ViolationSerializability, func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newPut("x", 1)), b.newCommit(2, b.newGet("x", 0))}
		}},
		"acknowledged commit is lost behind an old timestamp": {ViolationRealTime, func(b *builder) transactions {
			return transactions{b.newCommit(2, b.newPut("x", 1)), b.newCommit(1, b.newGet("x", 0))}
		}},
		"aborted write survives": {ViolationSerializability, func(b *builder) transactions {
			return transactions{b.newAbort(b.newPut("x", 1)), b.newCommit(2, b.newGet("x", 1))}
		}},
		"failed child's write commits": {ViolationSerializability, func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newActivity(StatusFailed, b.newPut("x", 1))), b.newCommit(2, b.newGet("x", 1))}
		}},
		"rejected child's read is not protected": {ViolationSerializability, func(b *builder) transactions {
			child := b.newActivity(StatusRejected, b.newGet("x", 0))
			return transactions{b.newCommit(1, b.newPut("x", 1)), b.newCommit(2, child)}
		}},
		"counter is oversold": {ViolationSerializability, func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newCounterPut(1)), b.newCommit(2, b.newAdd(-1, AddApplied)), b.newCommit(3, b.newAdd(-1, AddApplied))}
		}},
		"rejection comes from an uncommitted hold": {ViolationView, func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newCounterPut(1)), b.newAbort(b.newAdd(-1, AddApplied)), b.newAbort(b.newAdd(-1, AddOutOfBounds))}
		}},
		"abort is logged as a commit": {ViolationOutcome, func(b *builder) transactions {
			transaction := b.newAbort(b.newPut("x", 1))
			transaction.LoggedTimestamp = 1
			return transactions{transaction}
		}},
		"timestamps disagree": {ViolationOutcome, func(b *builder) transactions {
			transaction := b.newCommit(1, b.newPut("x", 1))
			transaction.LoggedTimestamp = 2
			return transactions{transaction}
		}},
		"commit with writes has no timestamp": {ViolationOutcome, func(b *builder) transactions {
			return transactions{b.newCommit(0, b.newPut("x", 1))}
		}},
		"commit includes an unfinished child": {ViolationOutcome, func(b *builder) transactions {
			child := b.newActivity(StatusUndetermined, b.newPut("x", 1))
			child.IsSuccess = false
			return transactions{b.newCommit(1, child)}
		}},
		"orphan sees half of a commit": {ViolationView, func(b *builder) transactions {
			early := b.newGet("x", 0)
			return transactions{b.newCommit(1, b.newPut("x", 1), b.newPut("y", 1)), b.newAbort(early, b.newGet("y", 1))}
		}},
		"nested orphan contradicts its parent's view": {ViolationView, func(b *builder) transactions {
			early := b.newGet("x", 0)
			return transactions{b.newCommit(1, b.newPut("x", 1), b.newPut("y", 1)), b.newAbort(early, b.newActivity(StatusFailed, b.newGet("y", 1)))}
		}},
		"orphan sees a commit without the one it read from": {ViolationView, func(b *builder) transactions {
			early := b.newGet("x", 0)
			return transactions{b.newCommit(1, b.newPut("x", 1)), b.newCommit(2, b.newGet("x", 1), b.newPut("y", 2)), b.newAbort(early, b.newGet("y", 2))}
		}},
		"orphan sees a commit without the one it overwrote": {ViolationView, func(b *builder) transactions {
			early := b.newGet("x", 0)
			return transactions{b.newCommit(1, b.newPut("x", 1), b.newPut("z", 1)), b.newCommit(2, b.newPut("z", 2), b.newPut("y", 2)), b.newAbort(early, b.newGet("y", 2))}
		}},
		"orphan loses its own write": {ViolationView, func(b *builder) transactions {
			return transactions{b.newAbort(b.newPut("x", 1), b.newGet("x", 0))}
		}},
		"child sees half of a sibling": {ViolationView, func(b *builder) transactions {
			return transactions{b.newAbort(b.newActivity(StatusUndetermined, b.newPut("x", 1), b.newPut("y", 1)),
				b.newActivity(StatusFailed, b.newGet("x", 1), b.newGet("y", 0)))}
		}},
		"child sees a running sibling": {ViolationView, func(b *builder) transactions {
			write := b.newPut("x", 1)
			reader := b.newActivity(StatusFailed, b.newGet("x", 1))
			return transactions{b.newAbort(b.newActivity(StatusAccepted, write), reader)}
		}},
		"retry sees the failed child": {ViolationView, func(b *builder) transactions {
			return transactions{b.newAbort(b.newActivity(StatusFailed, b.newPut("x", 1)), b.newActivity(StatusAccepted, b.newGet("x", 1)))}
		}},
		"snapshot misses an earlier commit": {ViolationView, func(b *builder) transactions {
			return transactions{b.newCommit(1, b.newPut("x", 1)), b.newSnapshot(2, b.newGet("x", 0))}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Check(test.build(&builder{}))
			if violation, ok := errors.AsType[*Violation](err); !ok || violation.Kind != test.expected {
				t.Fatalf("Check returned %v, expected a %s violation", err, test.expected)
			}
		})
	}
}
