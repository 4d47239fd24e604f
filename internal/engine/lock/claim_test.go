package lock

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

// refuseWriter refuses a one-shot writer of age 1 because of a younger interactive reader, which then commits.
// It returns the waiting read of a third, interactive transaction.
func (f *fixture) refuseWriter() *testRequest {
	f.Helper()
	first, second := newTransaction(2), newTransaction(3)
	first.IsInteractive, second.IsInteractive = true, true
	f.requireResult(f.submitOperation(first, "", newGet()), succeeded)
	f.requireResult(f.submitOperation(newTransaction(1), "", newPut(5)), txerror.Conflict)
	read := f.submitOperation(second, "", newGet())
	f.commitTransaction(first)
	return f.requireWaiting(read)
}

func TestRetryOfRefusedWriterPrecedesYoungerReaders(t *testing.T) {
	f := newFixture(t, 1)
	read, retry := f.refuseWriter(), newTransaction(1)
	f.requireResult(f.submitOperation(retry, "", newPut(5)), succeeded)
	f.commitTransaction(retry)
	f.requireResult(read, succeeded)
}

func TestClaimWithoutRetryExpires(t *testing.T) {
	f := newFixture(t, 1)
	read := f.refuseWriter()
	f.table.Inspect(1, &f.inquiries)
	f.requireWaiting(read)
	f.table.Inspect(1+clock.Timestamp(claimTimeout), &f.inquiries)
	f.requireResult(read, succeeded)
}

func TestClaimEndsBeforeCommit(t *testing.T) {
	f := newFixture(t, 1)
	read, retry := f.refuseWriter(), newTransaction(1)
	f.requireResult(f.submitOperation(retry, "", newPut(5)), succeeded)
	f.table.Release(retry)
	f.table.Advance()
	f.requireWaiting(read)
}
