package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/network/transport"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const maxLinkDelay = time.Hour

// adminService implements adminv1.AdminServiceHandler.
type adminService struct{ server *Server }

func newArgumentError(format string, arguments ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, arguments...))
}

func (a adminService) GetNodeStatus(context.Context, *connect.Request[adminv1.GetNodeStatusRequest]) (*connect.Response[adminv1.GetNodeStatusResponse], error) {
	return connect.NewResponse(&adminv1.GetNodeStatusResponse{Status: a.server.getNodeStatus()}), nil
}

func (a adminService) GetClusterStatus(ctx context.Context, _ *connect.Request[adminv1.GetClusterStatusRequest]) (*connect.Response[adminv1.GetClusterStatusResponse], error) {
	return connect.NewResponse(&adminv1.GetClusterStatusResponse{Status: a.server.GetClusterStatus(ctx)}), nil
}

func (a adminService) GetSiteStatus(ctx context.Context, request *connect.Request[adminv1.GetSiteStatusRequest]) (*connect.Response[adminv1.GetSiteStatusResponse], error) {
	if err := a.server.checkTarget(request.Msg.Target); err != nil {
		return nil, err
	}
	peers := a.server.getPeers()
	layout := peers.GetTopology()
	return connect.NewResponse(admin.GatherSiteStatus(ctx, peers, &layout.Sites[layout.GetNode(a.server.config.ID).Site])), nil
}

func (a adminService) InjectClockFault(_ context.Context, request *connect.Request[adminv1.InjectClockFaultRequest]) (*connect.Response[adminv1.InjectClockFaultResponse], error) {
	fault := request.Msg
	return injectFault[adminv1.InjectClockFaultResponse](a.server, fault, func() error {
		return a.server.clock.injectFault(fault.Step.AsDuration(), fault.MonotonicStep.AsDuration(), fault.DriftPpm)
	})
}

func (a adminService) InjectLinkFault(_ context.Context, request *connect.Request[adminv1.InjectLinkFaultRequest]) (*connect.Response[adminv1.InjectLinkFaultResponse], error) {
	return injectFault[adminv1.InjectLinkFaultResponse](a.server, request.Msg, func() error {
		fault := transport.Fault{DropOutbound: request.Msg.DropOutbound, DropInbound: request.Msg.DropInbound, ExtraDelay: request.Msg.Delay.AsDuration()}
		if fault.ExtraDelay < 0 || fault.ExtraDelay > maxLinkDelay {
			return fmt.Errorf("delay %s is outside the range 0s to %s", fault.ExtraDelay, maxLinkDelay)
		}
		peers, err := a.server.findPeers(request.Msg.Peers)
		for _, peer := range peers {
			a.server.transport.SetFault(peer, fault)
		}
		return err
	})
}

func (a adminService) InjectDiskFault(_ context.Context, request *connect.Request[adminv1.InjectDiskFaultRequest]) (*connect.Response[adminv1.InjectDiskFaultResponse], error) {
	return injectFault[adminv1.InjectDiskFaultResponse](a.server, request.Msg, func() error {
		stall := request.Msg.Stall.AsDuration()
		if stall < 0 {
			return fmt.Errorf("stall %s is negative", stall)
		}
		a.server.directory.SetStall(stall)
		return nil
	})
}

// injectFault runs applyFault if the node enables fault injection. An error of applyFault describes an invalid request.
func injectFault[Response any](server *Server, request proto.Message, applyFault func() error) (*connect.Response[Response], error) {
	if !server.config.EnableFaults {
		return nil, connect.NewError(connect.CodePermissionDenied,
			fmt.Errorf("node %s refuses faults: it was started without enable-fault-injection", server.config.Name))
	}
	if err := applyFault(); err != nil {
		return nil, newArgumentError("%w", err)
	}
	server.logger.Warn("fault injected", "kind", proto.MessageName(request).Name(), "request", request)
	server.transport.Wake()
	return connect.NewResponse(new(Response)), nil
}

// listInjectedFaults describes the faults that are in effect.
func (s *Server) listInjectedFaults() (descriptions []string) {
	if !s.config.EnableFaults {
		return nil
	}
	if fault := s.clock.fault.Load(); fault.wallOffset != 0 || fault.monotonicOffset != 0 || fault.driftPPM != 0 {
		descriptions = append(descriptions,
			fmt.Sprintf("clock offset %s, monotonic offset %s, drift %d ppm", fault.wallOffset, fault.monotonicOffset, fault.driftPPM))
	}
	var cutCount int
	var maxDelay time.Duration
	for _, node := range s.GetTopology().Nodes {
		fault := s.transport.GetFault(node.ID)
		maxDelay = max(maxDelay, fault.ExtraDelay)
		if fault.DropInbound || fault.DropOutbound {
			cutCount++
		}
	}
	if cutCount > 0 {
		descriptions = append(descriptions, fmt.Sprintf("links cut to %d of its peers", cutCount))
	}
	if maxDelay > 0 {
		descriptions = append(descriptions, fmt.Sprintf("links delayed by up to %s", maxDelay))
	}
	if stall := s.directory.GetRemainingStall(); stall > 0 {
		descriptions = append(descriptions, fmt.Sprintf("disk stalled for another %s", stall.Round(100*time.Millisecond)))
	}
	return descriptions
}

// findPeers returns the other nodes that names selects by node or site, or all of them if names is empty.
func (s *Server) findPeers(names []string) ([]ident.NodeID, error) {
	layout := s.GetTopology()
	selections := make(map[string][]ident.NodeID, len(layout.Nodes)+len(layout.Sites))
	var peers []ident.NodeID
	for _, node := range layout.Nodes {
		site := layout.Sites[node.Site].Name
		selections[node.Name] = append(selections[node.Name], node.ID)
		selections[site] = append(selections[site], node.ID)
		if len(names) == 0 {
			peers = append(peers, node.ID)
		}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if selections[name] == nil {
			return nil, fmt.Errorf("peer %q is neither a node nor a site", name)
		}
		peers = append(peers, selections[name]...)
	}
	return slices.DeleteFunc(peers, func(id ident.NodeID) bool { return id == s.config.ID }), nil
}
