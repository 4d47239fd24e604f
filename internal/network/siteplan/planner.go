package siteplan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// PlanInterval separates the calls of Planner.Advance.
	PlanInterval = 250 * time.Millisecond
	// A relay is replaced once its paths have been silent for outageTimeout more than they have worked. Each further planner
	// of a site waits for takeoverDelay longer, so it acts only if the earlier ones cannot.
	outageTimeout, takeoverDelay = 2 * time.Second, 3 * time.Second
	// avoidanceTimeout is outageTimeout for paths that are only slow. The sources have left those by themselves, and any
	// loaded machine is slow for some seconds (journal/bug-placement-changes-under-even-load.md).
	avoidanceTimeout = 20 * time.Second
	// A survey probes every machine of the site for at least surveyDuration. The first planner repeats it every surveyInterval.
	surveyDuration, surveyInterval = 1500 * time.Millisecond, 30 * time.Second
	// changeInterval separates a site's changes, because each opens new connections. A silent relay does not wait for it.
	changeInterval = 10 * time.Second
	// A relay that has never answered may start for startTimeout after its planner.
	startTimeout = time.Minute
	// A replaced relay is no candidate for exclusionPeriod.
	exclusionPeriod = time.Minute
	// A node is strained if its machine has fewer than minIdleCores, or if its replies take over maxDelay.
	minIdleCores, maxDelay = 0.2, 25 * time.Millisecond
	// A site gets another relay once most of its relays have been strained for growthDelay.
	growthDelay = 5 * time.Second
)

// Observation is what a planner has measured of one node of its site.
type Observation struct {
	Node ident.NodeID
	// IsSilent reports that the node does not answer probes, or has withdrawn. Otherwise Delay is their round trip.
	IsSilent bool
	Delay    time.Duration
	// IsAvoided reports a relay that the paths to most sites avoid, and IsCutOff that those paths are silent.
	IsAvoided, IsCutOff bool
	// CoreCount is that of the node's machine, or 0 if its load is unknown. IdleCores is the recent mean of its idle ones.
	CoreCount int
	IdleCores float64
	// IsCoordinating reports that the node's machine has the preferred leader of a coordinator.
	IsCoordinating bool
}

func (o Observation) isStrained() bool {
	return !o.IsSilent && (o.Delay > maxDelay || o.CoreCount > 0 && o.IdleCores < minIdleCores)
}

// hasSpareCapacity holds for a node that a share of the relays' work would not strain at once.
func (o Observation) hasSpareCapacity() bool {
	return !o.IsSilent && o.Delay <= maxDelay && (o.CoreCount == 0 || o.IdleCores >= 2*minIdleCores)
}

// isSmallerThan reports a machine with fewer cores than that of relay, and no more idle ones. Paths would avoid it too.
func (o Observation) isSmallerThan(relay Observation) bool {
	return o.CoreCount > 0 && o.CoreCount < relay.CoreCount && o.IdleCores <= relay.IdleCores
}

// compareCandidates orders the better candidate first. A coordinator's load grows with the relays', and so counts as one core.
func compareCandidates(left, right Observation) int {
	getScore := func(o Observation) float64 {
		if o.IsCoordinating {
			return o.IdleCores - 1
		}
		return o.IdleCores
	}
	return cmp.Compare(getScore(right), getScore(left))
}

// faultTime has the times for which a relay was out of service and was avoided, each less the time for which it was not.
type faultTime struct{ outage, avoidance time.Duration }

// Planner revises the relays of its node's site (journal/relay-planning.md). Its times are local.
type Planner struct {
	// rank is the node's index among the site's planners.
	rank       int
	faultTimes map[ident.NodeID]faultTime
	// hasAnswered has the relays that were not silent at some time since startedAt.
	hasAnswered   map[ident.NodeID]bool
	startedAt     time.Duration
	strainedTime  time.Duration
	excludedUntil map[ident.NodeID]time.Duration
	// surveySince, unless 0, is the start of the current survey.
	surveySince, nextSurveyAt time.Duration
	// relays is the list of the last Advance, which has applied since changedAt.
	relays    []ident.NodeID
	changedAt time.Duration
}

// NewPlanner returns the planner of the given rank, from 0.
func NewPlanner(rank int, now time.Duration) *Planner {
	return &Planner{rank: rank, faultTimes: map[ident.NodeID]faultTime{}, excludedUntil: map[ident.NodeID]time.Duration{},
		hasAnswered: map[ident.NodeID]bool{}, startedAt: now}
}

// IsSurveying reports that the caller must probe the candidates.
func (p *Planner) IsSurveying() bool { return p.surveySince != 0 }

// Advance returns the next relays of the site and the reason, or nil. candidates has one node of each machine without a relay.
func (p *Planner) Advance(now time.Duration, relays, candidates []Observation) (next []ident.NodeID, reason string) {
	isTroubled := p.recordRelays(now, relays)
	if len(candidates) == 0 || !isTroubled && (p.rank > 0 || now < p.nextSurveyAt) {
		p.surveySince = 0
		return nil, ""
	}
	// An isolated planner restarts its survey, because a candidate may answer again before the relays do.
	if p.surveySince == 0 || !slices.ContainsFunc(slices.Concat(relays, candidates), func(o Observation) bool { return !o.IsSilent }) {
		p.surveySince = now
	}
	if now-p.surveySince < surveyDuration {
		return nil, ""
	}
	p.nextSurveyAt = now + surveyInterval
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(o Observation) bool {
		return o.IsSilent || now < p.excludedUntil[o.Node]
	})
	slices.SortStableFunc(candidates, compareCandidates)
	index, candidate, reason := p.selectChange(now, relays, candidates)
	switch {
	case reason == "":
		return nil, ""
	case index == len(relays):
		return append(slices.Clone(p.relays), candidate), reason
	default:
		// The other relays keep their indexes, and so their paths.
		p.excludedUntil[relays[index].Node] = now + exclusionPeriod
		return slices.Replace(slices.Clone(p.relays), index, index+1, candidate), reason
	}
}

// recordRelays reports whether a change may soon be due.
func (p *Planner) recordRelays(now time.Duration, relays []Observation) (isTroubled bool) {
	if !slices.EqualFunc(p.relays, relays, func(id ident.NodeID, o Observation) bool { return id == o.Node }) {
		p.relays, p.changedAt, p.strainedTime = p.relays[:0], now, 0
		p.nextSurveyAt = now + changeInterval
		maps.DeleteFunc(p.faultTimes, func(id ident.NodeID, _ faultTime) bool {
			return !slices.ContainsFunc(relays, func(o Observation) bool { return o.Node == id })
		})
		for _, o := range relays {
			p.relays = append(p.relays, o.Node)
		}
	}
	strainedCount := 0
	for _, o := range relays {
		p.hasAnswered[o.Node] = p.hasAnswered[o.Node] || !o.IsSilent
		if times := p.faultTimes[o.Node]; p.hasAnswered[o.Node] || now-p.startedAt >= startTimeout {
			p.faultTimes[o.Node] = faultTime{outage: p.accumulateTime(times.outage, o.IsSilent || o.IsCutOff, outageTimeout),
				avoidance: p.accumulateTime(times.avoidance, o.IsSilent || o.IsAvoided, avoidanceTimeout)}
		}
		isTroubled = isTroubled || p.getRemainingTime(o.Node) <= surveyDuration
		if o.isStrained() {
			strainedCount++
		}
	}
	p.strainedTime = p.accumulateTime(p.strainedTime, 2*strainedCount > len(relays) && len(relays) < MaxRelaysPerSite, growthDelay)
	return isTroubled || p.strainedTime >= p.extendTimeout(growthDelay)-surveyDuration
}

// getRemainingTime returns the least time after which relay is replaced.
func (p *Planner) getRemainingTime(relay ident.NodeID) time.Duration {
	times := p.faultTimes[relay]
	return min(p.extendTimeout(outageTimeout)-times.outage, p.extendTimeout(avoidanceTimeout)-times.avoidance)
}

func (p *Planner) extendTimeout(timeout time.Duration) time.Duration {
	return timeout + time.Duration(p.rank)*takeoverDelay
}

// accumulateTime adds PlanInterval to total if isRising, up to the extended timeout, and otherwise subtracts it.
func (p *Planner) accumulateTime(total time.Duration, isRising bool, timeout time.Duration) time.Duration {
	if isRising {
		return min(total+PlanInterval, p.extendTimeout(timeout))
	}
	return max(total-PlanInterval, 0)
}

// selectChange returns the index that candidate takes among the relays. reason is empty without a change.
func (p *Planner) selectChange(now time.Duration, relays, candidates []Observation) (index int, candidate ident.NodeID, reason string) {
	isExpired := func(o Observation) bool { return p.getRemainingTime(o.Node) == 0 }
	spareIndex := slices.IndexFunc(candidates, Observation.hasSpareCapacity)
	if index = slices.IndexFunc(relays, func(o Observation) bool { return o.IsSilent && isExpired(o) }); index >= 0 && len(candidates) > 0 {
		return index, candidates[max(spareIndex, 0)].Node, "a relay is silent"
	}
	if spareIndex < 0 || now-p.changedAt < p.extendTimeout(changeInterval) {
		return 0, 0, ""
	}
	best := candidates[spareIndex]
	if index = slices.IndexFunc(relays, func(o Observation) bool { return isExpired(o) && !best.isSmallerThan(o) }); index >= 0 {
		return index, best.Node, "paths avoid a relay"
	}
	if p.strainedTime >= p.extendTimeout(growthDelay) {
		return len(relays), best.Node, "most relays are busy"
	}
	// The idle cores alone would move the relays between equal machines, because a relay's own work reduces them.
	index = slices.IndexFunc(relays, func(o Observation) bool {
		return o.CoreCount > 0 && 2*best.CoreCount >= 3*o.CoreCount && compareCandidates(best, o) < 0
	})
	if index >= 0 {
		return index, best.Node, "another machine has more cores"
	}
	return 0, 0, ""
}
