package server

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/directgrpc"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/server/dashboard"
	"github.com/galloway-freight/fencetx/internal/server/limit"
	"github.com/galloway-freight/fencetx/internal/server/telemetry"
	"github.com/galloway-freight/fencetx/internal/socket"
	"github.com/galloway-freight/fencetx/strictjson"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	livenessPattern  = "GET /livez"
	readinessPattern = "GET /readyz"
	metricsPattern   = "GET /metrics"
	homePattern      = "GET /{$}"

	refusalWarningInterval = 10 * time.Second
	readHeaderTimeout      = 10 * time.Second
	idleTimeout            = 5 * time.Minute
	maxHeaderBytes         = 64 << 10
	// maxConcurrentStreams lets one HTTP/2 connection carry a node's whole load. Released clients tell a node from a proxy
	// by the settings that advertise it and maxHeaderBytes, so neither may change.
	maxConcurrentStreams = 4096
	// maxFrameBytes bounds the buffer that the header of one HTTP/2 frame makes a connection allocate.
	maxFrameBytes        = 16 << 10
	maxAdminRequestBytes = 1 << 20
	// responseFlushTimeout is how long a stopping node lets handlers write their last responses. A
	// client's long-lived stream always takes all of it.
	responseFlushTimeout = 200 * time.Millisecond
)

func selectAdminRequestLimit(method connect.Spec) []connect.HandlerOption {
	if method.Procedure == adminv1.AdminServiceRunRecoveryStepProcedure {
		return []connect.HandlerOption{connect.WithReadMaxBytes(maxRecoveryStepBytes)}
	}
	return []connect.HandlerOption{connect.WithReadMaxBytes(maxAdminRequestBytes)}
}

func (s *Server) openClientPort() error {
	listener, err := socket.Listen(s.config.ClientListenAddress)
	if err != nil {
		return fmt.Errorf("bind the client address: %w", err)
	}
	tuning := s.config.Tuning
	s.clientListener = s.limitConnections(listener)
	s.httpServer = &http.Server{
		Protocols:         &http.Protocols{},
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams, MaxReadFrameSize: maxFrameBytes, WriteByteTimeout: tuning.ClientIOTimeout.Duration},
		ReadHeaderTimeout: min(readHeaderTimeout, tuning.ClientIOTimeout.Duration),
		ReadTimeout:       tuning.ClientIOTimeout.Duration,
		ConnContext:       addConnectionContext,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          log.New(errorLogWriter{s.logger}, "", 0),
	}
	s.httpServer.Protocols.SetHTTP1(true)
	s.httpServer.Protocols.SetUnencryptedHTTP2(true)
	return nil
}

func (s *Server) limitConnections(listener net.Listener) *limit.Listener {
	descriptorLimit := resource.GetDescriptorLimit()
	maxCount := min(int(s.config.Tuning.MaxClientConnections), descriptorLimit.GetClientConnections(len(s.GetTopology().Nodes)))
	warningTimes := map[bool]time.Time{}
	return &limit.Listener{
		Listener: listener, Budget: s.budget, MaxConnections: maxCount,
		OnRefusal: func(isAnonymousLimit bool) {
			if time.Since(warningTimes[isAnonymousLimit]) < refusalWarningInterval {
				return
			}
			warningTimes[isAnonymousLimit] = time.Now()
			if isAnonymousLimit {
				s.logger.Warn("closing the oldest anonymous connections, which have carried no authenticated request",
					"max_anonymous_connections", s.budget.GetMaxAnonymousConnections(), "max_pending_bytes", s.config.Tuning.MaxPendingBytes)
			} else {
				s.logger.Warn("refusing client connections", "max_client_connections", maxCount, "descriptor_limit", descriptorLimit)
			}
		},
		OnEviction: func(client net.Addr, byteCount int64) {
			s.logger.Warn("closed a stalled client's connection", "client", client.String(), "byte_count", byteCount)
		},
	}
}

// errorLogWriter logs failed handshakes only at the debug level, because anyone can cause them.
type errorLogWriter struct{ logger *slog.Logger }

func (w errorLogWriter) Write(line []byte) (int, error) {
	level, text := slog.LevelWarn, strings.TrimSpace(string(line))
	if strings.HasPrefix(text, "http: TLS handshake error") {
		level = slog.LevelDebug
	}
	w.logger.Log(context.Background(), level, text)
	return len(line), nil
}

func (s *Server) acceptClients() error {
	if s.clientTLS != nil {
		return s.httpServer.Serve(newTLSListener(s.clientListener, s.clientTLS, s.httpServer.ReadHeaderTimeout))
	}
	return s.httpServer.Serve(s.clientListener)
}

func (s *Server) closeClientPorts() error {
	ctx, cancel := context.WithTimeout(context.Background(), responseFlushTimeout)
	defer cancel()
	var grpcShutdown sync.WaitGroup
	defer grpcShutdown.Wait()
	if s.grpcServer != nil {
		grpcShutdown.Go(func() { s.grpcServer.Shutdown(ctx) })
	}
	_ = s.httpServer.Shutdown(ctx) // Close ends the connections that outlast the timeout.
	err := s.httpServer.Close()
	_ = s.clientListener.Close() // It is already closed if Serve was called.
	return err
}

// Serve starts to answer on the client port, over HTTP/1 and HTTP/2, and on the gRPC port, and returns. handler
// receives every path other than the health, metrics, dashboard, admin and profiling endpoints. Serve is called at most once.
func (s *Server) Serve(handler http.Handler) error {
	if s.isDraining.Load() {
		return fmt.Errorf("node %s cannot serve clients because it is stopping", s.config.Name)
	}
	mux := http.NewServeMux()
	mux.Handle(applicationPattern, handler)
	mux.HandleFunc(livenessPattern, s.serveLiveness)
	mux.HandleFunc(readinessPattern, s.serveReadiness)
	mux.Handle(metricsPattern, telemetry.NewMetricsHandler(s.observeEngine, s.getProcessMetrics,
		telemetry.ProcedureCollector(s.visitStages)))
	mux.Handle("GET "+dashboard.Path, dashboard.NewHandler())
	if !hasHomePage(handler) {
		mux.Handle(homePattern, http.RedirectHandler(dashboard.Path, http.StatusFound))
	}
	mux.HandleFunc(crashReportPattern, s.serveCrashReport)
	mux.HandleFunc("GET /debug/pprof/{name}", serveProfile)
	mux.Handle(directgrpc.ReportTruncation(adminv1.NewAdminServiceHandler(adminService{s}, strictjson.WithCodec(),
		connect.WithConditionalHandlerOptions(selectAdminRequestLimit))))
	mux.Handle(directgrpc.ReportTruncation(adminv1.NewBackupServiceHandler(backupService{s.backupCollector.Cluster},
		connect.WithReadMaxBytes(maxAdminRequestBytes), strictjson.WithCodec())))
	mux.Handle(directgrpc.ReportTruncation(adminv1.NewDirectoryServiceHandler(&directoryService{server: s},
		connect.WithReadMaxBytes(maxAdminRequestBytes), strictjson.WithCodec())))
	mux.Handle(directgrpc.ReportTruncation(adminv1.NewAccessServiceHandler(accessService{s}, connect.WithReadMaxBytes(exchange.MaxMessageBytes),
		strictjson.WithCodec(), connect.WithInterceptors(connect.UnaryInterceptorFunc(s.requireAuthentication)))))
	s.mountServiceDescriptions(mux, handler)
	handler = s.checkHost(s.propagateTraceParent(s.authorizeRequests(mux, handler)))
	s.httpServer.Handler = handler
	if s.clientTLS != nil {
		s.httpServer.Handler = restoreTLSState(handler)
	}
	go func() {
		if err := s.acceptClients(); !errors.Is(err, http.ErrServerClosed) {
			s.logger.Error("the client port stopped accepting connections", "error", err)
		}
	}()
	if s.grpcServer != nil {
		go func() {
			if err := s.grpcServer.Serve(handler); err != nil {
				s.logger.Error("the gRPC port stopped accepting connections", "error", err)
			}
		}()
	}
	return nil
}

// hasHomePage reports whether application may have a route for GET /.
func hasHomePage(application http.Handler) bool {
	mux, isMux := application.(*http.ServeMux)
	if !isMux {
		return true
	}
	_, pattern := mux.Handler(&http.Request{Method: http.MethodGet, URL: &url.URL{Path: "/"}})
	return pattern != ""
}

// checkHost defeats DNS rebinding, by which a web page becomes same-origin with a loopback port: its
// requests still carry the page's host name.
func (s *Server) checkHost(next http.Handler) http.Handler {
	if s.clientTLS != nil || !config.IsLoopbackHost(getHostName(s.config.ClientListenAddress)) {
		return next
	}
	advertisedHost := getHostName(s.config.Cluster.GetMember(s.config.ID).ClientAddress)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if host := getHostName(request.Host); !strings.EqualFold(host, advertisedHost) && !config.IsLoopbackHost(host) {
			refuseRequest(writer, request, txerror.New(txerror.PermissionDenied, "Host %.256q is neither loopback nor this node's client-address", request.Host))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// getHostName returns address without its port, if it has one.
func getHostName(address string) string { return (&url.URL{Host: address}).Hostname() }
