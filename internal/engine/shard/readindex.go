package shard

// RequireReadIndex makes WaitDurable also wait for an entry that is proposed after this call. Its commit proves
// that the leader had not been deposed at the time of the call, which a lease proves only on the fence clock.
func (r *ActivityRegistration) RequireReadIndex() {
	// A remote resident has required it for each earlier result.
	if !r.isRemote {
		r.readIndexBatch = r.leader.requestReadIndex()
	}
}

// requestReadIndex returns the number of an entry that is proposed after this call.
func (l *Leader) requestReadIndex() (batch uint64) {
	if !l.batcher.HasRecords() {
		// The record changes no state.
		l.proposeLease(l.proposedLease)
	}
	return l.batcher.GetOpenBatch()
}
