package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	siteFaultTimeout     = 5 * time.Second
	maxSiteFaultRequests = 128
	valueReadTimeout     = time.Second
	valuePollInterval    = 2 * time.Millisecond
)

// checkTarget keeps a stale address from reaching a node of another cluster. A nil target is valid.
func (s *Server) checkTarget(target *adminv1.Target) error {
	if target != nil && (target.ClusterId != s.config.Cluster.ID || target.Node != s.config.Name) {
		return newArgumentError("target is node %.64q of cluster %.64q, and this is node %s of cluster %s", target.Node, target.ClusterId, s.config.Name, s.config.Cluster.ID)
	}
	return nil
}

// gatherFromPeers calls gather with the whole cluster, or with the nodes that target delegates.
func gatherFromPeers[Response any](s *Server, target *adminv1.Target, gather func(admin.Cluster) *Response) (*connect.Response[Response], error) {
	peers, err := s.getPeers().WithDelegation(target)
	if err != nil {
		return nil, newArgumentError("%w", err)
	}
	return connect.NewResponse(gather(peers)), nil
}

// parseTransactionID also checks target.
func (s *Server) parseTransactionID(target *adminv1.Target, text string) (ident.TransactionID, error) {
	id, err := ident.ParseTransactionID(text)
	if err != nil {
		return id, newArgumentError("%w", err)
	}
	if id.Coordinator == 0 {
		return id, newArgumentError("transaction %s is a snapshot, which holds no lock and is not tracked", id)
	}
	if layout := s.GetTopology(); layout.MayAddGroup(id.Coordinator) {
		if err := s.confirmSites(context.Background(), layout); err != nil {
			return id, err
		}
	}
	if group := s.GetTopology().GetGroup(id.Coordinator); group == nil || group.Role != topology.RoleCoordinator {
		return id, newArgumentError("transaction ID %s starts with %d, which is not the ID of a coordinator", id, id.Coordinator)
	}
	return id, s.checkTarget(target)
}

func (a adminService) ListTransactions(ctx context.Context, request *connect.Request[adminv1.ListTransactionsRequest]) (*connect.Response[adminv1.ListTransactionsResponse], error) {
	s, query := a.server, request.Msg
	if query.Limit > admin.MaxListLimit {
		return nil, newArgumentError("limit %d is above the maximum %d", query.Limit, admin.MaxListLimit)
	}
	if err := s.checkTarget(query.Target); err != nil {
		return nil, err
	}
	limit := cmp.Or(int(query.Limit), admin.DefaultListLimit)
	if admin.IsGathered(query.Target) {
		query.Limit = uint32(limit)
		return gatherFromPeers(s, query.Target, func(peers admin.Cluster) *adminv1.ListTransactionsResponse {
			return admin.GatherTransactions(ctx, peers, query)
		})
	}
	isOrphaned := map[ident.TransactionID]bool{}
	for _, term := range query.OrphanedTerms {
		isOrphaned[ident.TransactionID{Coordinator: ident.GroupID(term.CoordinatorId), Term: term.Term}] = true
	}
	var roots []inspection.Root
	var orphans []inspection.Holder
	s.inspections.RunRead(func() {
		// One element more than the limit shows whether the answer is truncated.
		if !query.OrphansOnly {
			roots = s.getEngine().ListRoots(limit + 1)
		}
		orphans = s.getEngine().ListOrphans(func(coordinator ident.GroupID, term uint32) bool {
			return isOrphaned[ident.TransactionID{Coordinator: coordinator, Term: term}]
		}, limit+1)
	})
	transactions := container.ConvertSlice(roots, s.convertRoot)
	response := &adminv1.ListTransactionsResponse{Coverage: &adminv1.Coverage{IsTruncated: len(orphans) > limit}}
	admin.MergeTransactions(response, append(transactions, container.ConvertSlice(orphans, s.convertOrphan)...), limit)
	return connect.NewResponse(response), nil
}

func (a adminService) GetTransaction(ctx context.Context, request *connect.Request[adminv1.GetTransactionRequest]) (*connect.Response[adminv1.GetTransactionResponse], error) {
	s := a.server
	id, err := s.parseTransactionID(request.Msg.Target, request.Msg.Id)
	if err != nil {
		return nil, err
	}
	if admin.IsGathered(request.Msg.Target) {
		return gatherFromPeers(s, request.Msg.Target, func(peers admin.Cluster) *adminv1.GetTransactionResponse {
			return admin.GatherTransaction(ctx, peers, id)
		})
	}
	var part inspection.Transaction
	s.inspections.RunRead(func() { part = s.getEngine().DescribeTransaction(id, admin.MaxTreeElements) })
	response := &adminv1.GetTransactionResponse{Activities: container.ConvertSlice(part.Activities, s.convertActivity), Holders: container.ConvertSlice(part.Holders, s.convertHolder),
		Locks: container.ConvertSlice(part.Locks, s.convertLock), Coverage: &adminv1.Coverage{IsTruncated: part.IsTruncated}}
	if part.Root != nil {
		response.Root = s.convertRoot(*part.Root)
	}
	return connect.NewResponse(response), nil
}

func (a adminService) GetLocks(ctx context.Context, request *connect.Request[adminv1.GetLocksRequest]) (*connect.Response[adminv1.GetLocksResponse], error) {
	s := a.server
	if layout := s.GetTopology(); layout.LacksSite(request.Msg.Key.GetSite()) {
		if err := s.confirmSites(ctx, layout); err != nil {
			return nil, err
		}
	}
	key, shards, err := s.locateRecords(request.Msg)
	if err != nil {
		return nil, newArgumentError("%w", err)
	}
	if err := s.checkTarget(request.Msg.Target); err != nil {
		return nil, err
	}
	if admin.IsGathered(request.Msg.Target) {
		return gatherFromPeers(s, request.Msg.Target, func(peers admin.Cluster) *adminv1.GetLocksResponse {
			return admin.GatherLocks(ctx, peers, request.Msg, shards)
		})
	}
	var records []inspection.Record
	var ledShards []ident.GroupID
	s.inspections.RunRead(func() {
		for _, shard := range shards {
			if !slices.Contains(s.GetTopology().GetGroup(shard).Replicas, s.config.ID) {
				continue
			}
			found, isLeader := s.getEngine().FindLockedRecords(ctx, engine.RecordQuery{Shard: shard, Key: key, IsPrefix: request.Msg.IsPrefix,
				RecordLimit: max(admin.MaxRecords-len(records), 0) + 1, LockLimit: admin.MaxRecordLocks})
			if isLeader {
				ledShards, records = append(ledShards, shard), append(records, found...)
			}
		}
	})
	response := &adminv1.GetLocksResponse{Coverage: &adminv1.Coverage{},
		Shards: container.ConvertSlice(ledShards, s.getGroupName), Records: container.ConvertSlice(records, s.convertRecord)}
	if len(ledShards) > 0 && len(records) == 0 && !request.Msg.IsPrefix {
		response.CommittedValue = s.readCommittedValue(ctx, ledShards[0], key)
	}
	if len(response.Records) > admin.MaxRecords {
		response.Records, response.Coverage.IsTruncated = response.Records[:admin.MaxRecords], true
	}
	return connect.NewResponse(response), nil
}

// readCommittedValue returns "" if the shard does not serve, or its store is slower than valueReadTimeout.
func (s *Server) readCommittedValue(ctx context.Context, shard ident.GroupID, key protocol.Key) string {
	ctx, cancel := context.WithTimeout(ctx, valueReadTimeout)
	defer cancel()
	for ctx.Err() == nil {
		value, isLoaded := s.getEngine().RequestCommittedValue(shard, key)
		if isLoaded {
			return formatValue(value)
		}
		time.Sleep(valuePollInterval)
	}
	return ""
}

// locateRecords returns the shard-local key of request, and the shards that may own a record that it selects.
func (s *Server) locateRecords(request *adminv1.GetLocksRequest) (key protocol.Key, shards []ident.GroupID, err error) {
	layout, site, name := s.GetTopology(), request.Key.GetSite(), parseText(request.Key.GetName())
	if request.Key.GetIsSystem() && site != "" {
		return key, nil, fmt.Errorf("a system record is global, but the key has site %.64q", site)
	}
	// An empty prefix is valid, and is located like any other name of its site.
	locatedName := name
	if request.IsPrefix && name == "" {
		locatedName = "any"
	}
	affinity := parseText(request.Key.GetAffinity())
	shard, _, err := keyspace.LocateRecord(layout, site, affinity, locatedName)
	key = protocol.NewApplicationKey(site, affinity, name)
	if request.Key.GetIsSystem() {
		key.Space = protocol.SpaceSystem
	}
	if err != nil || !request.IsPrefix {
		return key, []ident.GroupID{shard}, err
	}
	owners, err := keyspace.LocateShards(layout, site, affinity)
	shards = keyspace.GetShardIDs(owners)
	return key, shards, err
}

func (a adminService) AbortTransaction(ctx context.Context, request *connect.Request[adminv1.AbortTransactionRequest]) (*connect.Response[adminv1.AbortTransactionResponse], error) {
	s := a.server
	id, err := s.parseTransactionID(request.Msg.Target, request.Msg.Id)
	if err != nil {
		return nil, err
	}
	if request.Msg.Target == nil {
		return connect.NewResponse(admin.SendAbort(ctx, s.getPeers(), id)), nil
	}
	response := &adminv1.AbortTransactionResponse{Result: adminv1.AbortResult_ABORT_RESULT_NOT_OPEN}
	switch refusal := s.getEngine().AbortTransaction(id); {
	case refusal == nil:
		s.logger.Warn("an operator aborted a transaction", "transaction", id.String())
		response.Result, response.Node = adminv1.AbortResult_ABORT_RESULT_ABORTED, s.config.Name
	case refusal.Code == txerror.OutcomeUnknown:
		response.Result, response.Node = adminv1.AbortResult_ABORT_RESULT_COMMIT_PROPOSED, s.config.Name
	}
	return connect.NewResponse(response), nil
}

func (a adminService) GetOverview(ctx context.Context, _ *connect.Request[adminv1.GetOverviewRequest]) (*connect.Response[adminv1.GetOverviewResponse], error) {
	cfg, isOperator := a.server.config, auth.GetCaller(ctx).HasRight(auth.RightOperator)
	return connect.NewResponse(&adminv1.GetOverviewResponse{Overview: a.server.monitor.GetOverview(), Node: cfg.Name,
		IsReadOnly: !isOperator, HasControls: cfg.EnableDashboardControls && isOperator, HasFaultInjection: cfg.EnableFaults}), nil
}

// InjectSiteFault exists because the dashboard may call only the node that served it.
func (a adminService) InjectSiteFault(ctx context.Context, request *connect.Request[adminv1.InjectSiteFaultRequest]) (*connect.Response[adminv1.InjectSiteFaultResponse], error) {
	s, layout := a.server, a.server.GetTopology()
	if s.config.EnableFaults && layout.LacksSite(request.Msg.Site) {
		if err := s.confirmSites(ctx, layout); err != nil {
			return nil, err
		}
	}
	return injectFault[adminv1.InjectSiteFaultResponse](s, request.Msg, func() error {
		site := layout.FindSite(request.Msg.Site)
		if site == nil {
			return fmt.Errorf("site %.64q is unknown", request.Msg.Site)
		}
		ctx, cancel := context.WithTimeout(ctx, siteFaultTimeout)
		defer cancel()
		var requests errgroup.Group
		requests.SetLimit(maxSiteFaultRequests)
		for _, id := range site.Nodes {
			requests.Go(func() error {
				switch client := s.newAdminClient(id); fault := request.Msg.Fault.(type) {
				case *adminv1.InjectSiteFaultRequest_Clock:
					return client.InjectClockFault(ctx, fault.Clock)
				case *adminv1.InjectSiteFaultRequest_Link:
					return client.InjectLinkFault(ctx, fault.Link)
				case *adminv1.InjectSiteFaultRequest_Disk:
					return client.InjectDiskFault(ctx, fault.Disk)
				default:
					return errors.New("the request has none of clock, link and disk")
				}
			})
		}
		return requests.Wait()
	})
}
