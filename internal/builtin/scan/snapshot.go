package scan

import (
	"context"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
)

const (
	renewalInterval = idleTimeout / 6
	// maxParallelReads bounds the pages in flight, which all pass through one node.
	maxParallelReads = 16
)

// Runner runs a built-in procedure as an idempotent transaction, with retries.
type Runner func(ctx context.Context, kind protocol.RequestKind, procedure string, arguments []byte) ([]byte, clock.Timestamp, error)

// Snapshot is a client's views of some shards at one timestamp. It is safe for concurrent use.
type Snapshot struct {
	run          Runner
	view         protocol.ViewID
	shards       []protocol.Owner
	stopRenewals context.CancelFunc
	renewals     sync.WaitGroup
	// pinResult is that of the request that has pinned the views.
	pinResult []byte
}

// Open pins keyRange and renews its views until Close. It fails with protocol.ErrWrongShard if a shard has another epoch.
func Open(ctx context.Context, run Runner, keyRange Range) (*Snapshot, error) {
	return pinViews(ctx, run, keyRange, actionPin)
}

func pinViews(ctx context.Context, run Runner, keyRange Range, pin action) (*Snapshot, error) {
	s := &Snapshot{run: run, view: protocol.ViewID{Token: rand.Uint64()}, shards: keyRange.Shards}
	result, timestamp, err := s.runRequest(ctx, request{action: pin, prefix: keyRange.Prefix, shards: s.shards})
	if err != nil {
		s.maintainViews(context.Background(), actionClose)
		return nil, convertStaleMap(err)
	}
	s = AdoptViews(run, protocol.ViewID{Token: s.view.Token, Timestamp: timestamp}, s.shards)
	s.pinResult = result
	return s, nil
}

// AdoptViews renews until Close the views that another procedure has pinned at shards.
func AdoptViews(run Runner, view protocol.ViewID, shards []protocol.Owner) *Snapshot {
	renewalContext, stopRenewals := context.WithCancel(context.Background())
	s := &Snapshot{run: run, view: view, shards: shards, stopRenewals: stopRenewals}
	s.renewals.Go(func() {
		for {
			select {
			case <-renewalContext.Done():
				return
			case <-time.After(renewalInterval):
				s.maintainViews(renewalContext, actionRenew)
			}
		}
	})
	return s
}

func (s *Snapshot) runRequest(ctx context.Context, q request) ([]byte, clock.Timestamp, error) {
	q.view = s.view
	return s.run(ctx, protocol.RequestRunSnapshot, ProcedureName, q.encodeArguments())
}

// maintainViews ignores errors: a view that misses its close expires, and a read reports one that has expired.
func (s *Snapshot) maintainViews(ctx context.Context, action action) {
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	_, _, _ = s.runRequest(ctx, request{action: action, shards: s.shards})
}

// GetTimestamp returns the snapshot's timestamp.
func (s *Snapshot) GetTimestamp() clock.Timestamp { return s.view.Timestamp }

// ListShards returns the shards that have a view.
func (s *Snapshot) ListShards() []ident.GroupID { return keyspace.GetShardIDs(s.shards) }

// Close releases the views.
func (s *Snapshot) Close() {
	s.stopRenewals()
	s.renewals.Wait()
	s.maintainViews(context.Background(), actionClose)
}

func (s *Snapshot) readPage(ctx context.Context, c *cursor, prefix protocol.Prefix, maxBytes int) error {
	page, _, err := s.runRequest(ctx, request{action: actionRead, prefix: prefix, after: c.after, maxBytes: maxBytes, shards: []protocol.Owner{c.Owner}})
	if err != nil {
		return err
	}
	return c.addPage(page)
}

// runAtCursors calls run for each cursor, in parallel, until one fails.
func runAtCursors(ctx context.Context, cursors []*cursor, run func(context.Context, *cursor) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelReads)
	for _, c := range cursors {
		group.Go(func() error { return run(ctx, c) })
	}
	return group.Wait()
}

// Iterate yields the records of keyRange, which lies in one space, in the order of their names. An
// error is the last element.
func (s *Snapshot) Iterate(ctx context.Context, keyRange Range) iter.Seq2[protocol.Record, error] {
	return func(yield func(protocol.Record, error) bool) {
		cursors := newCursors(keyRange.Shards)
		for _, c := range cursors {
			c.after = keyRange.After
		}
		mergePages(cursors, func(drained []*cursor) error {
			return runAtCursors(ctx, drained, func(ctx context.Context, c *cursor) error {
				return s.readPage(ctx, c, keyRange.Prefix, keyRange.getPageBytes())
			})
		})(yield)
	}
}

// VisitPages calls visit for each page of each shard, one call at a time and in no order between
// shards. Their pages are read in parallel. It returns the first error.
func (s *Snapshot) VisitPages(ctx context.Context, visit func(group ident.GroupID, records []protocol.Record) error) error {
	// visit may wait for the network. A wait for a sync.Mutex would ignore ctx, and stop a virtual clock.
	visitors := semaphore.NewWeighted(1)
	visitPage := func(ctx context.Context, c *cursor) error {
		if err := visitors.Acquire(ctx, 1); err != nil {
			return err
		}
		defer visitors.Release(1)
		return visit(c.Shard, c.records)
	}
	return runAtCursors(ctx, newCursors(s.shards), func(ctx context.Context, c *cursor) (err error) {
		for ; err == nil && !c.isFinished; c.records = nil {
			if err = s.readPage(ctx, c, "", MaxPageBytes); err == nil && len(c.records) > 0 {
				err = visitPage(ctx, c)
			}
		}
		return err
	})
}
