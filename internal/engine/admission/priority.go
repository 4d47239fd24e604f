package admission

import (
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
)

// Priority orders work in an overload: a window admits more calls of a higher one. An ordinary transaction has 0 to 1.
type Priority float32

const (
	// ContinuationBonus raises work whose refusal would waste earlier calls.
	ContinuationBonus Priority = 1
	// maxSurgePenalty puts every transaction of a surge below all others.
	maxSurgePenalty Priority = maxShare
	// RetryPenalty lets the backlog of a fault use only the capacity that new transactions leave.
	RetryPenalty Priority = 1
	// ScarcityPenalty lowers a transaction that needs a scarce counter. It costs a shard the most, and is usually rejected.
	ScarcityPenalty Priority = 2
	minPriority              = 1 - maxShare - maxSurgePenalty
	// maxShare bounds the result of CountTransaction.
	maxShare = 2
	// principalHalfLife is the age at which a transaction counts half for its principal's share.
	principalHalfLife = 500 * time.Millisecond
)

// DrawPriority returns the priority of a transaction for which CountTransaction returned share.
//
// One draw serves all destinations, so a fan-out is refused as often as a call to the most congested one, whatever its
// width. Equally many transactions of each principal exceed any priority, unless that is all of them: max-min fairness.
func (g *Gate) DrawPriority(share float32) Priority {
	return Priority(1 - share*g.config.Random.Float32())
}

// principal is the recent use of the executor by one credential.
type principal struct {
	name   string
	weight float32
	usedAt time.Duration
	// waiters has the requests that have not started.
	waiters           container.List[*Waiter]
	link, waitingLink container.Link[*principal]
}

type principalTable struct {
	byName     map[string]*principal
	principals container.List[*principal]
	// last saves the lookup while one principal sends all requests. It may be nil.
	last        *principal
	totalWeight float32
	decayTicker timer.Ticker
}

func (g *Gate) getOrCreatePrincipal(name string) *principal {
	if g.last == nil || g.last.name != name {
		g.last = g.byName[name]
	}
	if g.last == nil {
		g.last = &principal{name: strings.Clone(name)}
		g.byName[g.last.name] = g.last
		g.principals.PushBack(&g.last.link, g.last)
	}
	g.last.usedAt = g.now
	return g.last
}

// CountTransaction counts a new transaction of the named principal, and returns the ratio of its recent ones to the mean of all principals.
func (g *Gate) CountTransaction(principalName string) (share float32) {
	p := g.getOrCreatePrincipal(principalName)
	p.weight++
	g.totalWeight++
	return min(p.weight*float32(g.principals.GetLength())/g.totalWeight, maxShare)
}

func (t *principalTable) updatePrincipals(now time.Duration) {
	isDue := t.decayTicker.Fire(now, principalHalfLife)
	if !isDue {
		return
	}
	t.last, t.totalWeight = nil, 0
	for p := range t.principals.Iterate() {
		p.weight /= 2
		t.totalWeight += p.weight
		if now-p.usedAt > idleTimeout {
			p.link.Remove()
			delete(t.byName, p.name)
		}
	}
}
