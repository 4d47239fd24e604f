package lock

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	maxOpenTransactions = 4
	maxActivities       = 8
	// stepsPerAction lengthens rapid's short action sequences, so that they reach deep states.
	stepsPerAction = 6
)

var (
	recordNames    = []string{"a", "b"}
	extremeNumbers = []int64{math.MinInt64, math.MinInt64 + 1, math.MinInt64 / 2, -1, 0, 1, math.MaxInt64 / 2,
		math.MaxInt64/2 + 1, math.MaxInt64 - 1, math.MaxInt64}
	statuses = []nesting.Status{nesting.Settled, nesting.Settled, nesting.Undone, nesting.Aborted}
)

type testTransaction struct {
	locks      *Transaction
	activities []*modelActivity
	history    []*modelOperation
	// undelivered has the true facts that the table has yet to learn, and failures every true failure.
	undelivered, failures []nesting.Fact
	// log has the changes from before the last failover.
	log []byte
	// isDecided reports a position in the serial order, which may be long before the table's Commit.
	isDecided bool
}

type testWait struct {
	Request
	transaction *testTransaction
	owner       *modelActivity
}

// machine applies random actions to a table and to the reference model.
type machine struct {
	*rapid.T
	isExtreme bool
	table     *Table
	records   map[string]*Record
	// serial is the state after every decided transaction.
	serial   modelState
	open     []*testTransaction
	waits    []*testWait
	sequence uint64
	now      clock.Timestamp
}

func TestTableMatchesSerialExecution(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &machine{T: t, isExtreme: rapid.IntRange(0, 2).Draw(t, "numbers") == 2, table: &Table{}, records: map[string]*Record{}, serial: modelState{}}
		for _, name := range recordNames {
			m.serial[name] = newCounter(m.drawNumber("counter"))
			m.records[name] = &Record{Key: protocol.Key{Name: name}, Value: m.serial[name]}
		}
		actions := []func(*testTransaction){m.accessRecord, m.accessRecord, m.accessRecord, m.accessRecord,
			m.accessRecord, m.accessRecord, m.startChild, m.startChild, m.endChild, m.endChild,
			m.deliverFacts, m.deliverFacts, m.advanceTransaction, m.advanceTransaction, m.injectEvent}
		t.Repeat(map[string]func(*rapid.T){"steps": func(*rapid.T) {
			for range stepsPerAction {
				actions[m.drawIndex(len(actions), "action")](m.drawTransaction())
				// Some changes accumulate before Advance, as those of one frame do.
				if m.drawIndex(4, "advance") != 3 {
					m.table.Advance()
					m.checkWaits()
				}
				m.checkViews()
			}
		}})
		for len(m.open) > 0 {
			m.advanceTransaction(m.open[m.drawIndex(len(m.open), "transaction")])
			m.table.Advance()
			m.checkWaits()
			m.checkViews()
		}
		m.table.Inspect(m.now, &inquiries{})
		m.table.Inspect(m.now.Add(maxClaimTimeout), &inquiries{})
		if m.table.HasWork() || m.table.contended.GetLength() > 0 || slices.ContainsFunc(slices.Collect(maps.Values(m.records)), (*Record).IsLocked) {
			t.Fatalf("the table is not empty after every release:\n%s", m.describeTable())
		}
	})
}

// drawIndex is uniform, unlike rapid's ranges, which favour their lower end.
func (m *machine) drawIndex(count int, label string) int {
	index := 0
	for _, isSet := range rapid.SliceOfN(rapid.Bool(), 7, 7).Draw(m.T, label) {
		if index *= 2; isSet {
			index++
		}
	}
	return index * count >> 7
}

func (m *machine) drawNumber(label string) int64 {
	if m.isExtreme {
		return extremeNumbers[m.drawIndex(len(extremeNumbers), label)]
	}
	return int64(m.drawIndex(7, label)) - 3
}

func (m *machine) drawTransaction() *testTransaction {
	index := m.drawIndex(maxOpenTransactions, "transaction")
	if index < len(m.open) {
		return m.open[index]
	}
	m.sequence++
	t := &testTransaction{locks: newTransaction(m.drawIndex(3, "age")), activities: []*modelActivity{{}}}
	t.locks.ID.Sequence, t.locks.IsInteractive = m.sequence, m.drawIndex(8, "interactive") == 7
	m.open = append(m.open, t)
	return t
}

// drawRunning returns a running activity of t, or nil.
func (m *machine) drawRunning(t *testTransaction) *modelActivity {
	if t.isDecided || t.locks.IsInDoubt() {
		return nil
	}
	running := slices.DeleteFunc(slices.Clone(t.activities), func(a *modelActivity) bool { return a.hasEnded })
	return running[m.drawIndex(len(running), "activity")]
}

func (m *machine) drawOperation() protocol.Operation {
	operation := newAdd(0, math.MinInt64, math.MaxInt64)
	switch kind := m.drawIndex(20, "kind"); {
	case kind < 14:
		operation.Delta = m.drawNumber("delta")
		if kind < 10 {
			first, second := m.drawNumber("bound"), m.drawNumber("bound")
			operation.Floor, operation.Ceiling = min(first, second), max(first, second)
		}
		if kind < 3 {
			operation.Floor = math.MinInt64
		} else if kind < 6 {
			operation.Ceiling = math.MaxInt64
		}
	case kind < 17:
		operation = newGet()
	case kind < 18:
		operation = protocol.Operation{Kind: protocol.OperationGetForUpdate}
	default:
		operation = newPut(m.drawNumber("value"))
		operation.Value = []protocol.Value{operation.Value, operation.Value, operation.Value, {},
			{Kind: protocol.ValueBytes, Bytes: []byte{byte(m.sequence)}}}[m.drawIndex(5, "type")]
	}
	// The first record gets most operations, so that they conflict.
	operation.Key.Name, operation.NoWait = recordNames[m.drawIndex(4, "record")/3], m.drawIndex(3, "noWait") == 2
	return operation
}

func (m *machine) accessRecord(t *testTransaction) {
	if owner := m.drawRunning(t); owner != nil {
		m.submitOperation(t, owner, m.drawOperation())
	}
}

func (m *machine) submitOperation(t *testTransaction, owner *modelActivity, operation protocol.Operation) {
	wait := &testWait{transaction: t, owner: owner}
	wait.Access = Access{Transaction: t.locks, Path: owner.path, Record: m.records[operation.Key.Name], Operation: operation}
	// The table executes waiters before it reports any, so only an idle table gives the order of execution.
	m.table.Advance()
	if m.table.Try(&wait.Access) {
		m.recordResult(wait)
		return
	}
	wait.OnFinish = func() {
		m.waits = slices.DeleteFunc(m.waits, func(other *testWait) bool { return other == wait })
		m.recordResult(wait)
	}
	m.Logf("transaction %s%s of age %d, interactive=%t: %+v waits", t.locks.ID, wait.Path, t.locks.Age, t.locks.IsInteractive, operation)
	m.waits = append(m.waits, wait)
	m.table.Wait(&wait.Request, m.now, m.now+waitDeadline, &inquiries{})
}

func (m *machine) recordResult(wait *testWait) {
	t, code := wait.transaction, getCode(wait.Err)
	m.Logf("transaction %s%s: %+v returns %v, %v", t.locks.ID, wait.Path, wait.Operation, wait.Value, wait.Err)
	isOverflow := m.isExtreme && code == txerror.InvalidArgument && strings.Contains(wait.Err.Message, "overflow")
	if code == txerror.Conflict || isOverflow || (code == txerror.Aborted && wait.owner.hasEnded) {
		return
	}
	operation := &modelOperation{Operation: wait.Operation, owner: wait.owner, value: wait.Value, code: code}
	if wait.owner.hasEnded {
		// The orphan fails its fence check, and its shard learns that.
		m.table.Learn(t.locks, []nesting.Fact{nesting.NewFact(nesting.Aborted, wait.Path)})
	} else if conflict := findSiblingConflict(t.history, operation); conflict != nil {
		m.Fatalf("%+v of %s passed %+v of its sibling %s", wait.Operation, wait.Path, conflict.Operation, conflict.owner.path)
	}
	for _, earlier := range t.history {
		if earlier.Key == operation.Key && earlier.owner.hasEnded && earlier.owner.isInheritedBy(wait.owner) {
			earlier.addSuccessor(wait.owner)
		}
		if earlier.Key == operation.Key && earlier.code == succeeded && !earlier.owner.hasFailed() && earlier.owner.isInheritedBy(wait.owner) {
			operation.visible = append(operation.visible, earlier)
		}
		if earlier.Key != operation.Key || !earlier.isEscrow() || !operation.isEscrow() || earlier.owner.isInheritedBy(wait.owner) {
			continue
		}
		if earlier.code == succeeded {
			operation.concurrent = append(operation.concurrent, earlier)
		}
		// No later Add can come between an undone Put and the Adds to its value.
		if operation.code == succeeded && !earlier.addsToUndoneWrite() {
			earlier.concurrent = append(earlier.concurrent, operation)
		}
	}
	t.history = append(t.history, operation)
	wait.owner.steps = append(wait.owner.steps, modelStep{operation: operation})
}

func (m *machine) startChild(t *testTransaction) {
	if parent := m.drawRunning(t); parent != nil && len(t.activities) < maxActivities {
		t.addChild(parent)
	}
}

func (t *testTransaction) addChild(parent *modelActivity) *modelActivity {
	child := &modelActivity{parent: parent, path: parent.path.AppendChild(parent.children)}
	t.activities = append(t.activities, child)
	parent.children++
	return child
}

func (m *machine) cancelWaits(isSelected func(*testWait) bool) {
	m.waits = slices.DeleteFunc(m.waits, func(wait *testWait) bool {
		if !isSelected(wait) {
			return false
		}
		if !m.table.Cancel(&wait.Request) {
			m.recordResult(wait)
		}
		return true
	})
}

func (m *machine) endChild(t *testTransaction) {
	if child := m.drawRunning(t); child != nil && child.parent != nil {
		m.endActivity(t, child)
	}
}

// endActivity ends a and its subtree with random statuses. An aborted activity may leave its waits
// behind, as one does whose parent reaches the timeout before the shard.
func (m *machine) endActivity(t *testTransaction, a *modelActivity) {
	for _, child := range t.activities {
		if child.parent == a && !child.hasEnded {
			m.endActivity(t, child)
		}
	}
	status := statuses[m.drawIndex(len(statuses), "status")]
	if a.parent == nil || status != nesting.Aborted || m.drawIndex(2, "timeout") == 0 {
		m.cancelWaits(func(wait *testWait) bool { return wait.owner == a })
	}
	if a.parent != nil {
		m.recordEnd(t, a, status)
	}
}

func (m *machine) recordEnd(t *testTransaction, a *modelActivity, status nesting.Status) {
	m.Logf("transaction %s%s ends with status %d", t.locks.ID, a.path, status)
	a.hasEnded, a.status = true, status
	a.parent.steps = append(a.parent.steps, modelStep{child: a})
	if status != nesting.Settled {
		t.failures = append(t.failures, nesting.NewFact(status, a.path))
		t.undelivered = append(t.undelivered, nesting.NewFact(status, a.path))
	}
	t.undelivered = append(t.undelivered, nesting.NewFact(nesting.Settled, a.path))
}

func (m *machine) deliverFacts(t *testTransaction) {
	if !t.locks.IsInDoubt() {
		count := len(t.undelivered) - m.drawIndex(min(len(t.undelivered), 2)+1, "withheld")
		m.Logf("transaction %s learns %v", t.locks.ID, t.undelivered[:count])
		m.table.Learn(t.locks, t.undelivered[:count])
		t.undelivered = t.undelivered[count:]
	}
}

// advanceTransaction takes t one step towards its end: the decision, the release time, or the outcome's arrival.
func (m *machine) advanceTransaction(t *testTransaction) {
	choice := m.drawIndex(6, "conclusion")
	m.cancelWaits(func(wait *testWait) bool { return wait.transaction == t })
	switch {
	case choice == 5 && !t.locks.IsInDoubt():
		m.Logf("transaction %s is in doubt", t.locks.ID)
		m.table.Prepare(t.locks, m.now)
		m.table.SetInDoubt(t.locks, true)
	case choice < 4 && !t.isDecided && !t.locks.IsInDoubt():
		m.endActivity(t, t.activities[0])
		m.Logf("transaction %s is decided", t.locks.ID)
		m.table.Prepare(t.locks, m.now)
		m.serial, t.isDecided = m.replayTransaction(t), true
	default:
		m.Logf("transaction %s is released, committed=%t", t.locks.ID, t.isDecided)
		if t.isDecided {
			m.table.Commit(t.locks, NewDecision(&protocol.Commit{Failures: t.failures}), func(record *Record, previous protocol.Value, isDelta bool) {
				if isDelta && (previous.Kind != protocol.ValueCounter || record.Value.Kind != protocol.ValueCounter) {
					m.Fatalf("the change from %v to %v is reported as a delta", previous, record.Value)
				}
			})
		}
		m.table.Release(t.locks)
		m.open = slices.DeleteFunc(m.open, func(other *testTransaction) bool { return other == t })
	}
}

func (m *machine) injectEvent(t *testTransaction) {
	switch m.drawIndex(4, "disturbance") {
	case 0:
		m.cancelWaits(func(wait *testWait) bool { return wait.transaction == t })
	case 1:
		m.now += waitDeadline / 2
		m.table.Inspect(m.now, &inquiries{})
	case 2:
		// A one-shot transaction goes on after a call has voted.
		m.table.Prepare(t.locks, m.now)
	default:
		m.failOver()
	}
}

// failOver continues with a table that is restored from the logged changes. The comparison applies the pending
// settlements, which a new leader does not, so it uses a table of its own.
func (m *machine) failOver() {
	m.Logf("failover")
	m.cancelWaits(func(*testWait) bool { return true })
	for _, t := range m.open {
		t.log = append(t.log, t.locks.GetChanges()...)
	}
	m.applyPendingFacts()
	expected := m.describeTable()
	m.restoreTable()
	m.applyPendingFacts()
	if actual := m.describeTable(); actual != expected {
		m.Fatalf("the restored table is\n%s\nexpected\n%s", actual, expected)
	}
	m.restoreTable()
}

func (m *machine) restoreTable() {
	m.table = &Table{}
	for name, record := range m.records {
		m.records[name] = &Record{Key: record.Key, Value: record.Value}
	}
	for _, t := range m.open {
		previous := t.locks
		t.locks = &Transaction{ID: previous.ID, Age: previous.Age, IsInteractive: previous.IsInteractive}
		if previous.IsPrepared() {
			m.table.Prepare(t.locks, 0)
		}
		if _, err := m.table.Restore(t.locks, t.log, func(key protocol.Key) *Record { return m.records[key.Name] }); err != nil {
			m.Fatalf("Restore of transaction %s: %v", t.locks.ID, err)
		}
		if previous.IsInDoubt() {
			m.table.SetInDoubt(t.locks, true)
		}
	}
}

// applyPendingFacts does what the next access to each record would. An access that waits does so without being logged.
func (m *machine) applyPendingFacts() {
	for _, t := range m.open {
		for _, h := range slices.Clone(t.locks.holders) {
			if hasPendingFailure(h) {
				m.Fatalf("the lock of %s on %s lacks a known failure\n%s", t.locks.ID, h.record.Key.Name, m.describeTable())
			}
			m.table.applyPendingFacts(h)
		}
	}
}

func (m *machine) describeTable() string {
	var lines []string
	for _, name := range recordNames {
		if locks := m.records[name].locks; locks != nil {
			lines = append(lines, fmt.Sprintf("%s: %+v floors=%v ceilings=%v prepared=%d", name, locks.totals,
				countBounds(locks.floors), countBounds(locks.ceilings), countPreparedWriters(locks)))
		}
	}
	for _, t := range m.open {
		lines = append(lines, fmt.Sprintf("%s knows %v", t.locks.ID, t.locks.knowledge))
		for _, h := range t.locks.holders {
			lines = append(lines, fmt.Sprintf("%s holds %s: %q", t.locks.ID, h.record.Key.Name, listEntries(h)))
		}
	}
	return strings.Join(lines, "\n")
}

func (m *machine) replayTransaction(t *testTransaction) modelState {
	next, err := replayHistory(m.serial, t.history)
	if err != nil {
		m.Fatalf("transaction %s: %v\n%s", t.locks.ID, err, m.describeTable())
	}
	if _, err := t.activities[0].replaySteps(m.serial); err != nil {
		m.Fatalf("transaction %s: %v\n%s", t.locks.ID, err, m.describeTable())
	}
	return next
}

// checkViews requires that any undecided transaction could be the next in the serial order.
func (m *machine) checkViews() {
	for _, t := range m.open {
		if !t.isDecided && !t.locks.IsInDoubt() {
			m.replayTransaction(t)
		}
	}
	if slices.ContainsFunc(m.open, func(t *testTransaction) bool { return t.isDecided }) {
		return
	}
	for _, name := range recordNames {
		if actual := m.records[name].Value; !isEqualValue(actual, m.serial[name]) {
			m.Fatalf("record %s is %v, and the serial execution gives %v", name, actual, m.serial[name])
		}
	}
}

// checkWaits requires that no wake-up was lost and that each waiter has something to wait for.
func (m *machine) checkWaits() {
	waitCount := len(m.waits)
	// An orphan holds up nothing if it stays queued until its timer fences it.
	orphanCount := 0
	for _, wait := range m.waits {
		if wait.owner.hasEnded {
			orphanCount++
		}
	}
	// A retry visits only the waiters that its filter selects, so this evaluates the others too.
	for _, wait := range m.waits {
		pass := retryPass{table: m.table, locks: wait.Record.locks}
		pass.retryWaiter(&wait.Request)
		m.table.settleRecord(pass.locks)
	}
	if m.table.Advance(); orphanCount == 0 && len(m.waits) != waitCount {
		m.Fatalf("%d waiters could proceed and were not woken\n%s", waitCount-len(m.waits), m.describeTable())
	}
	for _, wait := range m.waits {
		if !m.hasBlocker(wait) {
			m.Fatalf("%+v of %s%s waits without a conflict\n%s", wait.Operation, wait.Transaction.ID, wait.Path, m.describeTable())
		}
	}
}

func (m *machine) hasBlocker(wait *testWait) bool {
	isConflicting := func(other *protocol.Operation) bool {
		return other.Key == wait.Operation.Key && (other.Kind != protocol.OperationGet || wait.Operation.Kind != protocol.OperationGet)
	}
	for _, t := range m.open {
		for _, operation := range t.history {
			isHeld := !operation.owner.isAborted() && (t != wait.transaction || !operation.owner.isInheritedBy(wait.owner))
			if isConflicting(&operation.Operation) && (isHeld || len(t.undelivered) > 0) {
				return true
			}
		}
	}
	if c := m.table.claims.byRecord[wait.Record]; c != nil && c.age < wait.Transaction.Age && wait.Transaction.IsInteractive {
		return true
	}
	position := slices.Index(m.waits, wait)
	for index, other := range m.waits {
		order := other.Transaction.compareAge(wait.Transaction)
		if (order < 0 || (order == 0 && index < position)) && isConflicting(&other.Operation) {
			return true
		}
	}
	return false
}
