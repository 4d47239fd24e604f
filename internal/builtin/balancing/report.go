// Package balancing splits shards, adds coordinators and moves replicas by measured load, disk use and lateness.
//
// Each node has a Meter. Each site has one Planner, which averages the Reports of its nodes into a Site, and passes
// the result of SelectOperation to a membership.Controller. A decision is a hint: it uses only the operations that an
// operator could request at any time, so a wrong one, or a second planner, costs time and never safety. The planner
// changes placements only. Package placement decides which replica leads (journal/balancing.md).
package balancing

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// SurveyInterval separates a node's readings, and a planner's surveys.
const SurveyInterval = 5 * time.Second

// Report is a node's load between its last two readings, and its state at the last one.
type Report struct {
	// CoreCount is 0 if the machine's load is unknown. BusyCores includes other processes and steal time.
	CoreCount int
	BusyCores float64
	// ShardExecutorCount and RootExecutorCount bound the cores that the node's shards and coordinators can use.
	ShardExecutorCount, RootExecutorCount int
	// DiskBytes is the capacity of the data directory's file system, or 0 if that is unknown.
	DiskBytes, UsedDiskBytes uint64
	// Lateness and IsLate are those of health.Report.
	Lateness time.Duration
	IsLate   bool
	// IsReady is false during a recovery, a restore, a drain, and while a replica is damaged.
	IsReady bool
	// SilentPeers has the nodes that do not answer this one.
	SilentPeers []ident.NodeID
	Replicas    []ReplicaReport
}

// ReplicaReport describes one replica. Only a leader has CallRate, BusyCores and HottestShare.
type ReplicaReport struct {
	Group ident.GroupID
	// Leader is 0 if the replica knows none.
	Leader      ident.NodeID
	StoredBytes uint64
	// BusyCores is the group's part of an executor's time.
	CallRate, BusyCores float64
	// HottestShare is the part, from 0 to 1, of a shard's locking accesses that go to one key or affinity.
	HottestShare float64
}

// findReplica returns the zero value if r is nil or lacks the group.
func (r *Report) findReplica(group ident.GroupID) ReplicaReport {
	if r != nil {
		if index := slices.IndexFunc(r.Replicas, func(replica ReplicaReport) bool { return replica.Group == group }); index >= 0 {
			return r.Replicas[index]
		}
	}
	return ReplicaReport{}
}

// Reading is a Report without its rates, and the counters from which a Meter derives them.
type Reading struct {
	Report
	// Elapsed is the node's local time.
	Elapsed time.Duration
	// IdleTime is the sum over the machine's cores.
	IdleTime time.Duration
	// RootBusyTime is the sum over the root executors.
	RootBusyTime time.Duration
	// Coordinators has those that the node leads.
	Coordinators []ident.GroupID
	// Shards has those that the node leads.
	Shards map[ident.GroupID]ShardCounters
}

// ShardCounters is the work of a shard's leader since the start of Term.
type ShardCounters struct {
	Term, CallCount uint64
	BusyTime        time.Duration
}

// Meter derives Reports from the successive readings of one engine. The zero value has no reading.
type Meter struct{ previous *Reading }

// AddReading returns nil for the first reading, and if the local time has not advanced.
func (m *Meter) AddReading(reading Reading) *Report {
	previous := m.previous
	m.previous = &reading
	if previous == nil || reading.Elapsed <= previous.Elapsed {
		return nil
	}
	report, seconds := reading.Report, (reading.Elapsed - previous.Elapsed).Seconds()
	coreCount := float64(report.CoreCount)
	report.BusyCores = min(max(coreCount-(reading.IdleTime-previous.IdleTime).Seconds()/seconds, 0), coreCount)
	report.Replicas = slices.Clone(report.Replicas)
	for index := range report.Replicas {
		replica := &report.Replicas[index]
		if after, isLed := reading.Shards[replica.Group]; isLed {
			before := previous.Shards[replica.Group]
			if before.Term != after.Term {
				before = ShardCounters{}
			}
			replica.CallRate = float64(after.CallCount-before.CallCount) / seconds
			replica.BusyCores = (after.BusyTime - before.BusyTime).Seconds() / seconds
		} else if slices.Contains(reading.Coordinators, replica.Group) {
			replica.BusyCores = (reading.RootBusyTime - previous.RootBusyTime).Seconds() / seconds / float64(len(reading.Coordinators))
		}
	}
	return &report
}
