package server

import (
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
)

// A node logs that its directory is empty after firstReminderDelay, and then once per reminderInterval.
const firstReminderDelay, reminderInterval = 3 * time.Second, time.Minute

// logBootstrapReminders returns once the node belongs to a cluster.
func (s *Server) logBootstrapReminders(ctx context.Context) {
	for delay := firstReminderDelay; ; delay = reminderInterval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if !s.lifecycle.GetState().IsEmpty() {
			return
		}
		s.logger.Warn("the data directory is empty, and no peer that answers belongs to a cluster; " + admin.BootstrapAdvice)
	}
}

func (a adminService) Bootstrap(ctx context.Context, _ *connect.Request[adminv1.BootstrapRequest],
) (*connect.Response[adminv1.BootstrapResponse], error) {
	candidate := instance.NewID(a.server.clock.GetWall().Milliseconds(), rand.Uint64())
	progress := admin.AdvanceBootstrap(ctx, a.server.getPeers(), candidate)
	return connect.NewResponse(&adminv1.BootstrapResponse{
		WaitReason: progress.WaitReason, Instance: progress.Instance.String(), IsCreated: progress.HasAppliedPlan}), nil
}

func (a adminService) GetBootstrapReport(ctx context.Context, request *connect.Request[adminv1.GetBootstrapReportRequest],
) (*connect.Response[adminv1.GetBootstrapReportResponse], error) {
	s := a.server
	if err := s.checkTarget(request.Msg.Target); err != nil {
		return nil, err
	}
	if len(request.Msg.Target.GetDelegatedNodeIds()) > 0 {
		response, err := admin.FetchDelegatedReports(ctx, s.getPeers(), request.Msg)
		if err != nil {
			return nil, newArgumentError("%w", err)
		}
		return connect.NewResponse(response), nil
	}
	return connect.NewResponse(&adminv1.GetBootstrapReportResponse{
		Plan:            admin.EncodeBootstrapPlan(s.bootstrapProcess.ReadPlan()),
		TopologyVersion: uint32(s.GetTopology().GetVersion()),
		KnowsAllPeers:   s.transport.KnowsAllPeers(),
	}), nil
}

func (a adminService) ApplyBootstrapPlan(ctx context.Context, request *connect.Request[adminv1.ApplyBootstrapPlanRequest],
) (*connect.Response[adminv1.ApplyBootstrapPlanResponse], error) {
	if err := a.server.checkTarget(request.Msg.Target); err != nil {
		return nil, err
	}
	if len(request.Msg.Target.GetDelegatedNodeIds()) > 0 {
		response, err := admin.SendDelegatedPlans(ctx, a.server.getPeers(), request.Msg)
		if err != nil {
			return nil, newArgumentError("%w", err)
		}
		return connect.NewResponse(response), nil
	}
	if err := a.server.bootstrapProcess.ApplyPlan(admin.DecodeBootstrapPlan(request.Msg.Plan)); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	a.server.transport.Wake()
	return connect.NewResponse(&adminv1.ApplyBootstrapPlanResponse{}), nil
}
