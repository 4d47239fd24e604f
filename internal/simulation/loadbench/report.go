package loadbench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// A machine's peer is loaded if the machine writes to it at least minLoadedWriteRate times a second.
	minLoadedWriteRate = 10
	// recoveryRatio is the share of timely bookings that counts as recovered.
	recoveryRatio     = 0.9
	maxListedMachines = 3
	// minListedAmount, in bytes or messages for each booking, keeps the rarest kinds out of the text.
	minListedAmount = 0.5
)

// Report is the result of a run. All times are simulated. Only ColdStart and Timeline cover more than the measured period.
type Report struct {
	NodeCount    int       `json:"nodes"`
	MachineCount int       `json:"machines"`
	ColdStart    ColdStart `json:"cold_start"`
	// Links counts the links at the end of the load.
	Links      Links             `json:"links"`
	Goodput    float64           `json:"goodput"`
	Operations []measure.Summary `json:"operations"`
	PerBooking Cost              `json:"per_booking"`
	// UntargetedAnswerRatio is the share of the bookings outside the rush of -few-voyages that commit or are rejected.
	UntargetedAnswerRatio float64 `json:"untargeted_answer_ratio,omitempty"`
	// LeaderChanges counts elections and handovers.
	LeaderChanges int           `json:"leader_changes"`
	Machines      []MachineLoad `json:"machine_loads"`
	LateBookings  LateBookings  `json:"late_bookings"`
	// OutageAborts counts the attempts that ended unavailable or expired, until the last answer, on the nodes that then run.
	OutageAborts int   `json:"outage_aborts"`
	Holds        Holds `json:"holds,omitzero"`

	FaultyMachines []string `json:"faulty_machines,omitempty"`
	// Recovery and EnteringRecovery are the seconds from the start of the fault until recoveryRatio of all bookings, and of
	// those whose home has a faulty machine, are timely. They are nil if that did not happen.
	Recovery         *float64 `json:"recovery_s,omitempty"`
	EnteringRecovery *float64 `json:"entering_recovery_s,omitempty"`
	Timeline         []Period `json:"timeline"`
	IsVerified       bool     `json:"verified"`
}

// ColdStart covers the time from the start of all nodes until each group has its preferred leader.
type ColdStart struct {
	Duration float64 `json:"duration_s"`
	Links    Links   `json:"links"`
}

// Links counts the ordered pairs of nodes of which the first has written to the second.
type Links struct {
	Count      int `json:"count"`
	MaxPerNode int `json:"max_per_node"`
}

// Cost is the work of the cluster for each arriving booking, with its share of the other operations. Type traffic says
// how each figure counts.
type Cost struct {
	Messages     float64    `json:"messages"`
	Elements     float64    `json:"elements"`
	Frames       float64    `json:"frames"`
	SocketWrites float64    `json:"socket_writes"`
	Bytes        float64    `json:"bytes"`
	TrailerBytes float64    `json:"trailer_bytes"`
	CPU          float64    `json:"cpu_ms"`
	Kinds        []KindCost `json:"kinds"`
}

// KindCost is the part of a Cost that belongs to one kind of message.
type KindCost struct {
	Kind     string  `json:"kind"`
	Messages float64 `json:"messages"`
	Elements float64 `json:"elements"`
	Bytes    float64 `json:"bytes"`
}

func (c *Cost) findKind(kind protocol.MessageKind) KindCost {
	for _, part := range c.Kinds {
		if part.Kind == getKindName(int(kind)) {
			return part
		}
	}
	return KindCost{}
}

// MachineLoad describes one machine. Its peers are other machines, and its rates count their socket writes.
type MachineLoad struct {
	Name       string  `json:"name"`
	Cores      float64 `json:"busy_cores"`
	StealRatio float64 `json:"steal_ratio"`
	// Lateness and LedShardCount are those at the end of the measured period.
	Lateness        float64 `json:"lateness_ms"`
	IsLate          bool    `json:"late"`
	LedShardCount   int     `json:"led_shards"`
	PeerCount       int     `json:"peers"`
	LoadedPeerCount int     `json:"loaded_peers"`
	WriteRate       float64 `json:"writes_per_s"`
	ReadRate        float64 `json:"reads_per_s"`
	// LastCount is the number of LateBookings that waited for the machine last.
	LastCount int `json:"last_for_late_bookings"`
}

// Period is a row of the timeline. Time counts from the start of the warm-up, and measure.Counts describes the bookings.
type Period struct {
	Time       float64 `json:"time_s"`
	Arrivals   int     `json:"arrivals"`
	Commits    int     `json:"commits"`
	Timely     int     `json:"timely"`
	Failures   int     `json:"failures"`
	MaxLatency int64   `json:"max_latency_ms"`
	Bytes      int     `json:"bytes"`
}

func (m *meter) countLinks() (links Links) {
	for _, peers := range m.peers {
		links.Count += len(peers)
		links.MaxPerNode = max(links.MaxPerNode, len(peers))
	}
	return links
}

// describeMachines must be called at the end of the measured period. busyTimes are those of its start.
func (r *run) describeMachines(busyTimes []time.Duration, stealRatios []float64) {
	seconds := r.config.Duration.Seconds()
	r.report.Links = r.meter.countLinks()
	for index, m := range r.machines {
		load := MachineLoad{Name: m.name, Cores: (m.getBusyTime() - busyTimes[index]).Seconds() / seconds, StealRatio: stealRatios[index]}
		r.describePlacement(m, &load)
		for peer, writeCount := range r.meter.writeCounts[index] {
			if peer == index {
				continue
			}
			load.WriteRate += float64(writeCount) / seconds
			load.ReadRate += float64(r.meter.writeCounts[peer][index]) / seconds
			if writeCount > 0 {
				load.PeerCount++
			}
			if float64(writeCount) >= minLoadedWriteRate*seconds {
				load.LoadedPeerCount++
			}
		}
		r.report.Machines = append(r.report.Machines, load)
	}
}

func (r *run) describePlacement(m *machine, load *MachineLoad) {
	for _, node := range m.nodes {
		if node.IsStopped() {
			continue
		}
		status := node.GetEngine().GetStatus()
		load.Lateness, load.IsLate = max(load.Lateness, 1000*status.Health.Lateness.Seconds()), load.IsLate || status.Health.IsLate
		for _, group := range status.Groups {
			if group.Leader == node.GetID() && r.layout.GetGroup(group.Group).Role == topology.RoleShard {
				load.LedShardCount++
			}
		}
	}
}

// sumTerms returns the sum of the groups' highest terms, which grows by one with each change of a leader.
func (r *run) sumTerms() (sum int) {
	terms := make([]uint64, len(r.layout.Groups)+1)
	for _, node := range r.GetNodes() {
		if !node.IsStopped() {
			for _, group := range node.GetEngine().GetStatus().Groups {
				terms[group.Group] = max(terms[group.Group], group.Term)
			}
		}
	}
	for _, term := range terms {
		sum += int(term)
	}
	return sum
}

// countOutageAborts is indexed like GetNodes.
func (r *run) countOutageAborts() []int {
	counts := make([]int, len(r.GetNodes()))
	for index, node := range r.GetNodes() {
		if !node.IsStopped() {
			aborts := node.GetEngine().GetStatus().Counters.AbortsByCode
			counts[index] = int(aborts[txerror.Unavailable] + aborts[txerror.Expired])
		}
	}
	return counts
}

func (r *run) summarizeLoad(measured *traffic) {
	report, timelines := &r.report, r.recorder.GetTimelines()
	report.Operations = r.recorder.GetSummaries()
	report.Goodput = timelines.Bookings.GetGoodput(r.config.WarmUp, r.config.getLoadEnd())
	if r.config.HasRush {
		counts := timelines.Healthy.SumCounts(r.config.WarmUp, r.config.getLoadEnd())
		report.UntargetedAnswerRatio = measure.Divide(float64(counts.Arrivals-counts.Failures), float64(counts.Arrivals))
	}
	bookingCount := float64(r.recorder.GetSummary(measure.Book, measure.ExhaustedBook).Count)
	report.PerBooking = newCost(measured, bookingCount)
	for _, load := range report.Machines {
		report.PerBooking.CPU += measure.Divide(1000*load.Cores*r.config.Duration.Seconds(), bookingCount)
	}
	for index := range report.Timeline {
		row, start := &report.Timeline[index], time.Duration(index)*period
		counts := timelines.Bookings.SumCounts(start, start+period)
		row.Arrivals, row.Commits, row.Timely, row.Failures = counts.Arrivals, counts.Commits, counts.Timely, counts.Failures
		if slowest, _ := timelines.Peaks.FindSlowest(start, start+period); len(slowest) > 0 {
			row.MaxLatency = slowest[0].GetLatency().Milliseconds()
		}
	}
	if r.config.Fault != "" {
		report.Recovery, report.EnteringRecovery = r.findRecovery(timelines.Bookings), r.findRecovery(timelines.Entering)
	}
}

func (r *run) findRecovery(timeline measure.Timeline) *float64 {
	start, _ := r.config.getFaultInterval()
	if delay, hasRecovered := timeline.FindRecovery(start, r.config.getLoadEnd(), recoveryRatio); hasRecovered {
		return new(delay.Seconds())
	}
	return nil
}

func newCost(measured *traffic, bookingCount float64) Cost {
	divide := func(count int) float64 { return measure.Divide(float64(count), bookingCount) }
	cost := Cost{
		Frames: divide(measured.frameCount), SocketWrites: divide(measured.writeCount),
		Bytes: divide(measured.byteCount), TrailerBytes: divide(measured.trailerBytes),
	}
	for kind, sent := range measured.kinds {
		if sent != (protocol.Traffic{}) {
			part := KindCost{Kind: getKindName(kind), Messages: divide(int(sent.Messages)), Bytes: divide(int(sent.Bytes))}
			part.Elements = divide(measured.elementCounts[kind])
			cost.Kinds = append(cost.Kinds, part)
			cost.Messages += part.Messages
			cost.Elements += part.Elements
		}
	}
	slices.SortStableFunc(cost.Kinds, func(left, right KindCost) int { return cmp.Compare(right.Messages, left.Messages) })
	return cost
}

// FormatText returns the report as tables.
func (r *Report) FormatText() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	// A strings.Builder does not fail.
	addLine := func(format string, arguments ...any) { _, _ = fmt.Fprintf(table, format+"\n", arguments...) }
	addLine("cold start\t%d nodes on %d machines settle in %.1f s with %d links, at most %d of one node",
		r.NodeCount, r.MachineCount, r.ColdStart.Duration, r.ColdStart.Links.Count, r.ColdStart.Links.MaxPerNode)
	if len(r.Timeline) > 0 {
		r.addSummaryLines(addLine)
		r.addTables(addLine)
	}
	_ = table.Flush()
	return text.String()
}

func formatRecovery(seconds *float64) string {
	if seconds == nil {
		return "never"
	}
	return fmt.Sprintf("after %.2f s", *seconds)
}

// findHighestLoad returns the maximum of each count and rate of peers, which may be of different machines.
func (r *Report) findHighestLoad() (highest MachineLoad) {
	for _, load := range r.Machines {
		highest.PeerCount = max(highest.PeerCount, load.PeerCount)
		highest.LoadedPeerCount = max(highest.LoadedPeerCount, load.LoadedPeerCount)
		highest.WriteRate, highest.ReadRate = max(highest.WriteRate, load.WriteRate), max(highest.ReadRate, load.ReadRate)
	}
	return highest
}

func (r *Report) addSummaryLines(addLine func(string, ...any)) {
	cost := r.PerBooking
	addLine("after the load\t%d links, at most %d of one node", r.Links.Count, r.Links.MaxPerNode)
	addLine("goodput\t%.0f bookings/s; verified: %t", r.Goodput, r.IsVerified)
	if r.UntargetedAnswerRatio > 0 {
		addLine("outside the rush\t%.1f%% of the bookings commit or are rejected", 100*r.UntargetedAnswerRatio)
	}
	addLine("leader changes\t%d; %d attempts ended unavailable or expired", r.LeaderChanges, r.OutageAborts)
	addLine("per booking\t%.1f messages, %.1f elements, %.1f frames, %.1f socket writes, %.0f bytes (%.0f of trailers), %.2f ms of CPU",
		cost.Messages, cost.Elements, cost.Frames, cost.SocketWrites, cost.Bytes, cost.TrailerBytes, cost.CPU)
	if r.Holds.Opened > 0 {
		addLine("holds\t%d opened, %d lost", r.Holds.Opened, r.Holds.Lost)
	}
	highest := r.findHighestLoad()
	addLine("any machine\tat most %d peers, %d loaded peers, %.0f socket writes/s and %.0f reads/s",
		highest.PeerCount, highest.LoadedPeerCount, highest.WriteRate, highest.ReadRate)
	if len(r.FaultyMachines) > 0 {
		addLine("fault\t%d machines, the first %s", len(r.FaultyMachines), r.FaultyMachines[0])
		addLine("90%% timely\tall bookings %s; those that enter at such a site %s", formatRecovery(r.Recovery), formatRecovery(r.EnteringRecovery))
	}
}

func (r *Report) addTables(addLine func(string, ...any)) {
	addLine("\noperation\tcount\tp50 ms\tp99 ms\tmax ms\tretried\trejected\tfailed")
	for _, operation := range r.Operations {
		failures := fmt.Sprintf("%.2f%%", 100*operation.SystemAbortRatio)
		for _, code := range slices.Sorted(maps.Keys(operation.Failures)) {
			failures += fmt.Sprintf(" %s=%d", code, operation.Failures[code])
		}
		addLine("%s\t%d\t%.0f\t%.0f\t%.0f\t%.2f%%\t%.2f%%\t%s", operation.Operation, operation.Count, operation.P50, operation.P99,
			operation.Max, 100*operation.RetryRatio, 100*operation.RejectionRatio, failures)
	}
	addLine("\nper booking\tmessages\telements\tbytes")
	for _, kind := range r.PerBooking.Kinds {
		if kind.Bytes >= minListedAmount || kind.Messages >= minListedAmount {
			addLine("%s\t%.2f\t%.2f\t%.0f", kind.Kind, kind.Messages, kind.Elements, kind.Bytes)
		}
	}
	addLine("\nbusiest machines\tbusy cores\tsteal\tpeers\tloaded peers\twrites/s\treads/s")
	loads := slices.Clone(r.Machines)
	slices.SortStableFunc(loads, func(left, right MachineLoad) int { return cmp.Compare(right.Cores, left.Cores) })
	for _, load := range loads[:min(len(loads), maxListedMachines)] {
		addLine("%s\t%.2f\t%.0f%%\t%d\t%d\t%.0f\t%.0f",
			load.Name, load.Cores, 100*load.StealRatio, load.PeerCount, load.LoadedPeerCount, load.WriteRate, load.ReadRate)
	}
	r.addLateTables(addLine)
	addLine("\ntime s\tarrivals\tcommits\ttimely\tfailed\tslowest ms\tKB")
	for _, row := range r.Timeline {
		addLine("%.1f\t%d\t%d\t%d\t%d\t%d\t%d", row.Time, row.Arrivals, row.Commits, row.Timely, row.Failures, row.MaxLatency, row.Bytes/1000)
	}
}
