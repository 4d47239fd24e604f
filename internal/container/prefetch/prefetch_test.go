package prefetch_test

import (
	"bytes"
	"testing"

	"github.com/galloway-freight/fencetx/internal/container/prefetch"
)

func TestPrefetchNeitherWritesNorAllocates(t *testing.T) {
	expected := bytes.Repeat([]byte{7}, 2000)
	actual := bytes.Clone(expected)
	allocationCount := testing.AllocsPerRun(1, func() {
		var local [100]int
		prefetch.Value(&local)
		prefetch.Value[int](nil)
		prefetch.Value(&struct{}{})
		prefetch.String("")
		for offset := range len(actual) + 1 {
			prefetch.Slice(actual[offset:])
		}
	})
	if allocationCount != 0 || !bytes.Equal(actual, expected) {
		t.Errorf("prefetching made %v allocations or changed the slice, expected neither", allocationCount)
	}
}
