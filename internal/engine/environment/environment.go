// Package environment bundles what the state machines of one executor share.
package environment

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/admission"
	"github.com/galloway-freight/fencetx/internal/engine/countercopy"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/engine/index"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/engine/memorybudget"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/engine/stage"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/network/pairtimer"
	"github.com/galloway-freight/fencetx/internal/network/route"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Environment is used only under the mutex of its executor or, for the shards' followers, of the loop.
type Environment struct {
	Self        ident.NodeID
	Topology    *topology.Topology
	Settings    protocol.Settings
	Policy      protocol.Policy
	Clock       *clock.Clock
	Revocations *revocation.Set
	Links       *link.Outbox
	Routes      *route.Table
	Gate        *admission.Gate
	Timers      timer.Wheel
	Counters    protocol.Counters
	Logger      *slog.Logger
	// HasRelays reports that the node reaches another site through relays.
	HasRelays bool
	// Indexes never changes, so any goroutine may use it.
	Indexes index.Set
	// CounterCopies is shared by all executors. It is nil unless the application declares replicated counters.
	CounterCopies *countercopy.Store
	// Retries is shared by all executors.
	Retries *RetrySet
	// UnfinishedRestores has the backup's ID for each shard that the node's plan keeps closed. It never changes.
	UnfinishedRestores map[ident.GroupID]string
	// Random is a cryptographic generator. Its output is unpredictable if its seed is.
	Random *rand.ChaCha8
	// Instance distinguishes this life of the cluster from every other. It is 0 until the node has joined.
	Instance uint64
	// Generation is the nonce of the node's generation, or 0 like Instance.
	Generation uint64
	// GenerationCounter is the counter of that generation.
	GenerationCounter uint64
	// PlannedLosses has the losses in the node's plan, by group. It never changes.
	PlannedLosses map[ident.GroupID]gap.PlannedLosses
	// IsPortClosed, unless nil, reports that the machine of peer has refused the last connection attempt.
	IsPortClosed func(peer ident.NodeID) bool
	// ReadWallClock returns a new reading of the time since the Unix epoch. Clock has only an earlier one.
	ReadWallClock func() time.Duration
	// ReadMonotonicClock returns a new reading that, unlike those of Clock, counts a pause in full.
	ReadMonotonicClock func() time.Duration
	// Propose appends data to the log of a group that this node leads.
	Propose func(group ident.GroupID, data []byte)
	// DrainDeadline is the Clock.GetElapsed at which a draining node stops waiting for interactive transactions, or 0.
	DrainDeadline time.Duration
	// GetMemoryPressure may be nil.
	GetMemoryPressure func() protocol.MemoryPressure
	// Memory is shared by all executors, and never changes. It may be nil.
	Memory *memorybudget.Budget
	// IsShardFull reports that no majority of the shard's replicas has disk space for new data. It may be nil.
	IsShardFull func(shard ident.GroupID) bool
	// RunInBackground runs work, which may read the disk, without the executor's mutex, and then finish with it.
	RunInBackground func(work, finish func())
	// Fail stops the node.
	Fail func(err error)
	// Accesses finds the hot records of the shards that the node leads.
	Accesses inspection.AccessLog
	Stages   stage.Table
}

// ReadMemoryPressure returns the node's current level. It needs no mutex.
func (e *Environment) ReadMemoryPressure() (pressure protocol.MemoryPressure) {
	if e.GetMemoryPressure != nil {
		pressure = e.GetMemoryPressure()
	}
	if e.Memory.IsOvercommitted() {
		return max(pressure, protocol.MemoryHigh)
	}
	return pressure
}

// SendToLeader sends message to the last known leader of group.
func (e *Environment) SendToLeader(group ident.GroupID, message protocol.Message) {
	e.Links.Send(e.Routes.GetLeader(group), message)
}

// GetPairTimers returns the timers of the periodic messages to peer.
func (e *Environment) GetPairTimers(peer ident.NodeID) *pairtimer.Timers {
	return pairtimer.GetTimers(e.Links.IsRelayed(peer))
}

// GetLeaderTimers is GetPairTimers for the last known leader of group.
func (e *Environment) GetLeaderTimers(group ident.GroupID) *pairtimer.Timers {
	return e.GetPairTimers(e.Routes.GetLeader(group))
}

// HasRole reports whether group exists and has role.
func (e *Environment) HasRole(group ident.GroupID, role topology.Role) bool {
	return e.Topology.HasRole(group, role)
}

// MayHaveRole is HasRole for a group that a log entry names. A crash can lose the topology that added the
// group and keep the entry.
func (e *Environment) MayHaveRole(group ident.GroupID, role topology.Role) bool {
	return e.HasRole(group, role) || e.Topology.MayAddGroup(group)
}
