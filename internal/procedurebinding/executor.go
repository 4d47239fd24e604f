package procedurebinding

import (
	"context"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/server/scheduler/goroutine"
	"github.com/galloway-freight/fencetx/txerror"
)

// activityReference is an *activity.Activity or an *activity.Reference.
type activityReference interface {
	Access(ctx context.Context, shard ident.GroupID, operation protocol.Operation) (protocol.Value, error)
	PinActivity() *activity.Activity
}

// activityExecutor runs the operations of a procedure's Tx in the engine of its node.
type activityExecutor[R activityReference] struct{ reference R }

func newActivityTx[R activityReference](reference R, layout *topology.Topology) fencetx.Tx {
	return library.NewTx(activityExecutor[R]{reference}, layout)
}

func (e activityExecutor[R]) AccessRecord(ctx context.Context, shard ident.GroupID, operation protocol.Operation) (protocol.Value, error) {
	return e.reference.Access(ctx, shard, operation)
}

func (e activityExecutor[R]) RunCall(ctx context.Context, call nodeapi.Call) ([]byte, error) {
	return e.reference.PinActivity().RunCall(ctx, call)
}

func (e activityExecutor[R]) StartCall(ctx context.Context, call nodeapi.Call) nodeapi.Child {
	return e.reference.PinActivity().StartCallContext(ctx, call)
}

func (e activityExecutor[R]) RunCalls(ctx context.Context, calls []nodeapi.Call, results []nodeapi.Result) {
	e.reference.PinActivity().RunCalls(ctx, calls, results)
}

func (e activityExecutor[R]) RecordError(replacement *protocol.Replacement, err *txerror.Error) error {
	if !e.reference.PinActivity().IsOneShotRoot() {
		return err
	}
	return e.reference.PinActivity().SetFinalAnswer(activity.FinalAnswer{Replacement: replacement, Err: err})
}

func (e activityExecutor[R]) IsOneShotRoot() bool { return e.reference.PinActivity().IsOneShotRoot() }

func (e activityExecutor[R]) GetSnapshotActivity() nodeapi.Activity {
	if !e.reference.PinActivity().IsSnapshot() {
		return nil
	}
	return activity.Builtin{Activity: e.reference.PinActivity()}
}

// childFrame gives the values of a local child, which all escape to the heap, a single allocation.
type childFrame struct {
	parent *activity.Activity
	ctx    context.Context
	body   func(context.Context, *fencetx.Tx) error
	layout *topology.Topology
	tx     fencetx.Tx
	err    error
	// labels are those of the goroutine that has called StartChild. They name the procedure in a crash.
	labels goroutine.Labels
}

func (e activityExecutor[R]) RunChild(ctx context.Context, layout *topology.Topology, body func(context.Context, *fencetx.Tx) error) error {
	frame := &childFrame{parent: e.reference.PinActivity(), ctx: activity.UnwrapContext(ctx), body: body, layout: layout}
	_, err := frame.parent.RunChildContext(ctx, frame.runBody)
	// The engine keeps only the fields of an Error, but the caller may look for its own error types.
	if frame.err != nil && err != nil && *txerror.Convert(frame.err) == *txerror.Convert(err) {
		return frame.err
	}
	return err
}

func (e activityExecutor[R]) StartChild(ctx context.Context, layout *topology.Topology, body func(context.Context, *fencetx.Tx) error) nodeapi.Child {
	frame := &childFrame{parent: e.reference.PinActivity(), ctx: activity.UnwrapContext(ctx), body: body, layout: layout, labels: goroutine.GetLabels()}
	return frame.parent.StartChildContext(ctx, frame.runLabeledBody)
}

func (f *childFrame) runLabeledBody(a *activity.Activity) ([]byte, error) {
	defer goroutine.SetLabels(goroutine.GetLabels())
	goroutine.SetLabels(f.labels)
	return f.runBody(a)
}

// runBody runs f.body in the child a, with a context that has the values of f.ctx and ends with f.ctx or a.
func (f *childFrame) runBody(a *activity.Activity) ([]byte, error) {
	ctx := a.GetContext()
	if f.ctx != f.parent.GetContext() {
		values := context.WithValue(context.WithValue(f.ctx, protocol.CallerKey{}, a.GetClient()), nodeapi.TransactionKey{}, true)
		// The children of a may outlive its body, so only the end of a releases the merged context.
		ctx, _ = nodeapi.MergeContexts(values, ctx)
	}
	f.tx = newActivityTx(a, f.layout)
	f.err = txerror.ReplaceNilPointer(f.body(ctx, &f.tx))
	return nil, f.err
}

func (e activityExecutor[R]) AddFailedChild(_ context.Context, err error) nodeapi.Child {
	return e.reference.PinActivity().AddFailedChild(err)
}

func (e activityExecutor[R]) FailRequirement(context.Context) error {
	e.reference.PinActivity().FailRequirement()
	return nil
}

func (e activityExecutor[R]) EmitEvent(ctx context.Context, event []byte) error {
	return e.reference.PinActivity().EmitEvent(ctx, event)
}
