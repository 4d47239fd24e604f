package hashindex_test

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/container/hashindex"
)

func TestIndexFindsExactlyThePresentReferences(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Few distinct hashes near the end of the table force collisions and probes that wrap around.
		hashes := rapid.SliceOfN(rapid.SampledFrom([]uint32{0, 1, 2, 15, 31, 62, 63, 1<<32 - 1}), 40, 40).Draw(t, "hashes")
		var index hashindex.Index
		isPresent := map[uint32]bool{}
		for _, reference := range rapid.SliceOfN(rapid.Uint32Range(1, 40), 0, 300).Draw(t, "toggled references") {
			if isPresent[reference] {
				index.Delete(hashes[reference-1], reference)
				delete(isPresent, reference)
			} else {
				index.Insert(hashes[reference-1], reference)
				isPresent[reference] = true
			}
			for position, hash := range hashes {
				expected := uint32(position + 1)
				if found := index.Find(hash, func(candidate uint32) bool { return candidate == expected }); (found == expected) != isPresent[expected] {
					t.Fatalf("Find of reference %d = %d, expected presence %t", expected, found, isPresent[expected])
				}
			}
		}
		if index.GetCount() != len(isPresent) {
			t.Fatalf("GetCount() = %d, expected %d", index.GetCount(), len(isPresent))
		}
	})
}

func TestLargeIndexGrowsInSmallSteps(t *testing.T) {
	const count, maxGrowthBytes = 1_200_000, 2 << 20
	var index hashindex.Index
	getHash := func(reference uint32) uint32 { return reference * 2654435761 }
	for reference := uint32(1); reference <= count; reference++ {
		previous := index.GetMemoryBytes()
		index.Insert(getHash(reference), reference)
		if growth := index.GetMemoryBytes() - previous; growth > maxGrowthBytes {
			t.Fatalf("insertion %d added %d bytes, expected at most %d", reference, growth, maxGrowthBytes)
		}
	}
	for reference := uint32(2); reference <= count; reference += 2 {
		index.Delete(getHash(reference), reference)
	}
	for reference := uint32(1); reference <= count; reference++ {
		found := index.Find(getHash(reference), func(candidate uint32) bool { return candidate == reference })
		if expected := reference % 2 * reference; found != expected {
			t.Fatalf("the search for %d returned %d, expected %d", reference, found, expected)
		}
	}
}

func TestShrinkKeepsReferencesOfSplitIndex(t *testing.T) {
	const count, keptCount = 200_000, 100
	var index hashindex.Index
	getHash := func(reference uint32) uint32 { return reference * 2654435761 }
	for reference := uint32(1); reference <= count; reference++ {
		index.Insert(getHash(reference), reference)
	}
	for reference := uint32(keptCount + 1); reference <= count; reference++ {
		index.Delete(getHash(reference), reference)
	}
	if index.Shrink(); index.GetCount() != keptCount || index.GetMemoryBytes() > 32*keptCount {
		t.Errorf("the index has %d references in %d bytes, expected %d in at most %d", index.GetCount(), index.GetMemoryBytes(), keptCount, 32*keptCount)
	}
	for reference := uint32(1); reference <= keptCount; reference++ {
		if found := index.Peek(getHash(reference)); found != reference {
			t.Fatalf("the search for %d returned %d", reference, found)
		}
	}
}
