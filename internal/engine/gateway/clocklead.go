package gateway

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/walltime"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxClockLead is the lead over the clocks of a majority of the sites above which a timestamp is not from this cluster.
const maxClockLead = time.Minute

func (g *Gateway) exceedsClockLead(timestamp clock.Timestamp) bool {
	return timestamp > g.env.Clock.GetNow().Add(maxClockLead)
}

// refuseTimestamp answers a request whose timestamp the node's clock has not reached. A pause or a partition can leave that
// clock far behind, so the error is final only if the lead remains after the answers of a majority of the sites.
func (g *Gateway) refuseTimestamp(timestamp clock.Timestamp, done func(protocol.Response)) {
	answer := func(isForeign bool) {
		err := txerror.New(txerror.Unavailable, "the node's clock %d has not reached the timestamp %d", g.env.Clock.GetNow(), timestamp)
		if isForeign {
			err = txerror.New(txerror.InvalidArgument, "timestamp %d is ahead of the cluster's clock %d", timestamp, g.env.Clock.GetNow())
		}
		done(protocol.Response{Err: err})
	}
	if !g.exceedsClockLead(timestamp) {
		answer(false)
		return
	}
	g.runtime.ReadClusterTime(func(_ walltime.Interval, err *txerror.Error) { answer(err == nil && g.exceedsClockLead(timestamp)) })
}

// refuseFeedStart implements feed.StartCheck.
func (g *Gateway) refuseFeedStart(timestamp clock.Timestamp, done func(protocol.Response)) (isRefused bool) {
	if isRefused = g.exceedsClockLead(timestamp); isRefused {
		g.refuseTimestamp(timestamp, done)
	}
	return isRefused
}
