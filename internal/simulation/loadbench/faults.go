package loadbench

import (
	"math"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/steal"
	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// The values of Config.Target.
const (
	targetSite        = "site"
	targetCoordinator = "coordinator"
	targetRelay       = "relay"
	targetMachine     = "machine"
	// targetRelayNode spares the other nodes of the relay's machine.
	targetRelayNode = "relay-node"
)

var targets = []string{targetSite, targetCoordinator, targetRelay, targetRelayNode, targetMachine}

const (
	slowCycleTime = 100 * time.Millisecond
	slowLinkDelay = 250 * time.Millisecond
	clockStep     = 4 * time.Second
)

// faults has, for each value of Config.Fault, the function that disturbs nodes from now on for duration.
var faults = map[string]func(r *run, nodes []*harness.Node, duration time.Duration){
	"kill":       killNodes,
	"cut-off":    cutOffNodes,
	"pause":      pauseNodes,
	"slow-node":  slowDownNodes,
	"link-delay": delayLinks,
	"clock-step": stepClocks,
}

func killNodes(r *run, nodes []*harness.Node, duration time.Duration) {
	for _, node := range nodes {
		node.Crash(false)
		r.Schedule(duration, node.Start)
	}
}

// visitBoundaryLinks visits both directions of each link between one of nodes and another node.
func (c *cluster) visitBoundaryLinks(nodes []*harness.Node, visit func(*harness.Link)) {
	for _, other := range c.GetNodes() {
		if slices.Contains(nodes, other) {
			continue
		}
		for _, node := range nodes {
			visit(c.GetLink(node.GetID(), other.GetID()))
			visit(c.GetLink(other.GetID(), node.GetID()))
		}
	}
}

func cutOffNodes(r *run, nodes []*harness.Node, duration time.Duration) {
	r.visitBoundaryLinks(nodes, (*harness.Link).Cut)
	r.Schedule(duration, func() { r.visitBoundaryLinks(nodes, (*harness.Link).Restore) })
}

func delayLinks(r *run, nodes []*harness.Node, duration time.Duration) {
	r.visitBoundaryLinks(nodes, func(link *harness.Link) { link.Fault.ExtraDelay = slowLinkDelay })
	r.Schedule(duration, func() {
		r.visitBoundaryLinks(nodes, func(link *harness.Link) { link.Fault.ExtraDelay = 0 })
	})
}

// pauseNodes silences the nodes towards their peers and their clients, which notice after Config.FailureTimeout.
func pauseNodes(r *run, nodes []*harness.Node, duration time.Duration) {
	end := r.GetTime() + duration
	for _, node := range nodes {
		node.StallProcessor(duration)
		if entry := r.clients.endpoints[node.GetID()]; entry != nil && r.config.FailureTimeout < duration {
			r.Schedule(r.config.FailureTimeout, func() { entry.abandonCalls(end) })
		}
	}
}

func slowDownNodes(r *run, nodes []*harness.Node, duration time.Duration) {
	for _, node := range nodes {
		r.Schedule(duration, node.CycleProcessor(r.config.SlowRunTime, slowCycleTime-r.config.SlowRunTime))
	}
}

// stepClocks steps both clocks forward. Only the wall clock returns.
func stepClocks(r *run, nodes []*harness.Node, duration time.Duration) {
	for _, node := range nodes {
		node.GetClock().StepWall(clockStep)
		node.GetClock().StepMonotonic(clockStep)
		r.Schedule(duration, func() { node.GetClock().StepWall(-clockStep) })
	}
}

// listTargets returns the sets of machines of one site that Config.Target names.
func (r *run) listTargets(site int) (sets [][]*machine) {
	var ids []ident.NodeID
	switch count := r.config.MachinesPerSite; r.config.Target {
	case targetSite:
		return [][]*machine{r.machines[site*count : (site+1)*count]}
	case targetCoordinator:
		ids = r.listEntryNodes(site)
	case targetRelay, targetRelayNode:
		ids = siteplan.New(r.layout, r.config.Settings.MaxDirectMachines).GetRelays(site)
	default:
		ids = r.layout.Sites[site].Nodes
	}
	for _, id := range ids {
		selected := r.machines[r.machineIndexes[id]]
		if r.config.Target == targetRelayNode {
			selected = &machine{name: r.layout.GetNode(id).Name, site: site, nodes: []*harness.Node{r.GetNode(id)}}
		}
		if !slices.ContainsFunc(sets, func(set []*machine) bool { return set[0] == selected }) {
			sets = append(sets, []*machine{selected})
		}
	}
	return sets
}

func (r *run) selectFaultyMachines() []*machine {
	if r.config.TargetRatio == 0 {
		return r.listTargets(r.findBusiestSite())[0]
	}
	var sets [][]*machine
	for site := range r.layout.Sites {
		sets = append(sets, r.listTargets(site)...)
	}
	r.newRandom().Shuffle(len(sets), func(left, right int) { sets[left], sets[right] = sets[right], sets[left] })
	return slices.Concat(sets[:int(math.Ceil(r.config.TargetRatio*float64(len(sets))))]...)
}

// scheduleFault must be called at the start of the load. It returns the machines that the fault will hit.
func (r *run) scheduleFault() []*machine {
	if r.config.Fault == "" {
		return nil
	}
	var nodes []*harness.Node
	machines := r.selectFaultyMachines()
	for _, faulty := range machines {
		nodes = append(nodes, faulty.nodes...)
	}
	start, end := r.config.getFaultInterval()
	r.Schedule(start, func() { faults[r.config.Fault](r, nodes, end-start) })
	return machines
}

// scheduleSteal must be called at the start of the load. It returns each machine's expected share of paused time.
func (r *run) scheduleSteal() []float64 {
	ratios, end := make([]float64, len(r.machines)), r.GetTime()+r.config.getLoadEnd()
	if r.config.StealFactor == 0 {
		return ratios
	}
	for index, schedule := range steal.NewSchedules(r.config.Seed, len(r.machines), r.config.StealFactor) {
		ratios[index] = schedule.Ratio
		m := r.machines[index]
		if !r.config.PausesThreads {
			r.schedulePause(m.stallProcessors, schedule, 0, end)
			continue
		}
		for _, node := range m.nodes {
			for thread := harness.LoopThread; thread < len(node.GetEngine().GetExecutors()); thread++ {
				r.schedulePause(func(duration time.Duration) { node.StallThread(thread, duration) }, schedule, 0, end)
			}
		}
	}
	return ratios
}

// schedulePause calls stall for each pause of schedule, from after delay until the simulated time end.
func (r *run) schedulePause(stall func(time.Duration), schedule steal.Schedule, delay, end time.Duration) {
	runTime, pauseTime := schedule.DrawPause()
	if r.GetTime()+delay+runTime < end {
		r.Schedule(delay+runTime, func() {
			stall(pauseTime)
			r.schedulePause(stall, schedule, pauseTime, end)
		})
	}
}
