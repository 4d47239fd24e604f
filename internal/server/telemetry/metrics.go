package telemetry

import (
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxConcurrentScrapes bounds the memory of scrapes. Another one gets status 503.
const maxConcurrentScrapes = 4

// NewMetricsHandler returns the handler of one node's /metrics. It calls each function once for each scrape.
func NewMetricsHandler(getStatus func() engine.Status, getProcessStatus func() ProcessStatus, others ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(&collector{getStatus}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(processCollector(getProcessStatus))
	registry.MustRegister(others...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
}

type collector struct {
	getStatus func() engine.Status
}

// Describe implements prometheus.Collector. Without descriptors the registry checks each scrape instead.
func (*collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *collector) Collect(metrics chan<- prometheus.Metric) {
	status, s := c.getStatus(), scrape(metrics)
	s.addTransactions(&status)
	s.addLocks(&status)
	s.addNode(&status)
	s.addHealth(&status)
	for _, group := range status.Groups {
		layout := status.Topology.GetGroup(group.Group)
		s.addReplica(layout.Name, group)
		s.addGauge("group_voters", "Voters in the group's descriptor.", float64(len(layout.Replicas)), "group", layout.Name)
	}
}

type scrape chan<- prometheus.Metric

func (s scrape) addTransactions(status *engine.Status) {
	counters, usage := &status.Counters, sumUsage(status)
	s.addGauge("transaction_open", "Open read-write transactions whose root the node hosts.", float64(usage.Roots))
	s.addCounter("transaction_commits_total", "Committed transactions, snapshots included.", counters.Commits)
	for code := txerror.Application; int(code) < len(counters.AbortsByCode); code++ {
		s.addCounter("transaction_aborts_total", "Aborted attempts, by the code of their cause.", counters.AbortsByCode[code], "code", code.String())
	}
	const durationHelp = "Time from admission to commit of each committed attempt."
	s.addHistogram("transaction_duration_seconds", durationHelp, &counters.OneShotDuration, "kind", "one_shot")
	s.addHistogram("transaction_duration_seconds", durationHelp, &counters.InteractiveDuration, "kind", "interactive")
	s.addHistogram("transaction_duration_seconds", durationHelp, &counters.SnapshotDuration, "kind", "snapshot")
	s.addHistogram("transaction_abort_duration_seconds", "Time from an abort until its activities are quiesced and its root releases the locks.", &counters.AbortCleanup)
	s.addGauge("transaction_undelivered_decisions", "Pairs of a commit and a shard that the node's coordinators still have to deliver.", float64(status.PendingDecisions))
	s.addGauge("activity_running", "Procedures that have started and not returned.", float64(usage.Activities))
	s.addCounter("activity_calls_total", "Remote calls sent.", counters.Calls)
	s.addCounter("activity_expirations_total", "Activities that their quiesce time fenced.", counters.ExpiredActivities)
	s.addCounter("admission_refusals_total", "Requests refused as overload.", counters.RefusedRequests)
	s.addGauge("admission_limit", "Lowest credit window of any destination, in calls.", float64(status.AdmissionLimit))
	s.addGauge("admission_queueing_delay_seconds", "Highest queueing delay of the calls to any destination.", status.QueueingDelay.Seconds())
}

func (s scrape) addLocks(status *engine.Status) {
	counters, usage := &status.Counters, sumUsage(status)
	s.addGauge("lock_holders", "Pairs of a transaction and a shard with locks, at the shards that the node leads.", float64(usage.LockHolders))
	s.addGauge("lock_in_doubt_holders", "Lock holders whose locks are in-doubt intents.", float64(usage.InDoubt))
	s.addGauge("lock_oldest_holder_age_seconds", "Age of the lock holder that reached its shard first.", usage.OldestAge.Seconds())
	s.addCounter("scarcity_probes_total", "Probes of oversubscribed counters.", counters.Probes)
	s.addCounter("lock_waits_total", "Operations that waited for a lock.", counters.LockWaits)
	s.addCounter("lock_conflicts_total", "Operations refused because of another transaction's lock.", counters.Conflicts)
	s.addCounter("lock_preemptions_total", "Transactions aborted for an older one.", counters.Preemptions)
	s.addCounter("snapshot_repeats_total", "Snapshots that ran again at a later timestamp in order to be fresh.", counters.RepeatedSnapshots)
	s.addCounter("snapshot_copy_hits_total", "Reads of replicated counters that the node answered from its copy.", counters.CopyHits)
	s.addCounter("snapshot_copy_misses_total", "Reads of replicated counters that accepted the copy's staleness and went to the shard.", counters.CopyMisses)
	s.addGauge("snapshot_copy_shards", "Shards that the node polls for their replicated counters.", float64(status.CopiedShardCount))
	s.addGauge("snapshot_copy_bytes", "Memory of the node's copies of replicated counters.", float64(status.CopyBytes))
	s.addCounter("feed_events_read_total", "Events returned to consumers of the change feed.", counters.FeedEvents)
	s.addGauge("feed_retained_bytes", "Uncompressed size of the changes in the node's coordinator replicas.", float64(status.FeedBytes))
	const releaseHelp = "Lock holders released without an outcome from their coordinator."
	s.addCounter("orphan_releases_total", releaseHelp, counters.ExpiredLockHolders, "cause", "expired")
	s.addCounter("orphan_releases_total", releaseHelp, counters.RevokedLockHolders, "cause", "revoked")
	s.addHistogram("orphan_cleanup_duration_seconds", "Time from an orphaned lock holder's last call or extension to its release.", &counters.OrphanCleanup)
	s.addGauge("orphan_revocations", "Known revocations of single transactions and of cancelled calls.", float64(status.Revocations))
}

func (s scrape) addNode(status *engine.Status) {
	counters := &status.Counters
	s.addGauge("node_ready", "1 if every voter on the node is recovered and knows its leader.", convertBool(status.IsReady))
	s.addCounter("store_damaged_files_total", "Files of the store that were found damaged.", uint64(status.Integrity.DamagedFileCount))
	s.addCounter("store_scrubbed_bytes_total", "Bytes of tables that the scrub has verified.", uint64(status.Integrity.ScrubbedBytes))
	s.addCounter("store_scrub_passes_total", "Finished passes of the scrub over all tables.", uint64(status.Integrity.ScrubPassCount))
	s.addGauge("store_scrub_progress_ratio", "Verified fraction of the scrub's current pass.", status.Integrity.ScrubProgress)
	s.addGauge("clock_doubt", "1 if the node's clock disagrees with most peers.", convertBool(status.IsClockDoubt))
	s.addGauge("clock_skew_seconds", "The node's wall clock minus the median of its peers.", status.ClockSkew.Seconds())
	s.addGauge("clock_rate_ratio", "Rate of the node's clock relative to the median of its peers.", status.ClockRate)
	s.addCounter("link_sent_frames_total", "Frames sent to peers.", counters.Frames)
	s.addCounter("link_relayed_frames_total", "Frames of other nodes that were forwarded.", counters.RelayedFrames)
	s.addCounter("link_dropped_frames_total", "Received frames that were discarded.", counters.DroppedFrames)
	s.addCounter("link_sent_messages_total", "Messages sent to peers.", counters.Sent.Messages)
	s.addCounter("link_sent_elements_total", "Messages sent to peers inside hop batches.", counters.Elements)
	s.addCounter("link_sent_bytes_total", "Bytes sent to peers.", counters.Sent.Bytes)
	s.addCounter("extension_sent_messages_total", "Sent messages that belong to extension rounds.", counters.Extension.Messages)
	s.addCounter("extension_sent_bytes_total", "Sent bytes that belong to extension rounds.", counters.Extension.Bytes)
}

func (s scrape) addHealth(status *engine.Status) {
	report := &status.Health
	for cause := health.CauseProcessor; cause < health.CauseCount; cause++ {
		s.addGauge("node_slow", "1 if the node is much slower than its neighbours.", convertBool(report.SlowCause == cause), "cause", cause.String())
		s.addGauge("node_delay_seconds", "Current delay of the node's work.", report.Delays[cause].Seconds(), "cause", cause.String())
	}
	s.addGauge("node_step_delay_seconds", "Smoothed time that the node adds to a round trip, a sync and a queue.", report.StepDelay.Seconds())
	s.addGauge("node_lateness_seconds", "Mean wait for the node's machine over about 12 s.", report.Lateness.Seconds())
	s.addGauge("node_late", "1 if the node gets no new transactions because of its lateness.", convertBool(report.IsLate))
	s.addGauge("node_headroom", "1 if the node has the spare capacity to halve its batching intervals.", convertBool(report.HasHeadroom))
	s.addGauge("link_detours", "Peers that the node reaches only through a third node.", float64(len(status.DetouredPeers)))
	for _, peer := range status.DetouredPeers {
		s.addGauge("link_cut", "1 if the node reaches the peer only through a third node.", 1, "peer", status.Topology.GetNode(peer).Name)
	}
	s.addGauge("link_silent_peers", "Peers that answer the node on no path.", float64(len(status.SilentPeers)))
	s.addCounter("transaction_offloads_total", "New transactions sent to a neighbour because a node was slow or busy.", status.Counters.OffloadedRequests)
}

func (s scrape) addReplica(name string, group consensus.GroupStatus) {
	s.addGauge("replica_leader", "1 if this replica leads its group.", convertBool(group.Role == consensus.RoleLeader), "group", name)
	s.addGauge("replica_has_leader", "1 if this replica knows its group's leader.", convertBool(group.Leader != 0), "group", name)
	s.addGauge("replica_recovered", "1 if this replica counts in quorums.", convertBool(group.IsRecovered && group.Role.IsVoter()), "group", name)
	s.addGauge("replica_damaged", "1 if this replica awaits repair.", convertBool(group.Damage != ""), "group", name)
	s.addGauge("replica_digest_disputed", "1 if another replica has other records and no quorum confirms these.", convertBool(group.IsDigestDisputed), "group", name)
	s.addCounter("replica_repairs_total", "Repairs of this replica's checkpoint or log.", uint64(group.RepairCount), "group", name)
	s.addGauge("replica_verified_index", "Index of the last entry at which a quorum had the same records.", float64(group.VerifiedIndex), "group", name)
	s.addGauge("replica_term", "Raft term.", float64(group.Term), "group", name)
	s.addGauge("replica_applied_index", "Index of the last applied log entry.", float64(group.AppliedIndex), "group", name)
	s.addGauge("replica_checkpoint_index", "Index of the last checkpointed log entry.", float64(group.CheckpointIndex), "group", name)
}

// newDescriptor takes the name and the value of each label.
func newDescriptor(name, help string, label []string) *prometheus.Desc {
	labels := prometheus.Labels{}
	for pair := range slices.Chunk(label, 2) {
		labels[pair[0]] = pair[1]
	}
	return prometheus.NewDesc("fencetx_"+name, help, nil, labels)
}

func (s scrape) addGauge(name, help string, value float64, label ...string) {
	s <- prometheus.MustNewConstMetric(newDescriptor(name, help, label), prometheus.GaugeValue, value)
}

func (s scrape) addCounter(name, help string, value uint64, label ...string) {
	s <- prometheus.MustNewConstMetric(newDescriptor(name, help, label), prometheus.CounterValue, float64(value))
}

func (s scrape) addHistogram(name, help string, histogram *protocol.Histogram, label ...string) {
	buckets, total := make(map[float64]uint64, len(protocol.HistogramBounds)), uint64(0)
	for index, count := range histogram.Counts {
		if total += count; index < len(protocol.HistogramBounds) {
			buckets[protocol.HistogramBounds[index].Seconds()] = total
		}
	}
	s <- prometheus.MustNewConstHistogram(newDescriptor(name, help, label), total, histogram.SumSeconds, buckets)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func sumUsage(status *engine.Status) (sum protocol.Usage) {
	for _, usage := range status.Coordinators {
		sum.Roots += usage.Roots
		sum.Activities += usage.Activities
		sum.LockHolders += usage.LockHolders
		sum.InDoubt += usage.InDoubt
		sum.OldestAge = max(sum.OldestAge, usage.OldestAge)
	}
	return sum
}
