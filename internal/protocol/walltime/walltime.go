// Package walltime combines the wall clocks of sites into cluster time (rule N11).
//
// Invariant: each bound of an Interval holds on the clocks of a majority of all sites. So it holds on a correct clock,
// unless a majority is wrong, whichever sites have answered.
package walltime

import (
	"maps"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// ReadingTimeout is added to the expected round trip to a site.
	ReadingTimeout = 500 * time.Millisecond
	// tolerance is the difference between clocks for which no further site is awaited.
	tolerance = 10 * time.Millisecond
)

// Interval has two times since the Unix epoch. Earliest is at most the true time at the end of its reading, and Latest
// at least that at its start.
type Interval struct{ Earliest, Latest time.Duration }

// EncodeResult returns i as the result of a procedure.
func (i Interval) EncodeResult() []byte {
	var w wire.Writer
	w.PutInt(int64(i.Earliest))
	w.PutInt(int64(i.Latest))
	return w.Data
}

// DecodeInterval is the inverse of Interval.EncodeResult.
func DecodeInterval(data []byte) Interval {
	r := wire.Reader{Data: data}
	return Interval{Earliest: time.Duration(r.GetInt()), Latest: time.Duration(r.GetInt())}
}

// Readings has wall clocks by index into topology.Topology.Sites. The nodes of one site may share a machine or a time
// server, so a site counts once.
type Readings map[int]time.Duration

// CountSites returns the number of sites that have a clock. A removed site stays in layout, without nodes.
func CountSites(layout *topology.Topology) int {
	siteCount := 0
	for index := range layout.Sites {
		if len(layout.Sites[index].Nodes) > 0 {
			siteCount++
		}
	}
	return siteCount
}

func countMajority(layout *topology.Topology) int { return CountSites(layout)/2 + 1 }

// GetInterval fails unless r has a majority of the sites of layout.
func (r Readings) GetInterval(layout *topology.Topology) (Interval, *txerror.Error) {
	majority := countMajority(layout)
	if len(r) < majority {
		return Interval{}, txerror.New(txerror.Unavailable, "cluster time needs the clocks of %d sites, and has those of %d", majority, len(r))
	}
	sorted := slices.Sorted(maps.Values(r))
	return Interval{Earliest: sorted[len(sorted)-majority], Latest: sorted[majority-1]}, nil
}

// IsPrecise reports whether r has a majority whose clocks differ by little more than duration, in which they were read.
func (r Readings) IsPrecise(layout *topology.Topology, duration time.Duration) bool {
	if len(r) < countMajority(layout) {
		return false
	}
	interval, _ := r.GetInterval(layout) // r has a majority.
	return interval.Latest <= interval.Earliest+duration+tolerance
}
