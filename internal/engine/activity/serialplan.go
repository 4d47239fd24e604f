package activity

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxDeadlockedAges bounds the transactions whose deadlock among siblings a node remembers.
	maxDeadlockedAges = 1 << 14
	// maxDeadlockedChildren bounds serialPlan.deadlocked. A full plan starts again with serialScopeAll.
	maxDeadlockedChildren = 64
)

// serialScope says which children of a serial retry run one at a time. Each timeout of a serial order selects the next one.
type serialScope uint8

const (
	// serialScopeAll has all children. Of the alternatives and the calls of built-in procedures it has only those of serialScopeProcedures.
	serialScopeAll serialScope = iota
	// serialScopeProcedures has the children with the depth and the procedure of one that has deadlocked.
	serialScopeProcedures
	// serialScopePaths has the children with the path of one that has deadlocked.
	serialScopePaths
)

// serialPlan is what a node has learned from the earlier attempts of one transaction. No result depends on it.
type serialPlan struct {
	deadlockCount int
	scope         serialScope
	deadlocked    []deadlockedChild
}

type deadlockedChild struct {
	path ident.Path
	// procedure is empty for a local child.
	procedure string
}

func (p *serialPlan) selectsChild(c *Child) bool {
	if p.scope == serialScopeAll && !c.parent.isSelector && !c.parent.hasIndependentCalls {
		return true
	}
	path := c.getPath()
	return slices.ContainsFunc(p.deadlocked, func(known deadlockedChild) bool {
		return known.path == path || p.scope <= serialScopeProcedures && known.procedure == c.procedure && known.path.GetDepth() == path.GetDepth()
	})
}

// recordDeadlock follows a deadlock among siblings, which is empty if another node hosts their parent.
func (t *tree) recordDeadlock(siblings ...*Child) {
	plan := t.runtime.serialPlans.Get(t.age)
	plan.deadlockCount = 1
	if t.serial != nil {
		plan.deadlockCount += t.serial.plan.deadlockCount
	}
	if len(plan.deadlocked)+len(siblings) > maxDeadlockedChildren {
		plan.scope, plan.deadlocked = serialScopeAll, nil
	}
	for _, c := range siblings {
		if next := (deadlockedChild{path: c.getPath(), procedure: c.procedure}); !slices.Contains(plan.deadlocked, next) {
			plan.deadlocked = append(plan.deadlocked, next)
		}
	}
	t.runtime.serialPlans.Put(t.age, plan, maxDeadlockedAges)
}

// recordSerialTimeout narrows the scope of the next retry, if waits for a serialLock may have caused err.
func (t *tree) recordSerialTimeout(err *txerror.Error) {
	if t.serial == nil || !t.serial.hasWaited {
		return
	}
	// A root cancels a call shortly before its quiesce time.
	env := t.runtime.env
	if err.Reason == txerror.ReasonDeadlineExceeded || env.Clock.GetNow().Add(env.Settings.CohortPeriod) >= t.quiesce {
		plan := t.runtime.serialPlans.Get(t.age)
		plan.scope = min(t.serial.plan.scope+1, serialScopePaths)
		t.runtime.serialPlans.Put(t.age, plan, maxDeadlockedAges)
	}
}
