package server

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine"
)

// stallTimeout is how long one iteration of the loop, or one step of an executor, may take in a live node.
const stallTimeout = 5 * time.Second

// processStartTime is the origin of a stallDetector's monotonic readings.
var processStartTime = time.Now()

// stallDetector tells any goroutine whether a step of another has exceeded stallTimeout.
type stallDetector struct {
	// deadline is 0 between steps.
	deadline atomic.Int64
}

func (d *stallDetector) startStep(now time.Time) {
	d.deadline.Store(int64(now.Sub(processStartTime) + stallTimeout))
}

func (d *stallDetector) endStep() { d.deadline.Store(0) }

func (d *stallDetector) isStalled() bool {
	deadline := time.Duration(d.deadline.Load())
	return deadline != 0 && time.Since(processStartTime) > deadline
}

type healthCheck struct {
	name      string
	isPassing bool
}

// serveLiveness takes no mutex, so it also answers for a deadlocked engine.
func (s *Server) serveLiveness(writer http.ResponseWriter, _ *http.Request) {
	writeChecks(writer,
		healthCheck{"engine", !s.isStopping.Load() && !s.loopStall.isStalled()},
		healthCheck{"executors", !s.getExecutors().isStalled()})
}

// serveReadiness answers a load balancer. With the query "strict" it requires every replica, as a restart of another node does.
func (s *Server) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	status := s.observeEngine()
	checks := []healthCheck{
		{"replicas", s.showsEnoughReplicas(&status, request.URL.Query().Has("strict"))},
		{"shutdown", !s.isDraining.Load()},
	}
	if !checks[0].isPassing && status.UnfinishedRestore != "" {
		checks = append(checks, healthCheck{"restore", false})
	}
	writeChecks(writer, checks...)
	_, _ = fmt.Fprintln(writer, describeStorage(status))
}

func (s *Server) probePeers(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(engine.PeerProbeInterval):
			s.getEngine().ProbePeers()
		}
	}
}

// describeStorage is no check of its own, because a damaged replica counts as unavailable.
func describeStorage(status engine.Status) string {
	damagedCount := 0
	for _, group := range status.Groups {
		if group.Damage != "" {
			damagedCount++
		}
	}
	return fmt.Sprintf("storage: damaged_replicas=%d scrub_passes=%d scrub_progress=%.2f",
		damagedCount, status.Integrity.ScrubPassCount, status.Integrity.ScrubProgress)
}

// observeEngine returns the engine's status, and records its first readiness. Concurrent callers share the result,
// and must not change it.
func (s *Server) observeEngine() engine.Status {
	status := s.statusReads.Read(func() engine.Status { return s.getEngine().GetStatus() })
	if status.IsReady {
		s.hasBeenReady.Store(true)
	}
	return status
}

func (s *Server) hasEnoughReplicas(isStrict bool) bool {
	status := s.observeEngine()
	return s.showsEnoughReplicas(&status, isStrict)
}

// showsEnoughReplicas is strict until the node has been ready once, so that a rolling restart waits for its recovery.
func (s *Server) showsEnoughReplicas(status *engine.Status, isStrict bool) bool {
	if status.UnfinishedRestore != "" {
		return false
	}
	return status.IsReady || !isStrict && s.hasBeenReady.Load() && isOutageConfined(status.Groups)
}

// isOutageConfined reports that some of a node's voters are unavailable, but at most half. The node is then
// connected, and another node would serve their groups no better.
func isOutageConfined(groups []consensus.GroupStatus) bool {
	voterCount, unavailableCount := 0, 0
	for _, group := range groups {
		if !group.Role.IsVoter() {
			continue
		}
		voterCount++
		if !group.IsRecovered || group.Leader == 0 {
			unavailableCount++
		}
	}
	return unavailableCount > 0 && 2*unavailableCount <= voterCount
}

func writeChecks(writer http.ResponseWriter, checks ...healthCheck) {
	var body []byte
	statusCode := http.StatusOK
	for _, check := range checks {
		result := "ok"
		if !check.isPassing {
			result, statusCode = "failed", http.StatusServiceUnavailable
		}
		body = fmt.Appendf(body, "%s: %s\n", check.name, result)
	}
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(body) // A failure means that the prober has gone.
}
