package timers

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// The names of ReadClusterTime, and of the procedure that returns a new Reading of its node.
const (
	ClusterTimeProcedure = "fencetx.read_cluster_time"
	WallClockProcedure   = "fencetx.read_wall_clock"
)

const (
	// With medianSiteCount readings one wrong clock has no effect. With minSiteCount it can only widen the interval.
	minSiteCount, medianSiteCount = 2, 3
	// fallbackCallCount is the number of shards that a second round asks.
	fallbackCallCount = 6
	// readingTimeout is added to the expected round trip of a call.
	readingTimeout = 500 * time.Millisecond
)

// Reading is the wall clock of one node.
type Reading struct {
	// Site is an index into topology.Topology.Sites.
	Site int
	// Wall is the time since the Unix epoch.
	Wall time.Duration
}

// EncodeResult returns r as the result of WallClockProcedure.
func (r Reading) EncodeResult() []byte { return encodePair(int64(r.Site), int64(r.Wall)) }

// ReadClusterTime combines own, a new reading of its node, with those of the leaders of the nearest shards, and returns
// the input of DecodeClusterTime. The nodes of one site may share a machine or a time server, so a site counts once.
func ReadClusterTime(a hosting.Activity, layout *topology.Topology, own Reading) ([]byte, error) {
	readings := map[int64]int64{int64(own.Site): int64(own.Wall)}
	calls := planClockCalls(layout, own.Site)
	for _, round := range [][]hosting.Call{calls[:medianSiteCount-1], calls[medianSiteCount-1:]} {
		if len(readings) >= medianSiteCount {
			break
		}
		for _, child := range a.StartCalls(round) {
			result, err := child.Wait(a.GetContext())
			if err == nil {
				site, reading := decodePair(result)
				readings[site] = reading
			}
		}
	}
	if len(readings) < minSiteCount {
		return nil, txerror.New(txerror.Unavailable, "cluster time needs the clocks of %d sites, and only site %s has answered",
			minSiteCount, layout.Sites[own.Site].Name)
	}
	sorted := slices.Sorted(maps.Values(readings))
	return encodePair(sorted[(len(sorted)-1)/2], sorted[len(sorted)/2]), nil
}

// planClockCalls returns a call for each of the sites nearest to ownSite. The last is for ownSite itself, whose shard
// may have its leader elsewhere.
func planClockCalls(layout *topology.Topology, ownSite int) []hosting.Call {
	calls := make([]hosting.Call, len(layout.Sites))
	for index, site := range layout.Sites {
		timeout := readingTimeout + layout.GetRoundTrip(ownSite, index)
		calls[index] = hosting.Call{Shard: site.Shards[0], Procedure: WallClockProcedure, Timeout: timeout}
	}
	// Among equally near sites, the rotation spreads the calls.
	others := slices.Concat(calls[ownSite+1:], calls[:ownSite])
	slices.SortStableFunc(others, func(left, right hosting.Call) int { return cmp.Compare(left.Timeout, right.Timeout) })
	return append(others[:min(len(others), medianSiteCount-2+fallbackCallCount)], calls[ownSite])
}

// DecodeClusterTime returns the lower and the upper median of the readings of ReadClusterTime.
func DecodeClusterTime(result []byte) (earliest, latest time.Time) {
	lower, upper := decodePair(result)
	return time.Unix(0, lower).UTC(), time.Unix(0, upper).UTC()
}

func encodePair(first, second int64) []byte {
	var w wire.Writer
	w.PutInt(first)
	w.PutInt(second)
	return w.Data
}

func decodePair(data []byte) (first, second int64) {
	r := wire.Reader{Data: data}
	return r.GetInt(), r.GetInt()
}
