package engine

import "time"

// SetElectionTimeout replaces Settings.ElectionTimeout for Raft. timeout must exceed Settings.HeartbeatInterval.
func (e *Engine) SetElectionTimeout(timeout time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.host.SetElectionTimeout(timeout)
}
