package consensus

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// HasRecentQuorum reports whether a quorum has answered the leader of a hosted group within maxAge.
func (h *Host) HasRecentQuorum(id ident.GroupID, maxAge time.Duration) bool {
	g, answerCount := h.groupsByID[id], 0
	for _, m := range g.members {
		if m.isVoter && h.now-m.heardAt < maxAge {
			answerCount++
		}
	}
	return answerCount >= g.getRemoteQuorum()
}
