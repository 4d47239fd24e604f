package shardmap

import (
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A change of the hash would move every stored record. The input has the standard CRC-32C check value.
func TestHashNameIsStable(t *testing.T) {
	const product = 0xe3069283 * 0x9e3779b1 & 0xffffffff
	if actual := HashName("123456789"); actual != product^product>>16 {
		t.Errorf("HashName returned %#x, expected %#x", actual, uint32(product^product>>16))
	}
}

func newEvenShards(shardCount int) (shards []Shard) {
	for index := range shardCount {
		shards = append(shards, Shard{ID: ident.GroupID(index + 1), Range: GetEvenRange(index, shardCount)})
	}
	return shards
}

// Stored records were placed by hash * shardCount >> 32.
func TestEvenRangesMatchTheStoredPlacement(t *testing.T) {
	for shardCount := 1; shardCount <= 1024; shardCount++ {
		shards := newEvenShards(shardCount)
		for _, shard := range shards {
			for _, hash := range []uint64{shard.Range.Lower, shard.Range.Upper - 1} {
				expected := ident.GroupID(hash*uint64(shardCount)>>32 + 1)
				if actual := locateHash(shards, uint32(hash)); actual != expected || actual != shard.ID {
					t.Fatalf("hash %d is in shard %d of %d, expected %d", hash, actual, shardCount, expected)
				}
			}
		}
	}
}

func TestUnevenRangesOwnBothTheirEnds(t *testing.T) {
	shards := []Shard{{7, HashRange{0, 1}}, {3, HashRange{1, 9}}, {5, HashRange{9, 1<<32 - 1}}, {2, HashRange{1<<32 - 1, 1 << 32}}}
	for _, shard := range shards {
		for _, hash := range []uint64{shard.Range.Lower, shard.Range.Upper - 1} {
			if actual := locateHash(shards, uint32(hash)); actual != shard.ID {
				t.Errorf("hash %d is in shard %d, expected %d", hash, actual, shard.ID)
			}
		}
	}
}

func TestAddSiteKeepsPartitionsAndTheEarlierMap(t *testing.T) {
	initial := New([]Site{{Name: "a", Shards: newEvenShards(2)}})
	next := initial.AddSite(Site{Name: "b", Shards: []Shard{{ID: 9, Range: GetEvenRange(0, 1)}}})
	if before, after := initial.LocateKey("b", "key"), next.LocateKey("b", "key"); before != 0 || after != 9 {
		t.Errorf("site b has shard %d before and %d after AddSite, expected 0 and 9", before, after)
	}
	if !slices.Equal(next.partitions, initial.partitions) {
		t.Error("AddSite changed the shards of the global partitions")
	}
	for site, expected := range map[string][]ident.GroupID{"": {1, 2, 9}, "a": {1, 2}, "unknown": nil} {
		if actual := next.ListShards(site); !slices.Equal(actual, expected) {
			t.Errorf("ListShards(%q) returned %v, expected %v", site, actual, expected)
		}
	}
}
