package limits

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/testmode"
)

var isFull = flag.Bool("full", false, "use the limits themselves, and count elections")

const (
	// The node of targetSite fails over. That of clientSite has no replica of its groups.
	targetSite, targetIndex = "site-02", 1
	clientSite, clientIndex = "site-04", 3
	siteCount               = 4

	caseTimeout = 3 * time.Minute
	retryDelay  = 20 * time.Millisecond
	// maxWriteDuration bounds an unrelated write at targetSite, with -full.
	maxWriteDuration = 5 * time.Second
	// electionsPerFailover lets the paused node's shard and coordinator move away and back.
	electionsPerFailover = 4
)

// scaleCount returns count with -full, and otherwise a twentieth of it.
func scaleCount(count int) int {
	if *isFull {
		return count
	}
	return count / 20
}

// getTuning returns the defaults with -full. Otherwise the machine may be busy, and elections would abort most attempts.
func getTuning() config.Tuning {
	if *isFull {
		return config.Tuning{}
	}
	timeout := config.Duration{Duration: time.Second}
	return config.Tuning{ElectionTimeout: timeout, Lease: timeout, FixedPlacement: true}
}

// getPauseDuration returns about three election timeouts.
func getPauseDuration() time.Duration {
	return max(time.Second, 3*getTuning().ElectionTimeout.Duration)
}

type fixture struct {
	*testing.T
	ctx     context.Context
	cluster *devcluster.Cluster
	client  *fencetx.Client
	// prefix starts the names of the case's records.
	prefix string
	// startFailover pauses the node of targetSite at its first call, unless the case runs without a fault.
	startFailover func()
	hasFailover   bool
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) requireError(err, expected error) {
	f.Helper()
	if !errors.Is(err, expected) {
		f.Fatalf("the error is %v, expected %v", err, expected)
	}
}

func startCluster(t *testing.T) *fixture {
	f := &fixture{T: t}
	ctx, cancel := context.WithTimeout(t.Context(), caseTimeout)
	defer cancel()
	var err error
	f.cluster, err = devcluster.Start(ctx, devcluster.Options{DataDirectory: t.TempDir(), SiteCount: siteCount, Tuning: getTuning(),
		Environment: []string{nodeVariable + "=1", "GOMAXPROCS=2"}, OnExit: func(_ devcluster.Node, err error) { t.Error(err) }})
	f.requireNoError(err)
	t.Cleanup(func() {
		for index := range siteCount {
			_ = f.cluster.Kill(index) // A drain would wait for the procedures that never return.
		}
		f.requireNoError(f.cluster.Stop())
	})
	f.client = f.dialClient()
	return f
}

func (f *fixture) getClientConfig() fencetx.ClientConfig {
	return fencetx.ClientConfig{URLs: []string{f.cluster.Nodes[clientIndex].URL}, DisableDiscovery: true, FailureTimeout: caseTimeout}
}

// dialClient returns a client of the node of clientSite, which is closed at the end of the case.
func (f *fixture) dialClient() *fencetx.Client {
	client, err := fencetx.Dial(f.Context(), f.getClientConfig())
	f.requireNoError(err)
	f.Cleanup(func() { _ = client.Close() }) // The case may have closed it.
	return client
}

// retryTransaction repeats an idempotent attempt that a failover has failed.
func (f *fixture) retryTransaction(runAttempt func() error) error {
	for {
		err := runAttempt()
		if err == nil || !f.hasFailover || fencetx.GetRetryClass(err) == fencetx.RetryNever || f.ctx.Err() != nil {
			return err
		}
		time.Sleep(retryDelay)
	}
}

// findLogLines returns the lines of all nodes' logs that contain text, by time.
func (f *fixture) findLogLines(text string) (lines []string) {
	for _, node := range f.cluster.Nodes {
		content, err := os.ReadFile(node.LogPath)
		f.requireNoError(err)
		for line := range strings.Lines(string(content)) {
			if strings.Contains(line, text) {
				lines = append(lines, line)
			}
		}
	}
	slices.Sort(lines)
	return lines
}

// measureWrites writes an unrelated record of targetSite until stop is closed, and returns the longest duration.
func (f *fixture) measureWrites(stop <-chan struct{}) (longest time.Duration) {
	for {
		start := time.Now()
		err := f.client.RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			return tx.Put(ctx, fencetx.Key{Site: targetSite, Name: fmt.Sprint("example/unrelated/", start.UnixNano())}, nil)
		}, fencetx.WithIdempotent())
		if err != nil {
			f.Errorf("an unrelated write failed: %v", err)
			return longest
		}
		longest = max(longest, time.Since(start))
		select {
		case <-stop:
			return longest
		case <-time.After(20 * time.Millisecond):
		}
	}
}

type limitCase struct {
	name string
	run  func(*fixture)
}

// runLimitCases uses one cluster. The cases without a failover need an idle machine, because they repeat no failed call.
func runLimitCases(t *testing.T, cases []limitCase) {
	if !*isFull {
		t.Parallel()
	}
	f := startCluster(t)
	for index, c := range cases {
		if *isFull || testmode.IsStrict() {
			f.runCase(c.name, string(rune('g'+index)), false, c.run)
		}
		f.runCase(c.name+" with a failover", string(rune('G'+index)), true, c.run)
	}
}

// runCase runs body beside unrelated writes, and waits until the cluster has settled.
func (f *fixture) runCase(name, prefix string, hasFailover bool, body func(*fixture)) {
	f.Run(name, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), caseTimeout)
		defer cancel()
		c := &fixture{T: t, ctx: ctx, cluster: f.cluster, client: f.client, prefix: prefix, startFailover: func() {}, hasFailover: hasFailover}
		maxElectionCount, stop := 0, make(chan struct{})
		var pause, writer sync.WaitGroup
		if hasFailover {
			maxElectionCount, c.startFailover = electionsPerFailover, sync.OnceFunc(func() { pause.Go(c.pauseTarget) })
		}
		const electionMessage = "became leader"
		electionCount, lineCount := len(c.findLogLines(electionMessage)), len(c.findLogLines(""))
		var longestWrite time.Duration
		writer.Go(func() { longestWrite = c.measureWrites(stop) })
		defer func() {
			pause.Wait()
			err := c.cluster.WaitReady(ctx)
			close(stop)
			writer.Wait()
			electionCount = len(c.findLogLines(electionMessage)) - electionCount
			t.Logf("%d elections, and the longest unrelated write took %s", electionCount, longestWrite.Round(time.Millisecond))
			if *isFull && (electionCount > maxElectionCount || longestWrite > maxWriteDuration) {
				t.Errorf("expected at most %d elections and %s\n%s", maxElectionCount, maxWriteDuration, strings.Join(c.findLogLines("")[lineCount:], ""))
			}
			c.requireNoError(err)
		}()
		body(c)
	})
}

func (f *fixture) pauseTarget() {
	err := f.cluster.Signal(targetIndex, syscall.SIGSTOP)
	time.Sleep(getPauseDuration())
	if err := errors.Join(err, f.cluster.Signal(targetIndex, syscall.SIGCONT)); err != nil {
		f.Error(err)
	}
}
