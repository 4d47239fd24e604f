// Package server is the runtime of one node. It connects the deterministic engine to real clocks,
// sockets, files and goroutines, and serves the client port.
//
// Invariant: only the loop goroutine calls Engine.Distribute, Engine.Flush and the transport's Poll, Send, Flush and
// Wait, and nothing is closed before that goroutine has left its loop. After Start succeeds, the
// caller must call Shutdown, unless Wait has returned.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/server/batching"
	"github.com/galloway-freight/fencetx/txerror"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/builtin/continuous"
	"github.com/galloway-freight/fencetx/internal/cluster/bootstrap"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/network/relay"
	"github.com/galloway-freight/fencetx/internal/network/transport"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/security/audit"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/security/certs"
	"github.com/galloway-freight/fencetx/internal/security/tokenlist"
	"github.com/galloway-freight/fencetx/internal/server/grpcport"
	"github.com/galloway-freight/fencetx/internal/server/limit"
	"github.com/galloway-freight/fencetx/internal/server/quarantine"
	"github.com/galloway-freight/fencetx/internal/server/telemetry"
	"github.com/galloway-freight/fencetx/internal/server/timerservice"
	"github.com/galloway-freight/fencetx/internal/storage/datadir"
	"github.com/galloway-freight/fencetx/internal/storage/diskspace"
)

const (
	drainPollInterval = 10 * time.Millisecond
	// handoverTimeout is how long the handovers may take after the drain timeout.
	handoverTimeout = 3 * time.Second
)

// Server is a running node. Its methods are safe for concurrent use.
type Server struct {
	config            *config.Node
	logger            *slog.Logger
	logWriter         *telemetry.LogWriter
	clock             *faultClock
	directory         *datadir.Directory
	lifecycle         *generation.Lifecycle
	bootstrapProcess  *bootstrap.Process
	instance          atomic.Pointer[rpc.Instance]
	membershipVersion atomic.Uint64
	transport         *transport.Transport
	monitor           *admin.Monitor

	run atomic.Pointer[engineRun]
	// engineConfig has the fields that all runs share.
	engineConfig engine.Config
	// storageMutex orders the restarts of the engine with other uses of the directory's log and store.
	storageMutex   *semaphore.Weighted
	reportCache    recovery.ReportCache
	exportReceipts receiptSet
	// cancelExport is nil unless an export needs the log and the store.
	cancelExport atomic.Pointer[context.CancelCauseFunc]

	timerService *timerservice.Service
	crashes      *quarantine.List
	balancing    balancingState
	certificates *certs.Reloader

	backupCollector *continuous.Collector

	clientListener net.Listener
	httpServer     *http.Server
	// grpcServer is nil if the node has no gRPC port.
	grpcServer *grpcport.Server
	budget     *limit.Budget
	batches    batching.Schedule
	// clientTLS and authenticator are nil unless the cluster authenticates clients.
	clientTLS     *tls.Config
	authenticator *auth.Authenticator
	// So are these.
	tokens     *tokenlist.Replicator
	auditLog   *audit.Log
	auditFiles *audit.Files
	// application is the argument of DescribeApplication.
	application Application
	// peerClient calls the client ports of other nodes.
	peerClient  *http.Client
	peerCallers auth.PeerSet
	// peerConflict, unless nil, stops the loop, which alone accesses it.
	peerConflict error

	iterationCount  atomic.Uint64
	loopStall       stallDetector
	drainOnce       sync.Once
	statusReads     limit.SharedRead[engine.Status]
	nodeStatusReads limit.SharedRead[*adminv1.NodeStatus]
	directoryReads  limit.SharedRead[*adminv1.DirectoryStatus]
	// inspections has the reads of the engine that depend on their request.
	inspections  limit.ReadPacer
	hasBeenReady atomic.Bool
	isDraining   atomic.Bool
	isStopping   atomic.Bool
	// closers release the node's resources, in reverse order.
	closers []func() error
	// stopped is closed once the resources are released; err is then final.
	stopped chan struct{}
	err     error
}

// Application describes the code that the node hosts.
type Application struct {
	Version string
	// AttributeChecks is hosting.Policy.AttributeChecks.
	AttributeChecks map[string]func(value string) error
}

// DescribeApplication must precede Serve.
func (s *Server) DescribeApplication(application Application) { s.application = application }

// Start binds the node's ports, opens its data directory and joins the cluster. It does not wait for
// readiness. The client port answers once Serve is called.
func Start(cfg *config.Node, procedures map[string]activity.Procedure, policy nodeapi.Policy) (*Server, error) {
	logWriter, err := openLogWriter()
	if err != nil {
		return nil, fmt.Errorf("start node %s: %w", cfg.Name, err)
	}
	s := &Server{
		storageMutex: semaphore.NewWeighted(1),
		logWriter:    logWriter,
		config:       cfg,
		logger:       telemetry.NewLogger(logWriter, cfg.LogLevel, cfg.LogFormat == config.LogFormatJSON).With("node", cfg.Name),
		clock:        newFaultClock(),
		budget:       limit.NewBudget(cfg.Tuning.MaxPendingBytes),
		stopped:      make(chan struct{}),
	}
	if err := s.openResources(procedures, &policy); err != nil {
		defer logWriter.Close()
		return nil, fmt.Errorf("start node %s: %w", cfg.Name, errors.Join(err, s.closeResources()))
	}
	s.logger.Info("node started", "cluster", cfg.Cluster.GetPeerIdentity(), "url", s.GetClientURL(cfg.ID),
		"grpc_url", s.getGRPCURL(), "data_dir", cfg.DataDirectory, "pid", os.Getpid(), "memory_limit_bytes", resource.GetMemoryLimit())
	go func() {
		defer close(s.stopped)
		defer logWriter.Close()
		if err := s.runLoop(); err != nil {
			s.err = fmt.Errorf("node %s stopped: %w", cfg.Name, err)
			s.logger.Error("stopping", "error", err)
		}
		s.isDraining.Store(true)
		s.err = errors.Join(s.err, s.closeResources())
		s.logger.Info("node stopped")
	}()
	return s, nil
}

func (s *Server) openResources(procedures map[string]activity.Procedure, policy *nodeapi.Policy) error {
	var err error
	s.certificates, err = s.config.LoadCertificates()
	if err != nil {
		return err
	}
	if err := version.CheckStored(s.config.DataDirectory, s.logger); err != nil {
		return err
	}
	if err := s.configureAuthentication(); err != nil {
		return err
	}
	if err := s.openTransport(); err != nil {
		return err
	}
	s.closers = append(s.closers, s.transport.Close)
	s.directory, err = datadir.Open(s.config.DataDirectory, datadir.Options{
		ClusterID: s.config.Cluster.GetStorageIdentity(), NodeName: s.config.Name, OnDurable: s.transport.Wake, Logger: s.logger,
		CacheBytes: int64(s.config.Tuning.BlockCacheBytes),
	})
	if err != nil {
		return err
	}
	s.closers = append(s.closers, func() error {
		_ = s.lockStorage(context.Background()) // That context never ends.
		defer s.unlockStorage()
		return s.directory.Close()
	})
	storeVersion := func() error { return version.StoreCurrent(s.config.DataDirectory) }
	if err := s.directory.Space.RunWrite(s.config.DataDirectory, diskspace.PriorityIdentity, storeVersion); err != nil {
		return err
	}
	if s.lifecycle, err = generation.OpenLifecycle(s.directory, rand.Uint64, s.handleStateChange); err != nil {
		return err
	}
	s.bootstrapProcess = bootstrap.NewProcess(bootstrap.ProcessID(rand.Uint64()|1), s.lifecycle)
	s.publishInstance()
	s.openAccessFiles()
	if err := s.openClientPort(); err != nil {
		return err
	}
	s.closers = append(s.closers, s.closeClientPorts)
	if err := s.openGRPCPort(); err != nil {
		return err
	}
	allProcedures := map[string]activity.Procedure{continuous.ProcedureName: s.runBackupProcedure, protocol.ReadClocksProcedure: s.readClocks}
	s.addTimerProcedures(allProcedures)
	maps.Copy(allProcedures, procedures)
	s.openQuarantine(allProcedures, policy)
	engineConfig := engine.Config{
		Topology: s.GetTopology(), Self: s.config.ID, Settings: s.config.GetSettings(), Clock: s.clock,
		Log: s.directory.Log, Store: s.directory.Store, Lifecycle: s.lifecycle, PrecedesGroup: s.bootstrapProcess.PrecedesGroup,
		Send: s.transport.Send, GetQueuedBytes: s.transport.GetQueuedBytes, Wake: s.transport.Wake,
		Procedures: allProcedures, Indexes: policy.Indexes, HasIndexTimeouts: true, ReplicatedPrefixes: policy.ReplicatedPrefixes,
		Logger: s.logger, OnTopology: s.handleTopology, GetMemoryPressure: getMemoryPressure, MemoryMeter: memoryMeter{},
		HasAllIntroductions: s.transport.HasAllIntroductions,
		IsPortClosed:        s.transport.IsPortClosed, Disconnect: s.transport.Disconnect,
	}
	if engineConfig.Tracer, err = s.openTracer(); err != nil {
		return err
	}
	engineConfig.IsDiskFull, engineConfig.HasSnapshotSpace = s.directory.Space.IsFull, s.directory.HasSnapshotSpace
	engineConfig.ProcessorCount = runtime.GOMAXPROCS(0)
	engineConfig.ReportRefusal = s.reportRefusal
	var idleMeter resource.IdleMeter
	engineConfig.ReadMachineLoad = func() (load relay.MachineLoad) {
		load.CoreCount, load.IdleTime = idleMeter.ReadIdleTime()
		return load
	}
	s.engineConfig = engineConfig
	if err := s.startEngine(); err != nil {
		return err
	}
	// The engine closes before the client port, so that every pending request gets its error as a response.
	s.closers = append(s.closers, func() error {
		s.stopEngine()
		return nil
	})
	s.startTimerService()
	s.startBackupCollector()
	s.startMonitoring()
	s.startTokenExchange()
	s.startTask(s.watchCertificates)
	s.startTask(s.logBootstrapReminders)
	s.startTask(s.probePeers)
	s.startBalancing()
	return nil
}

func (s *Server) openTransport() (err error) {
	cluster := s.config.Cluster
	peers := make(map[ident.NodeID]transport.Peer, len(s.GetTopology().Nodes))
	for _, node := range s.GetTopology().Nodes {
		peers[node.ID] = s.describePeer(node.ID)
	}
	s.transport, err = transport.New(transport.Config{
		ClusterID: cluster.ID, Fingerprint: cluster.GetPeerIdentity(), Self: s.config.ID, Timers: s.getRaftTimers(),
		ListenAddress: s.config.PeerListenAddress, Peers: peers, Credentials: s.certificates, Logger: s.logger, Introducer: introducer{s},
	})
	return err
}

// startTask runs task on a goroutine. It is cancelled, and has returned, before the earlier resources close.
func (s *Server) startTask(task func(ctx context.Context)) context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	var goroutine sync.WaitGroup
	goroutine.Go(func() { task(ctx) })
	s.closers = append(s.closers, func() error {
		cancel()
		goroutine.Wait()
		return nil
	})
	return ctx
}

func (s *Server) closeResources() error {
	var err error
	for _, closeResource := range slices.Backward(s.closers) {
		err = errors.Join(err, closeResource())
	}
	return err
}

// Submit starts request. done runs exactly once, under an executor's mutex and possibly before Submit
// returns, so it must neither block nor call the Server.
func (s *Server) Submit(request *protocol.Request, done func(protocol.Response)) (ticket engine.Ticket) {
	current := s.getEngine()
	if err := checkMemory(request.Kind, current); err != nil {
		s.logger.Warn("a new transaction was refused", "error", err)
		done(protocol.Response{Err: err, Age: request.Age})
		return ticket
	}
	if current.IsStandby() {
		reason := cmp.Or(s.lifecycle.GetState().DescribePhase(), "it is starting")
		err := txerror.New(txerror.Unavailable, "node %s does not serve: %s", s.config.Name, reason)
		done(protocol.Response{Err: err, Age: request.Age})
		return ticket
	}
	return current.Submit(request, s.addGeneration(request.Kind, done))
}

// Cancel abandons a submitted request. Its done function still runs.
func (s *Server) Cancel(ticket engine.Ticket) { ticket.Cancel() }

// IsSlow reports that clients should prefer another node.
func (s *Server) IsSlow() bool { return s.getEngine().IsSlow() }

// GetTopology returns the newest version of the cluster's sites, nodes and groups.
func (s *Server) GetTopology() *topology.Topology { return s.config.Live.GetTopology() }

// GetClientURL returns the base URL of the client port of a node of the topology.
func (s *Server) GetClientURL(id ident.NodeID) string {
	return s.config.Live.GetCluster().GetMember(id).GetClientURL()
}

// ListLedShards returns the shards whose leader is this node.
func (s *Server) ListLedShards() []ident.GroupID {
	groups := s.getEngine().GetStatus().Groups
	return slices.DeleteFunc(s.GetTopology().GetShards(""), func(shard ident.GroupID) bool {
		return !slices.ContainsFunc(groups, func(group consensus.GroupStatus) bool {
			return group.Group == shard && group.Role == consensus.RoleLeader
		})
	})
}

// GetLogger returns the node's logger.
func (s *Server) GetLogger() *slog.Logger { return s.logger }

// GetBudget returns the memory limit that the pending requests of all clients share.
func (s *Server) GetBudget() *limit.Budget { return s.budget }

// GetBatchSchedule returns the schedule of the batches to and from clients.
func (s *Server) GetBatchSchedule() *batching.Schedule { return &s.batches }

// Wait blocks until the node has stopped. It returns nil after Shutdown, or the error that stopped the node.
func (s *Server) Wait() error {
	<-s.stopped
	return s.err
}

// Shutdown fails readiness, hands over every leadership and lets running transactions finish. It stops
// the node when that is done, the drain timeout passes or ctx ends, and returns the result of Wait.
// Durability does not depend on the drain, so a ctx that has already ended is safe and skips it.
func (s *Server) Shutdown(ctx context.Context) error {
	s.drainOnce.Do(func() {
		if !s.isDraining.Load() && ctx.Err() == nil {
			s.drainEngine(ctx)
		}
		s.isDraining.Store(true)
		s.isStopping.Store(true)
		// The loop may be waiting for a write.
		s.directory.Space.Stop()
		s.transport.Wake()
	})
	return s.Wait()
}

func (s *Server) drainEngine(ctx context.Context) {
	s.logger.Info("draining", "timeout", s.config.Tuning.DrainTimeout)
	ctx, cancel := context.WithTimeout(ctx, s.config.Tuning.DrainTimeout.Duration+handoverTimeout)
	defer cancel()
	s.getEngine().Drain()
	s.isDraining.Store(true)
	for !s.getEngine().AdvanceDrain() {
		select {
		case <-time.After(drainPollInterval):
		case <-s.stopped:
			return
		case <-ctx.Done():
			s.logger.Warn("stopping before the drain has finished", "cause", ctx.Err())
			return
		}
	}
}

// handleStateChange follows the node's lifecycle.
func (s *Server) handleStateChange(generation.State) error {
	s.publishInstance()
	s.updateTokenGeneration()
	return nil
}
