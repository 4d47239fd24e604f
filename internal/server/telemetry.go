package server

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/server/telemetry"
)

// openLogWriter writes to a duplicate of stderr, because a Go process dies of SIGPIPE if descriptor 2 loses its reader.
func openLogWriter() (*telemetry.LogWriter, error) {
	descriptor, err := unix.FcntlInt(os.Stderr.Fd(), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
	if err != nil {
		return nil, fmt.Errorf("duplicate stderr: %w", err)
	}
	return telemetry.NewLogWriter(os.NewFile(uintptr(descriptor), "stderr")), nil
}

// openTracer returns nil unless the node has a tracing endpoint.
func (s *Server) openTracer() (activity.Tracer, error) {
	if s.config.Tracing.Endpoint == "" {
		return nil, nil
	}
	getInstance := func() uint64 { return s.GetInstance().GetNonce() }
	tracer, err := telemetry.NewTracer(s.config, getInstance, s.logger)
	if err != nil {
		return nil, err
	}
	s.closers = append(s.closers, func() error {
		tracer.Close()
		return nil
	})
	return tracer, nil
}

// propagateTraceParent adds a request's traceparent and tracestate headers to its context, on a node that exports traces.
func (s *Server) propagateTraceParent(next http.Handler) http.Handler {
	if s.config.Tracing.Endpoint == "" {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if header := request.Header.Get("Traceparent"); header != "" {
			state := strings.Join(request.Header.Values("Tracestate"), ",")
			request = request.WithContext(protocol.WithTraceState(protocol.WithTraceParent(request.Context(), header), state))
		}
		next.ServeHTTP(writer, request)
	})
}

// startMonitoring starts the event log and prepares the dashboard's data. Both end before the engine does.
func (s *Server) startMonitoring() {
	ctx := s.startTask(func(ctx context.Context) { telemetry.LogEvents(s.logger, s.observeEngine, ctx.Done()) })
	// Viewers share one gather, so it does not use the context of a request.
	s.monitor = admin.NewMonitor(s.GetTopology, func() *adminv1.ClusterStatus { return s.GetClusterStatus(ctx) })
}

func (s *Server) getProcessMetrics() telemetry.ProcessStatus {
	directory := s.directoryReads.Read(s.getDirectoryStatus)
	return telemetry.ProcessStatus{
		DataDirectory: s.config.DataDirectory, NodeCount: len(s.GetTopology().ListMembers()),
		Certificates: s.certificates.ListExpiries(), DroppedLogCount: s.logWriter.GetDroppedCount(),
		Timers: s.timerService.GetStatistics(),
		Phase:  generation.Phase(directory.Phase), SetAsideCount: len(directory.SetAsideReplicas),
		GapCount: len(directory.Gaps), Backup: s.backupCollector.GetStatus(),
	}
}
