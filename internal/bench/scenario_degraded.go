package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/server/pause"
)

// The values of --fault in slow-node and congestion.
const (
	faultSlowProcessor = "slow-processor"
	faultLinkDelay     = "link-delay"
	faultSlowDisk      = "slow-disk"
	faultCutLink       = "cut-link"
	faultStall         = "stall"
	faultSpike         = "spike"
)

const (
	slowRunTime, slowPauseTime   = 10 * time.Millisecond, 90 * time.Millisecond
	slowLinkDelay, slowDiskDelay = 250 * time.Millisecond, 250 * time.Millisecond
	goalSlowNodeRecovery         = time.Second
)

// disturbNode applies --fault to the first entry node of faultSite, or to that site, from start to end.
func (r *run) disturbNode(ctx context.Context, start, end time.Duration) error {
	if err := r.waitUntil(ctx, start); err != nil {
		return err
	}
	indexes := r.bed.GetEntryNodes(r.faultSite)[:1]
	if r.fault == faultCutOffSite {
		indexes = r.bed.GetSiteNodes(r.faultSite)
	}
	r.recordEvent("%s at %s until %.1f s", r.fault, r.bed.Nodes[indexes[0]].Name, end.Seconds())
	err := r.injectNodeFault(ctx, indexes, end-start)
	if err == nil {
		err = r.waitUntil(ctx, end)
	}
	// A stalled node answers only at the end of its stall.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), restoreTimeout+maxCongestionFault)
	defer cancel()
	return errors.Join(err, r.bed.HealNodes(ctx, indexes), r.bed.InjectResourceFault(ctx, indexes[0],
		&adminv1.InjectResourceFaultRequest{Pauses: &adminv1.PauseSchedule{}, WriteDelay: durationpb.New(0)}))
}

func (r *run) injectNodeFault(ctx context.Context, indexes []int, duration time.Duration) error {
	pauseNode := func(pauseTime time.Duration, count uint32) error {
		return r.bed.InjectResourceFault(ctx, indexes[0], &adminv1.InjectResourceFaultRequest{
			Pauses: &adminv1.PauseSchedule{RunTime: durationpb.New(slowRunTime), PauseTime: durationpb.New(pauseTime), Count: count}})
	}
	switch r.fault {
	case faultSlowProcessor:
		return pauseNode(slowPauseTime, uint32(duration/(slowRunTime+slowPauseTime)))
	case faultStall:
		return pauseNode(duration, 1)
	case faultSlowDisk:
		return r.bed.InjectResourceFault(ctx, indexes[0], &adminv1.InjectResourceFaultRequest{WriteDelay: durationpb.New(slowDiskDelay)})
	case faultLinkDelay:
		return r.bed.InjectLinkFault(ctx, indexes[0], &adminv1.InjectLinkFaultRequest{Delay: durationpb.New(slowLinkDelay)})
	case faultCutLink:
		peer := r.bed.Nodes[r.bed.GetEntryNodes(r.findRankedSite(1, len(r.bed.Sites)))[0]].Name
		r.recordEvent("the other end of the link is %s", peer)
		return r.bed.InjectLinkFault(ctx, indexes[0], &adminv1.InjectLinkFaultRequest{Peers: []string{peer}, DropOutbound: true, DropInbound: true})
	default:
		return r.bed.CutOffNodes(ctx, indexes)
	}
}

func planSlowNode(r *run) error {
	details, start, end := r.addDetails(), r.getTime(outageStart), r.getTime(outageEnd)
	if limit := pause.MaxCount * (slowRunTime + slowPauseTime); r.fault == faultSlowProcessor && end-start > limit {
		return fmt.Errorf("--fault %s lasts a third of --duration %v, which exceeds the limit %v", r.fault, r.duration, limit)
	}
	details.Fault, r.plan.affectedSites = r.fault, []int{r.faultSite}
	r.plan.runScript = func(ctx context.Context) error { return r.disturbNode(ctx, start, end) }
	r.plan.evaluateResults = func(timelines measure.Timelines) {
		details.BaselineGoodput = timelines.Bookings.GetGoodput(r.getTime(0), start)
		details.DisturbedGoodput = timelines.Bookings.GetGoodput(start, end)
		details.Recovery = findServiceRecovery(timelines, start, end)
		details.addHealthyCounts(timelines.Healthy.SumCounts(start, end))
		r.describeDisturbance(timelines, start, end)
		details.addCriterion(columnRequired, "no booking that avoids the site fails", details.HealthyAbortCount == 0,
			"%d of %d", details.HealthyAbortCount, details.HealthyCount)
		details.addTimeCriteria("service level back", details.Recovery, requiredRecovery, goalSlowNodeRecovery)
	}
	return nil
}

const (
	// The steps of congestion, as fractions of the measured period.
	linkLimitStart, congestionFaultStart = 0.25, 0.4
	maxCongestionFault                   = 10 * time.Second

	requiredCongestionRecovery, goalCongestionRecovery = 5 * time.Second, 2 * time.Second
)

func planCongestion(r *run) error {
	details, start := r.addDetails(), r.getTime(congestionFaultStart)
	end := start + cmp.Or(r.faultDuration, min(maxCongestionFault, r.duration/6))
	if end >= r.getTime(1) {
		return fmt.Errorf("--fault-duration %v leaves no time to recover in --duration %v", r.faultDuration, r.duration)
	}
	details.Fault = r.fault
	if r.fault == faultSpike {
		r.planSpike(start, end)
	} else {
		r.plan.affectedSites = []int{r.faultSite}
	}
	disturbCluster := func(ctx context.Context) error {
		if r.fault != faultSpike {
			return r.disturbNode(ctx, start, end)
		}
		return r.announceSpike(ctx, start, end)
	}
	r.plan.runScript = func(ctx context.Context) error {
		if r.linkHeadroom == 0 {
			return disturbCluster(ctx)
		}
		err := r.limitLinks(ctx)
		if err == nil {
			err = errors.Join(disturbCluster(ctx), r.waitUntil(ctx, r.getTime(1)))
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), restoreTimeout)
		defer cancel()
		return errors.Join(err, r.setByteRates(ctx, make([]uint64, len(r.bed.Nodes))))
	}
	r.plan.evaluateResults = func(timelines measure.Timelines) {
		bookings := timelines.Bookings
		details.BaselineGoodput, details.DisturbedGoodput = bookings.GetGoodput(r.getTime(0), start), bookings.GetGoodput(end, r.getTime(1))
		details.Recovery = findRecovery(bookings.IgnoreLatency(), end, r.getTime(1), recoveryRatio)
		details.addHealthyCounts(bookings.SumCounts(r.getTime(0), start-r.timeout))
		r.describeDisturbance(timelines, start, r.getTime(1))
		details.addTimeCriteria("90% of bookings answered", details.Recovery, requiredCongestionRecovery, goalCongestionRecovery)
		details.TimelyRecovery = findRecovery(bookings, end, r.getTime(1), recoveryRatio)
	}
	return nil
}

// limitLinks gives each node --link-headroom times the byte rate that it sends until linkLimitStart.
func (r *run) limitLinks(ctx context.Context) error {
	var loads [2][]*adminv1.GetLoadResponse
	for index, fraction := range [...]float64{0, linkLimitStart} {
		if err := r.waitUntil(ctx, r.getTime(fraction)); err != nil {
			return err
		}
		loads[index] = r.bed.GetLoads(ctx)
		if missing := slices.Index(loads[index], nil); missing >= 0 {
			return fmt.Errorf("node %s did not report the bytes that it sends", r.bed.Nodes[missing].Name)
		}
	}
	var byteRates []uint64
	for _, node := range newAttribution(r.bed.Nodes, loads[0], loads[1]).Nodes {
		byteRates = append(byteRates, uint64(r.linkHeadroom*float64(node.PeerBytes)/node.Duration))
	}
	r.recordEvent("limit each node to %v times its byte rate: %d to %d kB/s", r.linkHeadroom, slices.Min(byteRates)/1000, slices.Max(byteRates)/1000)
	return r.setByteRates(ctx, byteRates)
}

func (r *run) setByteRates(ctx context.Context, byteRates []uint64) error {
	var requests errgroup.Group
	for index, byteRate := range byteRates {
		requests.Go(func() error {
			return r.bed.InjectResourceFault(ctx, index, &adminv1.InjectResourceFaultRequest{PeerByteRate: &byteRate})
		})
	}
	return requests.Wait()
}
