package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery/fanout"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// maxRecoveryStepBytes has room for the plan of topology.MaxGroupCount groups.
	maxRecoveryStepBytes = exchange.MaxMessageBytes
	// lostNodeTimeout bounds the wait for the nodes in --lost, which only a prompt answer shows to be usable.
	lostNodeTimeout = 5 * time.Second
)

// withTimeShare returns a context that has share of the time that remains of ctx.
func withTimeShare(ctx context.Context, share float64) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithTimeout(ctx, time.Duration(float64(time.Until(deadline))*share))
	}
	return context.WithCancel(ctx)
}

// broadcastRecoveryStep is a recovery.Broadcast. The step gets half of the time that remains of ctx, so that the caller
// can still learn which node has not finished it. A node of lost only reports its state, and is nobody's delegate.
func (s *Server) broadcastRecoveryStep(ctx context.Context, nodes, lost []ident.NodeID, step recovery.Step) []recovery.Answer {
	ctx, cancel := withTimeShare(ctx, 0.5)
	defer cancel()
	answers, stateStep := make([]recovery.Answer, len(nodes)), fanout.EncodeStep(recovery.Step{OmitsGroups: true, OmitsPlan: true})
	var remaining []ident.NodeID
	var requests sync.WaitGroup
	for index, node := range nodes {
		if !slices.Contains(lost, node) {
			remaining = append(remaining, node)
			continue
		}
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, lostNodeTimeout)
			defer cancel()
			answers[index] = s.forwardRecoveryStep(ctx, []ident.NodeID{node}, stateStep)[0]
		})
	}
	merged := s.forwardRecoveryStep(ctx, remaining, fanout.EncodeStep(step))
	requests.Wait()
	for index, node := range nodes {
		if !slices.Contains(lost, node) {
			answers[index], merged = merged[0], merged[1:]
		}
	}
	return answers
}

// forwardRecoveryStep runs the encoded step on nodes.
func (s *Server) forwardRecoveryStep(ctx context.Context, nodes []ident.NodeID, step []byte) []recovery.Answer {
	deadline, hasDeadline := ctx.Deadline()
	timeout := time.Until(deadline)
	return fanout.Broadcast(nodes, func(branch []ident.NodeID) ([]recovery.Answer, error) {
		answers, err := s.sendRecoveryStep(ctx, branch, step)
		// The node's own copy of the deadline is rounded down, and so may end first.
		if err != nil && hasDeadline && time.Until(deadline) <= timeout/10 {
			err = fmt.Errorf("it has not finished the step in %s; check its disk, and stop it or raise --timeout", timeout.Round(time.Second))
		}
		return answers, err
	})
}

// sendRecoveryStep is a fanout.Send.
func (s *Server) sendRecoveryStep(ctx context.Context, branch []ident.NodeID, step []byte) ([]recovery.Answer, error) {
	// A step may read the node's whole log, so only this request has a timeout that detects a silent node.
	status, err := admin.FetchMemberStatus(ctx, s.getPeers(), branch[0])
	if err != nil {
		return nil, err
	}
	target := &adminv1.Target{ClusterId: status.ClusterId, Node: status.Name}
	if len(branch) > 1 {
		target.DelegatedNodeIds = container.ConvertSlice(branch, func(node ident.NodeID) uint32 { return uint32(node) })
	}
	response, err := s.newAdminClient(branch[0]).RunRecoveryStep(ctx, &adminv1.RunRecoveryStepRequest{Target: target, Step: step})
	if err != nil {
		return nil, err
	}
	return fanout.DecodeAnswers(response.Report, len(branch))
}

func (a adminService) RunRecoveryStep(ctx context.Context, request *connect.Request[adminv1.RunRecoveryStepRequest],
) (*connect.Response[adminv1.RunRecoveryStepResponse], error) {
	if err := a.server.checkTarget(request.Msg.Target); err != nil {
		return nil, err
	}
	run := a.server.runOwnStep
	if len(request.Msg.Target.GetDelegatedNodeIds()) > 0 {
		run = a.server.runDelegatedStep
	}
	answers, err := run(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&adminv1.RunRecoveryStepResponse{Report: fanout.EncodeAnswers(answers)}), nil
}

// runDelegatedStep keeps some of its time, so that one slow node does not cost the answers of the others.
func (s *Server) runDelegatedStep(ctx context.Context, request *adminv1.RunRecoveryStepRequest) ([]recovery.Answer, error) {
	if _, err := s.getPeers().WithDelegation(request.Target); err != nil {
		return nil, newArgumentError("%w", err)
	}
	ctx, cancel := withTimeShare(ctx, 0.9)
	defer cancel()
	nodes := container.ConvertSlice(request.Target.DelegatedNodeIds, func(id uint32) ident.NodeID { return ident.NodeID(id) })
	return s.forwardRecoveryStep(ctx, nodes, request.Step), nil
}

func (s *Server) runOwnStep(ctx context.Context, request *adminv1.RunRecoveryStepRequest) ([]recovery.Answer, error) {
	step, err := fanout.DecodeStep(request.Step)
	if err != nil {
		return nil, newArgumentError("decode step: %w", err)
	}
	if step.Freezes || step.Plan != nil {
		s.interruptExport()
	}
	report, err := s.runRecoveryStep(ctx, step)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	answers := []recovery.Answer{{Report: report}}
	recovery.MergeReports(answers)
	return answers, nil
}
