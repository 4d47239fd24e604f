package exchange

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// fullBatchBytes is the size at which a batch takes no more entries.
const fullBatchBytes = 256 << 10

// Queue collects entries from any goroutine and sends them in batches from one. An entry leaves at
// once if the previous batch is older than the interval.
type Queue struct {
	wakeups  chan struct{}
	interval atomic.Int64
	// setAlarm is nil unless UseAlarm has been called.
	setAlarm func(interval time.Duration)
	// byteCount is the size of the entries that have been added and not sent.
	byteCount atomic.Int64

	mutex   sync.Mutex
	full    [][]byte
	current wire.Writer
}

// NewQueue returns an empty Queue with an interval of 0.
func NewQueue() *Queue { return &Queue{wakeups: make(chan struct{}, 1)} }

// UseAlarm replaces the timer of SendBatches, before any other use of q. Each call of setAlarm must lead to a call of
// RequestBatch, at about interval after the previous one.
func (q *Queue) UseAlarm(setAlarm func(interval time.Duration)) { q.setAlarm = setAlarm }

// SetInterval sets the minimum time between batches, up to MaxBatchInterval.
func (q *Queue) SetInterval(interval time.Duration) {
	q.interval.Store(int64(min(interval, MaxBatchInterval)))
}

// GetInterval returns the minimum time between batches.
func (q *Queue) GetInterval() time.Duration { return time.Duration(q.interval.Load()) }

// GetByteCount returns the size of the entries that have not been sent.
func (q *Queue) GetByteCount() int { return int(q.byteCount.Load()) }

// RequestBatch makes SendBatches send a batch even if it is empty.
func (q *Queue) RequestBatch() {
	select {
	case q.wakeups <- struct{}{}:
	default:
	}
}

// addEntry appends the entry that encode writes. It never waits for the network.
func (q *Queue) addEntry(encode func(*wire.Writer)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	length := len(q.current.Data)
	encode(&q.current)
	q.byteCount.Add(int64(len(q.current.Data) - length))
	if len(q.current.Data) >= fullBatchBytes {
		q.full, q.current.Data = append(q.full, q.current.Data), nil
	}
	switch {
	case length > 0:
	case q.setAlarm != nil:
		q.setAlarm(q.GetInterval())
	default:
		q.RequestBatch()
	}
}

// SendBatches passes batches to send until ctx ends or send fails. send must not retain its argument.
func (q *Queue) SendBatches(ctx context.Context, send func(batch []byte) error) error {
	var spare []byte
	var batches [][]byte
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-q.wakeups:
		}
		startTime := time.Now()
		q.mutex.Lock()
		batches = append(append(batches[:0], q.full...), q.current.Data)
		q.full, q.current.Data, spare = nil, spare[:0], q.current.Data
		q.mutex.Unlock()
		for _, batch := range batches {
			q.byteCount.Add(-int64(len(batch)))
			if err := send(batch); err != nil {
				return err
			}
		}
		clear(batches)
		if q.setAlarm == nil {
			time.Sleep(q.GetInterval() - time.Since(startTime))
		}
	}
}
