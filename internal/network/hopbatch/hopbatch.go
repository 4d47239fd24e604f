// Package hopbatch is the format of the messages of many pairs of nodes on one hop (rule N14, journal/hop-batches.md).
//
// A batch is a sequence of runs. A run is the byte 0, its origin and that node's marks, and then the origin's elements.
// An element is twice its destination, which is not 0, the relay after the next one or 0, and a message of package link.
// An odd number in place of an element is twice a further destination of the last one, plus 1.
package hopbatch

import (
	"bytes"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Run describes the consecutive elements of one origin.
type Run struct {
	Origin ident.NodeID
	// Marks is the origin's evidence of the committed entries on which the elements depend.
	Marks []byte
}

// Element is one message on its path. Its receiver forwards it to Via, or to Destination if Via is 0, so no cycle can form.
type Element struct {
	Destination, Via ident.NodeID
	Message          []byte
}

// Writer encodes a part of a batch. The zero value is empty.
type Writer struct {
	wire.Writer
	// lastVia and lastMessage, which is nil at the start of a run, are those of the last element.
	lastVia     ident.NodeID
	lastMessage []byte
}

// PutRun begins a run.
func (w *Writer) PutRun(run Run) {
	w.PutByte(0)
	w.PutUint32(uint32(run.Origin))
	w.PutBytes(run.Marks)
	w.lastMessage = nil
}

// PutElement appends an element to the last run. It reports that the element is only a further destination of the last one.
func (w *Writer) PutElement(element Element) (isCopy bool) {
	if element.Via == w.lastVia && bytes.Equal(element.Message, w.lastMessage) {
		w.PutUint32(uint32(element.Destination)<<1 | 1)
		return true
	}
	w.PutUint32(uint32(element.Destination) << 1)
	w.PutUint32(uint32(element.Via))
	w.PutBytes(element.Message)
	w.lastVia, w.lastMessage = element.Via, w.Data[len(w.Data)-len(element.Message):]
	return false
}

// Reader decodes a batch. Its results alias the batch.
type Reader struct {
	reader wire.Reader
	// Run is that of Element. RunCount is the number of runs so far.
	Run      Run
	RunCount int
	Element  Element
	// IsCopy reports that Element is a further destination of the previous one.
	IsCopy bool
}

// NewReader returns a Reader before the first element of the protocol.HopBatch with the given encoded fields.
func NewReader(fields []byte) Reader {
	var batch protocol.HopBatch
	r := wire.Reader{Data: fields}
	batch.Decode(&r)
	r.Data = batch.Payload
	return Reader{reader: r}
}

// ReadElement sets Element to the next one. It reports false at the end, and at malformed data.
func (r *Reader) ReadElement() (exists bool) {
	for data := &r.reader; data.HasMore(); {
		prefix := data.GetUint32()
		if prefix == 0 {
			r.Run, r.Element = Run{Origin: ident.NodeID(data.GetUint32()), Marks: data.GetBytes()}, Element{}
			r.RunCount++
			continue
		}
		if r.Element.Destination, r.IsCopy = ident.NodeID(prefix>>1), prefix&1 != 0; !r.IsCopy {
			r.Element.Via, r.Element.Message = ident.NodeID(data.GetUint32()), data.GetBytes()
		}
		if r.RunCount == 0 || len(r.Element.Message) == 0 {
			data.Fail()
		}
		return data.Err == nil
	}
	return false
}

// GetError returns nil unless ReadElement has met malformed data.
func (r *Reader) GetError() error { return r.reader.Err }
