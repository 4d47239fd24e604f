package balancing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

func newNode(name string, coreCount int, busyCores float64, replicas ...Replica) Node {
	return Node{Name: name, CoreCount: coreCount, BusyCores: busyCores, ShardExecutorCount: 1, RootExecutorCount: 1,
		DiskBytes: 1000, UsedDiskBytes: 100, Lateness: time.Millisecond, Replicas: replicas}
}

func newShard(name string, cores float64) Replica {
	return Replica{Name: name, Role: topology.RoleShard, IsPreferred: true, LeaderCores: cores, IsMovable: true, IsSplittable: true}
}

func newCoordinator(name string, cores float64) Replica {
	return Replica{Name: name, Role: topology.RoleCoordinator, IsPreferred: true, LeaderCores: cores}
}

func newFollower(name string, leaderCores float64) Replica {
	return Replica{Name: name, Role: topology.RoleShard, LeaderCores: leaderCores, IsMovable: true}
}

func applyEdit[T any](value T, edit func(*T)) T {
	edit(&value)
	return value
}

func TestSelectOperation(t *testing.T) {
	idle, saturated := newNode("b", 1, 0.05), newNode("a", 1, 1, newShard("s", 0.6))
	unsplittable := func(r *Replica) { r.IsSplittable = false }
	newFullNode := func(storedBytes uint64) Node {
		return applyEdit(newNode("a", 1, 0.1, newShard("s", 0.01)), func(n *Node) { n.UsedDiskBytes, n.Replicas[0].StoredBytes = 850, storedBytes })
	}
	late := applyEdit(newNode("a", 1, 0.3, newFollower("f", 0.4), newShard("s", 0.05)), func(n *Node) {
		n.IsLate, n.StaysLate, n.Lateness = true, true, 9*time.Millisecond
	})
	for name, c := range map[string]struct {
		site     Site
		expected string
	}{
		"saturated shard":        {Site{saturated, newNode("c", 1, 0.2), idle}, "split s onto b"},
		"saturated executor":     {Site{newNode("a", 16, 2, newShard("s", 0.9)), newNode("b", 16, 0)}, "split s onto b"},
		"shard with overhead":    {Site{newNode("a", 1, 0.95, newShard("s", 0.3)), idle}, "split s onto b"},
		"light shard":            {Site{newNode("a", 1, 0.6, newShard("s", 0.35)), idle}, ""},
		"one node":               {Site{newNode("a", 16, 2, newShard("s", 1), newCoordinator("c", 1))}, ""},
		"shared busy machine":    {Site{newNode("a", 8, 7.6, newShard("s", 0.9)), newNode("b", 8, 7.6)}, ""},
		"busy target executor":   {Site{newNode("a", 8, 1, newShard("s", 0.5)), newNode("b", 8, 1, newShard("t", 0.35))}, ""},
		"target of unknown load": {Site{saturated, newNode("b", 0, 0)}, ""},
		"late target":            {Site{saturated, applyEdit(idle, func(n *Node) { n.IsLate = true })}, ""},
		"target with two shards": {Site{applyEdit(saturated, func(n *Node) { n.BusyCores, n.Replicas = 0.6, []Replica{newShard("s", 0.6)} }),
			newNode("b", 1, 0, newShard("t", 0), newShard("u", 0))}, ""},
		"hot key": {Site{newNode("a", 1, 1, applyEdit(newShard("s", 0.6), func(r *Replica) { r.HottestShare = 0.5 })), idle}, ""},

		"busy coordinator":    {Site{newNode("a", 4, 1.5, newCoordinator("c", 0.9)), idle}, ""},
		"coordinator fits":    {Site{newNode("a", 4, 1.5, newCoordinator("c", 0.9)), newNode("b", 4, 0)}, "add a coordinator on b"},
		"unused coordinator":  {Site{newNode("a", 4, 1.5, newCoordinator("c", 0.9)), newNode("b", 1, 0.9, newCoordinator("d", 0.01)), newNode("e", 4, 0)}, ""},
		"machine busy by hog": {Site{newNode("a", 1, 1, newCoordinator("c", 0.01)), idle}, ""},

		"two shards":        {Site{newNode("a", 1, 0.75, newShard("s", 0.35), newShard("t", 0.3), newShard("u", 0.1)), idle}, "move s from a to b"},
		"shared executor":   {Site{newNode("a", 8, 1, newShard("s", 0.39), newShard("t", 0.35)), newNode("b", 8, 0)}, "move s from a to b"},
		"follower":          {Site{newNode("a", 1, 0.9, newFollower("f", 0.8)), idle}, "move f from a to b"},
		"move without gain": {Site{newNode("a", 1, 0.9, applyEdit(newShard("s", 0.6), unsplittable)), idle}, ""},
		"recently moved":    {Site{newNode("a", 1, 0.9, applyEdit(newFollower("f", 0.8), func(r *Replica) { r.IsMovable = false })), idle}, ""},
		"negligible share":  {Site{newNode("a", 1, 1, newShard("s", 0.01)), idle}, ""},

		"ordinary spread":          {Site{newNode("a", 1, 0.78, newShard("s", 0.12)), newNode("b", 2, 0.9)}, ""},
		"ordinary spread, split":   {Site{newNode("a", 2, 1.6, newShard("s", 0.2)), newNode("b", 2, 0.9)}, ""},
		"ordinary spread, roots":   {Site{newNode("a", 2, 1.6, newCoordinator("c", 0.4)), newNode("b", 2, 0.7)}, ""},
		"saturated beside typical": {Site{newNode("a", 1, 0.95, newShard("s", 0.12)), newNode("b", 2, 1.1)}, "move s from a to b"},
		"hot shard in that spread": {Site{newNode("a", 2, 1.6, newShard("s", 0.5)), newNode("b", 4, 1.4)}, "split s onto b"},

		"full disk":          {Site{newFullNode(300), idle}, "move s from a to b"},
		"shard fills a disk": {Site{newFullNode(800), idle}, "split s onto b"},
		"full of other data": {Site{newFullNode(5), idle}, ""},
		"all disks full":     {Site{newFullNode(300), applyEdit(idle, func(n *Node) { n.UsedDiskBytes = 700 })}, ""},
		"load needs space": {Site{newNode("a", 1, 1, applyEdit(newShard("s", 0.6), func(r *Replica) { r.StoredBytes = 90 })),
			applyEdit(idle, func(n *Node) { n.UsedDiskBytes = 790 })}, ""},

		"late machine":     {Site{late, idle}, "move s from a to b"},
		"briefly late":     {Site{applyEdit(late, func(n *Node) { n.StaysLate = false }), idle}, ""},
		"no better target": {Site{late, applyEdit(idle, func(n *Node) { n.Lateness = 6 * time.Millisecond })}, ""},
		"late, but busy":   {Site{late, newNode("b", 1, 0.68)}, ""},
	} {
		actual := ""
		if operation := SelectOperation(c.site); operation != nil {
			actual = operation.String()
			if operation.Reason == "" {
				t.Errorf("%s: %s has no reason", name, actual)
			}
		}
		if actual != c.expected {
			t.Errorf("%s: the operation is %q, expected %q", name, actual, c.expected)
		}
	}
}

// With constant loads and no limit on the moves of a replica, the rules for load and disks must not undo each other.
func TestOperationsConverge(t *testing.T) {
	const overheadRatio, maxOperationCount = 1.5, 40
	totalCount := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		site := make(Site, 2+random.IntN(4))
		for index := range site {
			site[index] = newNode(fmt.Sprint(index), 1+random.IntN(3), 0)
		}
		for index := range 1 + random.IntN(8) {
			replica, node := newShard(fmt.Sprint("s", index), random.Float64()*0.6), &site[random.IntN(2)]
			replica.StoredBytes, replica.IsPreferred = random.Uint64N(300), random.IntN(3) > 0
			replica.IsSplittable = replica.IsPreferred
			node.Replicas = append(node.Replicas, replica)
		}
		for count := 0; ; count, totalCount = count+1, totalCount+1 {
			for index := range site {
				node := &site[index]
				node.BusyCores, node.UsedDiskBytes = 0, 0
				for _, replica := range node.Replicas {
					node.BusyCores, node.UsedDiskBytes = node.BusyCores+overheadRatio*replica.getWeight(), node.UsedDiskBytes+replica.StoredBytes
				}
			}
			operation := SelectOperation(site)
			if operation == nil {
				break
			}
			if count == maxOperationCount {
				t.Fatalf("seed %d: operation %d is %s, because %s", seed, count, operation, operation.Reason)
			}
			applyOperation(site, operation)
		}
	}
	if totalCount < 2000 {
		t.Errorf("all seeds had %d operations, expected at least 2000", totalCount)
	}
}

func applyOperation(site Site, operation *Operation) {
	findNode := func(name string) *Node {
		return &site[slices.IndexFunc(site, func(node Node) bool { return node.Name == name })]
	}
	source, target := findNode(operation.Source), findNode(operation.Target)
	index := slices.IndexFunc(source.Replicas, func(replica Replica) bool { return replica.Name == operation.Group })
	replica := source.Replicas[index]
	if operation.Kind == KindMove {
		source.Replicas = slices.Delete(source.Replicas, index, index+1)
	} else {
		replica.LeaderCores, replica.StoredBytes = replica.LeaderCores/2, replica.StoredBytes/2
		source.Replicas[index].LeaderCores, source.Replicas[index].StoredBytes = replica.LeaderCores, replica.StoredBytes
		source.Replicas[index].Name += "0"
		replica.Name += "1"
	}
	target.Replicas = append(target.Replicas, replica)
}
