package nodeapi

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// Executor runs the operations of a transaction: an activity in a node, or a session in a client.
// Tx is always fencetx.Tx.
type Executor[Tx any] interface {
	AccessRecord(ctx context.Context, shard ident.GroupID, operation protocol.Operation) (protocol.Value, error)
	RunCall(ctx context.Context, call Call) ([]byte, error)
	StartCall(ctx context.Context, call Call) Child
	// RunCalls runs calls in parallel and fills results, which has a zero element for each.
	RunCalls(ctx context.Context, calls []Call, results []Result)
	RunChild(ctx context.Context, layout *topology.Topology, body func(context.Context, *Tx) error) error
	StartChild(ctx context.Context, layout *topology.Topology, body func(context.Context, *Tx) error) Child
	// AddFailedChild returns a child that has failed with err, which the transaction therefore cannot ignore.
	AddFailedChild(ctx context.Context, err error) Child
	// FailRequirement prevents the commit after a required operation has failed, perhaps before it reached a node.
	// It returns an unknown outcome if the transaction may commit nevertheless.
	FailRequirement(ctx context.Context) error
	// EmitEvent does not retain event, a valid result of changefeed.PutEvent.
	EmitEvent(ctx context.Context, event []byte) error
}

// ProcedureExecutor has the methods that only the Executor of a procedure implements.
type ProcedureExecutor interface {
	// RecordError returns nil if it has made err the final answer of a one-shot transaction. replacement may be nil.
	RecordError(replacement *protocol.Replacement, err *txerror.Error) error
	IsOneShotRoot() bool
	// GetSnapshotActivity returns nil outside a snapshot transaction.
	GetSnapshotActivity() Activity
}

// Child is a running or finished subtransaction.
type Child interface {
	Wait(ctx context.Context) ([]byte, error)
	// WaitAndDecode accepts the child only if decoder, unless nil, takes its output.
	WaitAndDecode(ctx context.Context, decoder Decoder) ([]byte, error)
	Cancel()
}

// Call describes a child activity that runs a registered procedure or one operation.
type Call struct {
	// Shard is where the child runs. With 0 it is a local child, and Timeout and IsLongRunning have no effect.
	Shard ident.GroupID
	// IsOperation reports that Arguments is the result of protocol.PutOperation. Shard must not be 0.
	IsOperation bool
	// IsSequence reports that Arguments and Procedure are those of a protocol.CallSequence. Shard must not be 0.
	IsSequence bool
	// HasAlternatives reports that Arguments is the result of protocol.EncodeAlternatives, and the output that of
	// protocol.EncodeSelection. Of the other fields only Decoder and Timeout apply, which bounds each alternative.
	HasAlternatives bool
	// IsLongRunning lets the call outlast one deadline.
	IsLongRunning bool
	// OmitsCaller runs a procedure's call without the transaction's caller.
	OmitsCaller bool
	Procedure   string
	// Arguments is kept by the runtime.
	Arguments []byte
	// Timeout, if not 0, bounds the call and lets the parent outlive its loss. Without it a lost call
	// aborts the transaction at once, because the parent could learn of the failure only at the quiesce time.
	Timeout time.Duration
	// Decoder, unless nil, must take the output before RunCall or RunCalls accepts the call.
	Decoder Decoder
}

// GetAlternative converts the call of a procedure.
func (c *Call) GetAlternative() protocol.Alternative {
	return protocol.Alternative{Shard: c.Shard, Procedure: c.Procedure, Arguments: c.Arguments, Timeout: c.Timeout, IsLongRunning: c.IsLongRunning}
}

// Result is the outcome of one call of RunCalls.
type Result struct {
	Output []byte
	Err    error
}

// Decoder converts the output of a call. It is user code.
type Decoder interface{ DecodeOutput(output []byte) error }
