package exchange

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxRequestBytes keeps a batch that ends with the request within MaxMessageBytes, above which a node ends the stream.
const maxRequestBytes = MaxMessageBytes - fullBatchBytes

// AddRequest queues request and returns its size, unless that is too large.
func (q *Queue) AddRequest(id uint64, request *protocol.Request) (byteCount int, err *txerror.Error) {
	q.addEntry(func(w *wire.Writer) {
		earlier := w.Data
		w.PutUint(id << 1)
		protocol.AppendRequest(w, request)
		if byteCount = len(w.Data) - len(earlier); byteCount > maxRequestBytes {
			w.Data, err = earlier, txerror.New(txerror.InvalidArgument, "the request has %d bytes, above the limit %d", byteCount, maxRequestBytes)
		}
	})
	return byteCount, err
}

// AddCancellation queues the cancellation of the request with the given id.
func (q *Queue) AddCancellation(id uint64) {
	q.addEntry(func(w *wire.Writer) { w.PutUint(id<<1 | 1) })
}

// AddResponse queues the response to the request with the given id.
func (q *Queue) AddResponse(id uint64, response *protocol.Response) {
	q.addEntry(func(w *wire.Writer) {
		w.PutUint(id)
		protocol.AppendResponse(w, response)
	})
}

// ReadRequests calls receive for each entry of a client's batch, with a nil request for a
// cancellation. The requests alias batch.
func ReadRequests(batch []byte, receive func(id uint64, request *protocol.Request)) error {
	r := wire.Reader{Data: batch}
	for r.HasMore() {
		var request *protocol.Request
		tag := r.GetUint()
		if tag&1 == 0 {
			request = protocol.ReadRequest(&r)
		}
		if r.Err != nil {
			return fmt.Errorf("request batch of %d bytes: %w", len(batch), r.Err)
		}
		receive(tag>>1, request)
	}
	return nil
}

// ReadResponses calls receive for each entry of a node's batch. The responses alias batch.
func ReadResponses(batch []byte, receive func(id uint64, response protocol.Response)) error {
	r := wire.Reader{Data: batch}
	for r.HasMore() {
		id, response := r.GetUint(), protocol.ReadResponse(&r)
		if r.Err != nil {
			return fmt.Errorf("response batch of %d bytes: %w", len(batch), r.Err)
		}
		receive(id, response)
	}
	return nil
}
