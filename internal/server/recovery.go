package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/server/replicastatus"
	"github.com/galloway-freight/fencetx/internal/storage"
)

func (a adminService) Recover(ctx context.Context, call *connect.Request[adminv1.RecoverRequest],
) (*connect.Response[adminv1.RecoverResponse], error) {
	layout := a.server.GetTopology()
	request, err := parseRecoverRequest(layout, call.Msg)
	if err != nil {
		return nil, newArgumentError("%w", err)
	}
	if caller := auth.GetCaller(ctx); caller.HasClusterToken() && (request.AllowsApply || request.AcceptsLoss) {
		return nil, newArgumentError("a recovery suspends the cluster's tokens, which would end this command and leave nodes frozen; "+
			"use an operator's token of the clients file instead of that of %q", caller.Name)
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
	report.IsOutOfSpace = s.directory.Space.IsWaiting()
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
