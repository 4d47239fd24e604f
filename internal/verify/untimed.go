package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

func describeAnswer(op *operation) string {
	switch {
	case op.kind == history.OperationFinal:
		return "final state"
	case op.timestamp != 0:
		return fmt.Sprintf("%s with timestamp %d", op.kind, op.timestamp)
	default:
		return op.kind
	}
}

// findState reports whether op can have observed a version that meets required. If not, versionCount is
// the latest state that op can have observed. Such a state has no commit that started after op ended.
// It has every commit that op's client had received before op started, and that of any client if op
// is a quote, a rejection, or reads only under locks.
func (c *checker) findState(op *operation, required condition) (versionCount int, isFound bool) {
	target := &c.records[required.record]
	versionCount = sort.Search(len(target.versions), func(index int) bool { return c.commits[target.versions[index].latestWriter].source.start > op.end })
	for count := versionCount; !target.isUnchecked; count-- {
		first, last := target.getTimestamps(count)
		if values := target.getValueRange(count, first, last, op.end, nil); required.overlapsRange(values.low, values.high) {
			break
		} else if count == 0 {
			return versionCount, false
		}
		writer := c.commits[target.versions[count-1].writer]
		if writer.getAcknowledgement() < op.start && (writer.source.client == op.client || op.kind == history.OperationCancel || op.status == history.StatusHeld ||
			op.kind == history.OperationQuote || op.isRejection() && c.hasFinalAnswers()) {
			return versionCount, false
		}
	}
	return versionCount, true
}

func (c *checker) requireState(op *operation, conditions ...condition) {
	for _, required := range conditions {
		if versionCount, isFound := c.findState(op, required); !isFound {
			c.addViolation(KindView, op.line, "the answer to the %s says that %s, but during the request it is %s",
				op.kind, c.formatCondition(required), c.formatVersion(required.record, versionCount))
		}
	}
}

// checkUntimedAnswers checks the answers that depend on data and have no timestamp.
func (c *checker) checkUntimedAnswers() {
	for _, op := range c.operations {
		switch {
		case op.status == history.StatusRejected:
			c.report.RejectionCount++
			if source := findRejectionSource(op); source != nil {
				c.checkRejection(source)
			}
		case op.status == history.StatusHeld:
			c.checkHold(op)
		case op.hasBookingState() && op.timestamp == 0:
			c.requireState(op, getStatusCondition(op))
		case op.err == nil:
		case op.err.Reason == reasonUnknownRecord:
			c.addViolation(KindDurability, op.line, "every record was loaded before the run, but the %s failed with: %s", op.kind, op.err.Message)
		case op.err.Reason == reasonBookingNotFound && op.booking != nil:
			c.requireState(op, requireEqual(op.booking.id, 0))
		case op.err.Reason != reasonIDReused || op.booking == nil:
		case c.hasFinalAnswers() && op.booking.isRejected():
			c.checkReuseOfRejectedID(op)
		default:
			c.requireState(op, requireAtLeast(op.booking.id, commitChange))
		}
	}
}

// sumDebits returns the total that a booking takes from a counter.
func sumDebits(request *content, id recordID) (total int64) {
	for _, debit := range request.debits {
		if debit.record == id {
			total += debit.amount
		}
	}
	return total
}

func (c *checker) checkHold(op *operation) {
	if !hasValidBerths(op.content, op.berths) {
		c.addViolation(KindView, op.line, "the hold does not have one of its choices for each berth")
		return
	}
	conditions := []condition{requireEqual(op.booking.id, 0)}
	for _, debit := range op.content.debits {
		conditions = append(conditions, requireAtLeast(debit.record, sumDebits(op.content, debit.record)))
	}
	for _, window := range op.berths {
		conditions = append(conditions, requireEqual(window, 0))
	}
	if !op.skipLocked {
		conditions = append(conditions, requireSkippedChoices(op.content, op.berths)...)
	}
	c.requireState(op, conditions...)
}

// checkRejection requires that the ID was unused, and that a record which the reason names was exhausted.
func (c *checker) checkRejection(op *operation) {
	c.requireState(op, requireEqual(op.booking.id, 0))
	isNamed := func(id recordID) bool {
		name := c.records[id].name
		return strings.Contains(op.reason, strconv.Quote(name.id)) && strings.Contains(op.reason, strconv.Quote(name.site))
	}
	evidence := "the reason names no record of the booking"
	isExhausted := func(required condition) bool {
		versionCount, isFound := c.findState(op, required)
		if !isFound {
			evidence = fmt.Sprintf("during the request %s is %s", c.records[required.record].name, c.formatVersion(required.record, versionCount))
		}
		return isFound
	}
	for _, debit := range op.content.debits {
		if isNamed(debit.record) && isExhausted(condition{debit.record, math.MinInt64, sumDebits(op.content, debit.record) - 1}) {
			return
		}
	}
	for index, choices := range op.content.choices {
		// An earlier request of the same booking may have taken a window.
		earlierChoices := slices.Concat(op.content.choices[:index]...)
		if !slices.ContainsFunc(choices, func(window recordID) bool {
			return !isNamed(window) || !c.mayHaveSkipped(op, window) && !slices.Contains(earlierChoices, window) && !isExhausted(requireAtLeast(window, 1))
		}) {
			return
		}
	}
	c.addViolation(KindView, op.line, "the %s was rejected (%s), but %s", op.kind, op.reason, evidence)
}

// checkClientOrder requires that a quote includes every commit and quote that its client had received.
func (c *checker) checkClientOrder() {
	answers := map[client][]*operation{}
	for _, op := range c.operations {
		if op.timestamp != 0 {
			answers[op.client] = append(answers[op.client], op)
		}
	}
	// newest has, for each prefix of a client's answers, the one with the highest timestamp.
	newest := map[client][]*operation{}
	for key, received := range answers {
		slices.SortFunc(received, func(left, right *operation) int { return cmp.Compare(left.end, right.end) })
		prefixes := slices.Clone(received)
		for index := 1; index < len(prefixes); index++ {
			if prefixes[index-1].timestamp > prefixes[index].timestamp {
				prefixes[index] = prefixes[index-1]
			}
		}
		newest[key] = prefixes
	}
	for _, op := range c.operations {
		if op.kind != history.OperationQuote || op.err != nil || op.maxStaleness > 0 {
			continue
		}
		received := answers[op.client]
		if count := sort.Search(len(received), func(index int) bool { return received[index].end >= op.start }); count > 0 {
			if earlier := newest[op.client][count-1]; earlier.timestamp > op.timestamp {
				c.addViolation(KindRealTime, op.line, "the quote has timestamp %d, but its client had received the %s at line %d", op.timestamp, describeAnswer(earlier), earlier.line)
			}
		}
	}
}
