package activity

import (
	"time"

	"cmp"
	"slices"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/txerror"
)

// Child is a subtransaction as its parent sees it: a remote call or a local activity.
type Child struct {
	parent  *Activity
	index   uint32
	outcome nesting.Outcome
	// defersAcceptance reports that the parent's code may cancel the child, or reject its output, after it has succeeded.
	defersAcceptance bool
	// payload has the arguments of a call, and once the child has finished its result.
	payload []byte
	err     *txerror.Error
	local   *Activity
	// result is nil unless RunCalls started the child.
	result *Result
	extra  *childExtra
	// waiterCount counts the goroutines in Wait.
	waiterCount int32
	// requiredCount is above 0 if a required operation has started in the subtree, and nothing below the child has discarded it.
	requiredCount int32
	// isAwaited reports that the child counts in its parent's awaitedCount until it finishes.
	isAwaited bool
	// isDecoding reports that the output has reached the parent's code before the child's acceptance.
	isDecoding bool
	// hasWrites is Activity.hasWrites of a finished child.
	hasWrites bool
	// hasUndecidedFailure marks a running selector with a required failure in an alternative, and a call that contains one.
	hasUndecidedFailure bool
	// omitsClient is hosting.Call.OmitsCaller.
	omitsClient   bool
	requiredState requiredState
	call
}

// childExtra has the fields that most children never set.
type childExtra struct {
	// facts are those that a call announces.
	facts []nesting.Fact
	// cause is not nil once a call is cancelled.
	cause *txerror.Error
	// revocableSince is 0 unless a revocation may replace the acknowledgement of the cancellation.
	revocableSince clock.Timestamp
	timer          timer.Timer
	// questions has the shards that wait for the child to settle.
	questions *questions
	// participants has the shards of a tentative call's subtree, except the called one, or all those of an alternative.
	participants []protocol.Participant
	// keptCallees has the shard of each tracked call of an alternative that has passed data.
	keptCallees []ident.GroupID
	// events are those of a tentative call.
	events []byte
	// calleeShards and calleeWait are those of the last protocol.CallStatus, or describe deferredReply.
	calleeShards []ident.GroupID
	calleeWait   string
	// grant is the last release time that the callee has got for its nested calls.
	grant clock.Timestamp
	// deferredReply is nil unless a late reply waits for the extension of its shards.
	deferredReply *protocol.Reply
	// isLost reports that no acknowledgement of a call is expected.
	isLost bool
	// isExemptFromSerialOrder reports that the child has lost its serialLock.
	isExemptFromSerialOrder bool
	// needsFailureAck reports that the callee waits for a protocol.RequiredFailureAck.
	needsFailureAck bool
	// keepParentArguments are those of the RequestAbort that does not fail the parent, or empty if every abort does.
	keepParentArguments string
	// abortArguments are those of the RequestAbort that has ended the child.
	abortArguments string
	// unbindContext stops the cancellation by a context. It may be nil.
	unbindContext func() bool
	// contextDeadline is that of the context with which the child has started, as a reading of the monotonic clock, or nil.
	contextDeadline *time.Duration
}

var defaultExtra childExtra

// getExtra returns the rare fields of c, for reading only.
func (c *Child) getExtra() *childExtra {
	if c.extra == nil {
		return &defaultExtra
	}
	return c.extra
}

// ensureExtra returns the rare fields of c, for writing.
func (c *Child) ensureExtra() *childExtra {
	if c.extra == nil {
		c.extra = &childExtra{}
	}
	return c.extra
}

func (c *Child) getPath() ident.Path { return c.parent.path.AppendChild(c.index) }

func (c *Child) getID() protocol.ActivityID {
	return protocol.ActivityID{Transaction: c.parent.tree.id, Path: c.getPath()}
}

// isRunning is false for a nil c.
func (c *Child) isRunning() bool { return c != nil && c.outcome.IsRunning() }

// addChild makes c the next child of a. If a may start none, c has failed on return.
func (a *Activity) addChild(c *Child, invalid *txerror.Error) {
	c.parent = a
	if err := a.checkFence(); err != nil {
		c.err = err
		c.outcome.MarkFailed()
		c.outcome.MarkReported()
		return
	}
	if invalid == nil {
		invalid = a.checkChildLimits(c)
	}
	// A refused child has an index too, so that it fails a parent that never waits for it.
	a.appendChild(c)
	if invalid != nil {
		c.failChild(nesting.Settled, invalid)
	}
}

func (a *Activity) checkChildLimits(c *Child) *txerror.Error {
	switch {
	case a.path.GetDepth() >= protocol.MaxDepth:
		return txerror.New(txerror.InvalidArgument, "nesting depth %d is above the limit %d", a.path.GetDepth()+1, protocol.MaxDepth)
	case a.runningCount >= protocol.MaxRunningChildren && !a.hasExemptChild():
		return txerror.New(txerror.InvalidArgument, "fan-out %d is above the limit %d on unfinished children",
			a.runningCount+1, protocol.MaxRunningChildren)
	default:
		return cmp.Or(a.tree.checkFailureCount(protocol.MaxFailedChildren), a.checkFanOutCapacity())
	}
}

func (a *Activity) appendChild(c *Child) {
	c.parent, c.index = a, uint32(len(a.children))
	if len(a.children) == 2 {
		// A third child probably belongs to a fan-out.
		a.children = slices.Grow(a.children, pooledFanOut/2)
	}
	a.children = append(a.children, c)
	if a.runningCount >= narrowFanOut {
		a.tree.runtime.wideChildCount++
	}
	a.runningCount++
}

// AddFailedChild returns a child that has failed with err, which a therefore cannot ignore.
func (a *Activity) AddFailedChild(err error) *Child {
	r, c, failure := a.tree.runtime, &Child{}, txerror.Convert(err)
	r.mutex.Lock()
	defer r.unlockEngine()
	a.addChild(c, failure)
	return c
}
