package feed

import (
	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// A forced recovery may shorten a coordinator's log, and a consumer may then have read changes that no longer exist. So a
// cursor names its generation, and each coordinator logs the timestamp at which each later generation has continued it.

// generationStart says that every change of the generation with nonce is above timestamp.
type generationStart struct {
	nonce     uint64
	timestamp clock.Timestamp
	// firstReading is the clock of the generation's first leader, which a recovery may have raised by years. Before cluster
	// version 11 it was not logged, and is 0 until the next leader logs its own reading.
	firstReading clock.Timestamp
}

func putGenerationStart(w *wire.Writer, start generationStart) {
	w.PutFixed(start.nonce)
	protocol.PutTimestamp(w, start.timestamp)
}

func (l *Log) findGeneration(nonce uint64) int {
	return slices.IndexFunc(l.generations, func(start generationStart) bool { return start.nonce == nonce })
}

// LogGeneration precedes a leader's first decision, all of which are above closed. Generation 0 has the instance's nonce, and no record.
func (s *Server) LogGeneration(closed clock.Timestamp) {
	if !s.isGenerationLogged() {
		putGenerationStart(s.batcher.BeginRecord(recordGeneration), generationStart{nonce: s.env.Generation, timestamp: closed})
	} else if !slices.ContainsFunc(s.log.generations, func(start generationStart) bool { return start.firstReading == 0 }) {
		return
	}
	protocol.PutTimestamp(s.batcher.BeginRecord(recordFirstReading), s.env.Clock.GetNow())
}

func (l *Log) applyFirstReading(reading clock.Timestamp) {
	for index := range l.generations {
		start := &l.generations[index]
		start.firstReading = cmp.Or(start.firstReading, reading)
	}
}

func (s *Server) isGenerationLogged() bool {
	return s.env.Generation == s.env.Instance || s.log.findGeneration(s.env.Generation) >= 0
}

// OmitRecoverySteps lowers cutoff, which is a running time before the reading now, by the steps of the clock in between.
func (l *Log) OmitRecoverySteps(cutoff, now clock.Timestamp) clock.Timestamp {
	end := now
	for _, start := range slices.Backward(l.generations) {
		end = min(end, cmp.Or(start.firstReading, end))
		if cutoff >= end {
			break
		}
		cutoff, end = cutoff.Add(-max(end.Sub(start.timestamp), 0)), start.timestamp
	}
	return cutoff
}

// checkGeneration returns an error unless every change of a later generation than that of fetch follows fetch.After.
func (s *Server) checkGeneration(fetch *changefeed.Fetch) *txerror.Error {
	// An added coordinator lacks the generations before its creation. Unless a recovery has cut its log, it leaves the
	// check of the generation to the initial coordinators.
	if fetch.Generation == s.env.Generation || s.isAdded && s.env.Topology.GetGroup(s.group).Descriptor.Generation == 0 {
		return nil
	}
	index := s.log.findGeneration(fetch.Generation)
	if index < 0 && fetch.Generation != s.env.Instance {
		return changefeed.NewCursorError(changefeed.ReasonCursorInvalid,
			"the cursor belongs to another cluster, precedes a restore, or is of a generation that coordinator %s does not continue", s.getName())
	}
	for _, start := range s.log.generations[index+1:] {
		if fetch.After > start.timestamp {
			return changefeed.NewCursorError(changefeed.ReasonCursorInvalid, "the cursor has reached timestamp %d, "+
				"and a forced recovery has since continued coordinator %s from timestamp %d", fetch.After, s.getName(), start.timestamp)
		}
	}
	return nil
}
