package fencetx

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/txerror"
)

// reservedPrefix starts the names of the built-in procedures.
const reservedPrefix = "fencetx."

// initialPayloadBytes is the buffer size that fits a small input or output without reallocation.
const initialPayloadBytes = 64

// Procedure declares the name, input type and output type of a procedure. Nodes implement it with
// Register; callers need only the declaration. It is safe for concurrent use.
type Procedure[In, Out any] struct {
	name   string
	input  codec[In]
	output codec[Out]
	// runFrames has values of *runFrame[In], and inputs those of *In.
	runFrames, inputs *sync.Pool
}

// NewProcedure declares a procedure, usually as a package-level variable. It panics if name is empty,
// longer than MaxKeyBytes or starts with "fencetx.".
//
// Each of In and Out uses the first encoding that applies:
//   - struct{} is empty as an input and {} as an output, and []byte is itself;
//   - encoding.BinaryAppender with encoding.BinaryUnmarshaler, which is the fastest. UnmarshalBinary
//     must neither modify nor retain its argument;
//   - protobuf, for a proto.Message;
//   - encoding/json. A method CheckJSON(data []byte) error of the type's pointer may refuse the text, in
//     which an omitted member differs from a zero.
//
// A value arrives unchanged, or the call fails and names the field. The receiver ignores a field that it lacks
// only if that field is zero.
//
// Unless a value has only structs, slices, pointers, strings, numbers and booleans without methods, the sender decodes
// what it has encoded, and refuses any difference. It also refuses a nil pointer with the binary or protobuf encoding.
// These are no differences:
//
//   - a field tagged json:"-", in any encoding. Tag an unexported cache in that way;
//   - an empty slice or map for a nil one or the reverse, and the text null for a nil json.RawMessage;
//   - a value that the method Equal or Cmp of a type with its own encoding reports as equal, a time with the same
//     instant, and a big.Float with the same decimal digits;
//   - in an any, a float64 with the same digits for a number, but for no integer above 2^53, a []any for a list, a
//     map[string]any for a map or a struct, and the target for a pointer.
//
// A type that Go can only encode is not compared. It suits an output for other languages, and a Go receiver refuses it.
//
// The receiver refuses:
//
//   - a repeated field, and an unknown field that is not zero. Zero is null, false, 0, "", [], the zero time, an object
//     of those, or an unset protobuf field. Tag an added field omitzero if its zero value has another encoding;
//   - null for a number, a boolean or an element that cannot be nil. A string or struct field that is null is zero;
//   - an array of another length, two spellings of one map key, an integer that its field would round or truncate, and a field that
//     the UnmarshalJSON of an embedded type drops.
func NewProcedure[In, Out any](name string) *Procedure[In, Out] {
	if err := keyspace.CheckName("procedure name", name); err != nil {
		panic("fencetx: " + err.Error())
	}
	if strings.HasPrefix(name, reservedPrefix) {
		panic(fmt.Sprintf("fencetx: procedure name %q has the reserved prefix %q", name, reservedPrefix))
	}
	return newProcedure[In, Out](name)
}

// newProcedure also declares a built-in procedure.
func newProcedure[In, Out any](name string) *Procedure[In, Out] {
	return &Procedure[In, Out]{name: name, input: newCodec[In](), output: newOutputCodec[Out](),
		runFrames: &sync.Pool{New: func() any { return new(runFrame[In]) }},
		inputs:    &sync.Pool{New: func() any { return new(In) }}}
}

// GetName returns the procedure's name.
func (p *Procedure[In, Out]) GetName() string { return p.name }

// RegisterPublic is Register for a procedure that network clients may call too. body must validate its
// input and leave the application's records consistent, because a client can commit after any call.
func (p *Procedure[In, Out]) RegisterPublic(registry *Registry, body func(ctx context.Context, tx *Tx, input In) (Out, error)) {
	p.Register(registry, body)
	registry.policy.IsPublic[p.name] = true
}

// Register adds the implementation of an internal procedure to registry: other procedures and the node's
// own Client may call it, but network clients may not. It panics if the name is registered.
//
// If body returns an error or panics, its writes are undone and the caller receives an *Error. ctx
// is cancelled when the activity is aborted or expires; context.Cause returns the *Error.
func (p *Procedure[In, Out]) Register(registry *Registry, body func(ctx context.Context, tx *Tx, input In) (Out, error)) {
	handle := func(ctx context.Context, tx Tx, arguments []byte) ([]byte, error) {
		// All three escape to the heap, so they share one allocation.
		frame := &struct {
			tx     Tx
			input  In
			output Out
		}{tx: tx}
		err := p.input.decode(arguments, &frame.input)
		if err != nil {
			return nil, txerror.New(CodeInvalidArgument, "input of procedure %q is malformed: %v", p.name, err)
		}
		if frame.output, err = body(ctx, &frame.tx, frame.input); err != nil {
			return nil, frame.tx.applyRecordedError(err)
		}
		result, err := p.output.encode(nil, &frame.output)
		return result, p.checkPayload("output", len(result), err)
	}
	registry.addHandler(p.name, nodeapi.Procedure[Tx]{Handle: handle, Canonicalize: p.input.canonicalize, EstimateMemory: p.input.estimateMemory})
}

// Call runs the procedure as a subtransaction of tx, at the shard that owns at, and waits for its
// output. After an error its writes are undone, and tx may continue.
func (p *Procedure[In, Out]) Call(ctx context.Context, tx *Tx, at Key, input In, options ...CallOption) (Out, error) {
	frame := &callFrame[In, Out]{input: input}
	call, err := p.encodeCall(tx, at, &frame.input, applyOptions(options), frame.buffer[:0])
	if err == nil {
		frame.procedure, call.Decoder = p, &frame.outputTarget
		_, err = tx.executor.RunCall(ctx, call)
	}
	return frame.getResult(err)
}

// callFrame gives the values of one call, which all escape to the heap, a single allocation.
type callFrame[In, Out any] struct {
	input In
	outputTarget[Out]
	buffer [initialPayloadBytes]byte
}

// Start is Call without the wait. If ctx ends before the call has finished, the call fails.
func (p *Procedure[In, Out]) Start(ctx context.Context, tx *Tx, at Key, input In, options ...CallOption) *Future[Out] {
	// The encoder's argument escapes to the heap.
	pooled := p.inputs.Get().(*In)
	*pooled = input
	call, err := p.encodeCall(tx, at, pooled, applyOptions(options), nil)
	var zero In
	*pooled = zero
	p.inputs.Put(pooled)
	if err != nil {
		return &Future[Out]{child: tx.executor.AddFailedChild(ctx, err)}
	}
	return &Future[Out]{child: tx.executor.StartCall(ctx, call), procedure: p}
}

// Call is one call of Procedure.CallAll.
type Call[In any] struct {
	At    Key
	Input In
}

// Result is the result of one call of Procedure.CallAll.
type Result[Out any] struct {
	Output Out
	Err    error
}

// CallAll runs calls in parallel, waits for all of them, and returns their results in the same order.
// Each succeeds or fails by itself, but if one has an invalid target or input, none runs and every
// result has that error. A Batch does the same for several procedures and for single records.
func (p *Procedure[In, Out]) CallAll(ctx context.Context, tx *Tx, calls []Call[In], options ...CallOption) []Result[Out] {
	batch := Batch{tx: tx, calls: make([]nodeapi.Call, 0, len(calls)), steps: make([]batchStep, 0, len(calls))}
	for index := range calls {
		p.Queue(&batch, calls[index].At, &calls[index].Input, options...)
	}
	batch.Run(ctx)
	results := make([]Result[Out], len(calls))
	for index := range results {
		results[index].Output, results[index].Err = p.GetOutput(&batch, index)
	}
	return results
}

// encodeCall returns a call whose arguments it has appended to the empty buffer.
func (p *Procedure[In, Out]) encodeCall(tx *Tx, at Key, input *In, settings callSettings, buffer []byte) (nodeapi.Call, error) {
	if settings.timeout < 0 {
		return nodeapi.Call{}, txerror.New(CodeInvalidArgument, "WithTimeout: timeout %s is negative", settings.timeout)
	}
	shard, err := keyspace.LocateCall(tx.layout, at.Site, at.Affinity, at.Name)
	if err != nil {
		return nodeapi.Call{}, tx.confirmKeyError(at.Site, err)
	}
	if shard == 0 && settings.timeout > 0 {
		return nodeapi.Call{}, txerror.New(CodeInvalidArgument, "WithTimeout: timeout %s does not apply to a call at the zero Key; use a context", settings.timeout)
	}
	buffer, err = p.input.encode(buffer, input)
	length := len(buffer)
	call := nodeapi.Call{Shard: shard, Procedure: p.name, Arguments: buffer[:length:length], Timeout: settings.timeout, IsLongRunning: settings.isLongRunning,
		OmitsCaller: settings.omitsCaller}
	return call, p.checkPayload("input", length, err)
}

// checkPayload returns the error for an input or output that could not be encoded or is too long.
func (p *Procedure[In, Out]) checkPayload(field string, length int, encodeErr error) error {
	if encodeErr != nil {
		return txerror.New(CodeInvalidArgument, "%s of procedure %q cannot be encoded: %v", field, p.name, encodeErr)
	}
	if length > MaxPayloadBytes {
		return txerror.New(CodeInvalidArgument, "%s of procedure %q has %d bytes, above the limit %d", field, p.name, length, MaxPayloadBytes)
	}
	return nil
}

func (p *Procedure[In, Out]) decodeOutput(result []byte, output *Out) error {
	if err := p.output.decode(result, output); err != nil {
		return txerror.New(CodeInternal, "output of procedure %q cannot be decoded: %v", p.name, err)
	}
	return nil
}
