package engine

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/engine/countercopy"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/index"
	"github.com/galloway-freight/fencetx/internal/engine/memorybudget"
	"github.com/galloway-freight/fencetx/internal/network/peers"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// restoreEngine builds the subsystems in the order of their dependencies, from the state on the node's disk.
func restoreEngine(config Config, state generation.State) (*Engine, error) {
	durable, newest, err := loadTopology(config.Store, config.Topology)
	if err != nil {
		return nil, fmt.Errorf("load the stored topology: %w", err)
	}
	plan, err := recovery.ReadPlan(state)
	if err != nil {
		return nil, err
	}
	e := newBaseEngine(&config)
	e.initFence(&config, plan.MinTimestamp)
	e.initFollowerEnvironment(&config)
	e.followerEnv.PlannedLosses = plan.GetLosses()
	e.initRouter(&config)
	e.initGeneration(&config, state)
	e.initProgress(&config, state, plan)
	e.initHealth(&config)
	e.initLinks(&config, state)
	e.addExecutors(&config)
	e.setUnfinishedRestores(plan)
	e.peers = peers.NewSelection(config.Topology, config.Self)
	e.setTopology(newest)
	if err := e.openHost(&config, durable, plan); err != nil {
		return nil, err
	}
	if err := e.progress.Attach(e.host, e.links); err != nil {
		return nil, fmt.Errorf("load the evidence of the groups' progress: %w", err)
	}
	if !e.IsStandby() && durable.GetVersion() < newest.GetVersion() {
		e.storeTopology()
	}
	e.setGossipPeers()
	e.mergeDirectory()
	clear(e.denylistTimes)
	e.scheduleDenylisting(0)
	e.publishInstance()
	// The clock must be above the readings in the log before the first frame.
	e.lockExecutors()
	e.unlockExecutors()
	if e.err != nil {
		return nil, e.err
	}
	return e, nil
}

// newBaseEngine returns an engine without subsystems.
func newBaseEngine(config *Config) *Engine {
	return &Engine{
		self:          config.Self,
		topology:      config.Topology,
		settings:      config.Settings,
		logger:        cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		random:        rand.NewChaCha8(config.Seed),
		rounds:        proposalRounds{number: 1},
		wakeDriver:    config.Wake,
		store:         config.Store,
		onCommit:      config.OnCommit,
		onTopology:    config.OnTopology,
		denylistTimes: map[ident.NodeID]time.Duration{},
	}
}

func (e *Engine) initFollowerEnvironment(config *Config) {
	indexes := index.NewSet(config.Indexes, e.logger)
	if config.HasIndexTimeouts {
		indexes.EnableTimeouts()
	}
	e.followerEnv = environment.Environment{
		GetMemoryPressure: config.GetMemoryPressure,
		Memory:            memorybudget.New(config.MemoryMeter),
		Self:              config.Self,
		Topology:          config.Topology,
		Settings:          e.settings,
		Policy:            e.settings.GetPolicy(),
		Clock:             e.clock,
		Revocations:       e.revocations,
		Logger:            e.logger,
		Fail:              e.reportFailure,
		Indexes:           indexes,

		Retries:       &environment.RetrySet{},
		CounterCopies: countercopy.NewStore(config.ReplicatedPrefixes, countercopy.MaxBytes),
	}
}
