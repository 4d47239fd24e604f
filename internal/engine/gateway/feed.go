package gateway

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// submitFeedRequest implements feed.Submit.
func (g *Gateway) submitFeedRequest(coordinator ident.GroupID, request *protocol.Request, done func(protocol.Response)) {
	g.submitTo(coordinator, request, done)
}

func (g *Gateway) advanceFeed() {
	for _, replica := range g.coordinators {
		if leader := replica.GetLeader(); leader != nil {
			leader.GetFeed().RequestAnnouncement(g.submitFeedRequest)
		}
	}
	g.feed.Advance()
}

// HasWork reports whether another Advance is due at once.
func (g *Gateway) HasWork() bool { return g.feed.HasWork() }
