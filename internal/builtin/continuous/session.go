package continuous

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
)

const (
	// maxParallelPages bounds the reads of changes in flight.
	maxParallelPages = 64
	// A round ends after maxRoundDuration, or once its segments exceed both minRoundBytes and its bases. That bounds the
	// work of a restore to about twice the data.
	maxRoundDuration = 6 * time.Hour
	minRoundBytes    = 64 << 20
)

var errGenerationChanged = errors.New("a forced recovery has started another generation")

// session extends the chain of a destination, for one value of the job and one generation.
type session struct {
	*Collector
	job         *Job
	destination *Destination
	generation  generation.ID
	// previous is the last point, or nil. It need not be stored yet.
	previous   *Point
	nextNumber uint64
	// previousAt is when previous was taken or the session began, on the monotonic clock.
	previousAt time.Time
	// restorable is the last point that can be restored, or nil. After loadChain, only setRestorable changes it.
	restorable atomic.Pointer[Point]
	// storedNumber is that of the last segment that the session has stored, or 0.
	storedNumber atomic.Uint64
	// changeToken names the views of the changes, each of which replaces the last. baseToken changes when a view is adopted.
	changeToken, baseToken uint64
	// pinsOriginBases makes the point pin a base of each shard with an Origin.
	pinsOriginBases bool

	queue       chan *segment
	queuedBytes *semaphore.Weighted
	bases       baseTracker
	tasks       sync.WaitGroup
}

// openSession fails unless job may extend the chain of its destination. It stores no point.
func (c *Collector) openSession(ctx context.Context, job *Job) (*session, error) {
	s := &session{Collector: c, job: job, generation: c.Cluster.GetGeneration(), changeToken: mathrand.Uint64(), baseToken: mathrand.Uint64(),
		previousAt: time.Now(), queue: make(chan *segment, maxOutageDuration/job.Interval), queuedBytes: semaphore.NewWeighted(c.MaxQueuedBytes)}
	err := s.loadChain(ctx)
	if err == nil {
		err = s.checkHistory(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", job.Destination, err)
	}
	return s, nil
}

// runSession returns once the chain must be read again.
func (c *Collector) runSession(ctx context.Context) error {
	job, err := c.Cluster.ReadJob(ctx)
	if err != nil {
		return err
	}
	if c.setJob(job); job == nil {
		return nil
	}
	s, err := c.openSession(ctx, job)
	if errors.Is(err, errNoOwner) || isRefusal(err) {
		c.updateStatus(func(status *Status) { status.RestorableTime = time.Time{} })
	}
	if err != nil {
		return err
	}
	s.setRestorable(func(current *Point) *Point { return current })
	defer s.tasks.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.tasks.Go(func() { cancel(s.storeSegments(ctx)) })
	s.tasks.Go(func() { cancel(s.enforceRetention(ctx)) })
	s.tasks.Go(func() { cancel(s.takePoints(ctx)) })
	s.tasks.Go(func() { cancel(s.waitForJobChange(ctx)) })
	<-ctx.Done()
	return context.Cause(ctx)
}

// waitForJobChange notices a new job also while the queue is full.
func (s *session) waitForJobChange(ctx context.Context) error {
	for waitForDelay(ctx, time.Second) {
		if job, err := s.Cluster.ReadJob(ctx); err == nil && string(job.encodeRecord()) != string(s.job.encodeRecord()) {
			return errJobChanged
		}
	}
	return nil
}

func (s *session) loadChain(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if s.destination, err = s.job.openDestination(); err != nil {
		return err
	}
	if err := s.destination.checkOwner(ctx, s.job); err != nil {
		return err
	}
	c, err := s.destination.openCatalog(ctx)
	if err != nil {
		return err
	}
	s.nextNumber = c.lastNumber + 1
	for _, numbers := range c.bases {
		// If the last segments were deleted, a point with the number of their base could not be restored.
		s.nextNumber = max(s.nextNumber, slices.Max(numbers)+1)
	}
	if s.previous, err = c.findLastIntactPoint(ctx, c.lastNumber); err != nil {
		return err
	}
	s.bases.loadBases(s.previous, c.bases)
	if s.previous == nil {
		return nil
	}
	if other := s.previous.Generation; other != s.generation && other.Counter >= s.generation.Counter {
		return newArgumentError("its last point is of generation %s, which this node's generation %s does not follow", other, s.generation)
	}
	// After an error the next complete point sets the time.
	if latest, _ := c.findLatestPoint(ctx, s.previous); latest != nil && latest.JobID == s.job.ID {
		if _, err := c.planRestore(latest); err == nil {
			s.restorable.Store(latest)
		}
	}
	return nil
}

func (s *session) takePoints(ctx context.Context) error {
	var retries backoff
	for ctx.Err() == nil {
		startedAt := time.Now()
		err := s.takePoint(ctx, retries.delay > 0)
		if errors.Is(err, protocol.ErrBackupJobAbsent) {
			// A split or a new site has added a shard.
			if err = s.Cluster.replaceJob(ctx, s.job, s.job); err == nil {
				waitForDelay(ctx, minRetryDelay)
				continue
			}
		}
		if errors.Is(err, errJobChanged) || errors.Is(err, errGenerationChanged) {
			return err
		}
		if s.reportResult(ctx, taskPoint, err); err != nil {
			retries.waitForRetry(ctx)
			continue
		}
		retries = backoff{}
		waitForDelay(ctx, s.job.Interval-time.Since(startedAt))
	}
	return nil
}

// takePoint queues the next segment. After an error the session is unchanged.
func (s *session) takePoint(ctx context.Context, isRetry bool) error {
	startedAt := time.Now()
	now, err := s.Cluster.readClusterTime(ctx)
	if err != nil {
		return err
	}
	// If only a bare majority of the sites has answered, one wrong clock sets a bound.
	if width := now.Latest - now.Earliest; width > MaxPointAge-s.job.Interval {
		return fmt.Errorf("the clocks of the sites that answer differ by %s, and no majority agrees; correct them", width.Round(time.Millisecond))
	}
	s.mutex.Lock()
	s.clockOffset = time.Unix(0, int64(now.Latest)).Sub(startedAt)
	s.mutex.Unlock()
	point, q := s.planPoint(time.Unix(0, int64(now.Earliest)).UTC().Truncate(time.Millisecond), isRetry)
	result, timestamp, err := s.Cluster.runOnce(ctx, protocol.RequestRunSnapshot, ProcedureName, q.encodeArguments())
	if err != nil {
		return err
	}
	pinnedAt := time.Now()
	endedAt := time.Unix(0, int64(now.Latest)).Add(pinnedAt.Sub(startedAt)).UTC().Truncate(time.Millisecond).Add(time.Millisecond)
	point.Header.ID, point.Header.Timestamp = rand.Text(), int64(timestamp)
	point.setTimes(s.previous, endedAt, pinnedAt.Sub(s.previousAt))
	if s.Cluster.GetGeneration() != s.generation {
		return errGenerationChanged
	}
	var pins []shardPin
	if err := json.Unmarshal(result, &pins); err != nil {
		return err
	}
	if !s.pinsOriginBases && s.hasUnpinnedMember(point, pins) {
		s.pinsOriginBases = true
		defer func() { s.pinsOriginBases = false }()
		return s.takePoint(ctx, isRetry)
	}
	next, err := s.readSegment(ctx, point, pins)
	if err != nil {
		return err
	}
	s.previous, s.previousAt, s.nextNumber = point, pinnedAt, point.Number+1
	for index, pin := range pins {
		if pin.HasBase {
			s.startBase(ctx, next, protocol.ViewID{Token: q.BaseToken, Timestamp: timestamp}, q.Shards[index].Owner)
			s.baseToken = mathrand.Uint64()
		}
	}
	s.queueSegment(ctx, next)
	return nil
}

// planPoint returns the next point as it is if every shard can continue, and the request that pins it.
func (s *session) planPoint(now time.Time, isRetry bool) (*Point, request) {
	point := &Point{Header: s.job.Source, Number: s.nextNumber, Time: now, JobID: s.job.ID, Retention: s.job.Retention,
		Generation: s.generation, Round: Round{Number: s.nextNumber, Time: now}}
	previous := &Point{}
	if s.previous != nil && s.previous.Number+1 == point.Number {
		point.PreviousID = s.previous.Header.ID
		if s.previous.hasSameHistory(point) {
			previous = s.previous
		}
	}
	if previous.Number != 0 && !s.isRoundFinished(previous, now) {
		point.Round = previous.Round
	}
	q := request{Action: actionPinPoint, Job: s.job.encodeRecord(), Changes: protocol.ViewID{Token: s.changeToken}, BaseToken: s.baseToken}
	layout := s.Cluster.GetLayout()
	for _, owner := range keyspace.GetOwners(layout, layout.ListServingShards()...) {
		state := ShardState{Shard: owner.Shard, Site: layout.Sites[layout.GetGroup(owner.Shard).Site].Name, Epoch: owner.Epoch, Start: point.Number, Base: s.bases.getBase(owner.Shard)}
		shard := shardRequest{Owner: owner}
		if earlier := previous.findShard(owner.Shard); earlier != nil && earlier.Epoch == owner.Epoch {
			state.Start, shard.Since = earlier.Start, clock.Timestamp(previous.Header.Timestamp)
			// A restore must not take a lost base for an unfinished one, and select an earlier point.
			if earlier.Base.Number > state.Base.Number {
				state.Base = earlier.Base
			}
		}
		// While points fail, each attempt would pin a base in vain.
		if shard.Base = s.bases.selectPolicy(state, point.Round); shard.Base == baseAlways && isRetry {
			shard.Base = baseIfChangesLost
		}
		point.Shards, q.Shards = append(point.Shards, state), append(q.Shards, shard)
	}
	s.continueOrigins(layout, previous, point, q.Shards)
	return point, q
}

func (s *session) isRoundFinished(previous *Point, now time.Time) bool {
	var baseBytes int64
	for _, state := range previous.Shards {
		if state.Base.Number < previous.Round.Number {
			return false
		}
		baseBytes += state.Base.ByteCount
	}
	return previous.Round.ChangeBytes > max(baseBytes, minRoundBytes) || now.Sub(previous.Round.Time).Abs() > min(maxRoundDuration, s.job.Retention)
}

// readSegment fetches the changes, and restarts the chain of each shard that has lost some or whose changes exceed the memory limit.
func (s *session) readSegment(ctx context.Context, point *Point, pins []shardPin) (*segment, error) {
	next := &segment{point: point, stored: make(chan struct{})}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelPages)
	for index, pin := range pins {
		state := &point.Shards[index]
		if !pin.HasChanges || next.byteCount+int64(pin.ByteCount) > s.MaxQueuedBytes {
			state.Start = point.Number
			point.endOrigin(state.Origin)
			continue
		}
		next.byteCount += int64(pin.ByteCount)
		for pageIndex := range pin.PageCount {
			page := &changePage{shard: state.Shard, records: pin.InlinePage}
			if next.pages = append(next.pages, page); page.records != nil {
				continue
			}
			q := request{Action: actionReadPage, Shards: []shardRequest{{Owner: protocol.Owner{Shard: state.Shard}}}, PageIndex: pageIndex,
				Changes: protocol.ViewID{Token: s.changeToken, Timestamp: clock.Timestamp(point.Header.Timestamp)}}
			group.Go(func() (err error) {
				page.records, _, err = s.Cluster.runWithRetries(ctx, protocol.RequestRunSnapshot, ProcedureName, q.encodeArguments())
				return err
			})
		}
	}
	// The target of a split has a higher ID than its source.
	slices.SortStableFunc(next.pages, func(left, right *changePage) int { return cmp.Compare(right.shard, left.shard) })
	point.Round.ChangeBytes += next.byteCount
	return next, group.Wait()
}
