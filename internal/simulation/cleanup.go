package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
)

// cleanupCheckInterval is the resolution with which the end of a transaction and of its locks is observed.
const cleanupCheckInterval = 50 * time.Millisecond

// cleanupChecker verifies that the activities of a finished transaction stop, and that its unprepared
// locks are released, within the cleanup bound.
type cleanupChecker struct {
	cluster *harness.Cluster
	faults  *injector
	// isEnabled reports that the bound is promised: the clocks are healthy and the variant is not lazy.
	isEnabled       bool
	isHybrid        bool
	bound, deadline time.Duration
	// transactions are those that may still hold locks, and activities the procedures that have not returned.
	transactions []*transaction
	activities   []*scope
	// topologyTransactions are not part of the history, and their locks are checked only at the end.
	topologyTransactions map[ident.TransactionID]bool
}

func (c *cleanupChecker) addTransaction(t *transaction) {
	if c.isEnabled {
		c.transactions = append(c.transactions, t)
	}
}

func (c *cleanupChecker) addActivity(s *scope) {
	if c.isEnabled {
		c.activities = append(c.activities, s)
	}
}

// endSession starts the bound of an interactive transaction whose client sends no more requests. It counts
// from the last renewal, except in the eager variant under faults, where it counts from the abort one deadline later.
func (c *cleanupChecker) endSession(t *transaction) {
	switch {
	case t.Outcome != history.OutcomeUnknown:
		t.endTime = c.cluster.GetTime()
	case c.faults.config.Weights == nil || c.isHybrid:
		t.endTime = t.lastRenewal
	default:
		t.endTime = t.lastRenewal + c.deadline
	}
}

// isOverdue reports whether the bound of t has passed. A paused node's fence clock stands still, which
// is a clock fault, so the bound starts again at the end of a pause.
func (c *cleanupChecker) isOverdue(t *transaction) bool {
	return c.isEnabled && t.endTime != 0 && c.faults.pausedCount == 0 && c.cluster.GetTime() > max(t.endTime, c.faults.lastResume)+c.bound
}

// checkPeriodically runs the checks now and then once per cleanupCheckInterval.
func (c *cleanupChecker) checkPeriodically() {
	if !c.isEnabled {
		return
	}
	c.cluster.Schedule(cleanupCheckInterval, c.checkPeriodically)
	for _, t := range c.transactions {
		if t.endTime == 0 && t.rootContext != nil && t.rootContext.Err() != nil {
			t.endTime = c.cluster.GetTime()
		}
	}
	c.activities = slices.DeleteFunc(c.activities, func(s *scope) bool { return s.step.Finished != 0 || s.isFenced() })
	for _, s := range c.activities {
		if c.isOverdue(s.transaction) {
			c.cluster.Failf("the activity that started at %d is not fenced %s after the end, at %s, of %s", s.step.Started, c.bound, s.transaction.endTime, s.transaction)
		}
	}
	previousCount := len(c.transactions)
	if c.transactions = slices.DeleteFunc(c.transactions, c.isOverdue); len(c.transactions) == previousCount {
		return
	}
	for _, node := range c.cluster.GetNodes() {
		// A fence clock omits the time for which its node was stopped, until it hears a node that was not.
		if node.IsRunning() && c.cluster.GetTime() > node.GetStartTime()+c.bound {
			c.checkLocks(node)
		}
	}
}

// checkLocks fails if node has more lock holders of a coordinator's term than the transactions within
// their bound can account for.
func (c *cleanupChecker) checkLocks(node *harness.Node) {
	status := node.GetEngine().GetStatus()
	for _, usage := range status.Coordinators {
		allowedCount := 0
		for id := range c.topologyTransactions {
			if id.Coordinator == usage.Coordinator && id.Term == usage.Term {
				allowedCount++
			}
		}
		for _, t := range c.transactions {
			if t.id.Coordinator != usage.Coordinator || t.id.Term != usage.Term {
				continue
			}
			for _, shard := range t.shards {
				for _, group := range status.Groups {
					// A split moves and forwards locks to its target.
					if c.faults.topology.IsSplitFrom(group.Group, shard) {
						allowedCount++
					}
				}
			}
		}
		if usage.LockHolders-usage.InDoubt > allowedCount {
			c.cluster.Failf("node %d has %+v, but only %d lock holders ended less than %s ago", node.GetID(), usage, allowedCount, c.bound)
		}
	}
}

// findLeak describes transaction state that one of nodes still holds, or returns "".
func findLeak(nodes []*harness.Node) string {
	for _, node := range nodes {
		status := node.GetEngine().GetStatus()
		if status.PendingDecisions > 0 || status.Revocations > 0 || slices.ContainsFunc(status.Coordinators, func(usage protocol.Usage) bool {
			return usage.Roots+usage.Activities+usage.LockHolders > 0
		}) {
			return fmt.Sprintf("node %d has pending_decisions=%d revocations=%d usage=%+v", node.GetID(), status.PendingDecisions, status.Revocations, status.Coordinators)
		}
	}
	return ""
}
