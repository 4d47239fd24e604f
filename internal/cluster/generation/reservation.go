package generation

// Reservation is the counter of a plan that other nodes may have stored. A node that has failed with such a plan must
// not stop the others when it returns, so they serve only in that generation or above it.
type Reservation struct {
	Counter uint64 `json:"plan_counter"`
	// Participants is a digest of the plan's nodes. Only a command that reaches the same nodes can see any plan with Counter.
	Participants uint64 `json:"participants,string"`
}

// GetNextCounter returns the lowest counter that a command for participants may use.
func (r Reservation) GetNextCounter(participants uint64) uint64 {
	if participants == r.Participants {
		return r.Counter
	}
	return r.Counter + 1
}

// Reserve stores reservation in a frozen directory, unless that has one with the same or a higher counter.
func (l *Lifecycle) Reserve(reservation Reservation) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.GetState()
	if state.Phase != PhaseFrozen || reservation.Counter <= state.Reservation.Counter {
		return nil
	}
	state.Reservation = reservation
	return l.saveState(state)
}
