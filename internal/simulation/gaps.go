package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

const (
	atomicWriterCount = 6
	// maxAtomicReadCount bounds the counters that one transaction of the check reads.
	maxAtomicReadCount = 16
	// traceDelay covers the way of a decision to another site's disk.
	traceDelay = 100 * time.Millisecond
)

// atomicWrite is a transaction that sets a counter of its own to 1 at each of several shards.
type atomicWrite struct {
	id     ident.TransactionID
	shards []ident.GroupID
	// layout places the counters.
	layout *topology.Topology
	// installedCount is the number of shards that have the counter after the recovery.
	installedCount int
	isAcknowledged bool
	acknowledgedAt time.Duration
}

func (a *atomicWrite) getName(shard ident.GroupID) string {
	return findOwnedName(a.layout, shard, fmt.Sprint("atomic/", a.id))
}

// atomicWriters run during a disaster, so that its recovery can leave transactions partly installed.
type atomicWriters struct {
	writes    []*atomicWrite
	tasks     []*harness.ClientTask
	isStopped bool
}

func (s *simulation) startAtomicWriters() {
	w := s.workload
	for range atomicWriterCount {
		w.atomicWriters.tasks = append(w.atomicWriters.tasks, s.cluster.Spawn(func() {
			for !w.atomicWriters.isStopped {
				shards := w.disasterLayout.GetShards("")
				w.Shuffle(len(shards), func(left, right int) { shards[left], shards[right] = shards[right], shards[left] })
				w.runAtomicWrite(shards[:min(len(shards), w.drawInt(2, 3))])
			}
		}))
	}
}

func (w *workload) runAtomicWrite(shards []ident.GroupID) {
	// Only the last run of the request can have committed.
	var last *atomicWrite
	isAcknowledged := w.tryRequest(w.newScriptRequest(protocol.RequestRun, func(a *activity.Activity) error {
		write := &atomicWrite{id: a.GetTransactionID(), shards: shards, layout: w.disasterLayout}
		w.atomicWriters.writes, last = append(w.atomicWriters.writes, write), write
		return writeCounters(a, shards, write.getName, 1)
	}))
	if isAcknowledged {
		last.isAcknowledged, last.acknowledgedAt = true, w.cluster.GetTime()
	}
}

// diskLoss describes the loss of several disks at one instant.
type diskLoss struct {
	lostAt time.Duration
	// lostQuorums has the groups that had two replicas on those disks, while no other replica had every commit.
	lostQuorums, lossyGroups map[ident.GroupID]bool
}

// mayLeaveNoTrace reports that the decision of a may have been only on the lost disks and in the network, and that no plan
// has accepted a loss in one of its groups. Nothing can then report its absence.
func (l diskLoss) mayLeaveNoTrace(a *atomicWrite) bool {
	isLossy := func(group ident.GroupID) bool { return l.lossyGroups[group] }
	isInFlight := (a.acknowledgedAt - l.lostAt).Abs() < traceDelay
	return isInFlight && l.lostQuorums[a.id.Coordinator] && !isLossy(a.id.Coordinator) && !slices.ContainsFunc(a.shards, isLossy)
}

// checkPartialWrites fails unless each transaction that is partly installed, or acknowledged and absent, lies in a gap
// that one of its shards reports.
func (s *simulation) checkPartialWrites(loss diskLoss) {
	writers := &s.workload.atomicWriters
	for _, task := range writers.tasks {
		s.waitUntil("the end of an atomic writer", task.IsDone)
	}
	s.runAtShards("the read of the atomic writes", s.countInstalledWrites)
	var reports map[ident.GroupID]gap.Report
	s.waitUntil("the gap reports", func() bool {
		reports = s.cluster.GetGapReports()
		return len(reports) == len(s.faults.topology.GetShards(""))
	})
	for _, write := range writers.writes {
		mayBeAbsent := !write.isAcknowledged || loss.mayLeaveNoTrace(write)
		if write.installedCount == 0 && mayBeAbsent || write.installedCount == len(write.shards) {
			continue
		}
		s.faults.counts[map[bool]string{true: "lost_transaction", false: "partial_transaction"}[write.installedCount == 0]]++
		timestamp := clock.Timestamp(s.workload.transactionByID[write.id].LoggedTimestamp)
		containsWrite := func(g gap.Gap) bool { return g.Contains(write.id.Coordinator, timestamp) }
		isReportedAt := func(shard ident.GroupID) bool {
			return slices.ContainsFunc(s.listDisasterOwners(shard), func(owner ident.GroupID) bool { return slices.ContainsFunc(reports[owner].Gaps, containsWrite) })
		}
		if !slices.ContainsFunc(write.shards, isReportedAt) {
			s.cluster.Failf("transaction %s with timestamp %d is installed on %d of the shards %v, and lies in no gap",
				write.id, timestamp, write.installedCount, write.shards)
		}
	}
}

func (s *simulation) countInstalledWrites(shard ident.GroupID) {
	w := s.workload
	writes := slices.DeleteFunc(slices.Clone(w.atomicWriters.writes), func(write *atomicWrite) bool {
		return !slices.Contains(write.shards, shard)
	})
	for chunk := range slices.Chunk(writes, maxAtomicReadCount) {
		counters := make([]int64, len(chunk))
		w.repeatRequest(w.newScriptRequest(protocol.RequestRun, func(a *activity.Activity) error {
			for index, write := range chunk {
				counter, err := readCounter(a, shard, write.getName(shard))
				if err != nil {
					return err
				}
				counters[index] = counter
			}
			return nil
		}))
		for index, write := range chunk {
			write.installedCount += int(counters[index])
		}
	}
}

// checkNoFalseGap fails if node reports a gap between groups of which no recovery could lose a commit.
func (s *simulation) checkNoFalseGap(node *harness.Node) {
	layout := node.GetEngine().GetTopology()
	for _, report := range node.GetEngine().ListGapReports() {
		for _, g := range report.Gaps {
			if layout.GetGroup(report.Shard).Descriptor.MinTerm == 0 && layout.GetGroup(g.Coordinator).Descriptor.MinTerm == 0 {
				s.cluster.Failf("false alarm: shard %d reports the gap %+v", report.Shard, g)
			}
		}
	}
}
