package fencetx

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/hosting"
)

// Future is a subtransaction that runs in parallel with its parent.
//
// A parent that succeeds first waits for its unfinished Futures, and fails if one on which it never
// called Wait or Cancel has failed. A parent that fails cancels them.
type Future[Out any] struct {
	child hosting.Child
	// decoder is nil for a child without an output.
	decoder outputDecoder[Out]
}

type outputDecoder[Out any] interface {
	decodeOutput(result []byte, output *Out) error
}

// Wait returns the subtransaction's output. After an error its writes are undone. If ctx ends first,
// Wait cancels the subtransaction.
func (f *Future[Out]) Wait(ctx context.Context) (Out, error) {
	var output Out
	result, err := f.child.Wait(ctx)
	if err == nil && f.decoder != nil {
		err = f.decoder.decodeOutput(result, &output)
	}
	return output, err
}

// Cancel aborts the subtransaction unless it has already finished. Wait reports which happened.
func (f *Future[Out]) Cancel() { f.child.Cancel() }
