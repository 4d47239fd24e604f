package exchange

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// startSender returns a function that checks the IDs in the batches that q has sent since its last call.
func startSender(t *testing.T, q *Queue) func(expected ...[]uint64) {
	batches := make(chan []uint64, 8)
	go func() {
		err := q.SendBatches(t.Context(), func(batch []byte) error {
			var ids []uint64
			err := ReadRequests(batch, func(id uint64, _ *protocol.Request) { ids = append(ids, id) })
			if len(ids) > 0 {
				batches <- ids
			}
			return err
		})
		if err != context.Canceled {
			t.Errorf("SendBatches: %v", err)
		}
	}()
	return func(expected ...[]uint64) {
		t.Helper()
		synctest.Wait()
		var actual [][]uint64
		for len(batches) > 0 {
			actual = append(actual, <-batches)
		}
		if !slices.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("batches are %v, expected %v", actual, expected)
		}
	}
}

func TestQueueSendsAtOnceWhenIdleAndBatchesWhenBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue()
		q.SetInterval(time.Hour)
		checkBatches := startSender(t, q)
		for id := range uint64(3) {
			_, _ = q.AddRequest(id, &protocol.Request{Kind: protocol.RequestRun})
			synctest.Wait()
		}
		q.AddCancellation(2)
		checkBatches([]uint64{0})
		time.Sleep(2 * MaxBatchInterval)
		checkBatches([]uint64{1, 2, 2})
		if count := q.GetByteCount(); count != 0 {
			t.Errorf("byte count is %d, expected 0", count)
		}
	})
}

func TestQueueSplitsLargeBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue()
		for id := range uint64(5) {
			_, _ = q.AddRequest(id, &protocol.Request{Kind: protocol.RequestRun, Arguments: make([]byte, fullBatchBytes/2)})
		}
		checkBatches := startSender(t, q)
		checkBatches([]uint64{0, 1}, []uint64{2, 3}, []uint64{4})
	})
}

// FuzzReadRequests checks that a decoded batch encodes to one that has the same entries.
func FuzzReadRequests(f *testing.F) {
	seed := NewQueue()
	_, _ = seed.AddRequest(1, &protocol.Request{Kind: protocol.RequestRenew, Handles: make([]protocol.Handle, 2)})
	_, _ = seed.AddRequest(2, &protocol.Request{Kind: protocol.RequestAccess, Operation: protocol.Operation{Kind: protocol.OperationAdd}})
	seed.AddCancellation(2)
	f.Add(seed.current.Data)
	f.Add(seed.current.Data[:5])
	reencode := func(batch []byte) ([]byte, error) {
		q := NewQueue()
		err := ReadRequests(batch, func(id uint64, request *protocol.Request) {
			if request == nil {
				q.AddCancellation(id)
			} else {
				_, _ = q.AddRequest(id, request)
			}
		})
		return slices.Concat(append(q.full, q.current.Data)...), err
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		first, _ := reencode(batch) // The entries before a malformed one are still delivered.
		if second, err := reencode(first); err != nil || !slices.Equal(first, second) {
			t.Errorf("batch %x encodes as %x, %v", first, second, err)
		}
	})
}
