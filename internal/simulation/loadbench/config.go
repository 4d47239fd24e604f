package loadbench

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/steal"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

const maxNodeCount = 3000

// Config describes a run. AddFlags describes the fields.
type Config struct {
	Seed                                        uint64
	SiteCount, MachinesPerSite, NodesPerMachine int
	ShardsPerSite, CoordinatorsPerSite          int
	CoreCount                                   int
	Processor                                   harness.Processor
	WakeLatency, DiskLatency                    time.Duration
	StealFactor                                 float64
	PausesThreads                               bool
	Settings                                    protocol.Settings

	Workload                  string
	OmitsExhaustedRecords     bool
	HasRush, NoWait           bool
	Rate                      float64
	RecordsPerSite, HoldCount int
	WarmUp, Duration          time.Duration
	Timeout, FailureTimeout   time.Duration
	IsVerified                bool

	Fault, Target                          string
	TargetRatio                            float64
	FaultStart, FaultDuration, SlowRunTime time.Duration
}

// AddFlags sets c to the defaults, and registers a flag for each field.
func (c *Config) AddFlags(flags *flag.FlagSet) {
	flags.Uint64Var(&c.Seed, "seed", 1, "seed of the workload, the pauses and the engines")
	flags.IntVar(&c.SiteCount, "sites", 10, "number of sites, on a ring with round trips of 10 to 80 ms")
	flags.IntVar(&c.MachinesPerSite, "machines", 1, "machines at each site")
	flags.IntVar(&c.NodesPerMachine, "nodes", 1, "nodes on each machine")
	flags.IntVar(&c.ShardsPerSite, "shards", 0, "shards of each site (default one for each machine)")
	flags.IntVar(&c.CoordinatorsPerSite, "coordinators", 0, "coordinators of each site (default as for the init command)")
	flags.IntVar(&c.CoreCount, "cores", 8, "cores of each machine; 0 for infinitely fast processors")
	flags.DurationVar(&c.Processor.FrameCost, "write-cost", 40*time.Microsecond, "processor time of a socket write, at each end")
	flags.DurationVar(&c.Processor.KibibyteCost, "kibibyte-cost", 5*time.Microsecond, "processor time of 1,024 bytes, at each end")
	flags.DurationVar(&c.Processor.MessageCost, "message-cost", 3*time.Microsecond, "processor time of a received message")
	flags.DurationVar(&c.Processor.CallCost, "call-cost", 6*time.Microsecond, "further processor time of a received call")
	flags.DurationVar(&c.Processor.TaskCost, "procedure-cost", 75*time.Microsecond, "processor time of one run of a procedure")
	flags.DurationVar(&c.Processor.WaitCost, "wait-cost", 25*time.Microsecond, "further processor time of an operation that waits for a lock")
	flags.DurationVar(&c.WakeLatency, "wake-latency", 500*time.Microsecond, "maximum delay of a thread's wake-up")
	flags.DurationVar(&c.DiskLatency, "disk-latency", 2*time.Millisecond, "maximum duration of a log sync")
	flags.Float64Var(&c.StealFactor, "uneven-machines", 0, "factor on the measured steal time, which becomes random pauses of 5 to 80 ms")
	flags.BoolVar(&c.PausesThreads, "pause-threads", false, "let -uneven-machines pause each thread by itself instead of whole machines")
	c.Settings = protocol.NewSettings()
	flags.DurationVar(&c.Settings.FrameInterval, "frame-interval", c.Settings.FrameInterval, "the nodes' frame-interval")
	flags.DurationVar(&c.Settings.ProposalInterval, "proposal-interval", c.Settings.ProposalInterval, "the nodes' proposal-interval")
	flags.IntVar(&c.Settings.MaxDirectMachines, "max-direct-machines", c.Settings.MaxDirectMachines, "size of the largest cluster without relays")
	flags.BoolVar(&c.Settings.IsPlacementFixed, "fixed-placement", false, "keep work on slow and busy nodes")

	flags.StringVar(&c.Workload, "workload", "mix", fmt.Sprint("one of ", listWorkloads()))
	flags.BoolVar(&c.OmitsExhaustedRecords, "no-exhausted-records", false, "omit the records that run out in the workload uneven")
	flags.BoolVar(&c.NoWait, "no-wait", false, "set noWait in every booking")
	flags.BoolVar(&c.HasRush, "few-voyages", false, "triple the rate in the measured period, and aim the extra bookings at four voyages of the busiest site")
	flags.Float64Var(&c.Rate, "rate", 2000, "bookings a second; 0 measures only the cold start")
	flags.IntVar(&c.RecordsPerSite, "records-per-site", 5000, "voyages, berths and accounts at each site")
	flags.IntVar(&c.HoldCount, "holds", 0, "renewed transactions that stay open beside the load, each with locks at up to 30 sites")
	flags.DurationVar(&c.WarmUp, "warm-up", 2*time.Second, "load before the measured period")
	flags.DurationVar(&c.Duration, "duration", 8*time.Second, "measured period")
	flags.DurationVar(&c.Timeout, "timeout", 5*time.Second, "time limit of one operation, with its retries")
	flags.DurationVar(&c.FailureTimeout, "failure-timeout", dispatch.SuspicionTimeout+2*dispatch.MaxProbeInterval,
		"silence after which clients leave a node")
	flags.BoolVar(&c.IsVerified, "verify", true, "check every record against the acknowledged bookings")

	flags.StringVar(&c.Fault, "fault", "", fmt.Sprint("one of ", slices.Sorted(maps.Keys(faults))))
	flags.StringVar(&c.Target, "target", targetSite, fmt.Sprint("machines that the fault hits, at the busiest site: one of ", targets))
	flags.Float64Var(&c.TargetRatio, "target-ratio", 0, "hit this share of all such targets instead, drawn at random")
	flags.DurationVar(&c.FaultStart, "fault-start", time.Second, "start of the fault in the measured period; if negative, in the warm-up")
	flags.DurationVar(&c.FaultDuration, "fault-duration", 0, "length of the fault (default until the end of the load)")
	flags.DurationVar(&c.SlowRunTime, "slow-run-time", 10*time.Millisecond, "time in every 100 ms for which a slow machine runs")
}

func listWorkloads() []string {
	return append([]string{"mix", "plain"}, slices.Sorted(maps.Keys(workload.Shapes))...)
}

func (c *Config) validateFields() error {
	switch nodeCount := float64(c.SiteCount) * float64(c.MachinesPerSite) * float64(c.NodesPerMachine); {
	case c.SiteCount < 3 || c.MachinesPerSite < 1 || c.NodesPerMachine < 1 || nodeCount > maxNodeCount:
		return fmt.Errorf("-sites %d, -machines %d and -nodes %d must be at least 3, 1 and 1, and give at most %d nodes",
			c.SiteCount, c.MachinesPerSite, c.NodesPerMachine, maxNodeCount)
	case c.CoreCount < 0 || c.HoldCount < 0:
		return fmt.Errorf("-cores %d or -holds %d is negative", c.CoreCount, c.HoldCount)
	case min(c.Processor.FrameCost, c.Processor.KibibyteCost, c.Processor.MessageCost, c.Processor.CallCost, c.Processor.TaskCost,
		c.Processor.WaitCost, c.WakeLatency, c.DiskLatency, c.WarmUp, c.FaultDuration) < 0:
		return fmt.Errorf("a cost, a latency, -warm-up %v or -fault-duration %v is negative", c.WarmUp, c.FaultDuration)
	case !(c.StealFactor >= 0 && c.StealFactor <= steal.MaxFactor):
		return fmt.Errorf("-uneven-machines %v is outside 0 to %d", c.StealFactor, steal.MaxFactor)
	case c.PausesThreads && (c.StealFactor == 0 || c.CoreCount < 2):
		return fmt.Errorf("-pause-threads needs a positive -uneven-machines and at least 2 -cores, not %v and %d", c.StealFactor, c.CoreCount)
	case !slices.Contains(listWorkloads(), c.Workload):
		return fmt.Errorf("-workload %q is not one of %v", c.Workload, listWorkloads())
	case c.Duration < period || c.Duration%period != 0 || c.WarmUp%period != 0:
		return fmt.Errorf("-warm-up %v and a positive -duration %v must be multiples of %v", c.WarmUp, c.Duration, period)
	case c.Timeout <= 0 || c.FailureTimeout <= 0:
		return fmt.Errorf("-timeout %v or -failure-timeout %v is not positive", c.Timeout, c.FailureTimeout)
	case c.Fault == "":
		return nil
	case faults[c.Fault] == nil:
		return fmt.Errorf("-fault %q is not one of %v", c.Fault, slices.Sorted(maps.Keys(faults)))
	case !slices.Contains(targets, c.Target):
		return fmt.Errorf("-target %q is not one of %v", c.Target, targets)
	case c.targetsRelay() && (c.MachinesPerSite == 1 || c.SiteCount*c.MachinesPerSite <= c.Settings.MaxDirectMachines):
		return fmt.Errorf("-target %s needs -machines above 1, and more machines in all than -max-direct-machines", c.Target)
	case !(c.TargetRatio >= 0 && c.TargetRatio <= 1):
		return fmt.Errorf("-target-ratio %v is outside 0 to 1", c.TargetRatio)
	case c.FaultStart < -c.WarmUp || c.FaultStart >= c.Duration || c.FaultStart+c.FaultDuration > c.Duration:
		return fmt.Errorf("-fault-start %v and -fault-duration %v do not fit -warm-up %v and -duration %v",
			c.FaultStart, c.FaultDuration, c.WarmUp, c.Duration)
	case c.SlowRunTime <= 0 || c.SlowRunTime >= slowCycleTime:
		return fmt.Errorf("-slow-run-time %v is not above 0 and below %v", c.SlowRunTime, slowCycleTime)
	default:
		return nil
	}
}

func (c *Config) targetsRelay() bool { return c.Target == targetRelay || c.Target == targetRelayNode }

// getLoadEnd returns the end of the arrivals. Like the results of getFaultInterval, it counts from the first one.
func (c *Config) getLoadEnd() time.Duration { return c.WarmUp + c.Duration }

func (c *Config) getFaultInterval() (start, end time.Duration) {
	start = c.WarmUp + c.FaultStart
	if c.FaultDuration == 0 {
		return start, c.getLoadEnd()
	}
	return start, start + c.FaultDuration
}
