package continuous

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
)

// catalog finds points by number and by time. It lists each directory at most once, so it does not see later segments.
type catalog struct {
	*Destination
	// directories has the indexes of the directories of segments, and segments the numbers in those that are listed.
	directories []uint64
	segments    map[uint64][]uint64
	// lastNumber is that of the last segment, which may be damaged, or 0.
	lastNumber uint64
	bases      baseIndex
}

func (d *Destination) openCatalog(ctx context.Context) (c *catalog, err error) {
	c = &catalog{Destination: d, segments: map[uint64][]uint64{}}
	c.directories, err = d.listNumbers(ctx, segmentDirectory, directoryNameFormat)
	for index := len(c.directories) - 1; index >= 0 && err == nil && c.lastNumber == 0; index-- {
		var numbers []uint64
		if numbers, err = c.listSegments(ctx, c.directories[index]); len(numbers) > 0 {
			c.lastNumber = numbers[len(numbers)-1]
		}
	}
	if err == nil {
		// A base that a listed segment names was stored before that segment.
		c.bases, err = d.listBases(ctx)
	}
	return c, err
}

func (c *catalog) listSegments(ctx context.Context, directory uint64) (numbers []uint64, err error) {
	numbers, isListed := c.segments[directory]
	if !isListed {
		if numbers, err = c.listNumbers(ctx, getSegmentDirectory(directory), segmentNameFormat); err == nil {
			c.segments[directory] = numbers
		}
	}
	return numbers, err
}

// listAllSegments hides the latency of later calls of listSegments.
func (c *catalog) listAllSegments(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRequests)
	listings := make([][]uint64, len(c.directories))
	for index, directory := range c.directories {
		var isListed bool
		if listings[index], isListed = c.segments[directory]; !isListed {
			group.Go(func() (err error) {
				listings[index], err = c.listNumbers(ctx, getSegmentDirectory(directory), segmentNameFormat)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, directory := range c.directories {
		c.segments[directory] = listings[index]
	}
	return nil
}

// findLastMissingSegment returns the last number from first to last that has no segment, or 0. first is positive.
func (c *catalog) findLastMissingSegment(ctx context.Context, first, last uint64) (uint64, error) {
	for number := last; number >= first; number-- {
		numbers, err := c.listSegments(ctx, number/segmentsPerDirectory)
		if err != nil {
			return 0, err
		} else if _, exists := slices.BinarySearch(numbers, number); !exists {
			return number, nil
		}
	}
	return 0, nil
}

// findIntactPoint returns the first point from number on whose segment has an intact header, or nil.
func (c *catalog) findIntactPoint(ctx context.Context, number uint64) (*Point, error) {
	start, _ := slices.BinarySearch(c.directories, number/segmentsPerDirectory)
	for _, directory := range c.directories[start:] {
		numbers, err := c.listSegments(ctx, directory)
		if err != nil {
			return nil, err
		}
		first, _ := slices.BinarySearch(numbers, number)
		for _, candidate := range numbers[first:] {
			if point, err := c.readPoint(ctx, candidate); !errors.Is(err, backup.ErrDamaged) {
				return point, err
			}
		}
	}
	return nil, nil
}

// findNeighbours returns the last point with an intact header from low to high that is not isLater, and the next such
// point, whose number may exceed high. Either may be nil. isLater must not turn false as the numbers ascend.
func (c *catalog) findNeighbours(ctx context.Context, low, high uint64, isLater func(*Point) bool) (before, after *Point, _ error) {
	for low = max(low, 1); low <= high; {
		middle := low + (high-low)/2
		point, err := c.findIntactPoint(ctx, middle)
		switch {
		case err != nil:
			return nil, nil, err
		case point == nil:
			high = middle - 1
		case isLater(point):
			after, high = point, middle-1
		default:
			before, low = point, point.Number+1
		}
	}
	return before, after, nil
}

// findLastIntactPoint returns nil if no segment up to the number limit has an intact header.
func (c *catalog) findLastIntactPoint(ctx context.Context, limit uint64) (*Point, error) {
	if point, err := c.findIntactPoint(ctx, limit); err != nil || point != nil && point.Number == limit {
		return point, err
	}
	point, _, err := c.findNeighbours(ctx, 1, limit, func(p *Point) bool { return p.Number > limit })
	return point, err
}

// findLatestPoint returns point, unless the copy of a base that it needs had not finished. It then returns the last
// earlier one without that defect, or nil.
func (c *catalog) findLatestPoint(ctx context.Context, point *Point) (*Point, error) {
	for {
		firstIncomplete, bases := point.Number+1, c.bases.findBases(point)
		for _, state := range point.Shards {
			if state.Base.Number < state.Start && bases[state.Shard].number == 0 {
				firstIncomplete = min(firstIncomplete, state.getChainStart())
			}
		}
		if firstIncomplete > point.Number {
			return point, nil
		} else if firstIncomplete <= 1 {
			return nil, nil
		}
		var err error
		if point, err = c.readPoint(ctx, firstIncomplete-1); err != nil {
			return nil, err
		}
	}
}
