package history

import (
	"cmp"
	"fmt"
	"slices"
)

// Change is one committed transaction as a consumer of the change feed received it.
type Change struct {
	Timestamp int64
	Events    []string
}

// FeedRead is what one consumer received with one sequence of cursors.
type FeedRead struct {
	Changes []Change
	// SelectsEvent describes the consumer's partition.
	SelectsEvent func(event string) bool
	// ExpiredThrough is the timestamp of the last change that may have been beyond the retention when the read started.
	ExpiredThrough int64
	// IsFinal reports that the read must reach every commit of the history.
	IsFinal bool
	// Ends has an element for each page that claimed to reach the end of the feed.
	Ends []FeedEnd
}

// FeedEnd claims that the first ChangeCount changes have every commit that was logged or acknowledged before Requested.
type FeedEnd struct {
	Requested   Sequence
	ChangeCount int
}

// ListEvents returns the events that commit if t does.
func (t *Transaction) ListEvents() []string { return t.Root.appendEvents(nil) }

// appendEvents appends the events that commit if s does.
func (s *Step) appendEvents(events []string) []string {
	if s.Event != "" {
		events = append(events, s.Event)
	}
	for _, child := range s.Children {
		if child.Status == StatusAccepted || child.Status == StatusUndetermined {
			events = child.appendEvents(events)
		}
	}
	return events
}

// CheckFeed verifies that read has exactly the events of the logged commits, in timestamp order. Events are unique.
func CheckFeed(transactions []*Transaction, read *FeedRead) error {
	indexes := map[string]int{}
	for index, change := range read.Changes {
		first := slices.Min(change.Events)
		if _, exists := indexes[first]; exists || index > 0 && change.Timestamp < read.Changes[index-1].Timestamp {
			return fmt.Errorf("%s violation: change %+v is repeated or out of order", ViolationFeed, change)
		}
		indexes[first] = index
	}
	for _, transaction := range transactions {
		expected := slices.DeleteFunc(transaction.ListEvents(), func(event string) bool { return !read.SelectsEvent(event) })
		if transaction.LoggedTimestamp == 0 && transaction.Outcome != OutcomeCommitted || len(expected) == 0 {
			continue
		}
		slices.Sort(expected)
		index, exists := indexes[expected[0]]
		delete(indexes, expected[0])
		if !exists {
			index = len(read.Changes)
		} else if change := read.Changes[index]; change.Timestamp != transaction.LoggedTimestamp ||
			!slices.Equal(slices.Sorted(slices.Values(change.Events)), expected) {
			return newViolation(ViolationFeed, transaction, "the change is %+v, expected the events %q", change, expected)
		}
		if read.isLate(transaction, index) {
			return newViolation(ViolationFeed, transaction, "the events %q are not among the first %d changes", expected, index)
		}
	}
	for _, change := range read.Changes {
		if _, isUnmatched := indexes[slices.Min(change.Events)]; isUnmatched {
			return fmt.Errorf("%s violation: change %+v belongs to no commit", ViolationFeed, change)
		}
	}
	return nil
}

// isLate reports whether the change of transaction had to precede index.
func (r *FeedRead) isLate(transaction *Transaction, index int) bool {
	count, timestamp := len(r.Changes), transaction.LoggedTimestamp
	switch {
	case index < count:
	case timestamp <= r.ExpiredThrough && r.ExpiredThrough != 0 && (count == 0 || timestamp < r.Changes[0].Timestamp):
		return false
	case r.IsFinal, count > 0 && timestamp < r.Changes[count-1].Timestamp:
		return true
	}
	return slices.ContainsFunc(r.Ends, func(end FeedEnd) bool {
		return cmp.Or(transaction.Logged, transaction.Acknowledged) < end.Requested && end.ChangeCount <= index
	})
}
