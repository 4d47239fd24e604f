package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// A source leaves a path that has been slowMargin slower than another for slowTimeout. Long delays vary more, so the margin is
	// at least a quarter of the lowest one.
	slowMargin, slowTimeout = 25 * time.Millisecond, 100 * time.Millisecond
	// It returns after minPenalty, which doubles up to maxPenalty while the path fails again within maxPenalty.
	minPenalty, maxPenalty = 2 * time.Second, 32 * time.Second
	// retirementTimeout covers the spread of a new plan, and the connections of its paths.
	retirementTimeout = 2 * time.Second
	// Frames take a standby path once all others have been silent for standbyDelay. A standby usually leads a shard too.
	standbyDelay = 200 * time.Millisecond
)

// directPath has no relay.
var directPath siteplan.Path

// penalty is the time for which a source avoids a path that it has left.
type penalty struct{ duration, until time.Duration }

func (p *penalty) start(now time.Duration) {
	if now > p.until+maxPenalty {
		p.duration = 0
	}
	p.duration = min(max(2*p.duration, minPenalty), maxPenalty)
	p.until = now + p.duration
}

// pathState is a source's knowledge of one path. Its times are local.
type pathState struct {
	siteplan.Path
	// reportedDelay is the part of delay between the two relays.
	reportedDelay, delay time.Duration
	// slowSince, unless 0, is the time from which delay has exceeded the lowest one by slowMargin.
	slowSince time.Duration
	// hasWorked is false while the path's connections are still being made.
	hasWorked bool
	penalty   penalty
}

func (p *pathState) isSilent() bool { return p.delay >= silentDelay }

func (p *pathState) isFast() bool { return !p.isSilent() && p.slowSince == 0 }

// selector selects this node's path to one site.
type selector struct {
	// paths has regularCount paths between relays, and then the standby paths.
	paths                       []pathState
	regularCount, selectedIndex int
	// silentSince, unless 0, is the local time from which every regular path has been silent.
	silentSince time.Duration
	// lastDelay is that of the last selected path that was not silent.
	lastDelay time.Duration
	// retired, unless it is directPath, is the selected path of an earlier plan. Frames stay on it until one of paths works,
	// or until the local time retiredUntil.
	retired      siteplan.Path
	retiredUntil time.Duration
	// hasRoutes reports that a node of the site may have a route.
	hasRoutes bool
}

// setPaths replaces the paths to a site.
func (s *selector) setPaths(now time.Duration, regularPaths, standbyPaths []siteplan.Path) {
	paths := slices.Concat(regularPaths, standbyPaths)
	var selected siteplan.Path
	if len(s.paths) > 0 {
		selected = cmp.Or(s.retired, s.paths[s.selectedIndex].Path)
	}
	states := make([]pathState, len(paths))
	for index, path := range paths {
		states[index] = pathState{Path: path, reportedDelay: silentDelay, delay: silentDelay}
		if previousIndex := s.findPath(path); previousIndex >= 0 {
			states[index] = s.paths[previousIndex]
		}
	}
	s.paths, s.regularCount, s.hasRoutes = states, len(regularPaths), true
	switch index := s.findPath(selected); {
	case index >= 0:
		s.selectedIndex, s.retired = index, directPath
	case s.retired == directPath:
		s.selectedIndex, s.retired, s.retiredUntil = 0, selected, now+retirementTimeout
	default:
		s.selectedIndex = 0
	}
}

func (s *selector) getRegularPaths() []pathState { return s.paths[:s.regularCount] }

func (s *selector) findPath(path siteplan.Path) int {
	return slices.IndexFunc(s.paths, func(state pathState) bool { return state.Path == path })
}

func (s *selector) recordReport(egress, ingress ident.NodeID, delay time.Duration) {
	if index := s.findPath(siteplan.Path{Egress: egress, Ingress: ingress}); index >= 0 {
		s.paths[index].reportedDelay = delay
	}
}

// isUsable holds for a path that is not silent.
func (s *selector) isUsable(path siteplan.Path) bool {
	index := s.findPath(path)
	return index >= 0 && !s.paths[index].isSilent()
}

func (s *selector) getPath() siteplan.Path {
	return cmp.Or(s.retired, s.paths[s.selectedIndex].Path)
}

// selectPath requires the current delay of each path. It prefers the first fast path without a penalty, so that
// the load stays spread over the relays.
func (s *selector) selectPath(now time.Duration) {
	eligible := s.getRegularPaths()
	lowestDelay := getLowestDelay(eligible)
	if s.retired != directPath && lowestDelay == silentDelay && now < s.retiredUntil {
		return
	}
	if s.retired = directPath; lowestDelay < silentDelay {
		s.silentSince = 0
	} else if s.silentSince = cmp.Or(s.silentSince, now); now-s.silentSince >= standbyDelay {
		eligible, lowestDelay = s.paths, getLowestDelay(s.paths)
	}
	if lowestDelay == silentDelay {
		return
	}
	for index := range s.paths {
		path := &s.paths[index]
		path.hasWorked = path.hasWorked || !path.isSilent()
		if path.delay < lowestDelay+max(slowMargin, lowestDelay/4) {
			path.slowSince = 0
		} else {
			path.slowSince = cmp.Or(path.slowSince, now)
		}
	}
	current := &s.paths[s.selectedIndex]
	hasFailed := current.isSilent() || current.slowSince != 0 && now-current.slowSince >= slowTimeout
	next := slices.IndexFunc(eligible, func(path pathState) bool { return path.isFast() && now >= path.penalty.until })
	if hasFailed && current.hasWorked {
		current.penalty.start(now)
	}
	switch {
	case hasFailed && next < 0:
		s.selectedIndex = slices.IndexFunc(eligible, func(path pathState) bool { return path.delay == lowestDelay })
	case hasFailed, next >= 0 && next < s.selectedIndex:
		s.selectedIndex = next
	}
	s.lastDelay = s.paths[s.selectedIndex].delay
}

func getLowestDelay(paths []pathState) time.Duration {
	lowestDelay := silentDelay
	for index := range paths {
		lowestDelay = min(lowestDelay, paths[index].delay)
	}
	return lowestDelay
}

// getNextPath returns the path after previous that is not silent. The standby paths follow all regular ones, because a
// destination may have lost all relays of its site. If previous is silent, the destination is not at fault.
func (s *selector) getNextPath(previous siteplan.Path) siteplan.Path {
	if !s.isUsable(previous) {
		return s.getPath()
	}
	first := min(s.selectedIndex, s.regularCount)
	cycle := slices.Concat(s.paths[first:s.regularCount], s.paths[:first], s.paths[s.regularCount:])
	cycle = slices.DeleteFunc(cycle, func(path pathState) bool { return path.isSilent() })
	return cycle[(slices.IndexFunc(cycle, func(path pathState) bool { return path.Path == previous })+1)%len(cycle)].Path
}
