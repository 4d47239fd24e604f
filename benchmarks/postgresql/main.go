// Command postgresql runs the bookings of `fencetx bench` on one PostgreSQL server for each site, with
// two-phase commit, and prints the result as JSON. run.sh starts the servers and this command.
//
// Invariant: the exit code is 0 only if the servers' rows match the acknowledged bookings. The servers
// must be empty at the start.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

type options struct {
	dataDirectory, scenario                          string
	siteCount, recordsPerSite, clientCount, poolSize int
	rate                                             float64
	seed                                             uint64
	isOpenLoop                                       bool
	duration, warmUp, timeout, lockTimeout, backoff  time.Duration
	roundTrips                                       config.RoundTripRange
}

func parseOptions() (*options, error) {
	o := &options{}
	flag.StringVar(&o.dataDirectory, "data-dir", "", "`directory` with the servers' socket directories, site-1 and up")
	flag.IntVar(&o.siteCount, "sites", workload.StandardSiteCount, "number of servers")
	flag.StringVar(&o.scenario, "scenario", "plain", "plain, or the bookings of an uneven scenario of fencetx bench, such as uniform-keys")
	flag.IntVar(&o.recordsPerSite, "records-per-site", workload.StandardRecordsPerSite, "voyages (80%), berths and accounts at each site")
	flag.IntVar(&o.clientCount, "clients", 24, "bookings in flight")
	flag.Float64Var(&o.rate, "rate", 200, "bookings a second for which the stock is sized; it must exceed the clients' rate unless --open-loop is set")
	flag.BoolVar(&o.isOpenLoop, "open-loop", false, "send at --rate and measure from the scheduled arrival")
	flag.DurationVar(&o.duration, "duration", 30*time.Second, "measured period")
	flag.DurationVar(&o.warmUp, "warm-up", 5*time.Second, "load before the measured period")
	flag.Uint64Var(&o.seed, "seed", rand.Uint64()>>11, "seed of the workload, random by default")
	flag.TextVar(&o.roundTrips, "rtt", config.RoundTripRange{Nearest: 10 * time.Millisecond, Farthest: 80 * time.Millisecond},
		"emulated round `trips` between the nearest and the farthest sites")
	flag.DurationVar(&o.timeout, "timeout", 5*time.Second, "time after which a booking starts no further attempt")
	flag.DurationVar(&o.lockTimeout, "lock-timeout", 200*time.Millisecond, "lock wait that aborts an attempt, which resolves deadlocks between servers")
	flag.DurationVar(&o.backoff, "backoff", 40*time.Millisecond, "longest random delay before a retry")
	flag.IntVar(&o.poolSize, "pool-size", 12, "connections to each server for each of the two phases")
	flag.Parse()
	switch _, isShape := workload.Shapes[o.scenario]; {
	case o.dataDirectory == "" || flag.NArg() > 0:
		return nil, fmt.Errorf("--data-dir %q must be set and the arguments %q must be empty", o.dataDirectory, flag.Args())
	case !isShape && o.scenario != "plain":
		return nil, fmt.Errorf("--scenario %q is neither plain nor an uneven scenario", o.scenario)
	case o.clientCount < 1 || o.poolSize < 1:
		return nil, fmt.Errorf("--clients %d and --pool-size %d must be at least 1", o.clientCount, o.poolSize)
	case o.duration < time.Second || o.warmUp < 0 || o.backoff < 0:
		return nil, fmt.Errorf("--duration %v must be at least 1s, and --warm-up %v and --backoff %v at least 0", o.duration, o.warmUp, o.backoff)
	case o.lockTimeout < time.Millisecond || o.timeout < time.Millisecond:
		return nil, fmt.Errorf("--lock-timeout %v and --timeout %v must be at least 1ms", o.lockTimeout, o.timeout)
	}
	return o, nil
}

// report has the field names of `fencetx bench --json`.
type report struct {
	Scenario    string  `json:"scenario"`
	Seed        uint64  `json:"seed"`
	SiteCount   int     `json:"sites"`
	ClientCount int     `json:"clients"`
	IsOpenLoop  bool    `json:"open_loop"`
	Duration    float64 `json:"duration_s"`
	OfferedRate float64 `json:"offered_rate"`
	Goodput     float64 `json:"goodput"`
	measure.Summary
	IsVerified bool `json:"verified"`
}

func main() {
	log.SetFlags(0)
	o, err := parseOptions()
	if err != nil {
		log.Print(err)
		os.Exit(2)
	}
	if err := runBenchmark(context.Background(), o); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context, o *options) error {
	c, err := openCoordinator(ctx, o)
	if err != nil {
		return err
	}
	log.Printf("running %s with seed %d: %v of warm-up, then %v measured", o.scenario, o.seed, o.warmUp, o.duration)
	l := &load{options: o, coordinator: c, recorder: measure.NewRecorder(o.warmUp), acknowledged: map[int][]int{}}
	if err := errors.Join(l.sendBookings(ctx), c.log.file.Close()); err != nil {
		return err
	}
	log.Print("verifying")
	err = c.verifyState(ctx, l.acknowledged)
	summary := l.recorder.GetSummary(measure.Book)
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(report{
		Scenario: o.scenario, Seed: o.seed, SiteCount: o.siteCount, ClientCount: o.clientCount, IsOpenLoop: o.isOpenLoop,
		Duration: o.duration.Seconds(), OfferedRate: float64(summary.Count) / o.duration.Seconds(),
		Goodput: l.recorder.GetTimelines().Bookings.GetGoodput(o.warmUp, o.warmUp+o.duration), Summary: summary, IsVerified: err == nil,
	}))
}

// openCoordinator generates the workload and loads its records into the servers.
func openCoordinator(ctx context.Context, o *options) (_ *coordinator, err error) {
	c := &coordinator{siteIndexes: map[string]int{}, log: &decisionLog{}, getRoundTrip: func(from, to int) time.Duration {
		return topology.GetRingRoundTrip(from, to, o.siteCount, o.roundTrips.Nearest, o.roundTrips.Farthest)
	}}
	spec := workload.Spec{
		Seed: o.seed, RecordsPerSite: o.recordsPerSite, Shape: workload.Shapes[o.scenario],
		Phases: []workload.Phase{{Rate: o.rate, Duration: o.warmUp + o.duration}},
	}
	for index := range o.siteCount {
		spec.Sites = append(spec.Sites, fmt.Sprintf("site-%d", index+1))
		c.siteIndexes[spec.Sites[index]] = index
	}
	if c.source, err = workload.NewStandard(spec); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(o.dataDirectory)
	if err != nil {
		return nil, err
	}
	log.Printf("loading %d records", c.source.GetRecordCount())
	counters := formatCounters(c.source)
	c.servers = make([]*server, o.siteCount)
	var loads errgroup.Group
	for index, site := range spec.Sites {
		loads.Go(func() (err error) {
			c.servers[index], err = openServer(ctx, filepath.Join(directory, site), counters[site], o.poolSize, o.lockTimeout)
			return err
		})
	}
	if err := loads.Wait(); err != nil {
		return nil, err
	}
	c.log.file, err = os.Create(filepath.Join(directory, "decisions"))
	return c, err
}
