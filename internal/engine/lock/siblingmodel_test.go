package lock

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
)

// A bound that is too wide needs several overlapping siblings, and then a transaction that takes exactly the excess.
// TestTableMatchesSerialExecution almost never draws that. This test gives the same model one tree on one counter,
// and after each step tries the largest deltas that the table grants to another transaction.
func TestEscrowNetsSettledSiblings(t *testing.T) {
	const treesPerCheck = 30
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		for index := range uint64(treesPerCheck) {
			runSiblingTree(t, rand.New(rand.NewPCG(seed, index)))
		}
	})
}

func runSiblingTree(t *rapid.T, random *rand.Rand) {
	const stepCount = 24
	record := &Record{Key: protocol.Key{Name: recordNames[0]}, Value: newCounter(random.Int64N(5) - 2)}
	m := &machine{T: t, table: &Table{},
		records: map[string]*Record{recordNames[0]: record, recordNames[1]: {}}, serial: modelState{record.Key.Name: record.Value}}
	tree := &testTransaction{locks: newTransaction(1), activities: []*modelActivity{{}}}
	m.open = append(m.open, tree)
	t.Logf("new tree on counter %d", record.Value.Counter)
	isFlat, hasPuts := random.IntN(2) == 0, random.IntN(4) == 0
	submitRandomOperation := func(owner *modelActivity) {
		operation := newAdd(random.Int64N(5)-2, math.MinInt64, math.MaxInt64)
		switch choice := random.IntN(8); {
		case choice < 2:
			operation.Floor = 1 - random.Int64N(8)
		case choice < 4:
			operation.Ceiling = random.Int64N(8) - 1
		case choice < 6 && hasPuts:
			operation = newPut(random.Int64N(5) - 2)
		}
		operation.Key = record.Key
		m.submitOperation(tree, owner, operation)
		m.cancelWaits(func(*testWait) bool { return true })
	}
	for range stepCount {
		a := drawRunningActivity(tree, random)
		hasRunningChild := slices.ContainsFunc(tree.activities, func(child *modelActivity) bool { return child.parent == a && !child.hasEnded })
		switch choice := random.IntN(10); {
		case choice < 4 && len(tree.activities) < maxActivities:
			if isFlat {
				a = tree.activities[0]
			}
			if child := tree.addChild(a); isFlat || choice > 0 {
				submitRandomOperation(child)
			}
		case choice == 4:
			submitRandomOperation(a)
		case a.parent != nil && !hasRunningChild:
			status := nesting.Settled
			if random.IntN(3) == 0 {
				status = statuses[random.IntN(len(statuses))]
			}
			m.recordEnd(tree, a, status)
		}
		if random.IntN(3) > 0 {
			m.table.Learn(tree.locks, tree.undelivered)
			tree.undelivered = nil
		}
		if random.IntN(2) == 0 {
			m.applyPendingFacts()
		}
		m.checkViews()
		m.checkLargestGrantedDelta(tree, record, -1)
		m.checkLargestGrantedDelta(tree, record, 1)
	}
}

func drawRunningActivity(t *testTransaction, random *rand.Rand) *modelActivity {
	running := slices.DeleteFunc(slices.Clone(t.activities), func(a *modelActivity) bool { return a.hasEnded })
	return running[random.IntN(len(running))]
}

// checkLargestGrantedDelta requires that the results of t hold after the largest delta of sign that another transaction could commit now.
func (m *machine) checkLargestGrantedDelta(t *testTransaction, record *Record, sign int64) {
	const maxMagnitude = 12
	other, value := newTransaction(2), record.Value.Counter
	for range maxMagnitude {
		access := &Access{Transaction: other, Record: record, Operation: newAdd(sign, math.MinInt64, math.MaxInt64)}
		if !m.table.Try(access) || access.Err != nil {
			break
		}
		value += sign
	}
	m.table.Release(other)
	m.serial[record.Key.Name] = newCounter(value)
	m.replayTransaction(t)
	m.serial[record.Key.Name] = record.Value
}
