package engine

import (
	"math/rand/v2"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// openHost opens the replicas of durable, the version of the topology on the disk. A standby node opens none.
func (e *Engine) openHost(config *Config, durable *topology.Topology, plan *recovery.Plan) (err error) {
	e.lostNodes = plan.Lost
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
		IsDiskFull:         config.IsDiskFull,
		HasSnapshotSpace:   config.HasSnapshotSpace,
		PrefersLastVoter:   func(group ident.GroupID) bool { return e.topology.PrefersLastVoter(group) },
		IsHeld:             e.placement.IsHeld,
		Plan:               plan.GetNodeGroups(config.Self),
		GetCreation:        e.getCreation,
		IsMachineLeading:   e.isMachineLeading,
		IsUnloggedMove:     e.isUnloggedMove,
		ChecksDemotions:    true,
		SelectWitnesses:    e.newWitnessSelector(config.IsPortClosed),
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

// witnessTimeout is the age of its last frame up to which a node counts as an answering witness. A node gets the marks
// of some other groups twice in that time.
const witnessTimeout = time.Second

// newWitnessSelector returns consensus.Config.SelectWitnesses. Without witnesses only the partner can release a bound
// voter, which therefore could not continue with the suspended one if the partner failed. That costs nothing only if
// the suspended node's process has ended, because its restart needs both reports anyway.
func (e *Engine) newWitnessSelector(isPortClosed func(ident.NodeID) bool) func(ident.GroupID, ident.NodeID) ([]ident.NodeID, bool) {
	isAnswering := func(node ident.NodeID) bool {
		state := e.links.GetPeerState(node)
		return state.Incarnation != 0 && e.clock.GetElapsed()-state.LastHeard < witnessTimeout
	}
	return func(group ident.GroupID, silent ident.NodeID) (witnesses []ident.NodeID, maySuspend bool) {
		d := e.host.GetDescriptor(group)
		if !e.topology.HasNodes(d) {
			return nil, false
		}
		witnesses = membership.SelectWitnesses(e.topology, d.ListMembers(), isAnswering)
		return witnesses, len(witnesses) > 0 || isPortClosed != nil && isPortClosed(silent)
	}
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
