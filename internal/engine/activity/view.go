package activity

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// pinBudget is the work of a pin in one acquisition of the mutex: 8,192 cache slots or 512 KiB.
const pinBudget = 8192

// NewViewID returns an unused ID with the timestamp of a's snapshot transaction.
func (a *Activity) NewViewID() protocol.ViewID {
	r := a.tree.runtime
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return protocol.ViewID{Token: r.env.Random.Uint64(), Timestamp: a.tree.age}
}

// GetGeneration returns the counter and the nonce of the generation in which a runs.
func (a *Activity) GetGeneration() (counter, nonce uint64) {
	r := a.tree.runtime
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.env.GenerationCounter, r.env.Generation
}

// runAtLeader runs step under the mutex, after the fence check, on the leader of the hosting shard.
func (a *Activity) runAtLeader(step func(leader *shard.Leader) *txerror.Error) *txerror.Error {
	t := a.tree
	t.runtime.mutex.Lock()
	defer t.runtime.unlockEngine()
	if t.registration.IsRemote() {
		t.fenceTree(t.newHandoverError())
	}
	if err := a.checkFence(); err != nil {
		return err
	}
	if t.root != nil || !t.isSnapshot() {
		return txerror.New(txerror.InvalidArgument, "activity %s is not a call in a snapshot transaction", a.getID())
	}
	return step(t.registration.GetLeader())
}

// PinView keeps the hosting shard's records of prefix, at the timestamp of a's snapshot transaction,
// until CloseView or until no RenewView has come for idleTimeout, which is raised to one deadline. epoch is that
// of the ownership which the caller expects, or protocol.AnyEpoch.
func (a *Activity) PinView(id protocol.ViewID, prefix protocol.Prefix, epoch uint64, idleTimeout time.Duration) error {
	id.Timestamp = a.tree.age
	return a.runPin(func(leader *shard.Leader) (*shard.Pin, *txerror.Error) {
		return leader.BeginPin(id, prefix, epoch, idleTimeout, a.tree.getWriters())
	})
}

// PinChanges is PinView for the records that may have changed after the timestamp since. It returns the view.
func (a *Activity) PinChanges(token, epoch uint64, since clock.Timestamp, splitTarget ident.GroupID, idleTimeout time.Duration) (*shard.View, error) {
	id := protocol.ViewID{Token: token, Timestamp: a.tree.age}
	err := a.runPin(func(leader *shard.Leader) (*shard.Pin, *txerror.Error) {
		return leader.BeginChangePin(id, epoch, since, splitTarget, idleTimeout, a.tree.getWriters())
	})
	if err != nil {
		return nil, err
	}
	return a.RenewView(id)
}

// CheckBackupSource is shard.Leader.CheckBackupSource for the hosting shard.
func (a *Activity) CheckBackupSource() error {
	return toError(a.runAtLeader((*shard.Leader).CheckBackupSource))
}

func (a *Activity) runPin(beginPin func(*shard.Leader) (*shard.Pin, *txerror.Error)) error {
	var pin *shard.Pin
	err := a.runAtLeader(func(leader *shard.Leader) (err *txerror.Error) {
		pin, err = beginPin(leader)
		return err
	})
	if err != nil {
		return err
	}
	for err == nil && !pin.IsFinished() {
		var undecided *protocol.Key
		err = a.runAtLeader(func(*shard.Leader) (err *txerror.Error) {
			undecided, err = pin.Step(pinBudget)
			return err
		})
		if pin.Merge(); undecided != nil {
			_, readErr := a.Access(a.GetContext(), a.tree.shard, protocol.Operation{Kind: protocol.OperationGet, Key: *undecided})
			err = txerror.Convert(readErr)
		}
	}
	if err != nil {
		a.tree.runtime.mutex.Lock()
		defer a.tree.runtime.unlockEngine()
		pin.Abort()
	}
	return toError(err)
}

// RenewView returns a view of the hosting shard and restarts its idle timeout. What a reads from it
// passes the fence check with a's result.
func (a *Activity) RenewView(id protocol.ViewID) (view *shard.View, _ error) {
	err := a.runAtLeader(func(leader *shard.Leader) (err *txerror.Error) {
		view, err = leader.RenewView(id)
		return err
	})
	return view, toError(err)
}

// CloseView closes the hosting shard's view of token, if there is one.
func (a *Activity) CloseView(token uint64) error {
	return toError(a.runAtLeader(func(leader *shard.Leader) *txerror.Error {
		leader.CloseView(token)
		return nil
	}))
}
