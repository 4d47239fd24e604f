package grpcport

import (
	"sync"

	"google.golang.org/grpc/mem"
)

// minResponseBytes exceeds the capacity below which grpc-go does not return a buffer to its pool. It also stands for
// the stream that grpc-go keeps until the response has left.
const minResponseBytes = 4 << 10

// responseBuffer is one message, which counts as unsent until grpc-go has written or discarded it. It learns of that
// by being its own mem.BufferPool.
type responseBuffer struct {
	mem.NopBufferPool
	// connection is nil after releaseCharge.
	connection *connection
	data       []byte
}

var responseBuffers = sync.Pool{New: func() any { return &responseBuffer{} }}

func newResponseBuffer(connection *connection, length int) *responseBuffer {
	b := responseBuffers.Get().(*responseBuffer)
	if capacity := max(length, minResponseBytes); cap(b.data) < capacity {
		b.data = make([]byte, capacity)
	}
	b.connection, b.data = connection, b.data[:length]
	connection.addUnsentResponse(cap(b.data))
	return b
}

func (b *responseBuffer) releaseCharge() {
	if b.connection != nil {
		b.connection.removeUnsentResponse(cap(b.data))
		b.connection = nil
	}
}

// Put implements mem.BufferPool.
func (b *responseBuffer) Put(*[]byte) {
	b.releaseCharge()
	if cap(b.data) == minResponseBytes {
		responseBuffers.Put(b)
	}
}
