package engine

import (
	"sync"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// messageBufferPool has the buffers in which the loop passes the messages of a borrowed frame to an executor.
var messageBufferPool = sync.Pool{New: func() any { return &wire.Writer{} }}

// appendMessage adds an encoded message of frame to the events. It copies only a small one.
func (p *port) appendMessage(frame *event, message []byte) {
	if len(message) > wire.MaxBorrowedBytes {
		large := *frame
		large.data = message
		p.events = append(p.events, large, *frame)
		return
	}
	// A Raft message or a hop batch of frame may have made the engine post the events, or add one.
	if len(p.events) == 0 || p.events[len(p.events)-1].kind != eventFrame || p.events[len(p.events)-1].peer != frame.peer {
		p.events = append(p.events, *frame)
	}
	e := &p.events[len(p.events)-1]
	if e.buffer == nil {
		e.buffer = messageBufferPool.Get().(*wire.Writer)
	}
	e.buffer.Data = append(e.buffer.Data, message...)
	e.data = e.buffer.Data
}

// recycleBuffer follows the handling of an eventFrame.
func (e *event) recycleBuffer() {
	if e.buffer != nil {
		e.buffer.Reset()
		messageBufferPool.Put(e.buffer)
		e.buffer, e.data = nil, nil
	}
}
