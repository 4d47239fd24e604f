package lock

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

func countPreparedWriters(locks *recordLocks) (count int) {
	for h := range locks.iterateHolders() {
		if h.listKind == listWriterGroup {
			count++
		}
	}
	return count
}

// findWriter assumes that no coordinator has closed timestamp.
func (f *fixture) findWriter(timestamp clock.Timestamp) *Transaction {
	return f.record.FindUndecidedWriter(timestamp, make([]Progress, 4))
}

func (f *fixture) prepareWithdrawal(t *Transaction, now clock.Timestamp) {
	f.requireResult(f.submitOperation(t, "", newWithdrawal(1)), succeeded)
	f.table.Prepare(t, now)
}

func TestUndecidedWritersExcludeReadersAndLaterVotes(t *testing.T) {
	f, observer, writer := newFixture(t, 1), newTransaction(1), newTransaction(2)
	f.requireResult(f.submitOperation(observer, "", newWithdrawal(5)), txerror.OutOfBounds)
	f.table.Prepare(observer, 1)
	f.requireResult(f.submitOperation(writer, "", newWithdrawal(1)), succeeded)
	if found := f.findWriter(10); found != nil {
		t.Errorf("transaction %s is found before any writer has voted", found.ID)
	}
	f.table.Prepare(writer, 10)
	if f.findWriter(9) != nil || f.findWriter(10) != writer {
		t.Error("a writer that voted at 10 must be found at 10 and not at 9")
	}
}

func TestLaterWriteDoesNotHideEarlierVote(t *testing.T) {
	f, first, second := newFixture(t, 9), newTransaction(1), newTransaction(2)
	f.prepareWithdrawal(first, 10)
	f.prepareWithdrawal(second, 20)
	f.requireResult(f.submitOperation(first, "", newWithdrawal(1)), succeeded)
	if f.findWriter(15) != first {
		t.Error("the writer that voted at 10 is not found at 15 after its second write")
	}
}

func TestUndecidedWriterInDoubtIsPreferred(t *testing.T) {
	f, live, inDoubt := newFixture(t, 9), newTransaction(1), newTransaction(2)
	inDoubt.ID.Coordinator++
	f.prepareWithdrawal(live, 10)
	f.prepareWithdrawal(inDoubt, 20)
	f.table.SetInDoubt(inDoubt, true)
	if f.findWriter(15) != live || f.findWriter(20) != inDoubt {
		t.Error("expected the live writer at 15 and the in-doubt writer at 20")
	}
}

func TestUndecidedWriterMatchesLinearSearch(t *testing.T) {
	f, random := newFixture(t, 1<<40), rand.New(rand.NewPCG(1, 2))
	var writers []*Transaction
	for now := range clock.Timestamp(20_000) {
		if index := random.IntN(60); index < len(writers) {
			f.commitTransaction(writers[index])
			writers = slices.Delete(writers, index, index+1)
		} else {
			writer := newTransaction(int(now))
			writer.ID.Coordinator, writer.ID.Term = ident.GroupID(random.IntN(1+int(now)/1250)), random.Uint32N(2)
			f.prepareWithdrawal(writer, now)
			writers = append(writers, writer)
		}
		timestamp, progress := now-clock.Timestamp(random.IntN(200)), make([]Progress, 16)
		for coordinator := range progress {
			progress[coordinator] = Progress{Installed: timestamp, CompleteTerm: random.Uint32N(3)}
			if random.IntN(4) > 0 {
				progress[coordinator].Installed -= 1 + clock.Timestamp(coordinator)
			}
		}
		mayCommit := func(coordinator ident.GroupID, term uint32) bool {
			return term >= progress[coordinator].CompleteTerm && progress[coordinator].Installed < timestamp
		}
		isUndecided := func(w *Transaction) bool { return w.preparedAt <= timestamp && mayCommit(w.ID.Coordinator, w.ID.Term) }
		actual, isExpected := f.record.FindUndecidedWriter(timestamp, progress), slices.ContainsFunc(writers, isUndecided)
		if (actual != nil) != isExpected || (actual != nil && !isUndecided(actual)) {
			t.Fatalf("step %d: writer at timestamp %d is %+v, expected an undecided one: %t", now, timestamp, actual, isExpected)
		}
		if slices.ContainsFunc(writers, func(w *Transaction) bool { return isUndecided(w) && w.ID.Coordinator > actual.ID.Coordinator }) {
			t.Fatalf("step %d: writer %s does not have the lowest closed timestamp", now, actual.ID)
		}
	}
}
