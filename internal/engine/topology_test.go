package engine

import (
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// The data directory has a change that a forced recovery has lost, and the cluster file has its repetition.
func TestLoadTopologyRefusesConflictingClusterFile(t *testing.T) {
	sites := []topology.SiteSpec{{Name: "a", Nodes: []string{"a-1"}}, {Name: "b", Nodes: []string{"b-1"}}, {Name: "c", Nodes: []string{"c-1"}}}
	initial, err := topology.Build(sites, func(int, int) time.Duration { return time.Millisecond })
	if err != nil {
		t.Fatal(err)
	}
	lost := topology.Change{Kind: topology.ChangeAddNode, Site: "a", Node: "added", PeerAddress: "first:1"}
	repeated := lost
	repeated.PeerAddress = "second:1"
	configured, err := initial.ApplyChanges(repeated)
	if err != nil {
		t.Fatal(err)
	}
	disk := memdisk.New()
	disk.GetStore().Commit(storage.Batch{Writes: []storage.Write{{Key: []byte(topologyKey), Value: topologyrecord.EncodeChanges([]topology.Change{lost})}}})
	disk.CompleteStore()
	_, _, err = loadTopology(disk.GetStore(), configured)
	for _, expected := range []string{"topology change 1 (add node added to site a) exists in two forms", "its previous cluster.toml"} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}
