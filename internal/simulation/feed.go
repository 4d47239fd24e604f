package simulation

import (
	"context"
	"hash/crc32"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

// eventProbability is the share of the activities that emit an event, and consumerCount the consumers of the feed.
const eventProbability, consumerCount = 0.5, 2

// drawEvent returns nil, or an event whose key is the token of s.
func (s *scope) drawEvent() []byte {
	if s.transaction.IsSnapshot || !s.drawBool(eventProbability) {
		return nil
	}
	return encodeEvents(string(s.token))
}

func encodeEvents(keys ...string) []byte {
	var w wire.Writer
	for _, key := range keys {
		changefeed.PutEvent(&w, "topic", key, nil)
	}
	return w.Data
}

func (s *scope) emitRandomEvent() {
	event := s.drawEvent()
	if event == nil {
		return
	}
	err := s.activity.EmitEvent(context.Background(), event)
	if err == nil {
		s.step.Event = string(s.token)
	}
}

func (s *session) sendRandomEvent() error {
	event := s.drawEvent()
	if event == nil {
		return nil
	}
	response := s.sendRequest(protocol.Request{Kind: protocol.RequestEmit, Arguments: event})
	if response.Err == nil {
		s.step.Event = string(s.token)
	}
	return s.convertError(response.Err)
}

// consumer reads one partition of the change feed through changing nodes.
type consumer struct {
	*workload
	query changefeed.Query
	read  *history.FeedRead
	node  *harness.Node
	// position is the timestamp of query.Cursor, or 0 for the oldest retained change.
	position clock.Timestamp
}

func (w *workload) newConsumer(partitionCount uint32) *consumer {
	c := &consumer{workload: w, node: w.drawNode()}
	c.query.Partition, c.query.PartitionCount = w.Uint32N(partitionCount), partitionCount
	c.restartAtOldest()
	return c
}

func (c *consumer) restartAtOldest() {
	c.query.Cursor, c.position = "", 0
	c.read = &history.FeedRead{
		SelectsEvent: func(key string) bool {
			return crc32.ChecksumIEEE([]byte(key))%c.query.PartitionCount == c.query.Partition
		},
	}
	c.feedReads = append(c.feedReads, c.read)
}

// runConsumer reads the feed until the workload stops.
func (w *workload) runConsumer() {
	c := w.newConsumer(drawElement[uint32](w.generator, 1, 1, 2, 3))
	for !w.isStopping {
		w.cluster.Sleep(w.drawDuration(time.Millisecond, 2*time.Second))
		c.readPage(drawElement(w.generator, 1, 3, 20, 0), drawElement(w.generator, 0, 0, time.Second))
	}
}

// readWholeFeed starts at the oldest retained change, so it also reads stored segments.
func (w *workload) readWholeFeed() {
	c := w.newConsumer(1)
	c.read.IsFinal = true
	for isAtEnd := false; !isAtEnd; w.cluster.Sleep(time.Millisecond) {
		isAtEnd = c.readPage(drawElement(w.generator, 50, 0), 0)
	}
}

func (c *consumer) readPage(limit int, wait time.Duration) (isAtEnd bool) {
	if c.drawBool(0.3) {
		c.node = c.drawNode()
	}
	c.query.Limit, c.query.Wait = limit, wait
	requestedAt := c.newSequence()
	call := c.node.Submit(&protocol.Request{Kind: protocol.RequestReadFeed, Arguments: c.query.Encode()})
	if c.drawBool(0.05) {
		c.cluster.Schedule(c.drawDuration(time.Millisecond, time.Second), call.Cancel)
	}
	response := call.WaitForResponse()
	c.cluster.Tracef("node %d answers the feed query %+v: %v", c.node.GetID(), c.query, response.Err)
	switch err := response.Err; {
	case err == nil:
		return c.recordPage(response.Result, requestedAt)
	case err.Reason == changefeed.ReasonCursorExpired && max(c.position, 1) <= c.findLastExpired():
		c.statistics.ExpiredCursors++
		c.restartAtOldest()
	case err.GetRetryClass() == txerror.RetryNever && err.Code != txerror.Canceled:
		c.cluster.Failf("the feed query %+v failed: %v", c.query, err)
	}
	return false
}

func (c *consumer) recordPage(result []byte, requestedAt history.Sequence) (isAtEnd bool) {
	page := changefeed.ReadPage(&wire.Reader{Data: result})
	for _, encoded := range page.IterateChanges() {
		c.statistics.FeedChanges++
		age := c.node.GetClock().GetWall() - time.Duration(encoded.UnixMilliseconds)*time.Millisecond
		if skew := 2 * c.settings.SkewBound; !c.faults.config.HasClockFaults && (age < -skew || age > c.cluster.GetTime()+skew) {
			c.cluster.Failf("the commit time of the change at timestamp %d is %s old", encoded.Timestamp, age)
		}
		change := history.Change{Timestamp: int64(encoded.Timestamp)}
		for event := range encoded.IterateEvents() {
			change.Events = append(change.Events, string(event.Key))
		}
		c.read.Changes = append(c.read.Changes, change)
	}
	if c.position == 0 {
		c.read.ExpiredThrough = int64(c.findLastExpired())
	}
	c.query.Cursor, c.position = page.FormatCursor(&c.query.Filter, page.Next), page.Next.Timestamp
	if !page.HasMore {
		c.read.Ends = append(c.read.Ends, history.FeedEnd{Requested: requestedAt, ChangeCount: len(c.read.Changes)})
	}
	return !page.HasMore
}

func (w *workload) checkFeedReads(transactions []*history.Transaction) error {
	for _, read := range w.feedReads {
		if err := history.CheckFeed(transactions, read); err != nil {
			return err
		}
	}
	return nil
}
