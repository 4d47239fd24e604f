package fencetx

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
)

// Future is a subtransaction that runs in parallel with its parent.
//
// Its writes belong to its parent once it is accepted: when Wait returns its output, when the parent's function
// returns nil, or when a relative needs one of its locks. A parent that returns nil first waits for its
// Futures, and fails if one has failed on which it called neither Wait nor Cancel. The end of a context makes a
// Future fail, and is no substitute for either call. A parent that fails cancels its Futures.
type Future[Out any] struct {
	child nodeapi.Child
	// procedure is nil for a child without an output.
	procedure outputDecoder[Out]
}

type outputDecoder[Out any] interface {
	decodeOutput(result []byte, output *Out) error
}

// outputTarget receives the output of one call before the call is accepted.
type outputTarget[Out any] struct {
	procedure outputDecoder[Out]
	output    Out
}

// DecodeOutput implements nodeapi.Decoder.
func (t *outputTarget[Out]) DecodeOutput(result []byte) error {
	return t.procedure.decodeOutput(result, &t.output)
}

// getResult returns the zero Out with an error, because the output may be that of a call which was undone.
func (t *outputTarget[Out]) getResult(err error) (output Out, _ error) {
	if err == nil {
		output = t.output
	}
	return output, err
}

// Wait returns the subtransaction's output. After an error none of its writes can commit. If ctx ends first,
// the subtransaction fails.
func (f *Future[Out]) Wait(ctx context.Context) (Out, error) {
	target := &outputTarget[Out]{procedure: f.procedure}
	var decoder nodeapi.Decoder
	if f.procedure != nil {
		decoder = target
	}
	_, err := f.child.WaitAndDecode(ctx, decoder)
	return target.getResult(err)
}

// Cancel undoes the subtransaction, also if it has finished, unless it has been accepted. In that case Wait
// reports its success, and a parent that does not call Wait fails.
//
// Give a call that you may cancel WithTimeout, or the loss of its node before Cancel aborts the transaction.
func (f *Future[Out]) Cancel() { f.child.Cancel() }
