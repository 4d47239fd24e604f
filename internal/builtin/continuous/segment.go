package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/objectstore"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// maxOutageDuration is how long points and the views of their bases wait for the destination.
	maxOutageDuration = time.Hour
	// shardStateBytes is the memory of a ShardState in a queued segment.
	shardStateBytes = 96
	// A request to the destination may take storeTimeout, and one more second for each minBytesPerSecond.
	storeTimeout      = 30 * time.Second
	minBytesPerSecond = 1 << 20
)

type changePage struct {
	shard   ident.GroupID
	records []byte
}

// segment is a point with its changes, until it is stored.
type segment struct {
	point     *Point
	pages     []*changePage
	byteCount int64
	// stored is closed once the destination has the segment.
	stored chan struct{}
}

func (s *session) getQueuedBytes(next *segment) int64 {
	return min(next.byteCount+int64(len(next.point.Shards))*shardStateBytes, s.MaxQueuedBytes)
}

// queueSegment waits while the queue is full. No point is taken meanwhile.
func (s *session) queueSegment(ctx context.Context, next *segment) {
	if s.queuedBytes.Acquire(ctx, s.getQueuedBytes(next)) != nil {
		return
	}
	select {
	case s.queue <- next:
	case <-ctx.Done():
	}
}

// storeSegments stores them in order. It returns when ctx ends or another collector has extended the chain.
func (s *session) storeSegments(ctx context.Context) error {
	// A destination may return from an outage without its files.
	for hasFailed := false; ; {
		var next *segment
		select {
		case next = <-s.queue:
		case <-ctx.Done():
			return nil
		}
		for retries, isCommitted := (backoff{}), false; ; {
			var err error
			if !isCommitted {
				err = s.commitPoint(ctx, next.point)
				isCommitted = err == nil
			}
			if isCommitted {
				err = s.storeSegment(ctx, next)
				hasFailed = hasFailed || err != nil
			}
			if errors.Is(err, objectstore.ErrReplaced) {
				return fmt.Errorf("another node has stored point %d: %w", next.point.Number, err)
			}
			s.bases.setStoreReachable(err == nil)
			if s.reportResult(ctx, taskSegment, err); err == nil {
				break
			} else if !retries.waitForRetry(ctx) {
				return nil
			}
		}
		s.storedNumber.Store(next.point.Number)
		close(next.stored)
		s.queuedBytes.Release(s.getQueuedBytes(next))
		if hasFailed {
			verifyContext, cancel := context.WithTimeout(ctx, storeTimeout)
			_, err := s.verifyFiles(verifyContext)
			if cancel(); isRefusal(err) {
				return err
			}
			// After an error the next pass of the retention repeats it.
			hasFailed = false
		}
		s.setRestorable(func(current *Point) *Point {
			if s.bases.hasBasesOf(next.point) {
				return next.point
			}
			return current
		})
	}
}

// setRestorable calls update while no other call can, with the last point that can be restored. That may be nil.
func (s *session) setRestorable(update func(current *Point) *Point) {
	s.updateStatus(func(status *Status) {
		point := update(s.restorable.Load())
		s.restorable.Store(point)
		status.RestorableTime = cmp.Or(point, &Point{}).Time
	})
}

func (s *session) storeSegment(ctx context.Context, next *segment) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout+time.Duration(next.byteCount/minBytesPerSecond)*time.Second)
	defer cancel()
	err := s.destination.writeSegment(ctx, next.point, next.pages)
	if !errors.Is(err, objectstore.ErrReplaced) {
		return err
	}
	// The response to an earlier attempt may have been lost.
	if stored, readErr := s.destination.readPoint(ctx, next.point.Number); readErr == nil && stored.Header.ID == next.point.Header.ID {
		return nil
	} else if readErr != nil && !errors.Is(readErr, backup.ErrDamaged) {
		return readErr
	}
	return err
}

func (d *Destination) writeSegment(ctx context.Context, point *Point, pages []*changePage) error {
	_, err := d.writeFile(ctx, getSegmentName(point.Number), point.getHeader(point), func(writePage func([]byte) error) error {
		var w wire.Writer
		for _, page := range pages {
			w.Data = w.Data[:0]
			protocol.PutGroup(&w, page.shard)
			w.Data = append(w.Data, page.records...)
			if err := writePage(w.Data); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}
