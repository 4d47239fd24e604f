package testbed

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

const (
	// pollInterval is the resolution of the cleanup times, unless a query of all nodes takes longer.
	pollInterval = 40 * time.Millisecond
	// confirmationPeriod is how long the orphans must stay absent. It covers calls that are still on
	// the network, and a new shard leader that does not report its locks yet.
	confirmationPeriod = time.Second
)

// Terms has, by coordinator ID, the last term whose transactions count as orphans.
type Terms map[uint32]uint64

// Holdings are what the transactions of some Terms hold in the whole cluster.
type Holdings struct {
	Roots      int64 `json:"roots"`
	Activities int64 `json:"activities"`
	// LockHolders counts (transaction, shard) pairs with locks, except the in-doubt ones.
	LockHolders int64 `json:"lock_holders"`
	InDoubt     int64 `json:"in_doubt"`
}

// GetCoordinatorTerms returns the current terms of a site's coordinators, and what they hold.
func (t *Testbed) GetCoordinatorTerms(ctx context.Context, site int) (Terms, Holdings, error) {
	statuses, _ := t.getStatuses(ctx)
	terms := Terms{}
	for _, status := range statuses {
		for _, replica := range status.GetReplicas() {
			if strings.HasPrefix(replica.Group, t.Sites[site]+coordinatorRole) {
				terms[replica.GroupId] = max(terms[replica.GroupId], replica.Term)
			}
		}
	}
	if len(terms) == 0 {
		return nil, Holdings{}, fmt.Errorf("no node reports a coordinator of site %s", t.Sites[site])
	}
	return terms, sumHoldings(statuses, terms), nil
}

func sumHoldings(statuses []*adminv1.NodeStatus, terms Terms) Holdings {
	var sum Holdings
	for _, status := range statuses {
		for _, usage := range status.GetCoordinators() {
			if lastTerm, isSelected := terms[usage.CoordinatorId]; isSelected && uint64(usage.Term) <= lastTerm {
				sum.Roots += usage.Roots
				sum.Activities += usage.Activities
				sum.LockHolders += usage.LockHolders - usage.InDoubt
				sum.InDoubt += usage.InDoubt
			}
		}
	}
	return sum
}

// Cleanup describes how orphans disappeared. A time is an upper bound in seconds after the fault, and
// nil if the event was not observed.
type Cleanup struct {
	LastLockRelease  *float64 `json:"last_lock_release_s"`
	LastActivityStop *float64 `json:"last_activity_stop_s"`
	// Remaining is the last observation. In-doubt intents stay until their coordinator is reachable.
	Remaining Holdings      `json:"remaining"`
	Timeline  []Observation `json:"timeline"`
}

// Observation is one poll of all nodes whose result differs from the previous one.
type Observation struct {
	Time float64 `json:"time_s"`
	Holdings
}

// WatchCleanup polls every live node, cut-off ones too, until the transactions of terms have neither
// locks nor activities, or until timeout has passed since faultTime.
func (t *Testbed) WatchCleanup(ctx context.Context, terms Terms, faultTime time.Time, timeout time.Duration) Cleanup {
	var cleanup Cleanup
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for ; ctx.Err() == nil && time.Since(faultTime) < timeout; <-ticker.C {
		statuses, isComplete := t.getStatuses(ctx)
		seconds := time.Since(faultTime).Round(time.Millisecond).Seconds()
		if isComplete && cleanup.addObservation(seconds, sumHoldings(statuses, terms), t.isEveryShardLed(statuses)) {
			break
		}
	}
	return cleanup
}

// addObservation returns true once the cleanup is confirmed. Only a leader reports a shard's locks,
// so a poll in which some shard has no leader does not show that they are gone.
func (c *Cleanup) addObservation(seconds float64, holdings Holdings, isEveryShardLed bool) bool {
	if len(c.Timeline) == 0 || holdings != c.Remaining {
		c.Timeline = append(c.Timeline, Observation{Time: seconds, Holdings: holdings})
	}
	c.Remaining = holdings
	isConfirmed := func(since **float64, isAbsent bool) bool {
		if !isAbsent {
			*since = nil
		} else if *since == nil {
			*since = &seconds
		}
		return isAbsent && seconds-**since >= confirmationPeriod.Seconds()
	}
	areLocksGone := isConfirmed(&c.LastLockRelease, holdings.LockHolders == 0 && isEveryShardLed)
	return isConfirmed(&c.LastActivityStop, holdings.Activities == 0) && areLocksGone
}

func (t *Testbed) isEveryShardLed(statuses []*adminv1.NodeStatus) bool {
	isLed := map[string]bool{}
	for _, status := range statuses {
		for _, replica := range status.GetReplicas() {
			isLed[replica.Group] = isLed[replica.Group] || replica.Leader == status.Name
		}
	}
	for group := range t.Replicas {
		if strings.Contains(group, shardRole) && !isLed[group] {
			return false
		}
	}
	return true
}
