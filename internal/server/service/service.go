// Package service serves fencetx.v1.TransactionService and the Go client's batched stream. Both are
// thin mappings onto protocol.Request.
//
// Invariant: every request of a network client, unary or batched, passes Service.admitRequest before
// it reaches the engine. The caller mounts the service on the node's client port, calls Drain before
// it stops the engine, and calls Close afterwards.
package service

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/server/batching"

	"github.com/galloway-freight/fencetx/directgrpc"
	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/security/audit"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/server/limit"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// minCompressedBytes is the size below which compressing a response costs more than it saves.
	minCompressedBytes = 4 << 10
	flushTimeout       = 200 * time.Millisecond
)

// Service is the transaction service of one node.
type Service struct {
	// IsSlow, unless nil, reports that clients should prefer another node.
	IsSlow func() bool
	// GetInstance, unless nil, returns the same pointer until the node joins a cluster.
	GetInstance func() *rpc.Instance
	// Audit may be nil.
	Audit *audit.Log

	submitter   dispatch.Submitter[engine.Ticket]
	node        *config.Node
	description atomic.Pointer[description]
	policy      nodeapi.Policy
	// isDevelopment opens the records that policy does not mention.
	isDevelopment bool
	tuning        config.Tuning
	budget        *limit.Budget
	batches       *batching.Schedule
	// Drain cancels drainContext, and Close cancels closeContext.
	drainContext, closeContext context.Context
	startDrain, closeStreams   context.CancelFunc
	streamCount                atomic.Int64
}

// New returns the service of the node that node configures.
func New(submitter dispatch.Submitter[engine.Ticket], node *config.Node, policy nodeapi.Policy, budget *limit.Budget,
	batches *batching.Schedule) *Service {
	s := &Service{submitter: submitter, node: node,
		policy: policy, isDevelopment: node.IsDevelopment(), tuning: node.Tuning, budget: budget, batches: batches}
	s.drainContext, s.startDrain = context.WithCancel(context.Background())
	s.closeContext, s.closeStreams = context.WithCancel(context.Background())
	return s
}

// Mount adds the service's routes to mux.
func (s *Service) Mount(mux *http.ServeMux) {
	mux.Handle(withHeaderSender(directgrpc.NewHandler[rpc.TransactionServiceHandler](rpc.NewTransactionServiceHandler, s,
		directgrpc.Options{MaxRequestBytes: exchange.MaxMessageBytes, MaxValueCount: 2 * exchange.MaxRenewalHandles,
			MinCompressedBytes: minCompressedBytes, Interceptor: s.interceptRetry})))
	mux.HandleFunc("GET "+exchange.Path, s.serveStream)
}

// Drain tells the Go clients to move to other nodes. Each closes its stream after its last response.
func (s *Service) Drain() { s.startDrain() }

// Close ends the Go clients' streams, which http.Server does not track. It first gives them up to
// flushTimeout to deliver the responses that the engine has produced.
func (s *Service) Close() {
	s.Drain()
	for deadline := time.Now().Add(flushTimeout); s.streamCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(exchange.MaxBatchInterval)
	}
	s.closeStreams()
}

// admitRequest decides whether caller may make request, and sets its Principal. It is the only path from
// outside the process to procedures and records, so authorization belongs here. The engine checks the other fields.
func (s *Service) admitRequest(from sender, request *protocol.Request) error {
	request.Principal, request.ClientAddress = from.GetPrincipal(), from.origin.Address
	err := from.CheckValidity()
	if err == nil && startsWork(request.Kind) {
		err = from.CountRequest()
	}
	if err != nil {
		s.auditRequest(from, audit.KindRefusal, request, txerror.Convert(err).Message)
		return err
	}
	if err = s.authorizeRequest(from, request); err != nil {
		s.auditFailure(from, request, txerror.Convert(err))
	}
	return err
}

func (s *Service) authorizeRequest(caller sender, request *protocol.Request) error {
	if path := getMethodPath(request); path != "" {
		if err := caller.CheckPath(path); err != nil {
			return err
		}
	}
	switch request.Kind {
	case protocol.RequestRun, protocol.RequestRunSnapshot, protocol.RequestCall:
		return s.authorizeProcedure(caller, request)
	case protocol.RequestAccess:
		_, name := request.Operation.Key.SplitName()
		if err := s.authorizeRecord(caller, name); err != nil {
			return err
		}
		return keyspace.CheckPlacement(s.node.Live.GetTopology(), request.Shard, request.Operation.Key)
	case protocol.RequestCallFirst:
		return s.authorizeAlternatives(caller, request.Arguments)
	case protocol.RequestEmit:
		return s.authorizeEvent(caller, request.Arguments)
	case protocol.RequestReadFeed:
		return s.authorizeFeed(caller, request)
	case protocol.RequestBegin:
		return caller.CheckRight(auth.RightApplication)
	case protocol.RequestRenew:
		return cmp.Or(caller.CheckRight(auth.RightApplication), checkHandleCount(len(request.Handles)))
	}
	return nil
}

func checkHandleCount(count int) error {
	if count > exchange.MaxRenewalHandles {
		return txerror.New(txerror.InvalidArgument, "handles has %d elements, above the limit %d", count, exchange.MaxRenewalHandles)
	}
	return nil
}

// description caches the message for one version of the cluster.
type description struct {
	source  *config.Cluster
	message *rpc.DescribeClusterResponse
}

func (s *Service) getDescription() *rpc.DescribeClusterResponse {
	cached := s.description.Load()
	var instance *rpc.Instance
	if s.GetInstance != nil {
		instance = s.GetInstance()
	}
	if source := s.node.Live.GetCluster(); cached == nil || cached.source != source || cached.message.Instance != instance {
		cached = &description{source: source, message: describeCluster(source, s.node.Name)}
		cached.message.Instance = instance
		s.description.Store(cached)
	}
	return cached.message
}

func listRemovedURLs(source *config.Cluster) (urls []string) {
	isMemberURL := map[string]bool{}
	for _, node := range source.GetTopology().Nodes {
		if url := source.GetMember(node.ID).GetClientURL(); node.IsRemoved {
			urls = append(urls, url)
		} else {
			isMemberURL[url] = true
		}
	}
	return slices.DeleteFunc(urls, func(url string) bool { return isMemberURL[url] })
}

func describeCluster(source *config.Cluster, nodeName string) *rpc.DescribeClusterResponse {
	layout := source.GetTopology()
	cluster := &rpc.DescribeClusterResponse{ClusterId: source.ID, NodeName: nodeName, ShardMapChanges: topologyrecord.EncodeChanges(layout.ListMapChanges())}
	for _, change := range layout.Changes {
		// A move changes nothing that a client uses.
		if change.Kind != topology.ChangeMoveReplica {
			cluster.Version++
		}
	}
	cluster.RemovedUrls = listRemovedURLs(source)
	leadsCoordinator := map[ident.NodeID]bool{}
	for index := range layout.Groups {
		if group := &layout.Groups[index]; group.Role == topology.RoleCoordinator {
			leadsCoordinator[group.Replicas[0]] = true
		}
	}
	for index, site := range layout.Sites {
		shardCount, coordinatorCount := layout.CountInitialGroups(index)
		message := &rpc.Site{Name: site.Name, IsAdded: site.IsAdded, ShardCount: uint32(shardCount), CoordinatorCount: uint32(coordinatorCount)}
		for _, id := range site.Nodes {
			member := source.GetMember(id)
			message.Nodes = append(message.Nodes, &rpc.Node{Name: member.Name, Url: member.GetClientURL(), LeadsCoordinator: leadsCoordinator[id]})
		}
		for _, replica := range layout.GetGroup(site.Coordinators[0]).Replicas {
			message.ReplicaSites = append(message.ReplicaSites, layout.Sites[layout.GetNode(replica).Site].Name)
		}
		cluster.Sites = append(cluster.Sites, message)
	}
	return cluster
}
