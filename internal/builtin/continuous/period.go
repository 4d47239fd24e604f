package continuous

import (
	"context"
	"slices"
	"time"
)

// Period has consecutive points that can be restored, as can every time between them.
type Period struct {
	// EarliestTime and LatestTime select its first and its last point.
	EarliestTime time.Time `json:"earliestTime"`
	LatestTime   time.Time `json:"latestTime"`
	PointCount   uint64    `json:"pointCount"`
	// IsAmbiguous means that it overlaps another period or ends after the last, because the clocks have gone back.
	// SelectTime then refuses some of its times, unless they are exactly those of a point.
	IsAmbiguous bool `json:"ambiguous,omitempty"`
}

// ListPeriods returns the periods in the order of their points, and fails if there is none. It lists every file, but
// reads only a few headers, so it does not notice most damage within a file.
func (d *Destination) ListPeriods(ctx context.Context) (periods []Period, _ error) {
	c, err := d.openCatalog(ctx)
	if err == nil {
		err = c.listAllSegments(ctx)
	}
	if err != nil {
		return nil, err
	}
	// later is the first point of the last element of periods.
	var later *Point
	for limit := c.lastNumber; ; {
		last, err := c.findLastIntactPoint(ctx, limit)
		if err != nil {
			return nil, err
		} else if last == nil {
			break
		}
		firstNumber, isRestorable, err := c.findUniformRange(ctx, last)
		if err != nil {
			return nil, err
		}
		if limit = firstNumber - 1; !isRestorable {
			continue
		}
		first, err := c.findIntactPoint(ctx, firstNumber)
		if err != nil {
			return nil, err
		} else if first == nil || first.Number != firstNumber {
			continue // Each point of the range may need that segment.
		}
		if later == nil || !later.followsWithoutGap(last) {
			periods = append(periods, Period{LatestTime: last.Header.CreatedAt})
		}
		period := &periods[len(periods)-1]
		later, period.EarliestTime, period.PointCount = first, first.Header.CreatedAt, period.PointCount+last.Number-first.Number+1
	}
	if len(periods) == 0 {
		return nil, errNoCompletePoint
	}
	slices.Reverse(periods)
	for index := range periods {
		period := &periods[index]
		period.IsAmbiguous = period.LatestTime.After(periods[len(periods)-1].LatestTime) || period.overlapsAny(periods[:index]) || period.overlapsAny(periods[index+1:])
	}
	return periods, nil
}

func (p *Period) overlapsAny(others []Period) bool {
	return slices.ContainsFunc(others, func(other Period) bool {
		return !other.EarliestTime.After(p.LatestTime) && !p.EarliestTime.After(other.LatestTime)
	})
}

// findUniformRange returns a positive number from which either all points up to last have their files and no gap between
// them, or none has its files.
func (c *catalog) findUniformRange(ctx context.Context, last *Point) (firstNumber uint64, isRestorable bool, _ error) {
	firstBase, lastBase, bases := last.Number, uint64(0), c.bases.findBases(last)
	for _, state := range last.Shards {
		base := bases[state.Shard].number
		if base == 0 {
			return min(max(state.getChainStart(), 1), last.Number), false, nil
		}
		firstBase, lastBase = min(firstBase, base), max(lastBase, base)
	}
	if missingNumber, err := c.findLastMissingSegment(ctx, firstBase, last.Number); missingNumber != 0 || err != nil {
		return missingNumber, false, err
	}
	return min(max(lastBase, last.PeriodStart), last.Number), true, nil
}
