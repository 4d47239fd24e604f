package fencetx

import (
	"cmp"
	"context"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// MaxSequenceLength is the maximum number of steps of a sequence.
const MaxSequenceLength = protocol.MaxSequenceLength

// ContinueSequence makes the next operation that is queued follow the previous one, which must be at the same shard.
// It needs the Tx of a procedure.
//
// A sequence is one call and one subtransaction, whose steps run in order. ErrNotFound, ErrOutOfBounds, ErrSkipped
// and a conflict under NoWait or Required are results of single steps. Any other error undoes the sequence, and each step has it.
// One that describes a record stays with the step or fallback that caused it, and the others have the reason "sequence_undone".
func (b *Batch) ContinueSequence() { b.continuesSequence = true }

// QueueFallback adds a step to the sequence of the previous one, which must be a QueueInsert, and ends that sequence.
// The insert's shard calls the procedure only if the record had another value or was skipped, so the fallback takes
// no round trip to the caller. Otherwise GetOutput returns a zero Out. It encodes *input before it returns.
func (p *Procedure[In, Out]) QueueFallback(batch *Batch, input *In) {
	last := len(batch.inserts) - 1
	if last < 0 || batch.inserts[last].index != len(batch.steps)-1 {
		batch.queueCall(nodeapi.Call{Procedure: p.name}, batch.newSequenceError("does not follow an insert"))
		return
	}
	call := &batch.calls[len(batch.calls)-1]
	arguments, err := p.input.encode(append(call.Arguments, protocol.FallbackMarker), input)
	batch.extendSequence(call.Shard, arguments, p.checkPayload("input", len(arguments), err))
	call.Procedure = p.name
}

// extendSequence adds a step at shard to the last call. arguments has those of that call and of the step.
func (b *Batch) extendSequence(shard ident.GroupID, arguments []byte, err error) {
	callIndex := int32(len(b.calls) - 1)
	call := &b.calls[callIndex]
	switch _, isInProcedure := b.tx.executor.(nodeapi.ProcedureExecutor); {
	case err != nil:
	case !isInProcedure:
		err = b.newSequenceError("is not in a procedure")
	case call.Procedure != "" || call.Shard != shard:
		err = b.newSequenceError("does not follow an operation at its shard")
	case len(b.steps) >= MaxSequenceLength && b.steps[len(b.steps)-MaxSequenceLength].callIndex == callIndex:
		err = b.newSequenceError("exceeds MaxSequenceLength")
	case len(arguments) > MaxPayloadBytes:
		err = b.newSequenceError("exceeds MaxPayloadBytes")
	}
	b.err, b.continuesSequence = cmp.Or(b.err, err), false
	b.steps = append(b.steps, batchStep{callIndex: callIndex, offset: int32(len(call.Arguments))})
	call.IsOperation, call.IsSequence, call.Arguments = false, true, arguments
}

func (b *Batch) newSequenceError(problem string) error {
	return txerror.New(CodeInvalidArgument, "step %d of the batch continues a sequence, but %s", len(b.steps), problem)
}

// splitResults replaces the result of each call, at the start of b.results, with those of its steps.
func (b *Batch) splitResults() {
	for end := len(b.steps); end > 0 && int(b.steps[end-1].callIndex) < end-1; {
		callIndex, first := b.steps[end-1].callIndex, end-1
		for b.steps[first].offset > 0 {
			first--
		}
		result := b.results[callIndex]
		r, isSplit := wire.Reader{Data: result.Output}, end-first > 1 && result.Err == nil
		for index := first; index < end; index++ {
			if isSplit {
				result = readStepResult(&r)
			}
			b.results[index] = result
			if !isSplit && end-first > 1 {
				b.results[index].Err = b.attributeError(index, result.Err)
			}
		}
		end = first
	}
}

// attributeError returns the error of the step at index after err has undone its sequence. It is no statement about
// the step's record, unless that step caused it.
func (b *Batch) attributeError(index int, err error) error {
	step, failure := b.steps[index], *txerror.Convert(err)
	encoded := b.calls[step.callIndex].Arguments[step.offset:]
	switch {
	case encoded[0] == protocol.FallbackMarker:
		return err
	case failure.Code == CodeNotFound || failure.Code == CodeOutOfBounds:
		failure.Code = CodeApplication
	case failure.Reason == protocol.ReasonSkipped, protocol.IsErrorOfOtherAdd(encoded, &failure):
	case failure.Reason == idfloor.ReasonExpired && failure != *idfloor.NewExpiredError(idfloor.ExtractUUID(protocol.GetOperationKey(encoded))):
	default:
		return err
	}
	failure.Reason, failure.Message = "sequence_undone", "another step has undone the sequence: "+failure.Message
	return &failure
}

func readStepResult(r *wire.Reader) nodeapi.Result {
	output, err := protocol.ReadStepResult(r)
	if err != nil {
		return nodeapi.Result{Err: err}
	}
	return nodeapi.Result{Output: output}
}

// getFallbackOutput is GetOutput for a QueueFallback.
func (p *Procedure[In, Out]) getFallbackOutput(batch *Batch, index int) (zero Out, _ error) {
	if err := batch.GetError(index); err != nil || batch.results[index].Output == nil {
		return zero, err
	}
	target := &outputTarget[Out]{procedure: p}
	err := target.DecodeOutput(batch.results[index].Output)
	if err != nil {
		// The sequence has been accepted, so its writes can be undone only with its parent's.
		batch.tx.executor.AddFailedChild(context.Background(), err)
	}
	return target.getResult(err)
}
