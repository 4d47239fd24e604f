// Package recovery is the logic of the recover command, which continues a cluster without some of its nodes or commits.
// It has no I/O and reads no clock, so a node and the simulator run the same code.
//
// Run freezes every node that is not lost, computes a Plan from their reports, and has each node apply it.
//
// Invariant: a plan is computed from frozen directories, and a directory applies it only while it has the contents that
// it reported. Each group of a plan has at least two voters, and elects no leader that lacks an entry of the group's source.
package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/lossdetection"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// Report describes one node's data directory.
type Report struct {
	Node            ident.NodeID
	State           generation.State
	TopologyVersion int
	// Timestamp is the highest clock reading in the node's applied entries and checkpoints.
	Timestamp clock.Timestamp `json:",omitzero"`
	// WallTime is the node's wall clock reading since the Unix epoch. A ReportCache keeps it, so overlapping commands get one plan.
	WallTime time.Duration `json:",omitzero"`
	// AwaitedNodes has the nodes whose evidence a leader on this node waits for.
	AwaitedNodes []ident.NodeID `json:",omitempty"`
	// IsOutOfSpace reports that a write of the node waits for disk space.
	IsOutOfSpace bool `json:",omitzero"`
	// Groups has each group that the node knows, in the order of their IDs. MergeReports omits some.
	Groups []GroupReport
}

func (r Report) hasSameHistory(other Report) bool {
	return r.State.Instance == other.State.Instance && r.State.Generation == other.State.Generation
}

// withEvidence returns a copy of r that knows only of those commits of which earlier, a report of the same node, knows.
func (r Report) withEvidence(earlier Report) Report {
	r.Groups = slices.Clone(r.Groups)
	for index := range r.Groups {
		group := &r.Groups[index]
		if group.Evidence = nil; group.Replica != nil {
			group.Replica = new(*group.Replica)
			group.Replica.Applied = lossdetection.Evidence{}
		}
	}
	for _, known := range earlier.Groups {
		index, isFound := slices.BinarySearchFunc(r.Groups, known.ID, func(group GroupReport, id ident.GroupID) int { return cmp.Compare(group.ID, id) })
		if !isFound {
			r.Groups = slices.Insert(r.Groups, index, GroupReport{ID: known.ID})
		}
		group := &r.Groups[index]
		if group.Evidence = known.Evidence; group.Replica != nil && known.Replica != nil {
			group.Replica.Applied = known.Replica.Applied
		}
	}
	return r
}

// CopyRecoveryStates takes Replica.IsRecovered, which no disk has, from the report of the engine that the freeze has stopped.
func (r Report) CopyRecoveryStates(running Report) {
	for index, group := range running.Groups[:min(len(running.Groups), len(r.Groups))] {
		if stored := r.Groups[index].Replica; stored != nil && group.Replica != nil {
			stored.IsRecovered = group.Replica.IsRecovered
		}
	}
}

// GroupReport is what one node stores about one group.
type GroupReport struct {
	ID ident.GroupID
	// Descriptor is the newest committed one that the node knows, or zero after MergeReports.
	Descriptor topology.Descriptor      `json:",omitzero"`
	Evidence   []lossdetection.Evidence `json:",omitempty"`
	// Replica is nil if the node has none.
	Replica *Replica `json:",omitempty"`
}

// Replica describes the data of one replica.
type Replica struct {
	// Generation is the topology.Descriptor.Generation that the data belongs to.
	Generation uint64
	Term       uint64
	Last       topology.LogPosition
	// Settled is the commit timestamp up to which the entries that are known to be committed describe every commit.
	Settled clock.Timestamp `json:",omitzero"`
	// LoggedDescriptors are in the log, and may have been committed.
	LoggedDescriptors []topology.Descriptor `json:",omitempty"`
	lossdetection.LogSummary
	// RestoreMarker is that of a shard, as of the entries that are known to be committed.
	RestoreMarker protocol.RestoreMarker `json:",omitzero"`
	// MayLackEntries reports a replica that is blank or has a damaged log, and so may lack entries that it acknowledged.
	MayLackEntries      bool
	IsCheckpointDamaged bool
	// IsRecovered reports that the replica had caught up with a serving leader since the node's last start.
	IsRecovered bool
}

func (r *Replica) isIntact() bool { return !r.MayLackEntries && !r.IsCheckpointDamaged }
