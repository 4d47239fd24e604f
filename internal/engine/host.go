package engine

import (
	"math/rand/v2"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
)

// openHost opens the replicas of durable, the version of the topology on the disk. A standby node opens none.
func (e *Engine) openHost(config *Config, durable *topology.Topology, plan *recovery.Plan) (err error) {
	var groups []consensus.GroupConfig
	if !e.IsStandby() {
		for _, group := range durable.Groups {
			groups = append(groups, consensus.GroupConfig{ID: group.ID, Descriptor: group.Initial})
		}
	}
	e.host, err = consensus.NewHost(consensus.Config{
		Self:               config.Self,
		Groups:             groups,
		SetAside:           config.SetAside,
		Log:                config.Log,
		Store:              config.Store,
		Send:               e.sendRaft,
		DataSender:         (*raftDataSender)(e),
		OpenMachine:        e.openMachine,
		CloseMachine:       e.closeMachine,
		IsSlow:             e.isNodeSlow,
		IsHeld:             e.placement.IsHeld,
		Plan:               plan.GetNodeGroups(config.Self),
		GetCreation:        e.getCreation,
		IsMachineLeading:   e.isMachineLeading,
		IsUnloggedMove:     e.isUnloggedMove,
		ChecksDemotions:    true,
		HeartbeatInterval:  e.settings.HeartbeatInterval,
		ElectionTimeout:    e.settings.ElectionTimeout,
		HedgesAppends:      e.settings.HedgesAppends,
		LazySyncInterval:   e.settings.ProposalInterval * 5 / 4,
		CheckpointInterval: e.settings.CheckpointInterval,
		CheckpointBytes:    e.settings.CheckpointBytes,
		DigestInterval:     3 * e.settings.CheckpointInterval,
		ListNodeWrites:     e.listNodeWrites,
		RetainedBytes:      e.settings.CheckpointBytes / 2,
		SnapshotChunkBytes: e.settings.CheckpointBytes / 128,
		Random:             rand.New(rand.NewPCG(e.random.Uint64(), e.random.Uint64())),
		Logger:             e.logger,
	})
	return err
}

func (e *Engine) advanceHost(elapsed time.Duration) {
	e.reportFailure(e.host.Advance(elapsed))
	if !e.clock.IsConfirmed() && e.hasClockCaughtUp() {
		// The executors may not have applied the commits yet.
		e.lockExecutors()
		e.clock.Confirm()
		e.unlockExecutors()
	}
}
