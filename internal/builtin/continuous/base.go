package continuous

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// maxParallelBases bounds the copies in progress, each of which buffers one part of an upload.
	maxParallelBases = 8
	// baseStallTimeout ends a copy without progress, because its view keeps replaced files on the shard's disk.
	baseStallTimeout = 2 * time.Minute
)

var errBaseStalled = errors.New("the copy has made no progress for " + baseStallTimeout.String())

// baseTracker has the bases of a session's shards. It is safe for concurrent use after loadBases.
type baseTracker struct {
	copySlots *semaphore.Weighted

	mutex sync.Mutex
	// stored has each shard's last base. Its segment is stored too.
	stored             map[ident.GroupID]storedBase
	isCopying          map[ident.GroupID]bool
	isStoreUnreachable bool
}

// loadBases takes the last point, or nil.
func (t *baseTracker) loadBases(last *Point, index baseIndex) {
	t.copySlots, t.stored, t.isCopying = semaphore.NewWeighted(maxParallelBases), map[ident.GroupID]storedBase{}, map[ident.GroupID]bool{}
	if last == nil {
		return
	}
	for _, state := range last.Shards {
		t.stored[state.Shard] = storedBase{Number: index.findBase(last, state), ByteCount: state.Base.ByteCount}
	}
}

func (t *baseTracker) getBase(shard ident.GroupID) (_ storedBase, mayStartBase bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.stored[shard], !t.isCopying[shard] && !t.isStoreUnreachable
}

func (t *baseTracker) setStoreReachable(isReachable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isStoreUnreachable = !isReachable
}

// hasBasesOf takes the last stored point.
func (t *baseTracker) hasBasesOf(point *Point) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !slices.ContainsFunc(point.Shards, func(state ShardState) bool { return t.stored[state.Shard].Number < state.Start })
}

func (t *baseTracker) listBases() map[ident.GroupID]storedBase {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.stored)
}

// forgetUnusableBases takes a result of listBases that precedes index. The next point replaces the bases that index
// lacks, and those that need the segment missingNumber.
func (t *baseTracker) forgetUnusableBases(expected map[ident.GroupID]storedBase, index baseIndex, missingNumber uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for shard, base := range expected {
		if t.stored[shard] == base && (base.Number <= missingNumber || !slices.Contains(index[shard], base.Number)) {
			delete(t.stored, shard)
		}
	}
}

// setCopying records result too, unless that is zero.
func (t *baseTracker) setCopying(shard ident.GroupID, isCopying bool, result storedBase) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isCopying[shard] = isCopying; result.Number != 0 {
		t.stored[shard] = result
	}
}

// startBase copies a shard's view in the background. After a failure a later point pins another.
func (s *session) startBase(ctx context.Context, of *segment, view protocol.ViewID, owner protocol.Owner) {
	s.bases.setCopying(owner.Shard, true, storedBase{})
	point, stored := of.point, of.stored
	s.tasks.Go(func() {
		snapshot := scan.AdoptViews(s.Cluster.runWithRetries, view, []protocol.Owner{owner})
		defer snapshot.Close()
		// Only the collector whose segment has the number may store a base with it.
		select {
		case <-stored:
		case <-ctx.Done():
			return
		case <-time.After(baseStallTimeout):
			s.bases.setCopying(owner.Shard, false, storedBase{})
			return
		}
		result, err := s.copyBase(ctx, point, owner.Shard, snapshot)
		if s.reportResult(ctx, taskBase, err); err != nil {
			waitForDelay(ctx, maxRetryDelay)
		}
		s.bases.setCopying(owner.Shard, false, result)
	})
}

func (s *session) copyBase(ctx context.Context, point *Point, shard ident.GroupID, snapshot *scan.Snapshot) (storedBase, error) {
	if err := s.bases.copySlots.Acquire(ctx, 1); err != nil {
		return storedBase{}, err
	}
	defer s.bases.copySlots.Release(1)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(baseStallTimeout, func() { cancel(errBaseStalled) })
	defer stall.Stop()
	byteCount, err := s.destination.writeBase(ctx, point, shard, func(visit func([]protocol.Record) error) error {
		return snapshot.VisitPages(ctx, func(_ ident.GroupID, records []protocol.Record) error {
			stall.Reset(baseStallTimeout)
			return visit(records)
		})
	})
	if err != nil {
		return storedBase{}, errors.Join(context.Cause(ctx), err)
	}
	return storedBase{Number: point.Number, ByteCount: byteCount}, nil
}

func (d *Destination) writeBase(ctx context.Context, point *Point, shard ident.GroupID, visitPages func(visit func([]protocol.Record) error) error) (byteCount int64, _ error) {
	return d.writeFile(ctx, getBaseName(point.Number, shard), point.getHeader(baseDescription{shard}), func(writePage func([]byte) error) error {
		var w wire.Writer
		return visitPages(func(records []protocol.Record) error {
			w.Data = w.Data[:0]
			protocol.PutGroup(&w, shard)
			for _, record := range records {
				if record.Key.Space != protocol.SpaceMetadata {
					protocol.PutRecord(&w, record)
				}
			}
			return writePage(w.Data)
		})
	})
}
