// Command simulate runs simulation seeds in parallel and prints the totals. It exits with status 1 if
// a seed fails.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/simulation"
)

// seedTimeout is the real time after which a seed is considered to be in a deadlock or an endless loop.
// A large seed can take over a minute on a busy machine.
const seedTimeout = 10 * time.Minute

type options struct {
	firstSeed, count         uint64
	duration                 time.Duration
	workerCount, maxFailures int
	isTraced                 bool
}

func main() {
	var o options
	flag.Uint64Var(&o.firstSeed, "first-seed", rand.Uint64N(1e15), "first of the consecutive seeds; the default is random")
	flag.Uint64Var(&o.count, "count", 1000, "number of seeds")
	flag.DurationVar(&o.duration, "duration", 24*time.Hour, "real time after which no more seeds start")
	flag.IntVar(&o.workerCount, "workers", runtime.GOMAXPROCS(0), "number of seeds that run in parallel")
	flag.IntVar(&o.maxFailures, "max-failures", 10, "number of failures after which no more seeds start")
	flag.BoolVar(&o.isTraced, "trace", false, "print every fault, operation and engine log line; use with -count 1")
	flag.Parse()
	// The live heap is small, so the default target would collect many times a second.
	debug.SetGCPercent(800)
	if runSeeds(o) > 0 {
		os.Exit(1)
	}
}

// runSeeds returns the number of failed seeds.
func runSeeds(o options) (failureCount int) {
	var (
		mutex        sync.Mutex
		workers      sync.WaitGroup
		totals       simulation.Statistics
		startedCount uint64
	)
	start := time.Now()
	takeSeed := func() (seed uint64, ok bool) {
		mutex.Lock()
		defer mutex.Unlock()
		startedCount++
		return o.firstSeed + startedCount - 1, startedCount <= o.count && failureCount < o.maxFailures && time.Since(start) < o.duration
	}
	for range o.workerCount {
		workers.Go(func() {
			for seed, ok := takeSeed(); ok; seed, ok = takeSeed() {
				result := runSeed(seed, o.isTraced)
				mutex.Lock()
				totals.Add(&result.Statistics)
				if result.Err != nil {
					failureCount++
					fmt.Printf("FAIL %v\n\n", result.Err)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	fmt.Printf("first seed:     %d\n%s\nreal time:      %s\nfailures:       %d\n", o.firstSeed, &totals, time.Since(start).Round(time.Second), failureCount)
	return failureCount
}

func runSeed(seed uint64, isTraced bool) simulation.Result {
	watchdog := time.AfterFunc(seedTimeout, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("seed %d did not finish within %s", seed, seedTimeout))
	})
	defer watchdog.Stop()
	var trace io.Writer
	if isTraced {
		buffer := bufio.NewWriter(os.Stdout)
		defer func() {
			if err := buffer.Flush(); err != nil {
				fmt.Fprintln(os.Stderr, "writing the trace:", err)
			}
		}()
		trace = buffer
	}
	return simulation.Run(seed, trace)
}
