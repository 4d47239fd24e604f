package continuous

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxRetentionInterval separates the passes over the destination, each of which may take retentionTimeout.
	maxRetentionInterval, retentionTimeout = time.Minute, 10 * time.Minute
	maxParallelRemovals                    = 16
)

func (s *session) enforceRetention(ctx context.Context) {
	for waitForDelay(ctx, min(max(s.job.Retention/4, time.Second), maxRetentionInterval)) {
		s.reportResult(ctx, taskRetention, s.runRetentionPass(ctx))
	}
}

func (s *session) runRetentionPass(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, retentionTimeout)
	defer cancel()
	// The period ends at the last point that can be restored, so a backup that has stalled loses nothing.
	restorableTime, expected, storedNumber := s.GetStatus().RestorableTime, s.bases.listBases(), s.storedNumber.Load()
	if err := s.destination.checkOwner(ctx, s.job); err != nil {
		return err
	}
	c, err := s.destination.openCatalog(ctx)
	if err != nil {
		return err
	}
	firstNeeded := storedNumber + 1
	for _, base := range expected {
		if base.Number != 0 {
			firstNeeded = min(firstNeeded, base.Number)
		}
	}
	missingNumber, err := c.findLastMissingSegment(ctx, firstNeeded, storedNumber)
	if err != nil {
		return err
	} else if missingNumber != 0 {
		s.Logger.Warn("the continuous backup has lost a segment, so it stores new bases", "file", getSegmentName(missingNumber))
	}
	s.bases.forgetUnusableBases(expected, c.bases, missingNumber)
	if restorableTime.IsZero() {
		return nil
	}
	return c.removeExpiredFiles(ctx, restorableTime.Add(-s.job.Retention))
}

// removeExpiredFiles removes the files that no restore of a time from horizon on needs.
func (c *catalog) removeExpiredFiles(ctx context.Context, horizon time.Time) error {
	oldest, _, err := c.findNeighbours(ctx, horizon)
	if err != nil || oldest == nil {
		return err
	}
	firstNeeded := oldest.Number
	var expired []string
	for shard, numbers := range c.bases {
		var needed uint64
		if state := oldest.findShard(shard); state != nil {
			needed = c.bases.findBase(oldest, *state)
		}
		for _, number := range numbers {
			if number == needed {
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
	group.SetLimit(maxParallelRemovals)
	for _, name := range names {
		group.Go(func() error { return c.Tree.RemoveFile(ctx, name) })
	}
	return group.Wait()
}
