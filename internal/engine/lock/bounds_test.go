package lock

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func countBounds(s boundSet) map[int64]int32 {
	counts := map[int64]int32{}
	if s.count > 0 {
		counts[s.value] = s.count
	}
	if s.others != nil {
		for _, bound := range s.others.heap {
			counts[bound.value] = bound.count
		}
	}
	return counts
}

func TestBoundSetMatchesLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set boundSet
	var values []int64
	for step := range 50_000 {
		// The size alternates between 0 and several times maxUnindexedBounds.
		if index := random.IntN(1 + step/500%2*200); index < len(values) {
			own := values[index]
			values = slices.Delete(values, index, index+1)
			if actual, expected := set.getMaximum(own), slices.Max(append(values, math.MinInt64)); actual != expected {
				t.Fatalf("step %d: the maximum without one %d is %d, expected %d", step, own, actual, expected)
			}
			set.addBound(own, -1)
		} else {
			values = append(values, random.Int64N(150)-75)
			set.addBound(values[len(values)-1], 1)
		}
	}
}
