package provision_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/provision"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/durablefile"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

const topologyText = `cluster-id = "test"
round-trips = "50ms"
[[sites]]
name = "a"
hosts = ["a.example", "a.example"]
round-trips = { c = "5ms", d = "9ms" }
[[sites]]
name = "b"
hosts = ["192.0.2.2"]
[[sites]]
name = "c"
hosts = ["2001:db8::3"]
[[sites]]
name = "d"
nodes = [{ name = "last", peer-address = "d.example:1", client-address = "d.example:2" }]
`

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v; expected %q", err, expected)
	}
}

func initializeText(t *testing.T, directory, text string) (*provision.Deployment, error) {
	path := filepath.Join(t.TempDir(), "topology.toml")
	checkNoError(t, os.WriteFile(path, []byte(text), 0o600))
	topology, err := provision.LoadTopology(path, directory)
	if err != nil {
		return nil, err
	}
	return provision.Initialize(t.Context(), directory, topology)
}

// readFiles returns the content of every file under directory whose name ends with one of suffixes.
func readFiles(t *testing.T, directory string, suffixes ...string) map[string]string {
	files := map[string]string{}
	checkNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(path, suffix) }) {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

func TestNodeDirectoriesAreSelfContainedAndHoldNoClusterSecret(t *testing.T) {
	directory := t.TempDir()
	deployment, err := initializeText(t, directory, "\uFEFFlisten-host = '0.0.0.0'\r\ndata-dir = '/data'\r\ntuning.lease = '700ms'\r\n"+topologyText)
	checkNoError(t, err)
	if expected := []string{"a-node-1", "c-node-1", "last"}; !slices.Equal(deployment.Groups[0].Replicas, expected) {
		t.Errorf("first group = %v; expected the replicas %v", deployment.Groups[0], expected)
	}
	secrets := readFiles(t, directory, "ca-key.pem", ".token")
	if len(secrets) != 3 {
		t.Errorf("secret files = %v", slices.Collect(maps.Keys(secrets)))
	}
	for path := range readFiles(t, directory, "key.pem", ".token") {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v; expected the mode 0600", path, info, err)
		}
	}
	var urls []string
	for _, node := range deployment.Nodes {
		urls = append(urls, node.URL)
		hostDirectory := filepath.Join(t.TempDir(), "fencetx")
		checkNoError(t, os.Rename(node.Directory, hostDirectory))
		loaded, err := config.LoadNode(filepath.Join(hostDirectory, "node.toml"))
		checkNoError(t, err)
		if loaded.DataDirectory != "/data/"+node.Name || !strings.HasPrefix(loaded.ClientListenAddress, "0.0.0.0:") ||
			loaded.Tuning.Lease.Milliseconds() != 700 {
			t.Errorf("node file = %+v", loaded)
		}
		for path, content := range readFiles(t, hostDirectory, "") {
			for secretPath, secret := range secrets {
				if strings.Contains(content, strings.TrimSpace(secret)) {
					t.Errorf("%s has the content of %s", path, secretPath)
				}
			}
		}
	}
	if expected := []string{"https://a.example:7400", "https://a.example:7401", "https://192.0.2.2:7400",
		"https://[2001:db8::3]:7400", "https://d.example:2"}; !slices.Equal(urls, expected) {
		t.Errorf("URLs = %v; expected %v", urls, expected)
	}
	_, err = provision.IssueToken(t.Context(), directory, auth.Client{Name: "after-the-move", Rights: []auth.Right{auth.RightOperator}})
	checkNoError(t, err)
}

func TestRepeatedInitializeKeepsEveryKeyAndRevocation(t *testing.T) {
	directory := t.TempDir()
	_, err := initializeText(t, directory, topologyText)
	checkNoError(t, err)
	checkNoError(t, provision.RevokeToken(t.Context(), directory, "application"))
	checkNoError(t, provision.RevokeToken(t.Context(), directory, "operator"))
	expected := readFiles(t, directory, ".pem", ".token", "clients.toml")

	deployment, err := initializeText(t, directory, "log-level = 'debug'\n"+topologyText)
	checkNoError(t, err)
	if node, err := config.LoadNode(filepath.Join(deployment.Nodes[0].Directory, "node.toml")); err != nil ||
		node.LogLevel.String() != "DEBUG" || deployment.IsNew {
		t.Errorf("node = %+v, %v; IsNew = %t", node, err, deployment.IsNew)
	}
	_, err = initializeText(t, directory, strings.Replace(topologyText, `"test"`, `"other"`, 1))
	checkError(t, err, "choose a new directory")
	_, err = initializeText(t, directory, strings.Replace(topologyText, `"5ms"`, `"90ms"`, 1))
	checkError(t, err, "replica placement cannot change")
	moved := strings.Replace(topologyText, "192.0.2.2", "192.0.2.9", 1)
	_, err = initializeText(t, directory, moved)
	checkError(t, err, "to issue a new certificate, delete")
	if !maps.Equal(readFiles(t, directory, ".pem", ".token", "clients.toml"), expected) {
		t.Error("a key, certificate, token or clients file has changed")
	}

	for _, name := range []string{"server.pem", "server-key.pem"} {
		checkNoError(t, os.Remove(filepath.Join(directory, "nodes", "b-node-1", name)))
	}
	_, err = initializeText(t, directory, moved)
	checkNoError(t, err)

	// A new CA would not match the certificates that the nodes have.
	for _, name := range []string{"ca.pem", "ca-key.pem"} {
		checkNoError(t, os.Remove(filepath.Join(directory, name)))
	}
	_, err = initializeText(t, directory, moved)
	checkError(t, err, "ca-key.pem")
}

func TestInvalidTopologyWritesNothing(t *testing.T) {
	for expected, text := range map[string]string{
		`:1:1: unknown key "cluster_id"`: strings.Replace(topologyText, "cluster-id", "cluster_id", 1),
		"without a port":                 strings.Replace(topologyText, "192.0.2.2", "192.0.2.2:7400", 1),
		"names a directory":              strings.Replace(topologyText, `"last"`, `"../last"`, 1),
		"below the minimum 3":            topologyText[:strings.Index(topologyText, "[[sites]]\nname = \"b\"")],
		"max-pending-bytes 1 ":           "tuning.max-pending-bytes = 1\n" + topologyText,
		"neither text nor json":          "log-format = 'xml'\n" + topologyText,
		"are both true":                  "authenticate-clients = true\nallow-unauthenticated-clients = true\n" + topologyText,
	} {
		directory := t.TempDir()
		_, err := initializeText(t, directory, text)
		checkError(t, err, expected)
		if files := readFiles(t, directory, ""); len(files) != 0 {
			t.Errorf("%s: %d files were written", expected, len(files))
		}
	}
	directory := t.TempDir()
	checkNoError(t, os.WriteFile(filepath.Join(directory, "ca-key.pem"), nil, 0o600))
	_, err := initializeText(t, directory, topologyText)
	checkError(t, err, "is not empty")
}

func TestTrustedNetworkNeedsTheExplicitKey(t *testing.T) {
	deployment, err := initializeText(t, t.TempDir(), "allow-unauthenticated-clients = true\n"+topologyText)
	checkNoError(t, err)
	path := filepath.Join(deployment.Nodes[0].Directory, "node.toml")
	node, err := config.LoadNode(path)
	checkNoError(t, err)
	if node.IsDevelopment() || deployment.Nodes[0].URL != "http://a.example:7400" || len(deployment.TokenFiles) != 0 {
		t.Errorf("deployment = %+v; IsDevelopment = %t", deployment, node.IsDevelopment())
	}
	content := strings.Replace(readFiles(t, path, "")[path], "allow-unauthenticated-clients = true", "", 1)
	checkNoError(t, os.WriteFile(path, []byte(content), 0o600))
	_, err = config.LoadNode(path)
	checkError(t, err, "authenticate-clients = true")
}

func TestInvalidClientChangeIsRefused(t *testing.T) {
	directory := t.TempDir()
	_, err := initializeText(t, directory, topologyText)
	checkNoError(t, err)
	expected := readFiles(t, directory, "")
	for message, client := range map[string]auth.Client{
		"already exists": {Name: "operator", Rights: []auth.Right{auth.RightOperator}},
		"does not match": {Name: "../name", Rights: []auth.Right{auth.RightOperator}},
		"has the rights": {Name: "name", Rights: []auth.Right{"root"}},
	} {
		_, err := provision.IssueToken(t.Context(), directory, client)
		checkError(t, err, message)
	}
	checkError(t, provision.RevokeToken(t.Context(), directory, "absent"), "does not exist")
	checkError(t, provision.RevokeToken(t.Context(), t.TempDir(), "operator"), "holds no deployment")
	if !maps.Equal(readFiles(t, directory, ""), expected) {
		t.Error("a refused command has changed a file")
	}
}

func TestSampleTopologyIsValid(t *testing.T) {
	topology, err := config.LoadTopology("../../../deploy/topology.toml", nil)
	checkNoError(t, err)
	if !topology.AuthenticateClients {
		t.Error("the sample does not authenticate clients")
	}
}

func TestWaitForALockedDirectoryEndsWithItsContext(t *testing.T) {
	directory := t.TempDir()
	lock, err := durablefile.LockDirectory(directory)
	checkNoError(t, err)
	// The timer ends a wait that ignores its context.
	defer time.AfterFunc(10*time.Second, func() { _ = lock.Close() }).Reset(0)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	checkError(t, provision.RecordChanges(ctx, directory, "", nil), "locked by another process")
	checkError(t, provision.RevokeToken(ctx, directory, "operator"), "locked by another process")
}

func TestAbsentClientsFileReplacesNoToken(t *testing.T) {
	for _, movedName := range []string{"tokens", "nodes"} {
		directory := t.TempDir()
		_, err := initializeText(t, directory, topologyText)
		checkNoError(t, err)
		checkNoError(t, os.Remove(filepath.Join(directory, "clients.toml")))
		checkNoError(t, os.RemoveAll(filepath.Join(directory, movedName)))
		expected := readFiles(t, directory, "")
		_, err = initializeText(t, directory, topologyText)
		checkError(t, err, "clients.toml is absent")
		cluster, err := config.LoadCluster(filepath.Join(directory, "cluster.toml"))
		checkNoError(t, err)
		_, err = provision.AddNode(t.Context(), directory, &config.Topology{Cluster: *cluster}, "last")
		checkError(t, err, "clients.toml is absent")
		if !maps.Equal(readFiles(t, directory, ""), expected) {
			t.Errorf("without the directory %s, a file has changed", movedName)
		}
	}
}

func TestRepeatedInitKeepsOneCoordinatorForEachNode(t *testing.T) {
	directory := t.TempDir()
	created, err := initializeText(t, directory, strings.Replace(topologyText, `name = "a"`, "name = 'a'\ncoordinators = 2", 1))
	checkNoError(t, err)
	// An earlier release wrote no count.
	path := filepath.Join(directory, "cluster.toml")
	stored, err := config.LoadCluster(path)
	checkNoError(t, err)
	stored.Sites[0].CoordinatorCount = 0
	checkNoError(t, config.WriteFile(path, stored))

	updated, err := initializeText(t, directory, topologyText)
	checkNoError(t, err)
	if len(updated.Groups) != len(created.Groups) {
		t.Errorf("groups = %v; expected %v", updated.Groups, created.Groups)
	}
}

// formatLargeTopology describes 3 sites with 15 hosts of 3 nodes each.
func formatLargeTopology(deadline string) string {
	text := fmt.Sprintf("cluster-id = 'large'\nnodes-per-host = 3\ndeadline = %q\n", deadline)
	for site := range 3 {
		text += fmt.Sprintf("[[sites]]\nname = 'site-%d'\nhosts = [", site)
		for host := range 15 {
			text += fmt.Sprintf("'10.0.%d.%d', ", site, host+1)
		}
		text += "]\n"
	}
	return text
}

func TestLargeDeploymentSharesOneClusterFileAndHasOneShardLeaderOnEachHost(t *testing.T) {
	directory := t.TempDir()
	for _, deadline := range []string{"3s", "4s"} {
		deployment, err := initializeText(t, directory, formatLargeTopology(deadline))
		checkNoError(t, err)
		if len(deployment.Nodes) != 135 || len(deployment.Groups) != 3*(15+3) {
			t.Fatalf("%d nodes and %d groups, expected 135 and 54", len(deployment.Nodes), len(deployment.Groups))
		}
		original, err := os.Stat(filepath.Join(directory, "cluster.toml"))
		checkNoError(t, err)
		for _, node := range deployment.Nodes {
			linked, err := os.Lstat(filepath.Join(node.Directory, "cluster.toml"))
			checkNoError(t, err)
			if !os.SameFile(original, linked) {
				t.Fatalf("with deadline %s, node %s has its own cluster file", deadline, node.Name)
			}
		}
	}
	cluster, err := config.LoadCluster(filepath.Join(directory, "cluster.toml"))
	checkNoError(t, err)
	layout, leaderHosts := cluster.GetTopology(), map[string]bool{}
	for _, site := range layout.Sites {
		for _, shard := range site.Shards {
			leaderHosts[layout.GetNode(layout.GetGroup(shard).Replicas[0]).Machine] = true
		}
	}
	if len(leaderHosts) != 45 {
		t.Errorf("the 45 shard leaders are on %d hosts", len(leaderHosts))
	}
}

func TestShortLivedCertificatesAreRenewedOnlyForMembers(t *testing.T) {
	directory, foreignDirectory, text := t.TempDir(), t.TempDir(), "server-certificate-validity = '168h'\n"+topologyText
	loadCertificate := func(node string) *x509.Certificate {
		keyPair, err := tls.LoadX509KeyPair(filepath.Join(directory, "nodes", node, "server.pem"), filepath.Join(directory, "nodes", node, "server-key.pem"))
		checkNoError(t, err)
		return keyPair.Leaf
	}
	for _, path := range []string{directory, foreignDirectory} {
		_, err := initializeText(t, path, text)
		checkNoError(t, err)
	}
	for _, name := range []string{"server.pem", "server-key.pem"} {
		checkNoError(t, os.Rename(filepath.Join(foreignDirectory, "nodes", "last", name), filepath.Join(directory, "nodes", "last", name)))
	}
	cluster, err := config.LoadCluster(filepath.Join(directory, "cluster.toml"))
	checkNoError(t, err)
	changes := []topology.Change{{Kind: topology.ChangeAddNode, Node: "added", Site: "b", PeerAddress: "added.example:1", ClientAddress: "added.example:2"}}
	checkNoError(t, provision.RecordChanges(t.Context(), directory, cluster.GetStorageIdentity(), changes))
	_, err = initializeText(t, directory, text)
	checkNoError(t, err)
	changes = append(changes, topology.Change{Kind: topology.ChangeRemoveNode, Node: "added"})
	checkNoError(t, provision.RecordChanges(t.Context(), directory, cluster.GetStorageIdentity(), changes))
	member, removed, foreign := loadCertificate("a-node-1"), loadCertificate("added"), loadCertificate("last")
	_, err = initializeText(t, directory, text)
	checkNoError(t, err)
	renewed := loadCertificate("a-node-1")
	if remaining := time.Until(renewed.NotAfter); renewed.Equal(member) || remaining > 168*time.Hour || remaining < 167*time.Hour {
		t.Errorf("the member's certificate is unchanged, or expires in %s", remaining)
	}
	if !loadCertificate("added").Equal(removed) || time.Until(removed.NotAfter) > 168*time.Hour || !loadCertificate("last").Equal(foreign) {
		t.Error("init has replaced the certificate of a removed node or of another CA, or has issued a long-lived one")
	}
	_, err = initializeText(t, directory, "server-certificate-validity = '99999h'\n"+topologyText)
	checkError(t, err, "server-certificate-validity")
}
