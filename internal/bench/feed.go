package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/request"
)

const (
	// faultConsumerCount is the default of --feed-consumers in the scenario faults.
	faultConsumerCount = 2
	feedWait           = 200 * time.Millisecond
	// feedTimeout bounds the retries for one page.
	feedTimeout = 2 * time.Minute
)

// feedReport describes the consumers of the change feed. A lag is the time from a change's commit time, which is
// its coordinator's wall clock, to its receipt in or after the measured period.
type feedReport struct {
	ConsumerCount int   `json:"consumers"`
	ChangeCount   int   `json:"changes"`
	P50           int64 `json:"lag_p50_ms"`
	P99           int64 `json:"lag_p99_ms"`
	Max           int64 `json:"lag_max_ms"`
}

func (f *feedReport) addLines(text *textBuilder) {
	text.addLine("change feed\t%d changes to %d consumers; lag p50 %d ms, p99 %d ms, at most %d ms", f.ChangeCount, f.ConsumerCount, f.P50, f.P99, f.Max)
}

// feedConsumers reads each partition of the change feed during the load.
type feedConsumers struct {
	*run
	tasks      errgroup.Group
	cancel     context.CancelFunc
	isStopping atomic.Bool

	mutex       sync.Mutex
	changeCount int
	lags        *hdrhistogram.Histogram
}

func (r *run) startConsumers(ctx context.Context) error {
	if r.feedConsumerCount == 0 || r.generator != nil {
		return nil
	}
	c := &feedConsumers{run: r, lags: hdrhistogram.New(1, maxDuration.Milliseconds(), 3)}
	ctx, c.cancel = context.WithCancel(ctx)
	r.consumers = c
	r.ledger.ExpectChanges()
	start, err := c.findStart(ctx)
	if err != nil {
		return fmt.Errorf("find the end of the change feed: %w", err)
	}
	for partition := range uint32(r.feedConsumerCount) {
		next := fencetx.FeedRequest{After: start, Partition: partition, PartitionCount: uint32(r.feedConsumerCount), Limit: 10_000, Wait: feedWait}
		c.tasks.Go(func() error { return c.consumePartition(ctx, next) })
	}
	return nil
}

// findStart returns a timestamp below every later commit. A read of the feed takes it to all coordinators.
func (c *feedConsumers) findStart(ctx context.Context) (fencetx.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	quote, err := c.clients[0].Quote(ctx, freight.Query{})
	if err == nil {
		_, err = c.clients[0].ReadChanges(ctx, fencetx.FeedRequest{After: quote.Timestamp})
	}
	return quote.Timestamp, err
}

func (c *feedConsumers) consumePartition(ctx context.Context, next fencetx.FeedRequest) error {
	clientIndex, measuredFrom := int(next.Partition)*len(c.clients)/c.feedConsumerCount, time.Now().Add(c.warmUp)
	for {
		start, isStopping := time.Now(), c.isStopping.Load()
		pageContext, cancel := context.WithTimeout(ctx, feedTimeout)
		page, err := c.clients[clientIndex%len(c.clients)].ReadChanges(pageContext, next)
		cancel()
		if err != nil {
			return fmt.Errorf("read partition %d of the change feed: %w", next.Partition, err)
		}
		c.recordChanges(page.Changes, time.Now().After(measuredFrom))
		isFinal := isStopping && !page.HasMore
		if c.history != nil {
			described := &history.Page{Partition: int(next.Partition), PartitionCount: c.feedConsumerCount,
				Changes: request.DescribeChanges(page.Changes), HasMore: page.HasMore, IsFinal: isFinal}
			c.history.WriteEntry(history.Entry{Operation: history.OperationChanges, Page: described}, start, time.Now())
		}
		if isFinal {
			return nil
		}
		next.Cursor = page.Cursor
		if c.scenario == scenarioFaults && len(page.Changes)%2 == 1 {
			// Another node has only the cursor.
			clientIndex++
		}
	}
}

func (c *feedConsumers) recordChanges(changes []freight.Change, isMeasured bool) {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.changeCount += len(changes)
	for index := range changes {
		c.ledger.RecordChange(&changes[index])
		if isMeasured {
			_ = c.lags.RecordValue(min(max(now.Sub(changes[index].Time), 0), maxDuration).Milliseconds()) // The value is in range.
		}
	}
}

// finishConsumers follows the last commit, and returns once every consumer has reached the end of the feed.
func (r *run) finishConsumers() error {
	c := r.consumers
	if c == nil {
		return nil
	}
	c.isStopping.Store(true)
	err := c.tasks.Wait()
	r.report.Feed = &feedReport{ConsumerCount: r.feedConsumerCount, ChangeCount: c.changeCount,
		P50: c.lags.ValueAtPercentile(50), P99: c.lags.ValueAtPercentile(99), Max: c.lags.Max()}
	return err
}

func (r *run) cancelConsumers() {
	if r.consumers != nil {
		r.consumers.cancel()
		_ = r.consumers.tasks.Wait() // finishConsumers reports the error of a run that gets that far.
	}
}
