// Package bench implements the bench command: it runs a scenario or a replay file against a cluster,
// reports goodput, latency and orphan cleanup, and verifies the cluster's state.
//
// Invariant: a run whose final state differs from the acknowledged operations, or cannot be read,
// ends with a non-zero exit code. A missed target does not. For the scenarios with running orphans, the
// binary's nodes must call RegisterProcedures.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/internal/bench/application"
	"github.com/galloway-freight/fencetx/internal/bench/archive"
	"github.com/galloway-freight/fencetx/internal/bench/faults"
	"github.com/galloway-freight/fencetx/internal/bench/orphan"
	"github.com/galloway-freight/fencetx/internal/bench/probe"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
	"github.com/galloway-freight/fencetx/internal/cliflag"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/server/heap"
)

// clusterFlags configure the command's own cluster.
var clusterFlags = []string{"sites", "nodes-per-site", "rtt", "orphan-elimination", "deadline", "tuning", "uneven-machines", "data-dir", "keep-data"}

// RegisterProcedures adds the procedures that become running orphans, store past bookings or book as an application would.
// They hold locks without limit or overwrite records, so they belong only on nodes that enable fault injection.
func RegisterProcedures(registry *fencetx.Registry, configDirectory string) {
	application.Register(registry)
	archive.Register(registry)
	orphan.Register(registry)
	probe.Register(registry, configDirectory)
}

// NewCommand returns the bench command.
func NewCommand() *cobra.Command {
	o := &options{}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a load or fault scenario and verify the result",
		Long: "Run a scenario or a replay file in an open loop, report goodput and latency, and check every record against the\n" +
			"acknowledged bookings. Without --url, the command starts a cluster of its own and removes it afterwards.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return executeCommand(command, o) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&o.scenario, "scenario", "mix", "one of "+listScenarios())
	flags.StringVar(&o.workload, "workload", "", "traffic beside a fault scenario: "+strings.Join(listWorkloads(), ", ")+" (default mix)")
	flags.StringVar(&o.protocol, "protocol", protocolGo, "client of the bookings, quotes and cancels: go, grpc or json")
	flags.Uint64Var(&o.rankSeed, "rank-seed", 1, "seed of the sites' ranks in the workload uneven")
	flags.BoolVar(&o.printsRanks, "print-ranks", false, "print the rank and load of each of --sites sites in the workload uneven, and exit")
	flags.BoolVar(&o.omitsExhaustedRecords, "no-exhausted-records", false, "omit the account and the two voyages that run out in the workload uneven")
	flags.BoolVar(&o.isOverloadTargeted, "few-voyages", false, "aim all extra bookings of the scenario overload at four voyages of the busiest site")
	flags.Float64Var(&o.rate, "rate", 1000, "bookings a second")
	flags.DurationVar(&o.duration, "duration", 0, "measured period (default 30s for mix and plain, otherwise 1m)")
	flags.DurationVar(&o.warmUp, "warm-up", 0, "load before the measured period (default a quarter of --duration, at most 10s; 0 for a replay)")
	flags.Uint64Var(&o.seed, "seed", 0, "seed of the workload (default random)")
	flags.StringVar(&o.replayPath, "replay", "", "JSON Lines `file` of operations to send instead of generated ones")
	flags.StringVar(&o.historyPath, "history", "", "`file` to which every client operation is written as JSON Lines")
	flags.StringVar(&o.reportPath, "report", "", "`file` to which the report is also written, as JSON")
	flags.StringVar(&o.url, "url", "", "client `URL` of a node of a running cluster, into which the command writes; FENCETX_URL is ignored")
	cliflag.IgnoreEnvironment(flags.Lookup("url"))
	o.credentials.AddFlags(flags)
	flags.IntVar(&o.entryNodeCount, "entry-nodes", 0, "the most nodes of each site through which this process sends (default all that host one of its coordinators)")
	flags.IntVar(&o.generatorCount, "generators", 0, "number of processes with --join that send the scheduled traffic in place of this one")
	flags.StringVar(&o.listenAddress, "listen", "", "`host:port` at which the generators join; off loopback, they need this process's token")
	flags.StringVar(&o.joinAddress, "join", "", "be a generator for the process that listens at this `host:port`, which supplies the cluster and the workload")
	flags.DurationVar(&o.joinTimeout, "join-timeout", defaultJoinTimeout, "how long a generator waits for the run to start")
	flags.IntVar(&o.recordsPerSite, "records-per-site", workload.StandardRecordsPerSite, "voyages (80%), berths and accounts at each site")
	flags.IntVar(&o.storedBookingCount, "stored-bookings", 0, "past bookings to write before the load; any value, also 0, gives all bookings IDs in random order")
	flags.IntVar(&o.feedConsumerCount, "feed-consumers", 0, "parallel consumers of the change feed (default 2 in the scenario faults, otherwise 0)")
	flags.DurationVar(&o.timeout, "timeout", 5*time.Second, "time limit of one operation, with its retries")
	flags.IntVar(&o.maxInFlight, "max-in-flight", 200_000, "operations in flight beyond which arrivals count as failed")
	flags.Float64Var(&o.scale, "scale", 1, "factor on a scenario's number of open bookings")
	flags.StringVar(&o.fault, "fault", "", "kill, pause, cut-off or cut-off-site (default kill; cut-off with --url); in slow-node: "+
		strings.Join(scenarios["slow-node"].faults, ", ")+"; in double-fault: "+strings.Join(scenarios["double-fault"].faults, ", ")+
		"; in congestion: "+strings.Join(scenarios["congestion"].faults, ", "))
	flags.DurationVar(&o.faultDuration, "fault-duration", 0, "length of the fault in congestion (default a sixth of --duration, at most 10s)")
	flags.Float64Var(&o.linkHeadroom, "link-headroom", 1.3, "each node's byte rate in congestion, as a multiple of what the load needs; 0 for no limit")
	flags.StringSliceVar(&o.faultKinds, "faults", nil, "`kinds` of faults in the scenario faults, or none (default all of "+strings.Join(faults.ListKinds(true), ", ")+")")
	flags.StringVar(&o.orphans, "orphans", orphansIdle, "idle for holds, running for blocked remote procedures")
	flags.DurationVar(&o.skew, "skew", 4*time.Second, "size of the clock errors and steps in clock-skew")
	flags.IntVar(&o.cluster.SiteCount, "sites", workload.StandardSiteCount, "number of sites; for a replay, the default is its highest site number")
	flags.IntVar(&o.cluster.NodesPerSite, "nodes-per-site", 1, "number of nodes at each site")
	o.cluster.RoundTrips = config.RoundTripRange{Nearest: 10 * time.Millisecond, Farthest: 80 * time.Millisecond}
	flags.Func("rtt", "emulated round `trips` between the nearest and the farthest sites (default 10ms-80ms)", func(text string) error {
		return o.cluster.RoundTrips.UnmarshalText([]byte(text))
	})
	flags.StringVar(&o.cluster.Elimination, "orphan-elimination", "", "hybrid, eager or lazy (default hybrid)")
	flags.DurationVar(&o.cluster.Deadline.Duration, "deadline", 0, "transaction deadline of the cluster (default 3s)")
	flags.Func("tuning", "a `line` of the nodes' tuning table, such as \"tick-interval='5ms'\"; may be repeated", o.cluster.Tuning.ApplyText)
	flags.Float64Var(&o.stealFactor, "uneven-machines", 0, "pause all nodes at random for 5 to 80 ms; a `factor` of 1 gives the steal time of busy cloud hosts")
	flags.StringVar(&o.cluster.DataDirectory, "data-dir", "", "`directory` under which the cluster's data is created (default the temporary directory)")
	flags.BoolVar(&o.isDataKept, "keep-data", false, "keep the cluster's data and logs")
	flags.StringVar(&o.profileDirectory, "profile-dir", "", "`directory` for CPU profiles of the measured period, of the generator and of --profile-nodes")
	flags.StringSliceVar(&o.profileNodes, "profile-nodes", nil, "`names` of the nodes or sites to profile")
	for _, name := range clusterFlags {
		command.MarkFlagsMutuallyExclusive("url", name)
	}
	command.MarkFlagsRequiredTogether("generators", "listen")
	for _, name := range []string{"history", "replay"} {
		command.MarkFlagsMutuallyExclusive("generators", "join", name)
	}
	command.MarkFlagsMutuallyExclusive("join", "url")
	return command
}

func executeCommand(command *cobra.Command, o *options) error {
	isSet := command.Flags().Changed
	if !isSet("seed") {
		// 53 bits survive a JSON reader that uses floating point.
		o.seed = rand.Uint64() >> 11
	}
	if o.replayPath != "" && !isSet("sites") {
		o.cluster.SiteCount = 0
	} else if o.cluster.SiteCount < 3 || o.cluster.NodesPerSite < 1 {
		return newUsageError(fmt.Errorf("--sites %d and --nodes-per-site %d must be at least 3 and 1", o.cluster.SiteCount, o.cluster.NodesPerSite))
	}
	if o.url != "" && !strings.Contains(o.url, "://") {
		o.url = "http://" + o.url
	}
	o.url = strings.TrimRight(o.url, "/")
	o.applyDefaults(isSet)
	if err := o.validateFlags(); err != nil {
		return newUsageError(err)
	}
	if o.printsRanks {
		return printSiteRanks(command, o)
	}
	if err := o.resolveEndpoint(); err != nil {
		return newUsageError(err)
	}
	tuningContext, stopTuning := context.WithCancel(command.Context())
	defer stopTuning()
	heap.Tune(tuningContext)
	if o.joinAddress != "" {
		return runGenerator(command.Context(), o, command.ErrOrStderr())
	}
	report, err := runBenchmark(command.Context(), o, command.ErrOrStderr())
	if report != nil {
		err = errors.Join(err, cli.PrintResult(command, report, report.formatText()), report.writeFile(o.reportPath))
	}
	return err
}

func newUsageError(err error) error { return cli.WithExitCode(err, cli.ExitUsage) }
