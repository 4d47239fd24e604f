package lock

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

func TestSweepsMatchImmediateApplication(t *testing.T) {
	type variant struct {
		table       Table
		transaction Transaction
		records     [60]Record
	}
	for seed := range uint64(50) {
		var swept, immediate variant
		swept.table.Budget.Limit = 3
		random, sweepingCount := rand.New(rand.NewPCG(seed, 1)), 0
		for step := range 500 {
			path := newPath([]uint32{uint32(step/10) + random.Uint32N(3), random.Uint32N(3), random.Uint32N(3)}[:1+random.IntN(3)]...)
			fact, recordIndex, isFact := nesting.NewFact(nesting.Status(random.IntN(3)), path), random.IntN(len(swept.records)), random.IntN(8) == 0
			operation := []protocol.Operation{newPut(int64(step)), newGet()}[random.IntN(2)]
			if _, isSettled := findOutermostSettlement(immediate.transaction.knowledge, path); isSettled {
				// Every failure within an activity is known before its settlement.
				fact.Status = nesting.Settled
			}
			runStep := func(v *variant) (state []any) {
				if isFact {
					v.table.Learn(&v.transaction, []nesting.Fact{fact})
				} else if !v.transaction.knowledge.HasEnded(path) {
					access := &Access{Transaction: &v.transaction, Path: path, Record: &v.records[recordIndex], Operation: operation}
					isFinished := v.table.Try(access)
					state = append(state, isFinished, access.Value)
				}
				isCompared := step%50 == 49
				for isDue := true; isDue && v.table.HasSweeps(); isDue = isCompared {
					sweepingCount++
					v.table.Budget.Renew()
					v.table.AdvanceSweep()
				}
				for index := range v.records {
					if h := v.transaction.findHolder(&v.records[index]); h != nil && isCompared {
						if hasPendingFailure(h) {
							t.Fatalf("seed %d, step %d: record %d lacks a known failure after the sweep: %q", seed, step, index, listEntries(h))
						}
						state = append(state, h.locks.totals)
						v.table.applyPendingFacts(h)
						state = append(state, index, listEntries(h), h.locks.totals)
					}
				}
				return state
			}
			// Only the swept variant of every second seed gets a subtreeIndex.
			immediate.transaction.failureCount = 0
			swept.transaction.failureCount *= uint8(seed % 2)
			if actual, expected := runStep(&swept), runStep(&immediate); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d, step %d: the result and the locks are\n%v\nexpected\n%v", seed, step, actual, expected)
			}
		}
		if hasIndex := swept.transaction.subtrees != nil; sweepingCount == 0 || hasIndex != (seed%2 == 1) {
			t.Fatalf("seed %d swept in %d steps, with hasIndex=%t", seed, sweepingCount, hasIndex)
		}
	}
}

// BenchmarkFailedChildren measures a transaction whose children each write a record, and of which every other one fails.
func BenchmarkFailedChildren(b *testing.B) {
	for _, childCount := range []int{10, 4000} {
		b.Run(fmt.Sprintf("children=%d", childCount), func(b *testing.B) {
			f, transaction, records := newFixture(b, 0), newTransaction(1), make([]Record, childCount)
			f.table.Budget.Limit = protocol.NewSettings().StepBudget
			for b.Loop() {
				for index := range records {
					path := newPath(uint32(index))
					f.table.Try(&Access{Transaction: transaction, Path: path, Record: &records[index], Operation: newPut(1)})
					f.endChild(transaction, path, []nesting.Status{nesting.Undone, nesting.Settled}[index%2])
				}
				f.table.Budget.Renew()
				f.table.Release(transaction)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*childCount), "ns/child")
		})
	}
}
