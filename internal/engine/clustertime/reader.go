// Package clustertime reads the wall clocks of all sites for one executor (rule N11).
//
// Invariant: a caller gets only readings that were taken after its call.
package clustertime

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/walltime"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// batchDelay bounds how long callers wait for a running round to end, before they share the next one.
	batchDelay = 20 * time.Millisecond
	// repeatInterval separates the queries to a site that has not answered.
	repeatInterval = 100 * time.Millisecond
)

// Callback receives the result of Reader.ReadTime.
type Callback func(walltime.Interval, *txerror.Error)

// Reader queries one node of each site, in rounds.
type Reader struct {
	env   *environment.Environment
	query protocol.WallClockQuery
	// queued has the callbacks of the next round, which batchTimer starts at the latest.
	queued     []Callback
	batchTimer timer.Timer
	running    []*round
	// responders has the node that last answered for a site, by index into topology.Topology.Sites.
	responders map[int]ident.NodeID
}

type round struct {
	reader    *Reader
	query     protocol.WallClockQuery
	callbacks []Callback
	readings  walltime.Readings
	// startedAt is a local time. After timeout a majority suffices, and after twice that the round fails.
	startedAt, timeout time.Duration
	attemptCount       int
	timer              timer.Timer
}

// NewReader returns the Reader of the executor with executorIndex.
func NewReader(env *environment.Environment, executorIndex int) *Reader {
	return &Reader{env: env, query: protocol.WallClockQuery{ExecutorIndex: uint8(executorIndex)}, responders: map[int]ident.NodeID{}}
}

// ReadTime calls done exactly once, in a later call of another method.
func (r *Reader) ReadTime(done Callback) {
	r.queued = append(r.queued, done)
	if len(r.running) == 0 {
		r.startRound()
	} else if len(r.queued) == 1 {
		r.env.Timers.Set(&r.batchTimer, r.env.Clock.GetNow().Add(batchDelay), r)
	}
}

// HandleTimer implements timer.Handler.
func (r *Reader) HandleTimer() { r.startRound() }

func (r *Reader) startRound() {
	env := r.env
	r.batchTimer.Stop()
	r.query.Round = env.Random.Uint64()
	ownSite := env.Topology.GetNode(env.Self).Site
	next := &round{reader: r, query: r.query, callbacks: r.queued, readings: walltime.Readings{ownSite: env.ReadWallClock()},
		startedAt: env.Clock.GetElapsed()}
	for site := range env.Topology.Sites {
		next.timeout = max(next.timeout, walltime.ReadingTimeout+env.Topology.GetRoundTrip(ownSite, site))
	}
	r.queued, r.running = nil, append(r.running, next)
	next.sendQueries()
}

// sendQueries asks each site that has not answered. Each attempt asks another of its nodes.
func (q *round) sendQueries() {
	env := q.reader.env
	for site := range env.Topology.Sites {
		nodes := env.Topology.Sites[site].Nodes
		if _, hasAnswered := q.readings[site]; hasAnswered || len(nodes) == 0 {
			continue
		}
		first := slices.Index(nodes, q.reader.responders[site])
		if first < 0 {
			first = int(env.Self)
		}
		env.Links.Send(nodes[(first+q.attemptCount)%len(nodes)], &q.query)
	}
	q.attemptCount++
	env.Timers.Set(&q.timer, env.Clock.GetNow().Add(repeatInterval), q)
}

// HandleTimer implements timer.Handler.
func (q *round) HandleTimer() {
	if isFinished := q.finishIfDue(); !isFinished {
		q.sendQueries()
	}
}

// HandleAnswer ignores the answer for a round that has ended.
func (r *Reader) HandleAnswer(from ident.NodeID, answer *protocol.WallClock) {
	index := slices.IndexFunc(r.running, func(q *round) bool { return q.query == answer.WallClockQuery })
	if node := r.env.Topology.GetNode(from); index >= 0 && node != nil && !node.IsRemoved {
		r.running[index].readings[node.Site], r.responders[node.Site] = answer.Reading, from
		r.running[index].finishIfDue()
	}
}

func (q *round) finishIfDue() (isFinished bool) {
	env := q.reader.env
	duration := env.Clock.GetElapsed() - q.startedAt
	if duration < q.timeout && len(q.readings) < walltime.CountSites(env.Topology) && !q.readings.IsPrecise(env.Topology, duration) {
		return false
	}
	interval, err := q.readings.GetInterval(env.Topology)
	if err != nil && duration < 2*q.timeout {
		return false
	}
	q.finishRound(interval, err)
	return true
}

func (q *round) finishRound(interval walltime.Interval, err *txerror.Error) {
	r := q.reader
	q.timer.Stop()
	r.running = slices.DeleteFunc(r.running, func(other *round) bool { return other == q })
	if len(r.running) == 0 && len(r.queued) > 0 {
		r.startRound()
	}
	for _, done := range q.callbacks {
		done(interval, err)
	}
}

// FailReads fails every unfinished ReadTime with cause.
func (r *Reader) FailReads(cause *txerror.Error) {
	for len(r.running) > 0 {
		r.running[0].finishRound(walltime.Interval{}, cause)
	}
}
