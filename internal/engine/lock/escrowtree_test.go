package lock

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// treeAdd is an Add with a result. side is that of a pendingAdd.
type treeAdd struct {
	protocol.Operation
	// owner is the running activity that has made or inherited it.
	owner *modelActivity
	// inherited is the sum of the deltas that certainly precede it, and pending its own until it is undone.
	inherited, pending int64
	side               int
}

// outcomeModel has the running activities of several transactions, and their Adds on one counter.
type outcomeModel struct {
	*fixture
	running      []*modelActivity
	transactions map[*modelActivity]*Transaction
	adds         []*treeAdd
}

// findSide returns the result of add, and whether it is the same if any set of concurrent activities precedes it.
func (m *outcomeModel) findSide(add *treeAdd, adds []*treeAdd) (side int, isCertain bool) {
	concurrent := slices.DeleteFunc(slices.Clone(m.running), func(a *modelActivity) bool { return a.isWithin(add.owner) || add.owner.isWithin(a) })
	sides := map[int]bool{}
	for undone := range 1 << len(concurrent) {
		isUndone := func(a *modelActivity) bool {
			index := slices.Index(concurrent, a)
			return index >= 0 && undone>>index&1 == 1
		}
		result := m.record.Value.Counter + add.inherited + add.Delta
		for _, other := range adds {
			if slices.Contains(concurrent, other.owner) && !other.owner.hasAncestor(isUndone) {
				result += other.pending
			}
		}
		side = cmp.Compare(result, min(max(result, add.Floor), add.Ceiling))
		sides[side] = true
	}
	return side, len(sides) == 1
}

func (m *outcomeModel) compareAdd(owner *modelActivity, operation protocol.Operation) {
	add := &treeAdd{Operation: operation, owner: owner}
	for _, earlier := range m.adds {
		if owner.isWithin(earlier.owner) {
			add.inherited += earlier.pending
		}
	}
	side, isGranted := m.findSide(add, m.adds)
	if add.side = side; side == 0 {
		add.pending = add.Delta
	}
	next := append(slices.Clone(m.adds), add)
	for _, earlier := range m.adds {
		_, isCertain := m.findSide(earlier, next)
		isGranted = isGranted && isCertain
	}
	expected, actual := txerror.Conflict, txerror.Conflict
	if isGranted {
		m.adds, expected = next, []txerror.Code{txerror.OutOfBounds, succeeded, txerror.OutOfBounds}[side+1]
	}
	access := &Access{Transaction: m.transactions[owner], Path: owner.path, Record: &m.record, Operation: operation}
	if m.table.Try(access) {
		actual = getCode(access.Err)
	}
	if actual != expected {
		m.Fatalf("%+v of %s has code %s, expected %s", operation, owner.path, actual, expected)
	}
}

func (m *outcomeModel) countChildren(parent *modelActivity) (count int) {
	for _, a := range m.running {
		if a.parent == parent {
			count++
		}
	}
	return count
}

// endActivity aborts a child that has running siblings. The table would go on treating its Adds as concurrent with theirs.
func (m *outcomeModel) endActivity(a *modelActivity, status nesting.Status) {
	if m.countChildren(a.parent) > 1 {
		status = nesting.Aborted
	}
	m.running = slices.DeleteFunc(m.running, func(other *modelActivity) bool { return other == a })
	m.adds = slices.DeleteFunc(m.adds, func(add *treeAdd) bool { return add.owner == a && status == nesting.Aborted })
	for _, add := range m.adds {
		if add.owner == a {
			if add.owner = a.parent; status == nesting.Undone {
				add.pending = 0
			}
		}
	}
	m.endChild(m.transactions[a], a.path, status)
	m.table.applyPendingFacts(m.transactions[a].findHolder(&m.record))
}

// The table must neither grant more nor less than an enumeration of the outcomes of all activities allows.
func TestEscrowSeparatesInheritedDeltas(t *testing.T) {
	const maxRunningCount = 7
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		m := &outcomeModel{fixture: newFixture(t, random.Int64N(13)), running: []*modelActivity{{}, {}}}
		m.transactions = map[*modelActivity]*Transaction{m.running[0]: newTransaction(1), m.running[1]: newTransaction(2)}
		for range 60 {
			switch a, choice := m.running[random.IntN(len(m.running))], random.IntN(10); {
			case choice < 3 && len(m.running) < maxRunningCount && (choice == 0 || m.countChildren(a) == 0):
				child := &modelActivity{parent: a, path: a.path.AppendChild(a.children)}
				a.children++
				m.running, m.transactions[child] = append(m.running, child), m.transactions[a]
			case m.countChildren(a) > 0:
			case choice < 8 || a.parent == nil:
				m.compareAdd(a, newAdd(random.Int64N(9)-4, 4-random.Int64N(12), 8+random.Int64N(12)))
			default:
				m.endActivity(a, statuses[random.IntN(len(statuses))])
			}
		}
	}
}

func TestRefundAtLimitOf64BitsNeedsNetting(t *testing.T) {
	f, parent := newFixture(t, math.MaxInt64), newTransaction(1)
	f.requireResult(f.submitOperation(parent, newPath(0), newWithdrawal(5)), succeeded)
	f.endChild(parent, newPath(0), nesting.Settled)
	f.requireResult(f.submitOperation(parent, newPath(1), newWithdrawal(-5)), succeeded)
}

// The settlement that netted the two deltas was not logged, and another transaction has used the room up to the limit.
func TestRestoredDeltasOverflowRange(t *testing.T) {
	f, parent := newFixture(t, math.MaxInt64-5), newTransaction(1)
	f.requireResult(f.submitOperation(parent, "", newWithdrawal(-5)), succeeded)
	f.requireResult(f.submitOperation(parent, newPath(0), newWithdrawal(5)), succeeded)
	successor := newFixture(t, math.MaxInt64)
	if _, err := successor.table.Restore(newTransaction(1), parent.GetChanges(), func(protocol.Key) *Record { return &successor.record }); err != nil {
		t.Fatal(err)
	}
	successor.requireResult(successor.submitOperation(newTransaction(2), "", newWithdrawal(1)), succeeded)
}

// A visit to each entry at each step would take minutes, and the test takes about two seconds.
func TestManySiblingsOnOneRecord(t *testing.T) {
	const parentCount, childCount = 16, 4000
	for _, operation := range []protocol.Operation{newWithdrawal(1), newGet()} {
		f, root := newFixture(t, parentCount*childCount), newTransaction(1)
		expected := f.record.Value.Counter
		for index := range uint32(childCount) {
			for parent := range uint32(parentCount) {
				f.requireResult(f.submitOperation(root, newPath(parent, index), operation), succeeded)
				switch {
				case parent == 0 && index%2 == 0:
					f.endChild(root, newPath(parent, index), nesting.Undone)
					continue
				case parent == 1 && index%2 == 0:
					f.endChild(root, newPath(parent, index), nesting.Settled)
				}
				expected += operation.Delta
			}
		}
		successor, restored := newFixture(t, parentCount*childCount), newTransaction(1)
		if _, err := successor.table.Restore(restored, root.GetChanges(), func(protocol.Key) *Record { return &successor.record }); err != nil {
			t.Fatal(err)
		}
		f.commitTransaction(root)
		f.requireCounter(expected)
		successor.commitTransaction(restored)
		successor.requireCounter(expected)
	}
}

// Child 0 runs with one of two units. Its siblings take the other, return it and take it again, one after another.
func TestAddWaitsAfterOffsettingSiblings(t *testing.T) {
	f, parent := newFixture(t, 2), newTransaction(1)
	f.requireResult(f.submitOperation(parent, newPath(0), newWithdrawal(1)), succeeded)
	for index, amount := range []int64{1, -1} {
		path := newPath(uint32(index + 1))
		f.requireResult(f.submitOperation(parent, path, newWithdrawal(amount)), succeeded)
		f.endChild(parent, path, nesting.Settled)
	}
	var violation error
	if !f.submitOperation(parent, newPath(3), newWithdrawal(1)).isFinished {
		violation = errors.New("an Add waits although it is in bounds under every outcome")
	}
	knownbug.ExpectFailure(t, "add-waits-after-offsetting-adds", violation)
}

// The children of an open transaction take the only unit without a floor, and return it. Its next call to the shard reports the second settlement.
func TestAddWaitsForSettledOffsettingAdds(t *testing.T) {
	f, holder := newFixture(t, 1), newTransaction(1)
	holder.IsInteractive = true
	f.requireResult(f.submitOperation(holder, newPath(0), newAdd(-1, math.MinInt64, math.MaxInt64)), succeeded)
	f.endChild(holder, newPath(0), nesting.Settled)
	f.requireResult(f.submitOperation(holder, newPath(1), newWithdrawal(-1)), succeeded)
	f.requireResult(f.submitOperation(newTransaction(2), "", newWithdrawal(1)), txerror.Conflict)
	f.endChild(holder, newPath(1), nesting.Settled)
	f.requireResult(f.submitOperation(newTransaction(3), "", newWithdrawal(1)), succeeded)
}

// The holder also has a failed child, at another record.
func TestUnrelatedFailureKeepsOffsettingAdds(t *testing.T) {
	f, holder := newFixture(t, 1), newInteractive(1)
	f.requireResult(f.submitOperation(holder, newPath(0), newAdd(-1, math.MinInt64, math.MaxInt64)), succeeded)
	f.endChild(holder, newPath(0), nesting.Settled)
	f.endChild(holder, newPath(1), nesting.Aborted)
	f.requireResult(f.submitOperation(holder, newPath(2), newWithdrawal(-1)), succeeded)
	f.endChild(holder, newPath(2), nesting.Settled)
	f.requireResult(f.submitOperation(newTransaction(2), "", newWithdrawal(1)), succeeded)
}

// Child 2 may have settled before child 1 and precede it, although the table learns of them in the order of their paths.
func TestLaterRefundHidesBoundOfSibling(t *testing.T) {
	f, holder := newFixture(t, 2), newTransaction(1)
	f.requireResult(f.submitOperation(holder, newPath(0), newAdd(-1, math.MinInt64, math.MaxInt64)), succeeded)
	f.requireResult(f.submitOperation(holder, newPath(2), newWithdrawal(1)), succeeded)
	f.endChild(holder, newPath(0), nesting.Settled)
	f.requireResult(f.submitOperation(holder, newPath(1), newWithdrawal(-1)), succeeded)
	f.endChild(holder, newPath(1), nesting.Settled)
	f.endChild(holder, newPath(2), nesting.Settled)
	f.table.applyPendingFacts(holder.findHolder(&f.record))
	f.requireWaiting(f.submitOperation(newTransaction(2), "", newWithdrawal(1)))
}

// The Add has read only the value of the Put, so no committed value can change its result.
func TestUndoneAddBelowBlindWriteKeepsNoLock(t *testing.T) {
	for _, path := range []ident.Path{newPath(0), newPath(0, 0), newPath(0, 0, 0)} {
		for _, isSettled := range []bool{false, true} {
			f, holder := newFixture(t, 5), newTransaction(1)
			f.requireResult(f.submitOperation(holder, newPath(0), newPut(100)), succeeded)
			f.requireResult(f.submitOperation(holder, path, newWithdrawal(50)), succeeded)
			if isSettled && path != newPath(0) {
				f.endChild(holder, path, nesting.Settled)
			}
			f.endChild(holder, newPath(0), nesting.Undone)
			if !f.submitOperation(newTransaction(2), "", newWithdrawal(1)).isFinished {
				t.Errorf("an Add waits for the undone Add of %s, isSettled=%t", path, isSettled)
			}
		}
	}
}

// Only the first Add has read the committed value.
func TestUndoneBlindWriteKeepsBoundOfEarlierAdd(t *testing.T) {
	f, holder := newFixture(t, 5), newTransaction(1)
	f.requireResult(f.submitOperation(holder, newPath(0), newWithdrawal(2)), succeeded)
	f.requireResult(f.submitOperation(holder, newPath(0, 0), newPut(100)), succeeded)
	f.requireResult(f.submitOperation(holder, newPath(0, 0, 0), newWithdrawal(50)), succeeded)
	f.endChild(holder, newPath(0), nesting.Undone)
	f.requireResult(f.submitOperation(newTransaction(2), "", newWithdrawal(3)), succeeded)
	f.requireWaiting(f.submitOperation(newTransaction(3), "", newWithdrawal(1)))
}
