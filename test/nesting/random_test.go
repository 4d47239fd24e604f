// Package nesting runs random nested programs through the public API on a real cluster. It checks that what each
// caller was told agrees with what commits, and that the reads fit a serial order. See docs/internals/testing.md.
package nesting

import (
	"flag"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
)

const (
	defaultSeedCount, shortSeedCount = 1000, 200
	restartInterval                  = 2 * time.Second
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "first seed of TestRandomPrograms")
	seedCount     = flag.Uint64("seeds", 0, "number of seeds; 0 selects the default")
	workerCount   = flag.Int("workers", 40, "number of seeds that run at once")
	restartsNodes = flag.Bool("restarts", false, "crash and restart nodes while the programs run")
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// startCluster hides the log, which has a stack trace for each planned panic.
func startCluster(t *testing.T, application fencetx.Application) *fencetxtest.Cluster {
	t.Helper()
	return fencetxtest.Start(t, application,
		fencetxtest.Options{SiteCount: siteCount, StableLeaders: !*restartsNodes, LogLevel: slog.LevelError + 1})
}

func getSeedCount() uint64 {
	switch {
	case *seedCount > 0:
		return *seedCount
	case testing.Short():
		return shortSeedCount
	default:
		return defaultSeedCount
	}
}

func TestRandomPrograms(t *testing.T) {
	cluster := startCluster(t, newApplication())
	var clients []*fencetx.Client
	for index := range cluster.GetNodeCount() {
		clients = append(clients, cluster.Dial(index))
		if !*restartsNodes {
			clients = append(clients, cluster.GetClient(index))
		}
	}
	var startedCount, programCount atomic.Uint64
	var attemptCounts [acceptanceCertain + 1]atomic.Uint64
	var workers sync.WaitGroup
	for range *workerCount {
		workers.Go(func() {
			for count := startedCount.Add(1); count <= getSeedCount() && !t.Failed(); count = startedCount.Add(1) {
				seed := *firstSeed + count - 1
				programs, firstClient := generatePrograms(seed), seed%uint64(len(clients))
				attempts, err := checkPrograms(t.Context(), slices.Concat(clients[firstClient:], clients[:firstClient]), programs)
				if err != nil {
					t.Errorf("seed %d: %v\nrepeat: go test ./test/nesting -run RandomPrograms -count 20 -first-seed %[1]d -seeds 1", seed, err)
				}
				programCount.Add(uint64(len(programs)))
				for _, attempt := range attempts {
					attemptCounts[attempt.acceptance].Add(1)
				}
			}
		})
	}
	done := make(chan struct{})
	go func() {
		workers.Wait()
		close(done)
	}()
	t.Cleanup(workers.Wait)
	restartCount := 0
	if *restartsNodes {
		restartCount = restartNodesUntil(done, cluster)
	}
	<-done
	committedCount := attemptCounts[acceptanceCertain].Load()
	t.Logf("%d programs and %d restarts; attempts: %d committed, %d aborted, %d unknown", programCount.Load(), restartCount,
		committedCount, attemptCounts[acceptanceNever].Load(), attemptCounts[acceptancePossible].Load())
	// A system that aborts everything would satisfy the oracle.
	if !t.Failed() && getSeedCount() >= shortSeedCount && committedCount < programCount.Load()/2 {
		t.Errorf("%d of %d programs committed, expected at least half", committedCount, programCount.Load())
	}
}

func restartNodesUntil(done <-chan struct{}, cluster *fencetxtest.Cluster) (restartCount int) {
	for ; ; restartCount++ {
		select {
		case <-done:
			return restartCount
		case <-time.After(restartInterval):
			cluster.RestartNode(restartCount % cluster.GetNodeCount())
			cluster.WaitReady()
		}
	}
}
