package shard

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The IDs drift upwards and repeat, so transactions span entries, outlive the deferral and return after their end.
func TestLoggedTransactionsMatchImmediateApplication(t *testing.T) {
	for _, spread := range []uint64{5, 200, 20_000} {
		r, random, expected := newTestReplica(t, nil), rand.New(rand.NewPCG(spread, 1)), map[ident.TransactionID][2]string{}
		for step := range uint64(3000) {
			r.node.AdvanceClock(time.Duration(random.Int64N(int64(replication.DeferralPeriod / 4))))
			r.node.Clock.MergeDurable(r.node.Clock.GetNow())
			w := replication.BeginCheckpoint(r.env)
			for range random.IntN(8) {
				id := ident.TransactionID{Coordinator: testID.Coordinator, Term: random.Uint32N(9) / 8, Sequence: step + random.Uint64N(spread)}
				if random.IntN(3) == 0 {
					id.Sequence -= min(id.Sequence, spread*4/5)
					w.PutByte(recordEnd)
					protocol.PutTransactionID(w, id)
					delete(expected, id)
					continue
				}
				header, changes := fmt.Sprint(random.Uint32()), fmt.Sprint(random.Uint32())
				if random.IntN(100) == 0 {
					changes = strings.Repeat(changes, random.IntN(8000))
				}
				w.PutByte(recordLocks)
				putLocks(w, id, []byte(header), []byte(changes))
				expected[id] = [2]string{header, expected[id][1] + changes}
			}
			if err := r.Apply(1, w.Data); err != nil {
				t.Fatal(err)
			}
			if step%100 != 99 {
				continue
			}
			checkpoint := joinState(r.BeginCheckpoint())
			actual := map[ident.TransactionID][2]string{}
			newTestReplica(t, checkpoint).transactions.getAll().Visit(func(id ident.TransactionID, logged *loggedTransaction) {
				actual[id] = [2]string{string(logged.header), string(bytes.Join(logged.getEarlierChanges(), nil)) + string(logged.changes)}
			})
			if !maps.Equal(actual, expected) {
				t.Fatalf("spread %d, step %d: the checkpoint's %d transactions differ from the expected %d", spread, step, len(actual), len(expected))
			}
		}
	}
}

func TestCheckpointCopiesNoLargeTransaction(t *testing.T) {
	r, changes := newTestReplica(t, nil), make([]byte, maxAppendedBytes)
	for range 100 {
		w := replication.BeginCheckpoint(r.env)
		w.PutByte(recordLocks)
		putLocks(w, testID, []byte("header"), changes)
		if err := r.Apply(1, w.Data); err != nil {
			t.Fatal(err)
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	state, _ := r.BeginCheckpoint()
	runtime.ReadMemStats(&after)
	allocated, size := int(after.TotalAlloc-before.TotalAlloc), len(joinState(state, nil))
	if size < 100*len(changes) || allocated > size/10 {
		t.Errorf("a checkpoint of %d bytes allocated %d", size, allocated)
	}
}
