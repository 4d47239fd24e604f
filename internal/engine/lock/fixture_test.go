package lock

import (
	"fmt"
	"math"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// succeeded is the code of an access without an error.
const succeeded txerror.Code = 0

func newCounter(value int64) protocol.Value {
	return protocol.Value{Kind: protocol.ValueCounter, Counter: value}
}

func newPath(indexes ...uint32) (path ident.Path) {
	for _, index := range indexes {
		path = path.AppendChild(index)
	}
	return path
}

func newTransaction(age int) *Transaction {
	return &Transaction{ID: ident.TransactionID{Coordinator: 1, Term: 1, Sequence: uint64(age)}, Age: clock.Timestamp(age)}
}

func newAdd(delta, floor, ceiling int64) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationAdd, Delta: delta, Floor: floor, Ceiling: ceiling}
}

func newWithdrawal(amount int64) protocol.Operation { return newAdd(-amount, 0, math.MaxInt64) }

func newGet() protocol.Operation { return protocol.Operation{Kind: protocol.OperationGet} }

func newPut(value int64) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationPut, Value: newCounter(value)}
}

func getCode(err *txerror.Error) txerror.Code {
	if err == nil {
		return succeeded
	}
	return err.Code
}

// inquiries records the calls of an Inquirer.
type inquiries struct {
	urgencies map[*Transaction]protocol.Urgency
	owners    []ident.Path
}

func (i *inquiries) AskCoordinator(holder *Transaction, urgency protocol.Urgency) {
	if i.urgencies == nil {
		i.urgencies = map[*Transaction]protocol.Urgency{}
	}
	i.urgencies[holder] = urgency
}

func (i *inquiries) AskAncestor(_ *Request, owner ident.Path) { i.owners = append(i.owners, owner) }

// fixture is a table with one counter.
type fixture struct {
	testing.TB
	table     Table
	record    Record
	inquiries inquiries
	// contenderRatios has those of the reports of scarcity.
	contenderRatios []float32
}

// waitDeadline ends the waits of a fixture, which all start at time 0.
const waitDeadline = clock.Timestamp(10 * questionDelay)

func newFixture(t testing.TB, counter int64) *fixture {
	return &fixture{TB: t, record: Record{Key: protocol.Key{Name: "counter"}, Value: newCounter(counter)}}
}

type testRequest struct {
	Request
	isFinished bool
}

func (f *fixture) submitOperation(t *Transaction, path ident.Path, operation protocol.Operation) *testRequest {
	request := &testRequest{}
	request.Access = Access{Transaction: t, Path: path, Record: &f.record, Operation: operation}
	request.OnFinish = func() { request.isFinished = true }
	if request.isFinished = f.table.Try(&request.Access); !request.isFinished {
		f.table.Wait(&request.Request, 0, waitDeadline, &f.inquiries)
	}
	return request
}

func (f *fixture) requireResult(request *testRequest, expected txerror.Code) {
	f.Helper()
	if f.table.Advance(); !request.isFinished || getCode(request.Err) != expected {
		f.Fatalf("%+v has finished=%t and error %v, expected code %s", request.Operation, request.isFinished, request.Err, expected)
	}
}

func (f *fixture) requireWaiting(request *testRequest) *testRequest {
	f.Helper()
	if f.table.Advance(); request.isFinished {
		f.Fatalf("%+v finished with error %v, expected a wait", request.Operation, request.Err)
	}
	return request
}

// endChild reports the end of an activity as its parent does.
func (f *fixture) endChild(t *Transaction, path ident.Path, status nesting.Status) {
	f.table.Learn(t, []nesting.Fact{nesting.NewFact(status, path), nesting.NewFact(nesting.Settled, path)})
}

func (f *fixture) commitTransaction(t *Transaction) {
	f.table.Commit(t, Decision{}, func(*Record, protocol.Value, bool) {})
	f.table.Release(t)
}

func (f *fixture) requireCounter(expected int64) {
	f.Helper()
	if f.record.Value.Counter != expected {
		f.Fatalf("counter is %d, expected %d", f.record.Value.Counter, expected)
	}
}

func (*inquiries) AskToSkip(protocol.ActivityID, uint64) {}

func (*inquiries) AskForSettlements(ident.TransactionID) {}

func (*inquiries) AskForRetry(ident.GroupID, clock.Timestamp) {}

// listEntries describes the entries of h, with their bounds.
func listEntries(h *holder) (lines []string) {
	for e := range h.entries.iterateEntries("", traitAny) {
		lines = append(lines, fmt.Sprintf("%s mode=%d value=%+v delta=%d low=%d high=%d", e.owner, e.mode, e.value, e.delta, e.low, e.high))
	}
	low, high := h.entries.getTotals().bounds.clampToInt64()
	return append(lines, fmt.Sprintf("low=%d high=%d", low, high))
}

// hasPendingFailure reports whether a known failure would change an entry of h. Only settlements may wait for an access.
func hasPendingFailure(h *holder) bool {
	for e := range h.entries.iterateEntries("", traitAny) {
		if _, exists := e.findPendingFailure(h.transaction.knowledge); exists {
			return true
		}
	}
	return false
}
