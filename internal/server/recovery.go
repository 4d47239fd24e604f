package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/server/replicastatus"
	"github.com/galloway-freight/fencetx/internal/storage"
)

const (
	maxConcurrentRecoverySteps = 512
	// lostNodeTimeout bounds the wait for a node in --lost, which only a prompt answer shows to be usable.
	lostNodeTimeout = 5 * time.Second
)

func (a adminService) Recover(ctx context.Context, call *connect.Request[adminv1.RecoverRequest],
) (*connect.Response[adminv1.RecoverResponse], error) {
	layout := a.server.GetTopology()
	request, err := parseRecoverRequest(layout, call.Msg)
	if err != nil {
		return nil, newArgumentError("%w", err)
	}
	previous := a.server.lifecycle.GetState().Generation.Counter
	result, err := recovery.Run(layout, request, func(nodes []ident.NodeID, step recovery.Step) []recovery.Answer {
		return a.server.broadcastRecoveryStep(ctx, nodes, request.Lost, step)
	})
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	response := replicastatus.ConvertRecovery(layout, result)
	if response.IsApplied && !response.MayLoseCommits {
		a.server.resumeTokensAfterRecovery(ctx, previous)
	}
	return connect.NewResponse(response), nil
}

func parseRecoverRequest(layout *topology.Topology, message *adminv1.RecoverRequest) (recovery.Request, error) {
	request := recovery.Request{AcceptsLoss: message.AcceptLoss, AllowsApply: message.Apply}
	for _, name := range message.AcceptEmpty {
		group := layout.FindGroup(name)
		if group == nil {
			return request, fmt.Errorf("accept_empty names the unknown group %q", name)
		}
		request.EmptyGroups = append(request.EmptyGroups, group.ID)
	}
	var lostErr, fromErr error
	request.Lost, lostErr = findMemberIDs(layout, message.Lost)
	request.Preferred, fromErr = findMemberIDs(layout, message.From)
	return request, cmp.Or(lostErr, fromErr)
}

func findMemberIDs(layout *topology.Topology, names []string) (ids []ident.NodeID, err error) {
	for _, name := range names {
		node, err := layout.FindMember(name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, node.ID)
	}
	return ids, nil
}

// broadcastRecoveryStep is a recovery.Broadcast. The step gets half of the time that remains of ctx, so that the caller
// can still learn which node has not finished it.
func (s *Server) broadcastRecoveryStep(ctx context.Context, nodes, lost []ident.NodeID, step recovery.Step) []recovery.Answer {
	timeout := time.Duration(math.MaxInt64)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline) / 2
	}
	answers := make([]recovery.Answer, len(nodes))
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentRecoverySteps)
	for index, node := range nodes {
		requests.Go(func() error {
			answer, timeout := &answers[index], timeout
			if slices.Contains(lost, node) {
				timeout = min(timeout, lostNodeTimeout)
			}
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			startedAt := time.Now()
			answer.Report, answer.Err = s.sendRecoveryStep(ctx, node, step)
			// The node's own copy of the deadline is rounded down, and so may end first.
			if answer.Err != nil && time.Since(startedAt) >= timeout-timeout/10 {
				answer.Err = fmt.Errorf("it has not finished the step in %s; check its disk, and stop it or raise --timeout", timeout.Round(time.Second))
			}
			return nil
		})
	}
	_ = requests.Wait() // The answers have the errors.
	return answers
}

func (s *Server) sendRecoveryStep(ctx context.Context, node ident.NodeID, step recovery.Step) (report recovery.Report, err error) {
	// A step may read the node's whole log, so only this request has a timeout that detects a silent node.
	status, err := admin.FetchMemberStatus(ctx, s.getPeers(), node)
	if err != nil {
		return report, err
	}
	request := &adminv1.RunRecoveryStepRequest{Target: &adminv1.Target{ClusterId: status.ClusterId, Node: status.Name}}
	if request.Step, err = json.Marshal(step); err != nil {
		return report, err
	}
	response, err := s.newAdminClient(node).RunRecoveryStep(ctx, request)
	if err == nil {
		err = json.Unmarshal(response.Report, &report)
	}
	return report, err
}

func (a adminService) RunRecoveryStep(ctx context.Context, request *connect.Request[adminv1.RunRecoveryStepRequest],
) (*connect.Response[adminv1.RunRecoveryStepResponse], error) {
	if err := a.server.checkTarget(request.Msg.Target); err != nil {
		return nil, err
	}
	var step recovery.Step
	if err := json.Unmarshal(request.Msg.Step, &step); err != nil {
		return nil, newArgumentError("decode step: %w", err)
	}
	if step.Freezes || step.Plan != nil {
		a.server.interruptExport()
	}
	report, err := a.server.runRecoveryStep(ctx, step)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	encoded, err := json.Marshal(report)
	return connect.NewResponse(&adminv1.RunRecoveryStepResponse{Report: encoded}), err
}

// runRecoveryStep returns from a plan once the node has started its engine in that generation.
func (s *Server) runRecoveryStep(ctx context.Context, step recovery.Step) (recovery.Report, error) {
	run, previous := s.run.Load(), s.lifecycle.GetState().Generation
	report, err := engine.RecoveryNode{
		Config: s.engineConfig, Engine: run.engine, Cache: &s.reportCache,
		Freeze:      func() error { return s.Freeze(ctx) },
		WithStorage: func(use func(storage.Log, storage.Store) error) error { return s.WithStorage(ctx, use) },
	}.RunStep(step)
	// Another command's plan is restarting the engine, which must not make the node count as silent.
	if errors.Is(err, engine.ErrRestartRequired) && s.waitForRestart(ctx, run) == nil && s.run.Load() != run {
		return s.runRecoveryStep(ctx, step)
	}
	if err != nil || step.Plan == nil || step.Plan.Generation == previous {
		return report, err
	}
	s.logger.Warn("applied the plan of a forced recovery", "generation", step.Plan.Generation.String())
	return report, s.waitForRestart(ctx, run)
}

// waitForRestart returns once run has ended, and the next engine runs unless the node is shutting down.
func (s *Server) waitForRestart(ctx context.Context, run *engineRun) error {
	select {
	case <-run.ctx.Done():
	case <-ctx.Done():
	}
	// restartEngine holds the mutex until the next engine runs.
	if err := s.lockStorage(ctx); err != nil {
		return err
	}
	s.unlockStorage()
	return nil
}
