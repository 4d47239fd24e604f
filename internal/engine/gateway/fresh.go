package gateway

import (
	"cmp"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/txerror"
)

// answerTimeout is how long a result waits for a coordinator before the snapshot is repeated. A later timestamp
// includes the last versions of a dead coordinator, so that the shards no longer name it.
const answerTimeout = 500 * time.Millisecond

// maxRepeatAge is how far below the clock a repeat may read. The shards have usually got the outcomes up to such a
// timestamp, so its calls do not wait. It is within the versions that they keep for stale snapshots.
const maxRepeatAge = 100 * time.Millisecond

// freshSnapshot is a snapshot request that reflects every commit which was acknowledged before it (rule N1).
//
// Invariant: the client receives a result only if each coordinator that the shards named for it has answered,
// to a query sent after the request arrived, with a last commit at or below the result's timestamp. Otherwise
// the procedure runs again at a later timestamp. The answers are kept, so each causes at most one repeat.
type freshSnapshot struct {
	gateway *Gateway
	// request is that of the current run. Its Reads points to reads.
	request protocol.Request
	reads   protocol.SnapshotReads
	// done is nil after the response.
	done  func(protocol.Response)
	round *queryRound
	// arrivedAt plus margin is the timestamp of the first run.
	arrivedAt       clock.Timestamp
	margin, timeout time.Duration
	runCount        int
	ticket          activity.Ticket
	isCanceled      bool
	// runningLink is in round.running while an answer may supersede the first run.
	runningLink container.Link[*freshSnapshot]

	// The other fields are used between two runs.
	response    protocol.Response
	timer       timer.Timer
	missing     *queryTarget
	queueLink   container.Link[*freshSnapshot]
	waitingLink container.Link[activity.Ticket]
}

// executeSnapshot runs a request whose MinTimestamp the clock has reached.
func (g *Gateway) executeSnapshot(request *protocol.Request, done func(protocol.Response)) activity.Ticket {
	if request.MaxStaleness > 0 && !g.runtime.MayExceedStaleness(request) {
		return g.runtime.Execute(nil, request, g.runtime.EnforceStaleness(request, done))
	}
	s := &freshSnapshot{gateway: g, request: *request, done: done, round: g.queries.joinRound(),
		arrivedAt: g.env.Clock.GetNow(), timeout: cmp.Or(request.Timeout, protocol.DefaultTimeout)}
	if predicted := g.margins[request.Procedure]; predicted != nil {
		s.margin = min(predicted.duration, g.env.Settings.Deadline/marginsPerDeadline)
		if predicted.expectsWriter() {
			s.round.addRunning(s)
		}
	}
	s.request.Reads, s.request.MinTimestamp = &s.reads, s.arrivedAt.Add(s.margin)
	s.startRun()
	return s
}

func (s *freshSnapshot) startRun() {
	s.runCount++
	s.reads.Writers = s.reads.Writers[:0]
	s.ticket = s.gateway.runtime.Execute(nil, &s.request, s.handleResponse)
}

// isRefusal reports whether err says nothing about the records. Any other error is data, and must be fresh.
func isRefusal(err *txerror.Error) bool {
	return err != nil && (err.Code == txerror.Canceled || err.GetRetryClass() != txerror.RetryNever)
}

func (s *freshSnapshot) handleResponse(response protocol.Response) {
	s.runningLink.Remove()
	if s.reads.IsSuperseded && !s.isCanceled {
		s.scheduleRepeat()
		return
	}
	if isRefusal(response.Err) {
		s.finishRequest(response)
		return
	}
	s.response = response
	s.validateResponse()
}

// validateResponse sends the response, schedules another run, or waits for an answer.
func (s *freshSnapshot) validateResponse() {
	g := s.gateway
	floor, missing := g.queries.collectAnswers(s.round, s.reads.Writers)
	isStale := floor > s.reads.Timestamp
	if s.runCount == 1 && (isStale || missing == nil) {
		s.updateMargin(floor)
		if predicted := g.margins[s.request.Procedure]; predicted != nil {
			predicted.observeWriters(s.reads.Writers.GetCount(), s.round.answerCount)
		}
	}
	switch {
	case !isStale && missing == nil:
		// Only a snapshot that has read nothing can end before the clock reaches its timestamp.
		s.response.Timestamp = min(s.response.Timestamp, g.env.Clock.GetNow())
		s.finishRequest(s.response)
	case s.isCanceled:
		s.finishRequest(protocol.Response{Err: protocol.ErrRequestCanceled})
	case isStale:
		s.scheduleRepeat()
	default:
		if !s.waitingLink.IsLinked() {
			g.waiting.PushBack(&s.waitingLink, s)
			g.env.Timers.Set(&s.timer, g.env.Clock.GetNow().Add(min(answerTimeout, s.getRemainingTime())), s)
		}
		s.missing = missing
		missing.waiting.PushBack(&s.queueLink, s)
	}
}

func (s *freshSnapshot) scheduleRepeat() {
	s.timer.Stop()
	s.gateway.waiting.PushBack(&s.waitingLink, s)
	s.gateway.repeats.PushBack(&s.queueLink, s)
}

// supersedeIfStale cancels a first run below lastCommit, the answer of a coordinator that its reads would probably name.
// The repeat then need not wait for its result. A run that waits for admission has no timestamp yet.
func (s *freshSnapshot) supersedeIfStale(lastCommit clock.Timestamp) {
	if s.reads.Timestamp == 0 || s.reads.Timestamp >= lastCommit {
		return
	}
	s.runningLink.Remove()
	s.updateMargin(lastCommit)
	s.reads.IsSuperseded = true
	s.ticket.Cancel()
}

func (s *freshSnapshot) updateMargin(floor clock.Timestamp) {
	margins, required := s.gateway.margins, floor.Sub(s.arrivedAt)
	predicted := margins[s.request.Procedure]
	if predicted == nil && required <= 0 {
		return
	}
	// The procedure has read a record, so it is registered and the map is bounded.
	if predicted == nil {
		predicted = &margin{}
		margins[strings.Clone(s.request.Procedure)] = predicted
	}
	predicted.observeSnapshot(s.round.number, s.margin, required)
}

func (s *freshSnapshot) getRemainingTime() time.Duration {
	return s.timeout - s.gateway.env.Clock.GetNow().Sub(s.arrivedAt)
}

// HandleTimer handles a coordinator that has not answered.
func (s *freshSnapshot) HandleTimer() {
	env := s.gateway.env
	if s.runCount == 1 || env.Clock.GetNow().Sub(s.arrivedAt) < env.Settings.Deadline {
		s.repeatRun(0)
		return
	}
	s.finishRequest(protocol.Response{Err: txerror.New(txerror.Unavailable,
		"coordinator %s writes a record that the snapshot read, and node %s gets no answer from it",
		env.Topology.GetGroup(s.missing.coordinator).Name, env.Topology.GetNode(env.Self).Name)})
}

// repeatRun runs the procedure at a timestamp that covers every answer so far, and is at most maxAge below the clock.
func (s *freshSnapshot) repeatRun(maxAge time.Duration) {
	s.stopWaiting()
	floor := s.round.highestCommit
	if s.reads.IsSuperseded {
		// More distant coordinators may still answer.
		floor = floor.Add(s.margin / 2)
	}
	s.request.MinTimestamp = max(s.request.MinTimestamp, floor)
	s.reads.MaxAge, s.reads.IsSuperseded = maxAge, false
	s.request.Timeout = s.getRemainingTime()
	if s.request.Timeout <= 0 {
		s.finishRequest(protocol.Response{Err: txerror.New(txerror.Expired, "the snapshot reached its timeout %s", s.timeout)})
		return
	}
	if s.runCount > 1 {
		// In a large cluster, each run could otherwise name coordinators that have not been asked.
		s.gateway.queries.completeRound(s.round)
	}
	s.gateway.env.Counters.RepeatedSnapshots++
	s.startRun()
}

func (s *freshSnapshot) stopWaiting() {
	s.timer.Stop()
	s.queueLink.Remove()
	s.waitingLink.Remove()
}

func (s *freshSnapshot) finishRequest(response protocol.Response) {
	done := s.done
	invariant.Check(done != nil, "a snapshot request has one response")
	s.done = nil
	s.stopWaiting()
	s.gateway.queries.leaveRound(s.round)
	done(response)
}

// Cancel implements activity.Ticket.
func (s *freshSnapshot) Cancel() {
	s.isCanceled = true
	s.runningLink.Remove()
	switch {
	case s.waitingLink.IsLinked():
		s.finishRequest(protocol.Response{Err: protocol.ErrRequestCanceled})
	case s.done != nil && s.ticket != nil:
		s.ticket.Cancel()
	}
}

// HandleLastCommit resumes the snapshots that wait for answer.
func (g *Gateway) HandleLastCommit(answer *protocol.LastCommit) {
	target := g.queries.recordAnswer(answer)
	if target == nil {
		return
	}
	for s := range target.waiting.Iterate() {
		if s.round.number <= answer.Round {
			s.validateResponse()
		}
	}
}

// Advance repeats the snapshots that were stale, and sends the queries that are due.
func (g *Gateway) Advance() {
	for g.repeats.GetLength() > 0 {
		g.repeats.GetFront().repeatRun(maxRepeatAge)
	}
	g.queries.sendDueQueries()
	g.advanceFeed()
}
