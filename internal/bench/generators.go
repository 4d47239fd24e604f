package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/fleet"
	"github.com/galloway-freight/fencetx/internal/bench/ledger"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// defaultJoinTimeout covers the primary's start and its load of the inventory.
const defaultJoinTimeout = 10 * time.Minute

// resolveEndpoint sets o.endpoint if --listen or --join is given. The processes' shared secret is their token.
func (o *options) resolveEndpoint() error {
	address := cmp.Or(o.listenAddress, o.joinAddress)
	if address == "" {
		return nil
	}
	token, err := o.credentials.LoadToken()
	if err != nil {
		return err
	}
	o.endpoint, err = fleet.NewEndpoint(address, token)
	return err
}

// acceptGenerators hands the scheduled traffic to the processes of --generators, if there are any.
func (r *run) acceptGenerators(ctx context.Context) (err error) {
	if r.generatorCount == 0 {
		return nil
	}
	r.progress.Printf("waiting for %d generators at %s", r.generatorCount, r.listenAddress)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	r.primary, err = fleet.AcceptGenerators(ctx, r.endpoint, fleet.Assignment{
		Partition: fleet.Partition{Count: r.generatorCount}, Cluster: r.bed.Description, Scenario: r.scenario, Protocol: r.protocol, Spec: r.plan.spec,
		WarmUp: r.warmUp, Duration: r.duration, Timeout: r.timeout, MaxInFlight: max(r.maxInFlight/r.generatorCount, 1),
		AffectedSites: r.plan.affectedSites, DivertedSites: r.plan.divertedSites, MaxLag: r.plan.maxLag,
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
	r.driver.RunEvents(trafficContext, r.newScheduledStream(r.partition.SelectEvents(r.source.GetEvents())))
	return context.Cause(trafficContext)
}

// runGenerator sends one partition of the traffic of the primary at --join.
func runGenerator(ctx context.Context, o *options, progress io.Writer) (err error) {
	joinContext, cancel := context.WithTimeoutCause(ctx, o.joinTimeout, fmt.Errorf("the run did not start within --join-timeout %s", o.joinTimeout))
	defer cancel()
	generator, err := fleet.JoinPrimary(joinContext, o.endpoint)
	if err != nil {
		return err
	}
	defer generator.Close()
	o.scenario, o.seed, o.maxInFlight = generator.Scenario, generator.Spec.Seed, generator.MaxInFlight
	o.warmUp, o.duration, o.timeout, o.protocol = generator.WarmUp, generator.Duration, generator.Timeout, generator.Protocol
	r := &run{options: o, progress: log.New(progress, "", 0), generator: generator, partition: generator.Partition,
		plan: plan{spec: generator.Spec, affectedSites: generator.AffectedSites, divertedSites: generator.DivertedSites, maxLag: generator.MaxLag}}
	defer func() { err = errors.Join(err, r.releaseResources(ctx.Err() != nil)) }()
	if r.standard, err = workload.NewStandard(r.plan.spec); err != nil {
		return err
	}
	r.source, r.ledger = r.standard, ledger.New(r.standard)
	awaitStart := func(context.Context) error { return generator.AwaitStart(joinContext) }
	for _, step := range []func(context.Context) error{r.connectCluster, r.reserveMemory, awaitStart, r.runLoad} {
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
