package retention

import (
	"context"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/walltime"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// Cluster time is wrong if a majority of the sites is. A floor is permanent, and a late one is harmless, so any other
// evidence that its cutoff is in the future refuses a run.

const (
	// maxCheckedSites bounds the calls of checkSiteClocks.
	maxCheckedSites = 256
	// maxRetriedExcess is how far a cutoff may be ahead of a clock for a refusal that is worth a retry.
	maxRetriedExcess = time.Minute
)

// clockReading is the output of protocol.ReadClocksProcedure.
type clockReading struct {
	node string
	// steady is the node's wall clock at its start, advanced by its monotonic clock.
	wall, steady time.Time
}

// checkSiteClocks refuses a cutoff that is ahead of the wall clock of any site, or that the wall clocks of most sites
// have reached only by a step. It omits the sites that do not answer.
func checkSiteClocks(ctx context.Context, tx Transaction, cutoff time.Time) error {
	var shards []ident.GroupID
	for _, site := range tx.GetLayout().Sites {
		if len(site.Nodes) > 0 && len(shards) < maxCheckedSites {
			shards = append(shards, tx.GetLayout().GetShards(site.Name)[0])
		}
	}
	readings := make([]clockReading, len(shards))
	err := tx.RunChildren(ctx, len(shards), func(ctx context.Context, tx Transaction, index int) error {
		result, err := tx.RunCall(ctx, nodeapi.Call{Shard: shards[index], Procedure: protocol.ReadClocksProcedure, Timeout: 2 * walltime.ReadingTimeout})
		if err == nil {
			r := &wire.Reader{Data: result}
			readings[index] = clockReading{node: r.GetString(), wall: time.Unix(0, r.GetInt()), steady: time.Unix(0, r.GetInt())}
		}
		return nil
	})
	readings = slices.DeleteFunc(readings, func(reading clockReading) bool { return reading.node == "" })
	if err != nil || len(readings) == 0 {
		return err
	}
	slowest := slices.MinFunc(readings, func(left, right clockReading) int { return left.wall.Compare(right.wall) })
	if err := checkClock(cutoff, slowest.wall, "the clock of "+slowest.node, "correct the clocks"); err != nil {
		return err
	}
	slices.SortFunc(readings, func(left, right clockReading) int { return left.steady.Compare(right.steady) })
	median := readings[(len(readings)-1)/2]
	return checkClock(cutoff, median.steady, "the clock of "+median.node+" without its steps since the node's start",
		"correct the clocks, or restart the nodes whose clocks have stepped to the right time")
}

// checkClock refuses a cutoff that is ahead of now, the reading of the described clock.
func checkClock(cutoff, now time.Time, description, advice string) error {
	excess, code := cutoff.Sub(now), txerror.InvalidArgument
	if excess <= maxClusterTimeError {
		return nil
	}
	if excess <= maxRetriedExcess {
		code = txerror.Unavailable
	}
	return txerror.New(code, "cutoff %s is %s in the future by %s, so new IDs could expire; %s",
		cutoff.UTC().Format(time.RFC3339), excess.Round(time.Second), description, advice)
}
