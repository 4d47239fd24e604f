package incarnation

import (
	"reflect"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func TestMergeOrdersByCounterAndThenNonce(t *testing.T) {
	vector := Vector{1: {2, 1}, 2: {2, 5}, 3: {2, 5}}
	raised := vector.MergeVector(Vector{1: {1, 9}, 2: {2, 7}, 3: {2, 5}, 4: {1, 1}})
	expected := Vector{1: {2, 1}, 2: {2, 7}, 3: {2, 5}, 4: {1, 1}}
	if !reflect.DeepEqual(vector, expected) || !slices.Equal(raised, []ident.NodeID{2, 4}) {
		t.Errorf("vector=%v and raised=%v, expected %v and [2 4]", vector, raised, expected)
	}
	if id := vector.AllocateID(2, 1, 0); !id.IsAbove(expected[2]) {
		t.Errorf("AllocateID returned %v, expected an ID above %v", id, expected[2])
	}
}

func TestTableDecodesOnlyIntactBytes(t *testing.T) {
	table, decoded := Table{7: {1: {2, 3}, 4: {5, 6}}}, Table{}
	var w wire.Writer
	PutTable(&w, table)
	decoded.MergeEncoded(&wire.Reader{Data: w.Data})
	if !reflect.DeepEqual(decoded, table) {
		t.Fatalf("decoded %v, expected %v", decoded, table)
	}
	w.Data = nil
	PutVector(&w, table[7])
	for index := range w.Data {
		r := wire.Reader{Data: slices.Clone(w.Data)}
		r.Data[index] ^= 1
		if vector := ReadVector(&r); r.Err == nil {
			t.Errorf("ReadVector returned %v after a change of byte %d, expected an error", vector, index)
		}
	}
}
