package ident

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func buildPath(indexes []uint32) (path Path) {
	for _, index := range indexes {
		path = path.AppendChild(index)
	}
	return path
}

func TestPathMatchesIndexList(t *testing.T) {
	// The uvarints of 128, 256 and 16384 share their first byte.
	indexes := rapid.SliceOfN(rapid.SampledFrom([]uint32{0, 1, 127, 128, 256, 16384, math.MaxUint32}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		prefix := indexes.Draw(t, "prefix")
		left, right := slices.Concat(prefix, indexes.Draw(t, "left")), slices.Concat(prefix, indexes.Draw(t, "right"))
		commonLength := 0
		for commonLength < min(len(left), len(right)) && left[commonLength] == right[commonLength] {
			commonLength++
		}
		path, other := buildPath(left), buildPath(right)
		if ancestor := path.GetCommonAncestor(other); ancestor != buildPath(left[:commonLength]) {
			t.Errorf("the common ancestor of %s and %s is %s", path, other, ancestor)
		}
		isWithin := commonLength == len(right)
		if other.Contains(path) != isWithin || path.GetDepth() != len(left) {
			t.Errorf("%s has depth %d, and within %s is %t", path, path.GetDepth(), other, other.Contains(path))
		}
		if index, exists := path.GetBranch(other); exists != (isWithin && len(left) > len(right)) || (exists && index != left[commonLength]) {
			t.Errorf("the branch of %s under %s is (%d, %t)", path, other, index, exists)
		}
		if last := len(left) - 1; last >= 0 {
			if parent, index := path.GetParent(); parent != buildPath(left[:last]) || index != left[last] {
				t.Errorf("the parent of %s is %s, with index %d", path, parent, index)
			}
		}
	})
}

func TestString(t *testing.T) {
	for expected, actual := range map[string]string{"/": Path("").String(), "/0/300": buildPath([]uint32{0, 300}).String(),
		"1.2.3": TransactionID{1, 2, 3}.String()} {
		if actual != expected {
			t.Errorf("String returned %q, expected %q", actual, expected)
		}
	}
}

func TestCompareOrdersByCoordinatorTermAndSequence(t *testing.T) {
	ascending := []TransactionID{{1, 1, 8}, {1, 1, 9}, {1, 2, 1}, {2, 1, 1}}
	for index, id := range ascending[1:] {
		if previous := ascending[index]; previous.Compare(id) >= 0 || id.Compare(previous) <= 0 || id.Compare(id) != 0 {
			t.Errorf("%s does not sort before %s", previous, id)
		}
	}
}
