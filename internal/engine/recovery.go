package engine

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// RecoveryNode is what the driver of an engine supplies to the steps of the recover command.
type RecoveryNode struct {
	// Config and Engine are the driver's current ones. Config needs no storage.
	Config Config
	Engine *Engine
	// Freeze returns once the directory is frozen and the engine has stopped.
	Freeze func() error
	// WithStorage runs its argument on the reopened storage of a frozen or stopped node.
	WithStorage func(use func(storage.Log, storage.Store) error) error
	// Cache lasts as long as the process.
	Cache *recovery.ReportCache
}

// RunStep runs one step of recovery.Run on the node.
func (n RecoveryNode) RunStep(step recovery.Step) (recovery.Report, error) {
	switch state := n.Config.Lifecycle.GetState(); {
	case step.Plan != nil:
		defer n.Config.Wake()
		return recovery.Report{Node: n.Config.Self}, step.Plan.ApplyTo(n.Config.Self, n.Config.Lifecycle)
	case step.OmitsGroups:
		if step.OmitsPlan {
			state.Plan = nil
		}
		return recovery.Report{Node: n.Config.Self, State: state}, nil
	case step.ShouldFreeze(state):
		// Unless this process freezes the directory, no replica counts as recovered.
		if running, err := n.Engine.buildReport(state); err == nil && state.Phase == generation.PhaseActive {
			if err := n.Config.Lifecycle.Freeze(); err != nil {
				return recovery.Report{}, err
			}
			running.State = n.Config.Lifecycle.GetState()
			n.Cache.StoreRunningReport(running)
		}
		if err := n.Freeze(); err != nil {
			return recovery.Report{}, err
		}
		if err := n.Config.Lifecycle.Reserve(step.Reservation); err != nil {
			return recovery.Report{}, err
		}
		return n.getStoredReport()
	case state.Phase == generation.PhaseActive:
		report, err := n.Engine.buildReport(state)
		// An empty node joins a generation without a restart, so the caller must not wait for one.
		if err != nil && n.Config.Lifecycle.GetState().Generation != state.Generation {
			return n.RunStep(step)
		}
		return report, err
	default:
		return n.getStoredReport()
	}
}

// getStoredReport replays the log unless the cache has its report.
func (n RecoveryNode) getStoredReport() (report recovery.Report, err error) {
	if report, isFound := n.Cache.FindReport(n.Config.Lifecycle.GetState()); isFound {
		return report, nil
	}
	err = n.WithStorage(func(log storage.Log, store storage.Store) error {
		config, state := n.Config, n.Config.Lifecycle.GetState()
		config.Log, config.Store = log, store
		e, err := openReadOnly(config, state)
		if err != nil {
			return err
		}
		defer e.Close()
		report, err = e.buildReport(state)
		return err
	})
	if err == nil {
		n.Cache.StoreReport(report)
	}
	return report, err
}

// openReadOnly restores the replicas in node.Log and node.Store as an active node with state would, and changes neither.
func openReadOnly(node Config, state generation.State) (*Engine, error) {
	state.Phase = generation.PhaseActive
	return restoreEngine(Config{
		Topology: node.Topology, Self: node.Self, Settings: node.Settings, Clock: node.Clock,
		Log: storage.ReadOnlyLog{Log: node.Log}, Store: storage.ReadOnlyStore{Store: node.Store}, SetAside: memdisk.New(),
		Lifecycle: memdisk.New().OpenLifecycle(func() uint64 { return 0 }), Wake: func() {},
		Schedulers: make([]activity.Scheduler, ident.MinExecutorCount),
	}, state)
}

func (e *Engine) buildReport(state generation.State) (recovery.Report, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.IsStandby() || e.generation != state.Generation {
		return recovery.Report{}, ErrRestartRequired
	}
	report := recovery.Report{Node: e.self, State: state, TopologyVersion: e.topology.GetVersion(),
		Timestamp: e.clock.GetFloor(), WallTime: e.clock.GetWall()}
	evidence := e.progress.ListAllEvidence()
	for _, group := range e.topology.Groups {
		report.Groups = append(report.Groups,
			recovery.GroupReport{ID: group.ID, Descriptor: *e.host.GetDescriptor(group.ID), Evidence: evidence[group.ID-1]})
	}
	for _, status := range e.host.GetStatus() {
		if status.IsSetAsideDue {
			continue
		}
		replica := &recovery.Replica{
			Generation: status.Generation, Term: status.Term, LogSummary: e.progress.SummarizeLog(status.Group),
			Last:              topology.LogPosition{Term: status.LastTerm, Index: status.LastIndex},
			LoggedDescriptors: e.host.ListLoggedDescriptors(status.Group),
			MayLackEntries:    status.MayLackEntries, IsCheckpointDamaged: status.IsCheckpointDamaged,
			IsRecovered: status.IsRecovered && e.progress.HasVerifiedLog(status.Group),
			Settled:     e.getSettled(status.Group),
		}
		if status.IsCheckpointDamaged {
			replica.HasData = !status.IsCheckpointLost
		}
		replica.RestoreMarker = e.getRestoreMarker(status.Group)
		report.Groups[status.Group-1].Replica = replica
		report.AwaitedNodes = append(report.AwaitedNodes, e.progress.GetStatus(status.Group).AwaitedWitnesses...)
	}
	report.AwaitedNodes = slices.Compact(slices.Sorted(slices.Values(report.AwaitedNodes)))
	return report, e.err
}
