package consensus

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// GroupConfig describes one group of the cluster, which the node need not host.
type GroupConfig struct {
	ID ident.GroupID
	// Descriptor is that of epoch 0. The Host uses the later of it and the one on the node's disk.
	Descriptor topology.Descriptor
}

// Config configures a Host. A zero duration or size selects its default.
type Config struct {
	Self   ident.NodeID
	Groups []GroupConfig
	Log    storage.Log
	Store  storage.Store
	// SetAside receives each replica that leaves its group with entries which the group may lack.
	SetAside storage.Archive
	// Plan has the groups that forced recoveries have changed.
	Plan map[ident.GroupID]PlannedGroup
	// GetCreation tells whether the node may start a group in epoch 0. The default starts none.
	GetCreation func(group ident.GroupID) Creation
	// OpenMachine creates the state machine of a replica that starts. waitForApply is nil unless Machine.Apply only
	// queues its entry. It then returns once the queued entries are applied, with their error.
	OpenMachine func(group ident.GroupID) (machine Machine, waitForApply func() error)
	// CloseMachine discards the state machine of a replica that the Host deletes.
	CloseMachine func(group ident.GroupID)
	// IsMachineLeading, unless nil, is false while a machine refuses to serve after BecomeLeader.
	IsMachineLeading func(group ident.GroupID) bool
	// IsDiskFull, unless nil, makes checkpoints keep the log short.
	IsDiskFull func() bool
	// HasSnapshotSpace, unless nil, reports whether the disk has space for byteCount further bytes of a snapshot.
	HasSnapshotSpace func(byteCount int) bool
	// IsSlow, unless nil, reports a node to which no leadership should return.
	IsSlow func(node ident.NodeID) bool
	// PrefersLastVoter, unless nil, reports a group whose third voter succeeds its first one, and not the second. All members
	// must agree, or else their election timers collide more often.
	PrefersLastVoter func(group ident.GroupID) bool
	// IsHeld, unless nil, reports a group whose local leader should not yet return it to the preferred replica.
	IsHeld func(group ident.GroupID) bool
	// ListNodeWrites returns the caller's own store keys with their current values, which the Host writes again
	// after damage. It may be nil.
	ListNodeWrites func() []storage.Write
	// SelectWitnesses, unless nil, decides whether a leader suspends the silent voter of group, and with which witnesses.
	SelectWitnesses func(group ident.GroupID, silent ident.NodeID) (witnesses []ident.NodeID, maySuspend bool)
	// ChecksDemotions makes a former voter keep its replica until Host.ConfirmDescriptor.
	ChecksDemotions bool
	// IsUnloggedMove, if not nil, reports whether a Descriptor.Origin is a move of release 0.1.0, which no log contains.
	IsUnloggedMove func(origin uint64) bool
	// HedgesAppends makes an append urgent for every follower, and not only for the fastest quorum.
	HedgesAppends bool
	// Send copies payload and delivers it to Host.Step on the node to. It may lose, duplicate and
	// reorder payloads. An urgent payload is on the commit latency path; others may wait about 10 ms.
	Send func(to ident.NodeID, payload []byte, isUrgent bool)
	// DataSender may be nil. Send then takes all payloads.
	DataSender DataSender
	// HeartbeatInterval is the longest time for which a leader sends nothing to a follower.
	HeartbeatInterval time.Duration
	// ElectionTimeout is the shortest time without a leader's message after which a follower campaigns.
	ElectionTimeout time.Duration
	// LazySyncInterval is the mean interval, under load, between the syncs that no commit waits for.
	// Such records share the next urgent sync if one comes first. 0 syncs every record at once.
	LazySyncInterval time.Duration
	// CheckpointInterval is the longest time for which an applied entry stays outside a checkpoint.
	CheckpointInterval time.Duration
	// CheckpointBytes is the volume of one group's applied entries that starts a checkpoint.
	CheckpointBytes int
	// DigestInterval separates the comparisons of a small group's replicas. 0 disables them.
	DigestInterval time.Duration
	// RetainedBytes is the volume of applied entries that a leader keeps in memory for an unreachable
	// follower, or up to eight times that if the checkpoint is larger. A follower that needs an older entry receives a snapshot.
	RetainedBytes int
	// SnapshotChunkBytes is the size of one message of a snapshot transfer. The default is also its maximum.
	SnapshotChunkBytes int
	// Random is the only source of randomness. It must not repeat its sequence after a restart.
	Random *rand.Rand
	Logger *slog.Logger
}

func (c *Config) setDefaults() {
	c.HeartbeatInterval = cmp.Or(c.HeartbeatInterval, 50*time.Millisecond)
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, 300*time.Millisecond)
	c.CheckpointInterval = cmp.Or(c.CheckpointInterval, 20*time.Second)
	c.CheckpointBytes = cmp.Or(c.CheckpointBytes, 32<<20)
	c.RetainedBytes = cmp.Or(c.RetainedBytes, 16<<20)
	c.SnapshotChunkBytes = min(cmp.Or(c.SnapshotChunkBytes, snapshotBytesPerTick), snapshotBytesPerTick)
	if c.GetCreation == nil {
		c.GetCreation = func(ident.GroupID) Creation { return CreatedElsewhere }
	}
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
}

func (c *Config) validateFields() error {
	if c.HeartbeatInterval < 0 || c.ElectionTimeout <= c.HeartbeatInterval {
		return fmt.Errorf("HeartbeatInterval=%v must be positive and below ElectionTimeout=%v", c.HeartbeatInterval, c.ElectionTimeout)
	}
	if c.CheckpointInterval < 0 || min(c.CheckpointBytes, c.RetainedBytes, c.SnapshotChunkBytes) < 0 {
		return fmt.Errorf("CheckpointInterval=%v, CheckpointBytes=%d, RetainedBytes=%d and SnapshotChunkBytes=%d must be positive",
			c.CheckpointInterval, c.CheckpointBytes, c.RetainedBytes, c.SnapshotChunkBytes)
	}
	isConfigured := map[ident.GroupID]bool{}
	for _, group := range c.Groups {
		if isConfigured[group.ID] {
			return fmt.Errorf("group %d is configured twice", group.ID)
		}
		isConfigured[group.ID] = true
		if err := group.Descriptor.Validate(); err != nil {
			return fmt.Errorf("group %d: %w", group.ID, err)
		}
	}
	return nil
}
