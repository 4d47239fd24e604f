package activity

import (
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/countercopy"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// counterPoller sends the polls that keep the node's copies of replicated counters recent (rule N16).
type counterPoller struct {
	runtime *Runtime
	timer   timer.Timer
	// isRunning reports that timer is set.
	isRunning bool
}

func (r *Runtime) readClocks() countercopy.Reading {
	env := r.env
	return countercopy.Reading{Fence: env.Clock.GetNow(), Elapsed: env.Clock.GetElapsed(), Monotonic: env.ReadMonotonicClock(), Wall: env.ReadWallClock()}
}

// mayKeepCopies is false while the node cannot measure the age of a copy, or lacks the memory for it.
func (r *Runtime) mayKeepCopies() bool {
	env := r.env
	return !env.Clock.IsInDoubt(env.Settings.SkewBound) && env.ReadMemoryPressure() < protocol.MemoryHigh
}

func (r *Runtime) acceptsCopies(request *protocol.Request) bool {
	return request.MaxStaleness >= countercopy.MaxAge && r.env.CounterCopies != nil
}

// openCopyView returns nil unless the snapshot of request may read the copies.
func (r *Runtime) openCopyView(request *protocol.Request) *countercopy.View {
	if !r.acceptsCopies(request) || !r.mayKeepCopies() {
		return nil
	}
	minTimestamp := request.MinTimestamp
	if request.Reads != nil {
		// A fresh run reads no copy. Its view only makes the node poll the shards.
		minTimestamp = clock.Never
	}
	return r.env.CounterCopies.OpenView(r.readClocks(), minTimestamp)
}

// MayExceedStaleness reports that a request which accepts the copies must run as a fresh snapshot. The clock may still
// omit a recent pause or stop of the node, and no answer of a shard bounds the age of a timestamp.
func (r *Runtime) MayExceedStaleness(request *protocol.Request) bool {
	if !r.acceptsCopies(request) {
		return false
	}
	gapEndedAt := r.env.Clock.FindLastGap(r.env.ReadWallClock())
	// After a pause of all nodes every clock omits it, so a timestamp from before gapEndedAt is too old even with a reply.
	isGapRecent := r.env.Clock.GetElapsed()-gapEndedAt < countercopy.MaxAge
	lacksReply := r.readIndexSentAt <= gapEndedAt
	if !isGapRecent && !lacksReply {
		return false
	}
	view := r.openCopyView(request)
	return view == nil || view.Timestamp == 0
}

// EnforceStaleness returns done for a request that accepts no copies. Otherwise its result refuses an answer that was too
// old at the request's arrival by the clocks of the shards that it read, which their replies have merged into this one.
func (r *Runtime) EnforceStaleness(request *protocol.Request, done func(protocol.Response)) func(protocol.Response) {
	if !r.acceptsCopies(request) {
		return done
	}
	arrivedAt := r.env.Clock.GetElapsed()
	return func(response protocol.Response) {
		isData := response.Err == nil || response.Err.GetRetryClass() == txerror.RetryNever && response.Err.Code != txerror.Canceled
		// A snapshot's Age is its timestamp.
		age := r.env.Clock.GetNow().Sub(response.Age) - (r.env.Clock.GetElapsed() - arrivedAt)
		if isData && response.Age != 0 && age > request.MaxStaleness {
			response = protocol.Response{Err: txerror.New(txerror.Unavailable,
				"the node's clock was behind, so the snapshot was %s old, above the limit %s", age, request.MaxStaleness)}
		}
		done(response)
	}
}

// observeReadIndex records a reply that has waited for a read index. The clock then trails those of a majority of the
// shard's replicas by at most the call's latency, which must fit into MaxAge beside the staleness of an ordinary snapshot.
func (c *Child) observeReadIndex(reply *protocol.Reply) {
	t, sentAt := c.parent.tree, c.delivery.ChangedAt
	hasReadIndex := reply.Status == protocol.ReplySucceeded && (t.isFresh() || t.belongsToPoll())
	if hasReadIndex && t.runtime.env.Clock.GetElapsed()-sentAt <= countercopy.MaxAge-shard.MaxStaleness {
		t.runtime.readIndexSentAt = max(t.runtime.readIndexSentAt, sentAt)
	}
}

// readCopies returns the result of call, or nil unless it only reads counters that the node's copy has.
func (t *root) readCopies(call *Call) (result []byte) {
	r, isAnswered := t.runtime, call.IsOperation || call.IsSequence
	for arguments := (wire.Reader{Data: call.Arguments}); isAnswered && arguments.HasMore(); {
		if arguments.Data[0] == protocol.FallbackMarker {
			return nil
		}
		operation := protocol.GetOperation(&arguments)
		if operation.Kind != protocol.OperationGet || operation.Validate() != nil || !r.env.CounterCopies.Covers(operation.Key) {
			return nil
		}
		if !r.poller.isRunning {
			r.poller.wakePoller()
		}
		counter := t.copyView.ReadCounter(call.Shard, operation.Key)
		output := protocol.AppendOperationResult(r.stepOutput[:0], protocol.Value{Kind: protocol.ValueCounter, Counter: counter.Value})
		switch isAnswered = counter.Exists; {
		case !isAnswered:
			r.env.Counters.CopyMisses++
			return nil
		case call.IsSequence:
			result = protocol.AppendStepResult(result, output, nil)
		default:
			result = append(result, output...)
		}
	}
	return result
}

// tryCopies completes the running call c from the node's copies if it can.
func (c *Child) tryCopies(call *Call) (isCompleted bool) {
	t := c.parent.tree.root
	if t == nil || t.copyView == nil {
		return false
	}
	result := t.readCopies(call)
	if result == nil {
		return false
	}
	t.runtime.env.Counters.CopyHits++
	c.completeChild(result)
	c.freeIfUnused()
	return true
}

func (t *tree) belongsToPoll() bool { return t.root != nil && t.root.isPoll }

func (p *counterPoller) wakePoller() {
	env := p.runtime.env
	p.isRunning = true
	env.Timers.Set(&p.timer, env.Clock.GetNow(), p)
}

// HandleTimer starts the polls that are due.
func (p *counterPoller) HandleTimer() {
	r, env := p.runtime, p.runtime.env
	if !r.mayKeepCopies() {
		env.CounterCopies.DropCopies()
	}
	polls, hasCopies := env.CounterCopies.BeginPolls(r.readClocks())
	if p.isRunning = hasCopies; hasCopies {
		env.Timers.Set(&p.timer, countercopy.AlignTimestamp(env.Clock.GetNow()).Add(countercopy.Interval), p)
	}
	for _, poll := range polls {
		p.startPoll(poll)
	}
}

// startPoll runs poll as a snapshot transaction that needs no admission, and that no statistics count.
func (p *counterPoller) startPoll(poll *countercopy.PendingPoll) {
	r := p.runtime
	t := r.newRoot(poll.Timestamp, r.env.Settings.Deadline, protocol.CallSnapshot)
	t.isPoll, t.procedureName = true, countercopy.ProcedureName
	t.registerSnapshot()
	t.acquireMemory()
	t.listeners = append(t.listeners, func(response protocol.Response) {
		r.env.CounterCopies.FinishPoll(poll, response.Result, r.env.Clock.GetElapsed())
		p.wakePoller()
	})
	t.startBody(func(a *Activity, arguments []byte) ([]byte, error) {
		return a.RunCall(a.GetContext(), Call{Shard: poll.Shard, Procedure: countercopy.ProcedureName, Arguments: arguments})
	}, poll.Arguments)
}

// dropCopies follows a reset of the runtime, after which the clock may be lower.
func (p *counterPoller) dropCopies() {
	if store := p.runtime.env.CounterCopies; store != nil {
		store.DropCopies()
	}
	p.isRunning = false
	p.timer.Stop()
}

// answerPoll is the procedure countercopy.ProcedureName.
func answerPoll(a *Activity, arguments []byte) ([]byte, error) {
	poll, decodeErr := countercopy.DecodePoll(arguments)
	if decodeErr != nil {
		return nil, txerror.New(txerror.InvalidArgument, "arguments of procedure %q are malformed: %v", countercopy.ProcedureName, decodeErr)
	}
	var read *shard.PollRead
	err := a.runAtLeader(func(leader *shard.Leader) (err *txerror.Error) {
		// A leader that was paused and deposed still has a lease by its own clock.
		a.tree.registration.RequireReadIndex()
		read, err = leader.BeginPoll(&poll, a.tree.age)
		return err
	})
	for err == nil && !read.IsFinished() {
		var blocked *protocol.Key
		err = a.runAtLeader(func(*shard.Leader) (err *txerror.Error) {
			blocked, err = read.Step()
			return err
		})
		if err == nil && blocked != nil {
			_, err = a.readRecord(*blocked, &protocol.Query{})
		}
	}
	if err == nil && read.PageQuery != nil {
		err = a.readCounterPage(read.PageQuery, &read.Answer)
	}
	if err != nil {
		return nil, err
	}
	return read.Answer.Encode(), nil
}

// readCounterPage sets the page of answer to the replicated counters that follow query.After.
func (a *Activity) readCounterPage(query *protocol.Query, answer *countercopy.Answer) *txerror.Error {
	var counters wire.Writer
	answer.IsLastPage = true
	for _, keyRange := range a.tree.runtime.env.CounterCopies.Ranges {
		query.Range = keyRange
		page, err := a.ReadPage(query)
		if err != nil {
			return txerror.Convert(err)
		}
		for _, record := range page.Records {
			countercopy.PutCounter(&counters, record.Key, countercopy.NewCounter(record.Value))
			query.After = record.Key
		}
		if query.Limit -= len(page.Records); page.HasMore {
			answer.IsLastPage = false
			break
		}
	}
	answer.Page, answer.Last = counters.Data, query.After
	return nil
}
