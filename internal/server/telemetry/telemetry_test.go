package telemetry

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"go.uber.org/goleak"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/certs"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newTopology(t *testing.T) *topology.Topology {
	t.Helper()
	layout, err := topology.Build([]topology.SiteSpec{{Name: "a", Nodes: []string{"a1"}}, {Name: "b", Nodes: []string{"b1"}}, {Name: "c", Nodes: []string{"c1"}}},
		func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	return layout
}

func TestMetricsAreValidCumulativeAndDocumented(t *testing.T) {
	status := engine.Status{Topology: newTopology(t), Groups: []consensus.GroupStatus{{Group: 1, Role: consensus.RoleLeader}}, Coordinators: []protocol.Usage{{InDoubt: 2}, {InDoubt: 3}}}
	for _, duration := range []time.Duration{-time.Second, 5 * time.Second, 5*time.Second + 1, time.Hour} {
		status.Counters.OrphanCleanup.Observe(duration)
	}
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "table"), make([]byte, 123), 0o600); err != nil {
		t.Fatal(err)
	}
	getProcessStatus := func() ProcessStatus {
		return ProcessStatus{DataDirectory: directory, Certificates: []certs.Expiry{{Kind: "ca", NotAfter: time.Unix(77, 0)}}}
	}
	recorder := httptest.NewRecorder()
	NewMetricsHandler(func() engine.Status { return status }, getProcessStatus).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	text := recorder.Body.String()
	for _, expected := range []string{`fencetx_disk_used_bytes 123`, `fencetx_certificate_expiry_timestamp_seconds{kind="ca"} 77`,
		`fencetx_lock_in_doubt_holders 5`, `fencetx_replica_leader{group="a/shard-1"} 1`,
		`fencetx_orphan_cleanup_duration_seconds_bucket{le="0.001"} 1`, `fencetx_orphan_cleanup_duration_seconds_bucket{le="5"} 2`,
		`fencetx_orphan_cleanup_duration_seconds_bucket{le="120"} 3`, `fencetx_orphan_cleanup_duration_seconds_count 4`} {
		if !strings.Contains(text, "\n"+expected+"\n") {
			t.Errorf("expected %q in:\n%s", expected, text)
		}
	}
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("promlint reports %v with error %v", problems, err)
	}
	documentation, err := os.ReadFile("../../../docs/reference/monitoring.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(`# TYPE fencetx_(\S+)`).FindAllStringSubmatch(text, -1) {
		if !strings.Contains(string(documentation), "`"+match[1]+"`") {
			t.Errorf("docs/reference/monitoring.md does not list the metric %s", match[1])
		}
	}
}

func decodeRecords(t *testing.T, output *strings.Builder) (records []map[string]any) {
	t.Helper()
	for line := range strings.Lines(output.String()) {
		var record map[string]any
		if err := json.Unmarshal([]byte(line), &record); err != nil {
			t.Fatal(err)
		}
		records = append(records, record)
	}
	output.Reset()
	return records
}

func TestLoggerLimitsEachMessageAndCountsWhatItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := NewLogger(&output, slog.LevelInfo, true)
		for index := range logBurst + 7 {
			logger.With("index", index).Error("frequent")
		}
		logger.Info("rare")
		if records := decodeRecords(t, &output); len(records) != logBurst+1 || records[logBurst]["msg"] != "rare" {
			t.Errorf("logger wrote %d records; expected %d frequent ones and the rare one", len(records), logBurst)
		}
		time.Sleep(logInterval)
		logger.Error("frequent")
		if records := decodeRecords(t, &output); len(records) != 1 || records[0]["suppressed_count"] != 7.0 {
			t.Errorf("records are %v; expected one with suppressed_count 7", records)
		}
		for index := range 10 * maxLogMessages {
			logger.Info(fmt.Sprint("distinct ", index))
		}
		if count := len(decodeRecords(t, &output)); count > maxLogMessages+logBurst {
			t.Errorf("logger wrote %d distinct messages; expected at most %d", count, maxLogMessages+logBurst)
		}
	})
}

func TestEventsReportEachChangeOnceAndSummarizeCounters(t *testing.T) {
	var output strings.Builder
	events, start := eventLog{logger: NewLogger(&output, slog.LevelInfo, true)}, time.Now()
	degraded := engine.Status{IsClockDoubt: true, Groups: []consensus.GroupStatus{{Group: 1}}, Coordinators: []protocol.Usage{{Coordinator: 2, InDoubt: 4}}}
	for _, step := range []struct {
		second, expiredCount int
		status               engine.Status
		expected             []string
	}{
		{1, 0, engine.Status{IsReady: true}, []string{"node is ready <nil>"}},
		{2, 5, degraded, []string{"node is not ready <nil>", "locks became in-doubt intents 4", "clock doubt began <nil>", "orphans' locks were released 5"}},
		{3, 8, degraded, nil},
		{12, 9, engine.Status{IsReady: true}, []string{"node is ready <nil>", "in-doubt intents are resolved <nil>", "clock doubt ended <nil>", "orphans' locks were released 4"}},
		{30, 9, engine.Status{IsReady: true}, nil},
	} {
		step.status.Topology = newTopology(t)
		step.status.Counters.ExpiredLockHolders = uint64(step.expiredCount)
		events.logChanges(step.status, start.Add(time.Duration(step.second)*time.Second))
		var actual []string
		for _, record := range decodeRecords(t, &output) {
			actual = append(actual, fmt.Sprintf("%v %v", record["msg"], record["lock_holder_count"]))
		}
		if !slices.Equal(actual, step.expected) {
			t.Errorf("events at second %d are %q; expected %q", step.second, actual, step.expected)
		}
	}
}

func TestSamplingMeetsItsRatioWithoutAllocating(t *testing.T) {
	const transactionCount = 100_000
	for _, ratio := range []float64{0, 0.001, 0.5, 1} {
		tracer, sampledCount := &Tracer{threshold: uint64(ratio * (1 << 32))}, 0
		// The count includes other goroutines. Every run is the same, so the integer mean removes only theirs.
		allocationCount := testing.AllocsPerRun(50, func() {
			sampledCount = 0
			for sequence := range uint64(transactionCount) {
				if tracer.IsSampled(ident.TransactionID{Coordinator: 2, Term: 3, Sequence: sequence}) {
					sampledCount++
				}
			}
		})
		if expected := ratio * transactionCount; float64(sampledCount) < expected*0.95 || float64(sampledCount) > expected*1.05 || allocationCount > 0 {
			t.Errorf("ratio %g sampled %d of %d transactions with %g allocations", ratio, sampledCount, transactionCount, allocationCount)
		}
	}
}
