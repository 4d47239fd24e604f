package activity

import (
	"cmp"
	"context"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/txerror"
)

// Above maxSmallEventBytes, an activity's events do not grow under critical memory pressure, and their buffer is not reused.
const maxSmallEventBytes = 4 << 10

// errSnapshotEvent refuses an event of a transaction that has no decision to carry it.
var errSnapshotEvent = txerror.New(txerror.InvalidArgument, "a snapshot transaction cannot emit an event")

// EmitEvent copies a valid result of changefeed.PutEvent. Like a write, it passes to the parent when a is accepted.
func (a *Activity) EmitEvent(ctx context.Context, event []byte) error {
	r, caller := a.tree.runtime, a.inspectContext(ctx)
	r.mutex.Lock()
	defer r.unlockEngine()
	if caller.err != nil {
		return cmp.Or(a.checkFence(), caller.err)
	}
	return toError(a.addEvent(event))
}

func (a *Activity) addEvent(event []byte) *txerror.Error {
	r, byteCount := a.tree.runtime, len(a.events)+len(event)
	switch err := cmp.Or(a.checkFence(), changefeed.CheckEventBytes(byteCount)); {
	case err != nil:
		return err
	case a.IsSnapshot():
		return errSnapshotEvent
	case byteCount > maxSmallEventBytes && r.env.ReadMemoryPressure() == protocol.MemoryCritical:
		return r.refuseRequest(protocol.MemoryRetryDelay, "has no memory for %d bytes of events", byteCount)
	}
	a.events = append(a.events, event...)
	return nil
}

// inheritEvents passes the events of an accepted child to its parent. A parent above the limit fails when it ends.
func (c *Child) inheritEvents() {
	var events *[]byte
	switch {
	case c.local != nil:
		events = &c.local.events
	case c.extra != nil:
		events = &c.extra.events
	default:
		return
	}
	if len(c.parent.events) <= changefeed.MaxEventBytes {
		c.parent.events = append(c.parent.events, *events...)
	}
	*events = nil
}

// checkEvents returns the error that keeps the events of a, whose children have settled, from committing.
func (a *Activity) checkEvents() *txerror.Error {
	t := a.tree.root
	switch {
	case len(a.events) == 0:
		return nil
	case a.self != nil || t == nil:
		return changefeed.CheckEventBytes(len(a.events))
	case t.isDiscardingWrites():
		return nil
	default:
		return cmp.Or(changefeed.CheckEventBytes(len(a.events)), t.leader.GetFeed().CheckAnnounced())
	}
}

// GetEvents implements coordinator.Root.
func (t *root) GetEvents() []byte {
	if t.isDiscardingWrites() {
		return nil
	}
	return t.top.events
}
