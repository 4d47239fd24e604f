package lock

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol"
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

func newInteractive(age int) *Transaction {
	t := newTransaction(age)
	t.IsInteractive = true
	return t
}

func TestClaimOutlastsLongAttemptThatFailsElsewhere(t *testing.T) {
	for _, operation := range []protocol.Operation{newGet(), {Kind: protocol.OperationGetForUpdate}, newPut(5)} {
		f, first, retry := newFixture(t, 1), newInteractive(2), newTransaction(1)
		f.requireResult(f.submitOperation(first, "", newPut(2)), succeeded)
		f.requireResult(f.submitOperation(newTransaction(1), "", operation), txerror.Conflict)
		f.commitTransaction(first)
		f.requireResult(f.submitOperation(retry, "", operation), succeeded)
		f.table.Inspect(1, &f.inquiries)
		f.table.Inspect(1+clock.Timestamp(claimTimeout), &f.inquiries)
		f.table.Release(retry)
		f.requireWaiting(f.submitOperation(newInteractive(3), "", newPut(3)))
	}
}

func TestClaimOfRangeReadBlocksOtherNamesUntilItExpires(t *testing.T) {
	f, other := newFixture(t, 1), &Record{Key: protocol.Key{Name: "cb"}}
	f.table.Try(&Access{Transaction: newInteractive(2), Record: other, Operation: newPut(2)})
	read := &Access{Transaction: newTransaction(1), Record: other, Operation: newGet()}
	f.table.Try(read)
	f.table.ClaimRange(read, newRangeRecord("c", "d").getRange())
	write := f.requireWaiting(f.submitOperation(newInteractive(3), "", newPut(3)))
	f.table.Inspect(1, &f.inquiries)
	f.table.Inspect(1+clock.Timestamp(claimTimeout), &f.inquiries)
	f.requireResult(write, succeeded)
}

func TestClaimExpiresBetweenSlowAttempts(t *testing.T) {
	f := newFixture(t, 1)
	read, now := f.refuseWriter(), clock.Timestamp(100*maxClaimTimeout)
	f.table.expireClaims(now, &f.inquiries)
	f.table.expireClaims(now.Add(maxClaimTimeout-1), &f.inquiries)
	f.requireWaiting(read)
	f.table.expireClaims(now.Add(maxClaimTimeout), &f.inquiries)
	f.requireResult(read, succeeded)
}

func TestClaimExpiresInEveryLongRetryCycle(t *testing.T) {
	const cycle = 3 * maxClaimTimeout
	f, now := newFixture(t, 1), clock.Timestamp(100*maxClaimTimeout)
	read := f.refuseWriter()
	f.table.expireClaims(now, &f.inquiries)
	now = now.Add(cycle)
	f.table.expireClaims(now, &f.inquiries)
	f.requireResult(read, succeeded)
	f.commitTransaction(read.Transaction)

	f.table.SetTime(now)
	f.refuseWriter()
	f.table.expireClaims(now, &f.inquiries)
	f.table.expireClaims(now.Add(cycle), &f.inquiries)
	f.table.Advance()
	var violation error
	if retry := f.submitOperation(newTransaction(1), "", newPut(5)); retry.Err != nil {
		violation = retry.Err
	}
	knownbug.ExpectFailure(t, "slow-retry-starves", violation)
}
