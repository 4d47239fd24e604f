package engine

import (
	"strings"
	"sync"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// messageBufferPool has the buffers in which the loop passes the messages of a borrowed frame to an executor.
var messageBufferPool = sync.Pool{New: func() any { return &wire.Writer{} }}

// appendMessage adds an encoded message of frame, which is among the events so far. It copies only a small one.
func (p *port) appendMessage(frame *event, message []byte) {
	if len(message) > wire.MaxBorrowedBytes {
		large := *frame
		large.data = message
		p.events = append(p.events, large, *frame)
		return
	}
	// A Raft message of frame may have made the engine post the events, or add one.
	if len(p.events) == 0 || p.events[len(p.events)-1].kind != eventFrame {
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

// retainFields replaces each field of a decoded message that aliases its buffer, so that handlers may keep any.
// The runtime does that for a Call, unless it is a direct one.
func retainFields(retainer *wire.Retainer, message protocol.Message) {
	switch m := message.(type) {
	case *protocol.Reply:
		m.Result = retainer.Retain(m.Result)
		if m.Events != nil {
			m.Events = retainer.Retain(m.Events)
		}
	case *protocol.Forward:
		if m.Request != nil {
			operation := &m.Request.Operation
			operation.Key.Name, operation.Value.Bytes = strings.Clone(operation.Key.Name), retainer.Retain(operation.Value.Bytes)
			m.Request.Arguments = retainer.Retain(m.Request.Arguments)
		}
	case *protocol.ForwardResult:
		response := &m.Response
		response.Result, response.Value.Bytes = retainer.Retain(response.Result), retainer.Retain(response.Value.Bytes)
	}
}
