// Package admission limits the work that an executor starts to what its destinations can complete (docs/internals/flow-control.md).
//
// Each group that the executor calls has a window of unacknowledged calls. The windows are end to end, so they cover the
// destination's processors and log, and every link and relay on the way. Calls that start together get credit at all their
// destinations or at none. A new request also waits while the executor itself has a backlog.
//
// Invariant: only an answer from a destination returns credit for it. A timeout, an abort or a loss returns none.
// Nothing here affects safety. A time.Duration that denotes an instant is a local time.
package admission

import (
	"iter"
	"math/rand/v2"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// tickInterval separates the updates of the windows, and scanInterval the checks of the waiters that lack credit.
	tickInterval, scanInterval = 20 * time.Millisecond, 4 * time.Millisecond
	// idleTimeout is how long a window or a principal is updated after its last use.
	idleTimeout = 5 * time.Second
	// All callers together may send an idle group destinationBurst calls at once, and each at least minBurst.
	destinationBurst, minBurst = 4096, 16
)

// Config configures a Gate.
type Config struct {
	// NodeCount is the number of nodes that share the burst of a destination.
	NodeCount int
	Random    *rand.Rand
	// GetLeader returns the node to which a call for group would go.
	GetLeader func(group ident.GroupID) ident.NodeID
	// GetUnsentCount returns the number of admitted calls that wait for a leader of group. They would reach it all at once.
	GetUnsentCount func(group ident.GroupID) int
	// IsRelayed selects the timers for node. It is nil if no node is relayed.
	IsRelayed func(node ident.NodeID) bool
	// GetSite returns the site of a node for which IsRelayed holds.
	GetSite func(node ident.NodeID) int
	// SendProbe asks the executor of group at node for an answer, which the caller passes to Acknowledge with sequence.
	SendProbe func(group ident.GroupID, node ident.NodeID, sequence uint32)
}

// Gate is the admission control of one executor.
type Gate struct {
	config Config
	// now is the time of the last Advance.
	now                time.Duration
	ticker, scanTicker timer.Ticker

	// windows is indexed by group ID.
	windows []*window
	active  container.List[*window]
	// siteWindows is indexed by site, and nil for one without a relayed call.
	siteWindows []*siteWindow
	// hasRelayDelay reports an element of siteWindows whose delay exceeds noiseDelay.
	hasRelayDelay bool
	// hasFullWindow reports that a window has no credit for minPriority. isLimiting is its value at the last Advance.
	hasFullWindow, isLimiting bool
	// anyOverload covers the refusals for all resources.
	anyOverload overload
	// Until unsentUntil, calls may wait for a leader.
	unsentUntil time.Duration
	// blocked has the waiters that lacked credit at their last check, and arrived those without a check.
	blocked, arrived container.List[*Waiter]

	startQueue
	principalTable
	writeSketch, readSketch KeySketch
}

// NewGate returns a gate that expects every destination to be idle.
func NewGate(config Config) *Gate {
	return &Gate{config: config, principalTable: principalTable{byName: map[string]*principal{}}}
}

// SetNodeCount replaces Config.NodeCount.
func (g *Gate) SetNodeCount(nodeCount int) { g.config.NodeCount = nodeCount }

func (g *Gate) getBurst() float64 { return float64(max(destinationBurst/g.config.NodeCount, minBurst)) }

// findWindow returns nil for a group that has had no call.
func (g *Gate) findWindow(group ident.GroupID) *window {
	if int(group) >= len(g.windows) {
		return nil
	}
	return g.windows[group]
}

// activateWindow returns the window of group, whose leader is on node. Advance then updates it for idleTimeout.
func (g *Gate) activateWindow(group ident.GroupID, node ident.NodeID) *window {
	w := g.findWindow(group)
	if w == nil {
		w = &window{group: group}
		g.windows = container.Extend(g.windows, int(group)+1)
		g.windows[group] = w
	}
	if w.node != node {
		w.changeNode(node)
		w.site = g.getSiteWindow(node)
	}
	w.usedAt = g.now
	if !w.link.IsLinked() {
		w.estimator.restartInterval(g.now)
		w.updateLimits(g.now, g.getBurst(), false)
		g.active.PushBack(&w.link, w)
	}
	return w
}

// IsLimiting reports whether calls must pass EnqueueCalls. It changes only in Advance, so a fan-out is not divided.
func (g *Gate) IsLimiting() bool { return g.isLimiting }

// ChargeCall takes the credit of a call with byteCount bytes of arguments, and returns its sequence number.
func (g *Gate) ChargeCall(group ident.GroupID, node ident.NodeID, byteCount int) (sequence uint32) {
	w := g.activateWindow(group, node)
	if w.sent == w.acknowledged {
		w.progressAt = g.now
	}
	creditCount := uint32(1 + byteCount/creditBytes)
	w.sent += creditCount
	if w.site != nil {
		w.site.sent += creditCount
	}
	g.hasFullWindow = g.hasFullWindow || w.isFull() || w.site.isLimiting() && w.site.isFull()
	return w.sent
}

// ReportUnsentCall follows the admission of a call that waits for a leader.
func (g *Gate) ReportUnsentCall() { g.hasFullWindow, g.unsentUntil = true, g.now+idleTimeout/2 }

// HasFullWindow is IsLimiting for a single message, and changes at once.
func (g *Gate) HasFullWindow() bool { return g.hasFullWindow }

// Acknowledge returns the credit of all calls to group up to sequence. A call that still waits there, as for a lock,
// has been received and loads nothing.
func (g *Gate) Acknowledge(group ident.GroupID, sequence uint32) {
	w := g.findWindow(group)
	if w == nil {
		return
	}
	// The numbers wrap, so an earlier one gives a count above all that are outstanding.
	if count := sequence - w.acknowledged; count > 0 && count <= w.sent-w.acknowledged {
		w.acknowledged, w.progressAt = sequence, g.now
		w.estimator.acknowledgedCount += count
		if w.site != nil {
			w.site.acknowledged += min(count, w.site.sent-w.site.acknowledged)
			w.site.estimator.acknowledgedCount += count
		}
	}
}

// ObserveCall records the overhead of a call or a probe: its duration without the time that it ran or waited for locks.
// It ignores a negative overhead, which shows that the callee's clock has stepped or is fast.
func (g *Gate) ObserveCall(group ident.GroupID, node ident.NodeID, class Class, overhead time.Duration) {
	if w := g.findWindow(group); w != nil && w.node == node && overhead >= 0 {
		if w.estimator.addSample(class, overhead); w.site != nil {
			w.site.addSample(group, class, overhead)
		}
	}
}

// Advance updates the windows at the end of a step. clusterTime lets all nodes drain their queues together.
// hasBacklog reports that the step has left input or runnable tasks. DecideStarts and DecideCalls must follow.
func (g *Gate) Advance(now time.Duration, clusterTime clock.Timestamp, hasBacklog bool) {
	g.now = now
	g.beginStep(now, hasBacklog)
	isDue := g.ticker.Fire(now, tickInterval)
	if isDue {
		g.updateWindows(clusterTime)
		g.updatePrincipals(now)
		g.writeSketch.finishInterval(now, now < g.anyOverload.end)
		g.readSketch.finishInterval(now, now < g.anyOverload.end)
	}
	g.isLimiting = g.hasFullWindow
}

func (g *Gate) updateWindows(clusterTime clock.Timestamp) {
	period, isDraining := int64(clusterTime)/int64(baselinePeriod), (time.Duration(clusterTime)%baselinePeriod).Abs() < drainDuration
	g.hasFullWindow = g.now < g.unsentUntil
	for w := range g.active.Iterate() {
		if g.now-w.usedAt > idleTimeout {
			w.link.Remove()
			continue
		}
		if w.site = g.getSiteWindow(w.node); w.site != nil {
			w.site.addOutstanding(w, g.now)
		}
		w.estimator.finishInterval(g.now, period, w.getTimers().MinSampleCount)
		w.isScarceDraining = isDraining && w.scarceOverload.getDuration(g.now) > overloadMemory
		w.updateLimits(g.now, g.getBurst(), isDraining && w.overload.isLasting(g.now))
		g.hasFullWindow = g.hasFullWindow || w.isFull()
		if w.isProbeDue(g.now) {
			w.probedAt = g.now
			g.config.SendProbe(w.group, w.node, w.sent)
		}
	}
	g.hasRelayDelay = false
	for _, s := range g.siteWindows {
		if s != nil {
			s.update(g.now, period, g.getBurst(), isDraining)
			g.hasRelayDelay = g.hasRelayDelay || s.estimator.delay > noiseDelay
			g.hasFullWindow = g.hasFullWindow || s.isLimiting() && s.isFull()
		}
	}
}

// GetState returns the lowest window and the highest queueing delay of any destination.
func (g *Gate) GetState() (limit int, delay time.Duration) {
	limit = int(g.getBurst())
	for w := range g.active.Iterate() {
		if current := int(w.getLimit(0)); current < limit || w == g.active.GetFront() {
			limit = current
		}
		delay = max(delay, w.getDelay(g.now))
	}
	return limit, delay
}

// Refusal is why a Waiter was refused. The zero value admits it.
type Refusal struct {
	RetryAfter time.Duration
	// Group, with its leader on Node, has no credit. Both are 0 for the executor's own backlog.
	Group ident.GroupID
	Node  ident.NodeID
	// IsSilent reports that Node answers no call at all.
	IsSilent bool
}

// Owner is the work for which a Waiter waits.
type Owner interface {
	// HandleAdmission starts the work, which has waited for delay, or fails it.
	HandleAdmission(delay time.Duration, refusal Refusal)
}

// Waiter is a request, or the calls that start together. It is embedded in its Owner.
type Waiter struct {
	Owner Owner
	// Groups has the destination of each call.
	Groups   []ident.GroupID
	Priority Priority
	// IsRetry reports that an earlier attempt of the transaction has failed.
	IsRetry bool
	// IsScarce reports that the calls need a scarce counter. Their refusal changes no timeout or retry hint of other work.
	IsScarce bool
	// MinTimeout is the shortest wait before a refusal.
	MinTimeout time.Duration
	// QueuedAt is the time of the last Advance before the wait.
	QueuedAt time.Duration
	link     container.Link[*Waiter]
}

// Withdraw removes w from its queue, and reports whether it was there.
func (w *Waiter) Withdraw() bool {
	wasQueued := w.link.IsLinked()
	w.link.Remove()
	return wasQueued
}

// EnqueueCalls makes waiter wait for credit. Its fields may change until the next DecideCalls.
func (g *Gate) EnqueueCalls(waiter *Waiter) {
	waiter.QueuedAt = g.now
	g.arrived.PushBack(&waiter.link, waiter)
}

// DecideCalls removes and yields the waiters that have credit or have timed out. The caller sends the calls of each
// before it takes the next. They may exceed a window, so that a wide fan-out needs no more credit than one call.
func (g *Gate) DecideCalls() iter.Seq2[*Waiter, Refusal] {
	return func(yield func(*Waiter, Refusal) bool) {
		count := g.blocked.GetLength()
		isScanDue := count > 0 && g.scanTicker.Fire(g.now, scanInterval)
		if !isScanDue {
			count = 0
		}
		for ; count > 0 && g.blocked.GetLength() > 0 || g.arrived.GetLength() > 0; count-- {
			queue := &g.arrived
			if count > 0 && g.blocked.GetLength() > 0 {
				queue = &g.blocked
			}
			waiter := queue.PopFront()
			refusal, isDecided := g.decideWaiter(waiter)
			if !isDecided {
				g.blocked.PushBack(&waiter.link, waiter)
			} else if !yield(waiter, refusal) {
				return
			}
		}
	}
}

func (g *Gate) decideWaiter(waiter *Waiter) (refusal Refusal, isDecided bool) {
	for index, group := range waiter.Groups {
		w := g.activateWindow(group, g.config.GetLeader(group))
		unsentCount := g.config.GetUnsentCount(group)
		resource := &w.overload
		switch {
		case !w.hasCredit(waiter, unsentCount):
			if waiter.IsScarce {
				resource = &w.scarceOverload
			}
		case w.site.isLimiting() && !w.site.hasCredit(waiter, 0):
			if resource = &w.site.overload; waiter.IsScarce {
				resource = &w.site.scarceOverload
			}
		default:
			continue
		}
		// The next check then usually ends at its first group.
		waiter.Groups[0], waiter.Groups[index] = group, waiter.Groups[0]
		if g.now-waiter.QueuedAt <= max(resource.getTimeout(g.now, waiter.Priority), waiter.MinTimeout) {
			return Refusal{}, false
		}
		isSilent := unsentCount > 0 || w.getSilence(g.now) > burstTimeout
		return Refusal{RetryAfter: g.recordRefusal(resource, waiter, isSilent), Group: group, Node: w.node, IsSilent: isSilent}, true
	}
	return Refusal{}, true
}
