package shard

import (
	"bytes"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// The kinds of the records that change Replica.splitLog.
const (
	// recordSplitState is a splitState, which replaces the previous one.
	recordSplitState byte = iota + 56
	// recordCutPage is the index and the content of one of the last pages of a split. Index 0 discards the earlier ones.
	recordCutPage
)

// splitState is a shard's replicated part in splits, as their source and as the target of one.
type splitState struct {
	// cut has a Target from the entry that gives the records away until the topology has that move.
	cut shardmap.Move
	// The target has acknowledged the first cutPageIndex pages of cutAttempt, and needs only splitLog.cutPages.
	cutAttempt   protocol.SplitAttempt
	cutPageIndex uint64
	// cutAt is the clock reading of the last cut that has taken records from the shard, or given it some.
	cutAt clock.Timestamp
	// publishedEpoch is the last ownership epoch that a leader has found in the topology.
	publishedEpoch uint64
	// confirmedTerm is the topology.Descriptor.MinTerm with which a leader last found that its target has no last page.
	confirmedTerm uint64

	// The log has the first pageCount pages of attempt. received has a Target once that includes the last.
	attempt   protocol.SplitAttempt
	pageCount uint64
	received  shardmap.Move

	// needsErasure reports that the store may have records that the shard does not own and no split needs.
	needsErasure bool
}

func (s *splitState) putRecord(w *wire.Writer) {
	w.PutByte(recordSplitState)
	protocol.PutMove(w, s.cut)
	protocol.PutSplitAttempt(w, s.cutAttempt)
	w.PutUint(s.cutPageIndex)
	protocol.PutTimestamp(w, s.cutAt)
	w.PutUint(s.publishedEpoch)
	w.PutUint(s.confirmedTerm)
	protocol.PutSplitAttempt(w, s.attempt)
	w.PutUint(s.pageCount)
	protocol.PutMove(w, s.received)
	w.PutBool(s.needsErasure)
}

func readSplitState(r *wire.Reader) splitState {
	return splitState{cut: protocol.GetMove(r), cutAttempt: protocol.GetSplitAttempt(r), cutPageIndex: r.GetUint(), cutAt: protocol.GetTimestamp(r),
		publishedEpoch: r.GetUint(), confirmedTerm: r.GetUint(),
		attempt: protocol.GetSplitAttempt(r), pageCount: r.GetUint(), received: protocol.GetMove(r), needsErasure: r.GetBool()}
}

// splitLog is what a replica has applied of splits.
type splitLog struct {
	splitState
	// cutPages precede their cut in the log, possibly by some entries. They mean nothing while there is no cut.
	cutPages [][]byte
}

func putCutPage(w *wire.Writer, index int, page []byte) {
	w.PutByte(recordCutPage)
	w.PutCount(index)
	w.PutBytes(page)
}

func (s *splitLog) applyRecord(kind byte, r *wire.Reader) {
	if kind == recordSplitState {
		s.splitState = readSplitState(r)
		if s.cut.Target == 0 {
			s.cutPages = nil
		}
		return
	}
	index := r.GetUint()
	if index > uint64(len(s.cutPages)) {
		r.Fail()
		return
	}
	s.cutPages = append(s.cutPages[:index:index], bytes.Clone(r.GetBytes()))
}

// putCheckpoint writes nothing for a shard that has been in no split.
func (s *splitLog) putCheckpoint(w *wire.Writer) {
	if s.splitState != (splitState{}) {
		s.putRecord(w)
	}
	for index, page := range s.cutPages {
		putCutPage(w, index, page)
	}
}
