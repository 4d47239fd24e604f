package verify

import (
	"slices"
	"sort"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// minCheckedStaleness is the lowest maximum staleness that holds in real time. A lower one holds on the node's clock.
const minCheckedStaleness = 500 * time.Millisecond

// isStalenessPromised reports whether the quote op must have the commits from before its maximum staleness.
func (c *checker) isStalenessPromised(op *operation) bool {
	isNear := func(fault interval) bool {
		return fault.start <= op.end && fault.end+c.header.Deadline >= op.start-op.maxStaleness
	}
	return op.maxStaleness == 0 || op.maxStaleness >= minCheckedStaleness && !slices.ContainsFunc(c.unmeasuredIntervals, isNear)
}

// checkFreshness requires each value of a quote to be one that its record had after every commit to it that any client
// had received before the quote's start minus its maximum staleness. A quote's timestamp may be below a commit to another record.
func (c *checker) checkFreshness() {
	acknowledgements := make([][]time.Duration, len(c.records))
	for _, op := range c.operations {
		if op.kind != history.OperationQuote || !c.isStalenessPromised(op) {
			continue
		}
		earliest := *op
		earliest.start -= op.maxStaleness
		for _, read := range op.reads {
			target := &c.records[read.record]
			if acknowledgements[read.record] == nil {
				acknowledgements[read.record] = c.listFirstAcknowledgements(target)
			}
			times := acknowledgements[read.record]
			requiredCount := sort.Search(len(times), func(index int) bool { return times[index] >= earliest.start })
			if target.countVersions(op.timestamp) >= requiredCount {
				// checkTimedAnswers has compared the value with a state that has those commits.
				continue
			}
			observed := requireEqual(read.record, read.amount)
			if _, isFound := c.findState(&earliest, observed); !isFound {
				c.addViolation(KindRealTime, op.line, "the quote says that %s, which omits %s, acknowledged %v before the quote started",
					c.formatCondition(observed), c.formatCommit(c.commits[target.versions[requiredCount-1].writer]), op.start-times[requiredCount-1])
			}
		}
	}
}

// listFirstAcknowledgements returns, for each version of target, the first acknowledgement of it or of a later one.
func (c *checker) listFirstAcknowledgements(target *record) []time.Duration {
	times, first := make([]time.Duration, len(target.versions)), neverTime
	for index, next := range slices.Backward(target.versions) {
		first = min(first, c.commits[next.writer].getAcknowledgement())
		times[index] = first
	}
	return times
}
