package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

func TestTopologyAssignsGRPCPorts(t *testing.T) {
	const sites = `cluster-id = "test"
sites = [{name = "a", hosts = ["x"]}, {name = "b", hosts = ["x"]}, {name = "c", hosts = ["y"]}]
`
	for settings, expected := range map[string]string{
		"":                                     "x:7600 x:7601 y:7600",
		"listen-host = '::'":                   "[::]:7600 [::]:7601 [::]:7600",
		"peer-port = 7601":                     "x:7600 x:0 y:7600",
		"client-port = 8000":                   "x:0 x:0 y:0",
		"client-port = 8000\ngrpc-port = 9000": "x:9000 x:9001 y:9000",
		"grpc-port = 7401":                     `gives node "a-node-1" the port 7401`,
		"grpc-port = 65535":                    `gives node "b-node-1" the port 65536`,
	} {
		path := filepath.Join(t.TempDir(), "topology.toml")
		if err := os.WriteFile(path, []byte(sites+settings), 0o644); err != nil {
			t.Fatal(err)
		}
		var actual []string
		if loaded, err := LoadTopology(path, nil); err != nil {
			actual = append(actual, err.Error())
		} else {
			for _, member := range loaded.members {
				actual = append(actual, loaded.NewNode(member).GRPCListenAddress)
			}
		}
		if !strings.Contains(strings.Join(actual, " "), expected) {
			t.Errorf("settings %q gave %q; expected %q", settings, actual, expected)
		}
	}
	if address := loadValidTexts(t, nodeText, clusterText).GRPCListenAddress; address != "" {
		t.Errorf("a node file without grpc-listen-address gave %q; expected no gRPC port", address)
	}
}

func TestTopologyRefusesURLAsDataDirectory(t *testing.T) {
	const text = `cluster-id = "test"
data-dir = "nfs://filer/fencetx"
sites = [{name = "a", hosts = ["x"]}, {name = "b", hosts = ["y"]}, {name = "c", hosts = ["z"]}]
`
	path := filepath.Join(t.TempDir(), "topology.toml")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadTopology(path, nil); err == nil || !strings.Contains(err.Error(), "data-dir: nfs://... is a URL") {
		t.Errorf("the error is %v, expected a refusal of data-dir", err)
	}
}

func TestNewSitesHaveFewCoordinatorsAndStoredSitesKeepTheirs(t *testing.T) {
	const text = `cluster-id = "test"
sites = [{name = "a", hosts = ["p", "p"]}, {name = "b", hosts = ["q", "q", "r"]}, {name = "c", hosts = ["s", "t", "u", "v"]},
  {name = "d", coordinators = 5, hosts = ["w"]}]
`
	path := filepath.Join(t.TempDir(), "topology.toml")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadTopology(path, nil)
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []int{1, 2, 3, 5} {
		if actual := loaded.Sites[index].CoordinatorCount; actual != expected {
			t.Errorf("site %d has coordinators = %d, expected %d", index, actual, expected)
		}
	}
	stored := loaded.Cluster
	stored.Sites[2].CoordinatorCount = 0
	if err := stored.Validate(); err != nil {
		t.Fatal(err)
	}
	if actual := len(stored.GetTopology().Sites[2].Coordinators); actual != 4 {
		t.Errorf("a cluster file without the key gives 4 nodes %d coordinators, expected 4", actual)
	}
}

func TestAddedCoordinatorKeepsStorageIdentity(t *testing.T) {
	const text = `cluster-id = "test"
sites = [{name = "a", hosts = ["p"]}, {name = "b", hosts = ["q"]}, {name = "c", hosts = ["r"]}]
`
	path := filepath.Join(t.TempDir(), "topology.toml")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	first, err := LoadTopology(path, nil)
	if err != nil {
		t.Fatal(err)
	}
	stored, addition := first.Cluster, topology.Change{Kind: topology.ChangeAddGroup, Site: "a", CoordinatorCount: 2}
	for index, node := range stored.GetTopology().Nodes {
		addition.Creators[index] = topology.Creator{Node: node.Name, Token: 1, Incarnation: 1}
	}
	stored.Changes = []topology.Change{addition}
	if err := stored.Validate(); err != nil {
		t.Fatal(err)
	}
	second, err := LoadTopology(path, &stored)
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := second.GetStorageIdentity(), stored.GetStorageIdentity(); actual != expected {
		t.Errorf("the unchanged topology file has the identity %q, expected %q", actual, expected)
	}
}
