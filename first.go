package fencetx

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// CallFirst runs calls in parallel, keeps the first one that succeeds, and returns its index and its output. The others
// are cancelled and never commit, also if they succeed. Neither CallFirst nor the commit waits for a slow or unreachable one.
//
// If all fail, the error is the first retryable one in the order of calls, or else that of calls[0]. If one has an invalid
// target or input, none runs. After any error index is -1, no call's writes remain, and tx may continue.
//
// The calls are siblings, so one that needs a lock of another waits for it. Access shared records before or after
// CallFirst, or with Add.
//
// It takes two levels of nesting, and all inputs count as one toward MaxPayloadBytes. The options apply to each
// alternative.
func (p *Procedure[In, Out]) CallFirst(ctx context.Context, tx *Tx, calls []Call[In], options ...CallOption) (index int, output Out, err error) {
	arguments, err := p.encodeAlternatives(tx, calls, applyOptions(options))
	target := &selectionTarget[Out]{outputTarget: outputTarget[Out]{procedure: p}}
	if err == nil {
		_, err = tx.executor.RunCall(ctx, nodeapi.Call{HasAlternatives: true, Arguments: arguments, Decoder: target})
	}
	if err != nil {
		return -1, output, err
	}
	return target.index, target.output, nil
}

func (p *Procedure[In, Out]) encodeAlternatives(tx *Tx, calls []Call[In], settings callSettings) ([]byte, error) {
	alternatives := make([]protocol.Alternative, len(calls))
	for index := range calls {
		call, err := p.encodeCall(tx, calls[index].At, &calls[index].Input, settings, nil)
		if err != nil {
			return nil, err
		}
		alternatives[index] = call.GetAlternative()
	}
	arguments, err := protocol.EncodeAlternatives(alternatives)
	if err != nil {
		return nil, err
	}
	return arguments, nil
}

// selectionTarget receives the result of CallFirst before it is accepted.
type selectionTarget[Out any] struct {
	outputTarget[Out]
	index int
}

// DecodeOutput implements nodeapi.Decoder.
func (t *selectionTarget[Out]) DecodeOutput(result []byte) error {
	index, output := protocol.DecodeSelection(result)
	t.index = int(index)
	return t.outputTarget.DecodeOutput(output)
}
