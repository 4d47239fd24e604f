package consensus

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/invariant"
)

// SetElectionTimeout replaces Config.ElectionTimeout and restarts every replica's election timer.
func (h *Host) SetElectionTimeout(timeout time.Duration) {
	invariant.Check(timeout > h.config.HeartbeatInterval, "ElectionTimeout exceeds HeartbeatInterval")
	h.config.ElectionTimeout = timeout
	for _, g := range h.groups {
		g.resetElectionTimer()
	}
}
