package idfloor

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

const sampleID = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f"

func TestParseEpoch(t *testing.T) {
	for id, expected := range map[string]Epoch{
		sampleID: 0x017f22e279b0, "017F22E2-79B0-7CC3-B8C4-DC0C0C07398F": 0x017f22e279b0, "": 0, sampleID + "0": 0,
		"017f22e2-79b0-4cc3-98c4-dc0c0c07398f": 0, "017f22e2-79b0-7cc3-c8c4-dc0c0c07398f": 0,
		"017f22e2079b0-7cc3-98c4-dc0c0c07398f": 0, "017f22e2-79b0-7cc3-98c4-dc0c0c07398g": 0,
	} {
		if epoch, hasEpoch := ParseEpoch(id); epoch != expected || hasEpoch != (expected != 0) {
			t.Errorf("ID %q has the epoch %x, %t; expected %x", id, epoch, hasEpoch, expected)
		}
	}
}

func TestFloorLeavesItsPartition(t *testing.T) {
	for partition := range shardmap.PartitionCount {
		if key := GetKey(partition); shardmap.GetPartition(key.GetHashedName()) != partition || key.Space.BelongsToSite() {
			t.Fatalf("the floor of partition %d has the key %v, which is placed elsewhere", partition, key)
		}
	}
}

func TestRaiseKeepsOtherPrefixes(t *testing.T) {
	first, second := protocol.Key{Space: protocol.SpaceGlobal}, protocol.Key{Space: protocol.SpaceSystem}
	before := Floors(nil).Raise(first, 1).Raise(second, 2)
	after := before.Raise(first, 1000)
	if actual := [...]Epoch{before.GetFloor(first), after.GetFloor(first), after.GetFloor(second)}; actual != [...]Epoch{1, 1000, 2} {
		t.Errorf("floors are %v, expected [1 1000 2]", actual)
	}
}

func BenchmarkCovers(b *testing.B) {
	floors := Floors(nil).Raise(protocol.Key{Space: protocol.SpaceGlobal, Name: "k/"}, 1)
	for _, id := range []string{"bk-1", sampleID} {
		key := protocol.Key{Space: protocol.SpaceGlobal, Name: "k/" + id}
		b.Run(id, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if parsed, hasEpoch := ParseKey(key); hasEpoch {
					floors.Covers(parsed)
				}
			}
		})
	}
}

func TestRaiseLowersFloor(t *testing.T) {
	prefix := protocol.Key{Name: "booking/"}
	if floor := Floors(nil).Raise(prefix, 20).Raise(prefix, 10).GetFloor(prefix); floor != 20 {
		t.Errorf("the floor is %d after raises to 20 and 10, expected 20", floor)
	}
}
