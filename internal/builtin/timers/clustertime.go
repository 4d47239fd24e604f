package timers

import (
	"cmp"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/protocol/walltime"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// ClusterTimeProcedure returns an encoded walltime.Interval.
	ClusterTimeProcedure = "fencetx.read_cluster_time"
	// WallClockProcedure returns a new Reading of its node.
	WallClockProcedure = "fencetx.read_wall_clock"
	// CommitDeadlineProcedure sets the commit deadline that its input has in Unix milliseconds.
	CommitDeadlineProcedure = "fencetx.set_commit_deadline"
)

// Reading is the wall clock of one node.
type Reading struct {
	// Site is an index into topology.Topology.Sites.
	Site int
	// Wall is the time since the Unix epoch.
	Wall time.Duration
}

// EncodeResult returns r as the result of WallClockProcedure.
func (r Reading) EncodeResult() []byte {
	var w wire.Writer
	w.PutInt(int64(r.Site))
	w.PutInt(int64(r.Wall))
	return w.Data
}

// ReadLeaderClocks executes walltime.LeaderClocksProcedure. It combines own, a new reading of its node, with those of
// the leaders of each site's first shard. It misses a site that leads none of those.
func ReadLeaderClocks(a hosting.Activity, layout *topology.Topology, own Reading) ([]byte, error) {
	start, readings := time.Now(), walltime.Readings{own.Site: own.Wall}
	for _, child := range a.StartCalls(planClockCalls(layout, own.Site)) {
		if readings.IsPrecise(layout, time.Since(start)) {
			child.Cancel()
			continue
		}
		result, err := child.Wait(a.GetContext())
		if r := (wire.Reader{Data: result}); err == nil {
			site := int(r.GetInt())
			readings[site] = time.Duration(r.GetInt())
		}
	}
	interval, err := readings.GetInterval(layout)
	if err != nil {
		return nil, err
	}
	return interval.EncodeResult(), nil
}

// planClockCalls returns a call for each site, the nearest to ownSite first.
func planClockCalls(layout *topology.Topology, ownSite int) []hosting.Call {
	calls := make([]hosting.Call, len(layout.Sites))
	for index, site := range layout.Sites {
		timeout := walltime.ReadingTimeout + layout.GetRoundTrip(ownSite, index)
		calls[index] = hosting.Call{Shard: site.Shards[0], Procedure: WallClockProcedure, Timeout: timeout}
	}
	slices.SortStableFunc(calls, func(left, right hosting.Call) int { return cmp.Compare(left.Timeout, right.Timeout) })
	return calls
}
