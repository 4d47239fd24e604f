package hopbatch

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func newBatchReader(w *Writer) Reader {
	var fields wire.Writer
	(&protocol.HopBatch{Payload: w.Data}).Encode(&fields)
	return NewReader(fields.Data)
}

func TestCopiesDecodeAsTheirElements(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w Writer
		var expected, actual []Element
		var previous Element
		for index := range rapid.IntRange(1, 20).Draw(t, "elementCount") {
			if index == 0 || rapid.Bool().Draw(t, "beginsRun") {
				w.PutRun(Run{Origin: 1})
				previous = Element{}
			}
			element := Element{Destination: ident.NodeID(rapid.IntRange(1, 3000).Draw(t, "destination")),
				Via: ident.NodeID(rapid.IntRange(0, 1).Draw(t, "via")), Message: []byte{rapid.ByteMax(1).Draw(t, "message")}}
			previous.Destination = element.Destination
			if isCopy := w.PutElement(element); isCopy != reflect.DeepEqual(element, previous) {
				t.Fatalf("isCopy is %t for %v after %v", isCopy, element, previous)
			}
			expected, previous = append(expected, element), element
		}
		r := newBatchReader(&w)
		for r.ReadElement() {
			actual = append(actual, r.Element)
		}
		if r.GetError() != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the elements are %v with the error %v, expected %v", actual, r.GetError(), expected)
		}
	})
}

func TestCopyWithoutElementIsMalformed(t *testing.T) {
	var w Writer
	w.PutRun(Run{Origin: 1})
	w.PutElement(Element{Destination: 2, Message: []byte{1}})
	w.PutRun(Run{Origin: 3})
	w.PutUint32(2<<1 | 1)
	r := newBatchReader(&w)
	if hasFirst, hasSecond := r.ReadElement(), r.ReadElement(); !hasFirst || hasSecond || r.GetError() == nil {
		t.Errorf("the reader has the results %t and %t and the error %v, expected one element and an error", hasFirst, hasSecond, r.GetError())
	}
}
