package continuous

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxRetentionInterval separates the passes over the destination, each of which may take retentionTimeout.
	maxRetentionInterval, retentionTimeout = time.Minute, 10 * time.Minute
	maxParallelRequests                    = 16
)

// enforceRetention returns when ctx ends or the destination belongs to another cluster.
func (s *session) enforceRetention(ctx context.Context) error {
	for waitForDelay(ctx, min(max(s.job.Retention/4, time.Second), maxRetentionInterval)) {
		err := s.runRetentionPass(ctx)
		if isRefusal(err) {
			return err
		}
		s.reportResult(ctx, taskRetention, err)
	}
	return nil
}

func (s *session) runRetentionPass(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, retentionTimeout)
	defer cancel()
	// The period ends at the last point that can be restored, so a backup that has stalled loses nothing.
	restorable := s.restorable.Load()
	c, err := s.verifyFiles(ctx)
	if err != nil || restorable == nil || s.restorable.Load() == nil {
		return err
	}
	return c.removeExpiredFiles(ctx, restorable, s.job.Retention)
}

// verifyFiles lists the destination, and forgets the bases and the restorable point whose files are missing.
func (s *session) verifyFiles(ctx context.Context) (*catalog, error) {
	expected, storedNumber := s.bases.listBases(), s.storedNumber.Load()
	if err := s.destination.checkOwner(ctx, s.job); errors.Is(err, errNoOwner) || isRefusal(err) {
		s.setRestorable(func(*Point) *Point { return nil })
		return nil, err
	} else if err != nil {
		return nil, err
	}
	c, err := s.destination.openCatalog(ctx)
	if err != nil {
		return nil, err
	}
	firstNeeded := storedNumber + 1
	for _, base := range expected {
		if base.Number != 0 {
			firstNeeded = min(firstNeeded, base.Number)
		}
	}
	missingNumber, err := c.findLastMissingSegment(ctx, firstNeeded, storedNumber)
	if err != nil {
		return nil, err
	}
	if s.bases.forgetUnusableBases(expected, c.bases, missingNumber) {
		s.Logger.Warn("the continuous backup has lost a file, so it stores new bases", "destination", s.job.Destination)
		s.setRestorable(func(*Point) *Point { return nil })
	}
	return c, nil
}

// removeExpiredFiles removes the files that no restore of a time from retention before last on needs. Cluster time alone
// would expire every point if most clocks jumped ahead, and none of those that are dated ahead.
func (c *catalog) removeExpiredFiles(ctx context.Context, last *Point, retention time.Duration) error {
	oldest, _, err := c.findNeighbours(ctx, 1, last.Number, func(p *Point) bool {
		return p.Number > last.Number || last.Elapsed-p.Elapsed-last.Header.CreatedAt.Sub(last.Time) < retention ||
			p.ClockStart == last.ClockStart && last.Time.Sub(p.Header.CreatedAt) < retention
	})
	if err != nil || oldest == nil {
		return err
	}
	firstNeeded := oldest.Number
	var expired []string
	for shard, numbers := range c.bases {
		var needed uint64
		var originBase baseReference
		if state := oldest.findShard(shard); state != nil {
			needed, originBase = c.bases.findBase(oldest, *state), c.bases.findOriginBase(state.Origin)
		}
		for _, number := range numbers {
			if number == needed || originBase == (baseReference{shard, number}) {
				firstNeeded = min(firstNeeded, number)
			} else if number <= oldest.Number {
				expired = append(expired, getBaseName(number, shard))
			}
		}
	}
	if err := c.removeFiles(ctx, expired); err != nil {
		return err
	}
	return c.removeSegmentsBelow(ctx, firstNeeded)
}

func (c *catalog) removeSegmentsBelow(ctx context.Context, firstNeeded uint64) error {
	for _, directory := range c.directories {
		if directory*segmentsPerDirectory >= firstNeeded {
			break
		}
		numbers, err := c.listSegments(ctx, directory)
		if err != nil {
			return err
		}
		var expired []string
		for _, number := range numbers {
			if number < firstNeeded {
				expired = append(expired, getSegmentName(number))
			}
		}
		if err := c.removeFiles(ctx, expired); err != nil {
			return err
		}
		if directory < firstNeeded/segmentsPerDirectory {
			_ = c.Tree.RemoveFile(ctx, getSegmentDirectory(directory)) // It stays if it has another program's file.
		}
	}
	return nil
}

func (c *catalog) removeFiles(ctx context.Context, names []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRequests)
	for _, name := range names {
		group.Go(func() error { return c.Tree.RemoveFile(ctx, name) })
	}
	return group.Wait()
}
