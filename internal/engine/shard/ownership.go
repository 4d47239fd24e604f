package shard

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/txerror"
)

// Invariant (rule S2): a leader reads, locks and caches only the records that its shard owns. Its store may have others,
// before a split has finished and until the source has deleted its copy.

// ErrMoved is the result of an access to a record that the shard does not own. The access has had no effect, and its
// activity repeats it at the result of ActivityRegistration.FindOwner.
var ErrMoved = protocol.NewWrongShardError("the record has moved to another shard")

// ownershipCache is the result of Replica.GetOwnership.
type ownershipCache struct {
	shardmap.Ownership
	// isLoaded is false after a write of the record protocol.OwnershipKey.
	isLoaded bool
	// isInitial reports that the shard owns what it was created with. No version of the topology routes another record to it.
	isInitial bool
	// hasRecord is false if the record is absent.
	hasRecord bool
}

// GetOwnership returns what the shard owns as of the last applied entry. The topology replaces a record with a lower
// epoch: a shard has no record until it splits, or after its cluster has started again with empty disks.
func (s *Replica) GetOwnership() (shardmap.Ownership, error) {
	err := s.loadOwnership()
	return s.store.ownership.Ownership, err
}

func (s *Replica) loadOwnership() error {
	cache, layout := &s.store.ownership, s.env.Topology
	if cache.isLoaded && cache.Epoch >= layout.GetOwnershipEpoch(s.group) {
		return nil
	}
	*cache = ownershipCache{}
	value, err := s.GetCommitted(protocol.OwnershipKey)
	if err != nil {
		return err
	}
	cache.Ownership, cache.isLoaded = protocol.DecodeOwnership(value), true
	cache.hasRecord = value.Kind != protocol.ValueAbsent
	if cache.Epoch <= layout.GetOwnershipEpoch(s.group) {
		cache.Ownership = layout.GetOwnership(s.group)
	}
	cache.isInitial = cache.Epoch == 0 && layout.GetGroup(s.group).Source == 0
	return nil
}

// handleOwnershipWrite follows each write of the record protocol.OwnershipKey.
func (s *recordStore) handleOwnershipWrite() {
	s.ownership.isLoaded = false
	// The timer service has taken the bounds of the copied timers while its scans omitted them.
	s.timers.earliest = 1
}

// getOwnership returns an empty ownership after a read error, which ends the lease.
func (l *Leader) getOwnership() *ownershipCache {
	if err := l.replica.loadOwnership(); err != nil {
		l.reportFailure(fmt.Errorf("read the ownership: %w", err))
	}
	if applied := &l.replica.store.ownership; applied.Epoch >= l.proposedOwnership.Epoch {
		return applied
	}
	return &l.proposedOwnership
}

func (c *ownershipCache) ownsKey(key protocol.Key) bool {
	return c.isInitial || protocol.OwnsKey(&c.Ownership, key)
}

func (l *Leader) ownsKey(key protocol.Key) bool { return l.getOwnership().ownsKey(key) }

// checkEpoch returns an error unless the shard has the ownership that a read of many records expects.
func (l *Leader) checkEpoch(expected uint64) *txerror.Error {
	if epoch := l.getOwnership().Epoch; epoch != expected {
		return protocol.NewWrongShardError("shard %s has ownership epoch %d, and the read expects %d", l.getName(), epoch, expected)
	}
	return nil
}

// FindOwner returns the shard at which to repeat an access that has ended with ErrMoved, or 0 if none is known.
func (r *ActivityRegistration) FindOwner(key protocol.Key) ident.GroupID {
	l := r.leader
	layout, self := l.env.Topology, l.replica.group
	if layout.IsSplitUnfinished(self) {
		// The source has sent the call.
		return 0
	}
	if owner := keyspace.RelocateKey(layout, self, key); owner != self {
		return owner
	}
	return layout.FindUnfinishedSplit(self)
}

// ListSuccessors returns the shards that now own what this one owned at epoch, this one first, or nil if it lacks that epoch.
// The epoch of each other one is that of its creation.
func (r *ActivityRegistration) ListSuccessors(epoch uint64) []protocol.Owner {
	l := r.leader
	layout, self, current := l.env.Topology, l.replica.group, l.getOwnership().Epoch
	targets := layout.ListSplitTargets(self)
	if layout.FindUnfinishedSplit(self) != 0 && current == layout.GetOwnershipEpoch(self) {
		targets = targets[:len(targets)-1]
	}
	if epoch >= current || current-epoch > uint64(len(targets)) {
		return nil
	}
	owners := []protocol.Owner{{Shard: self, Epoch: current}}
	for index, target := range targets[len(targets)-int(current-epoch):] {
		owners = append(owners, protocol.Owner{Shard: target, Epoch: epoch + uint64(index) + 1})
	}
	return owners
}
