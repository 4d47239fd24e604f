package telemetry

import (
	"cmp"
	"io/fs"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/galloway-freight/fencetx/internal/builtin/continuous"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/security/certs"
	"github.com/galloway-freight/fencetx/internal/server/timerservice"
)

// ProcessStatus is the state of a node outside its engine.
type ProcessStatus struct {
	DataDirectory   string
	NodeCount       int
	Certificates    []certs.Expiry
	DroppedLogCount uint64
	Timers          timerservice.Statistics
	Phase           generation.Phase
	SetAsideCount   int
	GapCount        int
	// Backup is nil unless the node runs the continuous backup.
	Backup *continuous.Status
}

// processCollector is a prometheus.Collector that calls itself once for each scrape.
type processCollector func() ProcessStatus

// Describe implements prometheus.Collector.
func (processCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (getStatus processCollector) Collect(metrics chan<- prometheus.Metric) {
	status, s := getStatus(), scrape(metrics)
	s.addGauge("build_info", "1, with the binary's release as a label.", 1, "version", version.GetRelease())
	s.addGauge("cluster_version", "Cluster version of the binary.", float64(version.Current))
	s.addGauge("cluster_nodes", "Nodes of the topology, reachable or not.", float64(status.NodeCount))
	s.addGauge("node_memory_limit_bytes", "Memory that the node sizes itself for.", float64(resource.GetMemoryLimit()))
	s.addGauge("node_frozen", "1 while the node waits for a recovery's plan.", convertBool(status.Phase == generation.PhaseFrozen))
	s.addGauge("node_stopped", "1 if another generation has superseded the node's.", convertBool(status.Phase == generation.PhaseStopped))
	s.addGauge("node_set_aside_replicas", "Replicas that the node keeps until a discard.", float64(status.SetAsideCount))
	s.addGauge("node_gaps", "Gaps of the shards that the node leads, until a discard.", float64(status.GapCount))
	s.addCounter("log_dropped_records_total", "Log records that stderr did not accept.", status.DroppedLogCount)
	s.addCounter("timer_fired_total", "Durable timers whose procedure has committed.", status.Timers.FiredCount)
	s.addCounter("timer_failures_total", "Failed attempts of durable timers.", status.Timers.FailureCount)
	s.addGauge("timer_lag_seconds", "How long the oldest timer of the node's shards has been due.", status.Timers.Lag.Seconds())
	s.addGauge("backup_age_seconds", "Age of the last restorable point on the node that runs the continuous backup, and otherwise 0.",
		cmp.Or(status.Backup, &continuous.Status{}).Age.Seconds())
	for _, expiry := range status.Certificates {
		s.addGauge("certificate_expiry_timestamp_seconds", "Unix time at which a certificate in use expires.",
			float64(expiry.NotAfter.Unix()), "kind", expiry.Kind)
	}
	s.addGauge("disk_used_bytes", "Size of the files in the data directory.", float64(sumFileSizes(status.DataDirectory)))
	if _, availableBytes, err := resource.ReadDiskSpace(status.DataDirectory); err == nil {
		s.addGauge("disk_available_bytes", "Free space of the data directory's file system.", float64(availableBytes))
	}
}

// sumFileSizes skips the files that are deleted meanwhile. The trailing separator follows a symbolic link to directory.
func sumFileSizes(directory string) (byteCount int64) {
	_ = filepath.Walk(directory+string(filepath.Separator), func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
