package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
)

// The values of --fault in the scenario double-fault.
const (
	faultRestartOne = "restart-one"
	faultRestartAll = "restart-all"
)

const (
	// deathStart is the first fault, as a fraction of the measured period.
	deathStart = 0.1
	// The restart follows the first fault after shortDowntime. The groups replace the node within longDowntime.
	shortDowntime, longDowntime = 5 * time.Second, 90 * time.Second

	requiredServiceTime, goalServiceTime = 10 * time.Second, 3 * time.Second
	// serviceTimeout bounds the wait for the groups, after which the dead node returns.
	serviceTimeout = 2 * requiredServiceTime
)

// planDoubleFault kills a node, and later restarts another voter of its groups, or all other nodes.
func planDoubleFault(r *run) error {
	if !r.bed.IsLocal() {
		return errors.New("--scenario double-fault needs the command's own cluster, and cannot be combined with --url")
	}
	details, dead := r.addDetails(), r.bed.GetEntryNodes(r.faultSite)[0]
	details.Fault, r.plan.affectedSites = r.fault, []int{r.faultSite}
	restarted, restartAt := r.listRestartedNodes(dead), r.getTime(deathStart)+shortDowntime
	if r.fault == faultRestartAll {
		restartAt += longDowntime - shortDowntime
	}
	if restartAt+requiredServiceTime > r.getTime(1) {
		return fmt.Errorf("--duration %v is too short for --fault %s, which needs %v after the first tenth",
			r.duration, r.fault, restartAt-r.getTime(deathStart)+requiredServiceTime)
	}
	var serviceTime *float64
	r.plan.runScript = func(ctx context.Context) (err error) {
		if err := r.waitUntil(ctx, r.getTime(deathStart)); err != nil {
			return err
		}
		r.recordEvent("kill %s", r.bed.Nodes[dead].Name)
		defer func() {
			r.recordEvent("restore %s", r.bed.Nodes[dead].Name)
			err = errors.Join(err, r.bed.RestartNodes([]int{dead}))
		}()
		if err := errors.Join(r.bed.KillNodes([]int{dead}), r.waitUntil(ctx, restartAt)); err != nil {
			return err
		}
		if serviceTime, err = r.measureRestart(ctx, restarted); err != nil {
			return err
		}
		return r.waitUntil(ctx, r.getTime(1))
	}
	r.plan.evaluateResults = func(timelines measure.Timelines) {
		bookings, end := timelines.Bookings, r.getTime(1)
		details.BaselineGoodput, details.DisturbedGoodput = bookings.GetGoodput(r.getTime(0), r.getTime(deathStart)), bookings.GetGoodput(restartAt, end)
		r.describeDisturbance(timelines, restartAt, end)
		details.addTimeCriteria("every group serves", serviceTime, requiredServiceTime, goalServiceTime)
	}
	return nil
}

func (r *run) listRestartedNodes(dead int) (indexes []int) {
	if r.fault == faultRestartOne {
		return []int{r.bed.FindOtherVoter(dead)}
	}
	for index := range r.bed.Nodes {
		if index != dead {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// measureRestart returns the seconds from the kill of the nodes until every group serves, or nil after serviceTimeout.
func (r *run) measureRestart(ctx context.Context, indexes []int) (*float64, error) {
	r.recordEvent("kill and restart %d of the other nodes", len(indexes))
	start := time.Now()
	if err := errors.Join(r.bed.KillNodes(indexes), r.bed.RestartNodes(indexes)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, serviceTimeout)
	defer cancel()
	if isServing := r.bed.WaitUntilGroupsServe(ctx, indexes); !isServing {
		return nil, nil
	}
	r.recordEvent("every group serves")
	return new(time.Since(start).Round(time.Millisecond).Seconds()), nil
}
