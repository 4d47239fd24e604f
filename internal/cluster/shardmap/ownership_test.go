package shardmap_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// newTwoSiteMap has shard 1 at site a and shard 2 at site b, and the added shards 3 and 4 at those sites.
func newTwoSiteMap() shardmap.Map {
	whole := shardmap.GetEvenRange(0, 1)
	m := shardmap.New([]shardmap.Site{{Name: "a", Shards: []shardmap.Shard{{ID: 1, Range: whole}}},
		{Name: "b", Shards: []shardmap.Shard{{ID: 2, Range: whole}}}})
	m = m.AddShard("a", 3)
	return m.AddShard("b", 4)
}

func TestEachRecordHasOneOwnerAfterRandomMoves(t *testing.T) {
	generator, m := rand.New(rand.NewPCG(1, 2)), newTwoSiteMap()
	for target := ident.GroupID(5); target < 40; target++ {
		move := shardmap.Move{Source: m.ListOwners("a")[generator.IntN(len(m.ListOwners("a")))], Target: target}
		move.Partitions.Upper = generator.Uint64N(shardmap.PartitionCount)
		move.Range = m.GetOwnership(move.Source).Range
		*[]*uint64{&move.Range.Lower, &move.Range.Upper}[generator.IntN(2)] = (move.Range.Lower + move.Range.Upper) / 2
		previous := m.AddShard("a", target)
		next, err := previous.ApplyMove(move)
		if err != nil {
			t.Fatalf("%+v: %v", move, err)
		}
		m = next
		kept, moved := new(previous.GetOwnership(move.Source)).Split(move)
		actual := []shardmap.Ownership{m.GetOwnership(move.Source), m.GetOwnership(target)}
		if !reflect.DeepEqual(actual, []shardmap.Ownership{kept, moved}) || kept.Epoch != previous.GetEpoch(move.Source)+1 {
			t.Fatalf("after %+v the map has %+v, expected %+v and %+v", move, actual, kept, moved)
		}
		requireOneOwner(t, &m, "a")
		requireOneOwner(t, &m, "")
	}
}

func requireOneOwner(t *testing.T, m *shardmap.Map, site string) {
	t.Helper()
	for _, shard := range m.ListShards(site) {
		ownership := m.GetOwnership(shard)
		for index := range 200 {
			name := strconv.Itoa(index)
			isLocated := m.LocateKey(site, name) == shard
			if ownership.Contains(site == "", name) != isLocated || isLocated && !slices.Contains(m.ListOwners(site), shard) {
				t.Fatalf("record %q of site %q is located at shard %d, but shard %d has %+v and the owners are %v",
					name, site, m.LocateKey(site, name), shard, ownership.Range, m.ListOwners(site))
			}
		}
	}
}

func TestInvalidMovesAreRefused(t *testing.T) {
	m, upperHalf := newTwoSiteMap(), shardmap.GetEvenRange(1, 2)
	split, err := m.ApplyMove(shardmap.Move{Source: 1, Target: 3, Range: upperHalf})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := split.ApplyMove(shardmap.Move{Source: 1, Target: 3, Range: shardmap.GetEvenRange(0, 4)}); err == nil {
		t.Error("a target with a range got a second one")
	}
	for name, move := range map[string]shardmap.Move{
		"whole range":        {Source: 1, Target: 3, Range: shardmap.GetEvenRange(0, 1)},
		"empty range":        {Source: 1, Target: 3},
		"inner range":        {Source: 1, Target: 3, Range: shardmap.GetEvenRange(1, 3)},
		"other site":         {Source: 1, Target: 4, Range: upperHalf},
		"unknown target":     {Source: 1, Target: 9, Range: upperHalf},
		"same shard":         {Source: 1, Target: 1, Partitions: shardmap.HashRange{Upper: 8}},
		"unowned partitions": {Source: 1, Target: 3, Partitions: shardmap.HashRange{Lower: 1, Upper: 2}},
	} {
		if _, err := m.ApplyMove(move); err == nil {
			t.Errorf("%s: the move was accepted", name)
		}
	}
}
