package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// variantNames is indexed by protocol.Elimination.
var variantNames = [...]string{"hybrid", "eager", "lazy"}

const (
	shortReplacementDelay = time.Second
	longLease             = 1500 * time.Millisecond
)

// generator draws the random choices of a simulation.
type generator struct{ *rand.Rand }

func (g generator) drawBool(probability float64) bool { return g.Float64() < probability }

// drawInt returns a uniform integer from lowest to highest inclusive.
func (g generator) drawInt(lowest, highest int) int { return lowest + g.IntN(highest-lowest+1) }

// drawDuration returns a log-uniform duration, so that every order of magnitude is equally likely.
func (g generator) drawDuration(shortest, longest time.Duration) time.Duration {
	// Linear interpolation between powers of two avoids math.Exp, whose rounding depends on the platform.
	octaveCount := math.Ilogb(float64(longest)/float64(shortest)) + 1
	lower := shortest << g.IntN(octaveCount)
	return lower + time.Duration(g.Int64N(int64(min(2*lower, longest)-lower)+1))
}

// drawProbability returns 0, which disables a feature for the seed, or a probability up to limit.
func (g generator) drawProbability(limit float64) float64 {
	if g.IntN(3) == 0 {
		return 0
	}
	return g.Float64() * limit
}

// drawWeight returns 0, which disables a choice for the seed, or a weight up to limit.
func (g generator) drawWeight(limit int) int {
	if g.IntN(4) == 0 {
		return 0
	}
	return g.drawInt(1, limit)
}

// drawIndex returns an index of weights with a probability proportional to its weight.
func (g generator) drawIndex(weights []int) int {
	total := 0
	for _, weight := range weights {
		total += weight
	}
	remainder, index := g.IntN(total), 0
	for ; remainder >= weights[index]; index++ {
		remainder -= weights[index]
	}
	return index
}

func drawElement[T any](g generator, elements ...T) T { return elements[g.IntN(len(elements))] }

// config is what one seed draws before its simulation starts.
type config struct {
	Sites                               []topology.SiteSpec
	NearestRoundTrip, FarthestRoundTrip time.Duration
	DiskLatency, TaskLatency            time.Duration
	Settings                            protocol.Settings
	Workload                            workloadConfig
	Faults                              faultConfig
	// Duration is the length of the phase in which faults occur.
	Duration time.Duration
	// HasOutage keeps one node out of reach while progress and cleanup are checked.
	HasOutage bool
	// HasFinalCrash crashes the whole cluster before the final state is read.
	HasFinalCrash bool
	// TopologyGoalCount is the number of operations on the topology.
	TopologyGoalCount int
	// SplitCount is the number of splits and added coordinators under load. Unless it is 0, a shard also splits beside
	// the restore and beside the disaster.
	SplitCount int
	// ReplicatedPrefixes is nil unless the seed has quotes.
	ReplicatedPrefixes []string
}

func drawConfig(seed uint64) config {
	g := generator{rand.New(rand.NewPCG(seed, 0))}
	c := config{
		NearestRoundTrip: g.drawDuration(time.Millisecond, 20*time.Millisecond),
		DiskLatency:      g.drawDuration(200*time.Microsecond, 10*time.Millisecond),
		TaskLatency:      g.drawDuration(10*time.Microsecond, 2*time.Millisecond),
		Settings:         drawSettings(g),
		Workload:         drawWorkloadConfig(g),
		Faults:           drawFaultConfig(g),
		Duration:         g.drawDuration(4*time.Second, 16*time.Second),
	}
	if c.Faults.Weights != nil {
		c.HasOutage, c.HasFinalCrash = g.drawBool(0.4), g.drawBool(0.3)
	}
	c.FarthestRoundTrip = g.drawDuration(c.NearestRoundTrip, 80*time.Millisecond)
	maxPerSite := drawElement(g, 1, 1, 2)
	for index := range drawElement(g, 3, 4, 4, 5, 5, 6, 7) {
		site := topology.SiteSpec{Name: fmt.Sprintf("site-%d", index+1), ShardCount: g.drawInt(1, maxPerSite), CoordinatorCount: g.drawInt(1, maxPerSite)}
		for nodeIndex := range g.drawInt(1, maxPerSite) {
			site.Nodes = append(site.Nodes, fmt.Sprintf("%s-node-%d", site.Name, nodeIndex+1))
		}
		c.Sites = append(c.Sites, site)
	}
	if c.Faults.Weights != nil && g.drawBool(0.4) {
		c.TopologyGoalCount = g.drawInt(2, 10)
	}
	if maxPerSite > 1 && g.drawBool(0.5) {
		// Only sites with several machines have relays.
		c.Settings.MaxDirectMachines = 0
		for index := range c.Sites {
			site := &c.Sites[index]
			site.Nodes = append(site.Nodes, fmt.Sprintf("%s-node-%d", site.Name, len(site.Nodes)+1))
		}
	}
	if g.drawBool(0.5) {
		// A voter is then replaced as soon as it is suspected.
		c.Settings.ReplacementDelay = shortReplacementDelay
	}
	if c.Workload.KindWeights[kindExtensionProbe] > 0 {
		// The probe needs a lease that outlasts an election.
		c.Settings.Lease = longLease
	}
	// A small budget makes ordinary transactions take the steps of large ones.
	c.Settings.StepBudget = drawElement(g, 1, 2, 5, c.Settings.StepBudget, c.Settings.StepBudget)
	if c.Settings.StepBudget < 8 {
		// The few decreases of a rush then share probes.
		c.Settings.MinProbedDecreases = c.Settings.StepBudget
	}
	// A small size makes ordinary messages bulk, so that they are fragmented and overtaken.
	c.Settings.BulkMessageBytes = drawElement(g, 48, 64, 256, c.Settings.BulkMessageBytes, c.Settings.BulkMessageBytes)
	if g.drawBool(0.4) {
		c.SplitCount = g.drawInt(1, 5)
	}
	if c.Settings.MaxDirectMachines > 0 && g.drawBool(0.2) {
		c.addRelayNodes()
	}
	c.ReplicatedPrefixes = drawElement(g, nil, nil, nil, []string{""}, []string{"q", "c", restoredName})
	return c
}

// addRelayNodes gives each site two relays that lead no group, so that most calls pass relays. Relays of one path are
// direct peers, so relays that lead groups leave few relayed pairs in a small cluster.
func (c *config) addRelayNodes() {
	c.Settings.MaxDirectMachines = 0
	for index := range c.Sites {
		site := &c.Sites[index]
		site.Machines = append(slices.Repeat([]string{"first"}, len(site.Nodes)+1), "second")
		for len(site.Nodes) < len(site.Machines) {
			site.Nodes = append(site.Nodes, fmt.Sprintf("%s-node-%d", site.Name, len(site.Nodes)+1))
		}
	}
}

func drawSettings(g generator) protocol.Settings {
	settings := protocol.NewSettings()
	settings.Elimination = drawElement(g, protocol.EliminationHybrid, protocol.EliminationHybrid, protocol.EliminationEager, protocol.EliminationLazy)
	settings.SetDeadline(drawElement(g, settings.Deadline, settings.Deadline, 2*time.Second))
	settings.Lease = drawElement(g, settings.Lease, settings.Lease, longLease)
	settings.FrameInterval = drawElement(g, 0, settings.FrameInterval)
	settings.ProposalInterval = drawElement(g, 0, settings.ProposalInterval)
	settings.HedgesAppends = g.drawBool(0.5)
	settings.CheckpointInterval = g.drawDuration(100*time.Millisecond, settings.CheckpointInterval)
	settings.CheckpointBytes = drawElement(g, 4<<10, 32<<10, settings.CheckpointBytes)
	settings.CacheBytes = drawElement(g, 1, 1<<10, settings.CacheBytes)
	if g.drawBool(0.05) {
		settings.MaxRunningTransactions, settings.MaxOpenTransactions = 2, 1
	}
	if g.drawBool(0.3) {
		settings.FeedRetention = g.drawDuration(200*time.Millisecond, 10*time.Second)
		settings.FeedRetentionBytes = drawElement(g, 200, settings.FeedRetentionBytes)
	}
	settings.IsPlacementFixed = g.drawBool(0.3)
	return settings
}

func (c *config) getRoundTrip(from, to int) time.Duration {
	return topology.GetRingRoundTrip(from, to, len(c.Sites), c.NearestRoundTrip, c.FarthestRoundTrip)
}
