package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

const nodeText = `name = "b1"
cluster-file = "../cluster.toml"
data-dir = "/var/lib/fencetx"
ca-file = "ca.pem"
certificate-file = "certificate.pem"
key-file = "key.pem"
`

const clusterText = `cluster-id = "test"
round-trips = "10ms-80ms"
emulate-round-trips = true

[[sites]]
name = "a"
nodes = [{name = "a1", peer-address = "127.0.0.1:1", client-address = "127.0.0.1:2"}]

[[sites]]
name = "b"
nodes = [{name = "b1", peer-address = "127.0.0.1:3", client-address = "127.0.0.1:4"}]

[[sites]]
name = "c"
nodes = [{name = "c1", peer-address = "127.0.0.1:5", client-address = "127.0.0.1:6"}]

[[sites]]
name = "d"
round-trips = {a = "30ms"}
nodes = [{name = "d1", peer-address = "127.0.0.1:7", client-address = "127.0.0.1:8"}]
`

func loadTexts(t *testing.T, node, cluster string) (*Node, error) {
	t.Helper()
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "b1"), 0o755); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{"b1/node.toml": node, "cluster.toml": cluster} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return LoadNode(filepath.Join(directory, "b1", "node.toml"))
}

func loadValidTexts(t *testing.T, node, cluster string) *Node {
	t.Helper()
	loaded, err := loadTexts(t, node, cluster)
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestLoadNodeResolvesPathsAndDefaults(t *testing.T) {
	windowsText := "\uFEFF" + strings.ReplaceAll(nodeText, "\n", "\r\n")
	node := loadValidTexts(t, windowsText, clusterText)
	if expected := filepath.Join(filepath.Dir(node.ClusterPath), "b1", "ca.pem"); node.CAPath != expected || node.DataDirectory != "/var/lib/fencetx" {
		t.Errorf("CAPath = %q, DataDirectory = %q; expected %q and the absolute path unchanged", node.CAPath, node.DataDirectory, expected)
	}
	if node.ID != 2 || node.PeerListenAddress != "127.0.0.1:3" || node.ClientListenAddress != "127.0.0.1:4" || node.EnableFaults {
		t.Errorf("unexpected node %+v", node)
	}
	expected := protocol.NewSettings()
	expected.HedgesAppends = runtime.GOMAXPROCS(0) > 1
	if settings := node.GetSettings(); settings != expected {
		t.Errorf("settings = %+v; expected the defaults", settings)
	}
}

func TestSettingsCombineClusterAndTuning(t *testing.T) {
	node := loadValidTexts(t, nodeText+"[tuning]\nlease = '1s'\ncache-bytes = 1024\nhedge-appends = false\n", "orphan-elimination = 'lazy'\ndeadline = '600ms'\n"+clusterText)
	expected := protocol.NewSettings()
	expected.Elimination, expected.Deadline, expected.CohortPeriod = protocol.EliminationLazy, 600*time.Millisecond, 100*time.Millisecond
	expected.Lease, expected.CacheBytes = time.Second, 1024
	if settings := node.GetSettings(); settings != expected {
		t.Errorf("settings = %+v; expected %+v", settings, expected)
	}
}

func TestEmulatedDelayIsHalfTheRoundTrip(t *testing.T) {
	cluster := loadValidTexts(t, nodeText, clusterText).Cluster
	actual := [...]time.Duration{cluster.GetEmulatedDelay(1, 1), cluster.GetEmulatedDelay(1, 2), cluster.GetEmulatedDelay(1, 3), cluster.GetEmulatedDelay(1, 4), cluster.GetEmulatedDelay(4, 1)}
	if expected := [...]time.Duration{0, 5 * time.Millisecond, 40 * time.Millisecond, 15 * time.Millisecond, 15 * time.Millisecond}; actual != expected {
		t.Errorf("delays = %v; expected %v", actual, expected)
	}
	cluster.EmulateRoundTrips = false
	if delay := cluster.GetEmulatedDelay(1, 3); delay != 0 {
		t.Errorf("delay without emulation = %s; expected 0", delay)
	}
}

func TestLoadNodeNamesTheCause(t *testing.T) {
	replaceText := func(old, replacement string) string { return strings.Replace(clusterText, old, replacement, 1) }
	for _, test := range []struct{ node, cluster, expected string }{
		{nodeText + "data_dir = 'x'\n", clusterText, `node.toml:7:1: unknown key "data_dir"`},
		{nodeText + "[tuning]\nleese = '1s'\n", clusterText, `node.toml:8:1: unknown key "tuning.leese"`},
		{nodeText, replaceText(`name = "c"`, `nane = "c"`), `cluster.toml:14:1: unknown key "sites.nane"`},
		{nodeText, "deadline = 3\n" + clusterText, `"3" is not a non-negative duration with a unit`},
		{nodeText, "deadline = '-3s'\n" + clusterText, `cluster.toml:1:12:`},
		{nodeText + "[tuning]\ncache-bytes = -1\n", clusterText, `node.toml:8:15:`},
		{nodeText + "log-level =\u00a0'info'\n", clusterText, `node.toml:7:12: unexpected character U+00A0`},
		{nodeText + "log-level = “info”\n", clusterText, `node.toml:7:13: unexpected character U+201C`},
		{nodeText + "log-level = 'loud'\n", clusterText, `node.toml:7:13:`},
		{nodeText, replaceText(`name = "c"`, "name = 'c'\nrelays = []"), "selects its relays; delete that line"},
		{nodeText + "[tuning]\nframe-interval = '20ms'\n", clusterText, "derives both; delete those lines"},
		{nodeText + "[tuning]\nproposal-interval = '20ms'\n", clusterText, "derives both; delete those lines"},
		{nodeText + "[tuning]\nheartbeat-interval = '1s'\n", clusterText, "election-timeout 300ms is less than twice tuning.heartbeat-interval 1s"},
		{nodeText + "[tuning]\ncohort-period = '500ms'\n", "deadline = '2s'\n" + clusterText, "deadline 2s is less than 6 times tuning.cohort-period 500ms"},
		{strings.Replace(nodeText, "b1", "z9", 1), clusterText, `name "z9" is not a node`},
		{`name = "b1"`, clusterText, "cluster-file is missing"},
		{nodeText, "orphan-elimination = 'fast'\n" + clusterText, `orphan-elimination "fast" is not one of ["eager" "hybrid" "lazy"]`},
		{nodeText, replaceText("10ms-80ms", "80ms-10ms"), `round trip "80ms-10ms"`},
		{nodeText, replaceText("{a =", "{e ="), `round-trips of site "d" lists "e"`},
		{nodeText, replaceText(`name = "a"`, "name = 'a'\nround-trips = {d = '1ms'}"), "list different round trips"},
		{nodeText, replaceText("127.0.0.1:8", "127.0.0.1:1"), `peer-address of node "a1" and client-address of node "d1" are both`},
		{nodeText, replaceText("127.0.0.1:8", "127.0.0.1"), `client-address of node "d1" is "127.0.0.1"; expected host:port`},
		{nodeText, replaceText(`name = "a"`, "name = 'a'\nshards = 1000000"), `site "a" has 1000000 shards`},
		{nodeText, replaceText("127.0.0.1:4", "192.0.2.1:4"), "allow-unauthenticated-clients"},
		{nodeText + "grpc-listen-address = ':9'\n", clusterText, "must be loopback"},
		{nodeText + "grpc-listen-address = '127.0.0.1'\n", clusterText, "expected host:port"},
		{nodeText + "grpc-listen-address = '127.0.0.1:4'\n", clusterText, "client or peer address"},
		{nodeText + "client-listen-address = ':4'\n", clusterText, "allow-unauthenticated-clients"},
	} {
		if _, err := loadTexts(t, test.node, test.cluster); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v; expected it to contain %q", err, test.expected)
		}
	}
}

func TestExplicitOptInAllowsAnyClientAddress(t *testing.T) {
	node := loadValidTexts(t, nodeText+"client-listen-address = ':4'\nallow-unauthenticated-clients = true\n", clusterText)
	if node.ClientListenAddress != ":4" {
		t.Errorf("ClientListenAddress = %q; expected :4", node.ClientListenAddress)
	}
}

func TestIdentitiesCoverTopologyAndVariant(t *testing.T) {
	original := loadValidTexts(t, nodeText, clusterText).Cluster
	// Data directories store this text, so it must not change between versions.
	if actual, expected := original.GetStorageIdentity(), "test topology=a41d6cd5b8c6 orphan-elimination=hybrid"; actual != expected {
		t.Errorf("storage identity = %q; expected %q", actual, expected)
	}
	for _, test := range []struct {
		old, replacement            string
		isStorageEqual, isPeerEqual bool
	}{
		{"127.0.0.1:7", "127.0.0.1:9", true, true},
		{"10ms-80ms", "20ms-90ms", true, true},
		{"cluster-id", "deadline = '4s'\ncluster-id", true, false},
		{"cluster-id", "orphan-elimination = 'eager'\ncluster-id", false, false},
		{`name = "a"`, "name = 'a'\nshards = 2", false, false},
		{`"c1"`, `"c2"`, false, false},
		{"30ms", "300ms", false, false},
	} {
		changed := loadValidTexts(t, nodeText, strings.Replace(clusterText, test.old, test.replacement, 1)).Cluster
		if (changed.GetStorageIdentity() == original.GetStorageIdentity()) != test.isStorageEqual || (changed.GetPeerIdentity() == original.GetPeerIdentity()) != test.isPeerEqual {
			t.Errorf("%+v: identity changed from %q to %q", test, original.GetPeerIdentity(), changed.GetPeerIdentity())
		}
	}
}

func TestLargeClusterSurvivesWriteAndLoad(t *testing.T) {
	cluster := &Cluster{ID: "large", RoundTrips: RoundTripRange{10 * time.Millisecond, 80 * time.Millisecond}}
	for siteIndex := range 40 {
		site := Site{Name: fmt.Sprint("site-", siteIndex)}
		for nodeIndex := range 75 {
			host := fmt.Sprintf("node-%d.%s.example", nodeIndex, site.Name)
			site.Nodes = append(site.Nodes, Member{Name: host, PeerAddress: host + ":1", ClientAddress: host + ":2"})
		}
		cluster.Sites = append(cluster.Sites, site)
	}
	path := filepath.Join(t.TempDir(), "cluster.toml")
	if err := WriteFile(path, cluster); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadCluster(path)
	if err != nil {
		t.Fatal(err)
	}
	if count := len(loaded.GetTopology().Nodes); count != 3000 || loaded.RoundTrips != cluster.RoundTrips || !reflect.DeepEqual(loaded.GetMember(3000), cluster.Sites[39].Nodes[74]) {
		t.Errorf("loaded %d nodes, round trips %v, last member %+v", count, loaded.RoundTrips, loaded.GetMember(3000))
	}
}

func TestMachineWithMoreNodesThanCoresProposesLessOften(t *testing.T) {
	for nodeCount, expected := range map[int]time.Duration{runtime.NumCPU(): 10, runtime.NumCPU() + 1: 20} {
		var members string
		for index := 1; index < nodeCount; index++ {
			members += fmt.Sprintf(`{name = "b-%d", peer-address = "127.0.0.1:%d", client-address = "127.0.0.1:%d"}, `,
				index, 100+2*index, 101+2*index)
		}
		node := loadValidTexts(t, nodeText, strings.Replace(clusterText, `{name = "b1"`, members+`{name = "b1"`, 1))
		if actual := node.GetSettings().ProposalInterval; actual != expected*time.Millisecond {
			t.Errorf("ProposalInterval with %d nodes = %v, expected %d ms", nodeCount, actual, expected)
		}
	}
}
