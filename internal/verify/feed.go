package verify

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// KindFeed is a change that is missing, repeated, out of order or different from its commit.
const KindFeed Kind = "feed"

// maxPartitionCount bounds the memory that a malformed page can claim.
const maxPartitionCount = 1 << 16

// nextStatuses has the statuses that can follow each one without an amendment.
var nextStatuses = map[string][]string{
	history.StatusCommitted: {history.StatusCancelled},
	history.StatusReserved:  {history.StatusCommitted, history.StatusCancelled, history.StatusExpired},
}

// feedChange is one element of the change feed.
type feedChange struct {
	*history.Change
	line, partition int
	// absentAt is the start of the last earlier page of the partition that had no more.
	absentAt time.Duration
}

type feedPartition struct {
	lastTimestamp int64
	// endAt is the start of the last page that had no more.
	endAt   time.Duration
	isFinal bool
}

// feed is what the consumers received. It has no partition in a history without consumers.
type feed struct {
	partitions  []feedPartition
	changesByID map[string][]*feedChange
}

func (c *checker) addPage(line int, entry *history.Entry) error {
	page := entry.Page
	if page == nil || page.Partition < 0 || page.Partition >= page.PartitionCount || page.PartitionCount > maxPartitionCount {
		return fmt.Errorf("op %q needs a page whose partition is below its partition_count", entry.Operation)
	}
	if c.feed.partitions == nil {
		c.feed = feed{partitions: make([]feedPartition, page.PartitionCount), changesByID: map[string][]*feedChange{}}
	}
	if page.PartitionCount != len(c.feed.partitions) {
		return fmt.Errorf("partition_count is %d, expected %d", page.PartitionCount, len(c.feed.partitions))
	}
	partition := &c.feed.partitions[page.Partition]
	for index := range page.Changes {
		received := &page.Changes[index]
		if received.Timestamp < partition.lastTimestamp {
			c.addViolation(KindFeed, line, "the change of booking %q has timestamp %d and follows one with %d", received.Booking.ID, received.Timestamp, partition.lastTimestamp)
		}
		partition.lastTimestamp = received.Timestamp
		c.addChange(&feedChange{Change: received, line: line, partition: page.Partition, absentAt: partition.endAt})
	}
	if !page.HasMore {
		partition.endAt, partition.isFinal = entry.Start, page.IsFinal
	}
	return nil
}

func (c *checker) addChange(next *feedChange) {
	id := next.Booking.ID
	earlier := c.feed.changesByID[id]
	c.feed.changesByID[id] = append(earlier, next)
	c.report.ChangeCount++
	if len(earlier) == 0 {
		return
	}
	previous := earlier[len(earlier)-1]
	isAmendment := next.Revision == previous.Revision+1 && next.Status == previous.Status && nextStatuses[next.Status] != nil
	isTransition := next.Revision == previous.Revision && slices.Contains(nextStatuses[previous.Status], next.Status)
	if !isAmendment && !isTransition || next.partition != previous.partition {
		c.addViolation(KindFeed, next.line, "booking %q is %s at revision %d in partition %d, which cannot follow its change at line %d",
			id, next.Status, next.Revision, next.partition, previous.line)
	}
}

func (f *feed) checkCompleteness() error {
	if slices.ContainsFunc(f.partitions, func(partition feedPartition) bool { return !partition.isFinal }) {
		return errors.New("a consumer has not reached the end of the change feed")
	}
	return nil
}

// checkFeed compares the changes of each booking of the history with its answers and its final state.
func (c *checker) checkFeed() {
	if c.feed.partitions == nil {
		return
	}
	endAt, isComplete := neverTime, c.feed.checkCompleteness() == nil
	for _, partition := range c.feed.partitions {
		endAt = min(endAt, partition.endAt)
	}
	for _, target := range c.bookings {
		if target == nil || target.initial != nil {
			continue
		}
		name := c.records[target.id].name
		changes := c.feed.changesByID[name.id]
		for _, op := range target.operations {
			if op.hasBookingState() {
				c.checkAnswerInFeed(op, changes, endAt)
			}
		}
		if isComplete && target.final != nil {
			c.checkFinalChange(target.final.line, name.id, target.final.status, 0)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(c.groups)) {
		for _, step := range c.groups[number].steps {
			if isComplete {
				c.checkStepInFeed(step)
			}
		}
	}
}

// checkFinalChange requires that the changes of a booking lead from its absence to the final state at line.
func (c *checker) checkFinalChange(line int, bookingID, status string, revision int64) {
	changes, last := c.feed.changesByID[bookingID], &history.Change{Status: history.StatusAbsent}
	if len(changes) > 0 {
		last = changes[len(changes)-1].Change
		if nextStatuses[changes[0].Status] == nil || changes[0].Revision != 0 {
			c.addViolation(KindFeed, changes[0].line, "the feed lacks the first change of booking %q", bookingID)
		}
	}
	if last.Status != status || last.Revision != revision {
		c.addViolation(KindFeed, line, "booking %q is finally %s at revision %d, but the feed has it as %s at revision %d",
			bookingID, status, revision, last.Status, last.Revision)
	}
}

// checkStepInFeed requires a change for each request of a group that took effect.
func (c *checker) checkStepInFeed(step lifecycleStep) {
	response, bookingID := step.Response, step.BookingID
	if step.Operation == history.OperationFinal {
		c.checkFinalChange(step.line, bookingID, response.Status, response.Revision)
		return
	}
	isRead := step.Operation == history.OperationQuote || step.Operation == history.OperationGetBooking
	if isRead || response.IsRepeat || response.Timestamp == 0 {
		return
	}
	if step.Booking != nil {
		bookingID = step.Booking.ID
	}
	if !slices.ContainsFunc(c.feed.changesByID[bookingID], func(next *feedChange) bool {
		return next.Timestamp == response.Timestamp && next.Status == response.Status &&
			(step.Booking == nil || reflect.DeepEqual(*step.Booking, next.Booking) && slices.Equal(response.Berths, next.Berths))
	}) {
		c.addViolation(KindFeed, step.line, "the feed lacks the change of this %s of booking %q", step.Operation, bookingID)
	}
}

// checkAnswerInFeed requires the change that gave a booking the status of op. endAt is when every partition had no more.
func (c *checker) checkAnswerInFeed(op *operation, changes []*feedChange, endAt time.Duration) {
	name := c.records[op.booking.id].name
	index := slices.IndexFunc(changes, func(next *feedChange) bool { return next.Status == op.status })
	if index < 0 {
		if op.end < endAt {
			c.addViolation(KindFeed, op.line, "the feed lacks the change that made %s %s", name, op.status)
		}
		return
	}
	switch found := changes[index]; {
	case op.end < found.absentAt:
		c.addViolation(KindFeed, found.line, "an earlier page had no more, but omitted the change of %s that line %d reports", name, op.line)
	case op.isAcknowledgement() && op.timestamp != found.Timestamp:
		c.addViolation(KindFeed, found.line, "the change of %s has timestamp %d, but line %d has %d", name, found.Timestamp, op.line, op.timestamp)
	case op.content != nil && !op.content.isEqual(c.convertContent(&found.Booking)),
		op.status == history.StatusCommitted && !slices.Equal(op.berths, c.convertWindows(found.Berths)):
		c.addViolation(KindFeed, found.line, "the change of %s has other content or berths than line %d", name, op.line)
	}
}
