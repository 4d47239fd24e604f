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
	"github.com/galloway-freight/fencetx/internal/objectstore"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// maxParallelBases bounds the copies in progress, each of which buffers one part of an upload.
	maxParallelBases = 8
	// maxPendingBases bounds the views that one shard keeps for bases.
	maxPendingBases = 8
	// baseStallTimeout ends a copy without progress, because its view keeps replaced files on the shard's disk.
	baseStallTimeout = 2 * time.Minute
)

var errBaseStalled = errors.New("the copy has made no progress for " + baseStallTimeout.String())

// baseTracker has the bases of a session's shards. It is safe for concurrent use after loadBases.
type baseTracker struct {
	copySlots *semaphore.Weighted

	mutex sync.Mutex
	// stored has each shard's last base. Its segment is stored too.
	stored map[ident.GroupID]storedBase
	// pending has the point numbers of the copies that have not ended.
	pending            map[ident.GroupID][]uint64
	isStoreUnreachable bool
}

// loadBases takes the last point, or nil.
func (t *baseTracker) loadBases(last *Point, index baseIndex) {
	t.copySlots, t.stored, t.pending = semaphore.NewWeighted(maxParallelBases), map[ident.GroupID]storedBase{}, map[ident.GroupID][]uint64{}
	if last == nil {
		return
	}
	for _, state := range last.Shards {
		t.stored[state.Shard] = storedBase{Number: index.findBase(last, state), ByteCount: state.Base.ByteCount}
	}
}

func (t *baseTracker) getBase(shard ident.GroupID) storedBase {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.stored[shard]
}

// selectPolicy takes a shard's state in the next point. A base without which that point is lost waits neither for the
// destination nor for another copy. That of a new round does.
func (t *baseTracker) selectPolicy(state ShardState, round Round) basePolicy {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pending := t.pending[state.Shard]
	switch newest := slices.Max(append(slices.Clip(pending), t.stored[state.Shard].Number)); {
	case len(pending) >= maxPendingBases:
		return baseNever
	case newest < state.Start, newest < round.Number && len(pending) == 0 && !t.isStoreUnreachable:
		return baseAlways
	default:
		return baseIfChangesLost
	}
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
// lacks, and those that need the segment missingNumber. It reports whether there are any.
func (t *baseTracker) forgetUnusableBases(expected map[ident.GroupID]storedBase, index baseIndex, missingNumber uint64) (hasForgotten bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for shard, base := range expected {
		if t.stored[shard] == base && (base.Number <= missingNumber || !slices.Contains(index[shard], base.Number)) {
			delete(t.stored, shard)
			hasForgotten = hasForgotten || base.Number != 0
		}
	}
	return hasForgotten
}

// beginCopy reports whether the shard's points since its Start have no other base.
func (t *baseTracker) beginCopy(state ShardState, number uint64) (isRequired bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending[state.Shard] = append(t.pending[state.Shard], number)
	return t.stored[state.Shard].Number < state.Start
}

// endCopy records result too, unless that is zero or superseded.
func (t *baseTracker) endCopy(shard ident.GroupID, number uint64, result storedBase) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending[shard] = slices.DeleteFunc(t.pending[shard], func(other uint64) bool { return other == number })
	if result.Number > t.stored[shard].Number {
		t.stored[shard] = result
	}
}

// startBase copies a shard's view in the background. After a failure a later point pins another. That loses the points in
// between if they have no other base, so the view then outlasts an outage of the destination.
func (s *session) startBase(ctx context.Context, of *segment, view protocol.ViewID, owner protocol.Owner) {
	point, stored, timeout := of.point, of.stored, baseStallTimeout
	isRequired := s.bases.beginCopy(*point.findShard(owner.Shard), point.Number)
	if isRequired {
		timeout = maxOutageDuration
	}
	s.tasks.Go(func() {
		var result storedBase
		defer func() { s.bases.endCopy(owner.Shard, point.Number, result) }()
		snapshot := scan.AdoptViews(s.Cluster.runWithRetries, view, []protocol.Owner{owner})
		defer snapshot.Close()
		waitContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		// Only the collector whose segment has the number may store a base with it.
		select {
		case <-stored:
		case <-waitContext.Done():
			return
		}
		for {
			var err error
			result, err = s.copyBase(ctx, point, owner.Shard, snapshot)
			s.reportResult(ctx, taskBase, err)
			if err == nil || errors.Is(err, protocol.ErrViewLost) || !waitForDelay(waitContext, maxRetryDelay) || !isRequired {
				return
			}
		}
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
	// The file exists if the response to an earlier attempt was lost.
	if err != nil && !errors.Is(err, objectstore.ErrReplaced) {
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
