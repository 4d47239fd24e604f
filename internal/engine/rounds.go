package engine

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// proposalRounds makes all leaders of a node propose together, so that their entries share a frame and a follower's sync.
type proposalRounds struct {
	number    uint64
	startedAt time.Duration
	// interval is the mean time between rounds under load.
	interval time.Duration
	// nextRoundAt is a clock reading shortly before the next round, if the pacer sets that time, and otherwise a past one.
	nextRoundAt clock.Timestamp
	// isUsed reports that an executor has proposed since the round started, and so may wait for the next one.
	isUsed    bool
	pacer     timer.Pacer
	proposals []proposal
	// compressor runs on the loop, because the shard executor is the busier thread.
	compressor replication.Compressor
}

// getRoundDelay returns the time until the next round starts, at most limit.
func (e *Engine) getRoundDelay(limit time.Duration) time.Duration {
	switch r := &e.rounds; {
	case !r.isUsed:
		return limit
	case !e.host.IsReplicating() && !e.hasRelays:
		// With no entry in flight, the commit latency already limits the rate. Behind relays that is too high, because
		// each entry also sends closed timestamps to all sites.
		return 0
	default:
		return min(limit, r.pacer.GetDelay(e.clock.GetElapsed(), r.interval))
	}
}

func (e *Engine) startDueRound() {
	if e.getRoundDelay(maxAdvanceInterval) > 0 {
		return
	}
	r := &e.rounds
	r.number, r.startedAt, r.isUsed = r.number+1, e.clock.GetElapsed(), false
	isPaced := r.pacer.GetDelay(r.startedAt, r.interval) == 0
	r.interval = e.selectProposalInterval()
	r.pacer.Record(r.startedAt, r.interval)
	if isPaced {
		// The fence clock may run slower than local time.
		r.nextRoundAt = e.clock.GetNow().Add(r.pacer.GetDelay(r.startedAt, r.interval) * 31 / 32)
	}
}

// proposeEntries waits for a part of the interval if an executor has not yet run in this round. It returns the time
// until it must be called again, at most limit.
func (e *Engine) proposeEntries(limit time.Duration) time.Duration {
	r := &e.rounds
	if len(r.proposals) == 0 {
		return limit
	}
	isLate := func(p *port) bool { return p.kind != kindSnapshot && p.advancedRound < r.number }
	if delay := r.startedAt + r.interval/4 - e.clock.GetElapsed(); delay > 0 && slices.ContainsFunc(e.ports, isLate) {
		return min(limit, delay)
	}
	for _, entry := range r.proposals {
		if entry.leadership == entry.machine.leadership {
			entry.machine.proposedCount++
			e.progress.Propose(entry.machine.group, r.compressor.CompressEntry(entry.data))
		}
		replication.RecycleEntry(entry.data)
	}
	clearElements(&r.proposals)
	r.isUsed = true
	return limit
}
