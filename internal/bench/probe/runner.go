package probe

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/request"
)

const (
	maxCallCount  = 3
	retryInterval = 100 * time.Millisecond
	// A final read takes seven round trips between sites. Their concurrency grows with the number of probes, so
	// that all of them take as long as maxFinalRoundCount reads, whatever the run's duration.
	minFinalConcurrency = 64
	maxFinalRoundCount  = 50
)

// Config is the input of a Runner.
type Config struct {
	Clients []*fencetx.Client
	History *history.Writer
	Seed    uint64
	// Deadline and SkewBound are the cluster's.
	Deadline, SkewBound time.Duration
}

// Runner is the client side of the probes. The caller calls RunProbes, ends all faults, and then calls
// ReadFinalState and, for each node, CollectViews.
type Runner struct {
	Config
	runID  uint64
	probes []*probe
}

// NewRunner returns a Runner whose records are fresh, whatever the seed.
func NewRunner(config Config) *Runner { return &Runner{Config: config, runID: rand.Uint64()} }

type probe struct {
	*Runner
	number int
	sites  [recordCount]string

	mutex        sync.Mutex
	random       *rand.Rand
	attemptCount int
	// lastEnd is the time by which every transaction so far has committed or aborted.
	lastEnd time.Time
}

// RunProbes starts one probe each interval until stop is closed, and waits for them.
func (r *Runner) RunProbes(ctx context.Context, interval time.Duration, stop <-chan struct{}) {
	var running sync.WaitGroup
	defer running.Wait()
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	sites := r.Clients[0].GetSites()
	for {
		select {
		case <-stop:
			return
		case <-ticker.C:
		}
		p := &probe{Runner: r, number: len(r.probes), random: rand.New(rand.NewPCG(r.Seed, uint64(len(r.probes))))}
		for record := range p.sites {
			p.sites[record] = sites[p.random.IntN(len(sites))]
		}
		r.probes = append(r.probes, p)
		running.Go(func() { p.runTransactions(ctx) })
	}
}

func (p *probe) runTransactions(ctx context.Context) {
	role := history.RoleReader
	if p.random.IntN(6) == 0 {
		role = history.RoleSnapshot
	}
	writerDelay := time.Duration(p.random.Int64N(int64(p.Deadline / 4)))
	// Without a second writer, whose retries would postpone it, the lock test follows the reader at the bound.
	hasSecondWriter := p.random.IntN(3) > 0
	_ = p.runTransaction(ctx, history.RoleWriter) // The history has the errors.
	var reader sync.WaitGroup
	reader.Go(func() { _ = p.runTransaction(ctx, role) })
	// The writer also outlasts the locks of a reader whose coordinator fails.
	end := time.Now().Add(3 * p.Deadline)
	for delay := writerDelay; hasSecondWriter && driver.SleepUntil(ctx, time.Now().Add(delay)) && time.Now().Before(end); delay = retryInterval {
		if p.runTransaction(ctx, history.RoleWriter) == nil {
			break
		}
	}
	reader.Wait()
	if driver.SleepUntil(ctx, p.lastEnd.Add(p.Deadline+p.SkewBound)) {
		_ = p.runTransaction(ctx, history.RoleLockTest)
	}
}

// newRoot returns the next transaction and the index of the client that sends it.
func (p *probe) newRoot(role string) (root task, clientIndex int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.attemptCount++
	root = task{Probe: history.Probe{Number: p.number, Attempt: p.attemptCount, Role: role, Timeout: p.Deadline},
		RunID: p.runID, Sites: p.sites, Deadline: p.Deadline, Seed: p.random.Uint64(), Action: actionLockAll}
	switch role {
	case history.RoleWriter:
		root.Action, root.Mode = actionWriteAll, [...]string{"", "", "", "", history.ModeInteractive, history.ModeIdempotent}[p.random.IntN(6)]
	case history.RoleReader, history.RoleSnapshot:
		root.Action, root.CallCount, root.MayRunLong = actionReadChain, p.random.IntN(maxCallCount+1), role == history.RoleReader
		root.Timeout = p.Deadline/10 + time.Duration(p.random.Int64N(int64(2*p.Deadline)))
	}
	return root, p.random.IntN(len(p.Clients))
}

// sendRoot runs root through one client and returns its view.
func (p *probe) sendRoot(ctx context.Context, root task, client *fencetx.Client) (steps []history.Step, err error) {
	ctx, cancel := context.WithTimeout(ctx, root.Timeout)
	defer cancel()
	timeout, singleAttempt := fencetx.WithTransactionTimeout(root.Timeout), fencetx.WithMaxAttempts(1)
	switch {
	case root.Mode == history.ModeInteractive:
		err = client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
			steps, err = runTask.Call(ctx, tx, fencetx.Key{}, root)
			return err
		}, timeout, singleAttempt)
		return steps, err
	case root.Mode == history.ModeIdempotent:
		return runTask.Run(ctx, client, root, timeout, fencetx.WithIdempotencyKey(fmt.Sprintf("probe/%x/%d/%d", p.runID, p.number, root.Attempt)))
	case root.Role == history.RoleSnapshot:
		return runTask.Run(ctx, client, root, timeout, singleAttempt, fencetx.WithSnapshot())
	default:
		return runTask.Run(ctx, client, root, timeout, singleAttempt)
	}
}

// runTransaction runs the probe's next transaction and writes it to the history.
func (p *probe) runTransaction(ctx context.Context, role string) error {
	root, clientIndex := p.newRoot(role)
	start := time.Now()
	steps, err := p.sendRoot(ctx, root, p.Clients[clientIndex])
	if root.Mode == history.ModeIdempotent {
		// The repeat's answer replaces the first unless it says less.
		repeatSteps, repeatErr := p.sendRoot(ctx, root, p.Clients[(clientIndex+1)%len(p.Clients)])
		if repeatErr == nil || err != nil && !errors.Is(err, fencetx.ErrOutcomeUnknown) {
			steps, err = repeatSteps, repeatErr
		}
	}
	end := time.Now()
	entry := history.Entry{Operation: history.OperationProbe, Probe: &root.Probe}
	if err != nil {
		entry.Error = request.DescribeError(err)
	} else {
		entry.Probe.Steps, entry.Response = steps, &history.Response{Status: history.StatusCommitted}
	}
	p.History.WriteEntry(entry, start, end)
	end = start.Add(root.GetAbortTime(0, end.Sub(start), errors.Is(err, fencetx.ErrOutcomeUnknown)))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if end.After(p.lastEnd) {
		p.lastEnd = end
	}
	return err
}

// ReadFinalState locks and reads the records of every probe. It fails if one is still locked when ctx ends.
func (r *Runner) ReadFinalState(ctx context.Context) error {
	return readAllProbes(ctx, len(r.probes), func(ctx context.Context, number int) error {
		return r.probes[number].runTransaction(ctx, history.RoleFinal)
	})
}

// readAllProbes calls read for each number below probeCount until it succeeds or ctx ends.
func readAllProbes(ctx context.Context, probeCount int, read func(ctx context.Context, number int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(minFinalConcurrency, probeCount/maxFinalRoundCount))
	for number := range probeCount {
		group.Go(func() error {
			for {
				err := read(ctx, number)
				if err == nil {
					return nil
				} else if !driver.SleepUntil(ctx, time.Now().Add(retryInterval)) {
					return fmt.Errorf("read the final state of probe %d: %w", number, err)
				}
			}
		})
	}
	return group.Wait()
}
