package activity

import "github.com/galloway-freight/fencetx/internal/invariant"

// effect is the part of an event that calls the shard, the coordinator, the routes or a client. The event's
// callback only changes the activity's own state and queues it, so that no caller is re-entered. A fence is
// never queued: it also withdraws the activity's lock requests at once.
type effect interface{ applyEffect() }

// functionEffect is an effect of a rare event, or one whose function exists already.
type functionEffect func()

func (f functionEffect) applyEffect() { f() }

// effectQueue has the work that remains of the current step.
type effectQueue struct {
	effects    []effect
	isApplying bool
	// The freed values return to their pools after the last effect that could refer to them.
	freedTrees      []*tree
	freedChildren   []*Child
	freedWaits      []*accessWait
	freedRootMemory []*rootMemory
}

func (r *Runtime) queueEffect(e effect) { r.effects = append(r.effects, e) }

func (r *Runtime) queueFunction(function func()) { r.queueEffect(functionEffect(function)) }

// FinishStep applies the queued effects and recycles memory. It must follow every event that can reach an activity.
func (r *Runtime) FinishStep() {
	if len(r.effects)+len(r.freedChildren) > 0 {
		r.applyEffects()
		r.recycleFreed()
	}
}

func (r *Runtime) applyEffects() {
	invariant.Check(!r.isApplying, "no effect finishes a step")
	r.isApplying = true
	for index := 0; index < len(r.effects); index++ {
		next := r.effects[index]
		r.effects[index] = nil
		next.applyEffect()
	}
	r.effects, r.isApplying = r.effects[:0], false
}

func (r *Runtime) recycleFreed() {
	for _, t := range r.freedTrees {
		*t = tree{}
		r.treePool.Put(t)
	}
	for _, c := range r.freedChildren {
		*c = Child{}
		r.childPool.Put(c)
	}
	for _, w := range r.freedWaits {
		onFinish := w.OnFinish
		*w = accessWait{}
		w.OnFinish = onFinish
		r.waitPool.Put(w)
	}
	for _, m := range r.freedRootMemory {
		m.clearLists()
		r.rootMemoryPool.Put(m)
	}
	r.freedRootMemory = r.freedRootMemory[:0]
	r.freedTrees, r.freedChildren, r.freedWaits = r.freedTrees[:0], r.freedChildren[:0], r.freedWaits[:0]
}
