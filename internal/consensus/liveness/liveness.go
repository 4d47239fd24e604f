// Package liveness is the failure detector with which a node decides whether to give another one a replica, or to
// replace it. Its results affect only availability.
package liveness

import (
	"math"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// DistantPast is the timestamp of an event that has not occurred.
const DistantPast = time.Duration(math.MinInt64 / 2)

// Periods of the failure detector, in election timeouts.
const (
	// AnsweringTimeouts is the age up to which an answer shows that a node runs.
	AnsweringTimeouts = 4
	// suspicionTimeouts is the silence after which a node is suspected.
	suspicionTimeouts = 10
	// watchTimeouts is the time without a call of WatchNode after which a node's silence is measured anew.
	watchTimeouts = 10
)

// Status is what a node has observed of another one.
type Status struct {
	// Silence is the time for which the node has been asked and has not answered.
	Silence time.Duration
	// IsAnswering and IsSuspected are both false shortly after the first probe, and after a short silence.
	IsAnswering, IsSuspected bool
}

// Watches has the state of each node that has been watched.
type Watches map[ident.NodeID]*watch

type watch struct{ startedAt, usedAt, probedAt, answeredAt time.Duration }

// WatchNode returns the status of node at now, and whether the caller must send it a probe. answeredAt is the time of its
// last answer to another message than a probe, or DistantPast. timeout is the election timeout.
func (watches Watches) WatchNode(node ident.NodeID, answeredAt, now, timeout time.Duration) (status Status, isProbeDue bool) {
	w := watches[node]
	if w == nil || now-w.usedAt > watchTimeouts*timeout {
		w = &watch{startedAt: now, probedAt: DistantPast, answeredAt: DistantPast}
		watches[node] = w
	}
	w.answeredAt = max(w.answeredAt, answeredAt)
	if now-w.usedAt > AnsweringTimeouts*timeout && w.answeredAt >= w.probedAt {
		// No probe was outstanding since the last call, so that time is no silence.
		w.startedAt = now
	}
	w.usedAt = now
	if isProbeDue = now-max(w.answeredAt, w.probedAt) >= timeout; isProbeDue {
		w.probedAt = now
	}
	silence := now - max(w.startedAt, w.answeredAt)
	return Status{
		Silence: silence, IsAnswering: now-w.answeredAt < AnsweringTimeouts*timeout, IsSuspected: silence >= suspicionTimeouts*timeout,
	}, isProbeDue
}

// RecordAnswer reports that node has answered a probe at now.
func (watches Watches) RecordAnswer(node ident.NodeID, now time.Duration) {
	if w := watches[node]; w != nil {
		w.answeredAt = now
	}
}
