package shard

import "github.com/galloway-freight/fencetx/internal/protocol"

// advanceErasure deletes the records that the shard does not own, one page for each applied entry: the copy at a source,
// or the pages of an abandoned attempt at a target. A new leader starts it again.
func (l *Leader) advanceErasure() (hasMore bool) {
	s := &l.split
	if !s.state.needsErasure || !l.batcher.IsApplied(max(s.stateBatch, s.erasureBatch)) || l.isStoreCongested() {
		return false
	}
	if s.erasure == nil {
		// The records of a later cut are needed until that is published.
		owned := l.env.Topology.GetOwnership(l.replica.group)
		if owned.Epoch < s.state.publishedEpoch {
			return false
		}
		s.erasure = l.beginScan(func(key protocol.Key) bool { return !protocol.OwnsKey(&owned, key) }, true)
	}
	switch scan := s.erasure; {
	case scan.err != nil:
		l.reportScanFailure(scan.err)
		l.endErasure()
	case scan.isFinished():
		l.endErasure()
		s.state.needsErasure = false
		l.batcher.BeginRecords()
		l.logSplitState()
	case scan.canAdvance():
		if deletions := scan.takePage(l); deletions != nil {
			w := l.batcher.BeginRecords()
			w.Data, s.erasureBatch = append(w.Data, deletions...), l.batcher.GetOpenBatch()
			putRecordWrite(w, protocol.FreedBytesKey, protocol.Value{Kind: protocol.ValueCounter, Counter: scan.erasedBytes.Swap(0)})
		}
		return !scan.isReading
	}
	return false
}

func (l *Leader) endErasure() {
	l.split.erasure.close()
	l.split.erasure = nil
}
