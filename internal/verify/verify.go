package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// maxViolationsPerKind bounds Report.Violations, because one anomaly often contradicts many answers.
const maxViolationsPerKind = 3

// Kind names the promise that a Violation breaks.
type Kind string

// The violation kinds.
const (
	// KindSerializability is a commit that its position in the serial order does not allow.
	KindSerializability Kind = "serializability"
	// KindView is a quote, a rejection or an activity's view that no serial order explains.
	KindView Kind = "view"
	// KindRealTime is an answer that lacks an earlier acknowledged commit, or includes a later request.
	KindRealTime Kind = "real_time"
	// KindDurability is a final state that differs from the acknowledged commits.
	KindDurability Kind = "durability"
	// KindAtMostOnce is an ID that took effect twice, or an aborted transaction that took effect.
	KindAtMostOnce Kind = "at_most_once"
	// KindFinality is an answer or a final state that contradicts the rejection of its ID.
	KindFinality Kind = "finality"
	// KindCleanup is an activity or a lock that outlived the cleanup bound.
	KindCleanup Kind = "cleanup"
	// KindExpiry is a reservation that expired early or never, or that was confirmed after its deadline.
	KindExpiry Kind = "expiry"
)

// Violation is a counterexample. Line is the line of the history that contradicts the others.
type Violation struct {
	Kind    Kind   `json:"kind"`
	Line    int    `json:"line"`
	Message string `json:"message"`
}

// String formats the violation on one line.
func (v Violation) String() string {
	return fmt.Sprintf("%s violation at line %d: %s", v.Kind, v.Line, v.Message)
}

// Report is the result of a check.
type Report struct {
	IsVerified     bool        `json:"verified"`
	ViolationCount int         `json:"violation_count"`
	Violations     []Violation `json:"violations,omitempty"`

	OperationCount int `json:"operations"`
	FaultCount     int `json:"faults"`
	CommitCount    int `json:"commits"`
	// UntimedCommitCount counts the commits whose acknowledgement, and so whose timestamp, was lost.
	UntimedCommitCount int `json:"commits_without_timestamp"`
	// UncheckedWindowCount counts the choices of bookings that were cancelled before any answer named their berths.
	UncheckedWindowCount int `json:"unchecked_windows"`
	QuoteCount           int `json:"quotes"`
	RejectionCount       int `json:"rejections"`
	// GroupCount counts the groups of bookings with a reservation, which have all amendments and expiries.
	GroupCount     int `json:"groups"`
	AmendmentCount int `json:"amendments"`
	ExpiryCount    int `json:"expiries"`
	// ArchivedCount counts the archived bookings, and ExpiredIDCount the late repeats that got id_expired.
	ArchivedCount  int `json:"archived"`
	ExpiredIDCount int `json:"expired_ids"`
	// ChangeCount counts the changes that the consumers of the feed received.
	ChangeCount int `json:"feed_changes"`

	ProbeTransactionCount int `json:"probe_transactions"`
	ViewCount             int `json:"views"`
	// AbortedViewCount counts the views in transactions that were not acknowledged.
	AbortedViewCount int `json:"aborted_views"`
	// OrphanViewCount counts the views of activities that still ran after their root or its client's request had ended.
	OrphanViewCount int `json:"orphan_views"`
	// RefusalCount counts the operations that cancelled activities tried in vain.
	RefusalCount int `json:"refused_operations"`
	// LockTestCount counts the probes that were tested for locks at the cleanup bound, and InDoubtCount
	// those that had an in-doubt intent.
	LockTestCount int `json:"lock_tests"`
	InDoubtCount  int `json:"in_doubt"`
	// MaxOrphanLifetime is the longest observed time in seconds from an abort to the cancellation of an
	// activity, outside clock faults.
	MaxOrphanLifetime float64 `json:"max_orphan_lifetime_s"`
	Duration          float64 `json:"duration_s"`
}

// checker holds one history.
type checker struct {
	report          Report
	violationCounts map[Kind]int
	header          *history.Header
	model
	operations  []*operation
	probes      map[int]*probe
	clockFaults []interval
	// unmeasuredIntervals has the clock faults other than pauses, during which a node may be wrong about an age.
	unmeasuredIntervals []interval
	groups              map[int]*lifecycleGroup
	wallClockFaults     []history.Entry
	feed                feed
	// holdsByWindow is nil until indexHolds.
	holdsByWindow map[recordID][]*operation
}

// interval is a period on the history's clock.
type interval struct{ start, end time.Duration }

func (c *checker) addViolation(kind Kind, line int, format string, arguments ...any) {
	c.report.ViolationCount++
	if c.violationCounts[kind]++; c.violationCounts[kind] <= maxViolationsPerKind {
		c.report.Violations = append(c.report.Violations, Violation{kind, line, fmt.Sprintf(format, arguments...)})
	}
}

// CheckFile is Check for the file at path.
func CheckFile(ctx context.Context, path string) (*Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // The file is only read.
	report, err := Check(ctx, file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return report, nil
}

// Check verifies a history. An error means that it is malformed or incomplete, not that a promise is broken.
func Check(ctx context.Context, reader io.Reader) (*Report, error) {
	start := time.Now()
	c := &checker{model: newModel(), probes: map[int]*probe{}, groups: map[int]*lifecycleGroup{}, violationCounts: map[Kind]int{}}
	if err := readEntries(ctx, reader, c.addEntry); err != nil {
		return nil, err
	}
	if c.header == nil {
		return nil, errors.New("the history is empty; write one with `fencetx bench --history FILE`")
	}
	if err := c.groupOperations(); err != nil {
		return nil, err
	}
	c.buildVersions(c.findCommits())
	c.checkTimedAnswers()
	c.checkUntimedAnswers()
	c.checkFinality()
	c.checkClientOrder()
	c.checkFreshness()
	c.checkProbes()
	if err := c.checkLifecycles(); err != nil {
		return nil, err
	}
	c.checkArchives()
	c.checkFeed()
	// A violation stands in a history that was cut short, but its absence does not.
	if err := c.checkCompleteness(); err != nil && c.report.ViolationCount == 0 {
		return nil, fmt.Errorf("the history is incomplete, as after an interrupted run: %w", err)
	}
	c.report.IsVerified, c.report.Duration = c.report.ViolationCount == 0, time.Since(start).Seconds()
	return &c.report, nil
}

// checkCompleteness requires the final state of everything that may have changed.
func (c *checker) checkCompleteness() error {
	if c.report.OperationCount == 0 {
		return errors.New("it has no operation")
	}
	for index := range c.records {
		if next := &c.records[index]; !next.hasFinalRead && len(next.versions)+len(next.untimed) > 0 {
			return fmt.Errorf("it has no final state of %s", next.name)
		}
	}
	for number, group := range c.groups {
		if !group.hasFinalState() {
			return fmt.Errorf("it has no final state of group %d", number)
		}
	}
	for number, next := range c.probes {
		if next.final == nil {
			return fmt.Errorf("it has no final state of probe %d", number)
		}
	}
	return c.feed.checkCompleteness()
}

// FormatText returns the report as lines of text.
func (r *Report) FormatText() string {
	lines := []string{
		fmt.Sprintf("verified: %t, %d operations and %d fault events in %.1f s", r.IsVerified, r.OperationCount, r.FaultCount, r.Duration),
		fmt.Sprintf("freight: %d commits (%d without a timestamp), %d quotes, %d rejections, %d windows unchecked, %d feed changes",
			r.CommitCount, r.UntimedCommitCount, r.QuoteCount, r.RejectionCount, r.UncheckedWindowCount, r.ChangeCount),
		"probes: none, so the views of procedures and the cleanup bound are unchecked; `bench --scenario faults` records them",
	}
	if r.ProbeTransactionCount > 0 {
		lines = append(lines[:2],
			fmt.Sprintf("probes: %d transactions, %d views (%d in failed transactions, %d of orphans), %d operations refused",
				r.ProbeTransactionCount, r.ViewCount, r.AbortedViewCount, r.OrphanViewCount, r.RefusalCount),
			fmt.Sprintf("cleanup: longest orphan %.2f s, %d lock tests (%d in doubt)", r.MaxOrphanLifetime, r.LockTestCount, r.InDoubtCount))
	}
	if r.GroupCount > 0 {
		lines = append(lines, fmt.Sprintf("reservations: %d groups, %d amendments, %d expiries, %d archived, %d repeats of expired IDs",
			r.GroupCount, r.AmendmentCount, r.ExpiryCount, r.ArchivedCount, r.ExpiredIDCount))
	}
	for _, violation := range r.Violations {
		lines = append(lines, violation.String())
	}
	return strings.Join(lines, "\n")
}
