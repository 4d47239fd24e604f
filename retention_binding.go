package fencetx

import (
	"context"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/retention"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

// This file connects package retention, which cannot import this one, to Procedure, Tx and Client.

var (
	raiseFloorProcedure   = newProcedure[*rpc.RaiseFloorRequest, *rpc.RaiseFloorResponse](protocol.RaiseFloorProcedure)
	listFinishedProcedure = newProcedure[*rpc.ListFinishedRequest, *rpc.ListFinishedResponse](protocol.ListFinishedProcedure)
	freeFinishedProcedure = newProcedure[*rpc.FreeFinishedRequest, *rpc.FreeFinishedResponse](protocol.FreeFinishedProcedure)
	setReceiptsProcedure  = newProcedure[retention.ReceiptChange, struct{}](protocol.SetReceiptsProcedure)
	freeBatchProcedure    = newProcedure[retention.BatchRequest, *rpc.FreeFinishedResponse](protocol.FreeBatchProcedure)
	raiseAtShardProcedure = newProcedure[retention.FloorChange, struct{}](reservedPrefix + "raise_floor_at_shard")
	freeAtShardProcedure  = newProcedure[*rpc.FreeFinishedRequest, *rpc.FreeFinishedResponse](reservedPrefix + "free_at_shard")
	// freeFirstAtShardProcedure requires that no other attempt at its request has committed, or ever will.
	freeFirstAtShardProcedure = newProcedure[*rpc.FreeFinishedRequest, *rpc.FreeFinishedResponse](reservedPrefix + "free_first_at_shard")
)

func registerRetentionProcedures(registry *Registry, rules retention.Rules) {
	raiseFloorProcedure.Register(registry, bindRetentionBody(rules.RaiseFloor))
	raiseAtShardProcedure.Register(registry, bindRetentionBody(retention.RaiseFloorAtShard))
	listFinishedProcedure.Register(registry, bindRetentionBody(rules.ListFinished))
	freeFinishedProcedure.Register(registry, bindRetentionBody(rules.FreeFinished))
	setReceiptsProcedure.Register(registry, bindRetentionBody(rules.SetReceipts))
	freeBatchProcedure.Register(registry, bindRetentionBody(rules.FreeBatch))
	for _, isOnlyAttempt := range []bool{false, true} {
		selectFreeProcedure(isOnlyAttempt).Register(registry,
			func(ctx context.Context, tx *Tx, request *rpc.FreeFinishedRequest) (*rpc.FreeFinishedResponse, error) {
				return rules.FreeAtShard(ctx, retentionTx{tx}, request, isOnlyAttempt)
			})
	}
}

func selectFreeProcedure(isOnlyAttempt bool) *Procedure[*rpc.FreeFinishedRequest, *rpc.FreeFinishedResponse] {
	if isOnlyAttempt {
		return freeFirstAtShardProcedure
	}
	return freeAtShardProcedure
}

func bindRetentionBody[In, Out any](body func(context.Context, retention.Transaction, In) (Out, error)) func(context.Context, *Tx, In) (Out, error) {
	return func(ctx context.Context, tx *Tx, input In) (Out, error) { return body(ctx, retentionTx{tx}, input) }
}

func (c *Client) getRetentionCluster() retention.Cluster {
	return retention.Cluster{
		Backup:       c.getBackupCluster(nil),
		RaiseFloor:   bindOperatorRun(c, raiseFloorProcedure),
		ListFinished: bindOperatorRun(c, listFinishedProcedure, WithSnapshot()),
		FreeTokens:   bindOperatorRun(c, freeFinishedProcedure),
		SetReceipts:  bindOperatorRun(c, setReceiptsProcedure),
		FreeBatch:    bindOperatorRun(c, freeBatchProcedure),
	}
}

// bindOperatorRun returns a function that runs an idempotent built-in procedure, with retries for operatorTimeout.
func bindOperatorRun[In, Out any](c *Client, procedure *Procedure[In, Out], options ...RunOption) func(context.Context, In) (Out, error) {
	options = append(options, WithIdempotent())
	return func(ctx context.Context, input In) (Out, error) {
		ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
		defer cancel()
		return procedure.Run(ctx, c, input, options...)
	}
}

func (r RetentionRule) convertToInternal() *retention.Rule {
	rule := &retention.Rule{Name: r.Name, Prefix: r.Prefix, AtSites: r.AtSites, IsArchived: r.IsArchived, IsTombstone: r.IsTombstone}
	if r.Select != nil {
		rule.Select = func(ctx context.Context, tx retention.Transaction, criteria retention.Criteria, candidates []retention.Candidate) error {
			return updateCandidates(candidates, func(converted []Candidate) error {
				return r.Select(ctx, tx.(retentionTx).tx, Criteria(criteria), converted)
			})
		}
	}
	if r.Release != nil {
		rule.Release = func(ctx context.Context, tx retention.Transaction, candidates []retention.Candidate) error {
			return updateCandidates(candidates, func(converted []Candidate) error { return r.Release(ctx, tx.(retentionTx).tx, converted) })
		}
	}
	return rule
}

// updateCandidates passes candidates to update as the public type, and copies its changes back.
func updateCandidates(candidates []retention.Candidate, update func([]Candidate) error) error {
	converted := slices.Grow([]Candidate(nil), len(candidates))
	for _, candidate := range candidates {
		converted = append(converted, Candidate(candidate))
	}
	err := update(converted)
	for index, candidate := range converted {
		candidates[index] = retention.Candidate(candidate)
	}
	return err
}

// retentionTx implements retention.Transaction.
type retentionTx struct{ tx *Tx }

func (r retentionTx) GetLayout() *topology.Topology { return r.tx.layout }

func (r retentionTx) GetClusterTime(ctx context.Context) (earliest, latest time.Time, err error) {
	now, err := r.tx.GetClusterTime(ctx)
	return now.Earliest, now.Latest, err
}

func (r retentionTx) AccessRecord(ctx context.Context, shard ident.GroupID, operation protocol.Operation) (protocol.Value, error) {
	return r.tx.executor.AccessRecord(ctx, shard, operation)
}

func (r retentionTx) RunCall(ctx context.Context, call nodeapi.Call) ([]byte, error) {
	return r.tx.executor.RunCall(ctx, call)
}

func (r retentionTx) ConfirmKeyError(site string, err error) error {
	return r.tx.confirmKeyError(site, err)
}

func (r retentionTx) FindExpiredKeys(ctx context.Context, keys []protocol.Key) ([]bool, error) {
	return r.tx.findExpiredKeys(ctx, keys)
}

func (r retentionTx) RunChildren(ctx context.Context, count int, body func(context.Context, retention.Transaction, int) error) error {
	var children []*Future[struct{}]
	for index := range count {
		children = append(children, r.tx.StartChild(ctx, func(ctx context.Context, tx *Tx) error { return body(ctx, retentionTx{tx}, index) }))
	}
	for _, child := range children {
		if _, err := child.Wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r retentionTx) CallRaiseFloorAtShards(ctx context.Context, calls []retention.Call[retention.FloorChange]) error {
	_, err := callRetentionShards(ctx, r.tx, raiseAtShardProcedure, calls)
	return err
}

func (r retentionTx) CallFreeAtShards(
	ctx context.Context, calls []retention.Call[*rpc.FreeFinishedRequest], isOnlyAttempt bool,
) ([]*rpc.FreeFinishedResponse, error) {
	return callRetentionShards(ctx, r.tx, selectFreeProcedure(isOnlyAttempt), calls)
}

func callRetentionShards[In, Out any](ctx context.Context, tx *Tx, procedure *Procedure[In, Out], calls []retention.Call[In]) ([]Out, error) {
	converted := container.ConvertSlice(calls, func(call retention.Call[In]) Call[In] {
		return Call[In]{At: Key{Site: call.Site, Name: call.Name}, Input: call.Input}
	})
	var outputs []Out
	for _, result := range procedure.CallAll(ctx, tx, converted) {
		if result.Err != nil {
			return nil, result.Err
		}
		outputs = append(outputs, result.Output)
	}
	return outputs, nil
}
