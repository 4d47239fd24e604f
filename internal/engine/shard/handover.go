package shard

import (
	"bytes"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// recordHandover is the clock reading after which no earlier leader serves, and the result of encodeVersions.
// It is the last record of its entry, and any later entry cancels it (rule N7).
const recordHandover byte = 32

// replyTimeout is how long the replies that wait for a sweep may delay a handover whose entry is committed.
const replyTimeout = 200 * time.Millisecond

// handover is the state of a leader that has stopped serving.
type handover struct {
	// batch is the entry of the recordHandover, or 0 if the leader serves.
	batch uint64
	// deadline is the local time of replyTimeout.
	deadline time.Duration
}

// succession is a replica's copy of a recordHandover.
type succession struct {
	// term is the only one whose leader continues the lease. Two leaders could otherwise share it.
	term      uint64
	stoppedAt clock.Timestamp
	versions  []byte
}

func (s *Replica) applyHandover(r *wire.Reader) {
	s.succession = succession{term: s.appliedTerm + 1, stoppedAt: protocol.GetTimestamp(r), versions: bytes.Clone(r.GetBytes())}
}

// SetSuccessor names the node to which the next PrepareHandover directs the callers, and says whether this one is slow.
func (s *Replica) SetSuccessor(node ident.NodeID, isNodeSlow bool) {
	s.successor, s.isNodeSlow = node, isNodeSlow
}

// MayLeaveEarly reports that a slow leader need not wait for the commit of its handover entry, which is among its
// proposedCount entries in the log. Its lease has lapsed, so the wait would save none of its activities.
func (s *Replica) MayLeaveEarly(proposedCount uint64) bool {
	l := s.leader
	return s.isNodeSlow && !l.IsAccepting() && proposedCount >= l.handover.batch && s.env.Clock.GetNow() >= s.lease
}

// PrepareHandover implements consensus.Machine.
func (s *Replica) PrepareHandover() (isReady bool) {
	l, now := s.leader, s.env.Clock.GetElapsed()
	if l.restoration != nil || now < l.earliestHandover {
		return false
	}
	if l.IsAccepting() {
		l.stopServing()
	}
	if !l.batcher.IsApplied(l.handover.batch) {
		l.handover.deadline = now + replyTimeout
		return false
	}
	return l.getCallCount() == 0 || now >= l.handover.deadline
}

// stopServing leaves only calls that wait for the recordHandover or for an earlier entry.
func (l *Leader) stopServing() {
	l.endDrain()
	l.announceRoute(&protocol.RouteInfo{Leader: l.replica.successor, Predecessor: l.env.Self})
	l.refuseDirectReads()
	for l.early.GetLength() > 0 {
		l.early.GetFront().RefuseCall()
	}
	for l.deferred.GetLength() > 0 {
		l.deferred.GetFront().RefuseCall()
	}
	for r := range l.started.Iterate() {
		if !r.isRemote {
			r.resident.HandleHandover()
		}
	}
	versions := l.encodeVersions()
	w := l.batcher.BeginRecord(recordHandover)
	protocol.PutTimestamp(w, max(l.env.Clock.GetNow(), l.inheritedLease))
	w.PutBytes(versions)
	l.handover.batch = l.batcher.GetOpenBatch()
	l.batcher.Suspend()
}

// CancelHandover implements consensus.Machine.
func (s *Replica) CancelHandover() {
	l := s.leader
	if l.IsAccepting() {
		return
	}
	l.handover = handover{}
	l.batcher.Resume()
	l.proposeLease(l.env.Clock.GetNow().Add(l.env.Settings.Lease))
	l.cancellationBatch = l.batcher.GetOpenBatch()
	l.detectLostSplit()
	l.announceRoute(&protocol.RouteInfo{Leader: l.env.Self, IsAccepting: true})
}

// announceRoute sends info to the nodes that may have a call at the shard.
func (l *Leader) announceRoute(info *protocol.RouteInfo) {
	info.Group, info.Term = l.replica.group, l.term
	l.env.Links.SendToRecentPeers(l.env.Settings.Deadline, info)
}

// continuePredecessor gives a new leader the lease and the versions of the previous term, if that ended in a handover.
func (l *Leader) continuePredecessor() {
	previous := &l.replica.succession
	if previous.term != l.term {
		return
	}
	l.isSuccessor, l.inheritedLease, l.proposedLease = true, previous.stoppedAt, l.replica.lease
	if err := l.restoreVersions(previous.versions); err != nil {
		l.reportFailure(fmt.Errorf("restore the versions of a handover: %w", err))
	}
}

// announceSuccession asks for the calls and the outcomes that neither leader has taken.
func (l *Leader) announceSuccession() {
	l.announceRoute(&protocol.RouteInfo{Leader: l.env.Self, IsAccepting: true})
	for _, o := range l.originList {
		o.hasMissedMessage = true
	}
}

// refuseDirectReads makes the callers repeat their reads, which have had no effect.
func (l *Leader) refuseDirectReads() {
	for all := &l.direct.reads.all; all.GetLength() > 0; {
		l.endDirectRead(all.GetFront(), protocol.ReplyRefused, nil)
	}
}
