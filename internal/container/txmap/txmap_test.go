package txmap_test

import (
	"maps"
	"testing"

	"github.com/galloway-freight/fencetx/internal/container/txmap"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"pgregory.net/rapid"
)

func TestMapMatchesBuiltInMap(t *testing.T) {
	generateID := rapid.Custom(func(t *rapid.T) ident.TransactionID {
		// The strides make IDs collide in rings of every length.
		stride := rapid.SampledFrom([]uint64{1, 8, 1024, 4096, 1 << 40}).Draw(t, "stride")
		return ident.TransactionID{Coordinator: ident.GroupID(rapid.IntRange(0, 2).Draw(t, "coordinator")),
			Term:     rapid.Uint32Range(0, 1).Draw(t, "term"),
			Sequence: rapid.Uint64Range(0, 3).Draw(t, "multiple")*stride + rapid.Uint64Range(0, 1).Draw(t, "offset")}
	})
	rapid.Check(t, func(t *rapid.T) {
		var actual txmap.Map[int]
		expected := map[ident.TransactionID]int{}
		for range 200 {
			id := generateID.Draw(t, "id")
			if _, exists := expected[id]; exists != (actual.Find(id) != nil) || actual.Get(id) != expected[id] {
				t.Fatalf("Get(%s) = %d, expected %d", id, actual.Get(id), expected[id])
			}
			if rapid.IntRange(0, 2).Draw(t, "operation") == 0 {
				actual.Delete(id)
				delete(expected, id)
			} else {
				*actual.Insert(id)++
				expected[id]++
			}
		}
		visited := map[ident.TransactionID]int{}
		actual.Visit(func(id ident.TransactionID, value *int) { visited[id] += *value })
		if !maps.Equal(visited, expected) {
			t.Fatalf("Visit yields %v, expected %v", visited, expected)
		}
	})
}

// The survivors collide in each shorter ring.
func TestMapKeepsSurvivorsOfBurst(t *testing.T) {
	const burstLength, stride = 4096, 512
	var actual txmap.Map[uint64]
	getID := func(index uint64) ident.TransactionID {
		return ident.TransactionID{Coordinator: 1, Term: 1, Sequence: index + 1}
	}
	for index := range uint64(burstLength) {
		*actual.Insert(getID(index)) = index
	}
	for index := range uint64(burstLength) {
		if index%stride != 0 {
			actual.Delete(getID(index))
		}
	}
	for index := range uint64(burstLength) {
		if value := actual.Find(getID(index)); (value != nil) != (index%stride == 0) || (value != nil && *value != index) {
			t.Errorf("Find(%s) = %v after the deletion of all but every %dth", getID(index), value, stride)
		}
	}
}
