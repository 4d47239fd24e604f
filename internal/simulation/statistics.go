package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Statistics counts what one or more simulations executed and checked.
type Statistics struct {
	Seeds         uint64
	SimulatedTime time.Duration
	Events        uint64
	// Variants counts seeds by orphan elimination variant, and Faults counts injected faults by kind.
	Variants, Faults map[string]uint64
	// TopologyChanges counts the committed changes by kind.
	TopologyChanges map[string]uint64
	// RelayedFrames counts the frames that the last process of each node has forwarded.
	Frames, RelayedFrames uint64
	// Transactions counts the attempts that started. Commits includes those whose clients did not learn the outcome.
	Transactions, Commits, AcknowledgedCommits, UnknownOutcomes uint64
	// RecordedErrors counts the commits whose client received a recorded error.
	RecordedErrors uint64
	// RequiredFailures counts the required Adds that were out of bounds.
	RequiredFailures uint64
	// Reads counts the results of Get and Add, and AbortedReads those in activities that did not commit.
	Reads, AbortedReads uint64
	// OrphanReads counts the results that an activity received after one of its ancestors had ended.
	OrphanReads uint64
	// QueryPages counts the pages of ranges and of the index.
	QueryPages uint64
	// Views counts the checked views of snapshots and of activities that did not commit. ReorderedViews
	// counts those that need another serial order than that of the commit timestamps.
	Views, ReorderedViews uint64
	// FreshViews counts the answers of snapshots that had to be fresh, and RepeatedSnapshots their additional runs.
	FreshViews, RepeatedSnapshots uint64
	// LocalSnapshots counts the quotes that their nodes answered from copies alone.
	LocalSnapshots uint64
	// FeedChanges counts the changes that consumers received, and ExpiredCursors their restarts.
	FeedChanges, ExpiredCursors uint64
	// ChildEvents counts the cancellations, rejected outputs and deadlocks of children by kind.
	ChildEvents map[string]uint64
}

// Add adds other to s.
func (s *Statistics) Add(other *Statistics) {
	s.Seeds += other.Seeds
	s.SimulatedTime += other.SimulatedTime
	s.Events += other.Events
	s.Variants = addCounts(s.Variants, other.Variants)
	s.Faults = addCounts(s.Faults, other.Faults)
	s.TopologyChanges = addCounts(s.TopologyChanges, other.TopologyChanges)
	s.Frames += other.Frames
	s.RelayedFrames += other.RelayedFrames
	s.Transactions += other.Transactions
	s.Commits += other.Commits
	s.AcknowledgedCommits += other.AcknowledgedCommits
	s.UnknownOutcomes += other.UnknownOutcomes
	s.RecordedErrors += other.RecordedErrors
	s.RequiredFailures += other.RequiredFailures
	s.Reads += other.Reads
	s.AbortedReads += other.AbortedReads
	s.OrphanReads += other.OrphanReads
	s.QueryPages += other.QueryPages
	s.Views += other.Views
	s.ReorderedViews += other.ReorderedViews
	s.FreshViews += other.FreshViews
	s.RepeatedSnapshots += other.RepeatedSnapshots
	s.LocalSnapshots += other.LocalSnapshots
	s.FeedChanges += other.FeedChanges
	s.ExpiredCursors += other.ExpiredCursors
	s.ChildEvents = addCounts(s.ChildEvents, other.ChildEvents)
}

func addCounts(total, counts map[string]uint64) map[string]uint64 {
	if total == nil {
		total = map[string]uint64{}
	}
	for name, count := range counts {
		total[name] += count
	}
	return total
}

// String formats the statistics as lines of text.
func (s *Statistics) String() string {
	return fmt.Sprintf(`seeds:          %d (%s)
simulated time: %s (%d events, %d frames, %d forwarded by relays)
faults:         %s
topology:       %s
transactions:   %d (%d committed, %d with a recorded error, %d with an unknown outcome)
reads:          %d (%d in aborted activities, %d results received by orphans, %d required failures)
views:          %d (%d in another serial order)
fresh answers:  %d (%d repeated runs)
local answers:  %d
feed changes:   %d (%d expired cursors)
children:       %s`,
		s.Seeds, formatCounts(s.Variants), s.SimulatedTime.Round(time.Second), s.Events, s.Frames, s.RelayedFrames,
		formatCounts(s.Faults), formatCounts(s.TopologyChanges),
		s.Transactions, s.Commits, s.RecordedErrors, s.UnknownOutcomes, s.Reads, s.AbortedReads, s.OrphanReads, s.RequiredFailures,
		s.Views, s.ReorderedViews,
		s.FreshViews, s.RepeatedSnapshots, s.LocalSnapshots, s.FeedChanges, s.ExpiredCursors, formatCounts(s.ChildEvents))
}

func formatCounts(counts map[string]uint64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s=%d", name, counts[name]))
	}
	return strings.Join(parts, " ")
}
