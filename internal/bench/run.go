package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/fleet"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/ledger"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/publicapi"
	"github.com/galloway-freight/fencetx/internal/bench/replay"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/server/heap"
)

const (
	startTimeout = 2 * time.Minute
	// renewalsPerDeadline leaves a hold two more renewals after one that fails.
	renewalsPerDeadline = 3
)

// run is the state of one benchmark.
type run struct {
	*options
	progress *log.Logger
	bed      *testbed.Testbed
	// siteClients has the clients of each site of bed, and clients has all of them.
	siteClients [][]*fencetx.Client
	clients     []*freight.Client
	// senders is nil, or has an element for each of siteClients. connections has theirs, by node.
	senders     [][]driver.Sender
	connections map[int]publicapi.Connection
	history     *history.Writer
	// historyDirectory, unless empty, holds a history that only the run's own check needs.
	historyDirectory string

	// primary is nil without --generators, and generator without --join. partition is this process's share of the entry nodes.
	primary   *fleet.Primary
	generator *fleet.Generator
	partition fleet.Partition

	plan plan
	// faultSite is the index of the site that a scenario disturbs: the busiest one.
	faultSite int
	// source is either standard or replay.
	source   workload.Workload
	standard *workload.Standard
	replay   *replay.Replay

	ledger    *ledger.Ledger
	recorder  *measure.Recorder
	driver    *driver.Driver
	consumers *feedConsumers
	report    report
	// pausedTimes has, by node name, the pauses of --uneven-machines within the measured period.
	pausedTimes map[string]time.Duration
}

// runBenchmark returns a report whenever the load has run to its end, also together with an error.
func runBenchmark(ctx context.Context, o *options, progress io.Writer) (_ *report, err error) {
	r := &run{options: o, progress: log.New(progress, "", 0), partition: fleet.Partition{Count: 1}}
	defer func() { err = errors.Join(err, r.releaseResources(ctx.Err() != nil)) }()
	for _, step := range []func(context.Context) error{r.readReplay, r.createHistory, r.connectCluster, r.planWorkload, r.storeBookings, r.loadInventory,
		r.reserveMemory, r.acceptGenerators, r.startConsumers, r.runLoad} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	err = r.verifyState(ctx)
	r.report.finishCriteria()
	return &r.report, cli.WithExitCode(err, cli.ExitFailure)
}

func (r *run) readReplay(context.Context) error {
	if r.replayPath == "" {
		return nil
	}
	file, err := os.Open(r.replayPath)
	if err != nil {
		return newUsageError(err)
	}
	defer func() { _ = file.Close() }() // The file is only read.
	if r.replay, err = replay.Parse(file); err != nil {
		return newUsageError(fmt.Errorf("%s: %w", r.replayPath, err))
	}
	r.scenario, r.source, r.duration = "replay", r.replay, max(r.replay.GetDuration()-r.warmUp, 0)
	if r.cluster.SiteCount == 0 {
		r.cluster.SiteCount = topology.ReplicaCount
		for _, site := range r.replay.GetSites() {
			var number int
			if _, err := fmt.Sscanf(site, "site-%d", &number); err == nil {
				r.cluster.SiteCount = max(r.cluster.SiteCount, number)
			}
		}
	}
	return nil
}

func (r *run) createHistory(context.Context) (err error) {
	if r.historyPath == "" && r.scenario == scenarioFaults {
		if r.historyDirectory, err = os.MkdirTemp("", "fencetx-history-"); err != nil {
			return err
		}
		r.historyPath = filepath.Join(r.historyDirectory, "history.jsonl")
	}
	if r.historyPath != "" {
		r.history, err = history.Create(r.historyPath)
	}
	return newUsageError(err)
}

func (r *run) connectCluster(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	switch {
	case r.generator != nil:
		r.bed, err = testbed.AttachDescribed(r.generator.Cluster, r.credentials)
	case r.url != "":
		r.bed, err = testbed.Attach(ctx, r.url, r.credentials)
	default:
		r.progress.Printf("starting %d nodes on %d sites", r.cluster.SiteCount*r.cluster.NodesPerSite, r.cluster.SiteCount)
		r.cluster.EnableFaults = scenarios[r.scenario].needsFaults || r.storedBookingCount > 0
		r.cluster.LargeSite = r.findRankedSite(0, r.cluster.SiteCount)
		r.cluster.LargeSiteProcessorCount = scenarios[r.scenario].faultSiteProcessorCount
		r.cluster.HasLowPriority = scenarios[r.scenario].isSaturating
		// A cluster of this size would have relays, but not if all its nodes count as one machine.
		r.cluster.HasSeparateMachines = runtime.GOOS == "linux" && r.cluster.NodesPerSite > 1 &&
			r.cluster.SiteCount*r.cluster.NodesPerSite > protocol.NewSettings().MaxDirectMachines
		r.shortenReplacementDelay()
		r.bed, err = testbed.Start(ctx, r.cluster)
	}
	if err != nil {
		return err
	}
	r.faultSite = r.findRankedSite(0, len(r.bed.Sites))
	if err := r.dialEntryNodes(ctx); err != nil {
		return err
	}
	if err := r.createSenders(); err != nil {
		return err
	}
	if scenarios[r.scenario].needsFaults && r.generator == nil {
		// Healing changes nothing, but a cluster without fault injection refuses it before any data is loaded.
		return r.bed.HealNodes(ctx, r.bed.GetSiteNodes(r.faultSite))
	}
	return nil
}

func (r *run) dialEntryNodes(ctx context.Context) error {
	r.siteClients = make([][]*fencetx.Client, len(r.bed.Sites))
	var dials errgroup.Group
	for site := range r.siteClients {
		nodes := r.selectEntryNodes(site)
		dials.Go(func() error {
			for _, index := range nodes {
				client, err := r.bed.DialNode(ctx, index)
				if err != nil {
					return err
				}
				r.siteClients[site] = append(r.siteClients[site], client)
			}
			return nil
		})
	}
	err := dials.Wait()
	for _, client := range slices.Concat(r.siteClients...) {
		r.clients = append(r.clients, freight.NewClient(client))
	}
	return err
}

func (r *run) planWorkload(context.Context) (err error) {
	if _, err := r.findProfiledNodes(); err != nil {
		return newUsageError(err)
	}
	if r.replay != nil {
		for _, site := range r.replay.GetSites() {
			if !slices.Contains(r.bed.Sites, site) {
				return newUsageError(fmt.Errorf("%s: site %q is not one of the cluster's %d sites", r.replayPath, site, len(r.bed.Sites)))
			}
		}
		return nil
	}
	r.plan = plan{spec: r.newWorkloadSpec(r.bed.Sites)}
	if !r.bed.IsLocal() {
		// The prefix does not come from the seed, so that a second run with the same seed has fresh records too.
		r.plan.spec.Prefix = fmt.Sprintf("%08x-", rand.Uint32())
	}
	if err := scenarios[r.scenario].adjustPlan(r); err != nil {
		return newUsageError(err)
	}
	r.standard, err = workload.NewStandard(r.plan.spec)
	r.source = r.standard
	return newUsageError(err)
}

func (r *run) loadInventory(ctx context.Context) error {
	if r.history != nil {
		header := &history.Header{Version: history.FormatVersion, Scenario: r.scenario, Seed: r.seed, Sites: r.bed.Sites,
			Elimination: r.bed.Elimination, Deadline: r.bed.Deadline, SkewBound: r.bed.SkewBound}
		r.history.WriteEntry(history.Entry{Operation: history.OperationHeader, Header: header}, time.Now(), time.Now())
	}
	r.progress.Printf("loading %d records", r.source.GetRecordCount())
	if r.replay == nil {
		r.ledger = ledger.New(r.source)
		return r.ledger.LoadInventory(ctx, r.clients, r.history)
	}
	storedBookings, err := ledger.FindStoredBookings(ctx, r.clients, r.source)
	if err != nil {
		return err
	}
	for _, stored := range storedBookings {
		if stored.Rejection == "" {
			r.replay.AddBooking(stored.Booking)
		}
	}
	r.ledger = ledger.New(r.source)
	if err := r.ledger.LoadInventory(ctx, r.clients, r.history); err != nil {
		return err
	}
	return r.ledger.AdoptState(ctx, r.clients, storedBookings, r.history)
}

// runLoad sends the workload beside the scenario's script, and fills in the report's measurements.
func (r *run) runLoad(ctx context.Context) error {
	r.progress.Printf("running %s with seed %d: %v of warm-up, then %v measured", r.scenario, r.seed, r.warmUp, r.duration)
	r.recorder = measure.NewRecorder(r.warmUp)
	config := driver.Config{
		Source: r.source, Ledger: r.ledger, Recorder: r.recorder, History: r.history,
		Timeout: r.timeout, RenewalInterval: r.bed.Deadline / renewalsPerDeadline, DivertedSites: r.plan.divertedSites, IndexStride: r.partition.Count,
	}
	for _, site := range r.source.GetSites() {
		config.Clients = append(config.Clients, r.siteClients[slices.Index(r.bed.Sites, site)])
		if r.senders != nil {
			config.Senders = append(config.Senders, r.senders[slices.Index(r.bed.Sites, site)])
		}
	}
	if len(r.plan.affectedSites) > 0 {
		config.IsAffected, config.AffectedSites = r.isAffected, r.plan.affectedSites
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(r.selectProcessorCount()))
	r.driver = driver.New(config)

	tasks, taskContext := errgroup.WithContext(ctx)
	var elapsed time.Duration
	var results []fleet.Result
	tasks.Go(func() (err error) {
		switch {
		case r.primary != nil:
			results, err = r.primary.CollectResults(taskContext)
		case r.generator != nil:
			err = r.sendPartition(taskContext)
		case r.plan.sendEvents != nil:
			r.plan.sendEvents(taskContext)
		default:
			r.driver.RunEvents(taskContext, r.newScheduledStream(r.source.GetEvents()))
		}
		elapsed = time.Since(r.driver.GetStart())
		return err
	})
	tasks.Go(func() error { return r.showProgress(taskContext) })
	tasks.Go(func() error { return r.measureResources(taskContext) })
	tasks.Go(func() error { return r.saveProfiles(taskContext) })
	tasks.Go(func() error { return r.pauseUnevenMachines(taskContext) })
	if r.plan.runScript != nil {
		tasks.Go(func() error { return r.plan.runScript(taskContext) })
	}
	if err := tasks.Wait(); ctx.Err() != nil {
		return fmt.Errorf("the run was interrupted: %w", context.Cause(ctx))
	} else if err != nil {
		return err
	}
	r.mergeResults(results)
	timelines := r.recorder.GetTimelines()
	r.summarizeLoad(timelines, elapsed)
	r.addPausedRatios()
	if r.plan.evaluateResults != nil {
		r.plan.evaluateResults(timelines)
	}
	return nil
}

// newScheduledStream sheds no event of a replay, whose file may be a single burst.
func (r *run) newScheduledStream(events iter.Seq[workload.Event]) driver.Stream {
	return driver.Stream{Events: events, MaxInFlight: r.maxInFlight, MaxLag: r.plan.maxLag, ShedsLoad: r.replay == nil}
}

// selectProcessorCount returns the generator's GOMAXPROCS during the load. Idle processors spin at every
// wake-up, which takes CPU from local nodes (journal/benchmark-generator.md).
func (r *run) selectProcessorCount() int {
	const minProcessorCount, bookingsPerProcessor = 4, 10_000
	available := runtime.GOMAXPROCS(0)
	if r.replay != nil || r.history != nil || !r.bed.IsLocal() || os.Getenv("GOMAXPROCS") != "" {
		return available
	}
	count := r.getPeakRate() / bookingsPerProcessor
	if r.plan.runScript != nil {
		// A fault or an overload adds retries, errors and new workers.
		count *= 2
	}
	return min(available, minProcessorCount+int(count))
}

// getPeakRate returns the highest rate of this process's scheduled bookings, or 0 if it has no schedule.
func (r *run) getPeakRate() (rate float64) {
	if r.generatorCount > 0 {
		return 0
	}
	for _, phase := range r.plan.spec.Phases {
		rate = max(rate, phase.Rate)
	}
	return rate / float64(r.partition.Count)
}

// reserveMemory makes the generator's collections a whole run or maxInterval apart. Each scans the stack of every
// operation in flight and delays arrivals by about 100 ms, which counts as the cluster's latency.
func (r *run) reserveMemory(context.Context) error {
	const bytesPerBooking, maxInterval, stockClientFactor, maxBytes = 4 << 10, time.Minute, 8, 8 << 30
	byteCount := r.getPeakRate() * min(r.warmUp+r.duration, maxInterval).Seconds() * bytesPerBooking
	if r.senders != nil {
		byteCount *= stockClientFactor
	}
	heap.Reserve(int(min(byteCount, maxBytes)))
	return nil
}

// waitUntil sleeps until the given time since the start of the run.
func (r *run) waitUntil(ctx context.Context, at time.Duration) error {
	if !driver.SleepUntil(ctx, r.driver.GetStart().Add(at)) {
		return ctx.Err()
	}
	return nil
}

// releaseResources also reports the local nodes that ended unexpectedly, and then keeps their logs.
func (r *run) releaseResources(isInterrupted bool) (err error) {
	r.cancelConsumers()
	if r.primary != nil {
		r.primary.Close()
	}
	for _, client := range slices.Concat(r.siteClients...) {
		err = errors.Join(err, client.Close())
	}
	for _, connection := range r.connections {
		err = errors.Join(err, connection.Close())
	}
	if r.history != nil {
		err = errors.Join(err, r.history.Close())
	}
	if r.historyDirectory != "" && r.isDataKept {
		r.progress.Printf("the history remains in %s", r.historyPath)
	} else {
		err = errors.Join(err, os.RemoveAll(r.historyDirectory))
	}
	if r.bed == nil {
		return err
	}
	// A terminal sends its SIGINT to the nodes too, so their end is then expected.
	var exitErr error
	if !isInterrupted {
		exitErr = r.bed.GetExitError()
	}
	if r.bed.IsLocal() && (r.isDataKept || exitErr != nil) {
		r.progress.Printf("the cluster's data and logs remain in %s", r.bed.KeepData())
	}
	return errors.Join(err, exitErr, r.bed.Close())
}
