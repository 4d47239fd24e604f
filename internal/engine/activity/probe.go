package activity

import (
	"math"
	"slices"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/coordinator"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// probesPerEpoch bounds the probes of one coordinator for one counter.
const probesPerEpoch = 10

var errProbeEnded = txerror.New(txerror.Aborted, "the probe has ended")

// probeTarget includes the leader, so that whatever revokes a probe's term also revokes its followers.
type probeTarget struct {
	leader *coordinator.Leader
	counterID
}

// probedDecrease is a decrease that waits for a probe.
type probedDecrease struct {
	*follower
	*scarceDecrease
}

// getThreshold returns the lowest value of the counter at which the decrease succeeds.
func (d *scarceDecrease) getThreshold() int64 { return d.operation.Floor - d.operation.Delta }

// probe is a transaction with one required decrease that stands for those of its followers (rule N15). It never commits.
type probe struct {
	runtime   *Runtime
	target    probeTarget
	decreases []probedDecrease
	// root is nil until the probe is sent.
	root *root
	// timer sends the probe. From then on it ends a probe whose followers have left, which would postpone an intake.
	timer timer.Timer
}

// joinProbe adds decrease to a probe that has not been sent, so that its result is later than the follower's request.
func (r *Runtime) joinProbe(decrease probedDecrease) {
	target := probeTarget{leader: decrease.activity.tree.root.leader, counterID: decrease.counter.counterID}
	if p := r.unsentProbes[target]; p != nil {
		p.decreases = append(p.decreases, decrease)
		return
	}
	p := &probe{runtime: r, target: target, decreases: []probedDecrease{decrease}}
	p.startProbe()
}

func (p *probe) setTimer() {
	env := p.runtime.env
	env.Timers.Set(&p.timer, env.Clock.GetNow().Add(env.Settings.GetEpochs().Period/probesPerEpoch), p)
}

// HandleTimer implements timer.Handler.
func (p *probe) HandleTimer() {
	p.decreases = slices.DeleteFunc(p.decreases, func(d probedDecrease) bool { return !d.isWaiting() })
	switch hasFollower := len(p.decreases) > 0; {
	case p.root == nil && hasFollower:
		p.startProbe()
	case p.root == nil:
		delete(p.runtime.unsentProbes, p.target)
	case hasFollower:
		p.setTimer()
	default:
		p.endTransaction()
	}
}

func (p *probe) startProbe() {
	r := p.runtime
	// A follower that p leaves undecided would otherwise lose a round.
	next := &probe{runtime: r, target: p.target, decreases: slices.Clone(p.decreases)}
	r.unsentProbes[p.target] = next
	next.setTimer()
	if leader := p.target.leader; leader.HasSteppedDown() || leader.IsInterim() {
		p.distributeStock(math.MaxInt64)
	} else {
		p.sendCall()
	}
}

func (p *probe) sendCall() {
	r := p.runtime
	t := r.newRoot(r.env.Clock.GetNow(), r.env.Settings.Deadline, 0)
	// It waits behind every contender, and gets credit like a later round of its followers.
	t.rank, t.hasDispatched = maxRank+1, true
	// No shortcut may release its lock before the borrowers have ended.
	t.hasAnnounced = true
	t.registerAtLeader(p.target.leader)
	p.root = t
	p.setTimer()
	r.oneShotCount++
	t.acquireMemory()
	r.env.Counters.Probes++
	c := &Child{}
	t.top.addChild(c, nil)
	if c.isRunning() {
		c.dispatchCall(&Call{Shard: p.target.shard, IsOperation: true, Arguments: p.encodeArguments()}, protocol.CallProbe)
	}
	t.top.notifyAfter(c.getRange(), func() { p.handleResult(c) })
}

// encodeArguments returns a decrease that fails only if all of p.decreases would, and their protocol.Demand.
func (p *probe) encodeArguments() []byte {
	threshold, demand := int64(math.MaxInt64), protocol.Demand{MaxThreshold: math.MinInt64}
	for index := range p.decreases {
		decrease := &p.decreases[index]
		threshold, demand.MaxThreshold = min(threshold, decrease.getThreshold()), max(demand.MaxThreshold, decrease.getThreshold())
		if !decrease.isCounted {
			decrease.isCounted = true
			demand.Count++
			demand.Amount -= float64(decrease.operation.Delta)
		}
	}
	var w wire.Writer
	protocol.PutOperation(&w, &protocol.Operation{Kind: protocol.OperationAdd, IsRequired: true, Key: p.target.key,
		Delta: -1, Floor: threshold - 1, Ceiling: math.MaxInt64})
	w.PutByte(protocol.FallbackMarker)
	protocol.PutDemand(&w, demand)
	return w.Data
}

// handleResult follows the end of c, the probe's call, or the fence of its root.
func (p *probe) handleResult(c *Child) {
	switch value, err := c.reportValue(); {
	case err == nil:
		result := protocol.DecodeProbeResult(value)
		p.lendFailure(result.Highest)
		p.distributeStock(result.Lowest)
	case err.Code == txerror.OutOfBounds:
		p.lendFailure(math.MinInt64)
	case err.Reason == protocol.ReasonOversubscribed:
		// The timers of the followers end their waits.
	default:
		// Each follower finds its own error.
		p.distributeStock(math.MaxInt64)
	}
	p.endTransaction()
}

// endTransaction releases the probe's lock once its borrowers have ended.
func (p *probe) endTransaction() {
	t := p.root
	p.timer.Stop()
	if t.state == rootRunning {
		// This is no abort that an operator should see.
		t.state, t.timestamp = rootAborting, p.runtime.env.Clock.GetNow()
		t.leaveCohorts()
	}
	t.fenceTree(errProbeEnded)
}

// distributeStock lets the followers contend for which value, the counter's lowest, suffices.
func (p *probe) distributeStock(value int64) {
	for _, decrease := range p.decreases {
		if decrease.isWaiting() && decrease.getThreshold() <= value {
			decrease.handleStock(decrease.scarceDecrease)
			if value < math.MaxInt64 {
				value += decrease.operation.Delta
			}
		}
	}
}

// lendFailure fails the decreases whose threshold exceeds highest, the bound of the probe's lock. A follower that still
// runs other calls would keep that lock, and so delay the counter's increases. It waits for a later probe instead.
func (p *probe) lendFailure(highest int64) {
	for _, decrease := range p.decreases {
		if decrease.isWaiting() && decrease.child != nil && decrease.getThreshold() > highest {
			decrease.borrowFailure(decrease.scarceDecrease, p.root)
		}
	}
}
