package relay

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// revisionInterval separates the copies of the revisions to one neighbour.
	revisionInterval = 200 * time.Millisecond
	// A revised relay greets each node of its site that has not probed it for greetingInterval. That node may know only dead relays.
	greetingInterval = 2 * time.Second
	// A machine's idle cores are measured over loadPeriod or longer. A result older than maxLoadAge does not count.
	loadPeriod, maxLoadAge = 900 * time.Millisecond, 3 * time.Second
)

// MachineLoad describes the machine of a node.
type MachineLoad struct {
	// CoreCount is 0 if the load is unknown.
	CoreCount int
	// IdleTime is the sum over the cores since any fixed moment. It omits the time that a hypervisor has withheld.
	IdleTime time.Duration
}

// loadMeter derives the idle cores of a neighbour's machine from its replies. Its times are local.
type loadMeter struct {
	last       MachineLoad
	receivedAt time.Duration
	// idleCores is valid if isMeasured.
	idleCores  float64
	isMeasured bool
}

func (m *loadMeter) recordLoad(now time.Duration, load MachineLoad) {
	period := now - m.receivedAt
	if m.receivedAt != 0 && period < loadPeriod {
		return
	}
	m.isMeasured = m.receivedAt != 0 && period <= maxLoadAge && load.IdleTime >= m.last.IdleTime
	if m.isMeasured {
		m.idleCores = min(float64(load.IdleTime-m.last.IdleTime)/float64(period), float64(load.CoreCount))
	}
	m.last, m.receivedAt = load, now
}

// encodeLoad writes the machine's load for a planner, and otherwise an unknown one.
func (r *Router) encodeLoad(w *wire.Writer, n *neighbour) {
	var load MachineLoad
	if r.config.ReadMachineLoad != nil && slices.Contains(r.planners, n.id) {
		load = r.config.ReadMachineLoad()
	}
	w.PutCount(load.CoreCount)
	w.PutUint(uint64(load.IdleTime.Milliseconds()))
}

func decodeLoad(reader *wire.Reader) MachineLoad {
	return MachineLoad{CoreCount: int(reader.GetUint32()), IdleTime: time.Duration(reader.GetUint()) * time.Millisecond}
}

// encodeRevisions writes the digest, and the revisions if n has sent another digest.
func (r *Router) encodeRevisions(w *wire.Writer, n *neighbour) {
	w.PutUint32(r.revisions.GetDigest())
	var encoded []byte
	if n.needsRevisions {
		n.needsRevisions, encoded = false, r.revisions.GetEncoded()
	}
	w.PutBytes(encoded)
}

// mergeRevisions reads the result of encodeRevisions. The next Flush adopts them.
func (r *Router) mergeRevisions(reader *wire.Reader, n *neighbour, now time.Duration) {
	digest, encoded := reader.GetUint32(), reader.GetBytes()
	if reader.Err != nil || r.isDenylisted(n.id) {
		return
	}
	r.revisions.Merge(encoded)
	if digest != r.revisions.GetDigest() && n.revisionTicker.Fire(now, revisionInterval) {
		n.needsRevisions = true
		r.scheduleBundle(n)
	}
}

// listPlanners returns the preferred leaders of the site's coordinators. They send most of its frames.
func (r *Router) listPlanners() (planners []ident.NodeID) {
	layout := r.config.Topology
	for _, group := range layout.Sites[r.site].Coordinators {
		if id := layout.GetGroup(group).Replicas[0]; layout.GetNode(id).Site == r.site && !slices.Contains(planners, id) {
			planners = append(planners, id)
		}
	}
	return planners
}

// updatePlanners follows each change of the topology.
func (r *Router) updatePlanners() {
	previousRank := slices.Index(r.planners, r.config.Self)
	r.planners = r.listPlanners()
	switch rank := slices.Index(r.planners, r.config.Self); {
	case rank < 0 || !r.config.RevisesPlan || !r.HasRelays():
		r.planner = nil
		r.setCandidates(nil)
	case r.planner == nil || rank != previousRank:
		r.planner = siteplan.NewPlanner(rank, r.config.GetElapsed())
	}
}

// setCandidates starts to probe ids, and stops probing the earlier candidates.
func (r *Router) setCandidates(ids []ident.NodeID) {
	for _, n := range r.candidates {
		if n.isCandidate = slices.Contains(ids, n.id); !n.isCandidate && !n.isProbed {
			n.probe = hopProbe{}
		}
	}
	r.candidates = r.candidates[:0]
	for _, id := range ids {
		n := r.getNeighbour(id)
		n.isCandidate, r.candidates = true, append(r.candidates, n)
	}
}

// runPlanning revises the relays of this node's site, and adopts all revisions.
func (r *Router) runPlanning(now time.Duration) {
	if r.planner != nil && r.planTicker.Fire(now, siteplan.PlanInterval) {
		r.advancePlanner(now)
	}
	if r.revisions.GetDigest() != r.adoptedDigest {
		r.adoptPlan()
		r.updateDirectPeers()
	}
	if len(r.partners) > 0 && r.revisions.HasSite(r.site) && r.greetingTicker.Fire(now, greetingInterval) {
		for _, id := range r.config.Topology.Sites[r.site].Nodes {
			if n := r.getNeighbour(id); id != r.config.Self && now-n.owedSince > greetingInterval {
				r.scheduleBundle(n)
			}
		}
	}
}

func (r *Router) advancePlanner(now time.Duration) {
	layout, relayIDs := r.config.Topology, r.plan.GetRelays(r.site)
	candidateIDs := slices.DeleteFunc(r.plan.ListCandidates(layout, r.site), func(id ident.NodeID) bool { return id == r.config.Self })
	observeNodes := func(ids []ident.NodeID) (observations []siteplan.Observation) {
		for _, id := range ids {
			observations = append(observations, r.observeNode(id, now))
		}
		return observations
	}
	next, reason := r.planner.Advance(now, observeNodes(relayIDs), observeNodes(candidateIDs))
	if !r.planner.IsSurveying() {
		candidateIDs = nil
	}
	r.setCandidates(candidateIDs)
	if next != nil {
		r.revisions.Revise(r.site, r.config.Self, next)
		r.config.Logger.Info("the relays of the site change", "reason", reason, "from", r.formatNodes(relayIDs), "to", r.formatNodes(next))
	}
}

func (r *Router) formatNodes(ids []ident.NodeID) string {
	var names []string
	for _, id := range ids {
		names = append(names, r.config.Topology.GetNode(id).Name)
	}
	return fmt.Sprint(names)
}

func (r *Router) observeNode(id ident.NodeID, now time.Duration) siteplan.Observation {
	o := siteplan.Observation{Node: id}
	o.IsCoordinating = slices.ContainsFunc(r.planners, func(planner ident.NodeID) bool { return r.config.Topology.SharesMachine(planner, id) })
	if id == r.config.Self {
		return o
	}
	n := r.neighbours[id]
	if n == nil {
		o.IsSilent = true
		return o
	}
	o.Delay = n.getDelay(now)
	o.IsAvoided = r.lacksPathsToMostSites(id, (*pathState).isFast)
	o.IsCutOff = r.lacksPathsToMostSites(id, func(path *pathState) bool { return !path.isSilent() })
	o.IsSilent = o.Delay >= silentDelay
	if n.load.isMeasured && now-n.load.receivedAt <= maxLoadAge {
		o.CoreCount, o.IdleCores = n.load.last.CoreCount, n.load.idleCores
	}
	return o
}

// lacksPathsToMostSites reports that most of the reachable sites with a path through egress have no such path with isUsable.
// The failure of a relay elsewhere concerns only one site.
func (r *Router) lacksPathsToMostSites(egress ident.NodeID, isUsable func(*pathState) bool) bool {
	siteCount, avoidingCount := 0, 0
	for _, s := range r.selectors {
		if s == nil || s.silentSince != 0 || !slices.ContainsFunc(s.getRegularPaths(), func(path pathState) bool { return path.Egress == egress }) {
			continue
		}
		siteCount++
		if !slices.ContainsFunc(s.getRegularPaths(), func(path pathState) bool { return path.Egress == egress && isUsable(&path) }) {
			avoidingCount++
		}
	}
	return 2*avoidingCount > siteCount
}
