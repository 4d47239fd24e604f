package server

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/network/transport"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// controllerTimeout bounds the transaction of a step of a topology change, which takes about seven round trips.
const controllerTimeout = 6 * time.Second

// handleTopology is engine.Config.OnTopology. After a discard, the node starts again from the version of its cluster
// file, and may then learn other changes than those of its previous generation.
func (s *Server) handleTopology(next *topology.Topology) {
	knownCount := min(len(s.GetTopology().Nodes), len(next.Nodes))
	s.config.Live.SetTopology(next)
	s.publishMembership(next)
	for _, node := range next.Nodes[knownCount:] {
		if err := s.transport.AddPeer(node.ID, s.describePeer(node.ID)); err != nil {
			s.peerConflict = fmt.Errorf("the discarded generation had added another node, so restart this one: %w", err)
		}
	}
	for _, node := range next.Nodes {
		if node.IsRemoved {
			s.peerCallers.RevokeCaller(node.ID)
		}
	}
}

// introducer implements transport.Introducer with the current engine. The transport listens before the first one exists.
type introducer struct{ server *Server }

func (i introducer) EncodeIntroduction() []byte {
	if run := i.server.run.Load(); run != nil {
		return run.engine.EncodeIntroduction()
	}
	return nil
}

func (i introducer) HandleIntroduction(from ident.NodeID, introduction []byte) {
	i.server.getEngine().HandleIntroduction(from, introduction)
}

// confirmSites fails unless layout has every site of the cluster.
func (s *Server) confirmSites(ctx context.Context, layout *topology.Topology) error {
	if err := topologyrecord.ConfirmSitesBySnapshot(ctx, dispatch.Local[engine.Ticket]{Submitter: s}, layout); err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

func (s *Server) describePeer(id ident.NodeID) transport.Peer {
	cluster := s.config.Live.GetCluster()
	member := cluster.GetMember(id)
	return transport.Peer{Name: member.Name, Address: member.PeerAddress, PreviousAddresses: member.PreviousPeerAddresses,
		Delay: cluster.GetEmulatedDelay(s.config.ID, id)}
}

func (a adminService) GetTopology(context.Context, *connect.Request[adminv1.GetTopologyRequest]) (*connect.Response[adminv1.GetTopologyResponse], error) {
	cluster := a.server.config.Live.GetCluster()
	layout := cluster.GetTopology()
	response := &adminv1.GetTopologyResponse{Identity: cluster.GetStorageIdentity(), Changes: container.ConvertSlice(layout.Changes, admin.EncodeChange)}
	for index := range layout.Groups {
		response.Groups = append(response.Groups, admin.EncodeGroup(layout, &layout.Groups[index]))
	}
	return connect.NewResponse(response), nil
}

func (a adminService) ChangeTopology(ctx context.Context, request *connect.Request[adminv1.ChangeTopologyRequest]) (*connect.Response[adminv1.ChangeTopologyResponse], error) {
	goal, err := admin.DecodeChange(request.Msg.Goal)
	if err != nil {
		return nil, newArgumentError("%w", err)
	}
	cluster := a.server.config.Live.GetCluster()
	controller := membership.Controller{Self: a.server.config.ID, Topology: cluster.GetTopology(),
		Cluster: controlledCluster{a.server.getEngine(), ctx, a.server}, CheckTopology: cluster.CheckTopology}
	progress, err := controller.Advance(membership.Goal{Change: goal, Source: request.Msg.Source, SkipsHandover: request.Msg.SkipHandover})
	if err != nil {
		return nil, newArgumentError("%w", err)
	}
	response := &adminv1.ChangeTopologyResponse{IsDone: progress.IsDone, WaitReason: progress.WaitReason, IsHandover: progress.IsHandover,
		Requested: container.ConvertSlice(progress.Requested, admin.EncodeChange)}
	if progress.Change.Kind != "" {
		response.Committed = admin.EncodeChange(progress.Change)
	}
	return connect.NewResponse(response), nil
}

func (a adminService) YieldLeadership(_ context.Context, request *connect.Request[adminv1.YieldLeadershipRequest]) (*connect.Response[adminv1.YieldLeadershipResponse], error) {
	a.server.getEngine().YieldLeadership(ident.GroupID(request.Msg.GroupId))
	return connect.NewResponse(&adminv1.YieldLeadershipResponse{}), nil
}

// controlledCluster implements membership.Cluster for one request.
type controlledCluster struct {
	*engine.Engine
	ctx    context.Context
	server *Server
}

func (c controlledCluster) FetchState(node ident.NodeID) *membership.NodeState {
	status, err := admin.FetchMemberStatus(c.ctx, c.server.getPeers(), node)
	if err != nil {
		return nil
	}
	state := &membership.NodeState{Version: int(status.TopologyVersion), Creator: admin.DecodeCreator(status.Creator),
		Replicas: map[ident.GroupID]membership.ReplicaState{}}
	for _, replica := range status.Replicas {
		state.Replicas[ident.GroupID(replica.GroupId)] = membership.ReplicaState{
			Role: consensus.Role(replica.Role), Epoch: replica.Epoch, WaitReason: replica.WaitReason, NeedsHandover: replica.IsHandingOver,
		}
	}
	return state
}

func (c controlledCluster) RunTransaction(request *protocol.Request) *txerror.Error {
	result := make(chan *txerror.Error, 1)
	request.Timeout = controllerTimeout
	c.server.Submit(request, func(response protocol.Response) { result <- response.Err })
	return <-result
}
