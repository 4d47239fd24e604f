package fencetx

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// activityExecutor runs the operations of a procedure's Tx in the engine of its node.
type activityExecutor struct{ activity *activity.Activity }

func newActivityTx(a *activity.Activity, layout *topology.Topology) Tx {
	return Tx{executor: activityExecutor{a}, layout: layout}
}

func (e activityExecutor) accessRecord(ctx context.Context, shard ident.GroupID, operation protocol.Operation) (protocol.Value, error) {
	return e.activity.Access(ctx, shard, operation)
}

func (e activityExecutor) runCall(ctx context.Context, call activity.Call) ([]byte, error) {
	return e.activity.StartCall(call).Wait(ctx)
}

func (e activityExecutor) startCall(ctx context.Context, call activity.Call) child {
	return e.bindContext(ctx, e.activity.StartCall(call))
}

func (e activityExecutor) runCalls(ctx context.Context, calls []activity.Call, results []activity.Result) {
	e.activity.RunCalls(ctx, calls, results)
}

func (e activityExecutor) runChild(ctx context.Context, layout *topology.Topology, body func(context.Context, *Tx) error) error {
	var bodyErr error
	_, err := e.activity.RunChild(func(a *activity.Activity) ([]byte, error) {
		bodyErr = e.runBody(ctx, a, layout, body)
		return nil, bodyErr
	})
	// The engine keeps only the fields of an Error, but the caller may look for its own error types.
	if bodyErr != nil && err != nil && *txerror.Convert(bodyErr) == *txerror.Convert(err) {
		return bodyErr
	}
	return err
}

func (e activityExecutor) startChild(ctx context.Context, layout *topology.Topology, body func(context.Context, *Tx) error) child {
	return e.bindContext(ctx, e.activity.StartChild(func(a *activity.Activity) ([]byte, error) {
		return nil, e.runBody(ctx, a, layout, body)
	}))
}

// runBody runs body in the child a, with a context that has the values of ctx and ends with ctx or a.
func (e activityExecutor) runBody(ctx context.Context, a *activity.Activity, layout *topology.Topology, body func(context.Context, *Tx) error) error {
	tx := newActivityTx(a, layout)
	if ctx == e.activity.GetContext() {
		return body(a.GetContext(), &tx)
	}
	bodyContext, cancel := mergeContexts(ctx, a.GetContext())
	defer cancel()
	return body(bodyContext, &tx)
}

// bindContext cancels child when ctx ends. The engine already does that for the activity's context.
func (e activityExecutor) bindContext(ctx context.Context, child *activity.Child) child {
	if ctx != e.activity.GetContext() {
		stop := context.AfterFunc(ctx, child.Cancel)
		context.AfterFunc(e.activity.GetContext(), func() { stop() })
	}
	return child
}
