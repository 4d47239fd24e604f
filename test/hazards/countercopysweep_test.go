package hazards

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// transferGroup has two records at each of X and Y. Their amounts sum to 0. The first three are replicated.
type transferGroup [4]record

// getAmount returns the counter of value, 0 if it is absent, and otherwise the number that its bytes have.
func getAmount(value protocol.Value) (amount int64) {
	if value.Kind != protocol.ValueBytes {
		return value.Counter
	}
	_, _ = fmt.Sscan(string(value.Bytes), &amount) // changeAmount has written a number.
	return amount
}

// changeAmount adds delta to r. Unless isEscrow, it replaces the record with one of kind, or deletes it if its amount is 0.
func changeAmount(a *activity.Activity, r record, delta int64, isEscrow bool, kind protocol.ValueKind) error {
	operation := r.newOperation(protocol.OperationAdd)
	operation.Delta, operation.Floor, operation.Ceiling = delta, math.MinInt64, math.MaxInt64
	if !isEscrow {
		value, err := a.Access(a.GetContext(), r.shard, r.newOperation(protocol.OperationGetForUpdate))
		if err != nil {
			return err
		}
		amount := getAmount(value) + delta
		switch operation = r.newPut(amount); {
		case amount == 0:
			operation.Value = protocol.Value{}
		case kind == protocol.ValueBytes:
			operation.Value = protocol.Value{Kind: kind, Bytes: fmt.Append(nil, amount)}
		}
	}
	_, err := a.Access(a.GetContext(), r.shard, operation)
	return err
}

func (g *transferGroup) drawTransfer(random *rand.Rand) func(*activity.Activity) error {
	indexes, isEscrow := random.Perm(len(g)), random.IntN(2) == 0
	kind := []protocol.ValueKind{protocol.ValueCounter, protocol.ValueCounter, protocol.ValueBytes}[random.IntN(3)]
	return func(a *activity.Activity) error {
		if err := changeAmount(a, g[indexes[0]], 1, isEscrow, kind); err != nil {
			return err
		}
		return changeAmount(a, g[indexes[1]], -1, isEscrow, protocol.ValueCounter)
	}
}

func (g *transferGroup) newSumCheck(t *testing.T) func(*activity.Activity) error {
	return func(a *activity.Activity) error {
		var amounts []int64
		var sum int64
		for _, r := range g {
			value, err := a.Access(a.GetContext(), r.shard, r.newGet())
			if err != nil {
				return err
			}
			amounts, sum = append(amounts, getAmount(value)), sum+getAmount(value)
		}
		if sum != 0 {
			t.Errorf("a quote has the amounts %v for %v, expected the sum 0", amounts, *g)
		}
		return nil
	}
}

// Counters are created, deleted and retyped while the copies need many pages, the caches evict, and leaders change between pages.
func TestCopiesConserveAmounts(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkConservation(t, seed) })
	}
}

func checkConservation(t *testing.T, seed uint64) {
	s := newScenario(t, func(config *harness.Config) {
		config.Seed, config.ReplicatedPrefixes = seed, []string{"c", "c1", "d"}
		config.Settings.StepBudget, config.Settings.CacheBytes = 8, 4<<10
	})
	random, groups := rand.New(rand.NewPCG(seed, 1)), make([]transferGroup, 40)
	for index := range groups {
		suffix := fmt.Sprint(index)
		groups[index] = transferGroup{{shardX, "c" + suffix}, {shardY, "c" + suffix}, {shardX, "d" + suffix}, {shardY, "e" + suffix}}
	}
	// The commits of B arrive late, so the shards install deltas out of timestamp order.
	s.cluster.GetLink(nodeB, nodeX).Fault.ExtraDelay = 60 * time.Millisecond
	coordinators, leaders := []ident.NodeID{nodeA, nodeB}, []ident.NodeID{nodeX, nodeY, nodeP}
	for step := range 1200 {
		if step%200 == 199 {
			s.restartNode(leaders[random.IntN(len(leaders))])
		}
		transfer := groups[random.IntN(len(groups))].drawTransfer(random)
		s.submitBody(coordinators[step%2], protocol.Request{Kind: protocol.RequestRun, Timeout: time.Second}, transfer)
		s.submitBody(nodeZ, newQuoteRequest(), groups[random.IntN(len(groups))].newSumCheck(t))
		s.runFor(10 * time.Millisecond)
	}
	counters := s.getStatus(nodeZ).Counters
	s.requireSetup(counters.CopyHits > 100, "the copies have answered %d reads, and missed %d", counters.CopyHits, counters.CopyMisses)
}
