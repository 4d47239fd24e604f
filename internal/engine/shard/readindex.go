package shard

// RequireReadIndex makes WaitDurable also wait for an entry that is proposed after this call. Its commit proves
// that the leader had not been deposed at the time of the call, which a lease proves only on the fence clock.
func (r *Residency) RequireReadIndex() {
	l := r.leader
	if !l.batcher.HasRecords() {
		// The record changes no state.
		l.proposeLease(l.proposedLease)
	}
	r.readIndexBatch = l.batcher.GetOpenBatch()
}
