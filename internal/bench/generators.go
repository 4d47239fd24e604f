package bench

import (
	"context"
	"errors"
	"io"
	"log"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/fleet"
	"github.com/galloway-freight/fencetx/internal/bench/ledger"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// joinTimeout covers the primary's start and its load of the inventory.
const joinTimeout = 10 * time.Minute

// acceptGenerators hands the scheduled traffic to the processes of --generators, if there are any.
func (r *run) acceptGenerators(ctx context.Context) (err error) {
	if r.generatorCount == 0 {
		return nil
	}
	r.progress.Printf("waiting for %d generators at %s", r.generatorCount, r.listenAddress)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	r.primary, err = fleet.AcceptGenerators(ctx, r.listenAddress, fleet.Assignment{
		Partition: fleet.Partition{Count: r.generatorCount}, Cluster: r.bed.Description, Scenario: r.scenario, Spec: r.plan.spec,
		WarmUp: r.warmUp, Duration: r.duration, Timeout: r.timeout, MaxInFlight: max(r.maxInFlight/r.generatorCount, 1),
		AffectedSites: r.plan.affectedSites, DivertedSites: r.plan.divertedSites,
	})
	if err != nil {
		return err
	}
	return r.primary.StartTraffic()
}

func (r *run) mergeResults(results []fleet.Result) {
	for _, result := range results {
		r.recorder.MergeSnapshot(result.Measurements)
		r.ledger.MergeSnapshot(result.Answers)
		r.report.Resources.GeneratorCores += result.Cores
		r.report.Verification.ResolvedCount += result.ResolvedCount
	}
}

// divertTraffic moves the traffic of plan.divertedSites in every process.
func (r *run) divertTraffic() error {
	r.driver.DivertTraffic()
	if r.primary == nil {
		return nil
	}
	return r.primary.DivertTraffic()
}

// sendPartition fails if the connection to the primary ends before the traffic does.
func (r *run) sendPartition(ctx context.Context) error {
	trafficContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The goroutine ends when runGenerator closes the connection.
	go func() { cancel(r.generator.WatchPrimary(context.WithoutCancel(ctx), r.driver.DivertTraffic)) }()
	r.driver.RunEvents(trafficContext, driver.Stream{Events: r.partition.SelectEvents(r.source.GetEvents()), MaxInFlight: r.maxInFlight})
	return context.Cause(trafficContext)
}

// runGenerator sends one partition of the traffic of the primary at --join.
func runGenerator(ctx context.Context, o *options, progress io.Writer) (err error) {
	joinContext, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	generator, err := fleet.JoinPrimary(joinContext, o.joinAddress)
	if err != nil {
		return err
	}
	defer generator.Close()
	o.scenario, o.seed, o.maxInFlight = generator.Scenario, generator.Spec.Seed, generator.MaxInFlight
	o.warmUp, o.duration, o.timeout = generator.WarmUp, generator.Duration, generator.Timeout
	r := &run{options: o, progress: log.New(progress, "", 0), generator: generator, partition: generator.Partition,
		plan: plan{spec: generator.Spec, affectedSites: generator.AffectedSites, divertedSites: generator.DivertedSites}}
	defer func() { err = errors.Join(err, r.releaseResources(ctx.Err() != nil)) }()
	if r.standard, err = workload.NewStandard(r.plan.spec); err != nil {
		return err
	}
	r.source, r.ledger = r.standard, ledger.New(r.standard)
	for _, step := range []func(context.Context) error{r.connectCluster, generator.AwaitStart, r.runLoad} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	resolvedCount, err := r.driver.ResolveOutcomes(ctx)
	if err != nil {
		return err
	}
	return generator.SendResult(fleet.Result{
		Measurements: r.recorder.TakeSnapshot(), Answers: r.ledger.TakeSnapshot(), ResolvedCount: resolvedCount, Cores: r.report.Resources.GeneratorCores,
	})
}
