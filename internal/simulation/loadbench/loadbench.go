// Package loadbench measures real engines under the freight workload in simulated time, on machines with finite
// processors (docs/reference/benchmarks.md).
//
// Invariant: a Report is a function of its Config, whatever the speed and the load of the host.
package loadbench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/ledger"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/request"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

const (
	// period is the length of a row of the timeline.
	period = 500 * time.Millisecond
	// rankSeed is the default of the bench command.
	rankSeed = 1
	// A batch is one transaction of freight.Client.Load, which then runs only one goroutine at a time.
	loadBatchSize, loadTasksPerSite = 1000, 2
)

// run is the state of one benchmark.
type run struct {
	*cluster
	config   *Config
	progress io.Writer
	clients  *clients
	source   *workload.Standard
	ledger   *ledger.Ledger
	recorder *measure.Recorder
	// loadStart is the simulated time to which the events of source are relative.
	loadStart    time.Duration
	pendingCount int
	faultySites  []int
	report       Report
}

// Run runs the benchmark, and writes a line to progress for each step. An error means a bad config, a failure of an engine,
// or a final state that contradicts the answers.
func Run(config *Config, progress io.Writer) (*Report, error) {
	if err := config.validateFields(); err != nil {
		return nil, err
	}
	simulated, err := newCluster(config)
	if err != nil {
		return nil, err
	}
	return runOnCluster(simulated, config, progress)
}

func runOnCluster(simulated *cluster, config *Config, progress io.Writer) (*Report, error) {
	r := &run{cluster: simulated, config: config, progress: progress, clients: newClients(simulated)}
	steps := []func() error{r.planWorkload, r.measureColdStart, r.loadInventory, r.runLoad, r.verifyState}
	if config.Rate == 0 {
		steps = []func() error{r.measureColdStart}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return &r.report, r.Close(stepTimeout)
}

func (r *run) printProgress(format string, arguments ...any) {
	// Progress is no part of the result.
	_, _ = fmt.Fprintf(r.progress, format+"\n", arguments...)
}

// newRandom returns a generator whose output does not depend on the engines.
func (r *run) newRandom() *rand.Rand { return rand.New(rand.NewPCG(r.config.Seed, 3)) }

func (r *run) findBusiestSite() int {
	if workload.Shapes[r.config.Workload] != workload.ShapeUneven {
		return 0
	}
	return workload.RankSites(rankSeed, r.config.SiteCount)[0]
}

func (r *run) planWorkload() (err error) {
	r.source, err = workload.NewStandard(workload.Spec{
		Seed: r.config.Seed, Sites: r.listSiteNames(), RecordsPerSite: r.config.RecordsPerSite,
		IsMix: r.config.Workload != "plain", Shape: workload.Shapes[r.config.Workload],
		RankSeed: rankSeed, OmitsExhaustedRecords: r.config.OmitsExhaustedRecords,
		Phases: r.planPhases(),
	})
	return err
}

func (r *run) planPhases() []workload.Phase {
	if !r.config.HasRush {
		return []workload.Phase{{Rate: r.config.Rate, Duration: r.config.getLoadEnd()}}
	}
	const rushFactor = 3
	return []workload.Phase{
		{Rate: r.config.Rate, Duration: r.config.WarmUp},
		{Rate: rushFactor * r.config.Rate, Duration: r.config.Duration, TargetedRatio: 1 - 1.0/rushFactor, TargetSite: r.findBusiestSite()},
	}
}

func (r *run) measureColdStart() error {
	r.printProgress("starting %d nodes", len(r.GetNodes()))
	err := r.startNodes()
	r.report.NodeCount, r.report.MachineCount = len(r.GetNodes()), len(r.machines)
	r.report.ColdStart = ColdStart{Duration: r.GetTime().Seconds(), Links: r.meter.countLinks()}
	return err
}

func (r *run) loadInventory() error {
	r.printProgress("loading %d records", r.source.GetRecordCount())
	siteCount, recordsPerSite := r.config.SiteCount, r.source.GetRecordCount()/r.config.SiteCount
	batchCount := siteCount * ((recordsPerSite + loadBatchSize - 1) / loadBatchSize)
	r.ledger = ledger.New(r.source)
	r.ledger.AssumeNewInventory()
	return r.runTasks("the inventory", batchCount, loadTasksPerSite*siteCount, func(index int) error {
		var items []freight.Item
		site, start := index%siteCount, index/siteCount*loadBatchSize
		for offset := start; offset < min(start+loadBatchSize, recordsPerSite); offset++ {
			items = append(items, request.BuildItem(r.source, workload.RecordID(site*recordsPerSite+offset)))
		}
		_, err := r.runOperation(r.GetTime()+stepTimeout, func(ctx context.Context) (freight.Result, error) {
			_, err := r.clients.selectClient(site, 0).Load(ctx, items, nil)
			return freight.Result{}, err
		})
		return err
	})
}

func (r *run) runLoad() error {
	r.loadStart, r.recorder = r.GetTime(), measure.NewRecorder(r.config.WarmUp)
	for _, faulty := range r.scheduleFault() {
		r.faultySites = append(r.faultySites, faulty.site)
		r.report.FaultyMachines = append(r.report.FaultyMachines, faulty.name)
	}
	stealRatios := r.scheduleSteal()
	r.scheduleHolds()
	nextEvent, stopEvents := iter.Pull(r.source.GetEvents())
	defer stopEvents()
	r.scheduleArrival(nextEvent)
	r.runPeriods(r.config.WarmUp)
	r.meter.resetCounts()
	busyTimes := make([]time.Duration, len(r.machines))
	for index, m := range r.machines {
		busyTimes[index] = m.getBusyTime()
	}
	initialTerms, initialAborts, initialTotals := r.sumTerms(), r.countOutageAborts(), r.readLateTotals()
	r.runPeriods(r.config.Duration)
	r.report.LeaderChanges = r.sumTerms() - initialTerms
	measured := r.meter.traffic
	r.describeMachines(busyTimes, stealRatios)
	r.describeLateBookings(initialTotals)
	if err := r.waitUntil("the last answers", func() bool { return r.pendingCount == 0 }); err != nil {
		return err
	}
	for node, count := range r.countOutageAborts() {
		// The counters of a restarted node begin again.
		r.report.OutageAborts += max(count-initialAborts[node], 0)
	}
	r.summarizeLoad(&measured)
	return r.GetFailure()
}

// runPeriods adds the traffic of the next duration to the timeline.
func (r *run) runPeriods(duration time.Duration) {
	for range duration / period {
		row, earlierBytes := Period{Time: (r.GetTime() - r.loadStart).Seconds()}, r.meter.byteCount
		r.RunFor(period)
		row.Bytes = r.meter.byteCount - earlierBytes
		r.report.Timeline = append(r.report.Timeline, row)
		r.printProgress("%.1f s of %.1f: %d requests in flight", row.Time+period.Seconds(), r.config.getLoadEnd().Seconds(), r.pendingCount)
	}
}

func (r *run) scheduleArrival(nextEvent func() (workload.Event, bool)) {
	event, exists := nextEvent()
	if !exists {
		return
	}
	r.Schedule(r.loadStart+event.At-r.GetTime(), func() {
		r.pendingCount++
		r.Spawn(func() {
			r.measureEvent(event)
			r.pendingCount--
		})
		r.scheduleArrival(nextEvent)
	})
}

func (r *run) measureEvent(event workload.Event) {
	sample := driver.NewSample(event)
	sample.IsEntering, sample.IsAffected = slices.Contains(r.faultySites, event.Home), event.IsTargeted
	result, err := r.sendEvent(event, r.loadStart+event.At+r.config.Timeout)
	driver.ClassifyAnswer(&sample, result, err)
	sample.Finished = r.GetTime() - r.loadStart
	if sample.GetLatency() > r.config.Timeout {
		sample.Finished, sample.Failure = event.At+r.config.Timeout, cmp.Or(sample.Failure, "timeout")
		sample.IsRejected = false
	}
	r.recorder.Record(sample)
}

// sendEvent runs in a task, and records the answer in the ledger. deadline is in simulated time.
func (r *run) sendEvent(event workload.Event, deadline time.Duration) (result freight.Result, err error) {
	client := r.clients.selectClient(event.Home, event.Index)
	switch event.Operation {
	case workload.OperationQuote:
		query := request.NewBuilder(r.source).BuildEventQuery(event)
		return r.runOperation(deadline, func(ctx context.Context) (freight.Result, error) {
			_, err := client.Quote(ctx, query)
			return freight.Result{}, err
		})
	case workload.OperationCancel:
		id := r.source.GetBookingID(event.Index)
		r.ledger.RecordCancelStart(id)
		result, err = r.runOperation(deadline, func(ctx context.Context) (freight.Result, error) { return client.Cancel(ctx, id) })
		r.ledger.RecordCancel(id, result, err)
	default:
		booking := request.NewBuilder(r.source).BuildBooking(event.Index)
		booking.NoWait = r.config.NoWait
		result, err = r.runOperation(deadline, func(ctx context.Context) (freight.Result, error) { return client.Book(ctx, booking) })
		r.ledger.RecordBook(event.Index, booking, result, err)
	}
	return result, err
}
