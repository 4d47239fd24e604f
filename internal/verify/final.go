package verify

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// hasFinalAnswers reports whether the release that wrote the history recorded its rejections.
func (c *checker) hasFinalAnswers() bool { return c.header.Version >= history.FinalAnswerVersion }

func (op *operation) isRejection() bool { return op.status == history.StatusRejected }

// isRejected reports whether an answer or a stored state says that the ID was rejected.
func (b *booking) isRejected() bool {
	return b.initialRejection != "" || b.final != nil && b.final.reason != "" || slices.ContainsFunc(b.operations, (*operation).isRejection)
}

// checkFinality requires every answer for a rejected ID, and its final state, to agree with the rejection.
func (c *checker) checkFinality() {
	for _, target := range c.bookings {
		if target == nil || !c.hasFinalAnswers() {
			continue
		}
		var first *operation
		for _, op := range target.operations {
			if op.isRejection() && (first == nil || op.end < first.end) {
				first = op
			}
		}
		if first != nil {
			c.checkAnswersAgainst(first)
		}
	}
}

func (c *checker) checkAnswersAgainst(rejection *operation) {
	target := rejection.booking
	report := func(op *operation, contradiction string) {
		c.addViolation(KindFinality, op.line, "%s was rejected at line %d (%s), but %s",
			c.records[target.id].name, rejection.line, rejection.reason, contradiction)
	}
	isRecorded := target.initialRejection != ""
	for _, op := range target.operations {
		switch {
		case op.hasBookingState(), op.status == history.StatusHeld && op.start > rejection.end:
			report(op, "the "+op.kind+" says that it is "+op.status)
		case !op.isRejection():
		case op.reason != rejection.reason || !op.content.isEqual(rejection.content):
			report(op, "this rejection has another reason or content")
		case op.isRepeat:
		case isRecorded:
			report(op, "two requests found the ID unused")
		default:
			isRecorded = true
		}
	}
	switch final := target.final; {
	case final == nil:
	case final.status != history.StatusAbsent:
		report(final, "it is finally "+final.status)
	case final.reason != rejection.reason:
		report(final, "the final state lacks that rejection")
	}
}

// checkReuseOfRejectedID requires that a request with other content can have recorded the rejection before reuse ended.
func (c *checker) checkReuseOfRejectedID(reuse *operation) {
	hasSource := reuse.booking.initialRejection != ""
	for _, op := range reuse.booking.operations {
		if op.content == nil || !op.isRejection() && (op.err == nil || op.err.Code != codeOutcomeUnknown) {
			continue
		}
		if reuse.content == nil || !op.content.isEqual(reuse.content) {
			hasSource = hasSource || op.start <= reuse.end
		} else if op.isRejection() {
			c.addViolation(KindFinality, reuse.line, "the %s failed with id_reused, but has the content that was rejected at line %d", reuse.kind, op.line)
			return
		}
	}
	if !hasSource {
		c.addViolation(KindFinality, reuse.line, "the %s failed with id_reused before any request with other content can have been rejected", reuse.kind)
	}
}

// findRejectionSource returns the request during which the inventory must justify the rejection op, or nil if
// another answer or the initial state does. A repeat reports what a request without an answer may have recorded.
func findRejectionSource(op *operation) *operation {
	if !op.isRepeat {
		return op
	}
	if op.booking.initialRejection != "" {
		return nil
	}
	source := *op
	for _, other := range op.booking.operations {
		switch {
		case other.isRejection() && !other.isRepeat:
			return nil
		case other.content != nil && (other.isRejection() || other.err != nil && other.err.Code == codeOutcomeUnknown):
			source.start, source.skipLocked = min(source.start, other.start), source.skipLocked || other.skipLocked
		}
	}
	return &source
}

// mayHaveSkipped reports whether a hold can have locked window during op (rule N2).
func (c *checker) mayHaveSkipped(op *operation, window recordID) bool {
	if !op.skipLocked || !c.hasFinalAnswers() {
		return op.skipLocked
	}
	if c.holdsByWindow == nil {
		c.indexHolds()
	}
	return slices.ContainsFunc(c.holdsByWindow[window], func(hold *operation) bool {
		isEarlierEnd := func(end *operation) bool {
			isEnd := end.kind == history.OperationAbortHold || end.kind == history.OperationCommitHold
			return isEnd && end.holdID == hold.holdID && end.err == nil && end.end < op.start
		}
		return hold.start <= op.end && !slices.ContainsFunc(hold.booking.operations, isEarlierEnd)
	})
}

func (c *checker) indexHolds() {
	c.holdsByWindow = map[recordID][]*operation{}
	for _, op := range c.operations {
		if op.kind == history.OperationHold {
			for _, window := range slices.Concat(op.content.choices...) {
				c.holdsByWindow[window] = append(c.holdsByWindow[window], op)
			}
		}
	}
}
